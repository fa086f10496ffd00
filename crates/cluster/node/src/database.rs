//! A node's client for the database, whose leading store provides snapshots.
//!
//! A fresh snapshot counts only if the map confirms its epoch, which is asked at the same time.
//!
//! A node that cannot reach that leader may still reach other nodes. So when a snapshot is late, it
//! also asks one of them to *relay* the request. The other node's call begins after the search did,
//! so its snapshot is just as fresh.
//!
//! The node's lease is renewed in the same way, twice per second, which shows whether the node is cut
//! off. Other calls are not sent both ways at once, because a pin would then be opened twice. They go
//! the way that the lease does.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use rand::seq::IteratorRandom;
use snapdex_mvcc::{FeedCursor, Position, ShardId};
use snapdex_protocol::known_keys::KeyReport;
use snapdex_protocol::map::MapId;
use snapdex_protocol::record::Epoch;
use snapdex_protocol::status::PinStatus;
use snapdex_protocol::to_database::{
    AdvanceHorizon, DatabaseError, ExchangeBookmark, FeedBookmark, FeedReply, GetFreshSnapshot,
    GetLoggedSnapshot, GetTimeZone, HorizonLease, LEASE, LeaseReply, ListPins, PinSnapshot,
    ReadFeed, ReleasePin, ReliedOn, ResolveToken, SearchSnapshot, SetCleanup, SpendFirstScrollId,
    SyncKeys, TOKEN_BYTES, UnpinSnapshots, VoidAcknowledgements, token_is_not_open,
};
use snapdex_protocol::to_node::{LONG_POLL, NotLeader};
use snapdex_protocol::{
    Channel, LeaderLookup, Member, MemberId, Network, Request, Router, essential, shared_calls,
};
use snapdex_schema::{ErrorKind, Result};
use tokio::runtime::Handle;
use tokio::sync::{Mutex, Semaphore, mpsc, oneshot, watch};
use tokio::time::{sleep, timeout};

use crate::map::{EpochCheck, PendingEpoch};

/// How long a store may take before the others are asked as well, in case it has been paused.
const HEDGE_AFTER: Duration = Duration::from_millis(100);
const RETRY_PAUSE: Duration = Duration::from_millis(20);
/// How long a snapshot may take before another node is asked to get it, and how long that node tries.
const RELAY_INTERVAL: Duration = Duration::from_millis(300);
/// How long a node tries to relay any other call. The longest of them waits for a lease to end.
const RELAY_TIMEOUT: Duration = LEASE.saturating_mul(2);
const MAX_WAITING: usize = 4096;
/// Calls that clients ask for share the stores' threads with Raft. So only this many are in flight,
/// and each is small.
const MAX_CLIENT_CALLS: usize = 128;
/// How many of those calls may be used by one release of many pins.
const MAX_RESOLVING: usize = 8;

type SnapshotWaiter = oneshot::Sender<Result<(Epoch, SearchSnapshot)>>;

/// A client of the database. Its calls retry until a leader answers, so callers need their own
/// deadline.
#[derive(Clone)]
pub struct DatabaseClient {
    stores: Arc<StoreClient>,
    waiting: mpsc::Sender<SnapshotWaiter>,
    epochs: EpochCheck,
}

struct StoreClient {
    me: MemberId,
    network: Network,
    /// The holder's stores.
    members: watch::Sender<Vec<MemberId>>,
    /// The store that is thought to lead.
    guess: watch::Sender<MemberId>,
    client_calls: Semaphore,
    /// Calls that may involve every pin run one at a time.
    bulk_call: Mutex<()>,
    /// Whether the last snapshot came through another node.
    needs_relay: AtomicBool,
    /// Whether the lease was last renewed through another node.
    was_lease_relayed: AtomicBool,
    /// The node that relays all calls, while this one is cut off.
    relay: watch::Sender<Option<MemberId>>,
}

impl DatabaseClient {
    /// Clients' calls run on `requests`, so that a search need not cross to other threads and back.
    pub fn new(me: MemberId, network: Network, epochs: EpochCheck, requests: &Handle) -> Self {
        let members: Vec<_> = network.stores().iter().map(Member::id).collect();
        let stores = Arc::new(StoreClient {
            me,
            network,
            guess: watch::Sender::new(members[0]),
            members: watch::Sender::new(members),
            client_calls: Semaphore::new(MAX_CLIENT_CALLS),
            bulk_call: Mutex::new(()),
            needs_relay: AtomicBool::new(false),
            was_lease_relayed: AtomicBool::new(false),
            relay: watch::Sender::new(None),
        });
        let (waiting, waiters) = mpsc::channel(MAX_WAITING);
        let asked = stores.clone();
        requests.spawn(essential(async move {
            shared_calls::serve(waiters, || asked.snapshot(&GetFreshSnapshot)).await
        }));
        tokio::spawn(essential(follow_holder(stores.clone())));
        DatabaseClient { stores, waiting, epochs }
    }

    /// Adds the answers to nodes that cannot reach the database themselves.
    pub fn routes(&self, router: Router) -> Router {
        let router = self.relay::<GetFreshSnapshot, _>(router, Channel::Search, RELAY_INTERVAL);
        let router = self.relay::<GetLoggedSnapshot, _>(router, Channel::Control, RELAY_INTERVAL);
        let router = self.relay::<ResolveToken, _>(router, Channel::Search, RELAY_INTERVAL);
        let router = self.relay::<HorizonLease, _>(router, Channel::Control, RELAY_INTERVAL);
        let router = self.relay::<PinSnapshot, _>(router, Channel::Search, RELAY_TIMEOUT);
        let router = self.relay::<UnpinSnapshots, _>(router, Channel::Search, RELAY_TIMEOUT);
        let router = self.relay::<SpendFirstScrollId, _>(router, Channel::Search, RELAY_TIMEOUT);
        let router = self.relay::<ListPins, _>(router, Channel::Search, RELAY_TIMEOUT);
        let router = self.relay::<ReleasePin, _>(router, Channel::Search, RELAY_TIMEOUT);
        let router = self.relay::<GetTimeZone, _>(router, Channel::Search, RELAY_TIMEOUT);
        let router = self.relay::<AdvanceHorizon, _>(router, Channel::Control, RELAY_TIMEOUT);
        let router = self.relay::<SyncKeys, _>(router, Channel::Control, RELAY_TIMEOUT);
        let router = self.relay::<SetCleanup, _>(router, Channel::Control, RELAY_TIMEOUT);
        let router = self.relay::<VoidAcknowledgements, _>(router, Channel::Control, RELAY_TIMEOUT);
        let router =
            router.request_with(&self.stores, async |stores, request: ExchangeBookmark| {
                stores.pass_on(Channel::Control, &request, 2 * LONG_POLL, RELAY_TIMEOUT).await
            });
        router.request_with(&self.stores, async |stores, request: ReadFeed| {
            stores.pass_on(Channel::Control, &request, 2 * LONG_POLL, RELAY_TIMEOUT).await
        })
    }

    /// Adds a handler that passes `R` on to the database, and tries for `limit`. Calls on the channel
    /// for searches come from clients, so they count towards this node's limit on those.
    fn relay<R, T>(&self, router: Router, channel: Channel, limit: Duration) -> Router
    where
        R: Request<Reply = Result<T, DatabaseError>> + Sync,
        T: Send,
    {
        let stores = self.stores.clone();
        router.request(move |request: R| {
            let stores = stores.clone();
            async move {
                let permit =
                    (channel == Channel::Search).then(|| stores.client_calls.try_acquire());
                let _permit = permit.transpose().map_err(|_| DatabaseError::NotLeading)?;
                stores.pass_on(channel, &request, HEDGE_AFTER, limit).await
            }
        })
    }

    /// A snapshot that includes every commit that the feed had before this call. No shard can delay it.
    pub async fn logged(&self) -> Result<SearchSnapshot> {
        self.confirmed(|| self.stores.snapshot(&GetLoggedSnapshot)).await
    }

    /// Begins to find out which epoch is the current one.
    pub fn check_epoch(&self) -> PendingEpoch<'_> {
        self.epochs.begin()
    }

    /// A snapshot, which is fresh if a [check](Self::check_epoch) confirms its epoch.
    pub async fn unconfirmed_snapshot(&self) -> Result<(Epoch, SearchSnapshot)> {
        let (waiter, search_snapshot) = oneshot::channel();
        let _ = self.waiting.send(waiter).await;
        search_snapshot.await.map_err(|_| ErrorKind::Unavailable.because("the node is stopping"))?
    }

    /// Repeats `call` until the map confirms the epoch under which it was answered.
    async fn confirmed<T, F>(&self, call: impl Fn() -> F) -> Result<T>
    where
        F: Future<Output = Result<(Epoch, T)>>,
    {
        loop {
            let pending = self.check_epoch();
            let (epoch, reply) = call().await?;
            if pending.confirms(epoch).await {
                return Ok(reply);
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// The snapshot behind a token, if it is open.
    pub async fn resolve(
        &self,
        token: &str,
        keep_alive: Option<Duration>,
    ) -> Result<SearchSnapshot> {
        if token.len() != TOKEN_BYTES {
            return Err(token_is_not_open());
        }
        let _permit = self.stores.client_calls.acquire().await;
        self.stores.snapshot(&ResolveToken { token: token.into(), keep_alive }).await
    }

    /// Pins a fresh snapshot, and returns its token.
    pub async fn pin(&self, request: PinSnapshot) -> Result<String> {
        self.confirmed(|| self.stores.call_for_client(&request)).await
    }

    /// Releases pins, and returns whether each was open. That is checked first, because a release
    /// whose reply is lost is sent again, and would then find its pins already closed.
    pub async fn unpin(&self, mut tokens: Vec<String>) -> Result<Vec<bool>> {
        let _turn = if tokens.len() > 1 { Some(self.stores.bulk_call.lock().await) } else { None };
        let mut were_open = Vec::with_capacity(tokens.len());
        for some in tokens.chunks(MAX_RESOLVING) {
            let search_snapshots =
                join_all(some.iter().map(|token| self.resolve(token, None))).await;
            were_open.extend(
                search_snapshots.into_iter().map(|g| g.is_ok_and(|g| g.pinned_index.is_some())),
            );
        }
        tokens.retain(|token| token.len() == TOKEN_BYTES);
        self.stores.call_for_client(&UnpinSnapshots { tokens }).await?;
        Ok(were_open)
    }

    /// Records that a scroll's first id has fetched a page. Returns whether it is surely the only one.
    pub async fn spend_first_scroll_id(&self, token: &str) -> Result<bool> {
        if token.len() != TOKEN_BYTES {
            return Err(token_is_not_open());
        }
        let request = SpendFirstScrollId { token: token.into(), nonce: rand::random() };
        self.stores.call_for_client(&request).await
    }

    /// The open pins.
    pub async fn list_pins(&self) -> Result<Vec<PinStatus>> {
        let _turn = self.stores.bulk_call.lock().await;
        self.stores.call_for_client(&ListPins).await
    }

    /// Releases the pin with this id, and says whether it was open.
    pub async fn release_pin(&self, id: u64) -> Result<bool> {
        let was_open = self.list_pins().await?.iter().any(|pin| pin.id == id);
        self.stores.call_for_client(&ReleasePin { id }).await?;
        Ok(was_open)
    }

    /// The database's rules for a zone, as a TZif file, if it has any of its own.
    pub async fn time_zone(&self, name: &str) -> Result<Option<Vec<u8>>> {
        self.stores.call_for_client(&GetTimeZone(name.into())).await
    }

    /// Renews this node's lease.
    pub async fn renew(&self, lease: HorizonLease) -> Result<LeaseReply> {
        let StoreClient { was_lease_relayed, relay, .. } = &*self.stores;
        let was_relayed = was_lease_relayed.load(Relaxed);
        let (reply, through) = self.stores.race(Channel::Control, &lease, was_relayed).await;
        was_lease_relayed.store(through.is_some(), Relaxed);
        // After an election either way may be the quicker, so one relayed renewal shows nothing.
        let through = through.filter(|_| was_relayed);
        relay.send_if_modified(|relay| std::mem::replace(relay, through) != through);
        reply
    }

    /// A position by which the feed has a horizon that is as far on as it can be.
    pub async fn settle_horizon(&self) -> Result<Position> {
        self.stores.call(&AdvanceHorizon, HEDGE_AFTER).await
    }

    /// Turns cleanup on or off, for the whole cluster.
    pub async fn set_cleanup(&self, automatic: bool) -> Result<()> {
        self.stores.call(&SetCleanup { automatic }, HEDGE_AFTER).await
    }

    /// Has the database store the keys of the `live` map, and say which that lacks.
    pub async fn sync_keys(&self, live: MapId) -> Result<KeyReport> {
        self.stores.call(&SyncKeys(live), HEDGE_AFTER).await
    }

    /// Voids what `shard` has acknowledged, and returns what commits rely on nevertheless.
    pub async fn void_acknowledgements(&self, shard: ShardId) -> Result<ReliedOn> {
        self.stores.call(&VoidAcknowledgements { shard }, HEDGE_AFTER).await
    }

    /// The feed after a cursor. If there is nothing yet, it waits a while for something.
    pub async fn read_feed(&self, after: FeedCursor, shards: Option<Vec<ShardId>>) -> FeedReply {
        self.long_poll(&ReadFeed { after, shards }).await
    }

    /// Shows the database this node's bookmark, and returns the one to keep in its place, if any.
    pub async fn exchange_bookmark(&self, bookmark: Option<FeedBookmark>) -> Option<FeedBookmark> {
        self.long_poll(&ExchangeBookmark { node: self.stores.me, bookmark }).await
    }

    async fn long_poll<R, T>(&self, request: &R) -> T
    where
        R: Request<Reply = Result<T, DatabaseError>>,
    {
        loop {
            // A long poll looks like a paused leader, so this relies on other calls to notice a
            // change of leader.
            let mut guess = self.stores.guess.subscribe();
            tokio::select! {
                reply = self.stores.call(request, 2 * LONG_POLL) => match reply {
                    Ok(reply) => return reply,
                    Err(_) => sleep(RETRY_PAUSE).await,
                },
                _ = guess.changed() => {}
            }
        }
    }
}

/// Keeps the list of stores in step with the map's record, since a new holder may have other names.
async fn follow_holder(stores: Arc<StoreClient>) {
    loop {
        let members: Vec<_> = stores.network.stores().iter().map(Member::id).collect();
        if *stores.members.borrow() != members {
            stores.guess.send_replace(members[0]);
            stores.members.send_replace(members);
        }
        sleep(HEDGE_AFTER).await;
    }
}

impl StoreClient {
    async fn snapshot<R, T>(&self, request: &R) -> Result<T>
    where
        R: Request<Reply = Result<T, DatabaseError>>,
    {
        let needs_relay = self.needs_relay.load(Relaxed);
        let (search_snapshot, through) = self.race(Channel::Search, request, needs_relay).await;
        self.needs_relay.store(through.is_some(), Relaxed);
        search_snapshot
    }

    /// Calls the leader, and other nodes too if it is late or `needs_relay`. Returns the first reply,
    /// and the node that relayed it, if any did.
    async fn race<R, T>(
        &self,
        channel: Channel,
        request: &R,
        needs_relay: bool,
    ) -> (Result<T>, Option<MemberId>)
    where
        R: Request<Reply = Result<T, DatabaseError>>,
    {
        let relayed = async {
            if !needs_relay {
                sleep(RELAY_INTERVAL).await;
            }
            let mut next = *self.relay.borrow();
            loop {
                if let Some(relay) = next.take().or_else(|| self.any_other_node(channel))
                    && let Ok(Some(reply)) =
                        timeout(2 * RELAY_INTERVAL, self.call_relay(channel, relay, request)).await
                {
                    return (reply, Some(relay));
                }
                sleep(RETRY_PAUSE).await;
            }
        };
        tokio::select! {
            biased;
            reply = self.call_leader(channel, request, HEDGE_AFTER) => (reply, None),
            relayed = relayed => relayed,
        }
    }

    fn any_other_node(&self, channel: Channel) -> Option<MemberId> {
        let network = self.network.on(channel);
        let nodes = network.nodes().into_iter().map(|node| node.id());
        nodes.filter(|&node| node != self.me && !network.is_down(node)).choose(&mut rand::rng())
    }

    /// The database's reply, unless `relay` gets none either.
    async fn call_relay<R, T>(
        &self,
        channel: Channel,
        relay: MemberId,
        request: &R,
    ) -> Option<Result<T>>
    where
        R: Request<Reply = Result<T, DatabaseError>>,
    {
        classify(self.network.on(channel).call(relay, request).await.ok()?).ok()
    }

    /// Relays another node's call. It answers as a store that does not lead, if it gets no reply
    /// within `limit`.
    async fn pass_on<R, T>(
        &self,
        channel: Channel,
        request: &R,
        hedge_after: Duration,
        limit: Duration,
    ) -> Result<T, DatabaseError>
    where
        R: Request<Reply = Result<T, DatabaseError>>,
    {
        let reply = timeout(limit, self.call_leader(channel, request, hedge_after)).await;
        Ok(reply.map_err(|_| DatabaseError::NotLeading)??)
    }

    async fn call_for_client<R, T>(&self, request: &R) -> Result<T>
    where
        R: Request<Reply = Result<T, DatabaseError>>,
    {
        let _permit = self.client_calls.acquire().await;
        self.call_on(Channel::Search, request, HEDGE_AFTER).await
    }

    async fn call<R, T>(&self, request: &R, hedge_after: Duration) -> Result<T>
    where
        R: Request<Reply = Result<T, DatabaseError>>,
    {
        self.call_on(Channel::Control, request, hedge_after).await
    }

    async fn call_on<R, T>(&self, channel: Channel, request: &R, hedge_after: Duration) -> Result<T>
    where
        R: Request<Reply = Result<T, DatabaseError>>,
    {
        let mut relays = self.relay.subscribe();
        loop {
            let relay = *relays.borrow_and_update();
            let call = async {
                match relay {
                    None => Some(self.call_leader(channel, request, hedge_after).await),
                    Some(relay) => self.call_relay(channel, relay, request).await,
                }
            };
            tokio::select! {
                biased;
                reply = call => match reply {
                    Some(reply) => return reply,
                    None => sleep(RETRY_PAUSE).await,
                },
                _ = relays.changed() => {}
            }
        }
    }

    async fn call_leader<R, T>(
        &self,
        channel: Channel,
        request: &R,
        hedge_after: Duration,
    ) -> Result<T>
    where
        R: Request<Reply = Result<T, DatabaseError>>,
    {
        let network = self.network.on(channel);
        let mut changes = self.members.subscribe();
        loop {
            let members = changes.borrow_and_update().clone();
            let guess = *self.guess.borrow();
            let lookup = LeaderLookup { members: &members, guess, hedge_after };
            let (leader, reply) = tokio::select! {
                biased;
                answer = lookup.call(&network, request, classify) => answer,
                _ = changes.changed() => continue,
            };
            if leader != guess {
                self.guess.send_if_modified(|guess| std::mem::replace(guess, leader) != leader);
            }
            return reply;
        }
    }
}

fn classify<T>(reply: Result<T, DatabaseError>) -> Result<Result<T>, NotLeader> {
    match reply {
        Ok(reply) => Ok(Ok(reply)),
        Err(DatabaseError::Failed(error)) => Ok(Err(error)),
        Err(DatabaseError::NotLeading) => Err(NotLeader::default()),
    }
}
