//! From a key to its docs.
//!
//! Every update asks every part for its key, and all but one or two do not have it. So docs are
//! grouped into buckets by a hash of their key, and a bucket's head is one word that holds both
//! where its docs start and a tiny Bloom filter of their keys. Most misses end at that word.

use std::hint::black_box;

use xxhash_rust::xxh3::xxh3_64;

use crate::column::{KeyRef, Lane};
use crate::ids::Doc;

const DOCS_PER_BUCKET: usize = 4;

pub(super) struct KeyTable<'a> {
    pub buckets: u32,
    /// The filter in the high half, and the start in `docs` in the low. A last head marks the end.
    pub heads: Lane<'a>,
    pub docs: Lane<'a>,
}

impl KeyTable<'_> {
    /// Brings the head of the key's bucket into the cache.
    pub fn warm(&self, key: KeyRef<'_>) {
        black_box(self.heads.get(locate(hash(key), self.buckets).0));
    }

    pub fn find(&self, key: KeyRef<'_>, has_key: impl Fn(Doc) -> bool, each: impl FnMut(Doc)) {
        let (bucket, filter) = locate(hash(key), self.buckets);
        let head = self.heads.get(bucket) as u64;
        if head & filter == filter {
            let places = head as u32..self.heads.get(bucket + 1) as u32;
            let docs = places.map(|place| Doc(self.docs.get(place as usize) as u32));
            docs.filter(|&doc| has_key(doc)).for_each(each);
        }
    }
}

/// The heads and docs of the table for `len` docs, given their keys' [`hash`]es in batches.
pub(crate) fn build(
    len: usize,
    hashes: impl Iterator<Item = Vec<u64>> + Clone,
) -> (Vec<u64>, Vec<Doc>) {
    let buckets = len.div_ceil(DOCS_PER_BUCKET).max(1);
    let places = hashes.flatten().map(|hash| locate(hash, buckets as u32));
    let mut heads = vec![0u64; buckets + 1];
    places.clone().for_each(|(bucket, filter)| heads[bucket] = (heads[bucket] + 1) | filter);
    // Counts become ends here, and filling each bucket backwards leaves its head at its start.
    let mut end = 0;
    for head in &mut heads {
        *head += end;
        end = u64::from(*head as u32);
    }
    let mut docs = vec![Doc(0); len];
    places.zip(0..).for_each(|((bucket, _), doc)| {
        heads[bucket] -= 1;
        docs[heads[bucket] as u32 as usize] = Doc(doc);
    });
    (heads, docs)
}

#[inline]
pub(crate) fn hash(key: KeyRef<'_>) -> u64 {
    match key {
        KeyRef::Int(key) => xxh3_64(&key.to_le_bytes()),
        KeyRef::Text(key) => xxh3_64(key),
    }
}

/// A key's bucket, and its three bits of that bucket's filter.
#[inline]
fn locate(hash: u64, buckets: u32) -> (usize, u64) {
    let bit = |shift: u32| 1 << (32 + (hash >> shift) % 32);
    ((((hash >> 32) * u64::from(buckets)) >> 32) as usize, bit(0) | bit(5) | bit(10))
}
