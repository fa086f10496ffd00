//! What goes over a connection: frames, once the handshake is over.
//!
//! ```text
//! length u32 | kind u8 | method u16 | call u64 | postcard body
//! ```

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::{Buf, BufMut, Bytes, BytesMut};
use serde::Serialize;
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::net::tcp::OwnedReadHalf;

use super::keepalive::Keepalive;
use super::outbox::Outbox;
use super::records::RecordLayer;

const PREFIX_BYTES: usize = 4;
const HEADER_BYTES: usize = 11;
const MAX_FRAME_BYTES: usize = 256 << 20;
/// The reason that is sent in place of a reply that does not fit a frame.
pub const REPLY_TOO_LARGE: &str = "the reply is too large to send";
/// The reason that is sent in place of a reply for which there is no memory while it waits.
pub const NO_MEMORY_FOR_REPLY: &str = "it has no memory for the replies that wait to be sent";
const READ_BYTES: usize = 64 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum FrameKind {
    Heartbeat,
    Message,
    Request,
    Reply,
    /// The request could not be served; the body says why.
    Error,
    /// The caller no longer wants the reply.
    Cancel,
}

pub struct Frame {
    pub kind: FrameKind,
    pub method: u16,
    pub call: u64,
    pub body: Bytes,
}

/// What this process has been sent by all its peers.
pub static RECEIVED: ReceivedFrameTotals =
    ReceivedFrameTotals { frames: AtomicU64::new(0), bytes: AtomicU64::new(0) };

/// Running totals of frames, heartbeats included.
pub struct ReceivedFrameTotals {
    /// How many there were.
    pub frames: AtomicU64,
    /// Their size.
    pub bytes: AtomicU64,
}

impl ReceivedFrameTotals {
    fn count(&self, frame: &Frame) {
        self.frames.fetch_add(1, Relaxed);
        self.bytes.fetch_add((PREFIX_BYTES + HEADER_BYTES + frame.body.len()) as u64, Relaxed);
    }
}

/// Encodes a frame, unless it would be too large.
pub fn encode(kind: FrameKind, method: u16, call: u64, body: &impl Serialize) -> Option<Vec<u8>> {
    let mut frame = Vec::with_capacity(128);
    frame.put_bytes(0, PREFIX_BYTES);
    frame.put_u8(kind as u8);
    frame.put_u16_le(method);
    frame.put_u64_le(call);
    let mut frame = postcard::to_extend(body, frame).ok()?;
    let (mut prefix, rest) = frame.split_at_mut(PREFIX_BYTES);
    if rest.len() > MAX_FRAME_BYTES {
        return None;
    }
    prefix.put_u32_le(rest.len() as u32);
    Some(frame)
}

/// Takes the first frame off `buffer`, if it is all there.
fn decode(buffer: &mut BytesMut) -> io::Result<Option<Frame>> {
    let Some(mut prefix) = buffer.get(..PREFIX_BYTES) else { return Ok(None) };
    let length = prefix.get_u32_le() as usize;
    if !(HEADER_BYTES..=MAX_FRAME_BYTES).contains(&length) {
        return Err(io::Error::other(format!("a frame claims to have {length} bytes")));
    }
    if buffer.len() < PREFIX_BYTES + length {
        return Ok(None);
    }
    buffer.advance(PREFIX_BYTES);
    let mut body = buffer.split_to(length).freeze();
    let kind = *[
        FrameKind::Heartbeat,
        FrameKind::Message,
        FrameKind::Request,
        FrameKind::Reply,
        FrameKind::Error,
        FrameKind::Cancel,
    ]
    .get(usize::from(body.get_u8()))
    .ok_or_else(|| io::Error::other("a frame is of no known kind"))?;
    Ok(Some(Frame { kind, method: body.get_u16_le(), call: body.get_u64_le(), body }))
}

/// Writes `outbox` to the stream and hands its frames to `receive`, until the connection fails.
pub async fn run_connection(
    socket: TcpStream,
    records: Arc<RecordLayer>,
    outbox: &Outbox,
    keepalive: impl Keepalive,
    receive: impl FnMut(Frame) -> io::Result<()>,
) -> io::Error {
    let (reader, writer) = socket.into_split();
    let Err(error) = tokio::select! {
        end = read_frames(reader, &records, outbox, keepalive, receive) => end,
        end = outbox.drain_into(writer, Arc::clone(&records)) => end,
    };
    error
}

type ConnectionEnd = io::Result<std::convert::Infallible>;

async fn read_frames(
    mut reader: OwnedReadHalf,
    records: &RecordLayer,
    outbox: &Outbox,
    mut keepalive: impl Keepalive,
    mut receive: impl FnMut(Frame) -> io::Result<()>,
) -> ConnectionEnd {
    let heartbeat = encode(FrameKind::Heartbeat, 0, 0, &()).unwrap_or_default();
    let mut ticks = keepalive.ticks();
    let mut received = Vec::with_capacity(READ_BYTES);
    // This grows with the bytes that arrive, not with the length that a frame claims.
    let mut buffer = BytesMut::new();
    let mut is_used = false;
    // Frames may have been read together with the greeting.
    records.open(&[], &mut buffer)?;
    if deliver_frames(&mut buffer, &mut receive)? && keepalive.on_receive(true) {
        outbox.push(&heartbeat);
    }
    loop {
        let sends_heartbeat = tokio::select! {
            read = reader.read_buf(&mut received) => {
                if read? == 0 {
                    return Err(io::ErrorKind::ConnectionReset.into());
                }
                is_used = true;
                if buffer.capacity() - buffer.len() < received.len() {
                    buffer.reserve(READ_BYTES);
                }
                let opened = records.open(&received, &mut buffer);
                received.clear();
                // The frames that came before a bad record are good.
                let has_heartbeat = deliver_frames(&mut buffer, &mut receive)?;
                opened?;
                keepalive.on_receive(has_heartbeat)
            }
            _ = ticks.tick() => {
                // Otherwise the buffer would stay as large as the largest frame ever received.
                if buffer.is_empty() && std::mem::take(&mut is_used) {
                    buffer = BytesMut::new();
                }
                keepalive.tick()?
            }
        };
        if sends_heartbeat {
            outbox.push(&heartbeat);
        }
    }
}

/// Passes each complete frame in `buffer` to `receive`. Returns whether any was a heartbeat.
fn deliver_frames(
    buffer: &mut BytesMut,
    mut receive: impl FnMut(Frame) -> io::Result<()>,
) -> io::Result<bool> {
    let mut has_heartbeat = false;
    while let Some(frame) = decode(buffer)? {
        RECEIVED.count(&frame);
        match frame.kind {
            FrameKind::Heartbeat => has_heartbeat = true,
            _ => receive(frame)?,
        }
    }
    Ok(has_heartbeat)
}
