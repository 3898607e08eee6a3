//! The error message for a CSV file that has two readings.

/// Ends the advice of each error of an [`Ambiguity`].
const STRICT_ADVICE: &str = "or select the first reading with `csvMode=strict`, which is `--csv-mode strict` in `lockstep import`";

/// A part of a file with two readings.
#[derive(Clone)]
pub(super) struct Ambiguity {
    /// Names the lines, the reading of RFC 4180, and then the other one.
    pub readings: String,
    /// How to correct the file for the other reading.
    pub correction: &'static str,
}

impl Ambiguity {
    pub fn format_message(self) -> String {
        format!("{} ({}, {STRICT_ADVICE})", self.readings, self.correction)
    }
}
