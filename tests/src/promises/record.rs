//! What the clients sent and got back, and when. It is plain data, so it can be kept and doctored.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::aside::Aside;
use super::report::Report;
use super::table::{Edit, Lane, Row};

/// Microseconds since the run began, on the one monotonic clock that all clients share.
pub type Micros = u64;

/// A transaction's number, which it writes into the heads of its lanes. The set-up is 0.
pub type Stamp = u64;

/// Stands for the score of a hit that has none.
pub const NO_SCORE: f64 = -1.0;

/// A stretch of time.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Span {
    /// Its start. For a request, this was read before it was sent.
    pub from: Micros,
    /// Its end. For a request, this was read after the reply came.
    pub until: Micros,
}

/// One whole run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Record {
    /// Every transaction that set out to write.
    pub transactions: Vec<Transaction>,
    /// Every search, and every summary read by plain SQL.
    pub reads: Vec<Read>,
    /// The life of each token, of either kind, by its number.
    pub tokens: BTreeMap<u64, Token>,
    /// Errors in reply to anything but a read.
    pub errors: Vec<(Micros, Request, Refusal)>,
    /// When every shard, or the database, certainly had no majority.
    pub outages: Vec<Span>,
    /// When the index may have been missing, because it was being built again.
    pub rebuilds: Vec<Span>,
    /// When a new index may have been taking over from the old, which leaves no gap.
    pub takeovers: Vec<Span>,
    /// When most stores may have been short of disk space.
    pub shortages: Vec<Span>,
    /// When `snapdex cleanup` ran and succeeded, in order.
    pub cleanups: Vec<Span>,
    /// What was done to the cluster.
    pub faults: Vec<Blow>,
    /// Each change in what ailed a process, in order. Every process has at least one.
    pub conditions: Vec<(Micros, String, Condition)>,
    /// The most searches that the nodes, at any one time, said they had answered from kept counts.
    pub cache_hits: u64,
    /// The fewest such that make the run mean what it should.
    pub cache_hits_due: u64,
    /// The fewest answers to asides that do.
    #[serde(default)]
    pub asides_due: usize,
    /// The fewest answers to reports that do.
    #[serde(default)]
    pub reports_due: usize,
    /// Whatever the cluster failed to do in time: to make progress, to turn green, to verify.
    pub failures: Vec<String>,
    /// The database's rows when all was over.
    pub last_rows: Vec<Row>,
    /// What more there is to know if the database was PostgreSQL.
    #[serde(default)]
    pub postgres: Option<Postgres>,
}

/// What happens only with PostgreSQL.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Postgres {
    /// Each time that the relay was made to end, alone or with the server.
    pub restarts: Vec<Restart>,
    /// The relay's pid, each time that the cluster had recovered.
    pub relays: Vec<(Micros, i32)>,
    /// When the server's disk may have been full or failing.
    pub bad_disks: Vec<Span>,
    /// When `VACUUM` ran and succeeded, in order.
    pub vacuums: Vec<Span>,
    /// When a commit was certainly in the log, and certainly not yet visible.
    pub stalls: BTreeMap<Stamp, Span>,
    /// When each `PREPARE TRANSACTION` was acknowledged.
    pub prepared: BTreeMap<Stamp, Micros>,
    /// The transactions that had `synchronous_commit` off.
    pub unsynced: BTreeSet<Stamp>,
    /// Those whose commit failed to serialise after its note was logged, which follows the shards' word.
    pub failed_late: BTreeSet<Stamp>,
    /// How many backends were killed, ended or paused in the middle of a commit.
    pub commits_struck: usize,
}

/// The end of one relay, and the start of the next.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Restart {
    /// Nothing had been done to the old one before this.
    pub began: Micros,
    /// It had certainly gone by then.
    pub gone: Micros,
    /// A new one certainly served by then.
    pub back: Micros,
}

/// One fault, or one part of a fault that has several.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Blow {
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
pub enum Condition {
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
    pub stamp: Stamp,
    /// The number of the session that it ran in.
    pub session: u64,
    /// When its first statement was about to be sent.
    pub began: Micros,
    /// The lanes that it locked, and the stamp that it found in the head of each.
    pub parents: BTreeMap<Lane, Stamp>,
    /// What it then did, as far as the database confirmed.
    pub steps: Vec<Step>,
    /// When it was committed, rolled back or abandoned.
    pub end: Span,
    /// What its client knows of the result.
    pub outcome: Outcome,
}

/// A statement within a transaction.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Step {
    /// A change, and how many rows the database said that it touched.
    Edit(Edit, u64),
    /// A new savepoint.
    Savepoint,
    /// Back to the latest savepoint, which stays.
    RollBack,
    /// The latest savepoint is forgotten.
    Release,
}

/// How a transaction ended, for its client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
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
    pub taken: Span,
    /// The transaction whose own writes it includes, and how many of its steps.
    pub own: Option<(Stamp, usize)>,
}

/// One question and its answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Read {
    /// Who was asked, and how.
    pub via: Via,
    /// What it should be answered at.
    pub snapshot: Snapshot,
    /// The number of the token that it named, if any.
    pub token: Option<u64>,
    /// What it asked.
    pub question: Question,
    /// The lane whose hits it asked for.
    pub lane: Lane,
    /// When it was asked and answered.
    pub span: Span,
    /// What came back.
    pub reply: Result<Answer, Refusal>,
    /// What else it asked at the same snapshot and within the same span, and what came of that.
    #[serde(default)]
    pub aside: Option<(Aside, Result<Page, Refusal>)>,
    /// The same for a report.
    #[serde(default)]
    pub report: Option<(Report, Result<ReportAnswer, Refusal>)>,
}

/// What a report was told.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportAnswer {
    /// Its total and its hits.
    pub page: Page,
    /// Its aggregations, as JSON.
    pub aggregations: String,
}

/// The things to ask. Each sums, lane by lane, the rows that it matches, and the heads match.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Question {
    /// Every row, with the hits in order of amount.
    Sorted,
    /// The rows with any of some words, with the hits in order of score.
    Ranked,
    /// Only the heads, by their keys. Where the key picks the shard, most shards need not be visited.
    Heads,
}

impl Question {
    /// The words that it scores.
    pub fn words(self) -> &'static [&'static str] {
        match self {
            Question::Sorted => &["red"],
            Question::Ranked => &["red", "wool", "hat"],
            Question::Heads => &[],
        }
    }
}

/// The ways to ask.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Via {
    /// `_search` or `_msearch` on this node, counted from 0.
    Http(usize),
    /// `snapdex.search`.
    Search,
    /// A plain `SELECT`, which does not use the index.
    Select,
}

/// What a read was told.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Answer {
    /// The sums of each lane.
    pub lanes: BTreeMap<Lane, Sums>,
    /// What only a search has.
    pub page: Option<Page>,
}

/// A lane's rows, boiled down. Amounts are random, so their sum is a checksum.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sums {
    /// The stamp in its head.
    pub head: Stamp,
    /// How many rows it has.
    pub rows: u64,
    /// The sum of their keys.
    pub ids: u64,
    /// The sum of their amounts.
    pub amounts: u64,
}

/// The hits of one lane, and a facet of all of them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Page {
    /// `hits.total`.
    pub total: u64,
    /// The first rows, and their scores.
    pub hits: Vec<(Row, f64)>,
    /// The commonest zones, and their counts.
    pub zones: Vec<(String, u64)>,
    /// `sum_other_doc_count` of the zones.
    pub other_zones: u64,
}

/// Any reply but an answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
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
pub enum Request {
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
pub struct Token {
    /// The transaction that made it. A pin has none.
    pub maker: Option<Stamp>,
    /// As far as its client was told, it was open until then.
    pub open_until: Micros,
    /// It was certainly closed from then on.
    pub closed_from: Option<Micros>,
}

impl Span {
    /// Whether `moment` is inside it.
    pub fn contains(&self, moment: Micros) -> bool {
        self.from < moment && moment < self.until
    }
}

impl Refusal {
    /// Whether this is the error with that SQLSTATE.
    pub fn is(&self, sqlstate: &str) -> bool {
        matches!(self, Refusal::Sql(code, _) if code == sqlstate)
    }

    /// Whether it says that the token or the index is not there.
    pub fn is_not_found(&self) -> bool {
        matches!(self, Refusal::Http(404, _)) || self.is("72000") || self.is("42P01")
    }
}

impl Record {
    /// Whether `read` named a pin.
    pub fn is_pinned(&self, read: &Read) -> bool {
        read.token.and_then(|token| self.tokens.get(&token)).is_some_and(|it| it.maker.is_none())
    }

    /// The reads that were answered.
    pub fn answers(&self) -> impl Iterator<Item = (&Read, &Answer)> {
        self.reads.iter().filter_map(|read| Some((read, read.reply.as_ref().ok()?)))
    }
}
