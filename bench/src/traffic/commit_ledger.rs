//! A record of what was committed, from which the table's contents can be computed without querying it.
//!
//! Each row belongs to one driver, whose ledger lists its edits in the order in which they were
//! acknowledged. That is their commit order, unless two overlapped. A row is *in doubt* if an overlap could
//! matter, or if a write to it failed. Such a row is read back in the next write pause.

use std::collections::{BTreeSet, HashMap};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tokio_postgres::Client;

/// Edits are kept in pages of this many, since one list would stop all writers whenever it grew.
const PAGE_EDITS: usize = 1 << 16;
const ROWS_PER_READ: usize = 5_000;

/// What a commit did to one row.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RowEdit {
    /// It is now the catalogue's listing with its id.
    Inserted,
    Deleted,
    /// Its stock rose by so much, and wrapped round at ten.
    Restocked(u8),
    Priced(i64),
    /// It took the title of the catalogue's listing with this id.
    Retitled(i64),
    /// Its price rose by a cent, and the tag at this place in [`CommitsBetweenPauses::sales`] is its only one.
    PutOnSale(u32),
    /// It was in doubt, and this is what the database has.
    Found(Box<MutableColumns>),
}

/// The columns that writes change.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MutableColumns {
    pub title: String,
    pub tags: Vec<String>,
    pub price_cents: i64,
    pub stock: i32,
}

/// One driver's commits, from one write pause to the next.
#[derive(Default, Serialize, Deserialize)]
pub struct CommitsBetweenPauses {
    pub pages: Vec<Vec<(i64, RowEdit)>>,
    pub sales: Vec<String>,
    /// The rows that are, or were, in doubt.
    pub doubts: BTreeSet<i64>,
}

/// The epoch so far.
#[derive(Default)]
pub struct CommitLedger {
    pub epoch: CommitsBetweenPauses,
    /// How many writes are under way that set a column of each row.
    setting: HashMap<i64, u32>,
}

impl RowEdit {
    /// Whether it gives another outcome before another of its kind than after it.
    fn sets(&self) -> bool {
        matches!(self, RowEdit::Priced(_) | RowEdit::Retitled(_))
    }
}

impl CommitLedger {
    /// Notes that a transaction is about to make these edits.
    pub fn begin(&mut self, edits: &[(i64, RowEdit)]) {
        for (id, _) in edits.iter().filter(|(_, edit)| edit.sets()) {
            let writers = self.setting.entry(*id).or_default();
            *writers += 1;
            if *writers > 1 {
                self.epoch.doubts.insert(*id);
            }
        }
    }

    /// Notes whether it committed them, if that is known.
    pub fn finish(&mut self, edits: Vec<(i64, RowEdit)>, has_committed: Option<bool>) {
        for (id, edit) in edits {
            if edit.sets()
                && let Some(writers @ 2..) = self.setting.remove(&id)
            {
                self.setting.insert(id, writers - 1);
            }
            match has_committed {
                Some(true) => self.epoch.push(id, edit),
                Some(false) => {}
                None => _ = self.epoch.doubts.insert(id),
            }
        }
    }

    /// The edit that gives a row this tag, until the epoch ends.
    pub fn sale(&mut self, tag: &str) -> RowEdit {
        self.epoch.sales.push(tag.into());
        RowEdit::PutOnSale(self.epoch.sales.len() as u32 - 1)
    }
}

impl CommitsBetweenPauses {
    /// Settles the rows that are in doubt. Nobody may be writing to them.
    pub async fn read_back(&mut self, session: &Client) -> Result<()> {
        const READ: &str = "SELECT id, title, tags, price, stock FROM listings WHERE id = ANY($1)";
        for ids in Vec::from_iter(self.doubts.iter().copied()).chunks(ROWS_PER_READ) {
            let rows = session.query(READ, &[&ids]).await?;
            ids.iter().for_each(|&id| self.push(id, RowEdit::Deleted));
            for row in rows {
                let title = row.try_get(1)?;
                let tags = row.try_get(2)?;
                let found = MutableColumns {
                    title,
                    tags,
                    price_cents: row.try_get(3)?,
                    stock: row.try_get(4)?,
                };
                self.push(row.try_get(0)?, RowEdit::Found(Box::new(found)));
            }
        }
        Ok(())
    }

    fn push(&mut self, id: i64, edit: RowEdit) {
        match self.pages.last_mut() {
            Some(page) if page.len() < PAGE_EDITS => page.push((id, edit)),
            _ => self.pages.push(vec![(id, edit)]),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_row_is_in_doubt_if_its_write_failed_or_the_order_of_two_is_unknown() {
        let mut ledger = CommitLedger::default();
        let both = || vec![(1, RowEdit::Priced(5)), (2, RowEdit::Restocked(1))];
        for _ in 0..2 {
            ledger.begin(&both());
            ledger.finish(both(), Some(true));
        }
        assert!(ledger.epoch.doubts.is_empty());
        ledger.begin(&both());
        ledger.begin(&both());
        ledger.finish(vec![(3, RowEdit::Deleted)], None);
        assert_eq!(ledger.epoch.doubts, [1, 3].into());
    }
}
