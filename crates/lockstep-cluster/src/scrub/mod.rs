//! Finds damaged or divergent state that no read has met: periodically, after a failed read, and
//! for `cluster verify`.

mod samples;
mod scrubber;

pub use samples::{QueryHashes, SampledVersion, VersionSampler};
pub(crate) use scrubber::Scrub;
pub use scrubber::{ScrubResult, Scrubber};
