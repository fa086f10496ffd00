//! What the WAL says was done to the pages of tables.

use pgrx::pg_sys::{self, RmgrIds};

use super::TableFile;
use super::transaction::next_xid;
use super::wal::{Lsn, WalReader};
use crate::xid::Xid;

// From `heapam_xlog.h`, which pgrx does not cover.
const XLOG_HEAP_OPMASK: u8 = 0x70;
const XLOG_HEAP_INSERT: u8 = 0x00;
const XLOG_HEAP_DELETE: u8 = 0x10;
const XLOG_HEAP_UPDATE: u8 = 0x20;
const XLOG_HEAP_HOT_UPDATE: u8 = 0x40;
const XLOG_HEAP2_MULTI_INSERT: u8 = 0x50;
/// Where `xl_heap_multi_insert` has its number of versions.
const NTUPLES_OFFSET: usize = 2;

/// One WAL record.
pub struct LoggedChange<'a> {
    pub end: Lsn,
    /// The transaction or subtransaction that wrote it, if that had an id.
    pub xid: Option<Xid>,
    /// The pages that it changes, in the main fork of any relation.
    pub pages: &'a [(TableFile, u32)],
    /// How many versions it makes or ends on each of those.
    pub versions: u32,
}

impl LoggedChange<'_> {
    /// Reads the WAL from `start` as far as it is on disk. The error is PostgreSQL's.
    pub fn read_all(start: Lsn, mut take: impl FnMut(LoggedChange)) -> Result<(), String> {
        let near = next_xid();
        let mut pages = Vec::new();
        WalReader::new(start).read_raw(|record| {
            // SAFETY: a decoded record has that many blocks.
            let blocks = unsafe { record.blocks.as_slice((record.max_block_id + 1) as usize) };
            let is_main = |block: &&pg_sys::DecodedBkpBlock| {
                block.in_use && block.forknum == pg_sys::ForkNumber::MAIN_FORKNUM
            };
            pages.clear();
            pages.extend(blocks.iter().filter(is_main).map(|it| (TableFile::at(it), it.blkno)));
            let header = &record.header;
            let versions = match (u32::from(header.xl_rmid), header.xl_info & XLOG_HEAP_OPMASK) {
                (RmgrIds::RM_HEAP_ID, XLOG_HEAP_INSERT | XLOG_HEAP_DELETE) => 1,
                (RmgrIds::RM_HEAP_ID, XLOG_HEAP_UPDATE | XLOG_HEAP_HOT_UPDATE) => {
                    if pages.len() == 1 { 2 } else { 1 }
                }
                // SAFETY: the kind of a record says what its data is.
                (RmgrIds::RM_HEAP2_ID, XLOG_HEAP2_MULTI_INSERT) => unsafe {
                    record.main_data.add(NTUPLES_OFFSET).cast::<u16>().read_unaligned().into()
                },
                _ => 0,
            };
            let xid = Some(u32::from(header.xl_xid)).filter(|&xid| xid != 0);
            let xid = xid.map(|low_bits| near.nearest(low_bits));
            take(LoggedChange { end: Lsn(record.next_lsn), xid, pages: &pages, versions });
            Ok(())
        })
    }
}
