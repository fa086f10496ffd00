//! A part: either a tail or a segment.

use std::any::Any;
use std::borrow::Borrow;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::{Arc, Weak};

use snapdex_schema::{Key, Mapping, Nested, NestedId, Row, Scope};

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
    /// The children that the versions in a tail or a segment have at one nested path.
    Children(Arc<Part>, NestedId),
}

// The children's addresses lie inside their part.
const _: () = assert!(
    Nested::MAX_PATHS < size_of::<Segment>() && Nested::MAX_PATHS < size_of::<SharedTailArrays>()
);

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
            Part::Children(rows, path) => rows.address() + 1 + path.index(),
        }
    }

    /// An id for the part, for use as a cache key.
    pub fn id(&self) -> PartId {
        let part: Weak<dyn Any + Send + Sync> = match self {
            Part::Tail(tail) => Arc::<SharedTailArrays>::downgrade(tail.shared()),
            Part::Segment(segment) => Arc::<Segment>::downgrade(segment),
            Part::Children(rows, _) => rows.id().part,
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
            Part::Children(rows, path) => rows.reader_in(Some(*path), max_priority),
            Part::Tail(_) | Part::Segment(_) => {
                let children =
                    self.mapping().paths().map(|path| self.reader_in(Some(path), max_priority));
                self.reader_in(None, max_priority).with_children(children.collect())
            }
        }
    }

    #[inline]
    fn reader_in(&self, scope: Scope, max_priority: Priority) -> PartReader<'_> {
        match self {
            Part::Tail(tail) => PartReader::of_tail(tail, scope),
            Part::Segment(segment) => PartReader::of_segment(segment, scope, max_priority),
            Part::Children(..) => unreachable!("children have no children"),
        }
    }

    /// The children of its docs at a nested path.
    pub fn children(&self, path: NestedId) -> Part {
        Part::Children(Arc::new(self.clone()), path)
    }

    /// The segment, if it is one or is in one.
    pub fn segment(&self) -> Option<&Segment> {
        match self {
            Part::Tail(_) => None,
            Part::Segment(segment) => Some(segment),
            Part::Children(rows, _) => rows.segment(),
        }
    }

    /// The mapping that its rows follow.
    pub fn mapping(&self) -> &Arc<Mapping> {
        match self {
            Part::Tail(tail) => tail.mapping(),
            Part::Segment(segment) => segment.mapping(),
            Part::Children(rows, _) => rows.mapping(),
        }
    }

    /// How many docs there are.
    pub fn len(&self) -> u32 {
        self.len_in(None)
    }

    #[inline]
    fn len_in(&self, scope: Scope) -> u32 {
        match self {
            Part::Tail(tail) => tail.len_in(scope),
            Part::Segment(segment) => segment.len_in(scope),
            Part::Children(rows, path) => rows.len_in(Some(*path)),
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
