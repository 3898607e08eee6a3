//! Bit packing, posting lists and SIMD kernels: the engine's only `unsafe` code.
//!
//! Input bytes may come from a damaged file. Every read of them is bounds-checked, so damage causes
//! a wrong value or a panic, and never undefined behavior. Each vector kernel is selected at run
//! time and has a portable version, which the tests compare it with.

#[cfg(target_arch = "x86_64")]
mod avx2_lanes;
pub mod bitsets;
pub mod encoding;
#[cfg_attr(not(target_arch = "x86_64"), allow(dead_code))]
mod instruction_set;
pub mod kernels;
#[cfg(target_arch = "x86_64")]
mod lanes;
pub mod marks;
pub mod packed;
pub mod parallel;
pub mod postings;
pub mod row_kernels;
pub mod sorted_arrays;
pub mod sorting;
pub mod stored_bitmap;
pub mod tokens;
