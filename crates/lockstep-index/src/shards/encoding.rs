//! The bytes of the values that shards exchange and hash.

use std::io;

use serde::Serialize;
use serde::de::DeserializeOwned;

pub(super) fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("every collection has a known length")
}

pub(super) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    postcard::from_bytes(bytes).map_err(|error| {
        io::Error::other(format!("cannot decode {}: {error}", std::any::type_name::<T>()))
    })
}
