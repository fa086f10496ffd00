//! Turns sets of rows into sets of their children, and back.

use snapdex_schema::Result;
use snapdex_segment::{BlockJoin, Doc};

use crate::deadline::Deadline;
use crate::doc_set::DocSet;

/// All the children of some rows.
pub(crate) fn children_of(
    join: BlockJoin,
    rows: &DocSet,
    part_children: u32,
    deadline: &Deadline,
) -> Result<DocSet> {
    let mut all = DocSet::new(part_children);
    rows.each_block(deadline, |rows| {
        join.each_block(rows, |children, _| {
            all.extend(children);
            deadline.spend(children.len())
        })
    })?;
    Ok(all)
}

/// The rows that some children belong to.
pub(crate) fn parents_of(
    join: BlockJoin,
    children: &DocSet,
    part_rows: u32,
    deadline: &Deadline,
) -> Result<DocSet> {
    let mut all = DocSet::new(part_rows);
    let mut last = Doc(u32::MAX);
    children.each_block(deadline, |children| {
        let mut rows = join.parents(children)?;
        Doc::retain(&mut rows, |row| std::mem::replace(&mut last, row) != row);
        all.extend(&rows);
        Ok(())
    })?;
    Ok(all)
}
