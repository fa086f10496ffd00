//! The frames that wait for one connection, and the task that writes them.
//!
//! A frame is usually queued, and the task writes whatever has gathered by the time that it runs.
//! But waking that task from another thread costs more than the write does. So a sender that does
//! its own batching may write to an idle connection itself.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::net::tcp::OwnedWriteHalf;
use tokio::sync::Notify;
use tokio::time::timeout;

use super::Channel;
use super::records::RecordLayer;

/// An outbox that holds this much takes no more.
const MAX_BYTES: usize = 64 << 20;
/// A sender writes at most this much to the socket itself. Larger frames are left to the task.
const MAX_DIRECT_BYTES: usize = 64 << 10;
/// The task encrypts this much at a time, so that the connection's reader is not kept waiting.
const MAX_SEALED_BYTES: usize = 256 << 10;
const RETAINED_CAPACITY_BYTES: usize = 256 << 10;

#[derive(Default)]
pub struct Outbox {
    queue: Mutex<SendQueue>,
    filled: Notify,
    /// Notified whenever the task has written something, or has taken what was queued.
    progressed: Notify,
}

#[derive(Default)]
struct SendQueue {
    bytes: Vec<u8>,
    /// How many of the first bytes are left over from a direct write, and so are sealed already.
    sealed_bytes: usize,
    /// The connection, while nothing waits and nothing is being written.
    idle: Option<Arc<SealingWriter>>,
    has_sent: bool,
}

/// The task and the direct writers take turns, so frames are sealed in the order that they leave.
struct SealingWriter {
    socket: OwnedWriteHalf,
    records: Arc<RecordLayer>,
}

/// When a connection ends, this stops direct writes to it, and discards any partly written frame.
struct CloseOutboxOnDrop<'a>(&'a Outbox);

impl Outbox {
    /// Queues a frame, or returns false if too much is waiting.
    pub fn push(&self, frame: &[u8]) -> bool {
        self.append(&mut self.queue.lock(), frame)
    }

    /// Queues a small frame that must not be lost, and that follows one which was within the limit.
    pub fn push_beyond_limit(&self, frame: &[u8]) {
        self.extend(&mut self.queue.lock(), frame);
    }

    /// As [`Outbox::push`], but waits for room. It returns false if nothing at all could be written
    /// to the connection for `stall_timeout`.
    pub async fn push_when_room(&self, frame: &[u8], stall_timeout: Duration) -> bool {
        loop {
            let progressed = self.progressed.notified();
            if self.push(frame) {
                return true;
            }
            if timeout(stall_timeout, progressed).await.is_err() {
                return false;
            }
        }
    }

    /// As [`Outbox::push`], but writes what the connection will take at once.
    pub fn write(&self, frame: &[u8]) -> bool {
        let mut queue = self.queue.lock();
        queue.has_sent = true;
        let Some(writer) = queue.idle.as_ref().filter(|_| frame.len() <= MAX_DIRECT_BYTES) else {
            return self.append(&mut queue, frame);
        };
        // Errors are left to the writing task, which will get them too.
        let Ok(sealed) = writer.records.seal(frame) else { return self.append(&mut queue, frame) };
        let rest = &sealed[writer.socket.try_write(&sealed).unwrap_or(0)..];
        queue.sealed_bytes = rest.len();
        rest.is_empty() || self.append(&mut queue, rest)
    }

    /// Sends a request or a reply in the way that suits its channel. Searches are spread over so
    /// many connections that there is seldom anything to batch with, and queueing would only cost a
    /// wake-up.
    pub fn send_on(&self, channel: Channel, frame: &[u8]) -> bool {
        match channel {
            Channel::Control => self.push(frame),
            Channel::Search => self.write(frame),
        }
    }

    fn append(&self, queue: &mut SendQueue, bytes: &[u8]) -> bool {
        let has_room = queue.bytes.len() < MAX_BYTES;
        if has_room {
            self.extend(queue, bytes);
        }
        has_room
    }

    fn extend(&self, queue: &mut SendQueue, bytes: &[u8]) {
        if queue.idle.take().is_some() {
            self.filled.notify_one();
        }
        // The writing task frees these bytes, so a sender would be charged for them for ever.
        snapdex_runtime::memory::uncharged(|| queue.bytes.extend_from_slice(bytes));
        queue.has_sent = true;
    }

    /// Whether it has been given anything since this was last asked.
    pub fn take_has_sent(&self) -> bool {
        std::mem::take(&mut self.queue.lock().has_sent)
    }

    pub fn clear(&self) {
        self.queue.lock().bytes = Vec::new();
    }

    /// Writes what is queued, until that fails.
    pub async fn drain_into(
        &self,
        socket: OwnedWriteHalf,
        records: Arc<RecordLayer>,
    ) -> io::Result<Infallible> {
        let writer = Arc::new(SealingWriter { socket, records });
        let _draining = CloseOutboxOnDrop(self);
        let mut writing = Vec::new();
        loop {
            let sealed_bytes = {
                let mut queue = self.queue.lock();
                std::mem::swap(&mut writing, &mut queue.bytes);
                queue.idle = writing.is_empty().then(|| writer.clone());
                std::mem::take(&mut queue.sealed_bytes)
            };
            if writing.is_empty() {
                self.filled.notified().await;
                // A woken task runs next, before others that have more frames for this peer. Let
                // those run first.
                tokio::task::yield_now().await;
                continue;
            }
            let (sealed, unsealed) = writing.split_at(sealed_bytes);
            self.write_all(&writer.socket, sealed).await?;
            for part in unsealed.chunks(MAX_SEALED_BYTES) {
                self.write_all(&writer.socket, &writer.records.seal(part)?).await?;
            }
            writing.clear();
            writing.shrink_to(RETAINED_CAPACITY_BYTES);
        }
    }

    async fn write_all(&self, writer: &OwnedWriteHalf, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            self.progressed.notify_waiters();
            writer.writable().await?;
            match writer.try_write(bytes) {
                Ok(written) => bytes = &bytes[written..],
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                Err(error) => return Err(error),
            }
            tokio::task::coop::consume_budget().await;
        }
        Ok(())
    }
}

impl Drop for CloseOutboxOnDrop<'_> {
    fn drop(&mut self) {
        *self.0.queue.lock() = SendQueue::default();
    }
}

#[cfg(test)]
mod tests {
    use snapdex_runtime::memory::{AllocationMeter, Allocator};
    use tokio::io::AsyncReadExt;

    use super::*;
    use crate::transport::frame::{self, FrameKind};
    use crate::transport::tls;

    #[global_allocator]
    static ALLOCATOR: Allocator = Allocator;

    #[test]
    fn a_sender_is_not_charged_for_what_the_writing_task_will_free() {
        let (outbox, frame) = (Outbox::default(), vec![0; 1 << 20]);
        let meter = AllocationMeter::start();
        assert!(outbox.send_on(Channel::Search, &frame));
        assert!(meter.net_bytes() < 1 << 10, "it was charged {} bytes", meter.net_bytes());
    }

    /// Nothing is read until all is sent, which is more than a socket holds, so some write is partial.
    #[tokio::test]
    async fn frames_keep_their_order_whichever_way_they_go() {
        let (caller, callee) = tls::tests::socket_pair().await;
        let secret = [7; 32].into();
        let ends = tokio::try_join!(tls::connect(caller, &secret), tls::accept(callee, &secret));
        let ((stream, _), (mut peer, _)) = ends.unwrap();
        let (socket, records) = RecordLayer::detach(*stream);
        let outbox = Outbox::default();
        let bodies: Vec<u8> = (0..8_000_000_u32).flat_map(u32::to_le_bytes).collect();
        let encode = |body: &[u8]| frame::encode(FrameKind::Message, 0, 0, &body).unwrap();
        let frames = Vec::from_iter(bodies.chunks(10_001).map(encode));
        let sent = frames.concat();
        let mut received = vec![0; sent.len()];
        let exchange = async {
            for (number, frame) in frames.iter().enumerate() {
                assert!(if number % 50 == 7 { outbox.push(frame) } else { outbox.write(frame) });
                if number % 3 == 0 {
                    tokio::task::yield_now().await;
                }
            }
            peer.read_exact(&mut received).await.unwrap();
        };
        tokio::select! {
            Err(error) = outbox.drain_into(socket.into_split().1, records) => panic!("{error}"),
            () = exchange => assert!(received == sent),
        }
    }
}
