//! Writing Snapdex records to the WAL, and reading them back among the ends of transactions.
//!
//! A Snapdex record is the payload of a no-op record. Recovery, standbys and logical decoding all
//! ignore those, with or without this library, and no SQL function can write one, so none can be
//! forged.
//!
//! Any role can write a record of a gigabyte or more, with `pg_logical_emit_message`. PostgreSQL's
//! reader would copy all of it, or fail to allocate the memory, again after each restart. So a long
//! record that does not concern us is only verified, a page at a time, and skipped. If anything about
//! it is wrong, it is left to PostgreSQL's reader, which reads it afresh and reports any damage.

use std::cell::Cell;
use std::ffi::c_char;
use std::mem::offset_of;
use std::ops::Range;
use std::panic::AssertUnwindSafe;
use std::ptr::{null, null_mut};
use std::time::Duration;

use pgrx::pg_sys::{self, RmgrIds};
use pgrx::{PgSqlErrorCode, PgTryBuilder};
use serde::{Deserialize, Serialize};

use super::transaction::{is_standby, next_xid};
use super::unfinished_writers::UnfinishedWriters;
use super::{DatabaseId, string, wal_files};
use crate::wal_record::WalRecord;
use crate::xid::Xid;

/// Begins each Snapdex record, and has the number of their format.
const MAGIC: &[u8] = b"snapdex1";

/// From `dbcommands_xlog.h`, which pgrx does not cover.
const XLOG_DBASE_DROP: u32 = 0x20;

/// From `standbydefs.h`, with the place of `oldestRunningXid` in that record.
const XLOG_RUNNING_XACTS: u32 = 0x10;
const OLDEST_RUNNING_OFFSET: usize = 16;

const PAGE_BYTES: u64 = pg_sys::XLOG_BLCKSZ as u64;
/// Records up to this long are always read, so that PostgreSQL checks them.
const MAX_SHORT_RECORD_BYTES: u32 = 64 << 10;
/// The resource managers whose records [`decode`] looks at.
const MANAGERS: [u32; 3] = [RmgrIds::RM_XLOG_ID, RmgrIds::RM_XACT_ID, RmgrIds::RM_DBASE_ID];

/// PostgreSQL removes a segment's file a moment before it puts the restored one there.
const REPLACEMENT_PAUSE: Duration = Duration::from_millis(20);
const MAX_REPLACEMENT_PAUSES: usize = 100;

/// A log sequence number: a byte position in the WAL.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Lsn(pub u64);

/// Which WAL this is. A server that was promoted, or recovered to a point in time, has another.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timeline {
    system: u64,
    number: u32,
}

/// The WAL records that the relay uses.
pub enum DecodedRecord {
    Snapdex(WalRecord),
    Prepared(Xid),
    /// A transaction, and those of its subtransactions that have committed with it.
    Committed(Xid, Vec<Xid>),
    Aborted(Xid),
    /// A database's files were removed: it was dropped, or moved to another tablespace.
    DatabaseDropped(DatabaseId),
    /// The server shut down or ended a recovery here. What follows may differ in its copies.
    Started(Lsn),
}

/// Follows the WAL as far as it is on disk.
pub struct WalReader {
    state: *mut pg_sys::XLogReaderState,
    progress: *mut pg_sys::ReadLocalXLogPageNoWaitPrivate,
    headers: WalHeaderReader,
    /// Where the next record is.
    next: Lsn,
    is_of_standby: bool,
    /// As far as it has read.
    pub unfinished: UnfinishedWriters,
    /// Every earlier transaction has ended, as far as it has read.
    pub oldest_running: Xid,
    /// Whether each [`WalReader::read`] ends after the first of PostgreSQL's own checkpoints.
    pub stops_at_checkpoints: bool,
    /// Where that record begins, if the last one did.
    pub stopped_at: Option<Lsn>,
}

/// Finds the ends of long records, and never holds more than a page.
struct WalHeaderReader {
    /// It only keeps the segment's file open.
    state: *mut pg_sys::XLogReaderState,
    /// The part of one page that was on disk when it was read, and where that page begins.
    page: Vec<u8>,
    page_start: u64,
    /// The end of the WAL when this was made. No crash can have cut a record short after here.
    crash_limit: u64,
}

/// Why the end of a record was not reached.
enum IncompleteWalRecord {
    NotFlushed,
    /// A crash cut the record short, and the WAL goes on from this page.
    Abandoned(Lsn),
}

unsafe extern "C-unwind" {
    fn read_local_xlog_page_no_wait(
        state: *mut pg_sys::XLogReaderState,
        page: u64,
        length: i32,
        record: u64,
        buffer: *mut c_char,
    ) -> i32;
}

/// Logs a Snapdex record, and returns where it ends.
pub fn write(wal_record: &WalRecord) -> Lsn {
    let mut bytes =
        postcard::to_extend(wal_record, MAGIC.to_vec()).expect("plain data always encodes");
    // SAFETY: the bytes outlive the insertion. It raises an error during recovery.
    unsafe {
        pg_sys::XLogBeginInsert();
        // An idle server would otherwise answer each of the relay's checkpoints with a record of its
        // own, which makes another checkpoint due.
        if matches!(
            wal_record,
            WalRecord::Checkpoint { .. } | WalRecord::Heartbeat { .. } | WalRecord::Trim(_)
        ) {
            pg_sys::XLogSetRecordFlags(pg_sys::XLOG_MARK_UNIMPORTANT as u8);
        }
        pg_sys::XLogRegisterData(bytes.as_mut_ptr().cast(), bytes.len() as _);
        Lsn(pg_sys::XLogInsert(RmgrIds::RM_XLOG_ID as u8, pg_sys::XLOG_NOOP as u8))
    }
}

/// Waits until the WAL is on disk up to the end of a record.
pub fn flush(end: Lsn) {
    // SAFETY: any process may.
    unsafe { pg_sys::XLogFlush(end.0) }
}

/// Has the WAL writer do that, within its `wal_writer_delay`.
pub fn flush_soon(end: Lsn) {
    // SAFETY: any process may.
    unsafe { pg_sys::XLogSetAsyncXactLSN(end.0) }
}

/// Where the next record will begin.
pub fn end() -> Lsn {
    // SAFETY: it takes its own lock.
    Lsn(unsafe { pg_sys::GetXLogInsertRecPtr() })
}

/// How far the server has replayed the WAL, unless it started without a recovery. After the recovery
/// it stays where that ended.
pub fn recovery_end() -> Option<Lsn> {
    // SAFETY: it takes its own lock.
    Some(Lsn(unsafe { pg_sys::GetXLogReplayRecPtr(null_mut()) })).filter(|end| end.0 != 0)
}

/// Where a recovery would begin now.
pub fn redo_start() -> Lsn {
    // SAFETY: it takes its own lock.
    Lsn(unsafe { pg_sys::GetRedoRecPtr() })
}

pub fn timeline() -> Timeline {
    let mut number = 0;
    // SAFETY: recovery is over.
    let system = unsafe {
        pg_sys::GetFlushRecPtr(&mut number);
        pg_sys::GetSystemIdentifier()
    };
    Timeline { system, number }
}

impl Lsn {
    /// Whether a checkpoint or a restartpoint has removed its segment since the server started.
    fn is_removed(self) -> bool {
        // SAFETY: it takes its own lock, and the size is set at startup.
        unsafe { self.0 / pg_sys::wal_segment_size as u64 <= pg_sys::XLogGetLastRemovedSegno() }
    }

    pub fn begins_segment(self) -> bool {
        // SAFETY: it is set at startup.
        self.0.is_multiple_of(unsafe { pg_sys::wal_segment_size } as u64)
    }
}

impl WalReader {
    /// Starts where a record begins or ends. Call it outside any transaction.
    pub fn new(next: Lsn) -> WalReader {
        let (state, progress) = allocate_reader();
        // SAFETY: the reader has just been made.
        unsafe { pg_sys::XLogBeginRead(state, next.0) };
        let headers = WalHeaderReader {
            state: allocate_reader().0,
            page: Vec::new(),
            page_start: 0,
            crash_limit: if is_standby() { u64::MAX } else { end().0 },
        };
        WalReader {
            state,
            progress,
            headers,
            next,
            is_of_standby: is_standby(),
            unfinished: UnfinishedWriters::default(),
            oldest_running: Xid(0),
            stops_at_checkpoints: false,
            stopped_at: None,
        }
    }

    /// Everything before this has been read.
    pub fn position(&self) -> Lsn {
        self.next
    }

    /// Reads every record that is wholly on disk by now, or on a standby has been replayed. `take` also
    /// gets its end. The error is PostgreSQL's, or `take`'s.
    pub fn read(
        &mut self,
        mut take: impl FnMut(DecodedRecord, Lsn) -> Result<(), String>,
    ) -> Result<(), String> {
        let near = next_xid();
        let mut unfinished = std::mem::take(&mut self.unfinished);
        let mut oldest_running = self.oldest_running;
        let outcome = self.read_raw(|record| {
            unfinished.apply(record, near);
            oldest_running = oldest_running_in(record, near).unwrap_or(oldest_running);
            // Its checksum covers the time and the next ids, so it can stand for one of our nonces.
            if is_checkpoint(record) {
                let nonce = record.lsn << u32::BITS | u64::from(record.header.xl_crc);
                take(
                    DecodedRecord::Snapdex(WalRecord::Checkpoint { nonce }),
                    Lsn(record.next_lsn),
                )?;
            }
            decode(record, near)?.map_or(Ok(()), |it| take(it, Lsn(record.next_lsn)))
        });
        self.unfinished = unfinished;
        self.oldest_running = oldest_running;
        outcome
    }

    /// The same, with each record as PostgreSQL has it. The long ones that are skipped never change
    /// a table's page.
    pub(super) fn read_raw(
        &mut self,
        mut take: impl FnMut(&pg_sys::DecodedXLogRecord) -> Result<(), String>,
    ) -> Result<(), String> {
        let is_replaying = is_standby();
        let flushed = match is_replaying {
            true => recovery_end().unwrap_or_default(),
            // SAFETY: recovery is over.
            false => Lsn(unsafe { pg_sys::GetFlushRecPtr(null_mut()) }),
        };
        self.stopped_at = None;
        let is_refused = Cell::new(false);
        let mut take = |record: &_| take(record).inspect_err(|_| is_refused.set(true));
        match self.read_all(flushed, is_replaying, &mut take) {
            Err(_) if is_replaying && !is_refused.get() && !self.next.is_removed() => {
                wal_files::preferring_later_timelines(|| self.read_all(flushed, true, &mut take))
            }
            outcome => outcome,
        }
    }

    fn read_all(
        &mut self,
        flushed: Lsn,
        is_replaying: bool,
        take: &mut impl FnMut(&pg_sys::DecodedXLogRecord) -> Result<(), String>,
    ) -> Result<(), String> {
        let mut pauses = if self.is_of_standby { MAX_REPLACEMENT_PAUSES } else { 0 };
        while !self.read_to(flushed, take)? {
            // A file that `pg_resetwal` or an operator has removed will never come back.
            pauses = pauses
                .checked_sub(1)
                .filter(|_| !self.next.is_removed())
                .ok_or("a file of the WAL that the relay needs has been removed")?;
            std::thread::sleep(REPLACEMENT_PAUSE);
        }
        // A standby's searches rely on this. Unlike a flush, a replay never stops within a record.
        let is_short = self.next.0 + page_header_bytes(self.next.0) < flushed.0;
        if is_replaying && is_short && self.stopped_at.is_none() {
            return Err("some of the WAL that has been replayed cannot be read".into());
        }
        Ok(())
    }

    /// Returns whether it has found all the files.
    fn read_to(
        &mut self,
        flushed: Lsn,
        take: &mut impl FnMut(&pg_sys::DecodedXLogRecord) -> Result<(), String>,
    ) -> Result<bool, String> {
        if self.is_of_standby && self.next < flushed {
            self.headers.page.clear();
            wal_files::forget_if_replaced(self.headers.state);
            wal_files::forget_if_replaced(self.state);
            self.go_to(self.next);
        }
        let read_all = AssertUnwindSafe(|| {
            while self.next < flushed && self.stopped_at.is_none() {
                match self.headers.skip(self.next, flushed) {
                    Ok(Some(next)) | Err(IncompleteWalRecord::Abandoned(next)) => self.go_to(next),
                    Ok(None) if self.advance()? => {
                        // SAFETY: a record has just been read.
                        let record = unsafe { &*(*self.state).record };
                        let stops = self.stops_at_checkpoints && is_checkpoint(record);
                        self.stopped_at = stops.then_some(Lsn(record.lsn));
                        take(record)?
                    }
                    // Older minor releases wait for the whole of a record that a crash has cut short.
                    Ok(None) => match self.headers.end_of_any(self.next, flushed) {
                        Err(IncompleteWalRecord::Abandoned(next)) => self.go_to(next),
                        _ => break,
                    },
                    Err(IncompleteWalRecord::NotFlushed) => break,
                }
                pgrx::check_for_interrupts!();
            }
            Ok(true)
        });
        // Other errors may be temporary, so they end the process and the next one tries again.
        in_top_memory_context(|| {
            PgTryBuilder::new(read_all)
                .catch_when(PgSqlErrorCode::ERRCODE_UNDEFINED_FILE, |_| Ok(false))
                .execute()
        })
    }

    /// A record must begin or end there.
    fn go_to(&mut self, next: Lsn) {
        self.next = next;
        // SAFETY: the reader checks what it finds.
        unsafe { pg_sys::XLogBeginRead(self.state, next.0) };
    }

    /// Moves to the next record, unless the flush stopped inside it.
    fn advance(&mut self) -> Result<bool, String> {
        let mut problem = null_mut();
        // SAFETY: both pointers are the reader's own, and `problem` is null or a string.
        unsafe {
            (*self.progress).end_of_wal = false;
            if !pg_sys::XLogReadRecord(self.state, &mut problem).is_null() {
                self.next = Lsn((*self.state).EndRecPtr);
                return Ok(true);
            }
            if !(*self.progress).end_of_wal {
                return Err(string(problem).unwrap_or_else(|| "the WAL cannot be read".into()));
            }
            pg_sys::XLogBeginRead(self.state, self.next.0);
        }
        Ok(false)
    }
}

fn kind_of(record: &pg_sys::DecodedXLogRecord) -> (u32, u32) {
    let header = &record.header;
    (header.xl_rmid.into(), u32::from(header.xl_info) & pg_sys::XLR_RMGR_INFO_MASK)
}

fn is_checkpoint(record: &pg_sys::DecodedXLogRecord) -> bool {
    matches!(
        kind_of(record),
        (RmgrIds::RM_XLOG_ID, pg_sys::XLOG_CHECKPOINT_SHUTDOWN | pg_sys::XLOG_CHECKPOINT_ONLINE)
    )
}

fn oldest_running_in(record: &pg_sys::DecodedXLogRecord, near: Xid) -> Option<Xid> {
    // SAFETY: the kind of a record says what its data is.
    (kind_of(record) == (RmgrIds::RM_STANDBY_ID, XLOG_RUNNING_XACTS)).then(|| unsafe {
        near.nearest(record.main_data.add(OLDEST_RUNNING_OFFSET).cast::<u32>().read_unaligned())
    })
}

fn decode(record: &pg_sys::DecodedXLogRecord, near: Xid) -> Result<Option<DecodedRecord>, String> {
    // SAFETY: the kind of a record says what its data is.
    unsafe {
        let info = record.header.xl_info;
        let data = record.main_data;
        let widen = |xid: pg_sys::TransactionId| near.nearest(xid.into());
        let manager = u32::from(record.header.xl_rmid);
        let own = widen(record.header.xl_xid);
        if manager == RmgrIds::RM_XLOG_ID
            && u32::from(info) & pg_sys::XLR_RMGR_INFO_MASK == pg_sys::XLOG_NOOP
            && !data.is_null()
        {
            let bytes =
                std::slice::from_raw_parts(data.cast::<u8>(), record.main_data_len as usize);
            let wal_record = bytes.strip_prefix(MAGIC).map(postcard::from_bytes).transpose();
            return wal_record
                .map(|it| it.map(DecodedRecord::Snapdex))
                .map_err(|error| format!("a Snapdex record cannot be read: {error}"));
        } else if manager == RmgrIds::RM_XLOG_ID
            && [pg_sys::XLOG_CHECKPOINT_SHUTDOWN, pg_sys::XLOG_END_OF_RECOVERY]
                .contains(&(u32::from(info) & pg_sys::XLR_RMGR_INFO_MASK))
        {
            return Ok(Some(DecodedRecord::Started(Lsn(record.lsn))));
        } else if manager == RmgrIds::RM_DBASE_ID
            && u32::from(info) & pg_sys::XLR_RMGR_INFO_MASK == XLOG_DBASE_DROP
        {
            // The record begins with the database's OID.
            let database = DatabaseId(data.cast::<u32>().read_unaligned());
            return Ok(Some(DecodedRecord::DatabaseDropped(database)));
        } else if manager != RmgrIds::RM_XACT_ID {
            return Ok(None);
        }
        let operation = u32::from(info) & pg_sys::XLOG_XACT_OPMASK;
        Ok(Some(match operation {
            pg_sys::XLOG_XACT_PREPARE => DecodedRecord::Prepared(own),
            pg_sys::XLOG_XACT_ABORT => DecodedRecord::Aborted(own),
            pg_sys::XLOG_XACT_COMMIT | pg_sys::XLOG_XACT_COMMIT_PREPARED => {
                let mut parsed = Default::default();
                pg_sys::ParseCommitRecord(info, data.cast(), &mut parsed);
                let is_prepared = operation == pg_sys::XLOG_XACT_COMMIT_PREPARED;
                let xid = if is_prepared { widen(parsed.twophase_xid) } else { own };
                let children = (0..parsed.nsubxacts as usize).map(|at| parsed.subxacts.add(at));
                DecodedRecord::Committed(
                    xid,
                    children.map(|it| widen(it.read_unaligned())).collect(),
                )
            }
            pg_sys::XLOG_XACT_ABORT_PREPARED => {
                let mut parsed = Default::default();
                pg_sys::ParseAbortRecord(info, data.cast(), &mut parsed);
                DecodedRecord::Aborted(widen(parsed.twophase_xid))
            }
            _ => return Ok(None),
        }))
    }
}

impl Drop for WalReader {
    /// Closes its files, which would keep released WAL on the disk.
    fn drop(&mut self) {
        if !std::thread::panicking() {
            free_reader(self.state);
            free_reader(self.headers.state);
        }
    }
}

impl WalHeaderReader {
    /// The end of the record at `record`, if it is a long one that does not concern us.
    fn skip(&mut self, record: Lsn, flushed: Lsn) -> Result<Option<Lsn>, IncompleteWalRecord> {
        let (start, length) = self.start_and_length(record)?;
        if length <= MAX_SHORT_RECORD_BYTES {
            return Ok(None);
        }
        // We wait for the whole record even if it is to be read, or each try would copy it again.
        let Some(end) = self.end_of(start, length, flushed)? else { return Ok(None) };
        let end = Lsn(end.next_multiple_of(pg_sys::MAXIMUM_ALIGNOF.into()));
        let manager = self.verified_manager(start, length)?;
        Ok(manager.filter(|&manager| !MANAGERS.contains(&manager.into())).map(|_| end))
    }

    fn start_and_length(&mut self, record: Lsn) -> Result<(u64, u32), IncompleteWalRecord> {
        // Records are aligned, so the length, which comes first, is never split between pages.
        let start = record.0 + page_header_bytes(record.0);
        Ok((start, u32::from_ne_bytes(self.read(start)?)))
    }

    /// As [`Self::end_of`], for the record at `record`, whatever its length.
    fn end_of_any(
        &mut self,
        record: Lsn,
        flushed: Lsn,
    ) -> Result<Option<u64>, IncompleteWalRecord> {
        let (start, length) = self.start_and_length(record)?;
        self.end_of(start, length, flushed)
    }

    /// The position after the record at `start`, unless the next page contradicts its `length`.
    fn end_of(
        &mut self,
        start: u64,
        length: u32,
        flushed: Lsn,
    ) -> Result<Option<u64>, IncompleteWalRecord> {
        let mut left = u64::from(length);
        let mut end = start;
        for piece in pieces(start, length) {
            // A wrong length must be found out early, since the WAL may never grow that long.
            let is_second = left < length.into() && end - start <= PAGE_BYTES;
            if is_second || (piece.start > start && end <= self.crash_limit) {
                let field = |offset: usize| end + offset as u64;
                let flags = self.read(field(offset_of!(pg_sys::XLogPageHeaderData, xlp_info)))?;
                let flags = u32::from(u16::from_ne_bytes(flags));
                if flags & pg_sys::XLP_FIRST_IS_CONTRECORD == 0 {
                    return match flags & pg_sys::XLP_FIRST_IS_OVERWRITE_CONTRECORD {
                        0 => Ok(None),
                        _ => Err(IncompleteWalRecord::Abandoned(Lsn(end))),
                    };
                }
                let rest = self.read(field(offset_of!(pg_sys::XLogPageHeaderData, xlp_rem_len)))?;
                if left != u64::from(u32::from_ne_bytes(rest)) {
                    return Ok(None);
                }
            }
            left -= piece.end - piece.start;
            end = piece.end;
            if end > flushed.0 {
                return Err(IncompleteWalRecord::NotFlushed);
            }
        }
        Ok(Some(end))
    }

    /// The resource manager of the whole record at `start`, unless that fails its checksum.
    fn verified_manager(
        &mut self,
        start: u64,
        length: u32,
    ) -> Result<Option<u8>, IncompleteWalRecord> {
        const HEADER_BYTES: usize = size_of::<pg_sys::XLogRecord>();
        let mut header = Vec::new();
        let mut sum = 0;
        for piece in pieces(start, length) {
            let bytes = self.slice(piece.start, (piece.end - piece.start) as usize)?;
            let (of_header, data) = bytes.split_at(bytes.len().min(HEADER_BYTES - header.len()));
            header.extend(of_header);
            sum = crc32c::crc32c_append(sum, data);
        }
        // The checksum covers the data, and then the part of the header that comes before it.
        let (summed, stored) = header.split_at(offset_of!(pg_sys::XLogRecord, xl_crc));
        let is_intact = crc32c::crc32c_append(sum, summed).to_ne_bytes() == stored;
        Ok(is_intact.then(|| header[offset_of!(pg_sys::XLogRecord, xl_rmid)]))
    }

    fn read<const N: usize>(&mut self, at: u64) -> Result<[u8; N], IncompleteWalRecord> {
        Ok(self.slice(at, N)?.try_into().expect("there are N of them"))
    }

    /// The bytes at a position, which must all be on one page.
    fn slice(&mut self, at: u64, len: usize) -> Result<&[u8], IncompleteWalRecord> {
        let offset = (at % PAGE_BYTES) as usize;
        let page_start = at - offset as u64;
        if self.page_start != page_start || self.page.len() < offset + len {
            self.page.resize(PAGE_BYTES as usize, 0);
            let buffer = self.page.as_mut_ptr().cast();
            // SAFETY: the buffer has room for a page. It returns how much of that is on disk, or
            // -1.
            let valid_bytes = unsafe {
                pg_sys::ffi::pg_guard_ffi_boundary(|| {
                    read_local_xlog_page_no_wait(
                        self.state,
                        page_start,
                        (offset + len) as _,
                        at,
                        buffer,
                    )
                })
            };
            self.page.truncate(valid_bytes.try_into().unwrap_or(0));
            self.page_start = page_start;
        }
        self.page.get(offset..offset + len).ok_or(IncompleteWalRecord::NotFlushed)
    }
}

/// Where the record at `start` lies on each of its pages, between their headers.
fn pieces(start: u64, length: u32) -> impl Iterator<Item = Range<u64>> {
    let (mut at, mut left) = (start, u64::from(length));
    std::iter::from_fn(move || {
        let piece = at..at + left.min(PAGE_BYTES - at % PAGE_BYTES);
        left -= piece.end - piece.start;
        at = piece.end + page_header_bytes(piece.end);
        (!piece.is_empty()).then_some(piece)
    })
}

/// The length of the page's header that is at this position, or 0 if no page begins there.
fn page_header_bytes(at: u64) -> u64 {
    let bytes = if Lsn(at).begins_segment() {
        size_of::<pg_sys::XLogLongPageHeaderData>()
    } else if at.is_multiple_of(PAGE_BYTES) {
        size_of::<pg_sys::XLogPageHeaderData>()
    } else {
        0
    };
    (bytes as u64).next_multiple_of(pg_sys::MAXIMUM_ALIGNOF.into())
}

/// A reader that never waits for the WAL to grow, and where it says that it has reached the end.
fn allocate_reader() -> (*mut pg_sys::XLogReaderState, *mut pg_sys::ReadLocalXLogPageNoWaitPrivate)
{
    let progress: *mut pg_sys::ReadLocalXLogPageNoWaitPrivate = Box::into_raw(Box::default());
    let mut routine = pg_sys::XLogReaderRoutine {
        page_read: Some(read_local_xlog_page_no_wait),
        segment_open: Some(wal_files::open),
        segment_close: Some(wal_files::wal_segment_close),
    };
    // SAFETY: the routine is copied, and `progress` is freed only with the reader.
    let state = in_top_memory_context(|| unsafe {
        pg_sys::XLogReaderAllocate(pg_sys::wal_segment_size, null(), &mut routine, progress.cast())
    });
    assert!(!state.is_null(), "there is no memory to read the WAL with");
    (state, progress)
}

fn free_reader(state: *mut pg_sys::XLogReaderState) {
    // SAFETY: `allocate_reader` made both, and their owner is being dropped.
    unsafe {
        let progress = (*state).private_data.cast::<pg_sys::ReadLocalXLogPageNoWaitPrivate>();
        pg_sys::XLogReaderFree(state);
        drop(Box::from_raw(progress));
    }
}

/// A reader allocates its buffers as it goes, and they must outlive the transaction of the moment.
fn in_top_memory_context<T>(work: impl FnOnce() -> T) -> T {
    // SAFETY: both contexts exist. If `work` fails, the process ends.
    let before = unsafe { pg_sys::MemoryContextSwitchTo(pg_sys::TopMemoryContext) };
    let outcome = work();
    // SAFETY: as above.
    unsafe { pg_sys::MemoryContextSwitchTo(before) };
    outcome
}
