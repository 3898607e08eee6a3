//! Query parsing and word matching.
#![allow(dead_code, unused_variables, clippy::ptr_arg)]

pub(crate) struct TextMatch {
    pub start: usize,
    pub end: usize,
    /// One bit for each query word that the match covers.
    pub query_positions: u16,
}

pub(crate) struct Matcher<'a>(&'a str);

impl Matcher<'_> {
    pub fn find_matches(&mut self, path: &str, text: &str, matches: &mut Vec<TextMatch>) {
        todo!()
    }
}
