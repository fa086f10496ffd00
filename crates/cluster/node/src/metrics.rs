//! What a node counts, for `/metrics`.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use std::time::Instant;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use snapdex_mvcc::{FeedBatch, Generation};
use snapdex_protocol::latency::{CommitLatencies, ReadLatencies};
use snapdex_protocol::map::ClusterMap;
use snapdex_protocol::status::{
    CleanupStatus, ClusterStatus, DiskReport, DiskState, Health, ReplicaReport,
};
use snapdex_protocol::{Network, RECEIVED};
use snapdex_schema::Error;
use snapdex_search::CacheStatistics;
use snapdex_segment::{BlockCache, BlockCacheStats};

use crate::public_indexes::PublicIndexes;

type Labels = Vec<(&'static str, String)>;

/// The node's running counts.
pub struct Metrics {
    pub searches: SearchCounts,
    pub search_stages: SearchStageTimings,
    pub public_indexes: PublicIndexes,
    /// The memory that searches hold, by what it is for. It is read when the metrics are.
    memory: Family<[(&'static str, &'static str); 1], Gauge>,
    pub restarts: Counter,
    pub hedges: Counter,
    pub retries: Counter,
    pub rounds: Counter,
    pub leaf_requests: Counter,
    feed_batches: Counter,
    feed_records: Counter,
    feed_bytes: Counter,
    pub busy_merge_slots: Gauge,
    feed_deliveries: Counter,
    feed_time: Stopwatch,
}

/// The searches of which this node was the root. Clones share their counts.
#[derive(Clone)]
pub struct SearchCounts {
    outcomes: Family<[(&'static str, &'static str); 1], Counter>,
    seconds: Histogram,
}

impl SearchCounts {
    pub fn count(&self, outcome: &'static str, took: Duration) {
        self.outcomes.get_or_create(&[("outcome", outcome)]).inc();
        self.seconds.observe(took.as_secs_f64());
    }

    /// Counts a request that failed outside any search.
    pub fn refuse(&self, error: &Error) {
        self.outcomes.get_or_create(&[("outcome", error.kind.name())]).inc();
    }
}

pub fn latency_histogram() -> Histogram {
    Histogram::new(exponential_buckets(0.000_25, 2.0, 16))
}

/// Where the time of searches goes. Clones share their counts.
#[derive(Clone)]
pub struct SearchStageTimings {
    /// At the root, until the database has given a snapshot.
    pub snapshot: Histogram,
    /// At the root, from sending a request to a leaf until its response has come.
    pub leaf_request: Histogram,
    /// At a leaf, until all its replicas have caught up to the snapshot.
    pub catch_up: Histogram,
    /// At a leaf, until the request first has a core.
    pub queue: Histogram,
    /// At a leaf, from then until it is done, with any time for which it gave way to others.
    pub execute: Histogram,
}

impl SearchStageTimings {
    fn new() -> Self {
        let histogram = latency_histogram;
        SearchStageTimings {
            snapshot: histogram(),
            leaf_request: histogram(),
            catch_up: histogram(),
            queue: histogram(),
            execute: histogram(),
        }
    }

    fn register(&self, registry: &mut Registry) {
        let stages = [
            ("snapshot", "Waiting for the database to give a snapshot", &self.snapshot),
            ("leaf_request", "Waiting for one leaf's response", &self.leaf_request),
            ("catch_up", "A leaf's wait for its replicas to catch up", &self.catch_up),
            ("queue", "A leaf's wait for a core", &self.queue),
            ("execute", "A leaf's time from then on", &self.execute),
        ];
        for (stage, help, histogram) in stages {
            registry.register(format!("search_{stage}_seconds"), help, histogram.clone());
        }
    }
}

/// Adds up the time that some work takes, on any thread. Clones share their total.
#[derive(Clone, Default)]
pub struct Stopwatch(Counter<f64, AtomicU64>);

impl Stopwatch {
    pub fn time<T>(&self, work: impl FnOnce() -> T) -> T {
        let began = Instant::now();
        let result = work();
        self.0.inc_by(began.elapsed().as_secs_f64());
        result
    }
}

impl Metrics {
    pub fn new(feed_time: Stopwatch) -> Self {
        Metrics {
            searches: SearchCounts { outcomes: Family::default(), seconds: latency_histogram() },
            search_stages: SearchStageTimings::new(),
            public_indexes: PublicIndexes::default(),
            memory: Family::default(),
            restarts: Counter::default(),
            hedges: Counter::default(),
            retries: Counter::default(),
            rounds: Counter::default(),
            leaf_requests: Counter::default(),
            feed_batches: Counter::default(),
            feed_records: Counter::default(),
            feed_bytes: Counter::default(),
            busy_merge_slots: Gauge::default(),
            feed_deliveries: Counter::default(),
            feed_time,
        }
    }

    pub fn set_memory(&self, purpose: &'static str, bytes: usize) {
        self.memory.get_or_create(&[("for", purpose)]).set(bytes as i64);
    }

    pub fn count_feed(&self, batch: &FeedBatch, deliveries: usize) {
        self.feed_deliveries.inc_by(deliveries as u64);
        self.feed_batches.inc();
        self.feed_records.inc_by(batch.records.len() as u64);
        self.feed_bytes.inc_by(postcard::experimental::serialized_size(batch).unwrap_or(0) as u64);
    }

    /// The counts, and the present figures of `replicas`. Those that tell how many rows a generation has
    /// are left out unless `shows_rows` allows them.
    pub fn registry(
        &self,
        map: &ClusterMap,
        replicas: &[ReplicaReport],
        shows_rows: impl Fn(Generation) -> bool,
        cleanup: &CleanupStatus,
        caches: CacheStatistics,
        disk: &DiskReport,
    ) -> Registry {
        let SearchCounts { outcomes, seconds } = self.searches.clone();
        let mut registry = Registry::with_prefix("snapdex");
        registry.register("searches", "Searches that this node coordinated", outcomes);
        registry.register("search_seconds", "How long they took", seconds);
        registry.register("search_memory_bytes", "Memory that they hold now", self.memory.clone());
        self.search_stages.register(&mut registry);
        let overtaken = "Fresh searches that began again because cleanup overtook them";
        registry.register("search_restarts", overtaken, self.restarts.clone());
        let hedges = self.hedges.clone();
        let retries = self.retries.clone();
        registry.register("search_hedges", "Leaf requests that were hedged", hedges);
        registry.register("search_retries", "Leaf requests that were retried", retries);
        registry.register("search_rounds", "Rounds with several leaves", self.rounds.clone());
        registry.register(
            "search_leaf_requests",
            "Leaf requests in those rounds",
            self.leaf_requests.clone(),
        );
        registry.register("feed_batches", "Batches of the feed", self.feed_batches.clone());
        registry.register("feed_records", "Records in those batches", self.feed_records.clone());
        registry.register("feed_bytes", "Size of those batches", self.feed_bytes.clone());
        let woken = "Times that a replica was woken for one";
        registry.register("feed_deliveries", woken, self.feed_deliveries.clone());
        let spent = "Time spent dispatching and applying the feed";
        registry.register("feed_seconds", spent, self.feed_time.0.clone());

        let mut each_replica = |name, help, figure: fn(&ReplicaReport) -> u64| {
            let family = Family::<Labels, Gauge>::default();
            let tells_no_count =
                matches!(name, "position" | "leading" | "horizon" | "orphaned_side_records");
            for replica in
                replicas.iter().filter(|it| tells_no_count || shows_rows(it.shard.generation))
            {
                let Some(routing) = map.routings.get(&replica.shard.generation) else { continue };
                let index = label(&routing.definition.name);
                let labels = vec![("index", index), ("shard", replica.shard.to_string())];
                family.get_or_create(&labels).set(figure(replica) as i64);
            }
            registry.register(name, help, family);
        };
        each_replica("position", "How far the replica has applied the feed", |r| r.position.0);
        each_replica("leading", "Whether it leads its shard", |r| r.group.leading.into());
        each_replica("live_versions", "Versions that fresh snapshots see", |r| r.live_versions);
        each_replica("dead_versions", "Versions that have ended or aborted", |r| r.dead_versions);
        each_replica("pinned_versions", "Dead versions that must stay", |r| r.pinned_versions);
        each_replica("removable_versions", "Dead versions that may go", |r| r.removable_versions);
        each_replica("horizon", "It keeps every snapshot from here on", |r| r.horizon.0);
        each_replica("unresolved_versions", "Versions of open writers", |r| r.unresolved_versions);
        each_replica("side_records", "Side records held", |r| r.side_records);
        each_replica(
            "orphaned_side_records",
            "Side records without a version; any is a bug",
            |r| r.orphaned_side_records,
        );
        each_replica("segments", "Sealed segments", |r| r.segments);
        each_replica("disk_bytes", "Size of the replica's files", |r| r.disk_bytes);
        let merging = "Merges that are running, or whose slots are paused after them";
        registry.register("busy_merge_slots", merging, self.busy_merge_slots.clone());
        register_cleanup(&mut registry, cleanup);
        register_caches(&mut registry, caches);
        register_block_cache(&mut registry, BlockCache::global().stats());
        register_disk(&mut registry, disk);
        register_peers(&mut registry);
        let stages = CommitStageHistograms(vec![(None, CommitLatencies::of_this_process())]);
        registry.register_collector(Box::new(stages));
        registry
    }
}

/// Stores serve no HTTP, so any node fetches their metrics. A store that is silent is left out.
pub async fn fetch_from_stores(network: Network) -> String {
    const TIMEOUT: Duration = Duration::from_secs(1);
    let stores = &network.stores();
    let mut replies = network.call_all(stores, &ReadLatencies, TIMEOUT).await;
    render_stores(
        stores.iter().filter_map(|store| Some((store.name.clone(), replies.remove(&store.id())?))),
    )
}

/// The stages of commits on each of the named stores, in Prometheus's text format.
fn render_stores(stores: impl Iterator<Item = (String, CommitLatencies)>) -> String {
    let mut registry = Registry::with_prefix("snapdex");
    let stores = stores.map(|(name, latencies)| (Some(label(&name)), latencies));
    registry.register_collector(Box::new(CommitStageHistograms(stores.collect())));
    encode(&registry)
}

/// What `/_cluster/health` says, in Prometheus's text format.
pub fn render_cluster(status: &ClusterStatus) -> String {
    let mut registry = Registry::with_prefix("snapdex_cluster");
    let health = Family::<Labels, Gauge>::default();
    for (name, level) in
        [("green", Health::Green), ("yellow", Health::Yellow), ("red", Health::Red)]
    {
        health.get_or_create(&vec![("status", name.into())]).set((status.health == level).into());
    }
    registry.register("health", "Whether the cluster's health is this", health);
    let problems = Family::<Labels, Gauge>::default();
    for problem in &status.problems {
        let kind = label(serde_json::json!(problem.kind).as_str().unwrap_or_default());
        let member = label(problem.members.first().map_or("", String::as_str));
        problems.get_or_create(&vec![("kind", kind), ("member", member)]).inc();
    }
    registry.register("problems", "Problems that `snapdex status` describes", problems);
    encode(&registry)
}

/// Prometheus's text format. The library writes OpenMetrics, which differs in that a counter's
/// `HELP` and `TYPE` name it without `_total`.
pub fn encode(registry: &Registry) -> String {
    let mut open_metrics = String::new();
    let _ = prometheus_client::encoding::text::encode_registry(&mut open_metrics, registry);
    let mut text = String::with_capacity(open_metrics.len());
    let mut lines = open_metrics.split_inclusive('\n').peekable();
    while let Some(line) = lines.next() {
        let type_line = lines.peek().filter(|_| line.starts_with("# HELP ")).unwrap_or(&line);
        match type_line.strip_prefix("# TYPE ").and_then(|it| it.strip_suffix(" counter\n")) {
            Some(name) => text += &line.replacen(name, &format!("{name}_total"), 1),
            None => text += line,
        }
    }
    text
}

/// Metrics of one name that exist already, each with its value of one label.
#[derive(Debug)]
pub struct LabelledMetrics<M> {
    pub name: &'static str,
    pub help: &'static str,
    pub label: &'static str,
    pub metrics: Vec<(String, M)>,
}

impl<M: EncodeMetric + std::fmt::Debug + Send + Sync + 'static> Collector for LabelledMetrics<M> {
    fn encode(&self, mut encoder: DescriptorEncoder) -> std::fmt::Result {
        let Some((_, first)) = self.metrics.first() else { return Ok(()) };
        let mut encoder =
            encoder.encode_descriptor(self.name, self.help, None, first.metric_type())?;
        self.metrics.iter().try_for_each(|(value, metric)| {
            metric.encode(encoder.encode_family(&[(self.label, value.as_str())])?)
        })
    }
}

/// The histograms of some processes. Those of a store come with its name.
#[derive(Debug)]
struct CommitStageHistograms(Vec<(Option<String>, CommitLatencies)>);

impl Collector for CommitStageHistograms {
    fn encode(&self, mut encoder: DescriptorEncoder) -> std::fmt::Result {
        let help = "How long each stage of a commit took";
        let mut encoder =
            encoder.encode_descriptor("commit_stage_seconds", help, None, MetricType::Histogram)?;
        for (store, latencies) in &self.0 {
            for (stage, histogram) in latencies.stages() {
                let mut labels = vec![("stage", stage.name())];
                labels.extend(store.as_deref().map(|store| ("store", store)));
                encoder.encode_family(&labels)?.encode_histogram::<NoLabelSet>(
                    histogram.sum_seconds(),
                    histogram.count(),
                    &histogram.buckets().collect::<Vec<_>>(),
                    None,
                )?;
            }
        }
        Ok(())
    }
}

fn register_caches(registry: &mut Registry, caches: CacheStatistics) {
    let hits = ConstCounter::new(caches.hits);
    let misses = ConstCounter::new(caches.misses);
    registry.register("cache_hits", "Aggregations answered from earlier counts", hits);
    registry.register("cache_misses", "Aggregations counted in full, and then cached", misses);
    let size = |size_bytes| ConstGauge::new(size_bytes as i64);
    registry.register("cache_bytes", "Size of the search caches", size(caches.entry_bytes));
    let ordinals = "Size of the global ordinals";
    registry.register("global_ordinal_bytes", ordinals, size(caches.ordinal_bytes));
}

fn register_block_cache(registry: &mut Registry, stats: BlockCacheStats) {
    let registry = registry.sub_registry_with_prefix("block_cache");
    let sizes = [
        ("capacity_bytes", "What the rest of the node leaves to segments", stats.capacity_bytes),
        ("bytes", "What segments take in memory", stats.used_bytes),
        ("file_bytes", "What they would take if they were all in memory", stats.file_bytes),
    ];
    for (name, help, bytes) in sizes {
        registry.register(name, help, ConstGauge::new(bytes as i64));
    }
    let counts = [
        ("misses", "Reads that had to load blocks", stats.misses),
        ("disk_waits", "Misses that the page cache could not serve", stats.disk_waits),
        ("read_bytes", "Size of the blocks that were loaded", stats.read_bytes),
    ];
    for (name, help, count) in counts {
        registry.register(name, help, ConstCounter::new(count));
    }
}

fn register_peers(registry: &mut Registry) {
    let total = |total: &AtomicU64| ConstCounter::new(total.load(Relaxed));
    registry.register("peer_messages", "Messages from other members", total(&RECEIVED.frames));
    registry.register("peer_bytes", "Size of those messages", total(&RECEIVED.bytes));
}

fn register_cleanup(registry: &mut Registry, cleanup: &CleanupStatus) {
    let automatic = ConstGauge::new(i64::from(cleanup.automatic));
    registry.register("cleanup_automatic", "Whether cleanup runs by itself", automatic);
    let kept = ConstGauge::new(cleanup.feed_records);
    registry.register("feed_records_kept", "Records of the feed that the database keeps", kept);
    let (age, position) = (Family::<Labels, Gauge>::default(), Family::<Labels, Gauge>::default());
    if let Some(snapshot) = &cleanup.held_by {
        let labels = vec![("holder", label(&snapshot.holder))];
        age.get_or_create(&labels).set(snapshot.age_seconds as i64);
        position.get_or_create(&labels).set(snapshot.position.0 as i64);
    }
    registry.register("cleanup_held_seconds", "Age of the oldest snapshot that holds it back", age);
    registry.register("cleanup_held_position", "That snapshot's position", position);
}

fn register_disk(registry: &mut Registry, disk: &DiskReport) {
    let mut gauge = |name, help, value: u64| registry.register(name, help, ConstGauge::new(value));
    gauge("disk_low", "Whether only the reserve is left", (disk.state == DiskState::Low).into());
    gauge("disk_failed", "Whether a write has failed", (disk.state == DiskState::Failed).into());
    gauge("disk_free_bytes", "What the file system has left", disk.free_bytes);
    gauge("damage_found", "Damaged files found since the node started", disk.damage_found);
}

/// `text` without the characters that would end a label's value.
pub fn label(text: &str) -> String {
    text.replace(['\\', '"', '\n'], "_")
}
