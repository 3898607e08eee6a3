//! The seeded reference workload. Every document, search and update is a pure function of the seed
//! and its number, so nothing is stored and any machine can regenerate any item.

mod catalog;
mod random;
mod searches;
mod updates;
mod vocabulary;

pub use catalog::{Catalog, Part, Revision};
pub use random::Random;
pub(crate) use searches::insert_typo;
pub use searches::{Filter, QueryKind, RETRIEVED_ATTRIBUTES, SEARCH_LIMIT, Search};
pub use updates::{Change, IdSet, Update, UpdateSize};
