//! The link of one incarnation: its generations, and their background maintenance.

use std::collections::{BTreeMap, HashMap};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, select};
use parking_lot::Mutex;
use snapdex_mvcc::{Commit, Generation, Incarnation, Serial, ShardId, Snapshot, Writer};
use snapdex_protocol::map::{ClusterMap, ReplicaGroup};
use snapdex_protocol::record::Epoch;
use snapdex_protocol::status::{BackfillProgress, NodeReport, RebuildStatus, ReplicaReport};
use snapdex_protocol::to_node::{ChangeMap, GenerationChange, GetNodeReport, SearchAtSnapshot};
use snapdex_protocol::{MemberId, essential};
use snapdex_schema::{Error, ErrorKind, IndexDefinition, Result, TextOrder};
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::change_budget::{ChangeBudget, RewindAllowance};
use crate::disk_admission;
use crate::divergence::DivergenceDetector;
use crate::epoch_confirmation::EpochConfirmation;
use crate::generation_number::{incarnation_of, number_before_first};
use crate::group_commit::GroupCommit;
use crate::loss_detection::{LossDetector, NodePoll};
use crate::node_client::{NodeClient, PROGRESS_TIMEOUT};
use crate::node_memory::NodeMemory;
use crate::reachability::await_shards;
use crate::rebuild_schedule::RebuildSchedule;
use crate::replica_quota::ReplicaQuota;
use crate::retention::FeedRetention;
use crate::stream::ReplicationProgress;
use crate::{Claimant, Database, Divergence, FeedTrim, Index, LostCommitCounter, Transaction};

const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);
const REBUILD_POLL_INTERVAL: Duration = Duration::from_millis(500);
const HISTORY_CHECK_INTERVAL: Duration = Duration::from_millis(200);

/// The database's end of the cluster, for one incarnation. It runs until [`Link::stop`].
#[derive(Clone)]
pub struct Link(Arc<SharedLinkState>);

struct SharedLinkState {
    incarnation: Incarnation,
    /// The epoch in which the incarnation began, if the database held it when the link started.
    epoch: Option<Epoch>,
    claimant: Claimant,
    database: Arc<dyn Database>,
    nodes: NodeClient,
    group_commit: Arc<GroupCommit>,
    epoch_confirmation: EpochConfirmation,
    change_budget: Arc<ChangeBudget>,
    node_memory: NodeMemory,
    runtime: Handle,
    stopped: CancellationToken,
    /// The generations that the database wants. Maintenance removes all others from the cluster
    /// map.
    indexes: Mutex<BTreeMap<Generation, Index>>,
    created_one: Notify,
    maintenance_wanted: Notify,
    /// Each clone keeps unwanted generations in the cluster, so that their lost commits can be counted.
    counting: Arc<()>,
    rebuilds: Mutex<RebuildSchedule>,
    divergence: DivergenceDetector,
    /// The number of the last generation handed out. It is locked while one is added, because the cluster map
    /// accepts generations only in order.
    last_generation: tokio::sync::Mutex<u64>,
}

impl Link {
    /// Starts the link. The incarnation's record must be in the feed already.
    ///
    /// `indexes` are all the indexes in the database's committed state. Generations that earlier
    /// incarnations left half built are removed. This does not wait for the cluster, which may be
    /// down.
    ///
    /// Unless `claimant` holds the incarnation's epoch, the link changes nothing: see
    /// [`Link::refusal`]. It stops by itself when that epoch is lost.
    pub fn start(
        incarnation: Incarnation,
        database: Arc<dyn Database>,
        claimant: &Claimant,
        indexes: impl IntoIterator<Item = (Generation, Arc<IndexDefinition>)>,
    ) -> Link {
        let held = claimant.standing().epoch();
        let (epoch_confirmation, rounds) = EpochConfirmation::new();
        let link = Link(Arc::new(SharedLinkState {
            incarnation,
            epoch: held.filter(|epoch| epoch.number == incarnation.epoch()),
            claimant: claimant.clone(),
            database,
            nodes: NodeClient::new(claimant.discovery()),
            group_commit: Arc::new(GroupCommit::new()),
            epoch_confirmation,
            change_budget: ChangeBudget::unlimited(),
            node_memory: NodeMemory::unknown(),
            runtime: Handle::current(),
            stopped: CancellationToken::new(),
            indexes: Mutex::default(),
            created_one: Notify::new(),
            maintenance_wanted: Notify::new(),
            counting: Arc::default(),
            rebuilds: Mutex::default(),
            divergence: DivergenceDetector::default(),
            last_generation: number_before_first(incarnation).into(),
        }));
        for (generation, definition) in indexes {
            let index = link.open(generation, definition);
            index.inherit_backfill();
            // Its writers do not wait for the nodes' first reports, as a build does.
            index.streams().iter().for_each(|stream| stream.disk_gate.open_wide());
        }
        let shared = link.0.clone();
        link.spawn(async move {
            shared.group_commit.run(&shared.nodes.is_busy, &shared.epoch_confirmation).await
        });
        if let Some(epoch) = link.0.epoch {
            let shared = link.0.clone();
            link.spawn(async move { rounds.run(epoch, &shared.nodes).await });
            link.spawn(link.clone().run(epoch));
            link.spawn(link.clone().follow_disks());
        } else if held.is_some_and(|epoch| epoch.number < incarnation.epoch()) {
            // The epoch has run out of numbers for incarnations.
            claimant.outranked_by(incarnation);
        }
        link
    }

    async fn run(self, epoch: Epoch) {
        let mut standing = self.0.claimant.subscribe();
        tokio::select! {
            biased;
            _ = standing.wait_for(|standing| standing.epoch() != Some(epoch)) => {}
            _ = async { tokio::join!(self.0.maintain(epoch), self.0.rebuild_stale_indexes(epoch)) } => {}
        }
        self.stop();
    }

    /// Bulk work waits for these rounds, so they wait for nothing in the database.
    async fn follow_disks(self) {
        loop {
            let indexes: Vec<_> = self.0.indexes.lock().values().cloned().collect();
            disk_admission::set_gates(&self.0.nodes, &indexes).await;
            let _ = timeout(disk_admission::INTERVAL, self.0.created_one.notified()).await;
        }
    }

    /// Why this link changes no index, if the database does not hold its incarnation's epoch.
    pub fn refusal(&self) -> Option<Error> {
        self.0.held_epoch().err()
    }

    /// Fails if another server had been granted the epoch before this was called. It waits while the
    /// map's voters cannot say. A database acknowledges a commit to an indexed table only if this has
    /// succeeded since the commit became durable.
    pub async fn confirm_epoch(&self) -> Result<()> {
        self.await_confirmation(self.0.epoch_confirmation.confirm()).await
    }

    /// The same for a commit that has yet to be logged, and waits for its shards meanwhile.
    pub async fn confirm_epoch_beside_shards(&self) -> Result<()> {
        self.await_confirmation(self.0.epoch_confirmation.confirm_beside_shards()).await
    }

    async fn await_confirmation(&self, confirming: impl Future<Output = bool>) -> Result<()> {
        self.0.held_epoch()?;
        match self.0.stopped.run_until_cancelled(confirming).await {
            Some(true) => Ok(()),
            Some(false) | None => Err(ErrorKind::Unavailable.because(
                "this server no longer holds the search cluster's epoch, and may have been deposed",
            )),
        }
    }

    /// As [`Transaction::prepare`], and confirms the epoch meanwhile if there is anything to commit. So
    /// a server that has been replaced aborts, where it would otherwise leave the commit in doubt.
    pub async fn prepare(&self, transaction: &Transaction) -> Result<Option<Commit>> {
        let preparing = pin!(transaction.prepare());
        match select(preparing, pin!(self.confirm_epoch_beside_shards())).await {
            Either::Left((Ok(Some(commit)), confirming)) => confirming.await.map(|()| Some(commit)),
            Either::Left((outcome, _)) => outcome,
            Either::Right((Ok(()), preparing)) => preparing.await,
            Either::Right((Err(refusal), _)) => Err(refusal),
        }
    }

    /// Begins to count what was lost by the promotion that began the incarnation `promotion`.
    pub fn count_lost_commits(&self, promotion: Incarnation) -> LostCommitCounter {
        let mut indexes: Vec<_> = self.0.indexes.lock().values().cloned().collect();
        indexes.retain(|index| incarnation_of(index.generation()).number() < promotion.number());
        LostCommitCounter::new(promotion, indexes, self.0.counting.clone())
    }

    /// Ends the incarnation. Every caller that waits for a shard gets an error.
    pub fn stop(&self) {
        self.0.stopped.cancel();
        self.0.group_commit.close();
        for index in self.0.indexes.lock().values() {
            index.streams().iter().for_each(|stream| stream.close_fenced());
        }
    }

    pub(crate) fn has_stopped(&self) -> bool {
        self.0.stopped.is_cancelled()
    }

    /// Makes commits wait until `shard` has acknowledged their changes again. Returns the last change
    /// for which that is too late, because a commit has been told that it is durable.
    pub fn void_acknowledgements(&self, shard: ShardId) -> Option<(Incarnation, Serial)> {
        let index = self.index(shard.generation)?;
        let relied_on = index.streams().get(usize::from(shard.number))?.void_acknowledgements();
        Some((self.0.incarnation, relied_on))
    }

    /// Opens a writer. No other in this incarnation may have the same `id`.
    pub fn transaction(&self, id: u64) -> Transaction {
        Transaction::new(
            Writer { incarnation: self.0.incarnation, id },
            self.0.group_commit.clone(),
            self.0.change_budget.empty_reservation(),
        )
    }

    /// Limits what the replicas hold for all open writers to `bytes`, even if every node allows more.
    pub fn limit_changes(&self, bytes: u64) {
        self.0.change_budget.set_database_limit(bytes);
    }

    /// The room that there is just now for rewinding a backfill.
    pub fn rewind_allowance(&self) -> RewindAllowance {
        self.0.change_budget.rewind_allowance()
    }

    /// The generation's handle, unless it has been dropped.
    pub fn index(&self, generation: Generation) -> Option<Index> {
        self.0.indexes.lock().get(&generation).cloned()
    }

    /// Places an empty generation on the nodes. The caller then starts capturing changes, sends the
    /// backfill, and calls [`Index::complete_backfill`] and [`Index::await_ready`]. If this call fails
    /// or is cancelled, maintenance removes what it left.
    ///
    /// If the index has an owner that must leave room for others, `owned` names that owner's other
    /// indexes.
    pub async fn create_generation(
        &self,
        definition: IndexDefinition,
        owned: Option<&[String]>,
    ) -> Result<Index> {
        let epoch = self.0.held_epoch()?;
        let mut last = self.0.last_generation.lock().await;
        self.expect_room(&definition, definition.replicas, owned).await?;
        loop {
            let generation = Generation::new(*last + 1, random_nonce()?);
            if !self.0.may_drop(generation) {
                return Err(ErrorKind::Overloaded.because(
                    "too many indexes were created since the database started; restart it",
                ));
            }
            *last = generation.number();
            let start = self.0.database.feed().end();
            let change =
                GenerationChange::Add { generation, definition: definition.clone(), start };
            let map = self.0.nodes.change_map(&ChangeMap { epoch, change }).await?;
            if map.routings.contains_key(&generation) {
                // Commits are about to rely on this map, so no voter may attest without it.
                timeout(PROGRESS_TIMEOUT, self.0.claimant.witness(&map)).await.map_err(|_| {
                    ErrorKind::Unavailable.because("the database cannot save the cluster's map")
                })?;
                let index = self.open(generation, Arc::new(definition));
                drop(last);
                return await_shards(self, &self.0.nodes, index).await;
            }
            if map.record.epoch != epoch {
                break;
            }
            if map.latest < generation {
                return Err(ErrorKind::Unavailable.because("the cluster map refused the index"));
            }
            if !self.0.may_drop(map.latest) {
                self.0.claim_above(incarnation_of(map.latest)).await;
                break;
            }
            // An incarnation with our number, in a history that was abandoned, got this far.
            *last = map.latest.number();
        }
        drop(last);
        // This incarnation is about to end, and a retry should meet the next one.
        let _ = timeout(PROGRESS_TIMEOUT, self.0.stopped.cancelled()).await;
        Err(self.refusal().unwrap_or_else(|| {
            ErrorKind::Unavailable
                .because("the search cluster has heard from a later incarnation; try again")
        }))
    }

    /// Fails unless the nodes have room for the index with this many replicas. `owned` is as for
    /// [`Link::create_generation`].
    pub async fn expect_room(
        &self,
        definition: &IndexDefinition,
        replicas: u16,
        owned: Option<&[String]>,
    ) -> Result<()> {
        let nodes = self.0.nodes.map.get().roster.len().max(self.0.nodes.network.nodes().len());
        let admit = || {
            let mut quota = ReplicaQuota::new(nodes).within_memory(self.0.node_memory.bytes());
            for existing in self.0.indexes.lock().values() {
                let IndexDefinition { name, shards, .. } = &**existing.definition();
                quota.count(name, *shards, existing.replicas());
            }
            quota.admit(&definition.name, definition.shards, replicas, owned)
        };
        if admit().is_err() {
            self.0.node_memory.reported().await?;
            admit()?;
        }
        Ok(())
    }

    /// Whether this incarnation has handed out its last generation, so that only the next can build.
    pub fn is_out_of_generations(&self) -> bool {
        let last = self.0.last_generation.try_lock();
        last.is_ok_and(|last| !self.0.may_drop(Generation::new(*last + 1, 0)))
    }

    /// Removes a generation from the cluster, in the background. Call it only when no committed
    /// state names the generation or ever can: not after a commit whose outcome is unknown.
    pub fn drop_generation(&self, generation: Generation) {
        if let Some(index) = self.0.indexes.lock().remove(&generation) {
            index.streams().iter().for_each(|stream| stream.close_dropped());
            self.0.maintenance_wanted.notify_one();
        }
    }

    /// Searches a generation at `snapshot`, which the feed has reached and the caller holds open.
    /// Returns the response's JSON. `index` is its present name, if it may have been renamed.
    pub async fn search(
        &self,
        index: Option<String>,
        generation: Generation,
        text_order: TextOrder,
        snapshot: Snapshot,
        body: &str,
    ) -> Result<String> {
        self.0
            .nodes
            .search(&SearchAtSnapshot {
                index,
                generation,
                text_order,
                body: body.into(),
                snapshot,
                zone_files: Vec::new(),
            })
            .await
    }

    /// How far each backfill that is not complete has got.
    pub fn builds(&self) -> BTreeMap<Generation, BackfillProgress> {
        let indexes = self.0.indexes.lock();
        indexes.iter().filter_map(|(&generation, it)| Some((generation, it.progress()?))).collect()
    }

    /// The automatic rebuilds that are running or waiting.
    pub fn rebuilds(&self) -> Vec<RebuildStatus> {
        self.0.rebuilds.lock().status(Instant::now())
    }

    /// Has the next automatic rebuild of an index start soon, however many there have been.
    pub fn reset_rebuild_delay(&self, index: &str) {
        self.0.rebuilds.lock().reset_delay(index, Instant::now());
    }

    /// Takes a first look at the nodes, for at most a few seconds. A database that may have been
    /// restored can do this before it accepts sessions.
    pub async fn survey(&self) -> Option<Divergence> {
        let SharedLinkState { epoch, divergence, nodes, database, .. } = &*self.0;
        (*epoch)?;
        divergence.survey(nodes, |replica| self.0.wants(replica)).await;
        divergence.confirmed(nodes, &**database).await
    }

    /// Waits until the nodes have read a feed that the database lacks. It never returns on a deposed
    /// leader, or without the epoch.
    pub async fn divergence(&self) -> Divergence {
        let SharedLinkState { divergence, nodes, database, .. } = &*self.0;
        loop {
            sleep(HISTORY_CHECK_INTERVAL).await;
            if self.refusal().is_none()
                && let Some(found) = divergence.confirmed(nodes, &**database).await
            {
                return found;
            }
        }
    }

    fn open(&self, generation: Generation, definition: Arc<IndexDefinition>) -> Index {
        let index = Index::new(
            generation,
            definition,
            self.0.node_memory.clone(),
            &self.0.nodes,
            self.0.incarnation,
        );
        self.0.indexes.lock().insert(generation, index.clone());
        self.0.created_one.notify_one();
        for stream in index.streams() {
            if self.0.stopped.is_cancelled() || self.0.epoch.is_none() {
                stream.close_fenced();
                continue;
            }
            let followed = stream.clone();
            self.spawn(async move { followed.follow_replicas().await });
            let shared = self.0.clone();
            let stream = stream.clone();
            self.spawn(async move {
                // If the shard is a build's, the serving generation may be able to take the commits.
                let fail_build = || shared.database.fail_build(generation);
                stream.run(shared.incarnation, &shared.nodes, fail_build).await;
            });
        }
        index
    }

    fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        let task = self.0.stopped.child_token().run_until_cancelled_owned(task);
        self.0.runtime.spawn(essential(task));
    }
}

impl SharedLinkState {
    fn held_epoch(&self) -> Result<Epoch> {
        self.epoch.filter(|_| self.epoch == self.claimant.standing().epoch()).ok_or_else(|| {
            let begins = || "the database is beginning a new epoch; try again".into();
            ErrorKind::Unavailable.because(self.claimant.advice().unwrap_or_else(begins))
        })
    }

    /// Has the database claim an epoch above `later`, which the nodes have heard from. That is from a
    /// history that the database lacks, unless this is a deposed leader.
    async fn claim_above(&self, later: Incarnation) {
        let confirming = timeout(MAINTENANCE_INTERVAL, self.database.confirm_leadership());
        if matches!(confirming.await, Ok(Ok(()))) && self.held_epoch().is_ok() {
            self.claimant.outranked_by(later);
        }
    }

    /// Whether the generation belongs to this incarnation or an earlier one. We must not drop a
    /// later incarnation's generations, because we may have been deposed without knowing it.
    fn may_drop(&self, generation: Generation) -> bool {
        incarnation_of(generation).number() <= self.incarnation.number()
    }

    fn wants(&self, replica: &ReplicaReport) -> bool {
        self.indexes.lock().contains_key(&replica.shard.generation)
    }

    /// Gives up lost generations, and removes unwanted ones from the cluster map and unneeded
    /// records from the feed.
    async fn maintain(&self, epoch: Epoch) {
        let mut retention = FeedRetention::default();
        let mut losses = LossDetector::default();
        let mut trimmed = FeedTrim::default();
        let network = &self.nodes.network;
        let report = GetNodeReport::default();
        loop {
            let _ = timeout(MAINTENANCE_INTERVAL, self.maintenance_wanted.notified()).await;
            // These were all in the map before the nodes are asked, so none can be too new for them.
            let indexes: Vec<_> = self.indexes.lock().values().cloned().collect();
            let reports = network
                .call_all(&self.nodes.map.get().nodes(), &report, MAINTENANCE_INTERVAL)
                .await;

            self.change_budget.follow_nodes(reports.values().map(|it| it.change_memory_bytes));
            self.node_memory.follow_nodes(reports.values().map(|it| it.memory_bytes));
            // A follower's disk may be from an abandoned history, and is not in the way.
            let replicas = reports.values().flat_map(|report| &report.replicas);
            let leaders = replicas.filter(|replica| replica.group.leading && self.wants(replica));
            let heard = leaders.map(|leader| leader.stream.incarnation).max();
            if let Some(later) = heard.filter(|&heard| heard > self.incarnation) {
                self.claim_above(later).await;
            }
            self.give_up_lost_generations(epoch, &indexes, &reports, &mut losses).await;

            // This lock ensures that no generation is being added to the map while we decide.
            let not_adding = self.last_generation.lock().await;
            let (map, is_confirmed) = self.nodes.map.get_with_confirmation();
            let (map, unwanted) = self.split_map(map);
            self.record_replication(&map, &NodePoll::new(self.incarnation, &map, &reports));
            self.divergence.note_readers(&reports, |it| self.wants(it));
            retention.update(&map, reports);
            // An old copy of the map, or one of another history, may lack a generation that does
            // need the feed.
            let is_current = self.indexes.lock().keys().all(|wanted| {
                map.routings.contains_key(wanted) || (is_confirmed && *wanted <= map.latest)
            });
            let unneeded = retention.unneeded(&map, self.database.feed());
            drop(not_adding);

            if is_current && unneeded != trimmed {
                self.database.trim_feed(unneeded.clone()).await;
                trimmed = unneeded;
            }
            if !unwanted.is_empty() && Arc::strong_count(&self.counting) == 1 {
                let change = GenerationChange::Drop(unwanted);
                let _ = self.nodes.change_map(&ChangeMap { epoch, change }).await;
            }
            self.raise_replicas(epoch, &indexes).await;
        }
    }

    /// Tells the map of the indexes whose replicas the database has raised. The next round tries again.
    async fn raise_replicas(&self, epoch: Epoch, indexes: &[Index]) {
        let map = self.nodes.map.get();
        for index in indexes {
            let routing = map.routings.get(&index.generation());
            if routing.is_some_and(|it| it.definition.replicas < index.replicas()) {
                let change = GenerationChange::RaiseReplicas(index.generation(), index.replicas());
                let change = ChangeMap { epoch, change };
                if timeout(MAINTENANCE_INTERVAL, self.nodes.change_map(&change)).await.is_err() {
                    return;
                }
            }
        }
    }

    /// Has the database mark as stale those of `indexes` that can never answer again.
    async fn give_up_lost_generations(
        &self,
        epoch: Epoch,
        indexes: &[Index],
        reports: &HashMap<MemberId, NodeReport>,
        losses: &mut LossDetector,
    ) {
        let map = self.nodes.map.get();
        let poll = NodePoll::new(self.incarnation, &map, reports);
        let mut lost = losses.update(indexes, &poll, Instant::now());
        // Our copy of the map may be old, or from nodes that have all been emptied since. Only its
        // leader can say what it lacks, and a change that drops nothing asks for that. Our copy rejects
        // the answer of an only voter that is outnumbered, and then so must we. And a deposed leader
        // may only have missed a drop, so leadership is confirmed afterwards.
        if indexes.iter().any(|index| poll.may_lack(index.generation())) {
            let change = ChangeMap { epoch, change: GenerationChange::Drop(Vec::new()) };
            if let Ok(Ok(map)) = timeout(MAINTENANCE_INTERVAL, self.nodes.change_map(&change)).await
                && map.record.epoch == epoch
                && !self.nodes.map.get().conflicts_with(&map)
                && let Ok(Ok(())) =
                    timeout(MAINTENANCE_INTERVAL, self.database.confirm_leadership()).await
            {
                let generations = indexes.iter().map(Index::generation);
                let missing = generations.filter(|it| !map.routings.contains_key(it));
                lost.extend(missing.map(|it| (it, "the cluster map does not have it".into())));
            }
        }
        // A server that has been deposed must go on refusing writes, and not give up its indexes.
        if self.nodes.map.get().record.epoch != epoch {
            return;
        }
        for (generation, reason) in lost {
            let Some(index) = self.indexes.lock().get(&generation).cloned() else { continue };
            let name = &index.definition().name;
            tracing::error!("generation {generation} of index [{name}] is lost: {reason}");
            self.database.fail_build(generation).await;
            self.database.mark_stale(generation).await;
        }
        // A build must not stop the commits that the serving generation could take.
        for index in indexes {
            if index.streams().iter().filter(|stream| stream.take_blocked_writer()).count() > 0 {
                self.database.fail_build(index.generation()).await;
            }
        }
    }

    /// Has the database rebuild its stale indexes, one at a time.
    async fn rebuild_stale_indexes(&self, epoch: Epoch) {
        let follow = async {
            loop {
                let stale = self.database.indexes_to_rebuild().await;
                self.rebuilds.lock().follow(stale, Instant::now());
                sleep(REBUILD_POLL_INTERVAL).await;
            }
        };
        let rebuild = async {
            loop {
                let Some(name) = self.rebuilds.lock().start_next(Instant::now()) else {
                    sleep(REBUILD_POLL_INTERVAL).await;
                    continue;
                };
                // While the cluster is down, an attempt would only lock the table and delay the next.
                let nothing = ChangeMap { epoch, change: GenerationChange::Drop(Vec::new()) };
                if let Err(error) = self.nodes.change_map(&nothing).await {
                    let mut rebuilds = self.rebuilds.lock();
                    rebuilds.finish(&name, Err(error.reason), Instant::now());
                    rebuilds.reset_delay(&name, Instant::now());
                    continue;
                }
                tracing::info!("rebuilding the stale index [{name}]");
                let outcome = self.database.rebuild(&name).await;
                if let Err(error) = &outcome {
                    tracing::warn!("cannot rebuild index [{name}] yet: {error}");
                }
                self.rebuilds.lock().finish(&name, outcome, Instant::now());
            }
        };
        tokio::join!(follow, rebuild);
    }

    /// Tells each stream how far its shard's replicas have got.
    fn record_replication(&self, map: &ClusterMap, poll: &NodePoll) {
        let serial = |replica: &ReplicaReport| match replica.stream.incarnation == self.incarnation
        {
            true => replica.stream.serial,
            false => Serial(0),
        };
        for stream in self.indexes.lock().values().flat_map(|index| index.streams()) {
            let hosts = map.member_nodes(ReplicaGroup::Shard(stream.shard()));
            let reports = hosts.iter().map(|&node| poll.replica(stream.shard(), node));
            let serials = reports.clone().map(|report| report.map_or(Serial(0), serial));
            stream.record_replication(ReplicationProgress {
                everywhere: serials.min().unwrap_or_default(),
                at_leader: reports.flatten().filter(|it| it.group.leading).map(serial).max(),
            });
        }
    }

    /// Returns the cluster map without the unwanted generations, and those generations.
    fn split_map(&self, map: Arc<ClusterMap>) -> (ClusterMap, Vec<Generation>) {
        let mut map = Arc::unwrap_or_clone(map);
        let wanted = self.indexes.lock();
        let unwanted = map.routings.extract_if(.., |generation, _| {
            self.may_drop(*generation) && !wanted.contains_key(generation)
        });
        let unwanted = unwanted.map(|(generation, _)| generation).collect();
        (map, unwanted)
    }
}

fn random_nonce() -> Result<u64> {
    getrandom::u64().map_err(|error| {
        ErrorKind::Unavailable.because(format!("the system has no random numbers: {error}"))
    })
}

/// The error for a transaction whose build of `index` has ended in [`Database::fail_build`].
pub fn failed_build_error(index: &str) -> Error {
    ErrorKind::Unavailable.because(format!(
        "the build of index [{index}] has failed, because one of its shards stopped taking changes; \
         roll back, and run `snapdex status` to see which nodes are down"
    ))
}
