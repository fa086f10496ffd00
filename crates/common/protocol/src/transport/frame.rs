//! What goes over a connection: frames, once the handshake is over.
//!
//! ```text
//! length u32 | kind u8 | method u16 | call u64 | postcard body
//! ```
//!
//! The bodies of the frames of kind [`FrameKind::Piece`] together make a second sequence of frames: the
//! sender's [backlog](super::backlog).

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::{Buf, BufMut, Bytes, BytesMut};
use serde::Serialize;
use socket2::SockRef;
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::net::tcp::OwnedReadHalf;

use super::keepalive::Keepalive;
use super::outbox::{Order, Outbox};
use super::records::RecordLayer;

const PREFIX_BYTES: usize = 4;
const HEADER_BYTES: usize = 11;
const MAX_FRAME_BYTES: usize = 256 << 20;
/// The reason that is sent in place of a reply that does not fit a frame.
pub const REPLY_TOO_LARGE: &str = "the reply is too large to send";
/// The reason that is sent in place of a reply for which there is no memory while it waits.
pub const NO_MEMORY_FOR_REPLY: &str = "it has no memory for the replies that wait to be sent";
const READ_BYTES: usize = 64 << 10;
/// The kernel takes no more while it has this much that it has yet to send. Otherwise it would queue
/// megabytes, which no heartbeat could pass.
const UNSENT_BYTES: u32 = 32 << 10;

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
    /// The next bytes of the sender's backlog.
    Piece,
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
    put_header(&mut frame, kind, method, call);
    let mut frame = postcard::to_extend(body, frame).ok()?;
    (frame.len() <= PREFIX_BYTES + MAX_FRAME_BYTES).then(|| {
        put_length(&mut frame);
        frame
    })
}

/// Appends a frame of kind [`FrameKind::Piece`], whose body `append_body` appends.
pub fn append_piece(out: &mut Vec<u8>, append_body: impl FnOnce(&mut Vec<u8>)) {
    let start = out.len();
    put_header(out, FrameKind::Piece, 0, 0);
    append_body(out);
    put_length(&mut out[start..]);
}

fn put_header(out: &mut Vec<u8>, kind: FrameKind, method: u16, call: u64) {
    out.put_bytes(0, PREFIX_BYTES);
    out.put_u8(kind as u8);
    out.put_u16_le(method);
    out.put_u64_le(call);
}

fn put_length(frame: &mut [u8]) {
    let (mut prefix, rest) = frame.split_at_mut(PREFIX_BYTES);
    prefix.put_u32_le(rest.len() as u32);
}

/// Whether an encoded frame is the request of `call`.
pub fn is_request_of(frame: &[u8], call: u64) -> bool {
    let header = &frame[PREFIX_BYTES..][..HEADER_BYTES];
    header[0] == FrameKind::Request as u8 && header.ends_with(&call.to_le_bytes())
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
        FrameKind::Piece,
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
    if let Err(error) = SockRef::from(&socket).set_tcp_notsent_lowat(UNSENT_BYTES) {
        return error;
    }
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
    // These grow with the bytes that arrive, not with the length that a frame claims.
    let mut buffer = BytesMut::new();
    let mut pieces = BytesMut::new();
    let mut is_used = false;
    // Frames may have been read together with the greeting.
    records.open(&[], &mut buffer)?;
    if deliver_frames(&mut buffer, &mut pieces, &mut receive)? && keepalive.on_receive(true) {
        outbox.push(&heartbeat, Order::Express);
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
                let has_heartbeat = deliver_frames(&mut buffer, &mut pieces, &mut receive)?;
                opened?;
                keepalive.on_receive(has_heartbeat)
            }
            _ = ticks.tick() => {
                // Otherwise the buffers would stay as large as the largest frame ever received.
                if buffer.is_empty() && pieces.is_empty() && std::mem::take(&mut is_used) {
                    (buffer, pieces) = Default::default();
                }
                keepalive.tick()?
            }
        };
        if sends_heartbeat {
            outbox.push(&heartbeat, Order::Express);
        }
    }
}

/// Passes each complete frame in `buffer` to `receive`, and each that it completes in `pieces`.
/// Returns whether any was a heartbeat.
fn deliver_frames(
    buffer: &mut BytesMut,
    pieces: &mut BytesMut,
    mut receive: impl FnMut(Frame) -> io::Result<()>,
) -> io::Result<bool> {
    let mut has_heartbeat = false;
    let mut deliver = |frame: Frame| {
        RECEIVED.count(&frame);
        match frame.kind {
            FrameKind::Heartbeat => has_heartbeat = true,
            FrameKind::Piece => return Err(io::Error::other("a piece is inside another")),
            _ => receive(frame)?,
        }
        Ok(())
    };
    while let Some(frame) = decode(buffer)? {
        if frame.kind != FrameKind::Piece {
            deliver(frame)?;
            continue;
        }
        pieces.extend_from_slice(&frame.body);
        while let Some(frame) = decode(pieces)? {
            deliver(frame)?;
        }
    }
    Ok(has_heartbeat)
}
