//! Entries of PostgreSQL's lock table that a relay keeps for its successor.
//!
//! A new relay's worker needs a few to connect, and some 30 more to read the catalogue.
//! Any role can take all that are free. So the relay holds some advisory locks that protect nothing,
//! and their entries become free when it exits.

use pgrx::pg_sys;

use super::version;

const ENTRIES: u32 = 64;
/// SQL's advisory locks have 1 or 2 here, so none can conflict with ours.
const KIND: u16 = 0x5d;

/// Takes the entries until this process exits, and returns whether it did. It takes none unless as
/// many stay free, since the last ones are better left to writers. Call it in a transaction.
pub fn try_reserve_locks() -> bool {
    if !has_room_for(2 * ENTRIES) {
        return false;
    }
    let tag = |number| pg_sys::LOCKTAG {
        locktag_field3: number,
        locktag_field4: KIND,
        locktag_type: pg_sys::LockTagType::LOCKTAG_ADVISORY as u8,
        locktag_lockmethodid: pg_sys::USER_LOCKMETHOD as u8,
        ..Default::default()
    };
    let mode = pg_sys::ShareLock as _;
    let is_for_session = true;
    let try_lock = |&number: &u32| version::try_lock(&tag(number), mode, is_for_session);
    let taken = (0..ENTRIES).take_while(try_lock).count() as u32;
    if taken < ENTRIES {
        for number in 0..taken {
            // SAFETY: we took that lock just now.
            unsafe { pg_sys::LockRelease(&tag(number), mode, is_for_session) };
        }
    }
    taken == ENTRIES
}

/// Whether so many more locks fit in the size that the table was made for. It can grow beyond that,
/// but the only way to learn how far is to take its last entries, which fails other sessions.
fn has_room_for(entries: u32) -> bool {
    // SAFETY: the settings are fixed at the server's start, and the list is in the transaction's
    // memory.
    let (size, used) = unsafe {
        let size = i64::from(pg_sys::max_locks_per_xact) * i64::from(pg_sys::MaxBackends);
        (size, (*pg_sys::GetLockStatusData()).nelements)
    };
    i64::from(used) + i64::from(entries) <= size
}
