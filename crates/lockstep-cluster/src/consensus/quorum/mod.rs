//! Quorums that tolerate disks which were restored from an old image.
//!
//! A starting voter may have lost votes and acknowledgements, and those that it sent earlier can
//! still be counted. It is therefore *unverified* until its marker shows that its disk is current,
//! it holds a committed entry that the leader proposed after hearing from its process, or an
//! operator trusts it. Every reply says whether its sender is verified.
//!
//! openraft counts plain majorities. The transport therefore withholds granted votes and
//! acknowledgements from it until they satisfy [`Electorate::has_quorum`], and a confirmation of
//! leadership waits for the same rule. `journal/disk-trust.md` has the counterexample to each
//! weaker rule.

mod rule;
mod tracker;

pub use rule::{Electorate, Reply, Tolerance};
pub(super) use tracker::{Introduction, Process, QuorumTracker, Round, SendPoint};
