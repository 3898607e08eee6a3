//! Mutual TLS between nodes that share a cluster secret or, if they have none, a master key.
//!
//! Every node derives the same Ed25519 key from the secret, and uses one self-signed certificate
//! of that key as its identity and as its only trust anchor. TLS 1.3 adds forward secrecy. Anyone
//! who connects sees the public key and can test guesses offline, so the secret must be random.

use std::error::Error;
use std::io;
use std::sync::Arc;

use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio_rustls::rustls::pki_types::{PrivatePkcs8KeyDer, ServerName};
use tokio_rustls::rustls::server::WebPkiClientVerifier;
use tokio_rustls::rustls::version::TLS13;
use tokio_rustls::rustls::{ClientConfig, RootCertStore, ServerConfig, crypto};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::connection::BoxStream;

const CERTIFICATE_NAME: &str = "peer.lockstep.invalid";
const KEY_DERIVATION_CONTEXT: &str = "lockstep 2027-01 peer TLS Ed25519 key";
const ID_DERIVATION_CONTEXT: &str = "lockstep 2027-01 cluster secret id";

/// The PKCS #8 encoding of an Ed25519 private key, up to its 32-byte seed (RFC 8410).
const PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// Each list has the preferred secret first.
#[derive(Clone, Default)]
pub(super) struct Credentials {
    pub cluster_secrets: Arc<[PeerTls]>,
    pub master_keys: Arc<[PeerTls]>,
}

/// The secrets of a node. Two nodes connect if they have a cluster secret in common. If neither has
/// one, the same holds for their master keys. Clones share the secrets.
#[derive(Clone, Default)]
pub struct ClusterSecrets(watch::Sender<Arc<Credentials>>);

impl ClusterSecrets {
    /// For a node without a cluster secret.
    pub fn from_master_keys(keys: &[impl AsRef<str>]) -> io::Result<Self> {
        let credentials = Credentials { master_keys: derive_all(keys)?, ..Default::default() };
        Ok(Self(watch::Sender::new(credentials.into())))
    }

    /// Applies to new connections at once. Connections that use a removed secret close once their
    /// calls have had time to finish. Returns whether the list has changed.
    pub fn set_secrets(&self, secrets: &[impl AsRef<str>]) -> io::Result<bool> {
        let ids = secrets.iter().map(|secret| derive_secret_id(secret.as_ref()));
        if ids.eq(self.0.borrow().cluster_secrets.iter().map(|tls| tls.id)) {
            return Ok(false);
        }
        let cluster_secrets = derive_all(secrets)?;
        self.0.send_replace(Credentials { cluster_secrets, ..Default::default() }.into());
        Ok(true)
    }

    pub(super) fn get_credentials(&self) -> Arc<Credentials> {
        self.0.borrow().clone()
    }

    /// Completes once a connection that was authenticated by `secret_id` would be refused.
    pub(super) async fn wait_for_removal(&self, secret_id: Option<u64>) {
        let is_removed = |it: &Arc<Credentials>| match secret_id {
            Some(id) => it.cluster_secrets.iter().chain(&*it.master_keys).all(|tls| tls.id != id),
            None => !it.cluster_secrets.is_empty(),
        };
        drop(self.0.subscribe().wait_for(is_removed).await);
    }
}

fn derive_all(secrets: &[impl AsRef<str>]) -> io::Result<Arc<[PeerTls]>> {
    let derived = secrets.iter().map(|secret| PeerTls::derive(secret.as_ref()));
    derived.collect::<Result<_, _>>().map_err(io::Error::other)
}

fn derive_secret_id(secret: &str) -> u64 {
    let key = blake3::derive_key(ID_DERIVATION_CONTEXT, secret.as_bytes());
    u64::from_le_bytes(*key.first_chunk().expect("a key has 32 bytes"))
}

pub(super) struct PeerTls {
    /// Names the secret in a preamble. It reveals no more than the public key does.
    pub id: u64,
    acceptor: TlsAcceptor,
    connector: TlsConnector,
}

impl PeerTls {
    fn derive(cluster_secret: &str) -> Result<Self, Box<dyn Error + Send + Sync>> {
        let seed = blake3::derive_key(KEY_DERIVATION_CONTEXT, cluster_secret.as_bytes());
        let key = PrivatePkcs8KeyDer::from([PKCS8_PREFIX, &seed].concat());
        let key_pair = rcgen::KeyPair::from_pkcs8_der_and_sign_algo(&key, &rcgen::PKCS_ED25519)?;
        // The default validity spans the years 1975 to 4096, so clock skew cannot refuse a peer.
        let parameters = rcgen::CertificateParams::new([CERTIFICATE_NAME.to_owned()])?;
        let certificate = parameters.self_signed(&key_pair)?.der().clone();

        let mut roots = RootCertStore::empty();
        roots.add(certificate.clone())?;
        let roots = Arc::new(roots);
        #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds anywhere")]
        let provider = Arc::new(crypto::ring::default_provider());
        let verifier =
            WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone()).build()?;
        let server = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier)
            .with_single_cert(vec![certificate.clone()], key.clone_key().into())?;
        let client = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(roots)
            .with_client_auth_cert(vec![certificate], key.into())?;
        let id = derive_secret_id(cluster_secret);
        Ok(Self { id, acceptor: Arc::new(server).into(), connector: Arc::new(client).into() })
    }

    pub async fn accept_stream(&self, stream: TcpStream) -> io::Result<BoxStream> {
        Ok(Box::new(self.acceptor.accept(stream).await?))
    }

    pub async fn connect_stream(&self, stream: TcpStream) -> io::Result<BoxStream> {
        let name = ServerName::try_from(CERTIFICATE_NAME).map_err(io::Error::other)?;
        Ok(Box::new(self.connector.connect(name, stream).await?))
    }
}
