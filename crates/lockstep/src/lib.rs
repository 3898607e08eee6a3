//! A replicated search cluster that speaks the Meilisearch API.
