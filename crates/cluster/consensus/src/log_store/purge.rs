//! Freeing the log's disk space.
//!
//! While the log is busy, the engine *purges* old files once they hold much garbage. By then it
//! seldom has to move any entries out of them. That leaves hundreds of megabytes behind when writes
//! stop. So an idle log is *shrunk*: the entries that are still needed are copied, and all other
//! files are deleted. While the disk is short of space, both are done without waiting.
//!
//! The engine's steps for that assume that there are no concurrent writes. They could free a file
//! whose last write is not yet in its tables, or which holds the only record of a group's removal.
//! So most of the copying is done first, without freeing any file that a write could touch, and the
//! rest is done with writers locked out. Any write in between cancels the attempt.

use std::fs::{self, File};
use std::path::PathBuf;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Duration;

use parking_lot::MutexGuard;
use raft_engine::internals::LogQueue;
use snapdex_runtime::disk_budget::{DiskBudget, DiskUse};

use super::{LogStore, META_KEY};
use crate::member::RaftLogMetadata;

/// A purge copies the entries that are still needed, and a busy group has many. So the log may hold
/// this much garbage for each group, up to a limit, before it is purged.
const GARBAGE_BYTES_PER_GROUP: u64 = 32 << 20;
const MAX_GARBAGE_BYTES: u64 = 512 << 20;
/// Headers and hard states are written with the entries. Up to one part in this many of the entries'
/// size, they do not count as garbage: a purge would have to copy every entry to remove them.
const OVERHEAD_DIVISOR: u64 = 4;
const PURGE_PERIOD: Duration = Duration::from_secs(2);
/// The log is idle after this many periods without a write.
const IDLE_PERIODS: u64 = 2;
/// The engine moves a group's old entries only at the tenth purge that they block.
const PURGES_UNTIL_REWRITE: usize = 10;
const NEGLIGIBLE_BYTES: u64 = 64 << 10;
/// The argument that makes the engine copy entries without freeing any file.
const STOP_AFTER_COPYING: Option<u64> = Some(2);

impl LogStore {
    /// Frees the files that no group needs any more, until `stop` closes.
    pub fn keep_purging(&self, budget: &DiskBudget, stop: &Receiver<()>) {
        let mut writes = 0;
        let mut quiet_periods = 0;
        // A restart resets the engine's count of purges, so a process that restarts often would
        // free nothing.
        let mut purges = PURGES_UNTIL_REWRITE;
        let mut noted = 0;
        let mut was_short = false;
        while stop.recv_timeout(PURGE_PERIOD) == Err(RecvTimeoutError::Timeout) {
            let space = budget.space();
            let is_short = space.is_short_for(DiskUse::Bulk);
            let is_urgent = is_short && (!was_short || writes != *self.writes.lock());
            was_short = is_short;
            let groups = self.groups().count() as u64;
            let mut allowed_bytes =
                MAX_GARBAGE_BYTES.min(groups * GARBAGE_BYTES_PER_GROUP).min(space.reserve_bytes);
            if is_urgent && self.wanted_bytes() <= space.reserve_bytes {
                allowed_bytes = 0;
                purges = PURGES_UNTIL_REWRITE + 1;
            }
            // A purge copies only the oldest entries, which are seldom many.
            let copied_bytes = self.wanted_bytes().min(space.reserve_bytes);
            if let Some(_room) = budget.reserve(DiskUse::Checkpoint, copied_bytes) {
                (0..std::mem::replace(&mut purges, 1)).for_each(|_| self.purge(allowed_bytes));
            }
            self.attempt("keep track of", || Ok(self.record_last_batch(&mut noted)?));
            snapdex_runtime::memory::flush_thread_cache();
            let earlier = std::mem::replace(&mut writes, *self.writes.lock());
            quiet_periods = if writes == earlier { quiet_periods + 1 } else { 0 };
            if is_urgent || quiet_periods == IDLE_PERIODS {
                self.shrink(budget);
            }
        }
    }

    /// Shrinks the log, if that would free more than it copies, and the copy fits.
    pub fn shrink(&self, budget: &DiskBudget) {
        let size_bytes: u64 =
            self.files().filter_map(|file| Some(file.metadata().ok()?.len())).sum();
        let wanted_bytes = self.wanted_bytes();
        if size_bytes > 2 * wanted_bytes + NEGLIGIBLE_BYTES
            && let Some(_room) =
                budget.reserve(DiskUse::Checkpoint, wanted_bytes + NEGLIGIBLE_BYTES)
        {
            self.attempt("shrink", || {
                self.rewrite();
                Ok(())
            });
        }
    }

    pub(super) fn rewrite(&self) {
        let (_purging, steps) = (self.purging.lock(), self.engine.purge_manager());
        let writes_before = *self.writes.lock();
        // The thread that closes a deleted file last pays for freeing its space. Keep that off the
        // writer.
        let _open: Vec<_> = self.files().map(File::open).collect();
        steps.must_rewrite_rewrite_queue();
        let (oldest, active) = self.engine.file_span(LogQueue::Append);
        if oldest < active {
            steps.must_rewrite_append_queue(Some(active - 1), STOP_AFTER_COPYING);
        }
        let mut writes = self.writes.lock();
        if *writes == writes_before {
            steps.must_rewrite_append_queue(None, None);
            MutexGuard::bump(&mut writes);
        }
        if *writes == writes_before {
            // This closes the file of copied entries, which releases its preallocated space.
            steps.must_purge_all_stale();
        }
    }

    /// Frees old files, if the log holds more garbage than is allowed.
    ///
    /// A log that is long but has little garbage must not be purged. The engine would copy all its
    /// old entries at full speed, and free nothing. A store's log is like that, because it is
    /// compacted only at checkpoints, which are minutes apart.
    pub(super) fn purge(&self, allowed_garbage_bytes: u64) {
        let _purging = self.purging.lock();
        let wanted_bytes = self.wanted_bytes();
        let needed_bytes = wanted_bytes + wanted_bytes / OVERHEAD_DIVISOR;
        if self.engine.get_used_size() as u64 > needed_bytes + allowed_garbage_bytes {
            self.attempt("tidy", || self.engine.purge_expired_files().map(drop));
        }
    }

    /// About the size of all the entries that have not been compacted.
    fn wanted_bytes(&self) -> u64 {
        let metas = self.groups().filter_map(|group| self.record(group, META_KEY).ok());
        metas.map(|meta: RaftLogMetadata| meta.size_bytes()).sum()
    }

    fn files(&self) -> impl Iterator<Item = PathBuf> {
        fs::read_dir(self.engine.path()).into_iter().flatten().flatten().map(|file| file.path())
    }
}
