//! Dividing the heaps that a build reads into numbered ranges of pages, for processes to claim.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use snapdex_schema::Result;

use crate::pg::{LockMode, Table, TableId};

/// A range takes about a millisecond, so all processes finish together.
const RANGE_PAGES: u32 = 32;

/// Some heaps, each with the number of pages that it had when this was made. The builder's locks keep
/// them from getting shorter.
#[derive(Serialize, Deserialize)]
pub struct PageRanges(Vec<(TableId, u32)>);

impl PageRanges {
    pub fn of<'a>(heaps: impl IntoIterator<Item = &'a Table>) -> PageRanges {
        PageRanges(heaps.into_iter().map(|heap| (heap.id(), heap.pages())).collect())
    }

    pub fn pages(&self) -> u64 {
        self.0.iter().map(|&(_, pages)| u64::from(pages)).sum()
    }

    pub fn pages_of(&self, heap: usize) -> u32 {
        self.0[heap].1
    }

    /// Calls `read` for each heap of which some range is claimed, with its place in the list and
    /// those ranges. It must take them all.
    pub fn for_each_heap(
        &self,
        claims: impl Iterator<Item = u64>,
        mut read: impl FnMut(usize, Table, &mut dyn Iterator<Item = Range<u32>>) -> Result<()>,
    ) -> Result<()> {
        let mut claims = claims.peekable();
        let mut first = 0;
        for (heap, &(id, pages)) in self.0.iter().enumerate() {
            let end = first + u64::from(pages.div_ceil(RANGE_PAGES));
            if claims.peek().is_some_and(|&claim| claim < end) {
                let mut ranges = std::iter::from_fn(|| {
                    let start =
                        (claims.next_if(|&claim| claim < end)? - first) as u32 * RANGE_PAGES;
                    Some(start..start.saturating_add(RANGE_PAGES).min(pages))
                });
                // A worker locks one partition at a time, so that it needs little of the lock table.
                let open =
                    |_: &Table| Some(read(heap, Table::open(id, LockMode::Held)?, &mut ranges));
                Table::peek(id, open).flatten().expect("the builder has locked it")?;
            }
            first = end;
        }
        Ok(())
    }
}
