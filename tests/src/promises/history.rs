//! The history of a run: what the clients sent and received, and when. It is plain data, so it can be
//! saved, and falsified to test the checker.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::extra_search::ExtraSearchAtSnapshot;
use super::random_search::RandomSearch;
use super::table::{Row, RowEdit, RowPartition};

/// Microseconds since the run began, on the one monotonic clock that all clients share.
pub type Micros = u64;

/// A transaction's number, which it writes into the heads of its lanes. The set-up is 0.
pub type TransactionNumber = u64;

/// Stands for the score of a hit that has none.
pub const NO_SCORE: f64 = -1.0;

/// An interval of time.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TimeSpan {
    /// Its start. For a request, this was read before it was sent.
    pub from: Micros,
    /// Its end. For a request, this was read after the reply came.
    pub until: Micros,
}

/// One whole run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RunHistory {
    /// Every transaction that set out to write.
    pub transactions: Vec<Transaction>,
    /// Every search, and every summary read by plain SQL.
    pub reads: Vec<RecordedRead>,
    /// The life of each token, of either kind, by its number.
    pub tokens: BTreeMap<u64, TokenLifetime>,
    /// Errors in reply to anything but a read.
    pub errors: Vec<(Micros, RequestKind, RequestError)>,
    /// When every shard, or the database, certainly had no majority.
    pub outages: Vec<TimeSpan>,
    /// For each outage in which only a lagging node and one with an old disk could meet, by its start:
    /// when both were certainly missing commits. The shards that had none then may go on.
    #[serde(default)]
    pub lags: BTreeMap<Micros, TimeSpan>,
    /// When the index may have been missing, because it was being built again.
    pub rebuilds: Vec<TimeSpan>,
    /// Each time that a new index may have taken over from the old, which leaves no gap.
    pub takeovers: Vec<Takeover>,
    /// Each time that the index may have got another mapping, in order, and whether it then maps `note`.
    /// At first it does not.
    #[serde(default)]
    pub mappings: Vec<(TimeSpan, bool)>,
    /// When the cluster was recovering from a restore or a reload, which may end any pin or token.
    #[serde(default)]
    pub recoveries: Vec<TimeSpan>,
    /// Each time that the database was taken back, in order. Each begins a history, and the first is 0.
    #[serde(default)]
    pub restores: Vec<Restore>,
    /// The history of each transaction and snapshot, by its number, that a session began on a database
    /// which already had a successor.
    #[serde(default)]
    pub deposed: BTreeMap<u64, usize>,
    /// For each history that a promotion ended, the most commits that the status said were lost.
    #[serde(default)]
    pub reported_losses: BTreeMap<usize, u64>,
    /// What was asked of copies of the database.
    #[serde(default)]
    pub copy_requests: Vec<CopyRequest>,
    /// When most stores may have been short of disk space.
    pub shortages: Vec<TimeSpan>,
    /// When `snapdex cleanup` ran and succeeded, in order.
    pub cleanups: Vec<TimeSpan>,
    /// What was done to the cluster.
    pub faults: Vec<FaultEvent>,
    /// Each change in what ailed a process, in order. Every process has at least one.
    pub conditions: Vec<(Micros, String, ProcessFaultState)>,
    /// The most searches that the nodes, at any one time, said they had answered from cached counts.
    pub cache_hits: u64,
    /// The fewest such that make the run mean what it should.
    pub cache_hits_due: u64,
    /// The fewest answers to extra searches that do.
    #[serde(default)]
    pub extra_searches_due: usize,
    /// The fewest answers to reports that do.
    #[serde(default)]
    pub reports_due: usize,
    /// How many fresh searches were answered by a node that was cut off from the database.
    #[serde(default)]
    pub relayed_answers: usize,
    /// How many statements were sent without waiting for their replies.
    #[serde(default)]
    pub pipelined_statements: usize,
    /// Whatever the cluster failed to do in time: to make progress, to turn green, to verify.
    pub failures: Vec<String>,
    /// The database's rows when all was over.
    pub last_rows: Vec<Row>,
    /// What more there is to know if the database was PostgreSQL.
    #[serde(default)]
    pub postgres: Option<PostgresEvents>,
}

/// A rebuild of the index in place.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Takeover {
    /// The new index had certainly been filled by then, so a later snapshot is not older than the rebuild.
    pub built: Micros,
    /// It took over at some moment within this.
    pub commit: TimeSpan,
    /// Whether its mapping is not the old one's.
    pub changes_mapping: bool,
}

/// A restore of the database, a failover, or a reload of the whole cluster.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Restore {
    /// When the backup was made. A reload has none, and goes back to the set-up.
    pub backup: Option<TimeSpan>,
    /// A moment at which the old database had stopped, and the new one had not started. In a failover, it
    /// is when clients began to turn to the new one.
    pub at: Micros,
    /// Whether the old database may have run on.
    #[serde(default)]
    pub is_failover: bool,
    /// When the successor was last seen in recovery, if the harness only noticed its promotion. The nodes
    /// may have turned to it at any moment since.
    #[serde(default)]
    pub promoted_after: Option<Micros>,
}

/// A statement that was sent to a copy of the database.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CopyRequest {
    /// When it ended.
    pub at: Micros,
    /// How it begins.
    pub statement: String,
    /// Whether such a copy may do it.
    pub is_allowed: bool,
    /// Whether it said that it had.
    pub has_succeeded: bool,
}

/// What happens only with PostgreSQL.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PostgresEvents {
    /// Whether it has a connector in place of the extension, so that no commit waits for the cluster.
    #[serde(default)]
    pub has_connector: bool,
    /// Each time that the relay was made to end, alone or with the server.
    pub restarts: Vec<RelayRestart>,
    /// The relay's pid, each time that the cluster had recovered.
    pub relays: Vec<(Micros, i32)>,
    /// When the server's disk may have been full or failing.
    pub bad_disks: Vec<TimeSpan>,
    /// When `VACUUM` ran and succeeded, in order.
    pub vacuums: Vec<TimeSpan>,
    /// When a commit was certainly in the log, and certainly not yet visible.
    pub stalls: BTreeMap<TransactionNumber, TimeSpan>,
    /// When each `PREPARE TRANSACTION` was acknowledged.
    pub prepared: BTreeMap<TransactionNumber, Micros>,
    /// The transactions that had `synchronous_commit` off.
    pub unsynced: BTreeSet<TransactionNumber>,
    /// Those whose commit failed to serialise after its WAL record was written, which follows the shards' acknowledgement.
    pub failed_late: BTreeSet<TransactionNumber>,
    /// How many backends were killed, ended or paused in the middle of a commit.
    pub commits_struck: usize,
}

/// The end of one relay, and the start of the next.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RelayRestart {
    /// Nothing had been done to the old one before this.
    pub began: Micros,
    /// It had certainly gone by then.
    pub gone: Micros,
    /// A new one certainly served by then.
    pub back: Micros,
}

/// One fault, or one part of a fault that has several.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FaultEvent {
    /// When it began.
    pub at: Micros,
    /// The same in UTC, to find it in the logs.
    pub clock: String,
    /// Its kind.
    pub fault: String,
    /// Whom it struck, and how, for people to read.
    pub details: String,
}

/// What was last done to a process. It is only drawn, and never judged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ProcessFaultState {
    /// Nothing ails it.
    Sound,
    /// It is not running.
    Down,
    /// It is frozen.
    Paused,
    /// Some of what it sends is held back, late or lost.
    BadNetwork,
    /// Its disk is low, full, failing or damaged.
    BadDisk,
}

/// One attempt to write.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Transaction {
    /// Its number.
    pub stamp: TransactionNumber,
    /// The number of the session that it ran in.
    pub session: u64,
    /// When its first statement was about to be sent.
    pub began: Micros,
    /// The lanes that it locked, and the stamp that it found in the head of each.
    pub parents: BTreeMap<RowPartition, TransactionNumber>,
    /// What it then did, as far as the database confirmed.
    pub steps: Vec<TransactionStep>,
    /// When it was committed, rolled back or abandoned.
    pub end: TimeSpan,
    /// What its client knows of the result.
    pub outcome: TransactionOutcome,
}

/// A statement within a transaction.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum TransactionStep {
    /// A change, and how many rows the database said that it touched.
    Edit(RowEdit, u64),
    /// A new savepoint.
    Savepoint,
    /// Back to the latest savepoint, which stays.
    RollBack,
    /// The latest savepoint is forgotten.
    Release,
}

/// How a transaction ended, for its client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TransactionOutcome {
    /// Its commit was acknowledged.
    Acknowledged,
    /// It was rolled back, or got an error that means it did not commit.
    Aborted,
    /// Its connection was cut before any `COMMIT` was sent.
    Died,
    /// `COMMIT` was sent, and no answer came, or 08007 did.
    Unknown,
}

/// A snapshot, as far as a client can know it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Snapshot {
    /// Reads with the same number must agree on what others have committed.
    pub number: u64,
    /// It was taken at some moment within this.
    pub taken: TimeSpan,
    /// The transaction whose own writes it includes, and how many of its steps.
    pub own: Option<(TransactionNumber, usize)>,
}

/// One question and its answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecordedRead {
    /// Who was asked, and how.
    pub via: ReadChannel,
    /// What it should be answered at.
    pub snapshot: Snapshot,
    /// The number of the token that it named, if any.
    pub token: Option<u64>,
    /// What it asked.
    pub question: ReadQuery,
    /// The lane whose hits it asked for.
    pub lane: RowPartition,
    /// When it was asked and answered.
    pub span: TimeSpan,
    /// What came back.
    pub reply: Result<ReadAnswer, RequestError>,
    /// What else it asked at the same snapshot and within the same span, and what came of that.
    #[serde(default)]
    pub extra_search: Option<(ExtraSearchAtSnapshot, Result<HitsPage, RequestError>)>,
    /// The same for a report.
    #[serde(default)]
    pub report: Option<(RandomSearch, Result<RandomSearchAnswer, RequestError>)>,
}

/// The answer to a random search.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RandomSearchAnswer {
    /// Its total and its hits.
    pub page: HitsPage,
    /// Its aggregations, as JSON.
    pub aggregations: String,
}

/// The things to ask. Each sums, lane by lane, the rows that it matches, and the heads match.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadQuery {
    /// Every row, with the hits in order of amount.
    Sorted,
    /// The rows with any of some words, with the hits in order of score.
    Ranked,
    /// Only the heads, by their keys. Where the key picks the shard, most shards need not be visited.
    Heads,
}

impl ReadQuery {
    /// The words that it scores.
    pub fn words(self) -> &'static [&'static str] {
        match self {
            ReadQuery::Sorted => &["red"],
            ReadQuery::Ranked => &["red", "wool", "hat"],
            ReadQuery::Heads => &[],
        }
    }
}

/// How a read is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadChannel {
    /// `_search` or `_msearch` on this node, counted from 0.
    Http(usize),
    /// `snapdex.search`.
    Search,
    /// A plain `SELECT`, which does not use the index.
    Select,
}

/// The answer to a read.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReadAnswer {
    /// The sums of each lane.
    pub lanes: BTreeMap<RowPartition, PartitionChecksum>,
    /// What only a search has.
    pub page: Option<HitsPage>,
}

/// A summary of a lane's rows. Amounts are random, so their sum is a checksum.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartitionChecksum {
    /// The stamp in its head.
    pub head: TransactionNumber,
    /// How many rows it has.
    pub rows: u64,
    /// The sum of their keys.
    pub ids: u64,
    /// The sum of their amounts.
    pub amounts: u64,
}

/// The hits of one lane, and a facet of all of them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HitsPage {
    /// `hits.total`.
    pub total: u64,
    /// The first rows, and their scores.
    pub hits: Vec<(Row, f64)>,
    /// How many of them have a `note`, which tells the mapping of the index that gave them.
    #[serde(default)]
    pub notes: usize,
    /// The commonest zones, and their counts.
    pub zones: Vec<(String, u64)>,
    /// `sum_other_doc_count` of the zones.
    pub other_zones: u64,
}

/// The failure of a request: an error, a timeout or a malformed reply.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RequestError {
    /// An HTTP status, and a body in the documented shape.
    Http(u16, String),
    /// A SQLSTATE and its message.
    Sql(String, String),
    /// The connection failed, or the client stopped waiting.
    Silence,
    /// Something that has no documented shape.
    Malformed(String),
}

/// The kinds of request other than reads, which differ in the errors that they may get.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RequestKind {
    /// Opening a session.
    Connect,
    /// A statement that commits nothing.
    Statement,
    /// A statement that commits.
    Commit,
    /// Making or releasing a pin.
    Pin,
}

/// What is known of when a token was open.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TokenLifetime {
    /// The transaction that made it. A pin has none.
    pub maker: Option<TransactionNumber>,
    /// As far as its client was told, it was open until then.
    pub open_until: Micros,
    /// It was certainly closed from then on.
    pub closed_from: Option<Micros>,
}

impl TimeSpan {
    /// Whether `moment` is inside it.
    pub fn contains(&self, moment: Micros) -> bool {
        self.from < moment && moment < self.until
    }
}

impl Takeover {
    /// One with the same mapping, of which nothing is known but that it happened within `span`.
    pub fn within(span: TimeSpan) -> Takeover {
        Takeover { built: span.until, commit: span, changes_mapping: false }
    }
}

impl PostgresEvents {
    /// Whether a relay was certainly ended between two moments.
    pub fn has_restarted_between(&self, from: Micros, until: Micros) -> bool {
        self.restarts.iter().any(|it| from < it.began && it.gone < until)
    }
}

impl RequestError {
    /// Whether this is the error with that SQLSTATE.
    pub fn is(&self, sqlstate: &str) -> bool {
        matches!(self, RequestError::Sql(code, _) if code == sqlstate)
    }

    /// Whether it says that the index is not there, or not for this snapshot.
    pub fn is_no_index(&self) -> bool {
        matches!(self, RequestError::Http(404, why) if why.starts_with("index_not_found_exception"))
            || self.is("42P01")
    }

    /// Whether it says that the token or the index is not there.
    pub fn is_not_found(&self) -> bool {
        matches!(self, RequestError::Http(404, _)) || self.is("72000") || self.is("42P01")
    }
}

impl RunHistory {
    /// Whether the database was a PostgreSQL with a connector.
    pub fn has_connector(&self) -> bool {
        self.postgres.as_ref().is_some_and(|it| it.has_connector)
    }

    /// The number of the history that the database was in at `moment`.
    pub fn history_at(&self, moment: Micros) -> usize {
        self.restores.partition_point(|restore| restore.at < moment)
    }

    /// The number of the latest history that the nodes may have been following at `moment`.
    pub fn latest_history_of_nodes_at(&self, moment: Micros) -> usize {
        self.restores.partition_point(|it| it.promoted_after.unwrap_or(it.at) < moment)
    }

    /// The number of the history that `transaction` ran in.
    pub fn home_of(&self, transaction: &Transaction) -> usize {
        let deposed = self.deposed.get(&transaction.stamp).copied();
        deposed.unwrap_or_else(|| self.history_at(transaction.began))
    }

    /// Whether `moment` is within a failover, when a node may be following either database.
    pub fn is_failing_over(&self, moment: Micros) -> bool {
        let Some(last) = self.history_at(moment).checked_sub(1).map(|it| self.restores[it]) else {
            return false;
        };
        last.is_failover
            && !self.recoveries.iter().any(|it| it.contains(last.at) && it.until < moment)
    }

    /// Whether the index maps `note` after the last change of its mapping.
    pub fn maps_note(&self) -> bool {
        self.mappings.last().is_some_and(|(_, maps_note)| *maps_note)
    }

    /// Whether `read` named a pin.
    pub fn is_pinned(&self, read: &RecordedRead) -> bool {
        read.token.and_then(|token| self.tokens.get(&token)).is_some_and(|it| it.maker.is_none())
    }

    /// The outage, if any, that should have kept `transaction` from being durable by `at`.
    pub fn outage_around(&self, transaction: &Transaction, at: Micros) -> Option<&TimeSpan> {
        // Every transaction changes the heads of its lanes, so two in one lane have a shard in common.
        // One that began before the lag may have sent that change in time, so it does not count.
        let follows_a_commit_in = |lag: &TimeSpan| {
            self.transactions.iter().any(|missed| {
                missed.outcome == TransactionOutcome::Acknowledged
                    && lag.from <= missed.began
                    && missed.end.until <= lag.until
                    && missed.parents.keys().any(|lane| transaction.parents.contains_key(lane))
            })
        };
        let mut around =
            self.outages.iter().filter(|it| it.from < transaction.began && at < it.until);
        around.find(|it| self.lags.get(&it.from).is_none_or(follows_a_commit_in))
    }

    /// The reads that were answered.
    pub fn answers(&self) -> impl Iterator<Item = (&RecordedRead, &ReadAnswer)> {
        self.reads.iter().filter_map(|read| Some((read, read.reply.as_ref().ok()?)))
    }
}
