//! A request that is bound to an index, and the work that it takes on a search's own thread.

use std::sync::Arc;

use snapdex_protocol::map::Layout;
use snapdex_query::{Body, Request};
use snapdex_schema::{Mapping, Result};
use snapdex_search::{Answer, Cache, Caches, Envelope, Share};
use snapdex_segment::View;

use super::Deadline;
use super::cores::Turn;

/// What is asked, of which index.
pub struct Question {
    pub request: Request,
    /// What `now` means in it, on every node.
    pub now_micros: i64,
    pub deadline: Deadline,
    /// Its replicas may have moved since.
    layout: Arc<Layout>,
    pit_id: Option<String>,
    caches: Arc<Caches>,
}

/// A search that has its answer.
pub struct Answered {
    pub total: u64,
    pub shards: u16,
    /// The body of the response.
    pub json: String,
}

impl Question {
    pub fn new(
        body: &Body,
        layout: Arc<Layout>,
        now_micros: i64,
        deadline: Deadline,
        caches: Arc<Caches>,
    ) -> Result<Question> {
        let request = Request::parse(body, &layout.definition.mapping, now_micros)?;
        let pit_id = body.pit()?.map(|pit| pit.id);
        Ok(Question { request, now_micros, deadline, layout, pit_id, caches })
    }

    pub fn mapping(&self) -> &Mapping {
        &self.layout.definition.mapping
    }

    /// A share that has yet to do anything.
    pub fn share<'a>(&'a self, views: &'a [View], turn: Turn) -> Share<'a> {
        Share::new(&self.request, self.mapping(), views, self.cache(), turn)
    }

    /// The answer from views of the whole index. It is printed here, while it is in this core's
    /// cache, and so that its many small parts are freed by the thread that made them.
    pub fn answer(&self, views: &[View], turn: Turn) -> Result<Answered> {
        let answer =
            snapdex_search::answer(&self.request, self.mapping(), views, self.cache(), turn);
        Ok(self.print(&answer?))
    }

    pub fn print(&self, answer: &Answer) -> Answered {
        let (index, shards) = (&self.layout.definition.name, self.layout.definition.shards);
        let (took, pit_id) = (self.deadline.age(), self.pit_id.as_deref());
        let envelope = Envelope { index, shards, took, pit_id };
        let json = answer.to_json(&self.request, self.mapping(), &envelope);
        Answered { total: answer.total(), shards, json }
    }

    fn cache(&self) -> Cache<'_> {
        self.caches.of_index(self.layout.generation.0, self.layout.definition.caches_counts)
    }
}
