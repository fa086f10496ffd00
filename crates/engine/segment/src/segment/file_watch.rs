//! Detects writes to a segment's file after it was opened.
//!
//! No answer depends on this, because readers see only [verified copies](crate::block_cache). But a
//! replica whose file has changed has nothing to restart from, so it should be repaired at once, and
//! not when the scrubber comes by. We watch the file with inotify. All files share one event queue,
//! so a check costs one system call however many segments there are.
//!
//! If the kernel has no watches left, the file's size and modification time are compared instead.

use std::io;
use std::os::fd::AsFd;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, LazyLock};
use std::time::SystemTime;

use foldhash::HashMap;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::inotify::{AddWatchFlags, InitFlags, Inotify, WatchDescriptor};
use parking_lot::Mutex;

use crate::block_cache::FileHandle;

static INOTIFY: LazyLock<Option<InotifyQueue>> = LazyLock::new(InotifyQueue::open);

/// Detects that a file has been modified. Once it has, it reports so forever.
pub(crate) struct FileModificationWatch {
    modified: Arc<AtomicBool>,
    method: WatchMethod,
}

enum WatchMethod {
    Watch(WatchDescriptor),
    Stamp(Arc<FileHandle>, (u64, SystemTime)),
}

/// Proof that all the inotify events up to some instant have been processed.
#[derive(Clone, Copy)]
pub(crate) struct InotifyDrainedProof(());

struct InotifyQueue {
    queue: Inotify,
    /// A file that is open twice has one watch.
    flags: Mutex<HashMap<WatchDescriptor, Vec<Arc<AtomicBool>>>>,
    /// Set while events have been read from the queue, but their flags have not been set yet.
    is_draining: AtomicBool,
}

impl FileModificationWatch {
    /// Starts watching `file`.
    pub fn set(file: &Arc<FileHandle>) -> io::Result<FileModificationWatch> {
        let modified = Arc::new(AtomicBool::new(false));
        match INOTIFY.as_ref().and_then(|reports| reports.watch(&file.path(), &modified)) {
            Some(watch) => {
                Ok(FileModificationWatch { modified, method: WatchMethod::Watch(watch) })
            }
            None => FileModificationWatch::unwatched(file.clone()),
        }
    }

    fn unwatched(file: Arc<FileHandle>) -> io::Result<FileModificationWatch> {
        let first = stamp(&file)?;
        Ok(FileModificationWatch {
            modified: Arc::default(),
            method: WatchMethod::Stamp(file, first),
        })
    }

    pub fn mark_modified(&self) {
        self.modified.store(true, SeqCst);
    }

    /// Whether the file was unmodified when the events were drained.
    pub fn is_unmodified(&self, _: InotifyDrainedProof) -> bool {
        if let WatchMethod::Stamp(file, first) = &self.method
            && stamp(file).ok() != Some(*first)
        {
            self.mark_modified();
        }
        !self.modified.load(SeqCst)
    }
}

impl Drop for FileModificationWatch {
    fn drop(&mut self) {
        if let (WatchMethod::Watch(watch), Some(reports)) = (&self.method, &*INOTIFY) {
            reports.unwatch(*watch, &self.modified);
        }
    }
}

impl InotifyDrainedProof {
    pub fn now() -> InotifyDrainedProof {
        INOTIFY.iter().for_each(InotifyQueue::drain);
        InotifyDrainedProof(())
    }
}

impl InotifyQueue {
    fn open() -> Option<InotifyQueue> {
        let queue = Inotify::init(InitFlags::IN_NONBLOCK | InitFlags::IN_CLOEXEC).ok()?;
        Some(InotifyQueue { queue, flags: Mutex::default(), is_draining: AtomicBool::new(false) })
    }

    fn watch(&self, path: &Path, flag: &Arc<AtomicBool>) -> Option<WatchDescriptor> {
        let mut flags = self.flags.lock();
        let watch = self.queue.add_watch(path, AddWatchFlags::IN_MODIFY).ok()?;
        flags.entry(watch).or_default().push(flag.clone());
        Some(watch)
    }

    /// Removes a watch. The kernel reports that as an event too, so the queue is drained to keep it
    /// from filling.
    fn unwatch(&self, watch: WatchDescriptor, flag: &Arc<AtomicBool>) {
        let mut flags = self.flags.lock();
        let sharing = flags.entry(watch).or_default();
        sharing.retain(|other| !Arc::ptr_eq(other, flag));
        if sharing.is_empty() {
            flags.remove(&watch);
            let _ = self.queue.rm_watch(watch);
        }
        drop(flags);
        self.drain();
    }

    fn drain(&self) {
        let mut queue = [PollFd::new(self.queue.as_fd(), PollFlags::POLLIN)];
        if poll(&mut queue, PollTimeout::ZERO) == Ok(0) && !self.is_draining.load(SeqCst) {
            return;
        }
        let flags = self.flags.lock();
        self.is_draining.store(true, SeqCst);
        for report in std::iter::from_fn(|| self.queue.read_events().ok()).flatten() {
            let mark_modified = |flag: &Arc<AtomicBool>| flag.store(true, SeqCst);
            if report.mask.contains(AddWatchFlags::IN_Q_OVERFLOW) {
                flags.values().flatten().for_each(mark_modified);
            } else if report.mask.contains(AddWatchFlags::IN_MODIFY) {
                flags.get(&report.wd).into_iter().flatten().for_each(mark_modified);
            }
        }
        self.is_draining.store(false, SeqCst);
    }
}

fn stamp(file: &FileHandle) -> io::Result<(u64, SystemTime)> {
    let metadata = file.open()?.metadata()?;
    Ok((metadata.len(), metadata.modified()?))
}

#[cfg(test)]
mod tests {
    use std::fs::File;
    use std::os::unix::fs::FileExt;

    use super::*;

    #[test]
    fn either_sensor_notices_a_write_or_a_cut_but_not_a_new_name() {
        let harms: [fn(File) -> io::Result<()>; 2] =
            [|file| file.write_all_at(b"!", 2), |file| file.set_len(1)];
        for harm in harms {
            let dir = tempfile::tempdir().unwrap();
            let path = dir.path().join("old");
            let moved = dir.path().join("new");
            std::fs::write(&path, "sound").unwrap();
            let open = || File::open(&path).unwrap();
            open().set_modified(SystemTime::UNIX_EPOCH).unwrap();
            let flags = [
                FileModificationWatch::set(&FileHandle::new(&path)),
                FileModificationWatch::unwatched(FileHandle::new(&path)),
            ];
            let flags = flags.map(Result::unwrap);
            drop(FileModificationWatch::set(&FileHandle::new(&path)));

            std::fs::rename(&path, &moved).unwrap();
            assert!(flags.iter().all(|flag| flag.is_unmodified(InotifyDrainedProof::now())));
            harm(File::options().write(true).open(moved).unwrap()).unwrap();
            assert!(flags.iter().all(|flag| !flag.is_unmodified(InotifyDrainedProof::now())));
        }
    }
}
