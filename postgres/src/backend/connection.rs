//! A backend's end of its socket to the relay.
//!
//! It blocks for a moment at a time, and between two moments the statement can be cancelled. What
//! was half written or half read then stays in its buffer, so the connection is still good.

use std::io::{self, Read, Write};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::time::{Duration, Instant};

use nix::poll::{PollFd, PollFlags, poll};
use serde::de::DeserializeOwned;
use snapdex_mvcc::Incarnation;
use snapdex_schema::{Error, ErrorKind, Result};
use socket2::{Domain, SockAddr, Socket, Type};

use crate::error::refuse;
use crate::pg::shared::{self, Shared};
use crate::pg::transaction::{self, waiting};
use crate::settings;
use crate::wire::{self, Call, MAX_FRAME_BYTES, Request};

const MAX_BRIEF_PATIENCE: Duration = Duration::from_secs(5);
const MOMENT: Duration = Duration::from_millis(100);
const RETRY_PAUSE: Duration = Duration::from_millis(20);
/// So much is gathered before it is written, unless something calls for it sooner.
const BUFFER_BYTES: usize = 64 << 10;
const SHORT_REPLY_BYTES: usize = 512;
/// A long statement asks this often whether it is still of any use.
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

/// A place in all that has been queued on a connection.
#[derive(Clone, Copy)]
pub struct Offset(u64);

/// The shared memory, if this server can have a relay.
pub fn shared() -> &'static Shared {
    shared::get().unwrap_or_else(|| {
        refuse!(WRONG_STATE, "add snapdex to shared_preload_libraries, and restart PostgreSQL");
    })
}

/// How long to wait where the wait cannot be cancelled, or its failure is not reported.
pub fn brief_patience() -> Duration {
    settings::timeout().min(MAX_BRIEF_PATIENCE)
}

/// How long a commit may wait. PostgreSQL stops the timer of `statement_timeout` before it commits,
/// so we apply that limit here.
pub fn commit_timeout() -> Duration {
    settings::timeout().min(transaction::statement_timeout().unwrap_or(Duration::MAX))
}

/// Whether a relay is serving this database just now.
pub fn has_relay() -> bool {
    shared::get().is_some_and(|shared| shared.incarnation().is_some())
        && transaction::database_name() == settings::database()
}

/// The error for a writer whose relay has gone, and has taken its changes along.
pub fn lost() -> Error {
    ErrorKind::Unavailable.because(
        "this transaction has lost touch with the Snapdex relay; roll it back and try again",
    )
}

impl Connection {
    /// Connects, waiting for a relay that is starting.
    pub fn open() -> Result<Connection> {
        let shared = shared();
        let give_up = Instant::now() + settings::timeout();
        expect_relay();
        loop {
            if let Some(incarnation) = shared.incarnation()
                && let Some(connection) = Connection::to(incarnation)
            {
                return Ok(connection);
            }
            if Instant::now() >= give_up {
                return Err(ErrorKind::Unavailable
                    .because("the Snapdex relay is not running; PostgreSQL's log says why"));
            }
            transaction::pause(RETRY_PAUSE);
        }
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
        connection.queue(&Request::Hello { incarnation, pid: std::process::id() as i32 });
        Some(connection)
    }

    /// Tells the relay something without waiting. If that fails, hanging up tells it as much.
    pub fn tell(&mut self, request: &Request) {
        self.queue(request);
        if self.flush(Instant::now()).is_err() {
            self.break_off();
        }
    }

    pub fn incarnation(&self) -> Incarnation {
        self.incarnation
    }

    /// Whether its relay may still be there.
    pub fn is_sound(&self) -> bool {
        !self.is_broken && shared().incarnation() == Some(self.incarnation)
    }

    /// Hangs up, so that the relay closes this session's tokens and aborts its writer.
    pub fn break_off(&mut self) -> Error {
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
    pub fn offset(&self) -> Offset {
        Offset(self.written_bytes + self.outgoing.len() as u64)
    }

    /// Takes back all from `offset` on, if none of it has been written.
    pub fn retract(&mut self, offset: Offset) -> bool {
        let kept = offset.0.checked_sub(self.written_bytes);
        kept.inspect(|&kept| self.outgoing.truncate(kept as usize)).is_some()
    }

    /// Writes what is queued if that is enough, and so waits if the cluster is behind.
    pub fn keep_up(&mut self) -> Result<()> {
        if self.outgoing.len() < BUFFER_BYTES {
            Ok(())
        } else if self.written_bytes < self.checked_bytes + CHECK_BYTES {
            self.flush(Instant::now() + settings::timeout())
        } else {
            self.call(Call::Check)
        }
    }

    /// Asks, and waits for the answer. `T` must be what the call names.
    pub fn call<T: DeserializeOwned>(&mut self, call: Call) -> Result<T> {
        self.call_within(call, settings::timeout())
    }

    pub fn call_within<T: DeserializeOwned>(
        &mut self,
        call: Call,
        patience: Duration,
    ) -> Result<T> {
        let give_up = Instant::now() + patience;
        let start = self.offset();
        self.last_call += 1;
        if self.queue(&Request::Call(self.last_call, call)).len() > MAX_FRAME_BYTES {
            self.retract(start);
            return Err(ErrorKind::Invalid.because("the body is too large"));
        }
        self.flush(give_up)?;
        self.checked_bytes = self.written_bytes;
        loop {
            let Some((frame, rest)) = wire::split(&self.incoming) else {
                self.receive(give_up)?;
                continue;
            };
            let reply = postcard::take_from_bytes::<u64>(frame).and_then(|(number, reply)| {
                (number == self.last_call).then(|| postcard::from_bytes(reply)).transpose()
            });
            self.incoming = rest.to_vec();
            if let Some(reply) = reply.map_err(|_| self.break_off())? {
                return reply;
            }
        }
    }

    pub fn flush(&mut self, give_up: Instant) -> Result<()> {
        while !self.outgoing.is_empty() {
            // The buffer is brought up to date before anything can interrupt us.
            let outcome = waiting(|| {
                let count = self.socket.write(&self.outgoing)?;
                self.outgoing.drain(..count);
                self.written_bytes += count as u64;
                Ok(count)
            });
            self.judge(outcome, give_up)?;
        }
        self.outgoing.shrink_to(2 * BUFFER_BYTES);
        Ok(())
    }

    fn receive(&mut self, give_up: Instant) -> Result<()> {
        let mut buffer = vec![0; self.incoming.len().clamp(SHORT_REPLY_BYTES, 4 * BUFFER_BYTES)];
        let outcome = waiting(|| {
            // A read that blocked would also be woken, for nothing, when the relay read our
            // request.
            let readable = PollFd::new(self.socket.as_fd(), PollFlags::POLLIN);
            if poll(&mut [readable], MOMENT.as_millis() as u16)? == 0 {
                return Err(io::ErrorKind::WouldBlock.into());
            }
            let count = self.socket.read(&mut buffer)?;
            self.incoming.extend(&buffer[..count]);
            Ok(count)
        });
        self.judge(outcome, give_up)
    }

    fn judge(&mut self, outcome: io::Result<usize>, give_up: Instant) -> Result<()> {
        use io::ErrorKind::{Interrupted, WouldBlock};
        match outcome.map_err(|error| error.kind()) {
            Ok(1..) => Ok(()),
            Err(Interrupted | WouldBlock) if Instant::now() < give_up => {
                transaction::pause(Duration::ZERO);
                Ok(())
            }
            Err(Interrupted | WouldBlock) => Err(ErrorKind::Unavailable.because(
                "the search cluster did not answer within snapdex.timeout, or at a commit within \
                 statement_timeout; run `snapdex status` to see which nodes are down",
            )),
            _ => Err(self.break_off()),
        }
    }
}

/// Fails at once where no relay will ever answer.
fn expect_relay() {
    if transaction::is_parallel_worker() {
        refuse!(
            NOT_SUPPORTED,
            "a parallel worker cannot use Snapdex, because it does not know its transaction's \
             changes; mark the calling function PARALLEL RESTRICTED"
        );
    }
    if transaction::is_standby() {
        refuse!(NOT_SUPPORTED, "a standby cannot use Snapdex's indexes; connect to the primary");
    }
    let served = settings::database();
    if transaction::database_name() != served {
        refuse!(
            NOT_SUPPORTED,
            "Snapdex serves only the database \"{served}\"; see the setting snapdex.database"
        );
    }
    if let Err(problem) = settings::cluster() {
        refuse!(WRONG_STATE, "{problem}");
    }
}

/// With a timeout set, a signal ends a wait whatever its handler's flags.
fn connect() -> io::Result<UnixStream> {
    let socket = Socket::new(Domain::UNIX, Type::STREAM, None)?;
    socket.set_write_timeout(Some(MOMENT))?;
    socket.connect(&SockAddr::unix(wire::SOCKET)?)?;
    Ok(socket.into())
}
