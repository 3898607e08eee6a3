//! Splits a canonical JSON object or array at its top-level commas, 64 bytes at a time.
//!
//! Bit masks exclude the bytes inside strings and nested values, so the number of unpredictable
//! branches depends on the members and brackets, not on the strings (journal/document-store.md).

const BLOCK_BYTES: usize = 64;

/// One bit for each byte of a block that is of the kind.
#[derive(Debug, Default, PartialEq)]
struct ByteMasks {
    quotes: u64,
    backslashes: u64,
    commas: u64,
    opening_brackets: u64,
    closing_brackets: u64,
}

#[cfg(target_arch = "x86_64")]
#[inline]
fn classify_bytes(block: &[u8; BLOCK_BYTES]) -> ByteMasks {
    use std::arch::x86_64::*;

    let mut masks = ByteMasks::default();
    for (index, chunk) in block.as_chunks::<16>().0.iter().enumerate() {
        // SAFETY: every x86-64 processor has SSE2, and `chunk` has the 16 bytes of an unaligned load.
        unsafe {
            let find_byte = |bytes, byte: u8| {
                let matches = _mm_cmpeq_epi8(bytes, _mm_set1_epi8(byte as i8));
                u64::from(_mm_movemask_epi8(matches) as u16) << (index * 16)
            };
            let bytes = _mm_loadu_si128(chunk.as_ptr().cast());
            // Square brackets differ from braces only in this bit.
            let folded = _mm_or_si128(bytes, _mm_set1_epi8(0x20));
            masks.quotes |= find_byte(bytes, b'"');
            masks.backslashes |= find_byte(bytes, b'\\');
            masks.commas |= find_byte(bytes, b',');
            masks.opening_brackets |= find_byte(folded, b'{');
            masks.closing_brackets |= find_byte(folded, b'}');
        }
    }
    masks
}

#[cfg(not(target_arch = "x86_64"))]
use classify_bytes_portably as classify_bytes;

#[cfg(any(test, not(target_arch = "x86_64")))]
fn classify_bytes_portably(block: &[u8; BLOCK_BYTES]) -> ByteMasks {
    let find_bytes = |bytes: &[u8]| {
        block.iter().rev().fold(0, |mask, byte| mask << 1 | u64::from(bytes.contains(byte)))
    };
    ByteMasks {
        quotes: find_bytes(b"\""),
        backslashes: find_bytes(b"\\"),
        commas: find_bytes(b","),
        opening_brackets: find_bytes(b"{["),
        closing_brackets: find_bytes(b"}]"),
    }
}

/// Iterates over the text of the members of an object, or of the elements of an array.
#[derive(Clone)]
pub(super) struct Members<'a> {
    json: &'a str,
    member_start: usize,
    /// The offset of the block after the one that `delimiters` describes.
    next_block_offset: usize,
    /// The top-level commas and the final bracket that no member has ended at yet.
    delimiters: u64,
    /// The state at `next_block_offset`. The outermost brackets do not count for `depth`.
    depth: u32,
    is_in_string: bool,
    is_escaped: bool,
}

impl<'a> Members<'a> {
    #[inline]
    pub fn new(json: &'a str) -> Self {
        Self {
            json,
            member_start: 1,
            next_block_offset: 1,
            delimiters: 0,
            depth: 0,
            is_in_string: false,
            is_escaped: false,
        }
    }

    /// Returns `None` at the end of the text.
    #[inline]
    fn scan_block(&mut self) -> Option<()> {
        let bytes = self.json.as_bytes();
        let rest = bytes.get(self.next_block_offset..).filter(|rest| !rest.is_empty())?;
        self.next_block_offset += BLOCK_BYTES;
        let mut padded = [0; BLOCK_BYTES];
        // A last, partial block overlaps the previous one, and its masks are shifted instead.
        let (block, shift) = match (rest.first_chunk(), bytes.last_chunk()) {
            (Some(block), _) => (block, 0),
            (None, Some(block)) => (block, BLOCK_BYTES - rest.len()),
            (None, None) => {
                padded[..rest.len()].copy_from_slice(rest);
                (&padded, 0)
            }
        };
        let masks = classify_bytes(block);
        let quotes = (masks.quotes >> shift) & !self.find_escaped_bytes(masks.backslashes >> shift);
        let toggles = [1, 2, 4, 8, 16, 32].iter().fold(quotes, |mask, bits| mask ^ (mask << bits));
        let outside_strings = if self.is_in_string { toggles } else { !toggles };
        self.is_in_string = outside_strings >> 63 == 0;

        let opening_brackets = masks.opening_brackets >> shift;
        let mut brackets = (opening_brackets | masks.closing_brackets >> shift) & outside_strings;
        let mut top_level = if self.depth == 0 { u64::MAX } else { 0 };
        let mut final_bracket = 0;
        while brackets != 0 {
            let bracket = brackets & brackets.wrapping_neg();
            brackets ^= bracket;
            let is_opening = bracket & opening_brackets != 0;
            if self.depth == 0 && !is_opening {
                final_bracket = bracket;
                break;
            }
            self.depth = if is_opening { self.depth + 1 } else { self.depth - 1 };
            if self.depth == u32::from(is_opening) {
                top_level ^= bracket.wrapping_neg();
            }
        }
        self.delimiters = (masks.commas >> shift) & outside_strings & top_level | final_bracket;
        Some(())
    }

    #[inline]
    fn find_escaped_bytes(&mut self, mut backslashes: u64) -> u64 {
        let mut escaped = u64::from(std::mem::take(&mut self.is_escaped));
        backslashes &= !escaped;
        while backslashes != 0 {
            let backslash = backslashes & backslashes.wrapping_neg();
            self.is_escaped = backslash >> 63 == 1;
            escaped |= backslash << 1;
            backslashes &= !(backslash | backslash << 1);
        }
        escaped
    }
}

impl<'a> Iterator for Members<'a> {
    type Item = &'a str;

    #[inline]
    fn next(&mut self) -> Option<&'a str> {
        while self.delimiters == 0 {
            self.scan_block()?;
        }
        let end = self.next_block_offset - BLOCK_BYTES + self.delimiters.trailing_zeros() as usize;
        self.delimiters &= self.delimiters - 1;
        let start = std::mem::replace(&mut self.member_start, end + 1);
        self.json.get(start..end).filter(|member| !member.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use serde_json::Value;

    use super::*;

    fn generate_value() -> impl Strategy<Value = Value> {
        let text = r#"[\\",:\[\]{}aé]{0,40}"#;
        let scalar = prop_oneof![text.prop_map(Value::from), any::<i32>().prop_map(Value::from)];
        scalar.prop_recursive(4, 32, 5, move |value| {
            prop_oneof![
                prop::collection::vec(value.clone(), 0..5).prop_map(Value::from),
                prop::collection::vec((text, value), 0..5).prop_map(Value::from_iter),
            ]
        })
    }

    proptest! {
        #[test]
        fn members_equal_the_serialized_elements(
            elements in prop::collection::vec(generate_value(), 0..8),
        ) {
            let expected: Vec<_> = elements.iter().map(Value::to_string).collect();
            let json = Value::from(elements).to_string();
            prop_assert_eq!(Vec::from_iter(Members::new(&json)), expected);
        }

        #[test]
        fn vectorized_masks_equal_the_portable_ones(block in any::<[u8; BLOCK_BYTES]>()) {
            prop_assert_eq!(classify_bytes(&block), classify_bytes_portably(&block));
        }
    }
}
