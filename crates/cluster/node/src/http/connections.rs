//! Accepting HTTP connections, and closing those that only hold resources.
//!
//! Each connection takes a file descriptor, which the node also needs for its log and segments, and
//! an unread response takes memory. So the number of connections is limited, and so is the time that
//! a client may keep one waiting. At the limit, the connections that have been idle for longest make
//! way for new ones, as in nginx, so that idle clients cannot lock others out.
//!
//! A client may be sending a request just as its connection is closed, and that request then fails. So
//! while most connections have never sent a request, only those are closed, as in a segmented LRU cache.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::serve::Listener;
use foldhash::HashMap;
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{AbortHandle, Id, JoinSet};
use tokio::time::{Instant, interval};

/// How long a connection may go without sending the whole head of a request.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// How long a client has to send a body, and to read a response.
pub const TRANSFER_TIMEOUT: Duration = Duration::from_secs(60);
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);
/// A node that is stopping keeps a connection until it has been idle for this long. A busy client will
/// use it before then, and is told in the response that it closes, so none of its requests is lost.
const DRAINING_IDLE_TIMEOUT: Duration = Duration::from_secs(1);
const DRAINING_SWEEP_INTERVAL: Duration = Duration::from_millis(20);
/// At the limit, one connection in this many is closed, so that the search for them is rare.
const EVICTION_RATIO: usize = 32;

/// What a connection is doing. At the limit, connections are closed in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ConnectionPhase {
    /// It waits for its first request.
    New,
    /// It waits for another request.
    Idle,
    /// It has a response that the client has not read yet.
    Sending,
    /// It reads a request's body or works on the request. Each has its own timeout.
    Serving,
}

/// A connection's phase, and when it began.
#[derive(Clone)]
pub struct ConnectionState(Arc<Mutex<(ConnectionPhase, Instant)>>);

impl ConnectionState {
    pub fn enter(&self, phase: ConnectionPhase) {
        *self.0.lock() = (phase, Instant::now());
    }

    /// Records that a response has been sent. A pipelined request may have begun already.
    pub fn finish_sending(&self) {
        let mut state = self.0.lock();
        if state.0 == ConnectionPhase::Sending {
            *state = (ConnectionPhase::Idle, Instant::now());
        }
    }

    fn get(&self) -> (ConnectionPhase, Instant) {
        *self.0.lock()
    }

    fn has_timed_out(&self, now: Instant, idle_timeout: Duration) -> bool {
        match self.get() {
            (ConnectionPhase::New | ConnectionPhase::Idle, since) => now >= since + idle_timeout,
            (ConnectionPhase::Sending, since) => now >= since + TRANSFER_TIMEOUT,
            (ConnectionPhase::Serving, _) => false,
        }
    }
}

/// The open connections. Dropping it closes them.
#[derive(Default)]
struct Connections {
    tasks: JoinSet<()>,
    /// The tasks that have not been told to end.
    open: HashMap<Id, (AbortHandle, ConnectionState)>,
}

impl Connections {
    fn spawn<F>(&mut self, serve: impl FnOnce(ConnectionState) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let state = ConnectionState(Arc::new(Mutex::new((ConnectionPhase::New, Instant::now()))));
        let task = self.tasks.spawn(serve(state.clone()));
        self.open.insert(task.id(), (task, state));
    }

    fn close_timed_out(&mut self, idle_timeout: Duration) {
        let now = Instant::now();
        let timed_out =
            self.open.extract_if(|_, (_, state)| state.has_timed_out(now, idle_timeout));
        timed_out.for_each(|(_, (task, _))| task.abort());
    }

    /// Waits until every connection has closed or fallen idle.
    async fn drain(mut self) {
        let mut sweeps = interval(DRAINING_SWEEP_INTERVAL);
        while !self.tasks.is_empty() {
            tokio::select! {
                _ = self.tasks.join_next() => {}
                _ = sweeps.tick() => self.close_timed_out(DRAINING_IDLE_TIMEOUT),
            }
        }
    }

    fn evict(&mut self) {
        let mut ranked: Vec<_> = self.open.iter().map(|(&id, it)| (it.1.get(), id)).collect();
        // If new connections are few, even the oldest of them may only just have been accepted.
        let new = ranked.iter().filter(|((phase, _), _)| *phase == ConnectionPhase::New).count();
        let first_phase =
            if 2 * new > ranked.len() { ConnectionPhase::New } else { ConnectionPhase::Idle };
        ranked.sort_unstable_by_key(|&((phase, since), _)| (phase.max(first_phase), since));
        for (_, id) in &ranked[..ranked.len().div_ceil(EVICTION_RATIO)] {
            self.open.remove(id).inspect(|(task, _)| task.abort());
        }
    }
}

/// Runs `serve` for each connection, with at most `max_connections` open and one more being accepted.
/// After `stop` it refuses new connections, and returns once the others have been answered.
pub async fn accept<F>(
    mut listener: TcpListener,
    max_connections: usize,
    stop: impl Future<Output = ()>,
    serve: impl Fn(TcpStream, ConnectionState) -> F,
) where
    F: Future<Output = ()> + Send + 'static,
{
    let mut connections = Connections::default();
    let mut sweeps = interval(SWEEP_INTERVAL);
    let mut stop = pin!(stop);
    loop {
        // A task that has been aborted keeps its socket until it has ended.
        let has_room = connections.tasks.len() <= max_connections;
        tokio::select! {
            biased;
            Some(ended) = connections.tasks.join_next_with_id() => {
                connections.open.remove(&ended.map_or_else(|error| error.id(), |(id, ())| id));
            }
            _ = sweeps.tick() => connections.close_timed_out(IDLE_TIMEOUT),
            () = &mut stop => break,
            (stream, _) = Listener::accept(&mut listener), if has_room => {
                if connections.open.len() >= max_connections {
                    connections.evict();
                }
                let _ = stream.set_nodelay(true);
                connections.spawn(|state| serve(stream, state));
            }
        }
    }
    // Closing the listener would reset the connections that the kernel has already accepted.
    while connections.tasks.len() <= max_connections
        && let Some(Ok((stream, _))) = TcpListener::accept(&listener).now_or_never()
    {
        connections.spawn(|state| serve(stream, state));
    }
    drop(listener);
    connections.drain().await;
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use tokio::time::advance;

    use super::*;

    fn open(connections: &mut Connections, phase: ConnectionPhase) {
        connections.spawn(|state| {
            state.enter(phase);
            pending()
        });
    }

    fn phases(connections: &Connections) -> Vec<ConnectionPhase> {
        let mut phases: Vec<_> = connections.open.values().map(|it| it.1.get().0).collect();
        phases.sort();
        phases
    }

    #[tokio::test(start_paused = true)]
    async fn clients_that_keep_a_connection_waiting_are_timed_out() {
        let mut connections = Connections::default();
        for phase in [ConnectionPhase::Idle, ConnectionPhase::Sending, ConnectionPhase::Serving] {
            open(&mut connections, phase);
        }
        advance(TRANSFER_TIMEOUT).await;
        connections.close_timed_out(IDLE_TIMEOUT);
        assert_eq!(phases(&connections), [ConnectionPhase::Idle, ConnectionPhase::Serving]);
        advance(IDLE_TIMEOUT - TRANSFER_TIMEOUT).await;
        connections.close_timed_out(IDLE_TIMEOUT);
        assert_eq!(phases(&connections), [ConnectionPhase::Serving]);
    }

    #[tokio::test(start_paused = true)]
    async fn new_connections_are_evicted_first_only_while_they_are_the_majority() {
        let mut connections = Connections::default();
        for phase in [ConnectionPhase::Idle, ConnectionPhase::New, ConnectionPhase::New] {
            advance(SWEEP_INTERVAL).await;
            open(&mut connections, phase);
        }
        connections.evict();
        assert_eq!(phases(&connections), [ConnectionPhase::New, ConnectionPhase::Idle]);
        connections.evict();
        assert_eq!(phases(&connections), [ConnectionPhase::New]);
        advance(IDLE_TIMEOUT).await;
        connections.close_timed_out(IDLE_TIMEOUT);
        assert_eq!(phases(&connections), []);
    }

    #[tokio::test(start_paused = true)]
    async fn the_longest_idle_connection_is_evicted_first() {
        let mut connections = Connections::default();
        for phase in [ConnectionPhase::Serving, ConnectionPhase::Idle, ConnectionPhase::Idle] {
            advance(SWEEP_INTERVAL).await;
            open(&mut connections, phase);
        }
        connections.evict();
        assert_eq!(phases(&connections), [ConnectionPhase::Idle, ConnectionPhase::Serving]);
        assert!(connections.open.values().any(|it| it.1.get().1 == Instant::now()));
    }
}
