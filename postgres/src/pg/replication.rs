//! Streaming replication, from both ends.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use nix::libc::{AF_INET, AF_INET6, sockaddr_in, sockaddr_in6, sockaddr_storage};
use pgrx::pg_sys;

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
