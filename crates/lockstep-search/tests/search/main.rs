//! Tests of read requests against an in-process engine.

mod catalog_cases;
mod client;
mod column_model;
mod column_properties;
mod federation;
mod formatting;
mod harness;
mod parameters;
mod samples;
mod text_cases;
mod text_model;
mod text_properties;
