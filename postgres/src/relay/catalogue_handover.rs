//! Leaving the catalogues' copies to the next relay, in case a lock keeps that from reading them.
//!
//! They stay exact until a transaction announces a change, which first raises a counter in shared memory.
//! That memory also says for which count the file is complete. So the file is worthless after any restart
//! of the server, and need not be durable.

use std::collections::BTreeMap;
use std::fs;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use super::catalogues::CatalogueRows;
use crate::pg::DatabaseId;
use crate::pg::shared_memory::{self, RelaySharedCounters};
use crate::xid::PgSnapshot;

/// The file is in a folder that base backups leave out.
const FILE: &str = "pg_stat_tmp/snapdex.catalogues";
/// After saving, the main thread does other work for this many times as long.
const PAUSE_FACTOR: u32 = 20;
const MAX_PAUSE: Duration = Duration::from_secs(1);

/// The counter, read while no transaction was between its announcement and its end.
#[derive(Clone, Copy)]
pub struct QuietCount(u64);

pub struct CatalogueHandover {
    shared: &'static RelaySharedCounters,
    /// The last relay's copies of the databases that have neither been read nor changed since.
    pub inherited: BTreeMap<DatabaseId, CatalogueRows>,
    /// The snapshot as of which those were saved.
    pub inherited_at: PgSnapshot,
    /// Whether a copy has changed since they were last saved.
    pub has_changes: bool,
    paused_until: Instant,
}

impl CatalogueHandover {
    /// Call it once the relay reads the WAL, and so hears every later announcement.
    pub fn take_over() -> CatalogueHandover {
        let shared = shared_memory::get().expect("the library was preloaded");
        let saved = is_saved(shared, shared.captures_version()).then(|| fs::read(FILE).ok());
        let inherited = saved.flatten().and_then(|bytes| postcard::from_bytes(&bytes).ok());
        let (inherited_at, inherited) = inherited.unwrap_or_default();
        CatalogueHandover {
            shared,
            inherited,
            inherited_at,
            has_changes: false,
            paused_until: Instant::now(),
        }
    }

    /// Returns a count if the copies should be saved. They must then be brought up to a later snapshot.
    pub fn due(&self) -> Option<QuietCount> {
        let count = self.shared.captures_version();
        ((self.has_changes || !is_saved(self.shared, count))
            && Instant::now() >= self.paused_until
            // An editor lists itself before it raises the counter.
            && shared_memory::catalogue_editors().is_empty())
        .then_some(QuietCount(count))
    }

    pub fn save(
        &mut self,
        count: QuietCount,
        latest: &PgSnapshot,
        copies: BTreeMap<DatabaseId, &CatalogueRows>,
    ) {
        let began = Instant::now();
        let inherited = self.inherited.iter().map(|(&database, rows)| (database, rows));
        let all = BTreeMap::from_iter(inherited.chain(copies));
        let bytes = postcard::to_stdvec(&(latest, all)).expect("plain data always encodes");
        self.shared.saved_catalogues.store(0, SeqCst);
        match fs::write(FILE, bytes) {
            Ok(()) => {
                self.shared.saved_catalogues.store(count.0 + 1, SeqCst);
                self.has_changes = false;
                self.paused_until = Instant::now() + MAX_PAUSE.min(PAUSE_FACTOR * began.elapsed());
            }
            Err(_) => self.paused_until = Instant::now() + MAX_PAUSE,
        }
    }
}

fn is_saved(shared: &RelaySharedCounters, count: u64) -> bool {
    shared.saved_catalogues.load(SeqCst) == count + 1
}
