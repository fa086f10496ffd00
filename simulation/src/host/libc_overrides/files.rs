//! Files. Reading and writing are left to the real system; durability, free space and
//! failure are simulated.

use std::ffi::{c_char, c_int, c_uint};

use super::{real, take_over, to_c};
use crate::host::threads::sleep;
use crate::host::{DiskHealth, with};

const BLOCK_BYTES: u64 = 4096;
const DISK_BLOCKS: u64 = 1 << 28;
/// Within the product's reserve, but enough to work in.
const NEARLY_FULL_BLOCKS: u64 = 200_000;

take_over! {
    fn fsync(file: c_int) -> c_int {
        to_c(sync(file))
    }

    fn fdatasync(file: c_int) -> c_int {
        to_c(sync(file))
    }

    // Without it, a file's length is what has been written.
    fn fallocate(_file: c_int, _mode: c_int, _offset: i64, _bytes: i64) -> c_int {
        Some(0)
    }

    fn statx(
        at: c_int, path: *const c_char, flags: c_int, mask: c_uint, about: *mut libc::statx
    ) -> c_int {
        let result = real!(statx(
            at: c_int, path: *const c_char, flags: c_int, mask: c_uint, about: *mut libc::statx
        ) -> c_int);
        if result == 0 {
            (*about).stx_ino = with(|host| host.disks.alias((*about).stx_ino));
            // A store records a file's birth time, which only has to differ from file to file.
            (*about).stx_mask |= libc::STATX_BTIME;
            ((*about).stx_btime.tv_sec, (*about).stx_btime.tv_nsec) = ((*about).stx_ino as i64, 0);
        }
        Some(result)
    }

    fn statvfs(_path: *const c_char, figures: *mut libc::statvfs) -> c_int {
        let free = if health() == DiskHealth::NearlyFull { NEARLY_FULL_BLOCKS } else { DISK_BLOCKS };
        *figures = std::mem::zeroed();
        ((*figures).f_frsize, (*figures).f_blocks) = (BLOCK_BYTES, DISK_BLOCKS);
        (*figures).f_bavail = free;
        Some(0)
    }

    // Whether there is one to be had depends on what else the real machine is doing.
    fn inotify_init1(_flags: c_int) -> c_int {
        to_c(Err(libc::EMFILE))
    }

    // A dead process's files stay open, and would keep their locks.
    fn flock(_file: c_int, _operation: c_int) -> c_int {
        Some(0)
    }
}

fn sync(file: c_int) -> Result<c_int, c_int> {
    let promise = with(|host| host.disks.begin_sync(file));
    let promise = promise.map_err(|error| error.raw_os_error().unwrap_or(libc::EIO))?;
    promise.announce();
    sleep(with(|host| {
        let micros = host.machine(host.current_machine()).sync_micros.clone();
        host.draw_delay(micros)
    }));
    if health() == DiskHealth::Failing {
        return Err(libc::EIO);
    }
    with(|host| host.disks.end_sync(promise));
    Ok(0)
}

fn health() -> DiskHealth {
    with(|host| host.machine(host.current_machine()).disk)
}
