//! The checksummed form of a stored document, patch or version floor.
//!
//! A record is a 4-byte checksum, the length of its versions as a varint, the versions and the
//! body. The checksum includes the record's ordinal, so that a damaged offset or ordinal cannot
//! return the intact record of another document.

use crate::storage::raise_corruption;

const CHECKSUM_BYTES: usize = 4;

#[derive(Clone, Copy)]
pub(super) struct Record<'a> {
    /// Opaque to storage: the write path defines their encoding.
    pub versions: &'a [u8],
    pub body: &'a [u8],
}

#[inline]
fn compute_checksum(content: &[u8], ordinal: u32) -> [u8; CHECKSUM_BYTES] {
    (twox_hash::XxHash3_64::oneshot(content) as u32 ^ ordinal).to_le_bytes()
}

/// Appends a record whose body `write_body` appends.
#[inline]
pub(super) fn append_record(
    output: &mut Vec<u8>,
    ordinal: u32,
    versions: &[u8],
    write_body: impl FnOnce(&mut Vec<u8>),
) {
    let start = output.len();
    output.extend_from_slice(&[0; CHECKSUM_BYTES]);
    let mut length = versions.len();
    while length >= 0x80 {
        output.push(length as u8 | 0x80);
        length >>= 7;
    }
    output.push(length as u8);
    output.extend_from_slice(versions);
    write_body(output);
    let (checksum, content) = output[start..].split_at_mut(CHECKSUM_BYTES);
    checksum.copy_from_slice(&compute_checksum(content, ordinal));
}

/// Verifies the record `bytes` and appends it under a new ordinal.
#[inline]
pub(super) fn copy_record(
    bytes: Option<&[u8]>,
    ordinal: u32,
    new_ordinal: u32,
    output: &mut Vec<u8>,
) {
    let (checksum, content) = verify_record(bytes, ordinal);
    output.extend_from_slice(&(checksum ^ ordinal ^ new_ordinal).to_le_bytes());
    output.extend_from_slice(content);
}

#[inline]
fn verify_record(bytes: Option<&[u8]>, ordinal: u32) -> (u32, &[u8]) {
    match bytes.and_then(<[u8]>::split_first_chunk) {
        Some((checksum, content)) if *checksum == compute_checksum(content, ordinal) => {
            (u32::from_le_bytes(*checksum), content)
        }
        _ => {
            raise_corruption(format!("the record of ordinal {ordinal} does not match its checksum"))
        }
    }
}

/// Verifies a record. `bytes` is `None` if its offsets lie outside the section.
#[inline]
pub(super) fn read_record(bytes: Option<&[u8]>, ordinal: u32) -> Record<'_> {
    let content = verify_record(bytes, ordinal).1;
    let (mut length, mut offset) = (0, 0);
    loop {
        length |= usize::from(content[offset] & 0x7F) << (7 * offset);
        offset += 1;
        if content[offset - 1] < 0x80 {
            let (versions, body) = content[offset..].split_at(length);
            return Record { versions, body };
        }
    }
}

impl<'a> Record<'a> {
    /// The body of a record that was written from a string.
    #[inline]
    pub fn get_text(self) -> &'a str {
        str::from_utf8(self.body).expect("the body of a verified record is UTF-8")
    }
}

#[cfg(test)]
mod tests {
    use lockstep_types::EngineError;

    use super::*;
    use crate::catch_failures;

    #[test]
    fn every_flipped_bit_and_a_wrong_ordinal_are_corruption() {
        let (mut original, mut bytes) = (Vec::new(), Vec::new());
        append_record(&mut original, 3, &[7; 200], |output| output.extend_from_slice(b"{}"));
        copy_record(Some(&original), 3, 9, &mut bytes);
        let record = read_record(Some(&bytes), 9);
        assert_eq!((record.versions, record.get_text()), (&[7; 200][..], "{}"));
        let is_corrupt = |bytes: Option<&[u8]>, ordinal| {
            let result = catch_failures(|| Ok(read_record(bytes, ordinal).body.len()));
            matches!(result, Err(EngineError::Corrupt(_)))
        };
        assert!(is_corrupt(Some(&bytes), 3) && is_corrupt(None, 9));
        for bit in 0..bytes.len() * 8 {
            let mut damaged = bytes.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(is_corrupt(Some(&damaged), 9), "bit {bit}");
        }
    }
}
