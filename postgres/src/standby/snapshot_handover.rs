//! Leaving the registered snapshots to the standby's next worker, which could not place them in the feed.
//!
//! Only shared memory says that the file is complete. So it is worthless after any restart of the server,
//! which ends the transactions too, and need not be durable.

use std::cell::RefCell;
use std::fs;
use std::rc::Rc;
use std::sync::atomic::Ordering::SeqCst;

use snapdex_relay::backend_snapshots::BackendSnapshots;

use crate::pg::{shared_memory, worker};

/// The file is in a folder that base backups leave out.
const FILE: &str = "pg_stat_tmp/snapdex.snapshots";

/// Begins with the last worker's registered snapshots, and has this one's saved when it ends.
pub fn take_over() -> Rc<RefCell<BackendSnapshots>> {
    let is_saved = &shared_memory::get().expect("the library was preloaded").has_saved_snapshots;
    let bytes = is_saved.swap(false, SeqCst).then(|| fs::read(FILE).ok()).flatten();
    let inherited: Vec<_> = bytes.and_then(|it| postcard::from_bytes(&it).ok()).unwrap_or_default();
    let mut backends = BackendSnapshots::default();
    for (backend, pg_snapshot, feed_snapshot) in inherited {
        backends.register(backend, &pg_snapshot, &feed_snapshot);
    }

    let backends = Rc::new(RefCell::new(backends));
    let saved = backends.clone();
    worker::before_exit(move || {
        // A process that is terminated exits without unwinding, perhaps in the middle of a change.
        let Ok(backends) = saved.try_borrow() else { return };
        let all = Vec::from_iter(backends.registrations());
        let bytes = postcard::to_stdvec(&all).expect("plain data always encodes");
        is_saved.store(fs::write(FILE, bytes).is_ok(), SeqCst);
    });
    backends
}
