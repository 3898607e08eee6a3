//! HTTPS: the certificate, its reloading, and the threads that perform handshakes.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::runtime::{Builder, Handle};
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::{ServerConfig, crypto};
use tokio_rustls::server::TlsStream;
use tokio_util::task::AbortOnDropHandle;

use crate::TlsFiles;

const FILE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(PartialEq, Eq)]
struct PemContents {
    certificate_chain: Vec<u8>,
    private_key: Vec<u8>,
}

impl PemContents {
    fn read(files: &TlsFiles) -> Result<Self, String> {
        let read_file = |path: &Path| {
            std::fs::read(path)
                .map_err(|error| format!("cannot read the PEM file {}: {error}", path.display()))
        };
        Ok(Self {
            certificate_chain: read_file(&files.certificate_chain)?,
            private_key: read_file(&files.private_key)?,
        })
    }

    fn build_config(&self) -> Result<ServerConfig, String> {
        let certificates = CertificateDer::pem_slice_iter(&self.certificate_chain)
            .collect::<Result<_, _>>()
            .map_err(|error| format!("invalid PEM in --tls-cert-file: {error}"))?;
        let private_key = PrivateKeyDer::from_pem_slice(&self.private_key)
            .map_err(|error| format!("invalid PEM in --tls-key-file: {error}"))?;
        #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds anywhere")]
        ServerConfig::builder_with_provider(Arc::new(crypto::ring::default_provider()))
            .with_safe_default_protocol_versions()
            .and_then(|builder| {
                builder.with_no_client_auth().with_single_cert(certificates, private_key)
            })
            .map_err(|error| format!("invalid TLS certificate or key: {error}"))
    }
}

pub struct TlsAcceptor {
    files: TlsFiles,
    config: ArcSwap<ServerConfig>,
    /// The result of the last read, so that one change is loaded or reported once.
    last_contents: Mutex<Result<PemContents, String>>,
    /// A signature takes as long as several searches, so handshakes run at background priority.
    handshake_runtime: Handle,
}

impl TlsAcceptor {
    /// Its threads run until the process exits.
    pub(super) fn start(files: &TlsFiles) -> io::Result<Arc<Self>> {
        let contents = PemContents::read(files).map_err(io::Error::other)?;
        let config = contents.build_config().map_err(io::Error::other)?;
        let runtime = Builder::new_multi_thread()
            .thread_name("tls-handshake")
            .on_thread_start(lockstep_runtime::system::lower_thread_priority)
            .build()?;
        let acceptor = Arc::new(Self {
            files: files.clone(),
            config: ArcSwap::from_pointee(config),
            last_contents: Mutex::new(Ok(contents)),
            handshake_runtime: runtime.handle().clone(),
        });
        let reloader = acceptor.clone();
        std::thread::Builder::new().name("tls-reload".to_owned()).spawn(move || {
            let _runtime = runtime;
            loop {
                std::thread::sleep(FILE_CHECK_INTERVAL);
                reloader.reload_certificate();
            }
        })?;
        Ok(acceptor)
    }

    /// Uses the files' current content for new connections. Keeps the previous certificate if they
    /// are unreadable, invalid or no pair, as between the replacements of the two files.
    pub fn reload_certificate(&self) {
        let mut last_contents = self.last_contents.lock();
        let contents = PemContents::read(&self.files);
        if contents == *last_contents {
            return;
        }
        match contents.as_ref().map_err(String::clone).and_then(PemContents::build_config) {
            Ok(config) => {
                self.config.store(Arc::new(config));
                tracing::info!("reloaded the TLS certificate");
            }
            Err(error) => tracing::warn!(error, "keeping the previous TLS certificate"),
        }
        *last_contents = contents;
    }

    pub(super) async fn accept_stream<S>(&self, stream: S) -> io::Result<TlsStream<S>>
    where
        S: AsyncRead + AsyncWrite + Unpin + Send + 'static,
    {
        let handshake = tokio_rustls::TlsAcceptor::from(self.config.load_full()).accept(stream);
        AbortOnDropHandle::new(self.handshake_runtime.spawn(handshake)).await?
    }
}
