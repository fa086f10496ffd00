//! A build's row in `pg_stat_progress_create_index`.

use pgrx::pg_sys;

use super::TableId;

/// The row, until this is dropped or the transaction aborts.
pub struct BuildProgress(());

impl BuildProgress {
    /// Begins by waiting for writers.
    pub fn start(table: TableId) -> BuildProgress {
        let command = pg_sys::ProgressCommandType::PROGRESS_COMMAND_CREATE_INDEX;
        // SAFETY: it writes this process's own entry.
        unsafe { pg_sys::pgstat_progress_start_command(command, table.oid()) };
        set(
            pg_sys::PROGRESS_CREATEIDX_COMMAND,
            pg_sys::PROGRESS_CREATEIDX_COMMAND_CREATE_CONCURRENTLY.into(),
        );
        set(pg_sys::PROGRESS_CREATEIDX_PHASE, pg_sys::PROGRESS_CREATEIDX_PHASE_WAIT_1.into());
        BuildProgress(())
    }

    pub fn scanned(&self, rows: u64, expected_rows: u64) {
        set(pg_sys::PROGRESS_CREATEIDX_PHASE, pg_sys::PROGRESS_CREATEIDX_PHASE_BUILD.into());
        set(pg_sys::PROGRESS_CREATEIDX_TUPLES_DONE, rows);
        set(pg_sys::PROGRESS_CREATEIDX_TUPLES_TOTAL, expected_rows);
    }

    pub fn scanned_pages(&self, pages: u64, all_pages: u64) {
        set(pg_sys::PROGRESS_SCAN_BLOCKS_TOTAL, all_pages);
        set(pg_sys::PROGRESS_SCAN_BLOCKS_DONE, pages);
    }

    /// Tells the client too.
    pub fn notify(&self, rows: u64, expected_rows: u64) {
        let notice = || pgrx::notice!("indexed {rows} of about {expected_rows} rows");
        // A notice ends with a check for interrupts, which pgrx does not guard. A cancellation
        // would jump over the callers' frames, and leave the session borrowed for good.
        // SAFETY: pgrx has dropped the report before it calls PostgreSQL to send it.
        unsafe { pg_sys::ffi::pg_guard_ffi_boundary(notice) }
    }
}

impl Drop for BuildProgress {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            // SAFETY: as above.
            unsafe { pg_sys::pgstat_progress_end_command() }
        }
    }
}

fn set(parameter: u32, value: u64) {
    // SAFETY: as above, and the parameters are PostgreSQL's own.
    unsafe { pg_sys::pgstat_progress_update_param(parameter as _, value as i64) }
}
