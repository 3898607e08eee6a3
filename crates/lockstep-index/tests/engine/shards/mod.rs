//! Tests of sharded engines against an unsharded one.

mod batches;
mod equivalence;
mod generator;
