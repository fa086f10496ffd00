//! What goes over a connection: a greeting each way, and then frames.
//!
//! ```text
//! greeting   "SNAPDEX\n" | version u16 | hash of the cluster's name u64 | the callee's id u64
//!            | channel u8
//! frame      length u32 | crc32 u32 | kind u8 | method u16 | call u64 | postcard body
//! ```

use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::{Buf, BufMut, Bytes, BytesMut};
use serde::Serialize;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::net::tcp::OwnedReadHalf;
use tokio::time::timeout;

use super::Channel;
use super::keepalive::{Keepalive, SILENCE_TIMEOUT};
use super::outbox::Outbox;
use crate::{MemberId, stable_hash};

const MAGIC: &[u8; 8] = b"SNAPDEX\n";
const VERSION: u16 = 6;
const PREFIX_BYTES: usize = 8;
const HEADER_BYTES: usize = 11;
const MAX_FRAME_BYTES: usize = 256 << 20;
const READ_BYTES: usize = 64 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum FrameKind {
    Heartbeat,
    Message,
    Request,
    Reply,
    /// The request could not be served; the body says why.
    Error,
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
    prefix.put_u32_le(crc32fast::hash(rest));
    Some(frame)
}

/// Takes the first frame off `buffer`, if it is all there.
fn decode(buffer: &mut BytesMut) -> io::Result<Option<Frame>> {
    let Some(mut prefix) = buffer.get(..PREFIX_BYTES) else { return Ok(None) };
    let length = prefix.get_u32_le() as usize;
    let checksum = prefix.get_u32_le();
    if !(HEADER_BYTES..=MAX_FRAME_BYTES).contains(&length) {
        return Err(io::Error::other(format!("a frame claims to have {length} bytes")));
    }
    if buffer.len() < PREFIX_BYTES + length {
        return Ok(None);
    }
    buffer.advance(PREFIX_BYTES);
    let mut body = buffer.split_to(length).freeze();
    if crc32fast::hash(&body) != checksum {
        return Err(io::Error::other("a frame fails its checksum"));
    }
    let kind = *[
        FrameKind::Heartbeat,
        FrameKind::Message,
        FrameKind::Request,
        FrameKind::Reply,
        FrameKind::Error,
    ]
    .get(usize::from(body.get_u8()))
    .ok_or_else(|| io::Error::other("a frame is of no known kind"))?;
    Ok(Some(Frame { kind, method: body.get_u16_le(), call: body.get_u64_le(), body }))
}

/// Exchanges greetings, and fails unless the other side belongs to the same cluster. An address may
/// have passed to another member, so the two must also agree on the `callee`, if both name one.
/// Returns the other side's channel, which means something only if that side is the caller.
pub async fn greet(
    stream: &mut TcpStream,
    cluster: &str,
    callee: Option<MemberId>,
    channel: Channel,
) -> io::Result<Channel> {
    let mut ours = MAGIC.to_vec();
    ours.put_u16_le(VERSION);
    ours.put_u64_le(stable_hash(cluster.as_bytes()));
    ours.put_u64_le(callee.map_or(0, |callee| callee.0));
    let mut theirs = vec![0; ours.len()];
    ours.put_u8(channel as u8);
    stream.set_nodelay(true)?;
    stream.write_all(&ours).await?;
    timeout(SILENCE_TIMEOUT, stream.read_exact(&mut theirs)).await??;
    let problem = match ours.iter().zip(&theirs).position(|(ours, theirs)| ours != theirs) {
        None => return read_channel(stream).await,
        Some(0..8) => "it does not speak Snapdex's peer protocol; check the port",
        Some(8..10) => "it speaks another version of the peer protocol; run the same release",
        Some(10..18) => "it belongs to another cluster; check the cluster's name and addresses",
        Some(_) if callee.is_none() || theirs[18..] == [0; 8] => return read_channel(stream).await,
        Some(_) => "the address is now another member's",
    };
    Err(io::Error::new(io::ErrorKind::InvalidData, problem))
}

async fn read_channel(stream: &mut TcpStream) -> io::Result<Channel> {
    let number = timeout(SILENCE_TIMEOUT, stream.read_u8()).await??;
    let channel = [Channel::Control, Channel::Search].get(usize::from(number)).copied();
    channel.ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, "it names no known channel"))
}

/// Writes `outbox` to the stream and hands its frames to `receive`, until the connection fails.
pub async fn run_connection(
    stream: TcpStream,
    outbox: &Outbox,
    keepalive: impl Keepalive,
    receive: impl FnMut(Frame) -> io::Result<()>,
) -> io::Error {
    let (reader, writer) = stream.into_split();
    let Err(error) = tokio::select! {
        end = read_frames(reader, outbox, keepalive, receive) => end,
        end = outbox.drain_into(writer) => end,
    };
    error
}

type ConnectionEnd = io::Result<std::convert::Infallible>;

async fn read_frames(
    mut reader: OwnedReadHalf,
    outbox: &Outbox,
    mut keepalive: impl Keepalive,
    mut receive: impl FnMut(Frame) -> io::Result<()>,
) -> ConnectionEnd {
    let heartbeat = encode(FrameKind::Heartbeat, 0, 0, &()).unwrap_or_default();
    let mut ticks = keepalive.ticks();
    let mut buffer = BytesMut::new();
    let mut is_used = false;
    loop {
        // The buffer grows with the bytes that arrive, not with the length that a frame claims.
        if buffer.capacity() - buffer.len() < READ_BYTES / 4 {
            buffer.reserve(READ_BYTES);
        }
        let sends_heartbeat = tokio::select! {
            read = reader.read_buf(&mut buffer) => {
                if read? == 0 {
                    return Err(io::ErrorKind::ConnectionReset.into());
                }
                is_used = true;
                keepalive.on_receive(deliver_frames(&mut buffer, &mut receive)?)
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
