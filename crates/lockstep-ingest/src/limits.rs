//! Limits on payloads and documents. Input past a limit is refused with an error that names it.

/// Largest document, in bytes of the payload and in bytes of stored JSON.
pub const MAX_DOCUMENT_BYTES: usize = 16 << 20;

/// Deepest nesting of objects and arrays. The document itself has depth 1.
pub const MAX_NESTING_DEPTH: usize = 64;

/// Most fields in one document, nested ones included, and most top-level fields in one index.
pub const MAX_FIELD_COUNT: usize = 65_535;

/// Longest dotted field path, in bytes.
pub const MAX_FIELD_PATH_BYTES: usize = 1024;

/// Most bytes of dotted paths for each byte of a document. The path of every key counts, and in a
/// long path so does each prefix that ends at a dot of the key. Indexing holds them all in memory.
pub const MAX_PATH_EXPANSION: usize = 32;

/// Longest document id, in bytes.
pub const MAX_DOCUMENT_ID_BYTES: usize = 511;

/// Most documents in one payload.
pub const MAX_PAYLOAD_DOCUMENT_COUNT: u64 = 20_000_000;

/// Largest payload, before and after its conversion to JSON documents.
pub const MAX_PAYLOAD_BYTES: u64 = u32::MAX as u64;
