//! The indexes whose numbers of rows anybody may read in the metrics.

use std::collections::BTreeSet;
use std::time::Duration;

use parking_lot::Mutex;
use snapdex_mvcc::Generation;
use tokio::time::timeout;

use crate::database::DatabaseClient;

/// The metrics matter most while the database is down, so they wait for it only briefly.
const DATABASE_TIMEOUT: Duration = Duration::from_millis(500);

/// The generations whose tables had no row-level security when the database last answered.
#[derive(Default)]
pub struct PublicIndexes(Mutex<BTreeSet<Generation>>);

impl PublicIndexes {
    /// A generation that is still being built is not among them.
    pub async fn current(&self, database: &DatabaseClient) -> BTreeSet<Generation> {
        if let Ok(Ok(at)) = timeout(DATABASE_TIMEOUT, database.logged()).await {
            let public = at.indexes.iter().filter(|it| !it.has_row_security);
            *self.0.lock() = public.map(|it| it.generation).collect();
        }
        self.0.lock().clone()
    }
}
