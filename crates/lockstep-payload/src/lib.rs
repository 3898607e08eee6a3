//! Replicated file service.
