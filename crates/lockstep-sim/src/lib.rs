//! Seeded simulator and exhaustive protocol models.
