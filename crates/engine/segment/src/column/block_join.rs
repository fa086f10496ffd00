//! Which children belong to which row, like Lucene's block join.
//!
//! The children at a nested path are numbered apart from the rows, and in the rows' order:
//!
//! ```text
//!   rows       0       1   2     3
//!   children   0 1 2       3 4   5
//! ```
//!
//! So a search that ignores children pays nothing for them, and neither kind of doc leaves gaps in
//! the other's columns.

use std::ops::Range;

use bytemuck::cast_slice;

use super::strings::OffsetTable;
use crate::error::ReadError;
use crate::ids::Doc;
use crate::simd::vectorised;

/// The rows and the children of one nested path in one part.
#[derive(Clone, Copy)]
pub struct BlockJoin<'a> {
    /// Each row's children.
    pub(crate) children: OffsetTable<'a>,
    /// Each child's row, in place of the end of a span. Both never descend.
    pub(crate) parents: OffsetTable<'a>,
}

impl BlockJoin<'_> {
    /// The most children that [`each_block`](Self::each_block) visits at once.
    pub const BLOCK_DOCS: usize = 4096;

    /// The children of some adjacent rows.
    pub fn children_of(&self, rows: Range<Doc>) -> Result<Range<Doc>, ReadError> {
        let first = |row: Doc| self.children.start(row.index()).map(|it| Doc(it as u32));
        Ok(first(rows.start)?..first(rows.end)?)
    }

    /// The row of each of some children.
    pub fn parents(&self, children: &[Doc]) -> Result<Vec<Doc>, ReadError> {
        let parents = vectorised(
            #[inline(always)]
            || self.parents.low_ends(cast_slice(children)),
        );
        Ok(parents?.into_iter().map(Doc).collect())
    }

    /// Visits the children of each row in turn, in blocks. Each comes with the place of its row in `rows`.
    pub fn each_block<E: From<ReadError>>(
        &self,
        rows: &[Doc],
        mut each: impl FnMut(&[Doc], &[u32]) -> Result<(), E>,
    ) -> Result<(), E> {
        // Most rows have no more children than this. Always writing this many, and then overwriting
        // the excess, avoids an unpredictable branch.
        const STEP: usize = 8;
        let (starts, lengths) = self.children.low_starts_and_lengths(cast_slice(rows))?;
        let total: usize = lengths.iter().map(|&len| len as usize).sum();
        let room = Self::BLOCK_DOCS.min(total + STEP);
        let mut children = vec![Doc(0); room];
        let mut places = vec![0; room];
        let mut len = 0;
        for (place, (mut next, mut left)) in (0..).zip(starts.into_iter().zip(lengths)) {
            loop {
                if len + STEP > room {
                    each(&children[..len], &places[..len])?;
                    len = 0;
                }
                let run: [Doc; STEP] = std::array::from_fn(|at| Doc(next.wrapping_add(at as u32)));
                children[len..len + STEP].copy_from_slice(&run);
                places[len..len + STEP].fill(place);
                len += STEP.min(left as usize);
                if left <= STEP as u32 {
                    break;
                }
                next += STEP as u32;
                left -= STEP as u32;
            }
        }
        if len > 0 { each(&children[..len], &places[..len]) } else { Ok(()) }
    }
}
