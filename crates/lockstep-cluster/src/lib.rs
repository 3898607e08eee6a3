//! Raft adapter, index applier, read leases, retention, snapshot transfer and membership.
