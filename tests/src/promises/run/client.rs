//! What all clients share, and the requests that any of them can make and record.

use std::collections::VecDeque;
use std::io::{self, Seek};
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use super::raw_pg_client::{RawPgClient, Reply};
use super::{RunPlan, read_query};
use crate::promises::extra_search::ExtraSearchAtSnapshot;
use crate::promises::history::{
    Micros, PostgresEvents, ReadAnswer, ReadChannel, ReadQuery, RecordedRead, RelayRestart,
    RequestError, RequestKind, RunHistory, Snapshot, TimeSpan,
};
use crate::promises::random_search::RandomSearch;
use crate::promises::table::{LANES, RowPartition};
use crate::{Cluster, Http, Process, binary, wait_for};

const TOKENS_OFFERED: usize = 8;
/// The chance that a read with an extra search also has a report.
const REPORT_CHANCE: f64 = 0.25;
/// A relay that starts again more often than this in one run is not excused.
const MAX_INCARNATION_RESTARTS: usize = 50;

/// The state of a run.
pub struct SharedRunState<'a> {
    pub cluster: &'a Cluster,
    pub plan: &'a RunPlan,
    /// The node that is switched off and out of the roster, if there is one.
    spare: Mutex<Option<String>>,
    /// Set once the index exists. Until then, clients only write.
    pub indexed: AtomicBool,
    pub stopping: AtomicBool,
    /// While set, clients begin nothing new.
    pub resting: AtomicBool,
    /// Set while the index may be missing, so that nothing makes a commit wait for PostgreSQL's disk.
    pub unindexed: AtomicBool,
    /// Set while the table is being made again. Clients are then kept out of the database.
    pub reloading: AtomicBool,
    /// While set, writers prepare their transactions and leave them so.
    pub doubting: AtomicBool,
    /// The latest tokens of transactions, for others to use while they end and afterwards.
    offered: Mutex<VecDeque<HeldToken>>,
    /// How often the relay had started again for a higher incarnation, and when that was looked up.
    incarnation_restarts: Mutex<(usize, Micros)>,
    record: Mutex<RunHistory>,
    numbers: AtomicU64,
    start: Instant,
}

/// A token in a client's hands.
#[derive(Clone)]
pub struct HeldToken {
    pub number: u64,
    pub text: String,
    pub snapshot: Snapshot,
}

/// One thread's connections and random number generator.
pub struct Client<'a> {
    pub shared: &'a SharedRunState<'a>,
    pub rng: StdRng,
    pub nodes: Vec<Http>,
    pub session: Option<RawPgClient>,
    /// Tells the latest session from every other.
    pub session_number: u64,
    /// The history of the database that gave the latest session.
    session_history: usize,
    /// The stores that it keeps to after a failover, if it does not follow one.
    own_stores: Option<Vec<&'a Process>>,
    time_limit: Duration,
}

impl<'a> SharedRunState<'a> {
    pub fn new(cluster: &'a Cluster, plan: &'a RunPlan, spare: Option<String>) -> Self {
        let record = RunHistory {
            postgres: plan.postgres.then(|| PostgresEvents {
                has_connector: plan.is_managed(),
                ..PostgresEvents::default()
            }),
            ..RunHistory::default()
        };
        SharedRunState {
            cluster,
            plan,
            spare: Mutex::new(spare),
            indexed: false.into(),
            stopping: false.into(),
            resting: false.into(),
            unindexed: true.into(),
            reloading: false.into(),
            doubting: false.into(),
            offered: Mutex::default(),
            incarnation_restarts: Mutex::default(),
            record: Mutex::new(record),
            numbers: AtomicU64::new(1),
            start: Instant::now(),
        }
    }

    pub fn spare(&self) -> MutexGuard<'_, Option<String>> {
        self.spare.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// The nodes but the spare, each with its number.
    pub fn serving(&self) -> Vec<(usize, &'a Process)> {
        let nodes = self.cluster.nodes().into_iter().enumerate();
        let spare = self.spare().clone();
        nodes.filter(|(_, node)| Some(&node.name) != spare.as_ref()).collect()
    }

    /// Those, and the stores that are the database now.
    pub fn members(&self) -> Vec<&'a Process> {
        let nodes = self.serving().into_iter().map(|(_, node)| node);
        self.cluster.stores().into_iter().chain(self.cluster.connector()).chain(nodes).collect()
    }

    /// How many failovers there have been, and the stores that are the database now.
    fn database(&self) -> (usize, Vec<&'a Process>) {
        let record = self.record();
        (record.restores.iter().filter(|it| it.is_failover).count(), self.cluster.stores())
    }

    /// Waits until each serving node says that health is green, with no move under way or due.
    pub fn wait_for_green(&self) -> anyhow::Result<()> {
        self.serving().into_iter().try_for_each(|(number, node)| {
            wait_for("green health", || {
                let path = "/_cluster/health?wait_for_no_relocating_shards=true&timeout=1s";
                let health = self.cluster.http(number).get(path)?.json()?;
                let green = health["status"] == "green" && health["timed_out"] == false;
                ensure!(green, "{} says {health}", node.name);
                Ok(())
            })
        })
    }

    /// Runs `snapdex ARGUMENTS`, and returns what it printed if it failed. A broken cluster can keep
    /// a command waiting for ever, so one that exceeds the time limit is ended, and recorded.
    pub fn command(&self, arguments: &[&str]) -> anyhow::Result<()> {
        let mut printed = tempfile::tempfile()?;
        let mut command = Command::new(binary());
        command.args(arguments);
        if self.plan.needs_sites() {
            // The cluster's folder has only the first site's addresses.
            let nodes = self.serving().into_iter().map(|(_, node)| node.address.as_str());
            let stores = self.cluster.stores().into_iter().map(|store| store.address.as_str());
            command.args(["--http", &Vec::from_iter(nodes).join(",")]);
            command.args(["--sql", &Vec::from_iter(stores).join(",")]);
            command.arg("--secret-file").arg(self.cluster.secret_file());
        } else {
            command.arg("--dir").arg(self.cluster.dir());
        }
        let mut child =
            command.stdout(printed.try_clone()?).stderr(printed.try_clone()?).spawn()?;
        let what = format!("`snapdex {}` to end", arguments.join(" "));
        let ended = wait_for(&what, || child.try_wait()?.context("it is still running"));
        let status = ended.inspect_err(|failure| {
            _ = child.kill().and_then(|()| child.wait());
            self.record().failures.push(format!("at {}: {failure:#}", self.now()));
        })?;
        printed.rewind()?;
        ensure!(status.success(), "{}", io::read_to_string(printed)?);
        Ok(())
    }

    /// Notes how many searches the nodes have answered from cached counts since they started.
    pub fn note_cache_hits(&self) {
        let hits_of = |node: usize| -> anyhow::Result<u64> {
            let metrics = self.cluster.http(node).get("/metrics")?.text;
            let line = metrics.lines().find(|it| it.starts_with("snapdex_cache_hits_total"));
            Ok(line.and_then(|line| line.rsplit(' ').next()).context("no such metric")?.parse()?)
        };
        let hits: u64 = self.serving().into_iter().flat_map(|(node, _)| hits_of(node)).sum();
        let mut record = self.record();
        record.cache_hits = record.cache_hits.max(hits);
    }

    /// Records each time that the relay has started again to take an incarnation above the nodes', and
    /// returns how often it has. After a restore it may do so whenever it meets a node that knows one.
    pub fn note_incarnation_restarts(&self) -> anyhow::Result<usize> {
        let mut known = self.incarnation_restarts.lock().unwrap_or_else(PoisonError::into_inner);
        let (noted, last_look) = *known;
        let look = self.now();
        let mut logged = noted;
        if self.plan.postgres && !self.record().restores.is_empty() {
            let log = self.cluster.log(&self.cluster.stores()[0].name)?;
            let restarts = log.matches("the Snapdex relay starts again, above incarnation");
            logged = restarts.take(MAX_INCARNATION_RESTARTS).count();
        }
        if logged > noted {
            let restart = RelayRestart { began: last_look, gone: self.now(), back: Micros::MAX };
            self.postgres(|it| it.restarts.push(restart));
        }
        *known = (logged, look);
        Ok(logged)
    }

    pub fn now(&self) -> Micros {
        self.start.elapsed().as_micros() as Micros
    }

    pub fn since(&self, from: Micros) -> TimeSpan {
        TimeSpan { from, until: self.now() }
    }

    /// A number for a session, a transaction, a snapshot or a token, which nothing else has.
    pub fn number(&self) -> u64 {
        self.numbers.fetch_add(1, Ordering::Relaxed)
    }

    /// A snapshot that was taken between `from` and now.
    pub fn snapshot_since(&self, from: Micros) -> Snapshot {
        Snapshot { number: self.number(), taken: self.since(from), own: None }
    }

    pub fn record(&self) -> MutexGuard<'_, RunHistory> {
        self.record.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Reads or adds to what is recorded of PostgreSQL, if that is the database.
    pub fn postgres<T>(&self, note: impl FnOnce(&mut PostgresEvents) -> T) -> Option<T> {
        self.record().postgres.as_mut().map(note)
    }

    /// Records a request for a snapshot or at one, which is judged as a read is.
    pub fn note_read(
        &self,
        via: ReadChannel,
        from: Micros,
        snapshot: Snapshot,
        token: Option<u64>,
        reply: Result<ReadAnswer, RequestError>,
    ) {
        let question = ReadQuery::Sorted;
        let span = self.since(from);
        self.record().reads.push(RecordedRead {
            via,
            snapshot,
            token,
            question,
            lane: 0,
            span,
            reply,
            extra_search: None,
            report: None,
        });
    }

    pub fn offered(&self) -> MutexGuard<'_, VecDeque<HeldToken>> {
        self.offered.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn offer(&self, token: HeldToken) {
        let mut offered = self.offered();
        offered.push_front(token);
        offered.truncate(TOKENS_OFFERED);
    }

    pub fn note_error(&self, request: RequestKind, refusal: &RequestError) {
        if *refusal != RequestError::Silence && !refusal.is("57P03") {
            self.record().errors.push((self.now(), request, refusal.clone()));
        }
    }
}

impl<'a> Client<'a> {
    /// A client that gives up on a session after `time_limit` without a reply.
    pub fn new(shared: &'a SharedRunState<'a>, seed: u64, time_limit: Duration) -> Self {
        let nodes = (0..shared.cluster.nodes().len()).map(|at| shared.cluster.http(at)).collect();
        Client {
            shared,
            rng: StdRng::seed_from_u64(seed),
            nodes,
            session: None,
            session_number: 0,
            session_history: 0,
            own_stores: None,
            time_limit,
        }
    }

    pub fn any_node(&mut self) -> usize {
        self.shared.serving().choose(&mut self.rng).map_or(0, |(node, _)| *node)
    }

    /// Idles for up to `most_ms`, as a client does between requests.
    pub fn think(&mut self, most_ms: u64) {
        thread::sleep(Duration::from_micros(self.rng.random_range(0..=most_ms * 1000)));
    }

    /// Has it keep to the present database, even when that has a successor.
    pub fn stay_with_this_database(&mut self) {
        let (history, stores) = self.shared.database();
        self.session_history = history;
        self.own_stores = Some(stores);
    }

    /// Records where the transaction or snapshot with this number is from, if that database has a successor.
    pub fn note_if_deposed(&self, number: u64) {
        if !self.is_with_the_live_database() {
            self.shared.record().deposed.insert(number, self.session_history);
        }
    }

    /// Whether the database that gave its session has no successor.
    pub fn is_with_the_live_database(&self) -> bool {
        self.session_history == self.shared.database().0
    }

    /// Makes sure of a session, with whichever store gives one, and says whether there is one.
    pub fn connect(&mut self) -> bool {
        let (history, live) = self.shared.database();
        if self.own_stores.is_none() && self.session_history != history {
            self.session = None;
            self.session_history = history;
        }
        let mut stores = self.own_stores.clone().unwrap_or(live);
        let first = self.rng.random_range(0..stores.len());
        stores.rotate_left(first);
        self.session = self.session.take().or_else(|| {
            self.session_number = self.shared.number();
            stores.iter().find_map(|store| {
                let session = RawPgClient::connect(&store.address, self.time_limit);
                let session =
                    session.inspect_err(|it| self.shared.note_error(RequestKind::Connect, it));
                let mut session = session.ok()?;
                // Patroni may have made it a standby, which a client that asks for a primary would leave.
                if self.shared.plan.has_patroni() {
                    session.send("SHOW in_hot_standby").ok()?;
                    (session.receive().ok()?.rows == [["off"]]).then_some(())?;
                }
                Some(session).filter(|_| !self.shared.reloading.load(Ordering::SeqCst))
            })
        });
        if self.session.is_none() {
            self.think(100);
        }
        self.session.is_some()
    }

    /// Runs statements. A session that falls silent is dropped, and not replaced unasked.
    pub fn try_sql(&mut self, statements: &str) -> Result<Reply, RequestError> {
        let session = self.session.as_mut().ok_or(RequestError::Silence)?;
        let reply = session.send(statements).and_then(|()| match session.receive_queued() {
            Ok(()) => session.receive(),
            // The error is an earlier statement's, and the client does not stay for this one's reply.
            Err(refusal) => {
                self.shared.note_error(RequestKind::Statement, &refusal);
                Err(RequestError::Silence)
            }
        });
        if matches!(reply, Err(RequestError::Silence | RequestError::Malformed(_))) {
            self.session = None;
        }
        reply
    }

    /// Runs statements, and records any error.
    pub fn sql(&mut self, request: RequestKind, statements: &str) -> Result<Reply, RequestError> {
        self.try_sql(statements).inspect_err(|refusal| self.shared.note_error(request, refusal))
    }

    /// Asks the question and records the reply. `snapshot` says, given the time of asking, what it
    /// should have been answered at.
    pub fn read(
        &mut self,
        via: ReadChannel,
        token: Option<&HeldToken>,
        snapshot: impl FnOnce(Micros) -> Snapshot,
    ) -> Result<ReadAnswer, RequestError> {
        let lane = self.rng.random_range(0..LANES);
        let ranked = via != ReadChannel::Select && self.shared.plan.is_wide() && self.rng.random();
        let question = if ranked { ReadQuery::Ranked } else { ReadQuery::Sorted };
        self.ask(question, lane, via, token, snapshot)
    }

    /// Asks for the heads alone, at a fresh snapshot, and with no other search beside it.
    pub fn read_heads(&mut self, via: ReadChannel) {
        let shared = self.shared;
        let lane = self.rng.random_range(0..LANES);
        _ = self.ask(ReadQuery::Heads, lane, via, None, |from| shared.snapshot_since(from));
    }

    fn ask(
        &mut self,
        question: ReadQuery,
        lane: RowPartition,
        via: ReadChannel,
        token: Option<&HeldToken>,
        snapshot: impl FnOnce(Micros) -> Snapshot,
    ) -> Result<ReadAnswer, RequestError> {
        let search = read_query::search(question, lane);
        let from = self.shared.now();
        // Two requests share a snapshot only by a token, and two calls by being in one statement.
        let shares =
            (via == ReadChannel::Search || token.is_some()) && question != ReadQuery::Heads;
        let extra_search = (shares && self.shared.plan.is_varied())
            .then(|| ExtraSearchAtSnapshot::draw(&mut self.rng));
        let reports = shares && self.shared.plan.has_reports();
        let report = reports && self.rng.random_bool(REPORT_CHANCE);
        let report = report.then(|| RandomSearch::draw(&mut self.rng));
        let others = [
            extra_search.map(|extra_search| extra_search.body()),
            report.as_ref().map(RandomSearch::body),
        ];
        let searches = std::iter::once(search).chain(others.into_iter().flatten());
        let responses = match via {
            ReadChannel::Http(node) => searches.map(|it| self.ask_node(node, it, token)).collect(),
            ReadChannel::Search => self.ask_store(&Vec::from_iter(searches)),
            ReadChannel::Select => Vec::new(),
        };
        let mut responses = responses.into_iter();
        let reply = match responses.next() {
            Some(response) => response.and_then(|it| read_query::searched(&it)),
            None => self.try_sql(read_query::SELECT).and_then(|it| read_query::selected(&it)),
        };
        let extra_search = extra_search.zip(responses.next().map(|it| read_query::paged(&it?)));
        let report = report.zip(responses.next().map(|it| read_query::reported(&it?)));
        let span = self.shared.since(from);
        let snapshot = snapshot(from);
        if !matches!(via, ReadChannel::Http(_)) {
            self.note_if_deposed(snapshot.number);
        }
        let token = token.map(|token| token.number);
        let read = RecordedRead {
            via,
            snapshot,
            token,
            question,
            lane,
            span,
            reply: reply.clone(),
            extra_search,
            report,
        };
        self.shared.record().reads.push(read);
        reply
    }

    pub fn read_fresh(&mut self, via: ReadChannel) -> Result<ReadAnswer, RequestError> {
        let shared = self.shared;
        self.read(via, None, |from| shared.snapshot_since(from))
    }

    pub fn read_token(
        &mut self,
        node: usize,
        token: &HeldToken,
    ) -> Result<ReadAnswer, RequestError> {
        self.read(ReadChannel::Http(node), Some(token), |_| token.snapshot)
    }

    /// A response for each search. They are in one statement, so a refusal is of them all.
    fn ask_store(&mut self, searches: &[Value]) -> Vec<Result<Value, RequestError>> {
        let calls = searches.iter().map(|search| format!("snapdex.search('items', '{search}')"));
        match self.try_sql(&format!("SELECT {}", Vec::from_iter(calls).join(", "))) {
            Ok(reply) => {
                let cell = |at| reply.rows.first()?.get(at).and_then(|it: &String| it.parse().ok());
                (0..searches.len()).map(|at| Ok(cell(at).unwrap_or(Value::Null))).collect()
            }
            Err(refusal) => vec![Err(refusal); searches.len()],
        }
    }

    fn ask_node(
        &mut self,
        node: usize,
        mut search: Value,
        at: Option<&HeldToken>,
    ) -> Result<Value, RequestError> {
        let node = &self.nodes[node];
        if let Some(token) = at {
            search["pit"] = json!({"id": token.text});
        }
        if self.rng.random_bool(0.9) {
            let path = "/items/_search?timeout=2s";
            return read_query::body(node.post(path, &search.to_string()));
        }
        search["timeout"] = "2s".into();
        let lines = format!("{}\n{search}\n", json!({"index": "items"}));
        let response = &read_query::body(node.post("/_msearch", &lines))?["responses"][0];
        match response["status"].as_u64() {
            Some(status @ 201..) => Err(read_query::error(status as u16, response)),
            _ => Ok(response.clone()),
        }
    }
}
