//! The tagged encoding of peer messages, log entries and stored records: MessagePack with field and
//! variant names. A reader skips fields that it does not know, and a field that is added later takes
//! `#[serde(default)]`. Use `bytes::Bytes` for binary data, because a `Vec<u8>` is an integer array.

pub use rmp_serde::decode::Error as DecodeError;
use serde::{Deserialize, Serialize};

pub fn encode_tagged(value: &(impl Serialize + ?Sized)) -> Vec<u8> {
    let mut output = Vec::with_capacity(128);
    append_tagged(value, &mut output);
    output
}

pub fn append_tagged(value: &(impl Serialize + ?Sized), output: &mut Vec<u8>) {
    let mut serializer = rmp_serde::Serializer::new(output).with_struct_map();
    value.serialize(&mut serializer).expect("MessagePack supports every Serde type");
}

pub fn decode_tagged<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    rmp_serde::from_slice(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Old {
        id: u128,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct New {
        #[serde(default)]
        added: Vec<String>,
        id: u128,
    }

    #[test]
    fn builds_with_different_fields_read_each_other() {
        let new = encode_tagged(&New { added: vec!["a".into()], id: u128::MAX });
        assert_eq!(decode_tagged::<Old>(&new).unwrap(), Old { id: u128::MAX });
        let old = encode_tagged(&Old { id: 7 });
        assert_eq!(decode_tagged::<New>(&old).unwrap(), New { added: vec![], id: 7 });
    }
}
