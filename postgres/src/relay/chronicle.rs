//! The feed, as a function of the WAL.
//!
//! A writer's note waits until its transaction's own record follows. If that is a commit, the note
//! takes the next position; nothing else ever makes a change visible. Only WAL that is on disk is
//! read, so reading it again after a crash gives the same records the same positions.
//!
//! A checkpoint, in the file `snapdex/feed`, says where to begin.

use std::collections::BTreeMap;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};
use snapdex_link::{Feed, FeedImage, FeedTrim};
use snapdex_mvcc::{
    Commit, FeedEvent, FeedRecord, Generation, Horizon, Incarnation, IncarnationNonce,
    IncarnationStart, Position,
};

use crate::catalogue::Origin;
use crate::note::Note;
use crate::pg::DatabaseId;
use crate::pg::wal::{Lsn, Record, Timeline};
use crate::xid::Xid;

/// All that the WAL has said, apart from the feed's records.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Chronicle {
    pub origin: Origin,
    pub standing: Standing,
    pub incarnation_start: IncarnationStart,
    pub horizon: Horizon,
    pub is_cleanup_off: bool,
    /// The last commit that changed an index.
    pub last_change: Position,
    /// The highest id of any such commit.
    pub highest: Xid,
    /// The generations that have heard of every change since they were made. No other may serve,
    /// whatever the catalogue says: its rows can come back from a copy of the database.
    pub capturing: BTreeMap<Generation, DatabaseId>,
    head: Position,
    undecided: BTreeMap<Xid, Undecided>,
}

/// Whether this server speaks for the cluster. Until it does it has no link, since a link removes
/// from the cluster every index that its database does not have.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    /// It will from its first build on.
    #[default]
    New,
    /// It has lost an earlier feed, and may be a copy. Its first build must be a superuser's.
    Doubtful,
    Adopted,
}

#[derive(Clone, Serialize, Deserialize)]
struct Undecided {
    commit: Commit,
    /// Whether it can outlive its incarnation.
    is_prepared: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Checkpoint {
    pub timeline: Timeline,
    /// Everything before this is in it.
    pub lsn: Lsn,
    pub chronicle: Chronicle,
    pub feed: FeedImage,
}

impl Chronicle {
    /// The beginning of a feed, in which no earlier index can be used.
    ///
    /// The cluster hears only incarnations and positions beyond those that it has had, and the
    /// clock supplies such numbers. If it is wrong, builds are refused; no answer depends on it.
    /// Incarnations can run ahead of the clock's seconds, so `used` is the last that is known.
    pub fn begin(origin: Origin, standing: Standing, used: Incarnation, feed: &Feed) -> Chronicle {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let incarnation = Incarnation(now.as_secs() as u32).max(used);
        let head = Position(now.as_micros() as u64);
        feed.restore(FeedImage::default());
        feed.append([], head);
        feed.trim(FeedTrim { through: head, ..FeedTrim::default() });
        let incarnation_start = IncarnationStart { incarnation, ..IncarnationStart::default() };
        Chronicle {
            origin,
            standing,
            incarnation_start,
            head,
            last_change: head,
            ..Chronicle::default()
        }
    }

    /// The last position.
    pub fn head(&self) -> Position {
        self.head
    }

    /// What the feed will say if `xid` commits.
    pub fn undecided(&self, xid: Xid) -> Option<&Commit> {
        self.undecided.get(&xid).map(|undecided| &undecided.commit)
    }

    /// Takes in the next record. An error means that this feed is over.
    pub fn apply(&mut self, record: Record) -> Result<Option<FeedRecord>, String> {
        let event = match record {
            Record::Note(note) => self.note(note)?,
            Record::Prepared(xid) => {
                self.undecided.entry(xid).and_modify(|it| it.is_prepared = true);
                None
            }
            Record::Committed(xid) => self.commit(xid)?,
            Record::Aborted(xid) => self.undecided.remove(&xid).and(None),
            // Another database can take its name, and even its OID.
            Record::DatabaseDropped(dropped) => {
                self.capturing.retain(|_, database| *database != dropped);
                None
            }
        };
        Ok(event.map(|event| {
            self.head = self.next();
            FeedRecord { position: self.head, event }
        }))
    }

    fn note(&mut self, note: Note) -> Result<Option<FeedEvent>, String> {
        match note {
            Note::IfCommitted(xid, commit) => {
                let is_prepared = self.undecided.remove(&xid).is_some_and(|it| it.is_prepared);
                self.undecided
                    .extend(commit.map(|commit| (xid, Undecided { commit, is_prepared })));
            }
            Note::Incarnation { random } => {
                self.undecided.retain(|_, undecided| undecided.is_prepared);
                self.incarnation_start = IncarnationStart {
                    incarnation: Incarnation(self.incarnation_start.incarnation.0 + 1),
                    nonce: IncarnationNonce { since: self.next(), random },
                    follows: self.incarnation_start.nonce,
                };
                return Ok(Some(FeedEvent::Incarnation(self.incarnation_start)));
            }
            Note::Horizon(horizon) => {
                self.horizon = horizon.clone();
                return Ok(Some(FeedEvent::Horizon(horizon)));
            }
            Note::SetCleanup { automatic } => self.is_cleanup_off = !automatic,
            Note::Adopted => self.standing = Standing::Adopted,
            Note::CaptureStarted(generation, database) => {
                self.capturing.insert(generation, database);
            }
            Note::CaptureStopped(stopped) => self.capturing.retain(|it, _| !stopped.contains(it)),
            Note::StartOver => return Err("snapdex.start_over was called".into()),
        }
        Ok(None)
    }

    fn commit(&mut self, xid: Xid) -> Result<Option<FeedEvent>, String> {
        let Some(Undecided { commit, .. }) = self.undecided.remove(&xid) else { return Ok(None) };
        if commit.writer.incarnation != self.incarnation_start.incarnation {
            return Err(format!("transaction {} was committed behind the relay's back", xid.0));
        }
        (self.last_change, self.highest) = (self.next(), self.highest.max(xid));
        Ok(Some(FeedEvent::Commit(commit)))
    }

    fn next(&self) -> Position {
        Position(self.head.0 + 1)
    }
}

#[cfg(test)]
mod tests {
    use snapdex_mvcc::Writer;

    use super::*;

    fn noted(incarnation: u32, id: u64) -> Record {
        let writer = Writer { incarnation: Incarnation(incarnation), id };
        let commit = Commit { writer, rolled_back: Default::default(), marks: Default::default() };
        Record::Note(Note::IfCommitted(Xid(id), Some(commit)))
    }

    /// The writers in the feed.
    fn commits(records: impl IntoIterator<Item = Record>) -> Result<Vec<String>, String> {
        let mut chronicle = Chronicle::default();
        let mut writers = Vec::new();
        for record in [restart()].into_iter().chain(records) {
            if let Some(FeedRecord { event: FeedEvent::Commit(commit), .. }) =
                chronicle.apply(record)?
            {
                writers.push(commit.writer.to_string());
            }
        }
        Ok(writers)
    }

    fn restart() -> Record {
        Record::Note(Note::Incarnation { random: 0 })
    }

    #[test]
    fn a_feed_that_is_begun_at_once_repeats_no_incarnation_of_the_last() {
        let begin = |used| Chronicle::begin(Origin(1), Standing::New, used, &Feed::default());
        let mut old = begin(Incarnation(0));
        (0..1000).for_each(|_| drop(old.apply(restart()).unwrap()));
        let mut new = begin(old.incarnation_start.incarnation);
        new.apply(restart()).unwrap();
        assert!(new.incarnation_start.incarnation > old.incarnation_start.incarnation);
    }

    #[test]
    fn a_note_counts_only_if_its_own_transaction_commits() {
        let [a, b, c, d] = [7, 8, 9, 10].map(|id| Record::Committed(Xid(id)));
        let records = [
            noted(1, 7),
            noted(1, 8),
            noted(1, 9),
            noted(1, 10),
            b,
            a,
            Record::Aborted(Xid(9)),
            c,
            restart(),
            d,
        ];
        assert_eq!(commits(records).unwrap(), ["1.8", "1.7"]);
    }

    #[test]
    fn a_prepared_transaction_must_be_sent_again_after_a_restart() {
        let prepared = || [noted(1, 7), Record::Prepared(Xid(7)), restart()].into_iter();
        let committed = || Record::Committed(Xid(7));
        assert_eq!(commits(prepared().chain([noted(2, 7), committed()])).unwrap(), ["2.7"]);
        assert!(commits(prepared().chain([committed()])).is_err());
        assert!(commits(prepared().chain([noted(2, 7), restart(), committed()])).is_err());
    }
}
