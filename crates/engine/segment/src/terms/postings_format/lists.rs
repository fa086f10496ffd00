//! An array of lists of postings, and how much of a list must be loaded to read it.

use std::ops::Range;

use super::{PADDING_BYTES, PostingSource, PostingsReader, split_flags_and_size, split_varint};
use crate::block_cache::{BlockSet, Bytes};
use crate::column::StringArray;
use crate::error::ReadError;
use crate::terms::doc_gaps::BLOCK_DOCS;
use crate::terms::postings_chunk::PostingsChunk;

/// The number of a list's docs, its flags and its size take at most this much.
const HEAD_BYTES: usize = 10;
/// A list that is no longer than this is loaded with its positions, which saves a read.
const SHORT_LIST_BYTES: usize = 4096;

/// The lists of a field's terms or bands. Those beyond the last are empty.
#[derive(Clone, Copy, Default)]
pub(crate) struct PostingLists<'a> {
    pub len: u32,
    pub lists: StringArray<'a>,
}

impl<'a> PostingLists<'a> {
    /// Opens a list, which stays pinned for as long as the part's reader lives.
    #[inline]
    pub(in crate::terms) fn open(&self, index: usize) -> Result<PostingsReader<'a>, ReadError> {
        let list = self.onwards(index)?;
        let bytes = if list.is_paged() { list.get(self.needed(index, list)?)? } else { list.plain };
        Ok(PostingsReader::new(bytes, list))
    }

    /// Opens a list for a merge, which reads long runs of positions without pinning them.
    #[inline]
    pub(in crate::terms) fn source(&self, index: usize) -> Result<PostingSource<'a>, ReadError> {
        let list = self.onwards(index)?;
        // The docs and frequencies of one block fit a short list, and so do positions that are pinned.
        let is_one_long_block = list.is_paged()
            && self.size_bytes(index)? > SHORT_LIST_BYTES
            && self.doc_count(index)? as usize <= BLOCK_DOCS;
        Ok(PostingSource::sealed(match is_one_long_block {
            true => PostingsReader::new(list.get(0..SHORT_LIST_BYTES + PADDING_BYTES)?, list),
            false => self.open(index)?,
        }))
    }

    /// The size of a list, with its positions.
    pub fn size_bytes(&self, index: usize) -> Result<usize, ReadError> {
        Ok(if index < self.len as usize { self.lists.spans.get(index)?.len() } else { 0 })
    }

    /// How many docs a list has.
    #[inline]
    pub fn doc_count(&self, index: usize) -> Result<u32, ReadError> {
        self.onwards(index)?.with(0..HEAD_BYTES, |head| split_varint(head).0)
    }

    /// Visits all the docs of a list. `docs` is room for a block.
    #[inline(always)]
    pub fn each_chunk<E: From<ReadError>>(
        &self,
        index: usize,
        docs: &mut [u32; BLOCK_DOCS],
        each: impl FnMut(PostingsChunk) -> Result<(), E>,
    ) -> Result<(), E> {
        let list = self.onwards(index)?;
        let needed = if list.is_paged() { self.needed(index, list)? } else { 0..usize::MAX };
        list.with(needed, |bytes| PostingsReader::each_chunk_of(bytes, docs, each))?
    }

    /// Announces that the start of a list will be read.
    #[inline]
    pub fn prefetch(&self, index: usize, blocks: &mut BlockSet<'a>) -> Result<(), ReadError> {
        self.onwards(index).map(|list| blocks.add(&list, 0..HEAD_BYTES))
    }

    /// A list and all the bytes after it.
    #[inline(always)]
    fn onwards(&self, index: usize) -> Result<Bytes<'a>, ReadError> {
        if index >= self.len as usize {
            return Ok(Bytes::default());
        }
        Ok(self.lists.bytes.skip(self.lists.spans.start(index)?))
    }

    /// The bytes of a list that its docs and frequencies are read from.
    fn needed(&self, index: usize, list: Bytes) -> Result<Range<usize>, ReadError> {
        let mut size = self.lists.spans.get(index)?.len();
        if size > SHORT_LIST_BYTES {
            size = list.with(0..HEAD_BYTES, |head| {
                let (len, rest) = split_varint(head);
                split_flags_and_size(len, rest).map_or(size, |(_, size, _)| size)
            })?;
        }
        Ok(0..size + PADDING_BYTES)
    }
}
