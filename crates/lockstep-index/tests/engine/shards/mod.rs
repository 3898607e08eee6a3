//! Tests of sharded engines against an unsharded one.

mod equivalence;
mod generator;
