//! The URL and the headers of a webhook, and their encryption under the master key.

use hyper::HeaderMap;
use hyper::header::{self, HeaderName, HeaderValue};
use lockstep_tasks::Webhook;
use lockstep_types::ErrorCode;
use lockstep_types::encoding::{decode_tagged, encode_tagged};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ring::rand::SystemRandom;
use url::Url;

use crate::config::{HttpConfig, WebhookTarget};
use crate::response::{ApiResult, api_error};

const MAX_HEADER_COUNT: usize = 200;
/// Limit of the URL and the headers together, which are stored in the Raft log.
const MAX_TARGET_BYTES: usize = 32 << 10;

/// The client sets these from the URL and the body.
const RESERVED_HEADERS: [HeaderName; 4] =
    [header::HOST, header::CONTENT_LENGTH, header::CONTENT_ENCODING, header::TRANSFER_ENCODING];

fn derive_cipher(master_key: &str) -> LessSafeKey {
    let key = blake3::derive_key("Lockstep webhook target, format 1", master_key.as_bytes());
    LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, &key).expect("the key has 32 bytes"))
}

fn generate_bytes<const LENGTH: usize>() -> [u8; LENGTH] {
    let mut bytes = [0; LENGTH];
    ring::rand::SecureRandom::fill(&SystemRandom::new(), &mut bytes)
        .expect("the kernel has entropy");
    bytes
}

impl WebhookTarget {
    pub(super) fn parse_url(&self) -> ApiResult<Url> {
        Url::parse(&self.url)
            .map_err(|error| api_error!(ErrorCode::InvalidWebhookUrl, "Invalid `url`: {error}."))
    }

    pub(super) fn parse_headers(&self) -> ApiResult<HeaderMap> {
        let refuse =
            |cause| api_error!(ErrorCode::InvalidWebhookHeaders, "Invalid `headers`: {cause}.");
        let header_bytes = self.headers.iter().map(|(name, value)| name.len() + value.len());
        if self.headers.len() > MAX_HEADER_COUNT {
            return Err(refuse(format!("a webhook can have at most {MAX_HEADER_COUNT}")));
        } else if header_bytes.sum::<usize>() + self.url.len() > MAX_TARGET_BYTES {
            return Err(refuse(format!("with `url` they exceed {MAX_TARGET_BYTES} bytes")));
        }
        let parse_header = |(name, value): (&String, &String)| {
            let parsed_name = HeaderName::try_from(name).ok();
            let parsed_name = (parsed_name.filter(|name| !RESERVED_HEADERS.contains(name)))
                .ok_or_else(|| {
                    refuse(format!("`{name:.200}` is no header name, or a reserved one"))
                })?;
            let value = HeaderValue::try_from(value)
                .map_err(|_| refuse(format!("the value of `{name}` has a control character")))?;
            Ok((parsed_name, value))
        };
        self.headers.iter().map(parse_header).collect()
    }

    /// Returns a new revision of the webhook `id`, whose `next_task_uid` is 0.
    pub(super) fn seal(&self, id: u128, master_key: &str) -> ApiResult<Webhook> {
        let origin = self.parse_url()?.origin().ascii_serialization();
        let (nonce, mut bytes) = (generate_bytes::<NONCE_LEN>(), encode_tagged(self));
        let (unique_nonce, context) = (Nonce::assume_unique_for_key(nonce), id.to_le_bytes());
        (derive_cipher(master_key).seal_in_place_append_tag(
            unique_nonce,
            Aad::from(context),
            &mut bytes,
        ))
        .expect("the target is within the cipher's limit");
        let (revision, sealed_target) =
            (u64::from_le_bytes(generate_bytes()), [&nonce[..], &bytes].concat().into());
        Ok(Webhook { id, revision, origin, sealed_target, next_task_uid: 0 })
    }

    /// Also returns the master key that has sealed it, which is empty for a cluster without one.
    pub(super) fn open<'a>(webhook: &Webhook, config: &'a HttpConfig) -> Option<(Self, &'a str)> {
        let (nonce, sealed) = webhook.sealed_target.split_first_chunk()?;
        let master_keys = config.master_key.iter().chain(&config.previous_master_key);
        master_keys.map(String::as_str).chain([""]).find_map(|master_key| {
            let (nonce, context) = (Nonce::assume_unique_for_key(*nonce), webhook.id.to_le_bytes());
            let mut bytes = sealed.to_vec();
            let opened =
                derive_cipher(master_key).open_in_place(nonce, Aad::from(context), &mut bytes);
            Some((decode_tagged(opened.ok()?).ok()?, master_key))
        })
    }
}
