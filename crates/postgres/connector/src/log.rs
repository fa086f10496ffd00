//! The connector's durable state, which is the table `snapdex.log` in the database itself.
//!
//! So a connector keeps nothing of value on its own disk, and the state goes wherever the tables go:
//! to a standby, and back in time with a restore. Only the session that holds the connector's lock
//! writes it. Nothing is told to the nodes or to the slot before it has been committed here.
//!
//! Each entry also emits a message, its *echo*. With a failover slot, that is decoded only once the
//! standbys have the entry. So the slot, the horizon and the map's floor all stay behind the last echo.
//!
//! No entry can say that it has been decoded itself, yet `pg_upgrade` refuses a slot that is behind any
//! commit. So once the last entry's echo has come, the slot goes on, to a position that is [`Lsn::at_rest`].

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use snapdex_link::{CommitFeed, CommitFeedImage, FeedTrim};
use snapdex_mvcc::{
    FeedCursor, FeedEvent, FeedRecord, Horizon, Incarnation, IncarnationNonce, IncarnationStart,
    Position, Writer,
};
use snapdex_protocol::record::Floor;
use snapdex_relay::wal_history::WalHistory;
use snapdex_relay::xid::{PgSnapshot, Xid};
use tokio_postgres::Statement;

use crate::catalogue::TableId;
use crate::definition::Definition;
use crate::generations::{BuiltGeneration, Capture};
use crate::login::Session;
use crate::replication::Lsn;

/// The first byte of every entry.
const FORMAT: u8 = 8;
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(10);
const DAMAGED: &str =
    "snapdex.log is damaged, or of a later release; TRUNCATE it to have every index rebuilt";

/// Entries have consecutive numbers, so any before a gap are trimmed ones that a dump has put back.
const ENTRIES: &str = "
    SELECT *, substring(entry FROM length(entry) - 3) = xidsend(xmin) FROM snapdex.log WHERE sequence >= (
        SELECT max(sequence) FROM snapdex.log it WHERE NOT EXISTS (SELECT FROM snapdex.log WHERE sequence = it.sequence - 1))
    ORDER BY sequence";

/// An entry ends with its transaction's id, which tells it from a copy that a dump has put back.
const APPEND: &str = "
    WITH entry AS (INSERT INTO snapdex.log VALUES ($1, $2, $3 || xidsend(pg_current_xact_id()::xid), $4))
    SELECT pg_logical_emit_message(true, $5, $6::bytea)";

/// The log, and the entry that is being made.
pub struct Log {
    pub session: Session,
    pub state: LogState,
    /// The prefix of this session's echoes. It is random, since any role can emit messages.
    pub echo_prefix: String,
    /// The last entry that has a checkpoint. None from there on may be deleted.
    pub last_checkpoint: u64,
    /// Whether the last entry that was read is no copy. Later entries may be missing after a copy.
    pub is_original: bool,
    sequence: u64,
    append: Statement,
    entry: Entry,
    /// These are committed with the entry.
    accepted: Vec<(TableId, Arc<Capture>, Definition)>,
    next_checkpoint: Instant,
}

/// What the entries add up to, apart from the feed's records. A checkpoint is a copy of it.
#[derive(Default, Serialize, Deserialize)]
pub struct LogState {
    /// Every commit that ends at or before this has been logged. There is none while there is no slot.
    pub decoded: Option<Lsn>,
    /// The system identifier and the timeline of the server that was last followed.
    pub server: (i64, u32),
    pub head: Position,
    /// The last commit that changed an indexed table.
    pub last_change: Position,
    pub incarnation_start: IncarnationStart,
    pub horizon: Horizon,
    pub is_cleanup_off: bool,
    /// The highest id of any such commit that is known to be visible.
    pub highest_visible: Xid,
    /// The other commits. One can wait for a standby for longer than its incarnation lasts.
    pub unseen_commits: BTreeMap<Xid, (Writer, Position)>,
    pub serving: BTreeMap<TableId, BuiltGeneration>,
    /// Its positions are the entries' sequence numbers.
    history: WalHistory,
}

#[derive(Default, Serialize, Deserialize)]
struct Entry {
    after: FeedCursor,
    decoded: Option<Lsn>,
    /// Every commit that changed an indexed table has a position, even if no generation heard of it.
    commits: Vec<(Xid, Position)>,
    records: Vec<FeedRecord>,
    /// The last entry whose echo had come.
    echoed: Option<Floor>,
}

/// What an entry's echo says of the log up to that entry.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Echo {
    pub floor: Floor,
    pub decoded: Lsn,
    pub head: Position,
}

/// Which floors the log contains.
#[derive(Clone)]
pub struct LogHistory(Arc<WalHistory>, pub u64);

impl LogHistory {
    pub fn contains(&self, floor: Floor) -> bool {
        self.0.contains(floor, self.1)
    }
}

impl Log {
    /// Reads the log through a session that holds the lock, and refills `feed` from it.
    pub async fn open(session: Session, feed: &CommitFeed) -> Result<Log> {
        // A feed that replaces a lost one does not reuse its positions.
        let now = Position(SystemTime::UNIX_EPOCH.elapsed()?.as_micros() as u64);
        let mut log = Log {
            append: session.prepare(APPEND).await?,
            session,
            state: LogState { head: now, last_change: now, ..LogState::default() },
            echo_prefix: format!("snapdex {:x}", rand::random::<u128>()),
            last_checkpoint: 0,
            is_original: false,
            sequence: 0,
            entry: Entry::default(),
            accepted: Vec::new(),
            next_checkpoint: Instant::now(),
        };
        let begin_feed = |FeedCursor { position, nonce }| {
            feed.restore(CommitFeedImage::default(), nonce);
            feed.append([], position);
            feed.trim(FeedTrim { through: position, ..FeedTrim::default() });
        };
        begin_feed(log.state.end());
        let mut rows = std::pin::pin!(log.session.query_raw(ENTRIES, [0; 0]).await?);
        while let Some(row) = rows.try_next().await? {
            let [sequence, head] = [0, 1].map(|column| row.get::<_, i64>(column) as u64);
            let entry = Entry::decode(row.get(2))?;
            if log.sequence == 0 {
                begin_feed(entry.after);
            }
            ensure!(feed.end() == entry.after, DAMAGED);
            log.sequence = sequence;
            log.is_original = row.get(4);
            log.state.head = Position(head);
            log.state.apply(&entry);
            if let Some(checkpoint) = row.get(3) {
                log.state = postcard::from_bytes(checkpoint).context(DAMAGED)?;
                log.last_checkpoint = sequence;
            }
            feed.append(entry.records, log.state.head);
        }
        ensure!(feed.end() == log.state.end(), DAMAGED);
        log.entry.after = log.state.end();
        Ok(log)
    }

    pub fn history(&self) -> LogHistory {
        LogHistory(Arc::new(self.state.history.clone()), self.sequence)
    }

    pub fn sequence(&self) -> u64 {
        self.sequence
    }

    /// Has the next entry begin a run under a new nonce, and returns its place.
    pub fn push_nonce(&mut self) -> Floor {
        let floor = Floor { position: self.sequence + 1, nonce: rand::random() };
        self.state.history.record_start(self.sequence);
        self.state.history.record_nonce(floor.nonce, floor.position);
        self.require_checkpoint();
        floor
    }

    /// After a promotion its position is a fork's, so that replicas undo whatever the log has lost.
    pub fn push_incarnation(&mut self, incarnation: Incarnation, is_promoted: bool) {
        let previous = self.state.incarnation_start;
        let since = Position(self.state.head.0 + 1);
        let nonce = IncarnationNonce { since, random: rand::random() };
        let start = IncarnationStart { incarnation, nonce, follows: previous.nonce };
        if is_promoted {
            self.state.head.0 = start.promotion_position(previous.incarnation).0 - 1;
        }
        self.state.incarnation_start = start;
        self.push_event(Some(FeedEvent::Incarnation(start)));
        self.push_nonce();
    }

    /// Takes the next position, with a record if there is an `event`.
    pub fn push_event(&mut self, event: Option<FeedEvent>) -> Position {
        self.state.head.0 += 1;
        let position = self.state.head;
        self.entry.records.extend(event.map(|event| FeedRecord { position, event }));
        position
    }

    pub fn push_commit(&mut self, xid: Xid, event: Option<FeedEvent>) {
        let position = self.push_event(event);
        self.entry.commits.push((xid, position));
    }

    /// Has a generation serve its table, and returns the one that it replaces.
    pub fn push_generation(
        &mut self,
        table: TableId,
        built: BuiltGeneration,
        definition: Definition,
    ) -> Option<BuiltGeneration> {
        self.accepted.push((table, built.capture.clone(), definition));
        self.require_checkpoint();
        self.state.serving.insert(table, built)
    }

    /// Call it after any change to `state` but that of `decoded`.
    pub fn require_checkpoint(&mut self) {
        self.next_checkpoint = Instant::now();
    }

    /// Whether there is something that must be written before the log can be relied on, or a
    /// checkpoint is due.
    pub fn is_dirty(&self) -> bool {
        self.state.head > self.entry.after.position || self.next_checkpoint <= Instant::now()
    }

    /// Commits the entry, appends its records to `feed`, and returns its commits. After an error or a
    /// cancellation its outcome is unknown, and the log must be opened again.
    pub async fn write(
        &mut self,
        feed: &CommitFeed,
        echoed: Option<Floor>,
    ) -> Result<Vec<(Xid, Position)>> {
        let Log { state, .. } = self;
        let next = Entry { after: state.end(), ..Entry::default() };
        let entry = std::mem::replace(&mut self.entry, next);
        let entry = Entry { decoded: state.decoded, echoed, ..entry };
        self.sequence += 1;
        state.apply(&entry);
        state.history.record_change(self.sequence);
        let is_due = self.next_checkpoint <= Instant::now();
        let checkpoint = is_due.then(|| postcard::to_stdvec(state)).transpose()?;
        let echo = Echo {
            floor: state.history.floor().expect("a session's first entry has a nonce"),
            decoded: state.decoded.unwrap_or_default(),
            head: state.head,
        };
        let [sequence, head] = [self.sequence, state.head.0].map(|number| number as i64);
        let bytes = postcard::to_stdvec(&(FORMAT, &entry))?;
        let echo = postcard::to_stdvec(&echo)?;
        let prefix = &self.echo_prefix;
        let session = &self.session;
        let accepted = std::mem::take(&mut self.accepted);
        if !accepted.is_empty() {
            session.batch_execute("BEGIN").await?;
        }
        session
            .execute(&self.append, &[&sequence, &head, &bytes, &checkpoint, prefix, &echo])
            .await
            .context("cannot write to snapdex.log")?;
        if !accepted.is_empty() {
            for (table, capture, definition) in accepted {
                definition.accept(session, table, &capture).await?;
            }
            session.batch_execute("COMMIT").await?;
        }
        if is_due {
            self.last_checkpoint = self.sequence;
            self.next_checkpoint = Instant::now() + CHECKPOINT_INTERVAL;
        }
        feed.append(entry.records, state.head);
        Ok(entry.commits)
    }
}

/// The floor of a connector that waits for the lock.
pub async fn last_echoed(session: &Session) -> Result<Option<Floor>> {
    let last = "SELECT entry FROM snapdex.log ORDER BY sequence DESC LIMIT 1";
    let Some(row) = session.query_opt(last, &[]).await? else { return Ok(None) };
    Ok(Entry::decode(row.get(0))?.echoed)
}

/// Deletes the entries before `checkpoint` that have no record after `through`.
pub async fn trim(session: &Session, checkpoint: u64, through: Position) -> Result<()> {
    let delete = "DELETE FROM snapdex.log WHERE sequence < $1 AND head <= $2";
    session.execute(delete, &[&(checkpoint as i64), &(through.0 as i64)]).await?;
    Ok(())
}

impl Entry {
    fn decode(bytes: &[u8]) -> Result<Entry> {
        postcard::from_bytes(bytes.strip_prefix(&[FORMAT]).context(DAMAGED)?).context(DAMAGED)
    }
}

impl LogState {
    fn end(&self) -> FeedCursor {
        FeedCursor { position: self.head, nonce: self.incarnation_start.nonce }
    }

    fn apply(&mut self, entry: &Entry) {
        self.decoded = entry.decoded;
        for &(xid, position) in &entry.commits {
            let writer = Writer { incarnation: self.incarnation_start.incarnation, id: xid.0 };
            self.unseen_commits.insert(xid, (writer, position));
            self.last_change = position;
        }
        for record in &entry.records {
            if let FeedEvent::Horizon(horizon) = &record.event {
                self.horizon = horizon.clone();
            }
        }
    }

    /// Records that the commits which `latest` includes are visible.
    pub fn record_visible(&mut self, latest: &PgSnapshot) {
        let visible = self.unseen_commits.extract_if(.., |&xid, _| latest.includes(xid));
        self.highest_visible = visible.map(|(xid, _)| xid).fold(self.highest_visible, Xid::max);
    }
}
