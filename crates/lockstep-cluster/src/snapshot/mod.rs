//! Index snapshots, with which a replica that cannot replay the log catches up (F2).

mod catch_up;
mod chunks;
mod client;
mod expendability;
mod fallback;
mod server;
mod trust_check;

pub(crate) use catch_up::Backlog;
pub(crate) use client::{SnapshotClient, TransferError};
pub(crate) use fallback::{delete_fallback, delete_obsolete_fallback, verify_checkpoint};
pub(crate) use server::SnapshotServer;
pub(crate) use trust_check::TrustCheck;
