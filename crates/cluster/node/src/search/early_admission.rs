//! Admitting or refusing a search before it has a snapshot.
//!
//! Only the snapshot says which index a name stands for. So this goes by the cluster map, which is a good
//! guess for an index's own name. No answer depends on it.

use snapdex_query::{Body, Request};
use snapdex_schema::Result;

use super::admission::AdmittedSearch;
use super::cost_estimates::SearchFingerprint;
use super::parsing::parse_inline;
use super::replica_costs::ReplicaCosts;
use super::shard_pruning::shards_to_visit;
use super::{Coordinator, IndexSelector, now_micros};

impl Coordinator {
    /// In an overload, decides on a search that will take a fresh snapshot. `None` leaves the decision
    /// until it has one.
    pub fn admit_early(
        &self,
        indexes: IndexSelector<'_>,
        body: &Body,
    ) -> Result<Option<AdmittedSearch<'_>>> {
        // A refusal must not tell a scoped key that an index exists.
        if indexes.key.is_some() || !self.admission.decides_early() {
            return Ok(None);
        }
        let map = self.map.borrow().clone();
        let named = map.routings.values().filter(|it| indexes.names == Some(&it.definition.name));
        // During a rebuild, the older generation serves.
        let Some(routing) = named.min_by_key(|it| it.generation) else { return Ok(None) };
        let mapping = &routing.definition.mapping;
        let Some(Ok(request)) = parse_inline(Request::parse_checked, body, mapping, now_micros())
        else {
            return Ok(None);
        };
        let shards = shards_to_visit(&request, &routing.definition);
        // A search that must wait for a dead shard would take up room in the window meanwhile.
        if shards.iter().any(|&it| self.leaves.are_all_down(&routing.shards[usize::from(it)])) {
            return Ok(None);
        }
        let delay = || {
            let costs = ReplicaCosts::without_failures(&self.leaves, routing, &request, &[]);
            costs.queueing_delay(&costs.select(&shards))
        };
        self.admission.admit(SearchFingerprint::of(routing.generation, &request), delay).map(Some)
    }
}
