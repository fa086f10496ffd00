//! A backend's end of its socket to the relay.
//!
//! It blocks for at most [`POLL_INTERVAL`] at a time, and the statement can be cancelled between
//! two waits. Partly written or read data stays in the buffers, so the connection survives a
//! cancellation.

use std::io::{self, Read, Write};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use nix::poll::{PollFd, PollFlags, poll};
use serde::de::DeserializeOwned;
use snapdex_mvcc::Incarnation;
use snapdex_schema::{Error, ErrorKind, Result};
use socket2::{Domain, SockAddr, Socket, Type};

use crate::epoch_obstacle::EpochObstacle;
use crate::error::refuse;
use crate::pg::shared_memory::{self, RelaySharedCounters};
use crate::pg::transaction::{self, waiting};
use crate::pg::{DatabaseId, after_commit, postmaster_waker};
use crate::settings;
use crate::wire::{self, Call, MAX_FRAME_BYTES, Request};

const MAX_SHORT_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const WAKE_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(20);
/// Requests are buffered up to this size, unless a call needs them to be sent sooner.
const BUFFER_BYTES: usize = 64 << 10;
const SHORT_REPLY_BYTES: usize = 512;
/// After this many bytes, a long statement asks the relay whether its changes are still getting
/// through.
const CHECK_BYTES: u64 = 8 << 20;

pub struct Connection {
    socket: UnixStream,
    incarnation: Incarnation,
    outgoing: Vec<u8>,
    incoming: Vec<u8>,
    written_bytes: u64,
    checked_bytes: u64,
    last_call: u64,
    is_broken: bool,
}

/// Tells the relay to stop a search that has timed out, or whose statement is cancelled.
struct UnansweredSearch<'a>(&'a mut Connection);

/// A byte offset in the stream of requests on a connection.
#[derive(Clone, Copy)]
pub struct StreamOffset(u64);

/// The shared memory, if this server can have a relay.
pub fn shared() -> &'static RelaySharedCounters {
    shared_memory::get().unwrap_or_else(|| {
        refuse!(WRONG_STATE, "add snapdex to shared_preload_libraries, and restart PostgreSQL");
    })
}

/// How long to wait where the wait cannot be cancelled, or its failure is not reported.
pub fn short_timeout() -> Duration {
    settings::timeout().min(MAX_SHORT_TIMEOUT)
}

/// How long a commit may wait. PostgreSQL stops the timer of `statement_timeout` before it commits,
/// so we apply that limit here.
pub fn commit_timeout() -> Duration {
    settings::timeout().min(transaction::statement_timeout().unwrap_or(Duration::MAX))
}

/// Whether a relay is serving just now.
pub fn has_relay() -> bool {
    shared_memory::get().is_some_and(|shared| shared.incarnation().is_some())
}

/// The error for a writer whose relay has stopped, and has lost the writer's changes.
pub fn lost() -> Error {
    ErrorKind::Unavailable.because(
        "this transaction has lost its connection to the Snapdex relay; roll it back and try again",
    )
}

impl Connection {
    /// Connects, waiting for a relay that is starting.
    pub fn open() -> Result<Connection> {
        Connection::open_by(relay_deadline())
    }

    /// The same, for a backend that is known to have a relay. It raises no error.
    pub fn open_by(deadline: Instant) -> Result<Connection> {
        await_unless_refused(deadline, |shared| shared.incarnation().and_then(Connection::to))
    }

    /// Connects to the worker of a standby, waiting for one that is starting.
    pub fn to_standby_worker() -> Result<Connection> {
        if let Err(problem) = settings::cluster() {
            refuse!(WRONG_STATE, "{problem}");
        }
        let deadline = Instant::now() + short_timeout();
        while Instant::now() < deadline {
            let is_running = shared().has_standby_worker.load(SeqCst);
            match is_running.then(|| Connection::to(Incarnation::default())).flatten() {
                Some(connection) => return Ok(connection),
                None => transaction::pause(RETRY_DELAY),
            }
        }
        Err(ErrorKind::Unavailable
            .because("the Snapdex standby worker is not running; search on the primary"))
    }

    /// Whether the other end is still there. No reply may be due.
    pub fn is_open(&self) -> bool {
        poll(&mut [PollFd::new(self.socket.as_fd(), PollFlags::POLLIN)], 0_u16) == Ok(0)
    }

    /// Connects to one incarnation, if that can be done at once.
    pub fn to(incarnation: Incarnation) -> Option<Connection> {
        let mut connection = Connection {
            socket: waiting(connect).ok()?,
            incarnation,
            outgoing: Vec::new(),
            incoming: Vec::new(),
            written_bytes: 0,
            checked_bytes: 0,
            last_call: 0,
            is_broken: false,
        };
        connection.queue(&Request::Hello { incarnation, database: DatabaseId::current() });
        Some(connection)
    }

    /// Sends a request without waiting for an answer. If that fails it disconnects, which has the
    /// same effect.
    pub fn tell(&mut self, request: &Request) {
        self.queue(request);
        if self.flush(Instant::now()).is_err() {
            self.disconnect();
        }
    }

    pub fn incarnation(&self) -> Incarnation {
        self.incarnation
    }

    /// Whether the connection is unbroken, and its incarnation is still being served.
    pub fn is_usable(&self) -> bool {
        !self.is_broken && shared().incarnation() == Some(self.incarnation)
    }

    /// Disconnects, so that the relay closes this session's tokens and aborts its writer.
    pub fn disconnect(&mut self) -> Error {
        let _ = self.socket.shutdown(std::net::Shutdown::Both);
        self.is_broken = true;
        lost()
    }

    /// Queues a request, and returns its frame.
    pub fn queue(&mut self, request: &Request) -> &[u8] {
        let start = self.outgoing.len();
        wire::encode(request, &mut self.outgoing);
        &self.outgoing[start..]
    }

    /// Where the next request will be.
    pub fn offset(&self) -> StreamOffset {
        StreamOffset(self.written_bytes + self.outgoing.len() as u64)
    }

    /// Removes the queued requests from `offset` on, unless some have been sent. Returns whether it
    /// did.
    pub fn retract(&mut self, offset: StreamOffset) -> bool {
        let kept = offset.0.checked_sub(self.written_bytes);
        kept.inspect(|&kept| self.outgoing.truncate(kept as usize)).is_some()
    }

    /// Sends the buffer if it is full. This blocks if the cluster is behind, which gives
    /// backpressure.
    pub fn flush_if_full(&mut self) -> Result<()> {
        if self.outgoing.len() < BUFFER_BYTES {
            Ok(())
        } else if self.written_bytes < self.checked_bytes + CHECK_BYTES {
            self.flush(Instant::now() + settings::timeout())
        } else {
            self.call(Call::Check)
        }
    }

    /// Sends a call and waits for its reply. `T` must be the reply type that the call documents.
    pub fn call<T: DeserializeOwned>(&mut self, call: Call) -> Result<T> {
        self.call_within(call, settings::timeout())
    }

    /// As [`Connection::call`], for a search, which must not run on while the session is idle.
    pub fn search<T: DeserializeOwned>(&mut self, call: Call) -> Result<T> {
        let unanswered = UnansweredSearch(self);
        let answer = unanswered.0.call(call)?;
        std::mem::forget(unanswered);
        Ok(answer)
    }

    pub fn call_within<T: DeserializeOwned>(&mut self, call: Call, timeout: Duration) -> Result<T> {
        let deadline = Instant::now() + timeout;
        let start = self.offset();
        self.last_call += 1;
        if self.queue(&Request::Call(self.last_call, Box::new(call))).len() > MAX_FRAME_BYTES {
            self.retract(start);
            return Err(ErrorKind::Invalid.because("the body is too large"));
        }
        self.flush(deadline)?;
        self.checked_bytes = self.written_bytes;
        loop {
            let Some((frame, rest)) = wire::split(&self.incoming) else {
                self.receive(deadline)?;
                continue;
            };
            let reply = postcard::take_from_bytes::<u64>(frame).and_then(|(number, reply)| {
                (number == self.last_call).then(|| postcard::from_bytes(reply)).transpose()
            });
            self.incoming = rest.to_vec();
            if let Some(reply) = reply.map_err(|_| self.disconnect())? {
                return reply;
            }
        }
    }

    pub fn flush(&mut self, deadline: Instant) -> Result<()> {
        while !self.outgoing.is_empty() {
            // The buffer is brought up to date before anything can interrupt us.
            let outcome = waiting(|| self.write_some());
            self.check_io_result(outcome, deadline)?;
        }
        self.outgoing.shrink_to(2 * BUFFER_BYTES);
        Ok(())
    }

    fn write_some(&mut self) -> io::Result<usize> {
        let count = self.socket.write(&self.outgoing)?;
        self.outgoing.drain(..count);
        self.written_bytes += count as u64;
        Ok(count)
    }

    fn receive(&mut self, deadline: Instant) -> Result<()> {
        let mut buffer = vec![0; self.incoming.len().clamp(SHORT_REPLY_BYTES, 4 * BUFFER_BYTES)];
        let outcome = waiting(|| {
            // A read that blocked would also be woken, for nothing, when the relay read our
            // request.
            let readable = PollFd::new(self.socket.as_fd(), PollFlags::POLLIN);
            if poll(&mut [readable], POLL_INTERVAL.as_millis() as u16)? == 0 {
                return Err(io::ErrorKind::WouldBlock.into());
            }
            let count = self.socket.read(&mut buffer)?;
            self.incoming.extend(&buffer[..count]);
            Ok(count)
        });
        self.check_io_result(outcome, deadline)
    }

    fn check_io_result(&mut self, outcome: io::Result<usize>, deadline: Instant) -> Result<()> {
        use io::ErrorKind::{Interrupted, WouldBlock};
        match outcome.map_err(|error| error.kind()) {
            Ok(1..) => Ok(()),
            Err(Interrupted | WouldBlock) if !is_over(deadline) => {
                transaction::pause(Duration::ZERO);
                Ok(())
            }
            Err(Interrupted | WouldBlock) => Err(ErrorKind::Unavailable.because(
                "the search cluster did not answer within snapdex.timeout, or at a commit within \
                 statement_timeout; run `snapdex status` to see which nodes are down",
            )),
            _ => Err(self.disconnect()),
        }
    }
}

impl Drop for UnansweredSearch<'_> {
    /// This may run while an error unwinds, so it neither calls PostgreSQL nor waits. If the socket is
    /// full, the request is sent with the next.
    fn drop(&mut self) {
        self.0.queue(&Request::GiveUp);
        let writable = PollFd::new(self.0.socket.as_fd(), PollFlags::POLLOUT);
        if !self.0.is_broken && poll(&mut [writable], 0_u16) == Ok(1) {
            _ = self.0.write_some();
        }
    }
}

/// Waits until the relay can build an index, which needs the cluster's epoch. A superuser's build may
/// take the cluster over, if this server has the address of the one that holds it.
pub fn await_epoch() -> Result<()> {
    let mut request = None;
    await_relay(relay_deadline(), |shared| {
        if shared.serves_with_epoch() {
            return Some(Ok(()));
        }
        let obstacle = shared.obstacle().filter(|it| it.needs_operator())?;
        // Our workers are superusers too, but nobody has asked for their builds.
        if !transaction::is_superuser() || transaction::is_background_worker() {
            return Some(Err(obstacle.error()));
        }
        let request =
            request.get_or_insert_with(|| shared.takeovers_asked.fetch_add(1, SeqCst) + 1);
        (shared.takeovers_refused.load(SeqCst) >= *request).then(|| Err(obstacle.error()))
    })
}

/// Waits while this is a promoted standby whose old primary may still answer searches. That is for
/// commits which change an indexed table, or may, and need no relay otherwise.
pub fn await_deposition() -> Result<()> {
    let is_over = |shared: &RelaySharedCounters| !shared.must_depose_primary.load(SeqCst);
    if shared_memory::get().is_none_or(is_over) || transaction::is_standby() {
        return Ok(());
    }
    await_unless_refused(relay_deadline(), |shared| is_over(shared).then_some(()))
}

/// As [`await_relay`], but it gives up soon if the relay waits for an operator.
fn await_unless_refused<T>(
    deadline: Instant,
    mut attempt: impl FnMut(&RelaySharedCounters) -> Option<T>,
) -> Result<T> {
    let began = Instant::now();
    await_relay(deadline, |shared| {
        let outcome = attempt(shared);
        // An operator may just have removed the obstacle.
        let is_final = |it: &EpochObstacle| it.needs_operator() && began.elapsed() >= WAKE_INTERVAL;
        outcome.map(Ok).or(shared.obstacle().filter(is_final).map(|it| Err(it.error())))
    })
}

/// Waits for a relay that has not been serving so far.
pub fn await_next_relay(last: Incarnation) -> Result<()> {
    await_relay(relay_deadline(), |shared| {
        shared.incarnation().filter(|&it| it > last).map(|_| Ok(()))
    })
}

/// When to give up a wait for the relay that begins now. It fails at once if none will ever answer.
fn relay_deadline() -> Instant {
    shared();
    expect_relay();
    Instant::now() + settings::timeout()
}

/// Whether a wait must end. One that cannot be interrupted must not hold up a shutdown.
pub fn is_over(deadline: Instant) -> bool {
    Instant::now() >= deadline || after_commit::is_terminating()
}

/// Repeats `attempt` until it has an outcome, or `deadline` has passed.
fn await_relay<T>(
    deadline: Instant,
    mut attempt: impl FnMut(&RelaySharedCounters) -> Option<Result<T>>,
) -> Result<T> {
    let shared = shared();
    let mut woken = Instant::now();
    loop {
        if let Some(outcome) = attempt(shared) {
            return outcome;
        }
        if is_over(deadline) {
            let not_running = || {
                ErrorKind::Unavailable
                    .because("the Snapdex relay is not running; PostgreSQL's log says why")
            };
            return Err(shared.obstacle().map_or_else(not_running, EpochObstacle::error));
        }
        if woken.elapsed() >= WAKE_INTERVAL {
            postmaster_waker::wake();
            woken = Instant::now();
        }
        transaction::pause(RETRY_DELAY);
    }
}

/// Fails at once where no relay will ever answer.
pub fn expect_relay() {
    if transaction::is_parallel_worker() {
        refuse!(
            NOT_SUPPORTED,
            "a parallel worker cannot use Snapdex, because it does not know its transaction's \
             changes; mark the calling function PARALLEL RESTRICTED"
        );
    }
    if transaction::is_standby() {
        refuse!(
            NOT_SUPPORTED,
            "a standby can search, but has no tokens and changes no index; connect to the primary"
        );
    }
    // A relay that is running has read the secret, whatever has happened to its file since.
    if !has_relay()
        && let Err(problem) = settings::cluster()
    {
        refuse!(WRONG_STATE, "{problem}");
    }
}

/// With a timeout set, a signal ends a wait whatever its handler's flags.
fn connect() -> io::Result<UnixStream> {
    let socket = Socket::new(Domain::UNIX, Type::STREAM, None)?;
    socket.set_write_timeout(Some(POLL_INTERVAL))?;
    socket.connect(&SockAddr::unix(wire::SOCKET)?)?;
    Ok(socket.into())
}
