//! The upper levels of a trie of a segment's terms, which an automaton can follow without reading any
//! text. A leaf stands for a short run of terms, as in a burst trie (Heinz, Zobel and Williams, 2002).
//!
//! It is built on the heap when a field is first searched with an automaton, within the same limit as
//! the hash tables of terms.

use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use super::hash_table::TableMemory;
use crate::column::{StringArray, partition_point};
use crate::error::ReadError;

/// A node with no more terms than this gets no children.
const MAX_LEAF_TERMS: usize = 3;
/// This bounds what building a trie costs the search that does it.
const MAX_NODES: usize = 1 << 19;

/// A trie that may not have been built yet.
#[derive(Default)]
pub(crate) struct LazyTermTrie {
    trie: OnceLock<TermTrie>,
    is_being_built: AtomicBool,
}

/// The nodes are in breadth-first order, so the children of each are consecutive.
pub(super) struct TermTrie {
    /// The byte that leads to each node.
    pub labels: Vec<u8>,
    pub nodes: Vec<TrieNode>,
    memory: TableMemory,
}

pub(super) struct TrieNode {
    /// The ordinals of the terms that start with the node's path.
    pub terms: Range<u32>,
    children_end: u32,
}

impl LazyTermTrie {
    /// The trie of `len` sorted texts, unless there is no room for it or another thread is building it.
    pub(super) fn get(
        &self,
        texts: &StringArray,
        len: u32,
    ) -> Result<Option<&TermTrie>, ReadError> {
        if self.trie.get().is_none() && !self.is_being_built.swap(true, Relaxed) {
            let built = TermTrie::build(texts, len).map(|trie| trie.map(|it| self.trie.set(it)));
            self.is_being_built.store(false, Relaxed);
            built?;
        }
        Ok(self.trie.get())
    }
}

impl TermTrie {
    const NODE_BYTES: usize = 1 + size_of::<TrieNode>();

    fn build(texts: &StringArray, len: u32) -> Result<Option<TermTrie>, ReadError> {
        let max_nodes = MAX_NODES.min(len as usize);
        let Some(memory) = TableMemory::reserve(max_nodes * Self::NODE_BYTES) else {
            return Ok(None);
        };
        let root = TrieNode { terms: 0..len, children_end: 0 };
        let mut trie = TermTrie { labels: vec![0], nodes: vec![root], memory };
        let mut level = 0..1;
        for depth in 0.. {
            for node in level.clone() {
                let terms = trie.nodes[node].terms.clone();
                if terms.len() > MAX_LEAF_TERMS && trie.nodes.len() < max_nodes {
                    trie.add_children(texts, terms, depth)?;
                }
                trie.nodes[node].children_end = trie.nodes.len() as u32;
            }
            level = level.end..trie.nodes.len();
            if level.is_empty() {
                break;
            }
        }
        trie.labels.shrink_to_fit();
        trie.nodes.shrink_to_fit();
        trie.memory.shrink_to(trie.nodes.len() * Self::NODE_BYTES);
        Ok(Some(trie))
    }

    /// Adds a node for each byte that follows the first `depth`, which the terms have in common.
    fn add_children(
        &mut self,
        texts: &StringArray,
        mut terms: Range<u32>,
        depth: usize,
    ) -> Result<(), ReadError> {
        while !terms.is_empty() {
            let label = texts.with(terms.start as usize, |term| term.get(depth).copied())?;
            let end = end_of_run(texts, terms.clone(), |term| term.get(depth).copied() == label)?;
            if let Some(label) = label {
                self.labels.push(label);
                self.nodes.push(TrieNode { terms: terms.start..end, children_end: 0 });
            }
            terms.start = end;
        }
        Ok(())
    }

    #[inline]
    pub fn children(&self, node: usize) -> Range<usize> {
        let start = node.checked_sub(1).map_or(1, |before| self.nodes[before].children_end);
        start as usize..self.nodes[node].children_end as usize
    }
}

/// The end of the run that starts with the first of some terms. Most runs are short, so it gallops.
#[inline]
pub(super) fn end_of_run(
    texts: &StringArray,
    terms: Range<u32>,
    is_in_run: impl Fn(&[u8]) -> bool,
) -> Result<u32, ReadError> {
    let is_in_run = |at: usize| texts.with(at, &is_in_run);
    let end = terms.end as usize;
    let mut inside = terms.start as usize;
    let mut stride = 1;
    while inside + stride < end && is_in_run(inside + stride)? {
        inside += stride;
        stride *= 2;
    }
    Ok(partition_point(inside + 1..end.min(inside + stride), is_in_run)? as u32)
}
