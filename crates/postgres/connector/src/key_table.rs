//! Keeping [`snapdex.keys`](snapdex_relay::key_table) merged with the connector's own copy of the keys.

use anyhow::Result;
use snapdex_protocol::discovery::NodeDiscovery;
use snapdex_relay::key_table::{KeyRow, KeyTableContents, KeyTableEdit, merge_rows};
use tokio::sync::Mutex;

use crate::installation::LockedServer;
use crate::login::Session;

/// It differs after anybody has written the table.
const FINGERPRINT: &str =
    "SELECT concat_ws(' ', count(*), sum(xmin::text::bigint)) FROM snapdex.keys";

/// Rows that a restore has added since the table was read have not been merged, and must stay.
const EDIT: &str = "
    WITH deleted AS (DELETE FROM snapdex.keys WHERE concat(xmin, ctid) IN (SELECT unnest($1::text[])))
    INSERT INTO snapdex.keys SELECT * FROM unnest($2::bytea[], $3::bytea[])";

/// It has a session of its own, so that a lock on the table holds up nothing else.
#[derive(Default)]
pub struct KeyTable(Mutex<Option<LastSync>>);

struct LastSync {
    session: Session,
    /// The table's fingerprint and the connector's keys, when it began.
    inputs: Option<(String, KeyTableContents)>,
}

impl KeyTable {
    pub async fn sync(&self, server: &LockedServer, member: &NodeDiscovery) -> Result<()> {
        let mut last = self.0.lock().await;
        let LastSync { session, inputs: former } = match last.take() {
            Some(last) => last,
            None => {
                let session = server.connect().await?;
                session.batch_execute("SET lock_timeout = '1s'").await?;
                LastSync { session, inputs: None }
            }
        };
        let fingerprint = session.query_one(FINGERPRINT, &[]).await?.get(0);
        let inputs = Some((fingerprint, KeyTableContents::of(member)));
        if inputs != former {
            merge(&session, member).await?;
        }
        *last = Some(LastSync { session, inputs });
        Ok(())
    }
}

async fn merge(session: &Session, member: &NodeDiscovery) -> Result<()> {
    let found =
        session.query("SELECT hash, sealed, concat(xmin, ctid) FROM snapdex.keys", &[]).await?;
    let rows = Vec::from_iter(found.iter().map(|it| KeyRow { hash: it.get(0), sealed: it.get(1) }));
    let KeyTableEdit { deleted, inserted } = merge_rows(&rows, member);
    if !deleted.is_empty() || !inserted.is_empty() {
        let deleted: Vec<&str> = deleted.into_iter().map(|at| found[at].get(2)).collect();
        let (hashes, sealed): (Vec<_>, Vec<_>) =
            inserted.into_iter().map(|row| (row.hash, row.sealed)).unzip();
        session.execute(EDIT, &[&deleted, &hashes, &sealed]).await?;
    }
    Ok(())
}
