//! Which file a reader of the WAL takes a segment from.
//!
//! A standby that restores a segment from the archive replaces the file that it had streamed a part of.
//! Across a failover it leaves that file, and replays the old timeline's last records from the new
//! timeline's. That one is not always the better, since it may be half streamed itself.

use std::cell::Cell;
use std::fs::{self, File};
use std::mem::ManuallyDrop;
use std::os::fd::FromRawFd;
use std::os::unix::fs::MetadataExt;

use pgrx::pg_guard;
use pgrx::pg_sys::ffi::pg_guard_ffi_boundary;
use pgrx::pg_sys::{self, XLogReaderState};

use super::transaction::is_standby;

const FOLDER: &str = "pg_wal";

thread_local! {
    static PREFERS_LATER_TIMELINES: Cell<bool> = const { Cell::new(false) };
}

unsafe extern "C-unwind" {
    fn wal_segment_open(state: *mut XLogReaderState, segment: u64, timeline: *mut u32);
    pub fn wal_segment_close(state: *mut XLogReaderState);
}

/// Runs `read`, with each segment from the latest timeline that has a file for it.
pub fn preferring_later_timelines<T>(read: impl FnOnce() -> T) -> T {
    PREFERS_LATER_TIMELINES.set(true);
    let outcome = read();
    PREFERS_LATER_TIMELINES.set(false);
    outcome
}

/// A reader's `segment_open`.
#[pg_guard]
pub unsafe extern "C-unwind" fn open(
    state: *mut XLogReaderState,
    segment: u64,
    timeline: *mut u32,
) {
    // SAFETY: PostgreSQL passes its reader, and the timeline that it wants.
    unsafe {
        let is_missing = || is_standby() && fs::metadata(path(*timeline, segment)).is_err();
        let mut chosen = match PREFERS_LATER_TIMELINES.get() || is_missing() {
            true => latest_timeline(segment).max(*timeline),
            false => *timeline,
        };
        pg_guard_ffi_boundary(|| wal_segment_open(state, segment, &mut chosen));
    }
}

/// Has a reader forget its page, and its file if it should now read another. A file that a restartpoint
/// has removed stays open, since the reader may have yet to finish it.
pub fn forget_if_replaced(state: *mut XLogReaderState) {
    // SAFETY: it is one of our readers, and `WALRead` opens a file whenever none is open.
    unsafe {
        (*state).readLen = 0;
        let pg_sys::WALOpenSegment { ws_file, ws_segno, ws_tli } = (*state).seg;
        if ws_file < 0 {
            return;
        }
        let open = ManuallyDrop::new(File::from_raw_fd(ws_file)).metadata();
        let is_replaced = fs::metadata(path(ws_tli, ws_segno))
            .is_ok_and(|named| !open.is_ok_and(|it| it.ino() == named.ino()));
        if is_replaced || PREFERS_LATER_TIMELINES.get() {
            pg_guard_ffi_boundary(|| wal_segment_close(state));
        }
    }
}

/// It is 0 if no timeline has a file for the segment.
fn latest_timeline(segment: u64) -> u32 {
    let suffix = segment_name(segment);
    let timeline_of = |file: fs::DirEntry| {
        u32::from_str_radix(file.file_name().to_str()?.strip_suffix(&suffix)?, 16).ok()
    };
    fs::read_dir(FOLDER).into_iter().flatten().flatten().filter_map(timeline_of).max().unwrap_or(0)
}

fn path(timeline: u32, segment: u64) -> String {
    format!("{FOLDER}/{timeline:08X}{}", segment_name(segment))
}

fn segment_name(segment: u64) -> String {
    // SAFETY: it is set at startup.
    let per_log = (1 << u32::BITS) / unsafe { pg_sys::wal_segment_size } as u64;
    format!("{:08X}{:08X}", segment / per_log, segment % per_log)
}
