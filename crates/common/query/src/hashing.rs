//! Hashes that answers depend on, and which must therefore never change.

/// MurmurHash3, with the seed that OpenSearch partitions terms by.
#[inline]
pub(crate) fn hash_text(text: &[u8]) -> i32 {
    mur3::murmurhash3_x86_32(text, 31) as i32
}

/// David Stafford's ninth variant of MurmurHash3's finaliser.
#[inline]
pub(crate) fn mix(mut bits: u64) -> u64 {
    bits = (bits ^ bits >> 32).wrapping_mul(0x4cd6_944c_5cc2_0b6d);
    bits = (bits ^ bits >> 29).wrapping_mul(0xfc12_c5b1_9d32_59e9);
    bits ^ bits >> 32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn texts_of_every_length_keep_their_hashes() {
        let hashes = ["", "a", "é", "red", "wool", "larkspur"].map(|it| hash_text(it.as_bytes()));
        assert_eq!(
            hashes,
            [1257683291, -907202041, -971057334, -2015064246, 1401924911, 156601419]
        );
    }
}
