//! Knowing that a mapped file has not been written to since its checksum was verified.
//!
//! A mapping shows at once whatever another program does to the file, and a checksum for each
//! block would not help: the block could change just after its check. So the kernel is asked to
//! report writes to the file, and whoever has read a mapping looks for reports *afterwards*, before
//! using what it read. All files share one queue, so a look costs one system call however many
//! segments were read.
//!
//! Where the kernel has no watches to spare, the file's size and time are compared instead.

use std::fs::File;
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

static REPORTS: LazyLock<Option<Reports>> = LazyLock::new(Reports::open);

/// Trips when its file is written to, and stays so.
pub(crate) struct Tripwire {
    tripped: Arc<AtomicBool>,
    sensor: Sensor,
}

enum Sensor {
    Watch(WatchDescriptor),
    Stamp(File, (u64, SystemTime)),
}

/// Shows that the reports which had come by some moment have tripped their wires.
#[derive(Clone, Copy)]
pub(crate) struct Look(());

struct Reports {
    queue: Inotify,
    /// A file that is open twice has one watch.
    wires: Mutex<HashMap<WatchDescriptor, Vec<Arc<AtomicBool>>>>,
    /// Set while there are reports that have left the queue, and have yet to trip their wires.
    is_draining: AtomicBool,
}

impl Tripwire {
    /// Starts watching `file`, which is at `path`.
    pub fn set(path: &Path, file: File) -> io::Result<Tripwire> {
        let tripped = Arc::new(AtomicBool::new(false));
        match REPORTS.as_ref().and_then(|reports| reports.watch(path, &tripped)) {
            Some(watch) => Ok(Tripwire { tripped, sensor: Sensor::Watch(watch) }),
            None => Tripwire::unwatched(file),
        }
    }

    fn unwatched(file: File) -> io::Result<Tripwire> {
        let first = stamp(&file)?;
        Ok(Tripwire { tripped: Arc::default(), sensor: Sensor::Stamp(file, first) })
    }

    pub fn trip(&self) {
        self.tripped.store(true, SeqCst);
    }

    /// Whether nothing had written to the file before the look.
    pub fn holds(&self, _: Look) -> bool {
        if let Sensor::Stamp(file, first) = &self.sensor
            && stamp(file).ok() != Some(*first)
        {
            self.trip();
        }
        !self.tripped.load(SeqCst)
    }
}

impl Drop for Tripwire {
    fn drop(&mut self) {
        if let (Sensor::Watch(watch), Some(reports)) = (&self.sensor, &*REPORTS) {
            reports.unwatch(*watch, &self.tripped);
        }
    }
}

impl Look {
    pub fn now() -> Look {
        REPORTS.iter().for_each(Reports::drain);
        Look(())
    }
}

impl Reports {
    fn open() -> Option<Reports> {
        let queue = Inotify::init(InitFlags::IN_NONBLOCK | InitFlags::IN_CLOEXEC).ok()?;
        Some(Reports { queue, wires: Mutex::default(), is_draining: AtomicBool::new(false) })
    }

    fn watch(&self, path: &Path, wire: &Arc<AtomicBool>) -> Option<WatchDescriptor> {
        let mut wires = self.wires.lock();
        let watch = self.queue.add_watch(path, AddWatchFlags::IN_MODIFY).ok()?;
        wires.entry(watch).or_default().push(wire.clone());
        Some(watch)
    }

    /// The kernel reports the end of a watch too, and such reports must not fill the queue.
    fn unwatch(&self, watch: WatchDescriptor, wire: &Arc<AtomicBool>) {
        let mut wires = self.wires.lock();
        let sharing = wires.entry(watch).or_default();
        sharing.retain(|other| !Arc::ptr_eq(other, wire));
        if sharing.is_empty() {
            wires.remove(&watch);
            let _ = self.queue.rm_watch(watch);
        }
        drop(wires);
        self.drain();
    }

    fn drain(&self) {
        let mut queue = [PollFd::new(self.queue.as_fd(), PollFlags::POLLIN)];
        if poll(&mut queue, PollTimeout::ZERO) == Ok(0) && !self.is_draining.load(SeqCst) {
            return;
        }
        let wires = self.wires.lock();
        self.is_draining.store(true, SeqCst);
        for report in std::iter::from_fn(|| self.queue.read_events().ok()).flatten() {
            let trip = |wire: &Arc<AtomicBool>| wire.store(true, SeqCst);
            if report.mask.contains(AddWatchFlags::IN_Q_OVERFLOW) {
                wires.values().flatten().for_each(trip);
            } else if report.mask.contains(AddWatchFlags::IN_MODIFY) {
                wires.get(&report.wd).into_iter().flatten().for_each(trip);
            }
        }
        self.is_draining.store(false, SeqCst);
    }
}

fn stamp(file: &File) -> io::Result<(u64, SystemTime)> {
    let metadata = file.metadata()?;
    Ok((metadata.len(), metadata.modified()?))
}

#[cfg(test)]
mod tests {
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
            let wires = [Tripwire::set(&path, open()), Tripwire::unwatched(open())];
            let wires = wires.map(Result::unwrap);
            drop(Tripwire::set(&path, open()));

            std::fs::rename(&path, &moved).unwrap();
            assert!(wires.iter().all(|wire| wire.holds(Look::now())));
            harm(File::options().write(true).open(moved).unwrap()).unwrap();
            assert!(wires.iter().all(|wire| !wire.holds(Look::now())));
        }
    }
}
