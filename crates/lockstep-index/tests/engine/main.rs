//! Tests of the index engine through its public interface.

mod equivalence;
mod harness;
mod model;
