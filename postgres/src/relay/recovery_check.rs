//! Checking, after a crash recovery, that no indexed table is newer than the WAL.
//!
//! To PostgreSQL, a plain copy of a running server looks like a crash. But a table's file can then
//! have changes that were made after the end of the copy's WAL, and no index has those. Each such
//! change has left its page with an LSN beyond the end of the recovery.
//!
//! Writes go on during the check, and leave such pages too. So a thread reads the tables' files and
//! collects the *late* pages, and the main thread then holds them against the WAL that has been
//! written since. A record for that page must end at its LSN, and each transaction that began after
//! the recovery must have logged as many changes to it as the page names it for. A table that fails
//! has its index rebuilt, and the build refuses it for as long as its rows could still change.
//!
//! Two traces remain where no LSN is late. A page whose LSN a new write has replaced has no image in
//! that write's record. After a promotion, so has a page that was changed since the last checkpoint, but
//! the recovery has overwritten that with an image. Where a sound page may otherwise lack one, both fail.
//! And a transaction that the crash ended may be called committed, by `pg_xact` or
//! by a hint bit.
//!
//! The check reads files and not shared buffers, so it takes no lock and evicts nothing. It skips
//! the large files that [`FileTimes`] vouches for.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, BufReader, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::{self, Receiver};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use snapdex_mvcc::Generation;
use snapdex_protocol::state_file;
use tokio::runtime::Handle;

use super::feed_log::DurableFeedLog;
use crate::catalogue::IndexDescriptor;
use crate::file_times::FileTimes;
use crate::pg::heap_page::{HeapPage, PAGE_BYTES, PAGES_PER_FILE, PageChanges};
use crate::pg::shared_memory::RelaySharedCounters;
use crate::pg::unfinished_writers::{UnfinishedWriters, is_marked_committed};
use crate::pg::wal::{self, Lsn};
use crate::pg::{self, Database, LoggedChange, ReplicationSlot, TableFile, transaction, worker};
use crate::single_user_recovery::SingleUserRecovery;
use crate::xid::Xid;

/// It exists from the first relay after a recovery until the check is over.
const FILE: &str = "snapdex/unchecked";
const MAX_WAITING_WAL_BYTES: u64 = 1 << 30;
const READ_BYTES: usize = 1 << 20;

/// A check that is due or under way.
pub struct RecoveryCheck {
    recovery: Recovery,
    /// The pages that the recovery is known to have made from the WAL alone.
    overwritten: BTreeMap<TableFile, BTreeSet<u32>>,
    reading: Option<Receiver<Vec<CheckedTable>>>,
}

/// The earliest recovery that has not been checked. Its check covers any later ones.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Recovery {
    end: Lsn,
    /// No earlier than the first id that was handed out afterwards.
    next_xid: Xid,
    /// The last time that was logged before that end, since 1970.
    time: Option<Duration>,
    unfinished: UnfinishedWriters,
    /// One of those that `pg_xact` calls committed.
    unlogged_commit: Option<Xid>,
}

struct CheckedTable {
    name: String,
    generation: Generation,
    file: TableFile,
    /// Or why the table has failed.
    findings: Result<Findings, String>,
    /// The pages that the recovery has overwritten, or that have been changed since.
    changed: BTreeSet<u32>,
}

/// What a table's files have that must be accounted for.
#[derive(Default)]
struct Findings {
    /// By their numbers.
    late_pages: BTreeMap<u32, LatePage>,
    /// The unfinished writers that a hint bit calls committed.
    hinted: BTreeSet<Xid>,
}

/// A page whose LSN is beyond the end of the recovery.
struct LatePage {
    changes: PageChanges,
    has_logged_lsn: bool,
    /// How many versions each transaction has made or ended on it, up to that LSN.
    logged: BTreeMap<Xid, u32>,
}

impl RecoveryCheck {
    /// The check that this relay must make, if any. It has read the WAL, and written nothing yet.
    pub fn due(
        shared: &RelaySharedCounters,
        log: &mut DurableFeedLog,
    ) -> io::Result<Option<RecoveryCheck>> {
        let mut recovery = match state_file::read(Path::new(FILE)) {
            // The WAL cannot account for any page then, so every index is rebuilt.
            Err(error) if error.kind() == io::ErrorKind::InvalidData => Some(Recovery::default()),
            read => read?,
        };
        let own = wal::recovery_end().filter(|_| !shared.has_noted_recovery.load(SeqCst));
        let own = own.map(|end| (end, transaction::next_xid()));
        let earlier = SingleUserRecovery::read().map(|it| (it.end, it.next_xid));
        if recovery.is_none()
            && let Some((end, next_xid)) = earlier.or(own)
        {
            let time = log.last_heartbeat.filter(|(at, _)| *at <= end).map(|(_, time)| time);
            let noted = recovery.insert(Recovery {
                end,
                next_xid,
                time,
                unlogged_commit: unlogged_commit(log),
                unfinished: log.unfinished().clone(),
            });
            state_file::write(Path::new(FILE), noted)?;
        }
        SingleUserRecovery::forget();
        shared.has_noted_recovery.store(true, SeqCst);
        Ok(recovery.map(|recovery| RecoveryCheck {
            overwritten: overwritten_pages(Lsn(shared.standby_redo.load(SeqCst)), recovery.end),
            recovery,
            reading: None,
        }))
    }

    /// Spares a standby the check at its promotion. Call it once its WAL has caught up with its files.
    pub fn waive(shared: &RelaySharedCounters) {
        if !shared.has_noted_recovery.swap(true, SeqCst) {
            _ = fs::remove_file(FILE);
            SingleUserRecovery::forget();
        }
    }

    /// Whether the slot should keep the WAL that it needs. Without that it can only cost rebuilds,
    /// so neither a relay that waits long for the epoch nor a long check may fill the disk or lose the
    /// slot.
    pub fn keeps_wal(&self) -> bool {
        let usual = if self.has_begun() { u64::MAX } else { MAX_WAITING_WAL_BYTES };
        let limit = ReplicationSlot::max_kept_bytes().map_or(usual, |most| usual.min(most / 2));
        wal::end().0.saturating_sub(self.recovery.end.0) < limit
    }

    pub fn has_begun(&self) -> bool {
        self.reading.is_some()
    }

    /// Begins to read the tables of these indexes.
    pub fn begin<'a>(
        &mut self,
        indexes: impl Iterator<Item = (&'a Database, &'a IndexDescriptor)>,
        runtime: &Handle,
    ) {
        let Recovery { end, next_xid, time, .. } = self.recovery;
        let recovery = self.recovery.clone();
        let times = FileTimes::before_recovery();
        // A later build has checked its table itself.
        let earlier = indexes.filter(|(_, index)| index.builder < next_xid || end == Lsn(0));
        let describe = |(database, index): (&'a Database, &'a IndexDescriptor)| {
            let files = index.storages().map(|storage| TableFile::of(database, storage));
            files.map(|file| (index.definition.name.clone(), index.generation, file, file.path()))
        };
        let tables: Vec<_> = earlier.flat_map(describe).collect();
        let (done, reading) = mpsc::channel();
        self.reading = Some(reading);
        let overwritten = std::mem::take(&mut self.overwritten);
        let read = move |(name, generation, file, path): (_, _, _, PathBuf)| {
            let is_spared = |path: &Path| time.is_some_and(|time| times.is_spared(path, time));
            let findings = match recovery.unlogged_commit {
                Some(Xid(xid)) => Err(format!("only pg_xact has the commit of transaction {xid}")),
                None => examine(&path, &recovery, is_spared)
                    .map_err(|it| format!("it cannot be read: {it}")),
            };
            let changed = overwritten.get(&file).cloned().unwrap_or_default();
            CheckedTable { name, generation, file, findings, changed }
        };
        let read_all = move || done.send(tables.into_iter().map(read).collect());
        // A thread that this one started would take PostgreSQL's signals.
        runtime.spawn(async { tokio::task::spawn_blocking(read_all).await.map(drop) });
    }

    /// The generations whose tables have failed, once all have been read. Call it in a transaction,
    /// and then [`RecoveryCheck::finish`].
    pub fn failures(&self, slot: &ReplicationSlot) -> Option<Vec<Generation>> {
        let mut tables = self.reading.as_ref()?.try_recv().ok()?;
        let mut first_xid = self.recovery.next_xid;
        // Without that WAL no late page is accounted for. A page is written only after its records.
        if !tables.is_empty() && slot.keeps(self.recovery.end) {
            let read = LoggedChange::read_all(self.recovery.end, |change| {
                first_xid = change.xid.map_or(first_xid, |xid| xid.min(first_xid));
                tables.iter_mut().for_each(|table| table.credit(&change));
            });
            read.unwrap_or_else(|problem| pgrx::warning!("{problem}"));
        }
        let failure = |table: CheckedTable| {
            let problem = table.check(first_xid).err()?;
            pgrx::warning!(
                "the Snapdex index [{}] will be rebuilt, because its table may be newer than the \
                 WAL, as in a plain copy of a running server: {problem}",
                table.name
            );
            Some(table.generation)
        };
        Some(tables.into_iter().filter_map(failure).collect())
    }

    /// Call it once the failures are in the WAL. If this is lost, the check is only made again.
    pub fn finish(self) {
        _ = fs::remove_file(FILE).and_then(|()| File::open("snapdex")?.sync_all());
    }
}

impl CheckedTable {
    fn credit(&mut self, change: &LoggedChange) {
        let Ok(Findings { late_pages, .. }) = &mut self.findings else { return };
        let unlogged = change.without_image.iter().filter(|(file, _)| *file == self.file);
        for (_, number) in unlogged.filter(|(_, it)| !self.changed.contains(it)) {
            // If the file had the page's former LSN when we read it, that has been checked.
            if change.logs_images || late_pages.contains_key(number) {
                let had = if change.logs_images { "had" } else { "may have had" };
                self.findings = Err(format!("page {number} {had} a change that the WAL lacks"));
                return;
            }
        }
        for (_, number) in change.pages.iter().filter(|(file, _)| *file == self.file) {
            self.changed.insert(*number);
            let Some(page) = late_pages.get_mut(number) else { continue };
            page.has_logged_lsn |= change.end == page.changes.lsn;
            if let Some(xid) = change.xid.filter(|_| change.end <= page.changes.lsn) {
                *page.logged.entry(xid).or_default() += change.versions;
            }
        }
    }

    /// Fails unless the WAL accounts for every late page. Ids from `first_xid` on were handed out
    /// after the recovery.
    fn check(&self, first_xid: Xid) -> Result<(), String> {
        let near = transaction::next_xid();
        let Findings { late_pages, hinted } = self.findings.as_ref()?;
        if let Some(Xid(xid)) = hinted.iter().find(|&&xid| !is_marked_committed(xid)) {
            return Err(format!("only a hint bit has the commit of transaction {xid}"));
        }
        for (number, page) in late_pages {
            if !page.has_logged_lsn {
                return Err(format!(
                    "page {number} has an LSN at which the WAL has no change to it"
                ));
            }
            let mut xids = page.changes.xids.clone();
            for &multixact in &page.changes.multixacts {
                let unknown = || format!("page {number} names the unknown multixact {multixact}");
                xids.extend(pg::updaters(multixact).ok_or_else(unknown)?);
            }
            xids.sort_unstable();
            for uses in xids.chunk_by(u32::eq) {
                let xid = near.nearest(uses[0]);
                let logged = page.logged.get(&xid).copied().unwrap_or(0);
                if xid >= first_xid && uses.len() > logged as usize {
                    return Err(format!(
                        "page {number} has a change by transaction {} that the WAL lacks",
                        uses[0]
                    ));
                }
            }
        }
        Ok(())
    }
}

/// The pages that a replay from `start` to `end` overwrites. If that WAL is gone there are fewer,
/// which can only cost a rebuild.
fn overwritten_pages(start: Lsn, end: Lsn) -> BTreeMap<TableFile, BTreeSet<u32>> {
    let mut pages = BTreeMap::<_, BTreeSet<_>>::new();
    if Lsn(0) < start && start < end {
        let read = LoggedChange::read_all(start, |change| {
            for &(file, number) in change.overwritten.iter().filter(|_| change.end <= end) {
                pages.entry(file).or_default().insert(number);
            }
        });
        read.unwrap_or_else(|problem| pgrx::log!("{problem}"));
    }
    pages
}

/// A transaction that `pg_xact` calls committed, although the WAL has no such record.
fn unlogged_commit(log: &mut DurableFeedLog) -> Option<Xid> {
    let mut marked = log.unfinished().0.clone();
    worker::in_transaction(|| marked.retain(|&xid| is_marked_committed(xid)));
    // Other tables are being written, and an asynchronous commit is marked before it is flushed.
    log.flush_and_read();
    marked.intersection(&log.unfinished().0).next().copied()
}

/// Reads the files of the table whose first file is `first`.
fn examine(
    first: &Path,
    recovery: &Recovery,
    is_spared: impl Fn(&Path) -> bool,
) -> io::Result<Findings> {
    let recovery_end = recovery.end;
    let unfinished = &recovery.unfinished.0;
    let mut hinted = BTreeSet::new();
    let mut late_pages = BTreeMap::new();
    let mut page = [0; PAGE_BYTES];
    for segment in 0.. {
        let path =
            if segment == 0 { first.into() } else { first.with_extension(segment.to_string()) };
        if is_spared(&path) {
            continue;
        }
        let file = match File::open(path) {
            Err(error) if segment > 0 && error.kind() == io::ErrorKind::NotFound => break,
            file => file?,
        };
        let mut pages = BufReader::with_capacity(READ_BYTES, &file);
        let mut number = 0;
        while unless_ended(pages.read_exact(&mut page))? {
            if PageChanges::lsn_of(&page) > recovery_end && read_whole(&file, number, &mut page)? {
                let changes = PageChanges::of(&page);
                let late = LatePage { changes, has_logged_lsn: false, logged: BTreeMap::new() };
                late_pages.insert(segment * PAGES_PER_FILE + number, late);
            }
            if !unfinished.is_empty() {
                let xids = PageChanges::of(&page).hinted.into_iter();
                let xids = xids.map(|low_bits| recovery.next_xid.nearest(low_bits));
                hinted.extend(xids.filter(|xid| unfinished.contains(xid)));
            }
            number += 1;
        }
    }
    late_pages.retain(|_, late| late.changes.lsn > recovery_end);
    Ok(Findings { late_pages, hinted })
}

/// Reads a page again until two readings agree, since PostgreSQL may be writing it. Returns false
/// if `VACUUM` has cut it off.
fn read_whole(file: &File, number: u32, page: &mut HeapPage) -> io::Result<bool> {
    loop {
        let before = *page;
        let exists = unless_ended(file.read_exact_at(page, u64::from(number) * PAGE_BYTES as u64))?;
        if !exists || *page == before {
            return Ok(exists);
        }
    }
}

/// Whether a read succeeded. The end of the file is no error.
fn unless_ended(read: io::Result<()>) -> io::Result<bool> {
    match read {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(false),
        read => read.map(|()| true),
    }
}
