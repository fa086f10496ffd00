//! Doc numbers and term ordinals. They are valid only within one part.

use bytemuck::{Pod, Zeroable};
use serde::{Deserialize, Serialize};

/// The number of a version within its part: Lucene's doc id.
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

/// The number of a term within one field of one part.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Pod, Zeroable)]
#[repr(transparent)]
pub struct Ordinal(pub u32);

impl Doc {
    /// The number as an array index.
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

    /// The same with a test that can fail.
    #[inline]
    pub fn try_retain<E>(
        docs: &mut Vec<Doc>,
        mut keep: impl FnMut(Doc) -> Result<bool, E>,
    ) -> Result<(), E> {
        let mut kept = 0;
        for at in 0..docs.len() {
            let doc = docs[at];
            docs[kept] = doc;
            kept += usize::from(keep(doc)?);
        }
        docs.truncate(kept);
        Ok(())
    }
}

impl Ordinal {
    /// Stands for NULL in a batch of ordinals. It is above every real one.
    pub const NULL: Ordinal = Ordinal(u32::MAX);

    /// The number as an array index.
    #[inline]
    pub fn index(self) -> usize {
        self.0 as usize
    }
}
