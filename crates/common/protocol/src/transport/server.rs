//! The server side: a table of handlers, and a task for each connection.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::net::SocketAddr;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use snapdex_runtime::memory::MemoryBudget;
use snapdex_runtime::open_files::OpenFileShares;
use tokio::net::{TcpListener, TcpSocket, TcpStream, lookup_host};
use tokio::runtime::Handle;
use tokio::sync::oneshot::error::TryRecvError;
use tokio::sync::{Semaphore, oneshot};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout_at};
use tokio_util::task::AbortOnDropHandle;

use super::decode::{MAX_SCALAR_BYTES, decode};
use super::frame::{self, Frame, FrameKind};
use super::keepalive::ServerKeepalive;
use super::records::{PeerStream, RecordLayer};
use super::replies::Replies;
use super::{Channel, Message, Request, handshake};
use crate::{Cluster, MemberId};

/// The listen backlog. After a failover, whole pools of clients connect at once, and a client that
/// finds the backlog full retries only a second later.
const BACKLOG: u32 = 4096;
/// A process that has just been killed may release its folder before its ports.
const PORT_TIMEOUT: Duration = Duration::from_secs(2);
const PORT_RETRY: Duration = Duration::from_millis(20);
/// The limit on connections that have not completed the handshake. Any client can open them, and
/// each takes a file descriptor.
const MAX_UNGREETED: usize = 128;
/// At that limit, the oldest is closed once it has had this long. A member needs one round trip.
const GREETING_GRACE: Duration = Duration::from_millis(50);
/// The limit on connections that have completed it. Each other member needs one for each channel.
const MAX_GREETED: usize = 4096;
/// Refused callers try again and again, so at most one refusal is logged in this time.
const REFUSAL_LOG_INTERVAL: Duration = Duration::from_secs(10);
/// Requests that one connection may have in progress.
const MAX_REQUESTS: usize = 16 << 10;
/// The budget for replies that wait for room in an outbox, unless the router is given another.
const REPLY_MEMORY_BYTES: usize = 1 << 30;

/// Decodes a frame and acts on it. For a request, it returns the work of making the reply's frame.
type Handler = Box<dyn Fn(&Frame) -> postcard::Result<Option<ReplyFuture>> + Send + Sync>;
type ReplyFuture = BoxFuture<'static, Option<Vec<u8>>>;

/// What a process does with each type of request and message.
pub struct Router {
    handlers: HashMap<u16, Handler>,
    member: Option<MemberId>,
    /// The methods that a caller may use without naming this member.
    allowed_by_address: Vec<u16>,
    /// The methods whose work stops when the caller gives up.
    cancellable: Vec<u16>,
    search_runtime: Option<Handle>,
    reply_memory: MemoryBudget,
}

impl Default for Router {
    fn default() -> Self {
        Router {
            handlers: HashMap::new(),
            member: None,
            allowed_by_address: Vec::new(),
            cancellable: Vec::new(),
            search_runtime: None,
            reply_memory: MemoryBudget::new(REPLY_MEMORY_BYTES),
        }
    }
}

/// Why a process cannot listen.
#[derive(Debug, thiserror::Error)]
#[error("cannot listen on {address}: {reason}")]
pub struct BindError {
    address: String,
    reason: String,
}

/// Listens on `address`. If the port is in use, it waits a moment for it.
pub async fn bind(address: &str) -> Result<TcpListener, BindError> {
    let give_up = Instant::now() + PORT_TIMEOUT;
    let reason = loop {
        match listen(address).await {
            Ok(listener) => {
                if let Some(bound) = listener.local_addr().ok().filter(|&it| is_hidden(address, it))
                {
                    tracing::warn!(
                        "{address} is {bound} here, so no other host can reach this port; if they \
                         should, bind 0.0.0.0 (for members, with --listen), or correct /etc/hosts"
                    );
                }
                return Ok(listener);
            }
            Err(error) if error.kind() != io::ErrorKind::AddrInUse => break error.to_string(),
            Err(_) if Instant::now() < give_up => sleep(PORT_RETRY).await,
            Err(_) => break "the port is in use; stop what holds it, or choose another".into(),
        }
    };
    Err(BindError { address: address.into(), reason })
}

/// Whether a name that may be meant for other hosts has led to a loopback address. Debian and Ubuntu
/// give a host's own name the address 127.0.1.1.
fn is_hidden(address: &str, bound: SocketAddr) -> bool {
    let is_meant_to_be_local =
        address.parse::<SocketAddr>().is_ok() || address.to_lowercase().contains("localhost");
    bound.ip().is_loopback() && !is_meant_to_be_local
}

async fn listen(address: &str) -> io::Result<TcpListener> {
    let listen_at = |address: SocketAddr| {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(BACKLOG)
    };
    let nowhere = Err(io::Error::other("the name has no address"));
    lookup_host(address).await?.fold(nowhere, |earlier, next| earlier.or_else(|_| listen_at(next)))
}

impl Router {
    /// A router that rejects connections that are meant for any other member.
    pub fn of(member: MemberId) -> Self {
        Router { member: Some(member), ..Router::default() }
    }

    /// Serves `R` even to a caller that knows only an address, and so names no member. `R` must be
    /// harmless, because a stranger who holds any address that such a caller tries can pass its
    /// connection on to any member.
    pub fn allow_by_address<R: Request>(mut self) -> Self {
        self.allowed_by_address.push(R::METHOD);
        self
    }

    /// Has the connections of [`Channel::Search`], and their requests, run on `runtime`.
    pub fn with_search_runtime(self, runtime: Handle) -> Self {
        Router { search_runtime: Some(runtime), ..self }
    }

    /// Charges the replies that wait for room in an outbox to `budget`.
    pub fn with_reply_memory(self, budget: MemoryBudget) -> Self {
        Router { reply_memory: budget, ..self }
    }

    /// Drops the future that answers an `R` when its connection ends, or when a caller on
    /// [`Channel::Search`] stops waiting.
    pub fn cancellable<R: Request>(mut self) -> Self {
        self.cancellable.push(R::METHOD);
        self
    }

    /// Answers requests of type `R`, each in a task. That runs on even if the caller goes away,
    /// unless `R` is [cancellable](Router::cancellable).
    pub fn request<R: Request, F>(self, answer: impl Fn(R) -> F + Send + Sync + 'static) -> Self
    where
        F: Future<Output = R::Reply> + Send + 'static,
    {
        self.route(R::METHOD, move |frame| {
            let reply = answer(decode(&frame.body, R::MAX_SCALAR_BYTES)?);
            let call = frame.call;
            let encode = move |reply| frame::encode(FrameKind::Reply, R::METHOD, call, &reply);
            Ok(Some(reply.map(encode).boxed()))
        })
    }

    /// As [`Router::request`], for a function that also takes a clone of `state`.
    pub fn request_with<S, R: Request, F>(
        self,
        state: &S,
        answer: impl Fn(S, R) -> F + Send + Sync + 'static,
    ) -> Self
    where
        S: Clone + Send + Sync + 'static,
        F: Future<Output = R::Reply> + Send + 'static,
    {
        let state = state.clone();
        self.request(move |request| answer(state.clone(), request))
    }

    /// Takes messages of type `M`, in order, on the connection's own task: `take` must not block.
    pub fn message<M: Message>(self, take: impl Fn(M) + Send + Sync + 'static) -> Self {
        self.route(M::METHOD, move |frame| {
            take(decode(&frame.body, MAX_SCALAR_BYTES)?);
            Ok(None)
        })
    }

    fn route(
        mut self,
        method: u16,
        handler: impl Fn(&Frame) -> postcard::Result<Option<ReplyFuture>> + Send + Sync + 'static,
    ) -> Self {
        let earlier = self.handlers.insert(method, Box::new(handler));
        assert!(earlier.is_none(), "method {method} has two handlers");
        self
    }

    /// Serves the members of `cluster`, and keeps its secret up to date with the files. It never
    /// ends, and dropping it closes its connections.
    pub fn serve(
        self,
        listener: TcpListener,
        cluster: &Cluster,
    ) -> impl Future<Output = ()> + Send + use<> {
        let router = Arc::new(self);
        let cluster = Arc::new(cluster.clone());
        let refusals = Arc::new(RefusalLog::default());
        let places = Arc::new(Semaphore::new(MAX_GREETED.min(OpenFileShares::current().members)));
        async move {
            let _reloading =
                AbortOnDropHandle::new(tokio::spawn(cluster.secret.clone().follow_files()));
            let mut connections = JoinSet::new();
            // For each recent connection, the end of its grace, and a channel that closes when it has
            // greeted. Dropping the channel before then closes the connection.
            let mut recent = VecDeque::<(Instant, oneshot::Receiver<()>)>::new();
            loop {
                while connections.try_join_next().is_some() {}
                recent.retain_mut(|(_, greeted)| greeted.try_recv() == Err(TryRecvError::Empty));
                if recent.len() >= MAX_UNGREETED
                    && let Some((grace_end, greeted)) = recent.pop_front()
                {
                    let _ = timeout_at(grace_end, greeted).await;
                }
                match listener.accept().await {
                    Ok((stream, from)) => {
                        let router = router.clone();
                        let cluster = cluster.clone();
                        let refusals = refusals.clone();
                        let places = places.clone();
                        let (ungreeted, greeted) = oneshot::channel();
                        recent.push_back((Instant::now() + GREETING_GRACE, greeted));
                        connections.spawn(async move {
                            if let Err(error) =
                                router.accept(stream, &cluster, &places, ungreeted).await
                                && (handshake::is_refusal(&error)
                                    || error.kind() == io::ErrorKind::QuotaExceeded)
                            {
                                refusals.record(from, &error);
                            }
                        });
                    }
                    Err(error) => {
                        tracing::warn!("cannot accept a connection: {error}");
                        sleep(Duration::from_millis(100)).await;
                    }
                }
            }
        }
    }

    /// Greets a caller, and serves it on the runtime of its channel until the connection fails.
    async fn accept(
        self: Arc<Self>,
        socket: TcpStream,
        cluster: &Cluster,
        places: &Semaphore,
        mut ungreeted: oneshot::Sender<()>,
    ) -> io::Result<()> {
        let (stream, introduction) = tokio::select! {
            biased;
            greeted = handshake::answer(socket, cluster, self.member) => greeted?,
            () = ungreeted.closed() => return Err(io::ErrorKind::TimedOut.into()),
        };
        let _place = places.try_acquire().map_err(|_| {
            let reason = "members have too many connections open; raise the limit on open files";
            io::Error::new(io::ErrorKind::QuotaExceeded, reason)
        })?;
        drop(ungreeted);
        introduction.check()?;
        if !cluster.identity.is_seated(introduction.theirs, false) {
            return Err(handshake::unseated());
        }
        let is_named = self.member.is_none() || introduction.callee == self.member;
        tokio::select! {
            ended = self.serve_channel(stream, introduction.channel, is_named) => ended,
            _ = introduction.revoked(cluster, false) => Ok(()),
        }
    }

    async fn serve_channel(
        self: Arc<Self>,
        stream: PeerStream,
        channel: Channel,
        is_named: bool,
    ) -> io::Result<()> {
        let (socket, records) = RecordLayer::detach(*stream);
        let Some(runtime) = self.search_runtime.clone().filter(|_| channel == Channel::Search)
        else {
            return Err(self.serve_connection(socket, records, channel, is_named).await);
        };
        // The socket has to leave this runtime's poller, and join the other's.
        let socket = socket.into_std()?;
        let serving = async move {
            let socket = TcpStream::from_std(socket)?;
            Err(self.serve_connection(socket, records, channel, is_named).await)
        };
        AbortOnDropHandle::new(runtime.spawn(serving)).await?
    }

    async fn serve_connection(
        &self,
        socket: TcpStream,
        records: Arc<RecordLayer>,
        channel: Channel,
        is_named: bool,
    ) -> io::Error {
        let replies = Arc::new(Replies::new(channel, self.reply_memory.clone()));
        let _closing = replies.closed.drop_guard_ref();
        let slots = Arc::new(Semaphore::new(MAX_REQUESTS));
        let receive = |frame: Frame| {
            if !is_named && !self.allowed_by_address.contains(&frame.method) {
                return Err(io::Error::other("it has not named the member that it calls"));
            }
            match frame.kind {
                FrameKind::Cancel => replies.end_cancellable(frame.call),
                _ => self.dispatch(&frame, &replies, &slots),
            }
            Ok(())
        };
        tokio::select! {
            error = frame::run_connection(socket, records, &replies.outbox, ServerKeepalive::new(), receive) => error,
            () = replies.closed.cancelled() => io::Error::other("it does not read its replies"),
        }
    }

    fn dispatch(&self, frame: &Frame, replies: &Arc<Replies>, slots: &Arc<Semaphore>) {
        let kind = frame.kind;
        let method = frame.method;
        let call = frame.call;
        let refuse = |reason| {
            if kind == FrameKind::Request {
                replies.refuse(method, call, reason);
            }
        };
        let Some(handler) = self.handlers.get(&method) else {
            return refuse("it does not serve such requests");
        };
        let Ok(slot) = slots.clone().try_acquire_owned() else {
            return refuse("it has too many requests in progress");
        };
        match handler(frame) {
            Ok(Some(replying)) => {
                let replies = replies.clone();
                // The call is registered here and not in its task, since the frame that cancels it
                // may have been read already.
                let cancelled =
                    self.cancellable.contains(&method).then(|| replies.begin_cancellable(call));
                tokio::spawn(async move {
                    let answering = async {
                        let reply = match AssertUnwindSafe(replying).catch_unwind().await {
                            Ok(reply) => reply.ok_or(frame::REPLY_TOO_LARGE),
                            Err(_) => Err("it failed; see its log"),
                        };
                        replies.send(method, call, reply).await;
                    };
                    match cancelled {
                        Some(cancelled) => {
                            cancelled.run_until_cancelled(answering).await;
                            replies.end_cancellable(call);
                        }
                        None => answering.await,
                    }
                    drop(slot);
                });
            }
            Ok(None) => refuse("it takes that as a message, not a request"),
            Err(_) => refuse("it cannot read the request"),
        }
    }
}

/// When a refusal was last logged.
#[derive(Default)]
struct RefusalLog(Mutex<Option<Instant>>);

impl RefusalLog {
    fn record(&self, from: SocketAddr, error: &io::Error) {
        let mut last = self.0.lock();
        if last.is_none_or(|last| last.elapsed() >= REFUSAL_LOG_INTERVAL) {
            *last = Some(Instant::now());
            tracing::warn!("refused a connection from {from}: {error}");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_hosts_name_on_loopback_is_worth_a_warning() {
        let is_hidden = |address, bound: &str| is_hidden(address, bound.parse().unwrap());
        assert!(is_hidden("db-1:1", "127.0.1.1:1") && !is_hidden("db-1:1", "192.0.2.1:1"));
        assert!(!is_hidden("localhost:1", "[::1]:1") && !is_hidden("127.0.0.1:1", "127.0.0.1:1"));
    }

    #[tokio::test]
    async fn a_port_that_is_in_use_is_waited_for_but_not_for_ever() {
        let replica_node = bind("127.0.0.1:0").await.unwrap();
        let address = replica_node.local_addr().unwrap().to_string();
        assert!(bind(&address).await.unwrap_err().to_string().contains("the port is in use"));

        let mut successor = bind(&address).boxed();
        assert!((&mut successor).now_or_never().is_none());
        drop(replica_node);
        successor.await.unwrap();
    }
}
