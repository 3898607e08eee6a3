//! The names of files, which consist of a content hash and an extension.

use lockstep_types::Digest;

pub(crate) const FILE_EXTENSION: &str = "index";

pub(crate) fn parse_stored_name(name: &str) -> Option<Digest> {
    parse_file_name(name, FILE_EXTENSION)
}

pub(crate) fn parse_file_name(name: &str, extension: &str) -> Option<Digest> {
    let stem = name.strip_suffix(extension)?.strip_suffix('.')?;
    Some(Digest(blake3::Hash::from_hex(stem).ok()?.into()))
}
