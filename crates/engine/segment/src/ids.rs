//! Places within one part. They mean nothing in another.

use bytemuck::{Pod, Zeroable};
use serde::{Deserialize, Serialize};

/// A version's place in its part.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Pod,
    Zeroable,
    Serialize,
    Deserialize,
)]
#[repr(transparent)]
pub struct Doc(pub u32);

/// A term's place among those of one field of one part.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Pod, Zeroable)]
#[repr(transparent)]
pub struct Ordinal(pub u32);

impl Doc {
    /// The place as an array index.
    #[inline]
    pub fn index(self) -> usize {
        self.0 as usize
    }

    /// As `Vec::retain`, but with no branch on `keep`, whose answers are seldom predictable.
    #[inline]
    pub fn retain(docs: &mut Vec<Doc>, mut keep: impl FnMut(Doc) -> bool) {
        let mut kept = 0;
        for at in 0..docs.len() {
            let doc = docs[at];
            docs[kept] = doc;
            kept += usize::from(keep(doc));
        }
        docs.truncate(kept);
    }
}

impl Ordinal {
    /// Stands for NULL in a batch of ordinals. It is above every real one.
    pub const NULL: Ordinal = Ordinal(u32::MAX);

    /// The place as an array index.
    #[inline]
    pub fn index(self) -> usize {
        self.0 as usize
    }
}
