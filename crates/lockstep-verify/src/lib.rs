//! Fault harness and history checker.
