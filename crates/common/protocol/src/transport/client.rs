//! The client side: a connection to each peer, opened on first use and reopened when it fails.
//!
//! Peers are discovered while the process runs, and may change their addresses. There is no way to
//! tell which of two addresses is newer, so a few are kept and tried in turn, and the handshake
//! shows which is right.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Once, Weak};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use snapdex_schema::{Error, ErrorKind};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

use super::encryption::FrameKeys;
use super::frame::{self, Frame, FrameKind};
use super::handshake::Introduction;
use super::keepalive::ClientKeepalive;
use super::outbox::Outbox;
use super::twins::Twins;
use super::{Channel, Message, Request, handshake, move_check};
use crate::identity::{Role, Sighting};
use crate::{Cluster, Member, MemberId, essential};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const RECONNECT_PAUSE: Duration = Duration::from_millis(50);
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
    pub(crate) twins: Arc<Twins>,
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
    peers: Weak<Peers>,
    twins: Arc<Twins>,
    channel: Channel,
    runtime: Handle,
    epoch: Instant,
    started: Once,
    down: AtomicBool,
    sighting: Mutex<Sighting>,
    /// How many attempts in a row have had no answer.
    unanswered: AtomicUsize,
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
            twins: Arc::new(Twins::new(cluster.clone())),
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
        self.twins.note(member);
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

    /// Looks for the member `id` only at `addresses` from its next connection on, if there are any.
    pub fn redirect(&self, id: MemberId, addresses: BTreeSet<String>) {
        let both = self.peers.read().get(&id).cloned().filter(|_| !addresses.is_empty());
        for Peer(connection) in both.into_iter().flatten() {
            *connection.addresses.lock() = addresses.iter().take(MAX_ADDRESSES).cloned().collect();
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
        nodes.retain(|node| self.cluster.stores.iter().all(|store| store.name != node.name));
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

    /// If the member `id` answers under this process's cluster id, forgets all of its other addresses.
    /// It returns whether it does.
    pub fn forget_other_addresses(&self, id: MemberId) -> bool {
        let Some(both) = self.peers.read().get(&id).cloned() else { return false };
        let control = &both[Channel::Control as usize].0;
        let address = control.address();
        let answers = self.cluster.identity.id().map(Sighting::Member) == Some(self.sighting(id))
            && !control.down.load(Relaxed);
        if answers {
            both.iter().for_each(|Peer(to)| *to.addresses.lock() = [address.clone()].into());
        }
        answers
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
                peers: Arc::downgrade(&self.peers),
                twins: self.twins.clone(),
                channel,
                runtime: runtime.clone(),
                epoch: self.epoch,
                started: Once::new(),
                down: AtomicBool::new(false),
                sighting: Mutex::default(),
                unanswered: AtomicUsize::new(0),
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
        match self.peer(id) {
            Some(peer) => peer.call(request).await,
            None => Err(CallError { peer: id.to_string(), reason: "it is not a member".into() }),
        }
    }

    /// Connects to `callee`, or else to whichever member is at `address`, and completes the handshake.
    pub async fn connect_at(
        cluster: &Cluster,
        address: &str,
        callee: Option<MemberId>,
    ) -> io::Result<(TcpStream, FrameKeys)> {
        let mut stream = timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await??;
        let introduction = handshake::call(&mut stream, cluster, callee, Channel::Control).await?;
        introduction.check()?;
        Ok((stream, introduction.keys))
    }

    /// Calls whichever member of `cluster` is at `address`, over a connection of its own. It serves
    /// only the requests that it [allows by address](super::Router::allow_by_address).
    pub async fn call_at<R: Request>(
        cluster: &Cluster,
        address: &str,
        request: &R,
    ) -> io::Result<R::Reply> {
        let (stream, keys) = Network::connect_at(cluster, address, None).await?;
        let outbox = Outbox::default();
        let mut reply = None;
        outbox.push(&frame::encode(FrameKind::Request, R::METHOD, 0, request).unwrap_or_default());
        let receive = |frame: Frame| {
            reply =
                postcard::from_bytes(&frame.body).ok().filter(|_| frame.kind == FrameKind::Reply);
            Err(io::Error::other("it gave no answer that could be read"))
        };
        let keepalive = ClientKeepalive::new(Instant::now(), &outbox, || true);
        let error = frame::run_connection(stream, keys, &outbox, keepalive, receive).await;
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
    pub(crate) fn sighting(&self, id: MemberId) -> Sighting {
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

    /// What to tell an operator, while this node uses no store because one runs at two addresses.
    pub fn twin_stores(&self) -> Option<String> {
        self.twins.problem()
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
        let failed = |reason: String| CallError { peer: self.0.name.clone(), reason };
        let call = PendingCall { connection: &self.0, id: self.0.next_call.fetch_add(1, Relaxed) };
        let frame = frame::encode(FrameKind::Request, R::METHOD, call.id, request)
            .ok_or_else(|| failed("the request is too large to send".into()))?;
        let (sender, reply) = oneshot::channel();
        self.0.calls.lock().insert(call.id, sender);
        if !self.outbox().send_on(self.0.channel, &frame) {
            self.0.calls.lock().remove(&call.id);
            return Err(failed("too much is waiting to be sent to it".into()));
        }
        let body = reply.await.map_err(|error| failed(error.to_string()))?.map_err(failed)?;
        let decoded = postcard::from_bytes(&body);
        // The connection's task allocated these bytes, and may still share their buffer.
        snapdex_runtime::memory::uncharged(|| drop(body));
        decoded.map_err(|error| failed(format!("a garbled reply: {error}")))
    }

    /// Sends `message`, or drops it if the peer is down or far behind. It never blocks. It may
    /// cost a system call, so the caller should put all that it has to say in one message.
    pub fn send<M: Message>(&self, message: &M) {
        if let Some(frame) = frame::encode(FrameKind::Message, M::METHOD, 0, message) {
            self.outbox().write(&frame);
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
}

impl Drop for PendingCall<'_> {
    fn drop(&mut self) {
        let is_unanswered = self.connection.calls.lock().remove(&self.id).is_some();
        if is_unanswered && self.connection.channel == Channel::Search {
            let cancel = frame::encode(FrameKind::Cancel, 0, self.id, &()).unwrap_or_default();
            self.connection.outbox.push_beyond_limit(&cancel);
        }
    }
}

/// Runs a peer's connection until the peer is dropped.
fn keep_connected(peer: &Peer) -> impl Future<Output = Option<()>> + use<> {
    let weak = Arc::downgrade(&peer.0);
    let outbox = peer.0.outbox.clone();
    let epoch = peer.0.epoch;
    let identity = peer.0.cluster.identity.clone();
    let (name, twins) = (peer.0.name.clone(), peer.0.twins.clone());
    async move {
        loop {
            let connected = weak.upgrade()?.connect().await;
            let error = match connected {
                Ok((stream, introduction, callee)) => {
                    let departure = async {
                        match identity.moves().zip(callee.as_ref()) {
                            Some((moves, callee)) => moves.departure_of(callee).await,
                            None => std::future::pending().await,
                        }
                    };
                    let is_store = introduction.theirs.role >= Role::Store;
                    let receive = |frame| match weak.upgrade() {
                        Some(connection) => connection.receive(frame),
                        None => Err(io::ErrorKind::NotConnected.into()),
                    };
                    let has_calls = || weak.upgrade().is_some_and(|it| !it.calls.lock().is_empty());
                    let keepalive = ClientKeepalive::new(epoch, &outbox, has_calls);
                    tokio::select! {
                        error = frame::run_connection(stream, introduction.keys, &outbox, keepalive, receive) => error,
                        () = identity.clone().changed_from(introduction.ours.id) => {
                            io::Error::other("this member has taken another cluster id")
                        }
                        error = twins.found(&name) => error,
                        error = identity.seeds_object(introduction.ours.id), if is_store => error,
                        () = departure => move_check::superseded(),
                    }
                }
                Err(error) => error,
            };
            weak.upgrade()?.fail(&error);
            sleep(RECONNECT_PAUSE).await;
        }
    }
}

impl Connection {
    fn address(&self) -> String {
        self.addresses.lock()[0].clone()
    }

    async fn connect(&self) -> io::Result<(TcpStream, Introduction, Option<Member>)> {
        let address = self.address();
        let greeted = self.greet(&address).await;
        if let Ok((_, them)) = &greeted {
            self.unanswered.store(0, Relaxed);
            *self.sighting.lock() = them.theirs.id.map_or(Sighting::Unaffiliated, Sighting::Member);
        } else if self.unanswered.fetch_add(1, Relaxed) + 1 >= self.addresses.lock().len() {
            // A dead address must not hide what another has shown, or several peers that have moved
            // might never be seen at the same time.
            *self.sighting.lock() = Sighting::Unreachable;
        }
        let (stream, introduction) = greeted?;
        introduction.check()?;
        if introduction.theirs.role >= Role::Store {
            self.cluster.identity.check_seeds(introduction.ours.id).await?;
        }
        let (callee, twins) =
            tokio::join!(self.check_moves(&introduction, &address), self.twins.check(&self.name));
        let callee = callee?;
        twins?;
        self.is_refusal_logged.store(false, Relaxed);
        if self.down.swap(false, Relaxed) {
            tracing::info!(channel = ?self.channel, "reached {}", self.name);
        }
        Ok((stream, introduction, callee))
    }

    /// Fails if either side is a superseded store. If either is one of several stores, it returns the
    /// callee, at the address that it takes for its own.
    async fn check_moves(
        &self,
        Introduction { ours, theirs, .. }: &Introduction,
        address: &str,
    ) -> io::Result<Option<Member>> {
        let Cluster { identity, stores, .. } = &*self.cluster;
        let has_store = ours.role.max(theirs.role) >= Role::Store;
        let is_needed = stores.len() > 1 && has_store && theirs.role != Role::Client;
        let Some(moves) = identity.moves().filter(|_| is_needed) else { return Ok(None) };
        if ours.role == Role::Node {
            move_check::ask_nodes(moves, &self.other_nodes()).await;
        }
        move_check::exchange(&self.cluster, moves, &self.name, address).await.map(Some)
    }

    fn other_nodes(&self) -> Vec<Peer> {
        let Some(peers) = self.peers.upgrade() else { return Vec::new() };
        let me = self.cluster.identity.whereabouts().map(|(id, _)| id);
        let is_other_node =
            |id| Some(id) != me && self.cluster.stores.iter().all(|store| store.id() != id);
        let peers = peers.read();
        let nodes = peers.iter().filter(|(id, _)| is_other_node(**id));
        nodes.map(|(_, both)| both[Channel::Control as usize].clone()).collect()
    }

    async fn greet(&self, address: &str) -> io::Result<(TcpStream, Introduction)> {
        let connecting = TcpStream::connect(address);
        let mut stream = timeout(CONNECT_TIMEOUT, connecting).await??;
        // Connecting to a free local port can pick that same port as the source (a TCP
        // self-connection), which would keep its owner from binding it.
        if stream.local_addr()? == stream.peer_addr()? {
            return Err(io::ErrorKind::ConnectionRefused.into());
        }
        let callee = Some(MemberId::of(&self.name));
        let introduction =
            handshake::call(&mut stream, &self.cluster, callee, self.channel).await?;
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
