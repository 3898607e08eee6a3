//! The seeded reference workload. Every document, search and update is a pure function of the seed
//! and its number, so nothing is stored and any machine can regenerate any item.

mod catalog;
mod contracts;
mod mixes;
mod part;
mod random;
mod search;
mod storefront;
mod text;
mod updates;
mod vocabulary;

pub use catalog::{CHANNEL_COUNT, Catalog, Revision, SettingsProfile};
pub use contracts::{Contract, PRICE_INDEX_UID};
pub use mixes::Mix;
pub use part::{Fit, Part, Schema, Vehicle, decode_id, encode_id};
pub use random::Random;
pub use search::*;
pub(crate) use text::insert_typo;
pub use updates::{Change, IdSet, Update, UpdateSize};
