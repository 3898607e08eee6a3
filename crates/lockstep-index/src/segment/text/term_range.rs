//! A handle for the terms that a lookup found.

use super::dictionary::PostingsRange;

/// One term, or all terms with some prefix. Valid only for the reader that returned it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct TermRange {
    pub(super) shard_number: u16,
    pub(super) postings: PostingsRange,
}
