//! The `Lockstep-Read` header, and the minimum task of a read (P3).

use std::time::Duration;

use hyper::HeaderMap;
use hyper::header::{HeaderName, HeaderValue};
use lockstep_cluster::read::{MinTask, ReadMode, ReadOptions};
use lockstep_types::{ApiError, ErrorCode};

use crate::config::MAX_MIN_TASK_TIMEOUT_MS;
use crate::parameters::parse_integer;
use crate::request::{ReadPlan, Request};
use crate::response::{ApiResult, api_error};

pub(crate) const MIN_TASK_PARAMETERS: [&str; 2] = ["minTaskUid", "minTaskTimeoutMs"];
const DEFAULT_MIN_TASK_TIMEOUT_MS: u64 = 1000;

static READ_HEADER: HeaderName = HeaderName::from_static("lockstep-read");
static MIN_TASK_UID_HEADER: HeaderName = HeaderName::from_static("lockstep-min-task-uid");
static MIN_TASK_TIMEOUT_HEADER: HeaderName =
    HeaderName::from_static("lockstep-min-task-timeout-ms");

fn build_header_error(name: &HeaderName, cause: impl std::fmt::Display) -> ApiError {
    api_error!(ErrorCode::BadRequest, "Invalid header `{name}`: {cause}")
}

/// Returns every value of a header. A proxy may join repeated headers with commas.
fn list_values<'a>(headers: &'a HeaderMap, name: &HeaderName) -> impl Iterator<Item = &'a [u8]> {
    let values = headers.get_all(name).into_iter();
    values.flat_map(|value| value.as_bytes().split(|byte| *byte == b',')).map(<[u8]>::trim_ascii)
}

/// A load balancer adds `fresh` to whatever the client has sent, and the stricter value wins.
pub(crate) fn parse_read_mode(headers: &HeaderMap) -> ApiResult<ReadMode> {
    list_values(headers, &READ_HEADER).try_fold(ReadMode::Newest, |mode, value| {
        if value.eq_ignore_ascii_case(b"fresh") {
            Ok(ReadMode::Fresh)
        } else if value.eq_ignore_ascii_case(b"local") {
            Ok(if mode == ReadMode::Fresh { mode } else { ReadMode::Local })
        } else {
            Err(build_header_error(&READ_HEADER, "expected `fresh` or `local`"))
        }
    })
}

/// Makes the node to which a request is forwarded refuse a stale answer.
pub(super) fn require_fresh_answer(headers: &mut HeaderMap) {
    headers.insert(&READ_HEADER, HeaderValue::from_static("fresh"));
}

fn parse_max_value(headers: &HeaderMap, name: &HeaderName) -> ApiResult<Option<u64>> {
    list_values(headers, name).try_fold(None, |max_value, value| {
        let value = parse_integer(&String::from_utf8_lossy(value));
        Ok(max_value.max(Some(value.map_err(|cause| build_header_error(name, cause))?)))
    })
}

/// Combines the body, the query string and the headers. The largest value of each parameter wins.
pub(super) fn resolve_options(
    request: &Request,
    plan: &ReadPlan,
    mode: ReadMode,
) -> ApiResult<ReadOptions> {
    let resolve = |body_value: Option<u64>, name, header: &HeaderName| -> ApiResult<_> {
        let query_value = request.query.read(name, ErrorCode::BadRequest)?;
        Ok(body_value.max(query_value).max(parse_max_value(&request.head.headers, header)?))
    };
    let [uid_name, timeout_name] = MIN_TASK_PARAMETERS;
    let uid = resolve(plan.min_task.min_task_uid, uid_name, &MIN_TASK_UID_HEADER)?;
    let timeout_ms =
        resolve(plan.min_task.min_task_timeout_ms, timeout_name, &MIN_TASK_TIMEOUT_HEADER)?
            .unwrap_or(DEFAULT_MIN_TASK_TIMEOUT_MS);
    if timeout_ms > MAX_MIN_TASK_TIMEOUT_MS {
        return Err(api_error!(
            ErrorCode::BadRequest,
            "`{timeout_name}` is {timeout_ms}, above the limit of {MAX_MIN_TASK_TIMEOUT_MS}."
        ));
    }
    let timeout = Duration::from_millis(timeout_ms);
    Ok(ReadOptions { mode, min_task: uid.map(|uid| MinTask { uid, timeout }) })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_headers(name: &HeaderName, values: &[&str]) -> HeaderMap {
        values.iter().map(|value| (name.clone(), value.parse().unwrap())).collect()
    }

    #[test]
    fn largest_repeated_min_task_uid_applies() {
        let parse = |values: &[&str]| {
            parse_max_value(&create_headers(&MIN_TASK_UID_HEADER, values), &MIN_TASK_UID_HEADER)
        };
        for values in [&["0", "999"][..], &["999", "0"], &["3, 999,4"]] {
            assert_eq!(parse(values), Ok(Some(999)));
        }
        assert_eq!(parse(&[]), Ok(None));
        assert!(parse(&["1", "x"]).is_err() && parse(&[""]).is_err());
    }

    #[test]
    fn strictest_repeated_read_mode_applies() {
        let parse = |values: &[&str]| parse_read_mode(&create_headers(&READ_HEADER, values));
        for values in [&["Fresh"][..], &["local", "fresh"], &["fresh, local"]] {
            assert_eq!(parse(values), Ok(ReadMode::Fresh));
        }
        assert_eq!((parse(&["local"]), parse(&[])), (Ok(ReadMode::Local), Ok(ReadMode::Newest)));
        assert!(parse(&["fresh", "any"]).is_err());
    }
}
