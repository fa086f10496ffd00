//! Hashes that answers depend on, and which must therefore never change.

/// MurmurHash3, with the seed that OpenSearch partitions terms by.
pub(crate) fn hash_text(mut text: &[u8]) -> i32 {
    murmur3::murmur3_32(&mut text, 31).expect("memory can be read") as i32
}

/// David Stafford's ninth variant of MurmurHash3's finaliser.
#[inline]
pub(crate) fn mix(mut bits: u64) -> u64 {
    bits = (bits ^ bits >> 32).wrapping_mul(0x4cd6_944c_5cc2_0b6d);
    bits = (bits ^ bits >> 29).wrapping_mul(0xfc12_c5b1_9d32_59e9);
    bits ^ bits >> 32
}
