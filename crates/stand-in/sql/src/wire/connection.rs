//! One socket and its two buffers. Every future here is cancellation safe: dropping it loses no
//! data.

use std::time::Duration;

use bytes::{Buf, BytesMut};
use pgwire::messages::{DecodeContext, Message, PgWireFrontendMessage};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{Interest, Ready};
use tokio::net::TcpStream;

use super::stream::Stream;
use crate::error::{Error, Result, SqlState};
use crate::memory_accounting::MemoryCharge;
use crate::value::utf8;

const MAX_MESSAGE_BYTES: usize = 64 << 20;
/// PostgreSQL never accepts a longer message, so a larger length means that the input is garbage.
const MAX_PLAUSIBLE_BYTES: usize = 1 << 30;
/// How much is read ahead of a running statement, to see whether the client has gone.
const READ_AHEAD_BYTES: usize = 1 << 20;
const CLOSE_POLL_INTERVAL: Duration = Duration::from_millis(100);
const BUFFER_BYTES: usize = 8 << 10;
/// The message type, and a length that includes its own four bytes.
pub(super) const HEADER_BYTES: usize = 5;
const MESSAGE_TYPES: &[u8] = b"BCDEHPQSXcdf";

/// A client whose machine has vanished holds its locks until the probes go unanswered.
const KEEPALIVE: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(15)).with_interval(Duration::from_secs(5));

pub(crate) struct Connection {
    pub(super) stream: Stream,
    pub(super) input: BytesMut,
    pub(super) output: BytesMut,
    /// The number of bytes of a rejected message that remain to be discarded.
    excess_bytes: usize,
    /// The charge for a large message that is arriving.
    incoming: Option<MemoryCharge>,
    /// Whether the latest exchange has tried to commit changes.
    pub has_committed: bool,
}

/// A message and its type. If it is framed correctly but is invalid, `message` is an error and the
/// connection stays usable.
pub(crate) struct ReceivedMessage {
    pub kind: u8,
    pub message: Result<PgWireFrontendMessage>,
    /// The charge for the message, if it is large.
    pub memory: Option<MemoryCharge>,
}

impl Connection {
    pub fn new(stream: TcpStream) -> Connection {
        // Either fails only if the client has gone, which the first read will show.
        let _ = stream.set_nodelay(true);
        let _ = SockRef::from(&stream).set_tcp_keepalive(&KEEPALIVE);
        Connection {
            stream: Stream::Plain(stream),
            input: BytesMut::new(),
            output: BytesMut::new(),
            excess_bytes: 0,
            incoming: None,
            has_committed: false,
        }
    }

    /// The size of the next message, if its header has arrived.
    pub(super) fn next_message_bytes(&self) -> Option<usize> {
        let &[_, a, b, c, d] = self.input.get(self.excess_bytes..)?.first_chunk()?;
        Some(1 + u32::from_be_bytes([a, b, c, d]) as usize)
    }

    /// The next message, if all of it has arrived. An error means that the framing is lost.
    pub(super) fn take(&mut self) -> Result<Option<ReceivedMessage>> {
        let discarded = self.excess_bytes.min(self.input.len());
        self.input.advance(discarded);
        self.excess_bytes -= discarded;
        let Some(size) = self.next_message_bytes() else { return Ok(None) };
        let kind = self.input[0];
        if !MESSAGE_TYPES.contains(&kind) || !(HEADER_BYTES..=MAX_PLAUSIBLE_BYTES).contains(&size) {
            return Err(SqlState::PROTOCOL_VIOLATION
                .because(format!("invalid message of type {kind} and length {}", size - 1)));
        }
        if let Err(error) = self.admit(size) {
            self.excess_bytes = size;
            return Ok(Some(ReceivedMessage { kind, message: Err(error), memory: None }));
        }
        if self.input.len() < size {
            return Ok(None);
        }
        let message = decode(kind, self.input.split_to(size));
        if size > READ_AHEAD_BYTES {
            // What follows the message must not keep its buffer alive.
            self.input = BytesMut::from(&self.input[..]);
        }
        Ok(Some(ReceivedMessage { kind, message, memory: self.incoming.take() }))
    }

    fn admit(&mut self, size: usize) -> Result<()> {
        if size > MAX_MESSAGE_BYTES {
            return Err(SqlState::PROGRAM_LIMIT_EXCEEDED
                .because(format!("a message may have at most {MAX_MESSAGE_BYTES} bytes")));
        }
        if size > READ_AHEAD_BYTES && self.incoming.is_none() {
            self.incoming = Some(MemoryCharge::of(size)?);
            self.input.reserve((size + BUFFER_BYTES).saturating_sub(self.input.len()));
        }
        Ok(())
    }

    /// Whether the next message is a Sync, and has arrived.
    pub fn is_at_sync(&self) -> bool {
        self.input.first() == Some(&b'S')
    }

    pub(super) async fn read(&mut self) -> Result<()> {
        if self.input.is_empty() && self.input.try_reclaim(READ_AHEAD_BYTES) {
            self.input = BytesMut::new();
        }
        self.input.reserve(BUFFER_BYTES);
        match self.stream.read(&mut self.input).await {
            Ok(1..) => Ok(()),
            _ => Err(gone()),
        }
    }

    /// Resolves when the client closes the connection or its sending half.
    pub(super) async fn closed(&mut self) -> Error {
        while self.input.len() < READ_AHEAD_BYTES {
            if let Err(error) = self.read().await {
                return error;
            }
        }
        // The socket stays readable while input waits in it, so we have to poll for its end.
        let is_open = |ready: Ready| !ready.is_read_closed() && !ready.is_error();
        while self.stream.ready(Interest::READABLE | Interest::ERROR).await.is_ok_and(is_open) {
            tokio::time::sleep(CLOSE_POLL_INTERVAL).await;
        }
        gone()
    }

    pub fn send(&mut self, message: impl Message) {
        let start = self.output.len();
        if let Err(error) = message.encode(&mut self.output) {
            tracing::error!(%error, "cannot encode a reply to a SQL client");
            self.output.truncate(start);
        }
    }

    pub(super) async fn flush(&mut self) -> Result<()> {
        let is_large = self.output.len() > READ_AHEAD_BYTES;
        self.stream.write_all(&mut self.output).await.map_err(|_| gone())?;
        if is_large {
            self.output = BytesMut::new();
        }
        Ok(())
    }

    /// Discards the remaining input. Closing with unread input would reset the connection, and the
    /// client could lose our last message.
    pub(super) async fn drain(&mut self) {
        let _ = self.stream.shutdown().await;
        while self.read().await.is_ok() {
            self.input.clear();
        }
    }
}

fn decode(kind: u8, mut frame: BytesMut) -> Result<PgWireFrontendMessage> {
    // The decoder would silently repair invalid UTF-8 in a statement, and accept a missing
    // terminator.
    let strings = match kind {
        b'Q' => 1,
        b'P' => 2,
        _ => 0,
    };
    let mut body = &frame[HEADER_BYTES..];
    for _ in 0..strings {
        let end = memchr::memchr(0, body).ok_or_else(|| malformed("a string has no end"))?;
        utf8(&body[..end])?;
        body = &body[end + 1..];
    }
    let mut context = DecodeContext::default();
    (context.awaiting_frontend_ssl, context.awaiting_frontend_startup) = (false, false);
    let message = PgWireFrontendMessage::decode(&mut frame, &context).map_err(malformed)?;
    message.ok_or_else(|| malformed("it is too short"))
}

pub(super) fn malformed(reason: impl std::fmt::Display) -> Error {
    SqlState::PROTOCOL_VIOLATION.because(format!("invalid message format: {reason}"))
}

fn gone() -> Error {
    SqlState::CONNECTION_FAILURE.because("connection to client lost")
}
