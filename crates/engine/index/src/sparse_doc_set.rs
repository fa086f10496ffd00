//! A set of docs whose size depends on their number, and not on the size of the part.
//!
//! Most commits change one or two docs, which are stored inline without an allocation. A sum of
//! commits may hold millions of docs for as long as a pin is open, so larger sets are Roaring
//! bitmaps, which take at most two bytes per doc.

use std::borrow::Cow;

use either::Either;
use roaring::RoaringBitmap;
use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use snapdex_segment::Doc;

const FEW: usize = 3;

/// A set of docs.
#[derive(Clone)]
pub enum SparseDocSet {
    /// A length, and that many docs in ascending order.
    Few(u8, [u32; FEW]),
    Many(Box<RoaringBitmap>),
}

impl SparseDocSet {
    pub fn len(&self) -> u64 {
        match self {
            SparseDocSet::Few(len, _) => u64::from(*len),
            SparseDocSet::Many(docs) => docs.len(),
        }
    }

    pub fn is_empty(&self) -> bool {
        match self {
            SparseDocSet::Few(len, _) => *len == 0,
            SparseDocSet::Many(docs) => docs.is_empty(),
        }
    }

    /// In order.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = Doc> {
        let docs = match self {
            SparseDocSet::Few(len, docs) => Either::Left(docs[..usize::from(*len)].iter().copied()),
            SparseDocSet::Many(docs) => Either::Right(docs.iter()),
        };
        docs.map(Doc)
    }

    pub fn insert(&mut self, Doc(doc): Doc) {
        match self {
            SparseDocSet::Few(len, docs) if usize::from(*len) < FEW => {
                if let Err(at) = docs[..usize::from(*len)].binary_search(&doc) {
                    docs[at..].rotate_right(1);
                    (docs[at], *len) = (doc, *len + 1);
                }
            }
            _ => _ = self.bitmap_mut().insert(doc),
        }
    }

    pub fn bitmap(&self) -> Cow<'_, RoaringBitmap> {
        match self {
            SparseDocSet::Few(..) => Cow::Owned(self.iter().map(|doc| doc.0).collect()),
            SparseDocSet::Many(docs) => Cow::Borrowed(docs),
        }
    }

    pub fn bitmap_mut(&mut self) -> &mut RoaringBitmap {
        if let SparseDocSet::Few(..) = self {
            *self = SparseDocSet::Many(Box::new(self.bitmap().into_owned()));
        }
        let SparseDocSet::Many(docs) = self else { unreachable!("it has just been made so") };
        docs
    }
}

impl Default for SparseDocSet {
    fn default() -> Self {
        SparseDocSet::Few(0, [0; FEW])
    }
}

impl FromIterator<Doc> for SparseDocSet {
    fn from_iter<I: IntoIterator<Item = Doc>>(docs: I) -> Self {
        let mut all = SparseDocSet::default();
        let mut docs = docs.into_iter().peekable();
        docs.by_ref().take(FEW).for_each(|doc| all.insert(doc));
        if docs.peek().is_some() {
            // A Roaring bitmap is built much faster from sorted docs.
            let mut rest: Vec<u32> = docs.map(|doc| doc.0).collect();
            rest.sort_unstable();
            *all.bitmap_mut() |= RoaringBitmap::from_iter(rest);
        }
        all
    }
}

/// Serializes the gaps between docs. For one doc or a dense list, they are smaller than the docs.
impl Serialize for SparseDocSet {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut gaps = serializer.serialize_seq(Some(self.len() as usize))?;
        let mut last = 0;
        for Doc(doc) in self.iter() {
            gaps.serialize_element(&(doc - std::mem::replace(&mut last, doc)))?;
        }
        gaps.end()
    }
}

impl<'de> Deserialize<'de> for SparseDocSet {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let gaps = Vec::<u32>::deserialize(deserializer)?;
        let docs = gaps.into_iter().scan(0_u32, |doc, gap| {
            *doc = doc.saturating_add(gap);
            Some(Doc(*doc))
        });
        Ok(docs.collect())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_holds_what_a_set_would(docs in prop::collection::vec((0..9_u32).prop_map(Doc), 0..9)) {
            let plain = BTreeSet::from_iter(docs.clone());
            let mut inserted = SparseDocSet::default();
            docs.iter().for_each(|&doc| inserted.insert(doc));
            let read = postcard::from_bytes(&postcard::to_stdvec(&inserted).unwrap()).unwrap();
            for docs in [inserted, read, SparseDocSet::from_iter(docs)] {
                prop_assert!(docs.iter().eq(plain.iter().copied()));
                prop_assert_eq!((docs.len(), docs.is_empty()), (plain.len() as u64, plain.is_empty()));
            }
        }
    }
}
