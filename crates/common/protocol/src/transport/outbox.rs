//! The frames that wait for one connection, and the task that writes them.
//!
//! A frame is usually queued, and the task writes whatever has gathered by the time that it runs.
//! But waking that task from another thread costs more than the write does. So a sender that does
//! its own batching may write to an idle connection itself.
//!
//! Frames wait in one of two lanes. Each write takes all of the *express* lane, and one piece of the
//! [backlog](super::backlog). So a heartbeat waits for a piece or two, however much data is queued.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::net::tcp::OwnedWriteHalf;
use tokio::sync::Notify;
use tokio::time::timeout;

use super::Channel;
use super::backlog::{Backlog, Flow, PIECE_BYTES};
use super::frame;
use super::records::RecordLayer;

/// A lane that holds this much takes no more.
const MAX_BYTES: usize = 64 << 20;
/// A sender writes at most this much to the socket itself. Larger frames are left to the task.
const MAX_DIRECT_BYTES: usize = 64 << 10;
/// The task encrypts this much at a time, so that the connection's reader is not kept waiting.
const MAX_SEALED_BYTES: usize = 256 << 10;
const RETAINED_CAPACITY_BYTES: usize = 256 << 10;

/// What a frame may pass, and be passed by.
#[derive(Clone, Copy)]
pub enum Order {
    /// It passes the backlog. Such frames keep their order.
    Express,
    /// It follows the earlier frames of its flow. It may pass the backlog if it is small.
    In(Flow),
}

impl Order {
    /// The order of a request or a reply that need not follow any other.
    pub fn by_size(frame: &[u8]) -> Order {
        if frame.len() <= PIECE_BYTES { Order::Express } else { Order::In(Flow::OTHER) }
    }
}

#[derive(Default)]
pub struct Outbox {
    queue: Mutex<SendQueue>,
    filled: Notify,
    /// Notified whenever the task has written something, or has taken what was queued.
    progressed: Notify,
}

#[derive(Default)]
struct SendQueue {
    express: Vec<u8>,
    backlog: Backlog,
    /// How many of the first bytes of `express` are left over from a direct write, and so are sealed already.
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

impl SendQueue {
    /// The flow in which a frame has to wait, if it cannot go express. Even small frames of data wait
    /// once the express lane holds a piece, since there may be any number of them.
    fn waits_in(&self, frame: &[u8], order: Order) -> Option<Flow> {
        let Order::In(flow) = order else { return None };
        let fits = frame.len() <= PIECE_BYTES && self.express.len() < PIECE_BYTES;
        (!fits || self.backlog.has(flow)).then_some(flow)
    }
}

impl Outbox {
    /// Queues a frame, or returns false if too much is waiting.
    pub fn push(&self, frame: &[u8], order: Order) -> bool {
        self.append(&mut self.queue.lock(), frame, order)
    }

    /// Queues a frame that must not be lost. The sender must bound these itself.
    pub fn push_beyond_limit(&self, frame: &[u8], order: Order) {
        self.extend(&mut self.queue.lock(), frame, order);
    }

    /// Removes the request of `call`, if it waits in `flow` and has not begun to leave.
    pub fn withdraw(&self, flow: Flow, call: u64) {
        snapdex_runtime::memory::uncharged(|| self.queue.lock().backlog.withdraw(flow, call));
    }

    /// As [`Outbox::push`], but waits for room. It returns false if nothing at all could be written
    /// to the connection for `stall_timeout`.
    pub async fn push_when_room(&self, frame: &[u8], stall_timeout: Duration) -> bool {
        loop {
            let progressed = self.progressed.notified();
            if self.push(frame, Order::by_size(frame)) {
                return true;
            }
            if timeout(stall_timeout, progressed).await.is_err() {
                return false;
            }
        }
    }

    /// As [`Outbox::push`], but writes what the connection will take at once.
    pub fn write(&self, frame: &[u8], order: Order) -> bool {
        let mut queue = self.queue.lock();
        queue.has_sent = true;
        let Some(writer) = queue.idle.as_ref().filter(|_| frame.len() <= MAX_DIRECT_BYTES) else {
            return self.append(&mut queue, frame, order);
        };
        // Errors are left to the writing task, which will get them too.
        let Ok(sealed) = writer.records.seal(frame) else {
            return self.append(&mut queue, frame, order);
        };
        let rest = &sealed[writer.socket.try_write(&sealed).unwrap_or(0)..];
        queue.sealed_bytes = rest.len();
        rest.is_empty() || self.append(&mut queue, rest, Order::Express)
    }

    /// Sends a request or a reply in the way that suits its channel. Searches are spread over so
    /// many connections that there is seldom anything to batch with, and queueing would only cost a
    /// wake-up.
    pub fn send_on(&self, channel: Channel, frame: &[u8]) -> bool {
        match channel {
            Channel::Control => self.push(frame, Order::by_size(frame)),
            Channel::Search => self.write(frame, Order::by_size(frame)),
        }
    }

    fn append(&self, queue: &mut SendQueue, bytes: &[u8], order: Order) -> bool {
        let waiting_bytes = match queue.waits_in(bytes, order) {
            Some(_) => queue.backlog.size_bytes(),
            None => queue.express.len(),
        };
        let has_room = waiting_bytes < MAX_BYTES;
        if has_room {
            self.extend(queue, bytes, order);
        }
        has_room
    }

    fn extend(&self, queue: &mut SendQueue, bytes: &[u8], order: Order) {
        if queue.idle.take().is_some() {
            self.filled.notify_one();
        }
        // The writing task frees these bytes, so a sender would be charged for them for ever.
        snapdex_runtime::memory::uncharged(|| match queue.waits_in(bytes, order) {
            Some(flow) => queue.backlog.push(flow, bytes.to_vec()),
            None => queue.express.extend_from_slice(bytes),
        });
        queue.has_sent = true;
    }

    /// Whether data of this size could go express without delaying a heartbeat or passing its flow.
    pub fn has_express_room(&self, bytes: usize) -> bool {
        let queue = self.queue.lock();
        queue.backlog.is_empty() && bytes <= PIECE_BYTES && queue.express.len() < PIECE_BYTES
    }

    pub fn has_backlog(&self) -> bool {
        !self.queue.lock().backlog.is_empty()
    }

    /// See [`Peer::progress_in`](super::Peer::progress_in).
    pub fn progress_in(&self, flow: Flow) -> Option<u64> {
        let backlog = &self.queue.lock().backlog;
        backlog.has(flow).then(|| backlog.taken_bytes())
    }

    /// Whether it has been given anything since this was last asked.
    pub fn take_has_sent(&self) -> bool {
        std::mem::take(&mut self.queue.lock().has_sent)
    }

    pub fn clear(&self) {
        *self.queue.lock() = SendQueue::default();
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
                std::mem::swap(&mut writing, &mut queue.express);
                if !queue.backlog.is_empty() {
                    frame::append_piece(&mut writing, |out| queue.backlog.take_piece(out));
                }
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
        self.0.clear();
    }
}

#[cfg(test)]
mod tests {
    use snapdex_runtime::memory::{AllocationMeter, Allocator};
    use tokio::io::AsyncReadExt;

    use super::*;
    use crate::transport::frame::FrameKind;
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
                let send = if number % 50 == 7 { Outbox::push } else { Outbox::write };
                assert!(send(&outbox, frame, Order::Express));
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
