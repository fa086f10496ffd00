//! `search_after` over several indexes. A sort that has `_id` gives each row of one index a place of
//! its own, but another index may have the same key. If a page ended between two such rows, the next
//! would skip the second. Nothing says where the page ended, so the search is then refused.

use std::collections::BTreeSet;

use snapdex_mvcc::Generation;
use snapdex_protocol::to_database::SearchSnapshot;
use snapdex_query::{Body, SortBy};
use snapdex_schema::{ErrorKind, Result};

use super::{Coordinator, Deadline, IndexSelector};

impl Coordinator {
    /// Fails if the `search_after` that these searches share could skip or repeat a row, although
    /// their sort has `_id`.
    pub async fn expect_no_tied_indexes(
        &self,
        caller: IndexSelector<'_>,
        searches: &[(Generation, &Body)],
        at: &SearchSnapshot,
        now_micros: i64,
        deadline: Deadline,
    ) -> Result<()> {
        let (generation, body) = searches[0];
        let first = self.routing(generation, deadline).await?;
        let sort = self.bind(body, &first, now_micros, deadline).await?.sort;
        let Some(place_of_id) = sort.iter().position(|key| matches!(key.by, SortBy::Id)) else {
            return Ok(());
        };
        let place_of_index = sort.iter().position(|key| matches!(key.by, SortBy::Index(_)));
        if place_of_index.is_some_and(|place| place < place_of_id) {
            return Ok(());
        }
        let refusal = |problem: &str| {
            Err(ErrorKind::Invalid.because(format!(
                "{problem}, so [search_after] could skip rows; put [_index] before [_id] in [sort]"
            )))
        };
        let last_hit = body.for_last_hit(place_of_id);
        let mut ranks = BTreeSet::new();
        for &(generation, _) in searches {
            let routing = self.routing(generation, deadline).await?;
            let [ours, theirs] = [&first, &routing]
                .map(|it| it.definition.mapping.key.columns.iter().map(|column| column.1));
            if ours.ne(theirs) {
                return refusal("the primary keys of these indexes have different types");
            }
            if place_of_index.is_none() {
                let search = [(generation, &last_hit)];
                let found =
                    self.search_together(caller, &search, at.clone(), now_micros, deadline).await?;
                if !found.ranks.into_iter().all(|rank| ranks.insert(rank)) {
                    return refusal("several of these indexes have a row with these sort values");
                }
            }
        }
        Ok(())
    }
}
