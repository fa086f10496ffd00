//! `search_after` beside rows that tie although the sort has `_id`. Two indexes may have the same key,
//! and a writer's snapshot may see one key twice. If a page ended between two such rows, the next would
//! skip the second, so a search is refused if several rows have the values that it goes on from.
//!
//! Without a pin, the first of the two may have been deleted by then. So a page that ends between two
//! indexes' rows adds its last hit's index to that hit's sort values, and paging goes on by `_index` too.

use std::collections::BTreeSet;

use snapdex_mvcc::{Generation, Snapshot};
use snapdex_protocol::to_database::SearchSnapshot;
use snapdex_query::{Body, SortBy, SortKey};
use snapdex_schema::{ErrorKind, Result, json};

use super::request::malformed_page;
use super::{Coordinator, Deadline, IndexSelector, SearchedIndex};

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
        let order = SearchedIndex::among(&at.indexes, generation).text_order;
        let sort = self.bind(body, &first, order, now_micros, deadline).await?.sort;
        let Some(place_of_id) = place_of_id(&sort) else { return Ok(()) };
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
                let found = self
                    .search_together(caller, &search, at.clone(), now_micros, deadline, None)
                    .await?;
                if !found.ranks.into_iter().all(|rank| ranks.insert(rank)) {
                    return refusal("several of these indexes have a row with these sort values");
                }
            }
        }
        Ok(())
    }

    /// Fails if a writer's snapshot has two rows with the values of `search_after`.
    pub(super) async fn expect_no_tied_versions(
        &self,
        index: SearchedIndex<'_>,
        body: &Body,
        sort: &[SortKey],
        snapshot: &Snapshot,
        now_micros: i64,
        deadline: Deadline,
    ) -> Result<()> {
        let Some(place_of_id) = place_of_id(sort) else { return Ok(()) };
        let last_hit = body.for_last_hit(place_of_id);
        let found = self.search_at(index, &last_hit, snapshot.clone(), now_micros, deadline);
        match &found.await?.ranks[..] {
            [first, second] if first == second => Err(ErrorKind::Invalid.because(
                "this transaction sees two rows with this _id and these sort values, so \
                 [search_after] could skip one; sort by a field in which they differ, or commit first",
            )),
            _ => Ok(()),
        }
    }
}

fn place_of_id(sort: &[SortKey]) -> Option<usize> {
    sort.iter().position(|key| matches!(key.by, SortBy::Id))
}

/// Whether the sort tells the rows of one index apart, but not those of several.
pub(super) fn lacks_only_index(sort: &[SortKey]) -> bool {
    place_of_id(sort).is_some() && !sort.iter().any(|key| matches!(key.by, SortBy::Index(_)))
}

/// A hit's JSON, with its `_index` added to its `sort`.
pub(super) fn with_index_in_sort(hit: &str) -> Result<String> {
    let [index, sort] =
        ["_index", "sort"].map(|it| json::member(hit, it).ok_or_else(malformed_page));
    let bracket = sort?.as_bytes().last().and_then(|it| hit.as_bytes().element_offset(it));
    let (before, after) = hit.split_at(bracket.ok_or_else(malformed_page)?);
    Ok([before, ",", index?, after].concat())
}
