//! Tests of read requests against an in-process engine.

mod catalog_cases;
mod changed_numbers;
mod client;
mod column_cases;
mod column_model;
mod column_properties;
mod element_properties;
mod facet_cases;
mod federation;
mod formatting;
mod harness;
mod last_timestamps;
mod nested_numbers;
mod parameters;
mod part_numbers;
mod query_limits;
mod query_rules;
mod relevance_cases;
mod request_cost;
mod samples;
mod text_cases;
mod text_model;
mod text_model_words;
mod text_properties;
mod token_rules;
mod work_budget;
