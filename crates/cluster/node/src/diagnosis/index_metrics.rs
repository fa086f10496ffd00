//! The searches of each index, as their root counts them.

use foldhash::HashMap;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;
use snapdex_mvcc::Generation;
use snapdex_protocol::map::ClusterMap;

use super::trace::SearchTrace;
use crate::metrics::{LabelledMetrics, label, latency_histogram};

/// Only an index that exists has an entry, so clients cannot make the set grow.
#[derive(Default)]
pub struct IndexMetrics(Mutex<HashMap<String, IndexCounts>>);

#[derive(Clone)]
struct IndexCounts {
    /// The one that was searched last.
    generation: Generation,
    seconds: Histogram,
    failures: Counter,
    execute_seconds: Counter<f64>,
}

impl IndexMetrics {
    /// A search of several indexes counts for each.
    pub fn count(&self, trace: &SearchTrace, has_succeeded: bool) {
        let mut by_name = self.0.lock();
        for &(ref name, generation) in &trace.indexes {
            let counts = match by_name.get_mut(name) {
                Some(counts) => counts,
                None => by_name.entry(name.clone()).or_insert(IndexCounts {
                    generation,
                    seconds: latency_histogram(),
                    failures: Counter::default(),
                    execute_seconds: Counter::default(),
                }),
            };
            counts.generation = generation;
            counts.seconds.observe(trace.total().as_secs_f64());
            counts.failures.inc_by((!has_succeeded).into());
            let requests = trace.leaf_requests.iter().filter(|it| it.generation == generation);
            let executing = requests.filter_map(|it| Some(it.timings?.execute().as_secs_f64()));
            counts.execute_seconds.inc_by(executing.sum());
        }
    }

    /// Forgets the indexes that `map` no longer has, and registers the others.
    pub fn register(&self, registry: &mut Registry, map: &ClusterMap) {
        let mut by_name = self.0.lock();
        by_name.retain(|_, counts| map.routings.contains_key(&counts.generation));
        let each = || by_name.iter().map(|(name, counts)| (label(name), counts));
        registry.register_collector(Box::new(LabelledMetrics {
            name: "index_search_seconds",
            help: "How long the searches of an index took",
            label: "index",
            metrics: each().map(|(name, it)| (name, it.seconds.clone())).collect(),
        }));
        registry.register_collector(Box::new(LabelledMetrics {
            name: "index_search_failures",
            help: "Searches of an index that gave no answer",
            label: "index",
            metrics: each().map(|(name, it)| (name, it.failures.clone())).collect(),
        }));
        registry.register_collector(Box::new(LabelledMetrics {
            name: "index_execute_seconds",
            help: "Time on the leaves' cores for the searches of an index",
            label: "index",
            metrics: each().map(|(name, it)| (name, it.execute_seconds.clone())).collect(),
        }));
    }
}
