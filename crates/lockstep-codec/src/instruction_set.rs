//! Selects the version of the vector kernels that this processor runs.

use std::sync::LazyLock;

/// Limits the width of the vectors to 0 or 256 bits. The training of release builds sets it, so that
/// one processor records a profile of each version.
const MAX_BITS_VARIABLE: &str = "LOCKSTEP_MAX_VECTOR_BITS";

/// Each includes the earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum InstructionSet {
    Portable,
    /// With BMI1, BMI2 and POPCNT.
    Avx2,
    /// AVX-512F.
    Avx512,
    /// With VBMI, VBMI2, VPOPCNTDQ and CD.
    Avx512Vbmi,
}

static SELECTED: LazyLock<InstructionSet> = LazyLock::new(|| {
    let limit = match std::env::var(MAX_BITS_VARIABLE).as_deref() {
        Ok("0") => InstructionSet::Portable,
        Ok("256") => InstructionSet::Avx2,
        _ => InstructionSet::Avx512Vbmi,
    };
    detect_instruction_set().min(limit)
});

#[cfg(test)]
thread_local! {
    static TESTED_LIMIT: std::cell::Cell<InstructionSet> =
        const { std::cell::Cell::new(InstructionSet::Avx512Vbmi) };
}

#[cfg(target_arch = "x86_64")]
fn detect_instruction_set() -> InstructionSet {
    macro_rules! has_features {
        ($($feature:tt),+) => { $(is_x86_feature_detected!($feature))&&+ };
    }
    if !has_features!("avx2", "bmi1", "bmi2", "popcnt") {
        InstructionSet::Portable
    } else if !has_features!("avx512f") {
        InstructionSet::Avx2
    } else if !has_features!("avx512vbmi", "avx512vbmi2", "avx512vpopcntdq", "avx512cd") {
        InstructionSet::Avx512
    } else {
        InstructionSet::Avx512Vbmi
    }
}

#[cfg(not(target_arch = "x86_64"))]
fn detect_instruction_set() -> InstructionSet {
    InstructionSet::Portable
}

impl InstructionSet {
    #[inline]
    pub fn is_available(self) -> bool {
        #[cfg(test)]
        if self > TESTED_LIMIT.get() {
            return false;
        }
        self <= *SELECTED
    }
}

/// Calls `test` once for each instruction set of the processor, which the kernels then use.
#[cfg(test)]
pub(crate) fn test_each_instruction_set(test: impl Fn()) {
    use InstructionSet::*;
    for limit in [Portable, Avx2, Avx512, Avx512Vbmi].into_iter().filter(|it| *it <= *SELECTED) {
        println!("instruction set: {limit:?}");
        TESTED_LIMIT.set(limit);
        test();
    }
}
