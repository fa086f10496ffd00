//! Asking the server for its latest snapshot, and having it flush its WAL.
//!
//! A commit's record is inserted before any snapshot includes it. So once the WAL has been decoded as
//! far as the insert position that was read *after* a snapshot, the feed has all that the snapshot
//! includes. The flush and write positions would not do, because of asynchronous commits.
//!
//! Only flushed WAL is decoded. The insert position may stay unflushed for long, or lie just past a
//! page's header, where no record ends. A *barrier* is a small commit that gets decoding beyond it.
//!
//! Callers that wait together share one statement, which begins after they have all called.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use snapdex_relay::xid::{PgSnapshot, Xid};
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;
use tokio_postgres::Statement;

use crate::catalogue::Catalogue;
use crate::installation::{TOKEN_LOCKS, is_locked};
use crate::login::{SERVER_TIMEOUT, Session};
use crate::replication::Lsn;

pub const MAX_WAITING: usize = 4096;

/// What the server said at one moment.
pub struct Probe {
    /// A later probe has a higher number.
    pub number: u64,
    pub snapshot: PgSnapshot,
    pub catalogue: Arc<Catalogue>,
    pub inserted: Lsn,
    pub flushed: Lsn,
    /// Those of the tokens' locks that were asked about and are held.
    pub held_locks: Vec<i32>,
    /// The ids of the database's prepared transactions.
    pub prepared: Vec<String>,
    /// Whether a promoted standby would refuse DDL too.
    pub has_ddl_fence: bool,
}

pub type ProbeRequest = (Vec<i32>, oneshot::Sender<Arc<Probe>>);
/// It is told once the barrier has committed.
pub type BarrierRequest = oneshot::Sender<Lsn>;

pub struct Prober {
    session: Session,
    statement: Statement,
    number: u64,
    /// The last catalogue, with its text.
    catalogue: (String, Arc<Catalogue>),
}

impl Prober {
    pub async fn new(session: Session) -> Result<Prober> {
        session.batch_execute("SET plan_cache_mode = force_generic_plan").await?;
        let query = format!(
            "SELECT pg_current_snapshot()::text, pg_current_wal_insert_lsn(), snapdex.catalogue()::text,
                pg_current_wal_flush_lsn(), ARRAY(SELECT key FROM unnest($1::integer[]) key WHERE {}),
                current_setting('synchronous_standby_names'),
                ARRAY(SELECT transaction::text FROM pg_prepared_xacts WHERE database = current_database()),
                EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'snapdex_fence' AND evtenabled = 'A')
             FROM snapdex.installation",
            is_locked(TOKEN_LOCKS, "key"),
        );
        let statement = session.prepare(&query).await?;
        Ok(Prober { session, statement, number: 0, catalogue: Default::default() })
    }

    pub async fn probe(&mut self, locks: &[i32]) -> Result<Arc<Probe>> {
        let row = timeout(SERVER_TIMEOUT, self.session.query_one(&self.statement, &[&locks])).await;
        let row = row.context("the database does not answer")??;
        let text: &str = row.get(2);
        if text != self.catalogue.0 {
            self.catalogue = (text.into(), serde_json::from_str(text)?);
        }
        // As a synchronous standby it would hold up every commit, its own included.
        ensure!(!row.get::<_, &str>(5).contains('*'), "synchronous_standby_names has become *");
        self.number += 1;
        Ok(Arc::new(Probe {
            number: self.number,
            snapshot: read_snapshot(row.get(0), None).context("cannot read a snapshot")?,
            catalogue: self.catalogue.1.clone(),
            inserted: Lsn::of(&row, 1)?,
            flushed: Lsn::of(&row, 3)?,
            held_locks: row.get(4),
            prepared: row.get(6),
            has_ddl_fence: row.get(7),
        }))
    }

    pub async fn run(mut self, mut requests: mpsc::Receiver<ProbeRequest>) -> Result<()> {
        let mut round = Vec::new();
        while requests.recv_many(&mut round, MAX_WAITING).await > 0 {
            let locks = Vec::from_iter(round.iter().flat_map(|(locks, _)| locks).copied());
            let probe = self.probe(&locks).await?;
            round.drain(..).for_each(|(_, reply)| _ = reply.send(probe.clone()));
        }
        Ok(())
    }
}

pub async fn run_barriers(
    session: Session,
    mut requests: mpsc::Receiver<BarrierRequest>,
) -> Result<()> {
    let barrier = session.prepare("SELECT pg_logical_emit_message(true, 'snapdex', '')").await?;
    let mut round = Vec::new();
    while requests.recv_many(&mut round, MAX_WAITING).await > 0 {
        // Other commits may have taken decoding far enough meanwhile.
        round.retain(|reply| !reply.is_closed());
        if !round.is_empty() {
            let message_end = Lsn::of(&session.query_one(&barrier, &[]).await?, 0)?;
            round.drain(..).for_each(|reply| _ = reply.send(message_end));
        }
    }
    Ok(())
}

/// Reads the text of a `pg_snapshot`. That omits its `own` transaction from the running ones, and so
/// would include it once it has committed.
pub fn read_snapshot(text: &str, own: Option<Xid>) -> Option<PgSnapshot> {
    let mut ids = text.split_terminator([':', ',']).map(|id| id.parse().ok().map(Xid));
    let xmin = ids.next()??;
    let xmax = ids.next()??;
    let own = own.filter(|&own| own < xmax);
    let mut running: Vec<_> = ids.chain(own.map(Some)).collect::<Option<_>>()?;
    running.sort_unstable();
    Some(PgSnapshot { xmin: own.map_or(xmin, |own| own.min(xmin)), xmax, running })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_snapshot_never_includes_its_own_transaction() {
        let included = |text, own: Option<u64>| {
            let snapshot = read_snapshot(text, own.map(Xid)).unwrap();
            Vec::from_iter((9..15).filter(|&xid| snapshot.includes(Xid(xid))))
        };
        assert_eq!(included("10:14:10,13", None), [9, 11, 12]);
        assert_eq!(included("10:14:10,13", Some(11)), [9, 12]);
        assert_eq!(included("10:10:", Some(12)), [9]);
    }
}
