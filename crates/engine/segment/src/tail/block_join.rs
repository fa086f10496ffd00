//! Which of the tail's children at one nested path belong to which row.

use super::append_vec::{Appender, ReclamationEpoch};
use super::columns::GrowingInts;
use crate::column::{BlockJoin, OffsetTable};
use crate::ids::Doc;

#[derive(Default)]
pub(super) struct GrowingBlockJoin {
    child_ends: GrowingInts<4>,
    parents: GrowingInts<4>,
}

impl GrowingBlockJoin {
    /// Adds the next row, whose children are all the new ones up to `children`.
    pub fn push(&self, row: Doc, children: u32, appender: &mut Appender) {
        for _ in self.parents.len(appender.epoch())..children as usize {
            self.parents.push(row.0.into(), appender);
        }
        self.child_ends.push(children.into(), appender);
    }

    /// The join as it was in a state with so many rows and children.
    pub fn at<'a>(
        &'a self,
        rows: u32,
        children: u32,
        epoch: &'a ReclamationEpoch,
    ) -> BlockJoin<'a> {
        BlockJoin {
            children: OffsetTable::ending_at(self.child_ends.ints(rows as usize, epoch)),
            parents: OffsetTable::ending_at(self.parents.ints(children as usize, epoch)),
        }
    }
}
