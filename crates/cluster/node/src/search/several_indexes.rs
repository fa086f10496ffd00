//! One search of several indexes, at one snapshot.
//!
//! As in OpenSearch, each index reads the query with its own mapping, and scores by its own
//! statistics. So each is searched for a whole page by itself, and the pages are merged. Aggregations
//! cannot be merged exactly from their printed results, so they have [one root](joint_root).

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use serde_json::json;
use snapdex_mvcc::Generation;
use snapdex_protocol::to_database::SearchSnapshot;
use snapdex_query::limits::{MAX_RESPONSE_BYTES, response_too_large};
use snapdex_query::{Body, Request};
use snapdex_schema::{Error, ErrorKind, FieldType, IndexDefinition, Result};
use tokio::time::timeout_at;

use super::admission::AdmittedSearch;
use super::coordinator::{Coordinator, SearchedIndex};
use super::plan::SearchPlan;
use super::request::{ParsedIndexRequest, Response};
use super::{Deadline, IndexSelector, joint_root, tied_rows};
use crate::executor::offload_if;

/// The indexes of one search.
pub const MAX_INDEXES: usize = 256;
const MAX_CONCURRENT_INDEXES: usize = 8;

/// The type of each field whose values are compared across indexes, and the first index that has it.
#[derive(Default)]
struct ComparedTypes(BTreeMap<String, (FieldType, String)>);

impl Coordinator {
    /// Searches some generations for one response. Their bodies differ at most in `search_after`.
    /// Every search over HTTP comes here, and is bound here by the filter of the caller's key.
    pub async fn search_together(
        &self,
        caller: IndexSelector<'_>,
        searches: &[(Generation, &Body)],
        at: SearchSnapshot,
        now_micros: i64,
        deadline: Deadline,
        admitted: Option<&AdmittedSearch<'_>>,
    ) -> Result<Response> {
        if caller.key.is_some()
            && let [(_, body), ..] = searches
            && body.wants_profile()?
        {
            let reason =
                "[profile] describes the nodes and their work, so a scoped key cannot ask for it";
            return Err(ErrorKind::Forbidden.because(reason));
        }
        let mut filtered_bodies = Vec::new();
        let filtered_searches: Vec<_>;
        let searches = match caller.filter()? {
            None => searches,
            Some(filter) => {
                for &(generation, body) in searches {
                    // The key may be older than this index, or than the rules for filters.
                    let routing = self.routing(generation, deadline).await?;
                    self.check_key_filter(&filter, &routing, now_micros, deadline).await?;
                    filtered_bodies.push(body.clone().restricted_to(filter.clone()));
                    if searches.len() > 1 {
                        // The memory budget is checked only at a wait.
                        tokio::task::yield_now().await;
                    }
                }
                filtered_searches = searches.iter().map(|it| it.0).zip(&filtered_bodies).collect();
                &filtered_searches
            }
        };
        match *searches {
            [(generation, body)] => {
                let entries = at.indexes.clone();
                let index = SearchedIndex::among(&entries, generation);
                let snapshot = at.into_snapshot(generation);
                self.admit_and_search(admitted, index, body, snapshot, now_micros, deadline).await
            }
            [_, _, ..] if searches.len() <= MAX_INDEXES => {
                // Merging reads every page, which would hold up small searches.
                let mut searching =
                    Box::pin(self.search_several(searches, at, now_micros, deadline));
                offload_if(|| true, searching.as_mut()).await
            }
            _ => Err(too_many_indexes()),
        }
    }

    async fn search_several(
        &self,
        searches: &[(Generation, &Body)],
        at: SearchSnapshot,
        now_micros: i64,
        deadline: Deadline,
    ) -> Result<Response> {
        let with_rules = self.with_zone_rules(searches[0].1, deadline).await?;
        let body = with_rules.as_ref().unwrap_or(searches[0].1);
        body.expect_to_suit_several_indexes()?;
        let aggregated = body.aggregated_fields();
        let mut types = ComparedTypes::default();
        let mut requests = Vec::new();
        for &(generation, body) in searches {
            let with_rules = self.with_zone_rules(body, deadline).await?;
            let body = with_rules.as_ref().unwrap_or(body);
            let routing = self.routing(generation, deadline).await?;
            let index = &routing.definition;
            let in_index =
                |error: Error| error.kind.because(format!("in [{}], {error}", index.name));
            let caches = self.leaves.local.shared.caches.clone();
            let order = SearchedIndex::among(&at.indexes, generation).text_order;
            let parsed =
                self.bind(body, &routing, order, now_micros, deadline).await.map_err(in_index)?;
            let request = ParsedIndexRequest::new(
                body,
                parsed,
                routing.clone(),
                None,
                now_micros,
                deadline,
                caches,
            )?;
            types.add(&request.parsed, &aggregated, index)?;
            requests.push((generation, Arc::new(request)));
            // The memory budget is checked only at a wait.
            tokio::task::yield_now().await;
        }
        let at = &at;
        let page = |place: usize| async move {
            let (generation, body) = searches[place];
            let snapshot = at.clone().into_snapshot(generation);
            let body = body.for_hits_up_to_page()?;
            self.search_at(
                SearchedIndex::among(&at.indexes, generation),
                &body,
                snapshot,
                now_micros,
                deadline,
            )
            .await
        };
        let pages = stream::iter(0..searches.len()).map(page).buffered(MAX_CONCURRENT_INDEXES);
        let pages: Vec<_> = pages.try_collect().await?;
        let marks_ties =
            at.pinned_index.is_none() && tied_rows::lacks_only_index(&requests[0].1.parsed.sort);
        let mut response = Response::merge(body, &pages, marks_ties, deadline)?;
        if !requests[0].1.parsed.aggregations.is_empty() {
            let aggregations = self.aggregate_jointly(body, &requests, at, deadline).await?;
            response.json.pop();
            response.json.extend([r#","aggregations":"#, &aggregations, "}"]);
        }
        Ok(response)
    }

    async fn aggregate_jointly(
        &self,
        body: &Body,
        requests: &[(Generation, Arc<ParsedIndexRequest>)],
        at: &SearchSnapshot,
        deadline: Deadline,
    ) -> Result<String> {
        loop {
            let mut routings = Vec::new();
            for &(generation, _) in requests {
                routings.push(self.routing(generation, deadline).await?);
            }
            let mut plans = Vec::new();
            for (routing, (generation, request)) in routings.iter().zip(requests) {
                let snapshot = Arc::new(at.clone().into_snapshot(*generation));
                plans.push(SearchPlan::new(&self.leaves, routing, body, request, snapshot));
            }
            let running = timeout_at(deadline.instant(), joint_root::run(&plans, &self.map));
            let late = |_| deadline.missed("the aggregations did not finish");
            if let Some(json) = running.await.map_err(late)?? {
                return Ok(json);
            }
        }
    }
}

pub fn too_many_indexes() -> Error {
    ErrorKind::Invalid.because(format!("a search takes 1 to {MAX_INDEXES} indexes"))
}

impl ComparedTypes {
    fn add(
        &mut self,
        request: &Request,
        aggregated: &[&str],
        index: &IndexDefinition,
    ) -> Result<()> {
        let sorted = request.sort.iter().filter_map(|key| Some(key.by.values()?.field));
        for id in sorted.chain(aggregated.iter().filter_map(|name| index.mapping.find(name))) {
            let field = index.mapping.field(id);
            let (kind, other) =
                self.0.entry(field.name.clone()).or_insert((field.kind, index.name.clone()));
            if !kind.has_same_units_as(field.kind) {
                return Err(ErrorKind::Invalid.because(format!(
                    "[{}] has another type or scale in [{}] than in [{other}]; search them apart",
                    field.name, index.name
                )));
            }
        }
        Ok(())
    }
}

impl Response {
    /// The response to `body`, from the pages of its indexes, of which there may be none. With
    /// `marks_ties`, a last hit that ties with the next row has its index among its sort values.
    pub fn merge(
        body: &Body,
        responses: &[Response],
        marks_ties: bool,
        deadline: Deadline,
    ) -> Result<Response> {
        let mut hits = Vec::new();
        // That is what OpenSearch says of no index.
        let mut max_score = responses.is_empty().then_some(0.0);
        for response in responses {
            let own_max_score = response.of_hits("max_score")?.parse().ok();
            max_score = max_score.into_iter().chain(own_max_score).reduce(f32::max);
            hits.extend(response.ranks.iter().zip(response.hits()?));
        }
        // The sort is stable, so rows with the same key stay in the order of their indexes.
        hits.sort_by_key(|&(rank, _)| rank);
        let (from, size) = body.window()?;
        let mut page = Vec::from_iter(hits.iter().skip(from).take(size).map(|&(_, hit)| hit));
        let marked_hit;
        if marks_ties
            && let Some(last) = page.last_mut()
            && let Some(&(next_rank, _)) = hits.get(from + size)
            && next_rank == hits[from + size - 1].0
        {
            marked_hit = tied_rows::with_index_in_sort(last)?;
            *last = &marked_hit;
        }
        if page.iter().map(|hit| hit.len()).sum::<usize>() > MAX_RESPONSE_BYTES {
            return Err(response_too_large());
        }

        let total = responses.iter().map(|response| response.total).sum();
        let shards = responses.iter().map(|response| response.shards).sum();
        let pit_id =
            body.pit()?.map_or(String::new(), |it| format!(r#""pit_id":{},"#, json!(it.id)));
        let printed_total = match body.is_total_a_number()? {
            true => json!(total),
            false => json!({"value": total, "relation": "eq"}),
        };
        let json = format!(
            r#"{{{pit_id}"took":{},"timed_out":false,"_shards":{},"hits":{{"total":{printed_total},"max_score":{},"hits":[{}]}}}}"#,
            deadline.age().as_millis(),
            all_shards(shards),
            max_score.map_or("null".into(), |score| format!("{score:?}")),
            page.join(","),
        );
        Ok(Response { total, shards, json, ranks: Vec::new() })
    }
}

/// The `_shards` of a response. An answer comes from all of them, or there is none.
pub fn all_shards(shards: usize) -> serde_json::Value {
    json!({"total": shards, "successful": shards, "skipped": 0, "failed": 0})
}
