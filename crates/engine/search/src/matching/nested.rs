//! Tests rows by their children.

use snapdex_schema::Result;
use snapdex_segment::{BlockJoin, Doc};

use super::filter::Filter;
use crate::deadline::Deadline;
use crate::doc_set::BLOCK_DOCS;

/// A filter on the children at one path of one part. The rows must ascend from call to call.
pub(crate) struct NestedFilter<'a> {
    pub(super) join: BlockJoin<'a>,
    pub(super) of_children: Filter<'a>,
    pub(super) part_children: u32,
}

impl NestedFilter<'_> {
    /// Visits the matching children of some rows in blocks, each with the place of its row in `rows`.
    pub fn each_match(
        &mut self,
        rows: &[Doc],
        deadline: &Deadline,
        mut each: impl FnMut(&[Doc], &[u32]) -> Result<()>,
    ) -> Result<()> {
        let mut kept = Vec::new();
        self.join.each_block(rows, |children, places| {
            for (children, places) in children.chunks(BLOCK_DOCS).zip(places.chunks(BLOCK_DOCS)) {
                if let Filter::All = self.of_children {
                    deadline.spend(children.len())?;
                    each(children, places)?;
                    continue;
                }
                kept.clear();
                let matches =
                    self.of_children.each_place(children, |at| kept.push(places[at]), deadline)?;
                each(&matches, &kept)?;
            }
            Ok(())
        })
    }

    /// Keeps the rows that have a matching child.
    pub(super) fn retain(&mut self, rows: &mut Vec<Doc>, deadline: &Deadline) -> Result<()> {
        let mut has_match = vec![false; rows.len()];
        self.each_match(rows, deadline, |_, places| {
            places.iter().for_each(|&place| has_match[place as usize] = true);
            Ok(())
        })?;
        let mut has_match = has_match.into_iter();
        Doc::retain(rows, |_| has_match.next() == Some(true));
        Ok(())
    }
}
