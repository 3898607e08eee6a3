//! The task state machine: a pure function of the Raft log.
