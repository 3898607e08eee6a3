//! The order of documents by a field.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};

use super::{Number, ValueKey};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum SortDirection {
    Ascending,
    Descending,
}

/// A document's position in the order of a field, comparable across segments. Smaller is earlier.
///
/// In both directions, numbers precede strings and documents without a value come last. A document
/// with several values takes the earliest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SortKey<'a> {
    AscendingNumber(Number),
    DescendingNumber(Reverse<Number>),
    AscendingString(&'a str),
    DescendingString(#[serde(borrow)] Reverse<&'a str>),
    Missing,
}

impl<'a> SortKey<'a> {
    #[inline]
    pub(super) fn new(key: ValueKey<'a>, direction: SortDirection) -> Self {
        match (key, direction) {
            (ValueKey::Number(number), SortDirection::Ascending) => Self::AscendingNumber(number),
            (ValueKey::Number(number), SortDirection::Descending) => {
                Self::DescendingNumber(Reverse(number))
            }
            (ValueKey::String(text), SortDirection::Ascending) => Self::AscendingString(text),
            (ValueKey::String(text), SortDirection::Descending) => {
                Self::DescendingString(Reverse(text))
            }
        }
    }

    pub fn to_json(self) -> serde_json::Value {
        match self {
            Self::AscendingNumber(number) | Self::DescendingNumber(Reverse(number)) => {
                number.to_f64().into()
            }
            Self::AscendingString(text) | Self::DescendingString(Reverse(text)) => text.into(),
            Self::Missing => serde_json::Value::Null,
        }
    }
}
