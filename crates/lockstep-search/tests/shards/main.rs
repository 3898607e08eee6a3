//! Reads over shards must give the bytes that one node gives. The tests in `search` check that too.

mod catalog;
mod cluster;
mod generated;
#[path = "../search/harness.rs"]
#[expect(dead_code, reason = "the tests in `search` use the rest")]
mod harness;
mod limits;
mod requests;
#[path = "../search/sharded.rs"]
#[expect(dead_code, reason = "the tests in `search` use the rest")]
mod sharded;
