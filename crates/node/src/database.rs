//! The database, as a node sees it: somewhere among the stores is a leader that grants snapshots.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use snapdex_mvcc::{Position, ShardId};
use snapdex_protocol::status::PinStatus;
use snapdex_protocol::to_database::{
    FeedReply, Fresh, Grant, Lease, ListPins, Pin, ReadFeed, Refusal, ReleasePin, Resolve,
    SetCleanup, SettleHorizon, TOKEN_BYTES, Terms, Unpin, token_is_not_open,
};
use snapdex_protocol::to_node::{LONG_POLL, NotLeader};
use snapdex_protocol::{Canvass, Channel, Member, MemberId, Network, Request};
use snapdex_schema::{ErrorKind, Result};
use tokio::runtime::Handle;
use tokio::sync::{Mutex, Semaphore, mpsc, oneshot, watch};
use tokio::time::sleep;

/// How long a store may take before the others are asked as well. It may have been paused.
const PATIENCE: Duration = Duration::from_millis(100);
const RETRY_PAUSE: Duration = Duration::from_millis(20);
const MAX_WAITING: usize = 4096;
/// Calls that clients ask for share the stores' threads with Raft. So only this many are in flight,
/// and each is small.
const MAX_CLIENT_CALLS: usize = 128;
/// How many of those the release of many pins may take.
const MAX_RESOLVING: usize = 8;

type Waiter = oneshot::Sender<Result<Grant>>;

/// A client of the database. Its calls go on until a leader answers, so callers bring a deadline.
#[derive(Clone)]
pub struct Database {
    stores: Arc<Stores>,
    waiting: mpsc::Sender<Waiter>,
}

struct Stores {
    network: Network,
    members: Vec<MemberId>,
    /// Which of them is thought to lead.
    guess: watch::Sender<MemberId>,
    client_calls: Semaphore,
    /// Calls that may concern every pin take turns.
    bulk_call: Mutex<()>,
}

impl Database {
    /// Clients' calls run on `requests`, so that a search need not cross to other threads and back.
    pub fn new(network: Network, requests: &Handle) -> Self {
        let members: Vec<_> = network.cluster().stores.iter().map(Member::id).collect();
        let stores = Arc::new(Stores {
            network,
            guess: watch::Sender::new(members[0]),
            members,
            client_calls: Semaphore::new(MAX_CLIENT_CALLS),
            bulk_call: Mutex::new(()),
        });
        let (waiting, waiters) = mpsc::channel(MAX_WAITING);
        requests.spawn(grant_in_rounds(stores.clone(), waiters));
        Database { stores, waiting }
    }

    /// A snapshot with every commit that anybody could have seen before this call.
    pub async fn fresh(&self) -> Result<Grant> {
        let (waiter, grant) = oneshot::channel();
        let _ = self.waiting.send(waiter).await;
        grant.await.map_err(|_| ErrorKind::Unavailable.because("the node is stopping"))?
    }

    /// The snapshot behind a token, if it is open.
    pub async fn resolve(&self, token: &str, keep_alive: Option<Duration>) -> Result<Grant> {
        if token.len() != TOKEN_BYTES {
            return Err(token_is_not_open());
        }
        self.stores.call_for_client(&Resolve { token: token.into(), keep_alive }).await
    }

    /// Pins a fresh snapshot, and returns its token.
    pub async fn pin(&self, index: String, keep_alive: Duration) -> Result<String> {
        self.stores.call_for_client(&Pin { index, keep_alive }).await
    }

    /// Releases pins, and says of each whether it was open. That is asked first, because a release
    /// whose reply is lost gets sent again, and then finds its own work.
    pub async fn unpin(&self, mut tokens: Vec<String>) -> Result<Vec<bool>> {
        let _turn = if tokens.len() > 1 { Some(self.stores.bulk_call.lock().await) } else { None };
        let mut were_open = Vec::with_capacity(tokens.len());
        for some in tokens.chunks(MAX_RESOLVING) {
            let grants = join_all(some.iter().map(|token| self.resolve(token, None))).await;
            were_open.extend(grants.into_iter().map(|g| g.is_ok_and(|g| g.pinned_index.is_some())));
        }
        tokens.retain(|token| token.len() == TOKEN_BYTES);
        self.stores.call_for_client(&Unpin { tokens }).await?;
        Ok(were_open)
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

    /// Renews this node's lease.
    pub async fn renew(&self, lease: Lease) -> Result<Terms> {
        self.stores.call(&lease, PATIENCE).await
    }

    /// A position by which the feed has a horizon that is as far on as it can be.
    pub async fn settle_horizon(&self) -> Result<Position> {
        self.stores.call(&SettleHorizon, PATIENCE).await
    }

    /// Turns cleanup on or off, for the whole cluster.
    pub async fn set_cleanup(&self, automatic: bool) -> Result<()> {
        self.stores.call(&SetCleanup { automatic }, PATIENCE).await
    }

    /// The feed after a position. If there is nothing yet, it waits a while for something.
    pub async fn read_feed(&self, after: Position, shards: Option<Vec<ShardId>>) -> FeedReply {
        let request = ReadFeed { after, shards };
        loop {
            // A long wait looks just like a paused leader, so we rely on other calls to notice one.
            let mut guess = self.stores.guess.subscribe();
            tokio::select! {
                reply = self.stores.call(&request, 2 * LONG_POLL) => match reply {
                    Ok(reply) => return reply,
                    Err(_) => sleep(RETRY_PAUSE).await,
                },
                _ = guess.changed() => {}
            }
        }
    }
}

/// Serves all who wait with one round trip. Whoever comes while it is under way waits for the next,
/// since this one's snapshot may be from before they asked.
async fn grant_in_rounds(stores: Arc<Stores>, mut waiters: mpsc::Receiver<Waiter>) {
    let mut round = Vec::new();
    while waiters.recv_many(&mut round, MAX_WAITING).await > 0 {
        let grant = stores.call_on(Channel::Search, &Fresh, PATIENCE).await;
        for waiter in round.drain(..) {
            let _ = waiter.send(grant.clone());
        }
    }
}

impl Stores {
    async fn call_for_client<R, T>(&self, request: &R) -> Result<T>
    where
        R: Request<Reply = Result<T, Refusal>>,
    {
        let _permit = self.client_calls.acquire().await;
        self.call_on(Channel::Search, request, PATIENCE).await
    }

    async fn call<R, T>(&self, request: &R, patience: Duration) -> Result<T>
    where
        R: Request<Reply = Result<T, Refusal>>,
    {
        self.call_on(Channel::Control, request, patience).await
    }

    async fn call_on<R, T>(&self, channel: Channel, request: &R, patience: Duration) -> Result<T>
    where
        R: Request<Reply = Result<T, Refusal>>,
    {
        let guess = *self.guess.borrow();
        let judge = |reply| match reply {
            Ok(reply) => Ok(Ok(reply)),
            Err(Refusal::Failed(error)) => Ok(Err(error)),
            Err(Refusal::NotLeading) => Err(NotLeader::default()),
        };
        let canvass = Canvass { members: &self.members, guess, patience };
        let (leader, reply) = canvass.call(&self.network.on(channel), request, judge).await;
        if leader != guess {
            self.guess.send_if_modified(|guess| std::mem::replace(guess, leader) != leader);
        }
        reply
    }
}
