//! What the log says, and the state that every store builds from it.
//!
//! An entry of the log is a list of [`Operation`]s. Each commit, and each incarnation, takes the
//! next position, which is the same number in the tables and in the feed.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use snapdex_link::{Feed, FeedImage};
use snapdex_mvcc::{Commit, Event, FeedRecord, Incarnation, Position};
use snapdex_rows::{self as rows, Checkpoint, Database, Record, Snapshot};
use tokio::sync::watch;

use crate::token::Token;

/// One change to the replicated state. Writers are named by their ids within the incarnation.
#[derive(Serialize, Deserialize)]
pub enum Operation {
    /// A leader takes over, which ends every writer that has not committed.
    Incarnation,
    /// A piece of a large commit. It does nothing until the rest has come.
    Stage {
        writer: u64,
        piece: Bytes,
    },
    /// The writer gave up after staging some pieces.
    Discard {
        writer: u64,
    },
    /// The commit point.
    Commit {
        writer: u64,
        last_piece: Bytes,
        for_feed: Option<Commit>,
    },
    /// Pins the position at which it is applied.
    Pin {
        token: Token,
        index: String,
        keep_alive: Duration,
    },
    /// Raises a pin's `keep_alive`.
    Prolong {
        token: Token,
        keep_alive: Duration,
    },
    Unpin(Vec<Token>),
    TrimFeed(Position),
    /// Nothing, but whoever waits for it has waited for all before it.
    Barrier,
}

/// A snapshot that is held open on every store.
#[derive(Clone)]
pub struct Pin {
    pub snapshot: Snapshot,
    pub index: String,
    /// The longest that has been asked for. A new leader grants it in full.
    pub keep_alive: Duration,
}

/// The replicated state. One thread changes it, and any may read it.
#[derive(Default)]
pub struct State {
    /// Replaced whole when a peer's checkpoint is installed.
    database: RwLock<Database>,
    pub feed: Feed,
    pub pins: Mutex<BTreeMap<Token, Pin>>,
    incarnation: Mutex<Incarnation>,
    staged: Mutex<BTreeMap<u64, Vec<Bytes>>>,
    applied: watch::Sender<u64>,
}

/// The state after one entry, ready to be written while later ones are applied.
pub struct Frozen {
    tables: Checkpoint,
    rest: Rest,
    pieces: Vec<Bytes>,
}

/// The state as a checkpoint held it.
pub struct Thawed {
    database: Database,
    rest: Rest,
    pieces: Vec<Bytes>,
}

/// A checkpoint's first note. The staged pieces follow it, a note each.
#[derive(Serialize, Deserialize)]
struct Rest {
    log_index: u64,
    incarnation: Incarnation,
    feed: FeedImage,
    pins: Vec<(Token, rows::Position, String, Duration)>,
    writers_of_pieces: Vec<u64>,
}

impl Operation {
    /// About how much room it takes in an entry.
    pub fn size_bytes(&self) -> usize {
        64 + match self {
            Operation::Stage { piece, .. } => piece.len(),
            Operation::Commit { last_piece, .. } => last_piece.len(),
            Operation::Unpin(tokens) => size_of_val(&tokens[..]),
            _ => 0,
        }
    }
}

impl State {
    pub fn database(&self) -> Database {
        self.database.read().clone()
    }

    pub fn incarnation(&self) -> Incarnation {
        *self.incarnation.lock()
    }

    /// The last entry applied.
    pub fn log_index(&self) -> u64 {
        *self.applied.borrow()
    }

    /// Waits until the entry at `log_index` has been applied.
    pub async fn reaches(&self, log_index: u64) {
        let _ = self.applied.subscribe().wait_for(|applied| *applied >= log_index).await;
    }

    /// Applies the next entry of the committed log. Raft's own entries are empty.
    pub fn apply(&self, log_index: u64, entry: &[u8]) -> Result<()> {
        let mut operations: Vec<Operation> = match entry {
            [] => Vec::new(),
            _ => postcard::from_bytes(entry).context("it is not a list of operations")?,
        };
        let database = self.database();
        // The feed goes first, so that it has reached any snapshot that the tables can give.
        self.extend_feed(&mut operations);
        for operation in operations {
            self.perform(&database, operation)?;
        }
        self.applied.send_replace(log_index);
        Ok(())
    }

    fn extend_feed(&self, operations: &mut [Operation]) {
        let (mut position, mut records) = (self.feed.head(), Vec::new());
        for operation in operations {
            let event = match operation {
                Operation::Commit { for_feed, .. } => for_feed.take().map(Event::Commit),
                Operation::Incarnation => {
                    let mut incarnation = self.incarnation.lock();
                    incarnation.0 += 1;
                    Some(Event::Incarnation(*incarnation))
                }
                _ => continue,
            };
            position.0 += 1;
            records.extend(event.map(|event| FeedRecord { position, event }));
        }
        self.feed.append(records, position);
    }

    fn perform(&self, database: &Database, operation: Operation) -> Result<()> {
        match operation {
            Operation::Incarnation => {
                self.staged.lock().clear();
                database.apply(&Record::default())?;
            }
            Operation::Stage { writer, piece } => {
                self.staged.lock().entry(writer).or_default().push(piece);
            }
            Operation::Discard { writer } => _ = self.staged.lock().remove(&writer),
            Operation::Commit { writer, last_piece, .. } => {
                let mut pieces = self.staged.lock().remove(&writer).unwrap_or_default();
                pieces.push(last_piece);
                database.apply(&Record { pieces })?;
            }
            Operation::Pin { token, index, keep_alive } => {
                let pin = Pin::new(database, database.position(), index, keep_alive);
                self.pins.lock().insert(token, pin);
            }
            Operation::Prolong { token, keep_alive } => {
                if let Some(pin) = self.pins.lock().get_mut(&token) {
                    pin.keep_alive = pin.keep_alive.max(keep_alive);
                }
            }
            Operation::Unpin(tokens) => {
                let mut pins = self.pins.lock();
                tokens.iter().for_each(|token| _ = pins.remove(token));
            }
            Operation::TrimFeed(through) => self.feed.trim(through),
            Operation::Barrier => {}
        }
        Ok(())
    }

    /// Fixes the present for a checkpoint. Only the thread that applies entries may call it.
    pub fn freeze(&self) -> Frozen {
        let (staged, pins) = (self.staged.lock(), self.pins.lock());
        let pieces =
            staged.iter().flat_map(|(writer, all)| all.iter().map(|p| (*writer, p.clone())));
        let (writers_of_pieces, pieces) = pieces.unzip();
        let save = |(token, pin): (&Token, &Pin)| {
            (*token, pin.snapshot.position(), pin.index.clone(), pin.keep_alive)
        };
        let rest = Rest {
            log_index: self.log_index(),
            incarnation: self.incarnation(),
            feed: self.feed.image(),
            pins: pins.iter().map(save).collect(),
            writers_of_pieces,
        };
        Frozen { tables: Checkpoint::begin(&self.database()), rest, pieces }
    }

    /// Replaces everything with a checkpoint's contents.
    pub fn restore(&self, Thawed { database, rest, pieces }: Thawed) {
        let mut staged = BTreeMap::<_, Vec<_>>::new();
        for (writer, piece) in rest.writers_of_pieces.into_iter().zip(pieces) {
            staged.entry(writer).or_default().push(piece);
        }
        let pins = rest.pins.into_iter().map(|(token, position, index, keep_alive)| {
            (token, Pin::new(&database, position, index, keep_alive))
        });
        *self.pins.lock() = pins.collect();
        *self.staged.lock() = staged;
        *self.incarnation.lock() = rest.incarnation;
        self.feed.restore(rest.feed);
        let replaced = std::mem::replace(&mut *self.database.write(), database);
        self.applied.send_replace(rest.log_index);
        drop(replaced);
    }
}

impl Pin {
    fn new(database: &Database, at: rows::Position, index: String, keep_alive: Duration) -> Pin {
        let owner = Arc::<str>::from(format!("a pin on [{index}]"));
        Pin { snapshot: database.snapshot_at(at, owner), index, keep_alive }
    }
}

impl Frozen {
    pub fn log_index(&self) -> u64 {
        self.rest.log_index
    }

    pub fn write(mut self, out: &mut impl Write) -> io::Result<()> {
        let rest = postcard::to_stdvec(&self.rest).map_err(io::Error::other)?;
        self.pieces.insert(0, rest.into());
        self.tables.write(&self.pieces, out)
    }
}

impl Thawed {
    pub fn log_index(&self) -> u64 {
        self.rest.log_index
    }

    pub fn read(input: &mut impl Read) -> Result<Thawed> {
        let (database, notes) = Checkpoint::read(input)?;
        let (rest, pieces) = notes.split_first().context("it has tables, and nothing else")?;
        Ok(Thawed { database, rest: postcard::from_bytes(rest)?, pieces: pieces.to_vec() })
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use snapdex_rows::{
        Column, ColumnType, Datum, OnConflict, Schema, Selection, Transaction, View,
    };

    use super::*;

    const ROWS: usize = 2000;

    fn apply(state: &State, operations: Vec<Operation>) {
        state.apply(state.log_index() + 1, &postcard::to_stdvec(&operations).unwrap()).unwrap();
    }

    fn restarted(state: &State) -> State {
        let (mut file, restored) = (Vec::new(), State::default());
        state.freeze().write(&mut file).unwrap();
        restored.restore(Thawed::read(&mut &file[..]).unwrap());
        restored
    }

    /// What stages, and what then commits, a table of a few megabytes.
    fn large_commit(writer: u64) -> (Vec<Operation>, Operation) {
        let columns = vec![Column::new("id", ColumnType::Text)];
        let mut transaction = Transaction::begin(&Database::new(), "a test");
        let fill = async {
            transaction.create_table(Schema { name: "t".into(), columns, key: 0 }).await?;
            let table = transaction.open("t").await?;
            for id in 0..ROWS {
                let row = table.schema().row(vec![Datum::Text(format!("{id:1000}"))])?;
                transaction.insert(&table, row, OnConflict::Fail).await?;
            }
            rows::Result::<()>::Ok(())
        };
        tokio::task::unconstrained(fill).now_or_never().unwrap().unwrap();
        let mut pieces = transaction.record().pieces;
        assert!(pieces.len() > 2);
        let last_piece = pieces.pop().unwrap();
        let stages = pieces.into_iter().map(|piece| Operation::Stage { writer, piece }).collect();
        (stages, Operation::Commit { writer, last_piece, for_feed: None })
    }

    fn count(state: &State, snapshot: &Snapshot) -> usize {
        let table = state.database().table("t").unwrap();
        View::committed(&table, snapshot).rows(Selection::All).count()
    }

    #[test]
    fn a_checkpoint_in_the_midst_of_a_commit_keeps_its_pieces_and_the_pins() {
        let (state, token) = (State::default(), Token::random().unwrap());
        let (stages, commit) = large_commit(1);
        let pin = Operation::Pin { token, index: "t".into(), keep_alive: Duration::ZERO };
        apply(&state, vec![Operation::Incarnation, pin]);
        apply(&state, stages);
        let state = restarted(&state);
        assert!(state.database().table("t").is_none());

        apply(&state, vec![commit]);
        let state = restarted(&state);
        assert_eq!(count(&state, &state.database().snapshot("a test")), ROWS);
        assert_eq!(count(&state, &state.pins.lock()[&token].snapshot), 0);
        assert_eq!((state.feed.head().0, state.database().position().0), (2, 2));
        assert_eq!((state.incarnation(), state.log_index()), (Incarnation(1), 3));
    }

    #[test]
    fn a_new_incarnation_does_not_inherit_the_pieces_of_a_writer_with_the_same_id() {
        let state = State::default();
        apply(&state, large_commit(1).0);
        let commit = Operation::Commit { writer: 1, last_piece: Bytes::new(), for_feed: None };
        apply(&state, vec![Operation::Incarnation, commit]);
        assert!(state.database().table("t").is_none());
    }
}
