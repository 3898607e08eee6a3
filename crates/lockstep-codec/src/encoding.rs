//! Little-endian and variable-length integer encoding.

use std::io;

#[inline]
pub fn read_u32(bytes: &[u8], offset: usize) -> u32 {
    u32::from_le_bytes(bytes[offset..offset + 4].try_into().expect("the slice has 4 bytes"))
}

#[inline]
pub fn read_u64(bytes: &[u8], offset: usize) -> u64 {
    u64::from_le_bytes(bytes[offset..offset + 8].try_into().expect("the slice has 8 bytes"))
}

/// Hints that `bytes[offset]` will be read soon. `offset` may be out of bounds.
#[inline(always)]
#[cfg_attr(not(target_arch = "x86_64"), expect(unused_variables))]
pub fn prefetch_line<T>(bytes: &[T], offset: usize) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 processor has SSE, and a prefetch accepts any address.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(bytes.as_ptr().wrapping_add(offset).cast())
    }
}

/// Like [`prefetch_line`], but only into the level 2 cache, which has more requests in flight. A long
/// gather from memory is 15% faster with it.
#[inline(always)]
#[cfg_attr(not(target_arch = "x86_64"), expect(unused_variables))]
pub fn prefetch_to_level_2<T>(bytes: &[T], offset: usize) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 processor has SSE, and a prefetch accepts any address.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T1>(bytes.as_ptr().wrapping_add(offset).cast())
    }
}

/// Hints that the 8 bytes from `bytes[offset]` on will be read soon. One such read in nine spans two
/// cache lines, and waiting for the second costs more than all other reads together.
#[inline(always)]
pub fn prefetch_u64(bytes: &[u8], offset: usize) {
    prefetch_line(bytes, offset);
    prefetch_line(bytes, offset.wrapping_add(7));
}

/// Hints that `length` bytes from `bytes[offset]` on will be read soon.
#[inline(always)]
pub fn prefetch_range(bytes: &[u8], offset: usize, length: usize) {
    for line in 0..length.div_ceil(64) + 1 {
        prefetch_line(bytes, offset + (line * 64).min(length));
    }
}

/// Like `extend_from_slice`, without a call or a branch on the length if that is 4 to 16 bytes.
#[inline(always)]
pub fn append_short_bytes(output: &mut Vec<u8>, bytes: &[u8]) {
    let (start, length) = (output.len(), bytes.len());
    if !(1..=16).contains(&length) {
        return output.extend_from_slice(bytes);
    }
    output.extend_from_slice(&[0; 16]);
    let target = &mut output[start..start + length];
    if length >= 4 {
        for offset in [0, 4, 8, 12].map(|offset: usize| offset.min(length - 4)) {
            target[offset..offset + 4].copy_from_slice(&bytes[offset..offset + 4]);
        }
    } else {
        for offset in [0, length / 2, length - 1] {
            target[offset] = bytes[offset];
        }
    }
    output.truncate(start + length);
}

/// The offset of the first quote, backslash or control character in `block`, or its length.
#[inline(always)]
pub fn find_json_string_delimiter(block: &[u8; 16]) -> usize {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 processor has SSE2, and `block` has the 16 bytes of an unaligned load.
    unsafe {
        use std::arch::x86_64::*;
        let bytes = _mm_loadu_si128(block.as_ptr().cast());
        let find_byte = |byte: u8| _mm_cmpeq_epi8(bytes, _mm_set1_epi8(byte as i8));
        let controls = _mm_cmpeq_epi8(bytes, _mm_min_epu8(bytes, _mm_set1_epi8(0x1F)));
        let matches = _mm_or_si128(_mm_or_si128(find_byte(b'"'), find_byte(b'\\')), controls);
        (_mm_movemask_epi8(matches) | 1 << 16).trailing_zeros() as usize
    }
    #[cfg(not(target_arch = "x86_64"))]
    block.iter().take_while(|byte| !matches!(byte, b'"' | b'\\' | ..0x20)).count()
}

#[inline]
pub fn write_u32(output: &mut Vec<u8>, value: u32) {
    output.extend_from_slice(&value.to_le_bytes());
}

#[inline]
pub fn read_varint(bytes: &[u8], offset: &mut usize) -> u32 {
    let (mut value, mut shift) = (0, 0);
    loop {
        let byte = bytes[*offset];
        *offset += 1;
        value |= u32::from(byte & 0x7F) << shift;
        if byte < 0x80 {
            return value;
        }
        shift += 7;
    }
}

#[inline]
pub fn write_varint(output: &mut Vec<u8>, mut value: u32) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

/// Number of bits that hold every value below `count`.
pub fn get_index_bits(count: u32) -> u32 {
    u32::BITS - count.saturating_sub(1).leading_zeros()
}

pub fn create_invalid_data_error(message: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message.to_string())
}
