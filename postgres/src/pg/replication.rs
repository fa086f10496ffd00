//! Streaming replication, from both ends.

use std::ffi::c_char;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::sync::OnceLock;
use std::sync::atomic::Ordering::SeqCst;

use nix::libc::{AF_INET, AF_INET6, sockaddr_in, sockaddr_in6, sockaddr_storage};
use pgrx::{pg_guard, pg_sys};

use super::shared_memory;

static IDENTIFY_SYSTEM: OnceLock<pg_sys::walrcv_identify_system_fn> = OnceLock::new();

use super::version;

/// A standby that streams from this server.
pub struct StreamingStandby {
    /// Of its WAL sender, as in `pg_stat_replication`.
    pub pid: i32,
    /// It has none if it came through a Unix socket.
    pub host: Option<IpAddr>,
}

/// Whether this standby is receiving WAL from its primary.
pub fn is_streaming() -> bool {
    // SAFETY: the receiver's state is in shared memory from the start, and is read in one piece.
    let state = unsafe { (&raw const (*pg_sys::WalRcv).walRcvState).read_volatile() };
    state == pg_sys::WalRcvState::WALRCV_STREAMING
}

/// The pid of the WAL sender from which this standby streams. Nothing else tells its upstream server
/// which connection is whose.
pub fn upstream_sender() -> Option<i32> {
    shared_memory::get()
        .filter(|_| is_streaming())
        .map(|shared| shared.upstream_sender.load(SeqCst))
}

/// Has the WAL receiver note that pid whenever it connects. Call it while the library is being preloaded.
pub fn track_upstream_sender() {
    // SAFETY: the postmaster has one thread. PostgreSQL's library sets the pointer when it is first
    // loaded, and the receiver inherits our copy of its table.
    unsafe {
        pg_sys::load_external_function(
            c"libpqwalreceiver".as_ptr(),
            c"_PG_init".as_ptr(),
            false,
            std::ptr::null_mut(),
        );
        let mut functions = *pg_sys::WalReceiverFunctions;
        IDENTIFY_SYSTEM.get_or_init(|| functions.walrcv_identify_system.replace(identify_system));
        pg_sys::WalReceiverFunctions = Box::into_raw(Box::new(functions));
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn identify_system(
    connection: *mut pg_sys::WalReceiverConn,
    timeline: *mut pg_sys::TimeLineID,
) -> *mut c_char {
    let next = IDENTIFY_SYSTEM.get().copied().flatten().expect("it was replaced by this");
    // SAFETY: the caller has just connected. Subscribers use these functions too, on a primary.
    unsafe {
        if let Some((shared, sender)) =
            shared_memory::get().zip((*pg_sys::WalReceiverFunctions).walrcv_get_backend_pid)
        {
            shared.upstream_sender.store(sender(connection), SeqCst);
        }
        pg_sys::ffi::pg_guard_ffi_boundary(|| next(connection, timeline))
    }
}

/// The WAL senders of standbys. A subscriber's has a database, and a program that only archives the
/// WAL replays none of it.
pub fn standby_senders() -> Vec<i32> {
    // SAFETY: the array has that many entries, no process's entry is ever freed, and each field is
    // read in one piece.
    unsafe {
        let first = (&raw const (*pg_sys::WalSndCtl).walsnds).cast::<pg_sys::WalSnd>();
        let of_standby = |at: usize| {
            let sender = first.add(at);
            let pid = (&raw const (*sender).pid).read_volatile();
            let state = (&raw const (*sender).state).read_volatile();
            let has_replayed = (&raw const (*sender).apply).read_volatile() != 0;
            if pid == 0 || state != pg_sys::WalSndState::WALSNDSTATE_STREAMING || !has_replayed {
                return None;
            }
            let process = pg_sys::BackendPidGetProc(pid);
            let is_physical = !process.is_null()
                && (&raw const (*process).databaseId).read_volatile() == pg_sys::Oid::INVALID;
            is_physical.then_some(pid)
        };
        (0..pg_sys::max_wal_senders as usize).filter_map(of_standby).collect()
    }
}

/// The same, with their hosts. Call it in a transaction.
pub fn streaming_standbys() -> Vec<StreamingStandby> {
    let pids = standby_senders();
    // SAFETY: PostgreSQL copies that many entries for this transaction, and numbers them from 1. Its
    // address has room for every kind, and says which it is.
    unsafe {
        let entries = (1..=pg_sys::pgstat_fetch_stat_numbackends())
            .filter_map(|number| version::backend_status(number));
        let describe = |entry: &pg_sys::PgBackendStatus| {
            let address = (&raw const entry.st_clientaddr.addr).cast::<sockaddr_storage>();
            let host = match (*address).ss_family.into() {
                AF_INET => {
                    let bits = (*address.cast::<sockaddr_in>()).sin_addr.s_addr;
                    Some(Ipv4Addr::from(u32::from_be(bits)).into())
                }
                AF_INET6 => {
                    Some(Ipv6Addr::from((*address.cast::<sockaddr_in6>()).sin6_addr.s6_addr).into())
                }
                _ => None,
            };
            StreamingStandby { pid: entry.st_procpid, host }
        };
        entries.filter(|entry| pids.contains(&entry.st_procpid)).map(describe).collect()
    }
}
