//! Tests of the HTTP API and the command line, against real `lockstep` processes.

#![cfg(target_os = "linux")]

mod access;
mod authorization;
mod backpressure;
mod changes;
mod commands;
mod connection_eviction;
mod csv_mode;
mod deletion_filters;
mod documents;
mod exclusions;
mod extreme_requests;
mod feeds;
mod format_versions;
mod idempotency;
mod import;
mod import_checks;
mod import_dumps;
mod import_equivalence;
mod import_proxy;
mod import_rejects;
mod import_repetitions;
mod import_sheet_values;
mod import_titles;
mod import_workbooks;
mod large_uploads;
mod limits;
mod openapi;
mod price_contracts;
mod price_lists;
mod price_rows;
mod reads;
mod result_cache;
mod search_rules;
mod support;
mod task_stream;
mod tasks;
mod tenant_tokens;
mod transport;
mod unsupported_requests;
mod upgrades;
mod usage;
mod vehicles;
#[path = "../faults/webhook_receiver.rs"]
mod webhook_receiver;
mod webhooks;
mod write_order;
