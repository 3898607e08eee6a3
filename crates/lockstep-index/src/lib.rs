//! Payload parsing, segments, batch application, merges and checkpoints.
