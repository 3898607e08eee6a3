//! Tests of both stores.
