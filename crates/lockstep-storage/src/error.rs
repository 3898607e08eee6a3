//! The classification of failures.

use std::io::{self, ErrorKind};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use lockstep_types::EngineError;

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Corruption(String);

/// The error for a checksum or digest that does not match.
pub fn create_corruption_error(cause: impl ToString) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, Corruption(cause.to_string()))
}

pub fn is_corruption(error: &io::Error) -> bool {
    error.get_ref().is_some_and(|cause| cause.is::<Corruption>())
}

/// Unwinds to [`catch_failures`]. A reader of mapped bytes cannot return errors at a useful cost,
/// and other damage to them already ends in the panic of a bounds check.
#[cold]
pub fn raise_corruption(cause: String) -> ! {
    resume_unwind(Box::new(Corruption(cause)))
}

/// Classifies the errors and panics of `operation`, which must change shared state only by
/// replacing immutable values.
pub fn catch_failures<T>(operation: impl FnOnce() -> io::Result<T>) -> Result<T, EngineError> {
    match catch_unwind(AssertUnwindSafe(operation)) {
        Ok(Ok(value)) => Ok(value),
        Ok(Err(error)) if is_corruption(&error) => Err(EngineError::Corrupt(error.to_string())),
        Ok(Err(error)) => Err(match error.kind() {
            _ if error.raw_os_error().is_some() => EngineError::Io(error),
            // The bytes had passed their checksum.
            ErrorKind::InvalidData => EngineError::Bug(error.to_string()),
            ErrorKind::Unsupported => EngineError::Unsupported(error.to_string()),
            _ => EngineError::Io(error),
        }),
        Err(panic) => Err(match panic.downcast::<Corruption>() {
            Ok(corruption) => EngineError::Corrupt(corruption.0),
            Err(panic) => {
                let message = panic.downcast_ref::<String>().map(String::as_str);
                let message = message.or(panic.downcast_ref().copied());
                EngineError::Bug(message.unwrap_or("unknown cause").to_owned())
            }
        }),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_failed_checksum_is_corruption() {
        let classify = |error: io::Error| catch_failures::<()>(|| Err(error)).unwrap_err();
        assert!(matches!(classify(create_corruption_error("hash")), EngineError::Corrupt(_)));
        assert!(matches!(classify(io::Error::from_raw_os_error(5)), EngineError::Io(_)));
        assert!(matches!(classify(ErrorKind::InvalidData.into()), EngineError::Bug(_)));
        assert!(matches!(classify(ErrorKind::Unsupported.into()), EngineError::Unsupported(_)));
        assert!(matches!(catch_failures::<()>(|| panic!("bug")), Err(EngineError::Bug(_))));
    }
}
