//! A request that has been parsed against an index's mapping, and its calls into the search engine.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use snapdex_protocol::map::IndexRouting;
use snapdex_query::{Body, Request};
use snapdex_schema::{Error, ErrorKind, Mapping, Result, json};
use snapdex_search::{
    ExecutionPhase, HitRank, IndexCacheHandle, LeafSearch, ResponseMetadata, SearchCaches,
    SearchResult, YieldCheck,
};
use snapdex_segment::View;

use super::Deadline;
use super::scheduler::CorePermit;

/// A parsed request, and the index that it is for.
pub struct ParsedIndexRequest {
    pub parsed: Request,
    /// The value of `now` in the request, which is the same on every node.
    pub now_micros: i64,
    pub deadline: Deadline,
    /// The index's name, if it has been renamed since its build.
    pub new_name: Option<String>,
    /// Its replicas may have moved since.
    routing: Arc<IndexRouting>,
    pit_id: Option<String>,
    caches: Arc<SearchCaches>,
}

/// The answer to a search.
#[derive(Serialize, Deserialize)]
pub struct Response {
    pub total: u64,
    pub shards: usize,
    /// The body of the response.
    pub json: String,
    /// One for each hit, by which the pages of several indexes are merged.
    pub ranks: Vec<HitRank>,
}

impl Response {
    /// The JSON text of one member of the response's `hits`.
    pub(super) fn of_hits(&self, name: &str) -> Result<&str> {
        let member = json::member(&self.json, "hits").and_then(|hits| json::member(hits, name));
        member.ok_or_else(malformed_page)
    }

    /// The JSON text of each hit.
    pub fn hits(&self) -> Result<impl Iterator<Item = &str>> {
        self.of_hits("hits").map(json::items)
    }
}

/// The error for a response that lacks a member.
pub fn malformed_page() -> Error {
    ErrorKind::Unavailable.because("a node sent a malformed page")
}

impl AsMut<String> for Response {
    fn as_mut(&mut self) -> &mut String {
        &mut self.json
    }
}

impl ParsedIndexRequest {
    pub fn new(
        body: &Body,
        mut parsed: Request,
        routing: Arc<IndexRouting>,
        new_name: Option<String>,
        now_micros: i64,
        deadline: Deadline,
        caches: Arc<SearchCaches>,
    ) -> Result<ParsedIndexRequest> {
        parsed.set_index_name(new_name.as_ref().unwrap_or(&routing.definition.name))?;
        let pit_id = body.pit()?.map(|pit| pit.id);
        Ok(ParsedIndexRequest { parsed, now_micros, deadline, new_name, routing, pit_id, caches })
    }

    pub fn mapping(&self) -> &Mapping {
        &self.routing.definition.mapping
    }

    /// Narrows a snapshot's views to the rows that the request may see.
    pub fn restrict(&self, views: Vec<View>, permit: CorePermit) -> Result<Vec<View>> {
        snapdex_search::restrict(&self.parsed, self.mapping(), views, self.cache(), permit)
    }

    /// Creates the engine's search over this leaf's views.
    pub fn leaf_search<'a>(&'a self, views: &'a [View], permit: CorePermit) -> LeafSearch<'a> {
        LeafSearch::new(&self.parsed, self.mapping(), views, self.cache(), permit)
    }

    /// Runs the whole search over views that hold all the relevant rows. The response is printed
    /// here, while it is in this core's cache, and so that its many small allocations are freed by
    /// the thread that made them.
    pub fn answer(&self, views: &[View], permit: CorePermit) -> Result<Response> {
        let answer = snapdex_search::search_locally(
            &self.parsed,
            self.mapping(),
            views,
            self.cache(),
            permit.clone(),
        );
        permit.enter(ExecutionPhase::Response);
        self.print(&answer?, &|_| permit.check())
    }

    /// `check` is given the size of a large response as it grows, and stops it by failing.
    pub fn print(
        &self,
        answer: &SearchResult,
        check: &dyn Fn(usize) -> Result<()>,
    ) -> Result<Response> {
        let index = self.new_name.as_ref().unwrap_or(&self.routing.definition.name);
        let shards = self.routing.definition.shards;
        let took = self.deadline.age();
        let pit_id = self.pit_id.as_deref();
        let envelope = ResponseMetadata { index, shards, took, pit_id };
        let json = answer.to_json(&self.parsed, self.mapping(), &envelope, check)?;
        Ok(Response { total: answer.total(), shards: shards.into(), json, ranks: answer.ranks() })
    }

    fn cache(&self) -> IndexCacheHandle<'_> {
        self.caches.of_index(self.routing.generation.nonce(), self.routing.definition.caches_counts)
    }
}
