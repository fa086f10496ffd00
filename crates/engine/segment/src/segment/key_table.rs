//! A hash table from a primary key to its docs.
//!
//! Every update looks up its key in every part, and all but one or two parts do not have it. So
//! docs are grouped into buckets by a hash of their key. Each bucket has a one-word head that holds
//! the start of its docs and a tiny Bloom filter of their keys. Most lookups of an absent key read
//! only that word.
//!
//! Clients choose the keys, and a lookup visits its whole bucket. So the hash is SipHash, with a
//! random seed that is drawn when a tail is sealed. A merge keeps the seed of its first input, so its
//! output depends only on its inputs.

use std::io;

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

use crate::block_cache::BlockSet;
use crate::column::{KeyRef, PackedInts};
use crate::error::ReadError;
use crate::ids::Doc;

const DOCS_PER_BUCKET: usize = 4;

const MAX_PASSES: usize = 3;
const MIN_BUCKETS_PER_PASS: usize = if cfg!(test) { 8 } else { 1 << 18 };

/// The hash function of one table.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct KeyHasher {
    seed: [u8; 16],
}

pub(crate) struct PrimaryKeyHashTable<'a> {
    pub hasher: KeyHasher,
    pub buckets: u32,
    /// The filter in the high half, and the start in `docs` in the low. A last head marks the end.
    pub heads: PackedInts<'a>,
    pub docs: PackedInts<'a>,
}

impl<'a> PrimaryKeyHashTable<'a> {
    /// Announces that the head of the key's bucket will be read.
    #[inline]
    pub fn prefetch(&self, key: KeyRef<'_>, blocks: &mut BlockSet<'a>) {
        self.heads.prefetch(locate(self.hasher.hash(key), self.buckets).0, blocks);
    }

    pub fn find(
        &self,
        key: KeyRef<'_>,
        has_key: impl Fn(Doc) -> Result<bool, ReadError>,
        mut each: impl FnMut(Doc),
    ) -> Result<(), ReadError> {
        let (bucket, filter) = locate(self.hasher.hash(key), self.buckets);
        let head = self.heads.get(bucket)? as u64;
        if head & filter == filter {
            for place in head as u32..self.heads.get(bucket + 1)? as u32 {
                let doc = Doc(self.docs.get(place as usize)? as u32);
                if has_key(doc)? {
                    each(doc);
                }
            }
        }
        Ok(())
    }
}

/// The heads of the table for `len` docs, given their keys' hashes in batches.
pub(crate) fn heads(len: usize, hashes: impl Iterator<Item = Vec<u64>>) -> Vec<u64> {
    let buckets = len.div_ceil(DOCS_PER_BUCKET).max(1);
    let mut heads = vec![0u64; buckets + 1];
    let places = hashes.flatten().map(|hash| locate(hash, buckets as u32));
    places.for_each(|(bucket, filter)| heads[bucket] = (heads[bucket] + 1) | filter);
    let mut start = 0;
    for head in &mut heads {
        let docs = u64::from(*head as u32);
        (*head, start) = (*head - docs + start, start + docs);
    }
    heads
}

/// The docs of that table. Those of a large one are found in a few passes, each for some of the
/// buckets, so as not to hold them all at once.
pub(crate) fn docs(
    heads: &[u64],
    hashes: impl Iterator<Item = Result<Vec<u64>, ReadError>> + Clone,
) -> impl Iterator<Item = Result<Vec<Doc>, ReadError>> {
    let buckets = heads.len() - 1;
    let at_once = buckets.div_ceil(MAX_PASSES).max(MIN_BUCKETS_PER_PASS);
    (0..buckets).step_by(at_once).map(move |first| {
        let heads = &heads[first..=buckets.min(first + at_once)];
        let mut next: Vec<u32> = heads.iter().map(|&head| head as u32 - heads[0] as u32).collect();
        let mut docs = vec![Doc(0); next.pop().unwrap_or(0) as usize];
        let place = |(hash, doc)| {
            if let Some(next) = next.get_mut(locate(hash, buckets as u32).0.wrapping_sub(first)) {
                docs[*next as usize] = Doc(doc);
                *next += 1;
            }
        };
        hashes.clone().process_results(|hashes| hashes.flatten().zip(0..).for_each(place))?;
        Ok(docs)
    })
}

impl KeyHasher {
    pub fn random() -> io::Result<Self> {
        let mut seed = [0; 16];
        getrandom::fill(&mut seed).map_err(io::Error::other)?;
        Ok(KeyHasher { seed })
    }

    #[inline]
    pub fn hash(&self, key: KeyRef<'_>) -> u64 {
        let hasher = SipHasher13::new_with_key(&self.seed);
        match key {
            KeyRef::Int(key) => hasher.hash(&key.to_le_bytes()),
            KeyRef::Text(key) => hasher.hash(key),
        }
    }
}

/// A key's bucket, and its three bits of that bucket's filter.
#[inline]
fn locate(hash: u64, buckets: u32) -> (usize, u64) {
    let bit = |shift: u32| 1 << (32 + (hash >> shift) % 32);
    ((((hash >> 32) * u64::from(buckets)) >> 32) as usize, bit(0) | bit(5) | bit(10))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use proptest::prelude::*;
    use snapdex_schema::{Key, KeyType, Mapping, PrimaryKey, Row};

    use super::*;
    use crate::block_cache::Priority;
    use crate::segment::SegmentReader;
    use crate::{Part, Segment, Tail};

    fn seal(keys: impl Iterator<Item = i64>) -> Segment {
        let mapping = Arc::new(Mapping::plain(PrimaryKey::single("id", KeyType::Int), []));
        let mut tail = Tail::new(mapping.clone());
        keys.for_each(|key| _ = tail.push(&Row { key: Key::Int(key), values: Vec::new() }));
        let dir = tempfile::tempdir().unwrap();
        let inputs = [Part::Tail(Arc::new(tail))];
        crate::write(&dir.path().join("segment"), &mapping, &inputs, |_, _| true).unwrap().0
    }

    #[test]
    fn keys_that_share_a_bucket_in_one_segment_are_spread_in_the_next() {
        const KEYS: usize = 1024;
        let first = seal(0..KEYS as i64);
        let PrimaryKeyHashTable { hasher, buckets, .. } =
            SegmentReader::new(&first, Priority::Index).key_table();
        let chosen = (0..).filter(|&key| locate(hasher.hash(KeyRef::Int(key)), buckets).0 == 0);
        let segment = seal(chosen.take(KEYS));
        let reader = SegmentReader::new(&segment, Priority::Index);
        let start = |bucket: u32| reader.key_table().heads.get(bucket as usize).unwrap() as u32;
        let fullest = (0..buckets).map(|bucket| start(bucket + 1) - start(bucket)).max();
        assert!(fullest < Some(64), "a bucket has {fullest:?} docs");
    }

    proptest! {
        #[test]
        fn every_doc_is_in_its_bucket_however_many_passes_it_takes(
            hashes in prop::collection::vec(any::<u64>(), 0..300),
        ) {
            let batches = hashes.chunks(7).map(<[u64]>::to_vec);
            let heads = heads(hashes.len(), batches.clone());
            let docs: Vec<_> = docs(&heads, batches.map(Ok)).flat_map(Result::unwrap).collect();
            prop_assert_eq!(docs.len(), hashes.len());
            for (&hash, doc) in hashes.iter().zip(0..) {
                let (bucket, filter) = locate(hash, heads.len() as u32 - 1);
                let [start, end] = [bucket, bucket + 1].map(|at| heads[at] as u32 as usize);
                prop_assert!(heads[bucket] & filter == filter && docs[start..end].contains(&Doc(doc)));
            }
        }
    }
}
