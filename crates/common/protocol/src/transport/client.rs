//! The client side: a connection to each peer, opened on first use and reopened when it fails.
//!
//! Peers are discovered while the process runs, and may change their addresses. There is no way to
//! tell which of two addresses is newer, so a few are kept and tried in turn, and the handshake
//! shows which is right.

use std::collections::{HashMap, HashSet, VecDeque};
use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Once};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use snapdex_schema::{Error, ErrorKind};
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

use super::dial::dial;
use super::frame::{self, Frame, FrameKind};
use super::handshake::Introduction;
use super::keepalive::{ClientKeepalive, SILENCE_TIMEOUT};
use super::outbox::{Order, Outbox};
use super::records::{PeerStream, RecordLayer};
use super::{Channel, Flow, Message, Request, handshake};
use crate::identity::Sighting;
use crate::{Cluster, ClusterIdentity, Member, MemberId, essential};

const RECONNECT_PAUSE: Duration = Duration::from_millis(50);
/// How long each round trip may take, of the five or so that a call over a connection of its own needs.
const STEP_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_PEERS: usize = 4096;
const MAX_ADDRESSES: usize = 3;

/// Why a call has no reply. The peer may have acted on it all the same.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{peer} did not answer: {reason}")]
pub struct CallError {
    peer: String,
    reason: String,
}

impl CallError {
    /// Whether the peer had a reply that was too large to send. Asking again would not help.
    pub fn is_reply_too_large(&self) -> bool {
        self.reason == frame::REPLY_TOO_LARGE
    }

    /// The error for a search, if the peer dropped the reply because too many others were waiting.
    pub fn overload(&self) -> Option<Error> {
        (self.reason == frame::NO_MEMORY_FOR_REPLY).then(|| {
            ErrorKind::Overloaded
                .because(format!("{self}; try again later, or raise --request-memory there"))
        })
    }
}

/// This process's connections to the members of its cluster.
#[derive(Clone)]
pub struct Network {
    cluster: Arc<Cluster>,
    /// The channel that this handle calls on.
    channel: Channel,
    control_runtime: Handle,
    search_runtime: Handle,
    epoch: Instant,
    peers: Arc<Peers>,
    /// Every store that has been a peer. The other peers are nodes.
    known_stores: Arc<RwLock<HashSet<MemberId>>>,
}

/// Each peer's connections, indexed by channel.
type Peers = RwLock<HashMap<MemberId, [Peer; 2]>>;

/// One member, as something to call.
#[derive(Clone)]
pub struct Peer(Arc<Connection>);

struct Connection {
    name: String,
    /// The first is in use, or is the next to be tried.
    addresses: Mutex<VecDeque<String>>,
    cluster: Arc<Cluster>,
    channel: Channel,
    runtime: Handle,
    epoch: Instant,
    started: Once,
    down: AtomicBool,
    sighting: Mutex<Sighting>,
    /// Whether the last attempt found a store at another address than the record has for it.
    is_unseated: AtomicBool,
    /// Whether the log says, since the peer was last reached, why it refuses this process.
    is_refusal_logged: AtomicBool,
    outbox: Arc<Outbox>,
    next_call: AtomicU64,
    calls: Mutex<HashMap<u64, oneshot::Sender<Result<Bytes, String>>>>,
}

impl Network {
    /// Prepares connections, which will run on the current Tokio runtime.
    pub fn new(cluster: &Cluster) -> Self {
        Network::with_search_runtime(cluster, Handle::current())
    }

    /// As [`Network::new`], but the connections of [`Channel::Search`] run on `search_runtime`.
    pub fn with_search_runtime(cluster: &Cluster, search_runtime: Handle) -> Self {
        let cluster = Arc::new(cluster.clone());
        let network = Network {
            cluster: cluster.clone(),
            known_stores: Arc::new(RwLock::new(cluster.stores.iter().map(Member::id).collect())),
            channel: Channel::Control,
            control_runtime: Handle::current(),
            search_runtime,
            epoch: Instant::now(),
            peers: Arc::default(),
        };
        cluster.members().for_each(|member| network.learn(member));
        network
    }

    /// The same peers, called on `channel`. A new network calls on [`Channel::Control`].
    pub fn on(&self, channel: Channel) -> Self {
        Network { channel, ..self.clone() }
    }

    /// The cluster as this process was told of it. The map's roster says which nodes it has now.
    pub fn cluster(&self) -> &Cluster {
        &self.cluster
    }

    /// Adds a peer, or another address at which to look for one.
    pub fn learn(&self, member: &Member) {
        let known = self.peers.read().get(&member.id()).cloned();
        for Peer(connection) in known.or_else(|| self.add(member)).into_iter().flatten() {
            let mut addresses = connection.addresses.lock();
            if !addresses.contains(&member.address) {
                addresses.truncate(MAX_ADDRESSES - 1);
                addresses.insert(1, member.address.clone());
            }
        }
    }

    /// As [`Network::learn`], unless this process was configured with the member's address. That
    /// address may be specific to this process, such as a tunnel.
    pub fn learn_unless_told(&self, member: &Member) {
        let is_told = self.cluster.members().any(|told| told.name == member.name);
        if !is_told || self.peer(member.id()).is_none() {
            self.learn(member);
        }
    }

    /// The stores that this process works with: for a node the holder's, and for a store those of its
    /// own server. Until the map names them, they are those that it was told of.
    pub fn stores(&self) -> Vec<Member> {
        match self.cluster.identity.recorded_stores() {
            Some(seats) => seats.into_iter().map(|seat| seat.member).collect(),
            None => self.cluster.seed_stores(),
        }
    }

    /// Looks for the database at `stores` in place of the configured ones, until this process ends.
    pub fn refer_to(&self, stores: Vec<Member>) {
        self.known_stores.write().extend(stores.iter().map(Member::id));
        stores.iter().for_each(|store| self.learn(store));
        self.cluster.identity.refer_to(stores);
    }

    /// Looks for each of [`Network::stores`] at its recorded address too, unless this process was
    /// given one that may be a tunnel to it.
    pub(crate) fn learn_stores(&self) {
        for seat in self.cluster.identity.recorded_stores().unwrap_or_default() {
            let id = seat.member.id();
            self.known_stores.write().insert(id);
            let is_unseated = self.peer(id).is_some_and(|peer| peer.0.is_unseated.load(Relaxed));
            match seat.moved_from.is_some() || is_unseated || self.is_foreign(id) {
                true => self.learn(&seat.member),
                false => self.learn_unless_told(&seat.member),
            }
        }
    }

    /// Stops trying to reach a peer.
    pub fn forget(&self, id: MemberId) {
        self.peers.write().remove(&id);
    }

    /// Every node that this process has been told of or has learnt of, by name.
    pub fn nodes(&self) -> Vec<Member> {
        let member =
            |[Peer(to), _]: &[Peer; 2]| Member { name: to.name.clone(), address: to.address() };
        let mut nodes: Vec<Member> = self.peers.read().values().map(member).collect();
        nodes.retain(|node| !self.known_stores.read().contains(&node.id()));
        nodes.sort_by(|a, b| a.name.cmp(&b.name));
        nodes
    }

    /// Replaces the address of `member` by the one in use, if it answers there or if its own has been
    /// forgotten.
    pub fn update_address(&self, member: &mut Member) {
        let Some(Peer(connection)) = self.on(Channel::Control).peer(member.id()) else { return };
        let addresses = connection.addresses.lock();
        if !connection.down.load(Relaxed) || !addresses.contains(&member.address) {
            member.address.clone_from(&addresses[0]);
        }
    }

    /// The name of the member `id`, for people to read.
    pub fn name_of(&self, id: MemberId) -> String {
        self.peer(id).map_or_else(|| id.to_string(), |peer| peer.0.name.clone())
    }

    fn add(&self, member: &Member) -> Option<[Peer; 2]> {
        let peer = |channel, runtime: &Handle| {
            Peer(Arc::new(Connection {
                name: member.name.clone(),
                addresses: Mutex::new([member.address.clone()].into()),
                cluster: self.cluster.clone(),
                channel,
                runtime: runtime.clone(),
                epoch: self.epoch,
                started: Once::new(),
                down: AtomicBool::new(false),
                sighting: Mutex::default(),
                is_unseated: AtomicBool::new(false),
                is_refusal_logged: AtomicBool::new(false),
                outbox: Arc::default(),
                next_call: AtomicU64::new(0),
                calls: Mutex::default(),
            }))
        };
        let both = || {
            [
                peer(Channel::Control, &self.control_runtime),
                peer(Channel::Search, &self.search_runtime),
            ]
        };
        let mut peers = self.peers.write();
        (peers.len() < MAX_PEERS).then(|| peers.entry(member.id()).or_insert_with(both).clone())
    }

    /// The member `id`, if there is one.
    pub fn peer(&self, id: MemberId) -> Option<Peer> {
        self.peers.read().get(&id).map(|both| both[self.channel as usize].clone())
    }

    /// Calls the member `id`.
    pub async fn call<R: Request>(&self, id: MemberId, request: &R) -> Result<R::Reply, CallError> {
        self.call_in(None, id, request).await
    }

    /// The same, in `flow` if there is one: see [`Peer::call_in`].
    pub async fn call_in<R: Request>(
        &self,
        flow: Option<Flow>,
        id: MemberId,
        request: &R,
    ) -> Result<R::Reply, CallError> {
        match self.peer(id) {
            Some(peer) => peer.call_in(flow, request).await,
            None => Err(CallError { peer: id.to_string(), reason: "it is not a member".into() }),
        }
    }

    /// Connects to `callee`, or else to whichever member is at `address`, and completes the handshake.
    pub async fn connect_at(
        cluster: &Cluster,
        address: &str,
        callee: Option<MemberId>,
    ) -> io::Result<PeerStream> {
        Network::connect_within(cluster, address, callee, SILENCE_TIMEOUT).await
    }

    async fn connect_within(
        cluster: &Cluster,
        address: &str,
        callee: Option<MemberId>,
        step_limit: Duration,
    ) -> io::Result<PeerStream> {
        let (stream, introduction) =
            greet(cluster, address, callee, Channel::Control, step_limit).await?;
        introduction.check()?;
        Ok(stream)
    }

    /// Calls whichever member of `cluster` is at `address`, over a connection of its own. It serves
    /// only the requests that it [allows by address](super::Router::allow_by_address).
    pub async fn call_at<R: Request>(
        cluster: &Cluster,
        address: &str,
        request: &R,
    ) -> io::Result<R::Reply> {
        Network::call_once(Network::connect_at(cluster, address, None).await?, request).await
    }

    /// Calls `callee`, or else whichever member is at `address`, whatever cluster id it has. It uses a
    /// connection of its own, and gives up if any step takes a second.
    pub async fn call_as_client<R: Request>(
        cluster: &Cluster,
        address: &str,
        callee: Option<MemberId>,
        request: &R,
    ) -> io::Result<R::Reply> {
        Network::call_as_client_within(cluster, address, callee, request, STEP_TIMEOUT).await
    }

    /// The same, but each step may take `limit`.
    pub async fn call_as_client_within<R: Request>(
        cluster: &Cluster,
        address: &str,
        callee: Option<MemberId>,
        request: &R,
        limit: Duration,
    ) -> io::Result<R::Reply> {
        let client = Cluster { identity: ClusterIdentity::default(), ..cluster.clone() };
        let stream = Network::connect_within(&client, address, callee, limit).await?;
        timeout(limit, Network::call_once(stream, request)).await?
    }

    /// The cluster id of whatever answers as `member` at its address.
    pub(crate) async fn sight(cluster: &Cluster, member: &Member) -> Sighting {
        let client = Cluster { identity: ClusterIdentity::default(), ..cluster.clone() };
        let callee = Some(member.id());
        let greeted = greet(&client, &member.address, callee, Channel::Control, STEP_TIMEOUT).await;
        greeted.map_or(Sighting::Unreachable, |(_, introduction)| sighting_of(&introduction))
    }

    async fn call_once<R: Request>(stream: PeerStream, request: &R) -> io::Result<R::Reply> {
        let (socket, records) = RecordLayer::detach(*stream);
        let outbox = Outbox::default();
        let mut reply = None;
        let frame = frame::encode(FrameKind::Request, R::METHOD, 0, request).unwrap_or_default();
        outbox.push(&frame, Order::Express);
        let receive = |frame: Frame| {
            reply =
                postcard::from_bytes(&frame.body).ok().filter(|_| frame.kind == FrameKind::Reply);
            Err(io::Error::other("it gave no answer that could be read"))
        };
        let keepalive = ClientKeepalive::new(Instant::now(), &outbox, || true);
        let error = frame::run_connection(socket, records, &outbox, keepalive, receive).await;
        reply.ok_or(error)
    }

    /// Calls all of `members` at once, and returns the replies that arrive within `time_limit`.
    pub async fn call_all<R: Request>(
        &self,
        members: &[Member],
        request: &R,
        time_limit: Duration,
    ) -> HashMap<MemberId, R::Reply> {
        let calls = members.iter().map(Member::id).map(|id| async move {
            Some((id, timeout(time_limit, self.call(id, request)).await.ok()?.ok()?))
        });
        futures::future::join_all(calls).await.into_iter().flatten().collect()
    }

    /// What the last attempt to reach `id` showed of its cluster. Attempts go on from now on.
    fn sighting(&self, id: MemberId) -> Sighting {
        let peer = self.peers.read().get(&id).map(|both| both[Channel::Control as usize].clone());
        peer.map_or(Sighting::Unreachable, |peer| {
            peer.outbox();
            *peer.0.sighting.lock()
        })
    }

    /// Whether the member at the address of `id` belongs to another cluster of the same name.
    pub fn is_foreign(&self, id: MemberId) -> bool {
        let ids = (self.sighting(id), self.cluster.identity.id());
        matches!(ids, (Sighting::Member(theirs), Some(ours)) if theirs != ours)
    }

    /// Whether the member `id` has answered with this process's cluster id, when it was last tried.
    pub fn has_answered(&self, id: MemberId) -> bool {
        self.cluster.identity.id().map(Sighting::Member) == Some(self.sighting(id))
    }

    /// Whether `id` is down, and not merely waiting for one of the two to learn the cluster's id.
    pub fn is_unreachable(&self, id: MemberId) -> bool {
        self.is_down(id) && (self.sighting(id) == Sighting::Unreachable || self.is_foreign(id))
    }

    /// Whether this process has more to send to some peer than it can get rid of at once.
    pub fn has_backlog(&self) -> bool {
        self.peers.read().values().flatten().any(|peer| peer.0.outbox.has_backlog())
    }

    /// Whether frames of `flow` wait for some peer. A connection on which nothing moves is soon closed.
    pub fn is_sending(&self, flow: Flow) -> bool {
        self.peers.read().values().flatten().any(|peer| peer.progress_in(flow).is_some())
    }

    /// Whether the last attempt to reach `id` failed, on this channel or on the control channel,
    /// which is in use more steadily. It is a hint for choosing among peers.
    pub fn is_down(&self, id: MemberId) -> bool {
        self.peers.read().get(&id).is_none_or(|both| {
            let is_down = |channel| both[channel as usize].0.down.load(Relaxed);
            is_down(self.channel) || is_down(Channel::Control)
        })
    }
}

impl Peer {
    /// Sends `request`, and waits until it is answered or the connection fails. A live peer may
    /// take any length of time, so callers need their own deadline.
    pub async fn call<R: Request>(&self, request: &R) -> Result<R::Reply, CallError> {
        self.call_in(None, request).await
    }

    /// The same, behind all earlier frames of `flow`, if there is one. The outbox then has no limit, so
    /// the caller needs a window. If it gives up before the request has begun to leave, none of it does.
    pub async fn call_in<R: Request>(
        &self,
        flow: Option<Flow>,
        request: &R,
    ) -> Result<R::Reply, CallError> {
        let failed = |reason: String| CallError { peer: self.0.name.clone(), reason };
        let id = self.0.next_call.fetch_add(1, Relaxed);
        let frame = frame::encode(FrameKind::Request, R::METHOD, id, request)
            .ok_or_else(|| failed("the request is too large to send".into()))?;
        let order = flow.map_or(Order::by_size(&frame), Order::In);
        let _call = PendingCall { connection: &self.0, id, order };
        let (sender, reply) = oneshot::channel();
        self.0.calls.lock().insert(id, sender);
        if flow.is_some() {
            self.outbox().push_beyond_limit(&frame, order);
        } else if !self.outbox().send_on(self.0.channel, &frame) {
            self.0.calls.lock().remove(&id);
            return Err(failed("too much is waiting to be sent to it".into()));
        }
        drop(frame);
        let body = reply.await.map_err(|error| failed(error.to_string()))?.map_err(failed)?;
        let decoded = postcard::from_bytes(&body);
        // The connection's task allocated these bytes, and may still share their buffer.
        snapdex_runtime::memory::uncharged(|| drop(body));
        decoded.map_err(|error| failed(format!("a garbled reply: {error}")))
    }

    /// Sends `message` ahead of all data, or drops it if the peer is down or far behind. It never
    /// blocks. It may cost a system call, so the caller should put all that it has to say in one message.
    pub fn send<M: Message>(&self, message: &M) {
        self.write(message, Order::Express);
    }

    /// The same for a message with data, which goes behind all earlier frames of `flow`.
    pub fn send_in<M: Message>(&self, flow: Flow, message: &M) {
        self.write(message, Order::In(flow));
    }

    /// Whether no flow waits, and data of this size is so little that [`Peer::send`] may be used for it.
    pub fn has_express_room(&self, bytes: usize) -> bool {
        self.0.outbox.has_express_room(bytes)
    }

    /// While frames of `flow` wait, a number that changes whenever the queue that they are in moves.
    pub fn progress_in(&self, flow: Flow) -> Option<u64> {
        self.0.outbox.progress_in(flow)
    }

    fn write<M: Message>(&self, message: &M, order: Order) {
        if let Some(frame) = frame::encode(FrameKind::Message, M::METHOD, 0, message) {
            self.outbox().write(&frame, order);
        }
    }

    fn outbox(&self) -> &Outbox {
        self.0.started.call_once(|| drop(self.0.runtime.spawn(essential(keep_connected(self)))));
        &self.0.outbox
    }
}

/// Forgets a call when its caller stops waiting. A search is cancelled at the peer too.
struct PendingCall<'a> {
    connection: &'a Connection,
    id: u64,
    order: Order,
}

impl Drop for PendingCall<'_> {
    fn drop(&mut self) {
        let Connection { calls, channel, outbox, .. } = self.connection;
        if calls.lock().remove(&self.id).is_none() {
            return;
        }
        if let Order::In(flow) = self.order {
            outbox.withdraw(flow, self.id);
        }
        if *channel == Channel::Search {
            let cancel = frame::encode(FrameKind::Cancel, 0, self.id, &()).unwrap_or_default();
            outbox.push_beyond_limit(&cancel, self.order);
        }
    }
}

/// Runs a peer's connection until the peer is dropped.
fn keep_connected(peer: &Peer) -> impl Future<Output = Option<()>> + use<> {
    let weak = Arc::downgrade(&peer.0);
    let outbox = peer.0.outbox.clone();
    let epoch = peer.0.epoch;
    let cluster = peer.0.cluster.clone();
    async move {
        loop {
            let connected = weak.upgrade()?.connect().await;
            let error = match connected {
                Ok((stream, introduction)) => {
                    let (socket, records) = RecordLayer::detach(*stream);
                    let receive = |frame| match weak.upgrade() {
                        Some(connection) => connection.receive(frame),
                        None => Err(io::ErrorKind::NotConnected.into()),
                    };
                    let has_calls = || weak.upgrade().is_some_and(|it| !it.calls.lock().is_empty());
                    let keepalive = ClientKeepalive::new(epoch, &outbox, has_calls);
                    tokio::select! {
                        error = frame::run_connection(socket, records, &outbox, keepalive, receive) => error,
                        error = introduction.revoked(&cluster, true) => error,
                    }
                }
                Err(error) => error,
            };
            weak.upgrade()?.fail(&error);
            sleep(RECONNECT_PAUSE).await;
        }
    }
}

async fn greet(
    cluster: &Cluster,
    address: &str,
    callee: Option<MemberId>,
    channel: Channel,
    step_limit: Duration,
) -> io::Result<(PeerStream, Introduction)> {
    handshake::call(dial(address).await?, cluster, callee, channel, step_limit).await
}

fn sighting_of(introduction: &Introduction) -> Sighting {
    introduction.theirs.id.map_or(Sighting::Unaffiliated, Sighting::Member)
}

impl Connection {
    fn address(&self) -> String {
        self.addresses.lock()[0].clone()
    }

    async fn connect(&self) -> io::Result<(PeerStream, Introduction)> {
        let callee = Some(MemberId::of(&self.name));
        let greeted =
            greet(&self.cluster, &self.address(), callee, self.channel, SILENCE_TIMEOUT).await;
        *self.sighting.lock() =
            greeted.as_ref().map_or(Sighting::Unreachable, |it| sighting_of(&it.1));
        let (stream, introduction) = greeted?;
        introduction.check()?;
        let is_seated = self.cluster.identity.is_seated(introduction.theirs, true);
        self.is_unseated.store(!is_seated, Relaxed);
        if !is_seated {
            return Err(handshake::unseated());
        }
        self.is_refusal_logged.store(false, Relaxed);
        if self.down.swap(false, Relaxed) {
            let protocol = introduction.version;
            tracing::info!(channel = ?self.channel, protocol, "reached {}", self.name);
        }
        Ok((stream, introduction))
    }

    fn receive(&self, frame: Frame) -> io::Result<()> {
        let reply = match frame.kind {
            FrameKind::Reply => Ok(frame.body),
            FrameKind::Error => Err(postcard::from_bytes(&frame.body).unwrap_or_default()),
            _ => return Err(io::Error::other("it sent a frame that is not a reply")),
        };
        if let Some(caller) = self.calls.lock().remove(&frame.call) {
            let _ = caller.send(reply);
        }
        Ok(())
    }

    fn fail(&self, error: &io::Error) {
        // A peer that restarts with the wrong secret or id is down already, but must still be named.
        let is_news = handshake::is_refusal(error) && !self.is_refusal_logged.swap(true, Relaxed);
        if !self.down.swap(true, Relaxed) || is_news {
            tracing::warn!(channel = ?self.channel, "cannot reach {} at {}: {error}", self.name, self.address());
        }
        self.addresses.lock().rotate_left(1);
        // The outbox is cleared first, so every call whose frame is discarded is failed below.
        self.outbox.clear();
        for (_, caller) in self.calls.lock().drain() {
            let _ = caller.send(Err(error.to_string()));
        }
    }
}
