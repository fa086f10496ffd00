//! The interface that a database implements for the cluster.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use snapdex_mvcc::{Generation, Position};
use snapdex_protocol::Router;
use snapdex_protocol::discovery::NodeDiscovery;
use snapdex_protocol::latency::{CommitLatencies, ReadLatencies};
use snapdex_protocol::maintenance::{CleanUp, CleanupProgress};
use snapdex_protocol::record::Epoch;
use snapdex_protocol::status::{PinStatus, StoreReport};
use snapdex_protocol::to_database::{
    AdvanceHorizon, DatabaseError, ExchangeBookmark, FeedBookmark, FeedReply, GetFreshSnapshot,
    GetLoggedSnapshot, GetStoreReport, GetTimeZone, HorizonLease, LeaseReply, ListPins,
    PinSnapshot, ReadFeed, ReleasePin, ReliedOn, ResolveToken, SearchSnapshot, SetCleanup,
    SpendFirstScrollId, SyncKeys, UnpinSnapshots, VoidAcknowledgements,
};
use snapdex_protocol::to_node::LONG_POLL;

use crate::key_sync::KeySync;
use crate::{Claimant, CommitFeed, FeedTrim, Link, Token};

/// One process of a database, leader or not. A process that is not the leader answers
/// [`DatabaseError::NotLeading`].
///
/// Before answering any request about snapshots, the process must confirm that it is still the
/// leader, with a round that begins after the call (Raft's ReadIndex). Otherwise a deposed leader
/// could return a stale snapshot.
#[async_trait]
pub trait Database: Send + Sync + 'static {
    /// Whether this process believes that it is the leader. This only directs readers of the feed.
    fn is_leading(&self) -> bool;

    /// The feed, as far as this process has applied its log.
    fn feed(&self) -> &CommitFeed;

    /// The link of the incarnation that this process runs, if it has started one.
    fn link(&self) -> Option<Link>;

    /// A snapshot with every commit that has been acknowledged or seen. The feed has reached it.
    async fn fresh(&self) -> Result<SearchSnapshot, DatabaseError>;

    /// A snapshot with every commit that the feed has had. It must not wait for any shard, since a
    /// replica that rejoins its shard asks for it.
    async fn logged(&self) -> Result<SearchSnapshot, DatabaseError> {
        self.fresh().await
    }

    /// Succeeds only if no other process had taken over when it was called.
    async fn confirm_leadership(&self) -> Result<(), DatabaseError> {
        self.logged().await.map(drop)
    }

    /// Fails while this process waits for open transactions before it can lead, so that their searches
    /// do not wait for it in turn.
    fn admit_tokens(&self) -> Result<(), DatabaseError> {
        Ok(())
    }

    /// The snapshot behind an open token. A pin is kept for at least `keep_alive` longer.
    async fn resolve(
        &self,
        token: &str,
        keep_alive: Option<Duration>,
    ) -> Result<SearchSnapshot, DatabaseError>;

    /// Durably pins a fresh snapshot, if the index exists, and returns its token.
    async fn pin(&self, request: PinSnapshot) -> Result<String, DatabaseError>;

    /// Durably releases pins, if they are open.
    async fn unpin(&self, tokens: &[String]) -> Result<(), DatabaseError>;

    /// Calls [`PinDeadlines::spend_first_scroll_id`](crate::PinDeadlines::spend_first_scroll_id).
    async fn spend_first_scroll_id(
        &self,
        request: SpendFirstScrollId,
    ) -> Result<bool, DatabaseError>;

    /// The open pins, oldest first.
    async fn list_pins(&self) -> Result<Vec<PinStatus>, DatabaseError>;

    /// The tokens of the open pins.
    async fn pin_tokens(&self) -> Result<Vec<Token>, DatabaseError>;

    /// Durably releases the pin with this id, if it is open.
    async fn release_pin(&self, id: u64) -> Result<(), DatabaseError>;

    /// Records a node's lease in the database's [`HorizonLeases`](crate::HorizonLeases).
    async fn renew(&self, lease: HorizonLease) -> Result<LeaseReply, DatabaseError>;

    /// Checks a node's bookmark for commits that have been lost, and gives it a later one. A
    /// database that does not rely on the nodes for that gives out none.
    async fn exchange_bookmark(
        &self,
        _: ExchangeBookmark,
    ) -> Result<Option<FeedBookmark>, DatabaseError> {
        tokio::time::sleep(LONG_POLL).await;
        Ok(None)
    }

    /// The rules by which SQL converts times in a zone: see [`GetTimeZone`].
    async fn time_zone(&self, _name: &str) -> Result<Option<Vec<u8>>, DatabaseError> {
        Ok(None)
    }

    /// Advances the horizon as far as possible. Returns a position at which the feed contains it.
    async fn settle_horizon(&self) -> Result<Position, DatabaseError>;

    /// Durably turns cleanup on or off.
    async fn set_cleanup(&self, automatic: bool) -> Result<(), DatabaseError>;

    /// Cleans this process's own rows, leader or not, once it has reached `through`.
    async fn clean_up(&self, through: Position) -> CleanupProgress;

    /// Makes every process of the database call [`CommitFeed::trim`]. A failure does no harm.
    async fn trim_feed(&self, trim: FeedTrim);

    /// Drops a generation if a transaction that has not begun to commit is building it. That
    /// transaction can then neither search it nor commit.
    async fn fail_build(&self, generation: Generation);

    /// If a lost generation serves an index, durably marks that index as stale, so that it never
    /// answers again, and only then calls [`Link::drop_generation`](crate::Link::drop_generation).
    /// The link calls again if nothing comes of it.
    async fn mark_stale(&self, generation: Generation);

    /// The names of the stale indexes that the link should have rebuilt.
    async fn indexes_to_rebuild(&self) -> Vec<String>;

    /// Rebuilds an index in a transaction of its own, if it is still stale. Otherwise it says why it
    /// could not. It must not wait long for another transaction's lock on the index.
    async fn rebuild(&self, index: &str) -> Result<(), String>;

    /// Merges this member's scoped keys with those in the database's tables, in both directions, or says
    /// why it cannot. It is called every second, never twice at once. A database that is backed up only
    /// by its folders needs no table.
    async fn sync_key_tables(&self, _: &NodeDiscovery) -> Result<(), String> {
        Ok(())
    }

    /// The status of this process.
    async fn describe(&self) -> StoreReport;
}

/// A database, as far as its epoch lets it serve the nodes.
#[derive(Clone)]
struct Holder(Arc<dyn Database>, Claimant);

impl Holder {
    /// The epoch, if the database holds one and has begun an incarnation in it.
    fn epoch(&self) -> Result<Epoch, DatabaseError> {
        let has_begun = |_: &Epoch| self.0.link().is_some_and(|link| link.refusal().is_none());
        self.1.serving_epoch().filter(has_begun).ok_or(DatabaseError::NotLeading)
    }

    /// What `call` returns, if the database holds one epoch both before and after it.
    async fn serve<T>(
        &self,
        call: impl Future<Output = Result<T, DatabaseError>>,
    ) -> Result<(Epoch, T), DatabaseError> {
        let epoch = self.epoch()?;
        let outcome = call.await;
        if self.epoch()? == epoch { Ok((epoch, outcome?)) } else { Err(DatabaseError::NotLeading) }
    }
}

/// Adds a handler for each request that nodes send to a database. Those that give out a snapshot or
/// the feed are refused unless `claimant` holds the epoch.
pub fn routes(router: Router, database: Arc<dyn Database>, claimant: &Claimant) -> Router {
    let holder = Holder(database.clone(), claimant.clone());
    let keys = (holder.clone(), KeySync::new(database.clone(), claimant.discovery().clone()));
    router
        .request_with(&keys, async |(it, keys), SyncKeys(live)| {
            Ok(it.serve(keys.answer(live)).await?.1)
        })
        .request_with(&holder, async |it, GetFreshSnapshot| it.serve(it.0.fresh()).await)
        .request_with(&holder, async |it, GetLoggedSnapshot| it.serve(it.0.logged()).await)
        .request_with(&holder, async |it, ResolveToken { token, keep_alive }| {
            it.0.admit_tokens()?;
            Ok(it.serve(it.0.resolve(&token, keep_alive)).await?.1)
        })
        .request_with(&holder, async |it, request: PinSnapshot| it.serve(it.0.pin(request)).await)
        .request_with(&holder, async |it, request| {
            Ok(it.serve(read_feed(&*it.0, request)).await?.1)
        })
        .request_with(&holder, async |it, request| {
            Ok(it.serve(void_acknowledgements(&*it.0, request)).await?.1)
        })
        .request_with(&holder, async |it, request| {
            Ok(it.serve(it.0.spend_first_scroll_id(request)).await?.1)
        })
        .request_with(&database, async |db, UnpinSnapshots { tokens }| db.unpin(&tokens).await)
        .request_with(&database, async |db, GetTimeZone(name)| db.time_zone(&name).await)
        .request_with(&database, async |db, ListPins| db.list_pins().await)
        .request_with(&database, async |db, ReleasePin { id }| db.release_pin(id).await)
        .request_with(&holder, async |it, lease| Ok(it.serve(it.0.renew(lease)).await?.1))
        .request_with(&database, async |db, shown: ExchangeBookmark| {
            db.exchange_bookmark(shown).await
        })
        .request_with(&database, async |db, AdvanceHorizon| db.settle_horizon().await)
        .request_with(&database, async |db, SetCleanup { automatic }| {
            db.set_cleanup(automatic).await
        })
        .request_with(&database, async |db, CleanUp { through }| {
            db.clean_up(through.unwrap_or_default()).await
        })
        .request(async |ReadLatencies| CommitLatencies::of_this_process())
        .request_with(&database, async |db, GetStoreReport| db.describe().await)
}

async fn void_acknowledgements(
    database: &dyn Database,
    VoidAcknowledgements { shard }: VoidAcknowledgements,
) -> Result<ReliedOn, DatabaseError> {
    // A link that starts after this has heard nothing yet. One that runs both before and after the
    // snapshot is of the snapshot's incarnation.
    let link = database.link();
    let nonce = database.logged().await?.snapshot.nonce;
    if link.as_ref().is_some_and(Link::has_stopped) {
        return Err(DatabaseError::NotLeading);
    }
    Ok(ReliedOn { nonce, mark: link.and_then(|link| link.void_acknowledgements(shard)) })
}

async fn read_feed(
    database: &dyn Database,
    ReadFeed { after, shards }: ReadFeed,
) -> Result<FeedReply, DatabaseError> {
    if !database.is_leading() {
        return Err(DatabaseError::NotLeading);
    }
    let feed = database.feed();
    if feed.lacks(after) {
        // A deposed leader lacks the later part of its own history. Once leadership has been
        // confirmed, the feed has everything of that history that the caller can have read.
        database.logged().await?;
    }
    if !feed.lacks(after) {
        let _ = tokio::time::timeout(LONG_POLL, feed.wait_past(after.position)).await;
        // The feed can only have changed its history meanwhile if this process is a follower now.
        return match feed.read(after, shards) {
            FeedReply::Diverged(_) => Err(DatabaseError::NotLeading),
            reply => Ok(reply),
        };
    }
    feed.note_diverged_reader(after);
    Ok(FeedReply::Diverged(feed.end()))
}
