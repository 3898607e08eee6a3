//! The text index of a segment.

pub struct TextIndex;
