//! The database as the witness of the shards' groups. The map has [its own](crate::map::Witnesses).
//!
//! A majority of a group may go on without its silent members if one of them attests that it holds
//! all that the database relies on (see `consensus/member/rejoin.rs`). For a shard, that is the
//! backfill and the marks of every commit up to a fresh snapshot, which is also what a replica must
//! have before it answers, and the marks of the commits that are on their way to the database's log.
//! For a generation that is being built, it is whatever a commit or the builder was told is durable.
//! The link sends the shard's other changes again, unless the shard acknowledges them anew.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use snapdex_consensus::{Challenge, Group};
use snapdex_mvcc::ShardId;
use snapdex_protocol::to_database::{ReliedOn, SearchSnapshot};
use tokio::time::{sleep, timeout};

use crate::coalesced_poll::CoalescedPoll;
use crate::database::DatabaseClient;

const SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(500);

/// Asks the database what it relies on. All of a node's groups share its rounds.
#[derive(Clone)]
pub struct Witness(Arc<CoalescedPoll<Option<Testimony>>>);

/// What the database knew at one time.
#[derive(Clone)]
pub struct Testimony {
    pub fresh: SearchSnapshot,
}

/// The last time that one replica had its shard's acknowledgements voided.
///
/// Only those from before a boot can rest on what that boot has forgotten. So a replica that attests
/// again and again, because it is cut off, does not keep the rest of its group from being heard.
#[derive(Default)]
pub struct Voiding(Mutex<Option<(Challenge, ReliedOn)>>);

impl Voiding {
    /// What commits that `testimony` may lack rely on. All later ones wait for new acknowledgements.
    pub async fn relied_on(
        &self,
        shard: ShardId,
        challenge: Challenge,
        testimony: &Testimony,
        database: &DatabaseClient,
    ) -> Option<ReliedOn> {
        // Only a snapshot of the same incarnation has all the commits of the earlier ones.
        let fits = |relied_on: &ReliedOn| relied_on.nonce == testimony.fresh.snapshot.nonce;
        let last = self.0.lock().filter(|(earlier, it)| challenge.repeats(*earlier) && fits(it));
        if let Some((_, relied_on)) = last {
            return Some(relied_on);
        }
        let voiding = timeout(SNAPSHOT_TIMEOUT, database.void_acknowledgements(shard));
        let relied_on = voiding.await.ok()?.ok()?;
        *self.0.lock() = Some((challenge, relied_on));
        Some(relied_on).filter(fits)
    }
}

impl Witness {
    pub fn start(database: DatabaseClient) -> Witness {
        Witness(Arc::new(CoalescedPoll::start(move || {
            let database = database.clone();
            async move {
                let fresh = timeout(SNAPSHOT_TIMEOUT, database.fresh()).await.ok()?.ok()?;
                Some(Testimony { fresh })
            }
        })))
    }

    /// Calls `attest` with a new testimony, for as long as `group` needs one. It never returns.
    pub async fn serve<F: Future>(
        &self,
        group: &Group,
        attest: impl Fn(Challenge, Testimony) -> F,
    ) {
        loop {
            let challenge = group.challenge().await;
            if let Some(testimony) = self.0.get().await.ok().and_then(Arc::unwrap_or_clone) {
                attest(challenge, testimony).await;
            }
            sleep(RETRY_PAUSE).await;
        }
    }
}
