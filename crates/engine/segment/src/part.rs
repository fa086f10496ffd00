//! A part: either a tail or a segment.

use std::any::Any;
use std::borrow::Borrow;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::{Arc, Weak};

use snapdex_schema::{Key, Mapping, Row};

use crate::block_cache::Priority;
use crate::error::ReadError;
use crate::ids::Doc;
use crate::reader::PartReader;
use crate::segment::Segment;
use crate::tail::{SharedTailArrays, Tail};

/// Some versions, numbered from 0. Cloning one is cheap.
#[derive(Clone)]
pub enum Part {
    /// One fixed state of a part that is in memory. The tail may have grown since.
    Tail(Arc<Tail>),
    /// An immutable file.
    Segment(Arc<Segment>),
}

/// Identifies a part without keeping its data alive. While this exists, no other part has its
/// address.
#[derive(Clone, Debug)]
pub struct PartId {
    address: usize,
    part: Weak<dyn Any + Send + Sync>,
}

impl Part {
    /// An address that differs from that of every other part that exists or has a [`PartId`].
    ///
    /// All the states of one tail have the same address. They agree on every doc and ordinal that
    /// both have, but on nothing else: not on a column's bounds, nor on a query's matches.
    #[inline]
    pub fn address(&self) -> usize {
        match self {
            Part::Tail(tail) => Arc::as_ptr(tail.shared()).addr(),
            Part::Segment(segment) => Arc::as_ptr(segment).addr(),
        }
    }

    /// An id for the part, for use as a cache key.
    pub fn id(&self) -> PartId {
        let part: Weak<dyn Any + Send + Sync> = match self {
            Part::Tail(tail) => Arc::<SharedTailArrays>::downgrade(tail.shared()),
            Part::Segment(segment) => Arc::<Segment>::downgrade(segment),
        };
        PartId { address: self.address(), part }
    }

    /// Opens the part for reading.
    pub fn reader(&self) -> PartReader<'_> {
        self.reader_with(Priority::Index)
    }

    /// Opens the part for work that reads much of it once, such as a merge or a large commit. What
    /// that reads does not displace what searches need.
    pub fn bulk_reader(&self) -> PartReader<'_> {
        self.reader_with(Priority::Once)
    }

    #[inline]
    fn reader_with(&self, max_priority: Priority) -> PartReader<'_> {
        match self {
            Part::Tail(tail) => PartReader::of_tail(tail),
            Part::Segment(segment) => PartReader::of_segment(segment, max_priority),
        }
    }

    /// The segment, if it is one.
    pub fn segment(&self) -> Option<&Segment> {
        match self {
            Part::Tail(_) => None,
            Part::Segment(segment) => Some(segment),
        }
    }

    /// The mapping that its rows follow.
    pub fn mapping(&self) -> &Arc<Mapping> {
        match self {
            Part::Tail(tail) => tail.mapping(),
            Part::Segment(segment) => segment.mapping(),
        }
    }

    /// How many docs there are.
    pub fn len(&self) -> u32 {
        match self {
            Part::Tail(tail) => tail.len(),
            Part::Segment(segment) => segment.len(),
        }
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Visits every doc with this key, in no particular order.
    pub fn find(&self, key: &Key, each: impl FnMut(Doc)) -> Result<(), ReadError> {
        self.reader().find(key, each)
    }

    /// The doc's primary key.
    pub fn key(&self, doc: Doc) -> Result<Key, ReadError> {
        self.reader().keys().key(doc)
    }

    /// See [`PartReader::row`].
    pub fn row(&self, doc: Doc) -> Result<Row, ReadError> {
        self.reader().row(doc)
    }
}

impl PartId {
    /// See [`Part::address`], by which a table of ids can be searched.
    pub fn address(&self) -> usize {
        self.address
    }

    /// Whether the part is still alive.
    pub fn exists(&self) -> bool {
        self.part.strong_count() > 0
    }
}

impl Borrow<usize> for PartId {
    fn borrow(&self) -> &usize {
        &self.address
    }
}

impl PartialEq for PartId {
    fn eq(&self, other: &Self) -> bool {
        self.address == other.address
    }
}

impl Eq for PartId {}

impl Hash for PartId {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.address.hash(state);
    }
}

impl fmt::Debug for Part {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let kind = if let Part::Tail(_) = self { "tail" } else { "segment" };
        write!(f, "a {kind} of {} docs", self.len())
    }
}
