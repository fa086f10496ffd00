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
const XLOG_HEAP2_VISIBLE: u8 = 0x40;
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
    /// Those of them that its replay overwrites, whatever their files had.
    pub overwritten: &'a [(TableFile, u32)],
    /// Those of them that it changes without logging their images.
    pub without_image: &'a [(TableFile, u32)],
    /// If so, a page's first change since `start` lacks an image only if its LSN was beyond `start`
    /// already. That is not so after a promotion, or if `full_page_writes` is off.
    pub logs_images: bool,
}

impl LoggedChange<'_> {
    /// Reads the WAL from `start` as far as it is on disk. The error is PostgreSQL's.
    pub fn read_all(start: Lsn, mut take: impl FnMut(LoggedChange)) -> Result<(), String> {
        let near = next_xid();
        let mut pages = Vec::new();
        let mut overwritten = Vec::new();
        let mut without_image = Vec::new();
        let mut logs_images = false;
        WalReader::new(start).read_raw(|record| {
            // SAFETY: a decoded record has that many blocks.
            let blocks = unsafe { record.blocks.as_slice((record.max_block_id + 1) as usize) };
            let is_main = |block: &&pg_sys::DecodedBkpBlock| {
                block.in_use && block.forknum == pg_sys::ForkNumber::MAIN_FORKNUM
            };
            let header = &record.header;
            let kind = (u32::from(header.xl_rmid), header.xl_info & XLOG_HEAP_OPMASK);
            logs_images = logs_images_after(record).unwrap_or(logs_images);
            // Marking a page as all visible may leave its LSN as it was.
            let is_change = kind != (RmgrIds::RM_HEAP2_ID, XLOG_HEAP2_VISIBLE);
            pages.clear();
            overwritten.clear();
            without_image.clear();
            for block in blocks.iter().filter(is_main) {
                let page = (TableFile::at(block), block.blkno);
                let is_new = u32::from(block.flags) & pg_sys::BKPBLOCK_WILL_INIT != 0;
                pages.push(page);
                if is_new || (block.has_image && block.apply_image) {
                    overwritten.push(page);
                }
                if is_change && !block.has_image && !is_new {
                    without_image.push(page);
                }
            }
            let versions = match kind {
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
            let end = Lsn(record.next_lsn);
            take(LoggedChange {
                end,
                xid,
                pages: &pages,
                versions,
                overwritten: &overwritten,
                without_image: &without_image,
                logs_images,
            });
            Ok(())
        })
    }
}

/// Whether each page's next change is sure to log its image, if this record settles that. A crash
/// recovery ends with a shutdown checkpoint, and a promotion does not.
fn logs_images_after(record: &pg_sys::DecodedXLogRecord) -> Option<bool> {
    let header = &record.header;
    match (u32::from(header.xl_rmid), u32::from(header.xl_info) & pg_sys::XLR_RMGR_INFO_MASK) {
        (RmgrIds::RM_XLOG_ID, pg_sys::XLOG_CHECKPOINT_SHUTDOWN) => {
            // SAFETY: the kind of a record says what its data is.
            let checkpoint =
                unsafe { record.main_data.cast::<pg_sys::CheckPoint>().read_unaligned() };
            Some(checkpoint.fullPageWrites)
        }
        (RmgrIds::RM_XLOG_ID, pg_sys::XLOG_FPW_CHANGE) => Some(false),
        _ => None,
    }
}
