//! Decodes a text from the bit-packed codes of its tokens.

/// A token is padded to this length, and a shorter one has its length in the last byte.
pub const TOKEN_BYTES: usize = 16;
const MAX_CODE_BITS: usize = 14;
/// An 8-byte read at any bit offset holds this many codes.
const CODES_PER_GROUP: usize = 4;
/// The text of this many codes is reserved at a time. A multiple of 8, so that they fill whole bytes.
const BATCH_LENGTH: usize = 1024;

/// Calls `visit` with each code of `code_bits` bits in `bytes`. `code_bits` is 8 to 14.
#[inline(always)]
pub fn visit_codes(bytes: &[u8], code_bits: usize, mut visit: impl FnMut(u16)) {
    let (mask, mut bit) = ((1 << code_bits) - 1, 0);
    while let Some(chunk) = bytes.get(bit / 8..bit / 8 + 8) {
        let mut window = u64::from_le_bytes(chunk.as_chunks().0[0]) >> (bit % 8);
        for _ in 0..CODES_PER_GROUP {
            visit(window as u16 & mask);
            window >>= code_bits;
        }
        bit += CODES_PER_GROUP * code_bits;
    }
    let rest = bytes[bit / 8..].iter().rfold(0, |rest, &byte| rest << 8 | u64::from(byte));
    let mut window = rest >> (bit % 8);
    while bit + code_bits <= bytes.len() * 8 {
        visit(window as u16 & mask);
        (window, bit) = (window >> code_bits, bit + code_bits);
    }
}

/// Appends the element of `tokens` for each code of `bytes` to `output`. Panics if there is none.
pub fn decode_tokens(
    tokens: &[[u8; TOKEN_BYTES]],
    code_bits: usize,
    bytes: &[u8],
    output: &mut Vec<u8>,
) {
    assert!((8..=MAX_CODE_BITS).contains(&code_bits), "code_bits is {code_bits}");
    // Nearly all dictionaries have the greatest width, and constant shifts take half the instructions.
    match code_bits {
        MAX_CODE_BITS => decode_with_width(tokens, MAX_CODE_BITS, bytes, output),
        _ => decode_with_width(tokens, code_bits, bytes, output),
    }
}

/// `code_bits` is at least 8.
#[inline(always)]
fn decode_with_width(
    tokens: &[[u8; TOKEN_BYTES]],
    code_bits: usize,
    bytes: &[u8],
    output: &mut Vec<u8>,
) {
    for batch in bytes.chunks(BATCH_LENGTH / 8 * code_bits) {
        output.reserve(batch.len() * 8 / code_bits * TOKEN_BYTES);
        let (text, mut length) = (output.spare_capacity_mut().as_mut_ptr(), 0);
        visit_codes(batch, code_bits, |code| {
            let token = &tokens[usize::from(code)];
            // SAFETY: `TOKEN_BYTES` are reserved for each code of `batch`, and `length` advances by at most that.
            unsafe {
                text.add(length).copy_from_nonoverlapping(token.as_ptr().cast(), TOKEN_BYTES)
            };
            length += usize::from(token[TOKEN_BYTES - 1]).min(TOKEN_BYTES);
        });
        // SAFETY: `length` has advanced by at most the bytes that were written for each token.
        unsafe { output.set_len(output.len() + length) };
    }
}
