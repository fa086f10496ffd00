//! How generations are numbered, so that no two incarnations use the same number.

use snapdex_mvcc::{Generation, Incarnation};

/// A generation's number is its incarnation's followed by this many bits of counter.
const GENERATION_BITS: u32 = 20;

/// The number of the incarnation that created `generation`, without a nonce.
pub(crate) fn incarnation_of(generation: Generation) -> Incarnation {
    Incarnation::new(generation.number() >> GENERATION_BITS, 0)
}

/// The number just before that of an incarnation's first generation.
pub(crate) fn number_before_first(incarnation: Incarnation) -> u64 {
    incarnation.number() << GENERATION_BITS
}
