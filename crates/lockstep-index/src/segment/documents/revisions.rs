//! Compresses a text with the codes of an older version of it, so that only the changed part is parsed.
//!
//! The result equals a compression of the whole text. A code depends only on the next
//! `MAX_TOKEN_BYTES` bytes, and two parses of a common suffix are equal from a common token boundary.

use std::ops::Range;

use super::Dictionary;
use super::dictionary::TextBatch;
use super::token_matcher::MAX_TOKEN_BYTES;

/// The bytes of a common suffix that are parsed again. Nearly all parses meet within them.
const PARSED_SUFFIX_BYTES: usize = 3 * MAX_TOKEN_BYTES;

/// The parts of one text.
struct Revision {
    /// In `RevisionBatch::old_codes`.
    prefix_codes: Range<usize>,
    /// The length of the changed part, which follows the prefix.
    changed_bytes: usize,
    /// The codes from the first boundary in the common suffix on, and the offset of that boundary after
    /// the prefix. There are none if the text is parsed to its end.
    suffix_codes: Range<usize>,
    suffix_offset: usize,
}

/// Texts to compress together, of which some have an older version.
pub(super) struct RevisionBatch<'a> {
    dictionary: &'a Dictionary,
    parsed_parts: TextBatch,
    revisions: Vec<Revision>,
    old_codes: Vec<u16>,
}

impl<'a> RevisionBatch<'a> {
    pub fn new(dictionary: &'a Dictionary) -> Self {
        Self {
            dictionary,
            parsed_parts: TextBatch::default(),
            revisions: Vec::new(),
            old_codes: Vec::new(),
        }
    }

    /// `compressed` is the compressed form of `old_text`. Both may be empty.
    pub fn push_text(&mut self, text: &[u8], (compressed, old_text): (&[u8], &[u8])) {
        let prefix_length = count_equal_bytes([old_text, text].map(|it| it.as_chunks().0.iter()));
        let rests = [old_text, text].map(|it| it[prefix_length..].as_rchunks().1.iter().rev());
        let suffix_length = count_equal_bytes(rests);
        let (first_index, codes) = (self.old_codes.len(), &mut self.old_codes);
        self.dictionary.visit_codes(compressed, |code| codes.push(code));
        let (mut index, mut offset) = (first_index, 0);
        let mut advance_to = |end: usize| {
            while offset < end {
                offset += self.dictionary.get_token_length(codes[index]);
                index += 1;
            }
            (index, offset)
        };
        let (prefix_end, start) = advance_to((prefix_length + 1).saturating_sub(MAX_TOKEN_BYTES));
        let changed_end = text.len() - suffix_length;
        let mut revision = Revision {
            prefix_codes: first_index..prefix_end,
            changed_bytes: changed_end - start,
            suffix_codes: 0..0,
            suffix_offset: 0,
        };
        let mut end = text.len();
        if suffix_length > PARSED_SUFFIX_BYTES + MAX_TOKEN_BYTES {
            let (index, old_offset) = advance_to(old_text.len() - suffix_length);
            revision.suffix_codes = index..codes.len();
            revision.suffix_offset = text.len() - (old_text.len() - old_offset) - start;
            end = changed_end + PARSED_SUFFIX_BYTES;
        }
        self.parsed_parts.push_text(&text[start..end]);
        self.revisions.push(revision);
    }

    /// Returns the compressed forms of the texts, and the end of each.
    pub fn compress_texts(self) -> (Vec<u8>, Vec<usize>) {
        let (mut bytes, mut ends, mut codes) = (Vec::new(), Vec::new(), Vec::new());
        let mut revisions = self.revisions.iter();
        self.dictionary.parse_texts(&self.parsed_parts, |parsed| {
            let revision = revisions.next().expect("each part has a revision");
            self.old_codes[revision.prefix_codes.clone()].clone_into(&mut codes);
            match revision.suffix_codes.is_empty() {
                true => codes.extend_from_slice(parsed),
                false => self.join_suffix(revision, parsed, &mut codes),
            }
            self.dictionary.pack_codes(&codes, &mut bytes);
            ends.push(bytes.len());
        });
        (bytes, ends)
    }

    /// Appends the codes after the prefix. The last ones of `parsed` lacked the bytes that follow them.
    fn join_suffix(&self, revision: &Revision, parsed: &[u16], codes: &mut Vec<u16>) {
        let (dictionary, suffix) =
            (self.dictionary, &self.old_codes[revision.suffix_codes.clone()]);
        let max_offset = revision.changed_bytes + PARSED_SUFFIX_BYTES - MAX_TOKEN_BYTES;
        let (mut count, mut offset) = (0, 0);
        let (mut suffix_index, mut suffix_offset) = (0, revision.suffix_offset);
        while offset != suffix_offset && offset <= max_offset {
            if offset < suffix_offset {
                offset += dictionary.get_token_length(parsed[count]);
                count += 1;
            } else {
                suffix_offset += dictionary.get_token_length(suffix[suffix_index]);
                suffix_index += 1;
            }
        }
        if offset == suffix_offset {
            codes.extend_from_slice(&parsed[..count]);
            return codes.extend_from_slice(&suffix[suffix_index..]);
        }
        let get_bytes = |&code: &u16| dictionary.get_token(code);
        let head = parsed.iter().flat_map(get_bytes).take(revision.suffix_offset);
        let mut batch = TextBatch::default();
        batch.push_text(&Vec::from_iter(head.chain(suffix.iter().flat_map(get_bytes)).copied()));
        dictionary.parse_texts(&batch, |parsed| codes.extend_from_slice(parsed));
    }
}

/// The length of the equal leading chunks.
fn count_equal_bytes<'a>([left, right]: [impl Iterator<Item = &'a [u8; 8]>; 2]) -> usize {
    left.zip(right).take_while(|(left, right)| left == right).count() * 8
}
