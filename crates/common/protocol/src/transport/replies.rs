//! The replies of one connection, and the calls that still wait for theirs.
//!
//! A few large replies fill the outbox, though the peer is reading as fast as it can. So a reply
//! that does not fit waits its turn, and is charged to a budget meanwhile. A caller would wait for
//! ever if its reply were simply dropped. It is therefore told if the budget has no room, and the
//! connection is closed if the peer has stopped reading.

use std::collections::HashMap;
use std::time::Duration;

use parking_lot::Mutex;
use snapdex_runtime::memory::MemoryBudget;
use tokio_util::sync::CancellationToken;

use super::Channel;
use super::frame::{self, FrameKind};
use super::outbox::Outbox;

/// How long a peer may read nothing while a reply waits for room.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);

pub struct Replies {
    pub outbox: Outbox,
    /// Cancelled when the connection has ended, or is to end.
    pub closed: CancellationToken,
    channel: Channel,
    memory: MemoryBudget,
    /// Held by the reply that is the next to get room.
    turn: tokio::sync::Mutex<()>,
    /// The calls in progress that stop when their caller gives up.
    cancellable: Mutex<HashMap<u64, CancellationToken>>,
}

impl Replies {
    pub fn new(channel: Channel, memory: MemoryBudget) -> Self {
        Replies {
            outbox: Outbox::default(),
            closed: CancellationToken::new(),
            channel,
            memory,
            turn: Default::default(),
            cancellable: Mutex::default(),
        }
    }

    /// A token that is cancelled when the caller gives `call` up, or the connection ends.
    pub fn begin_cancellable(&self, call: u64) -> CancellationToken {
        let token = self.closed.child_token();
        self.cancellable.lock().insert(call, token.clone());
        token
    }

    /// Stops a cancellable call if it is still in progress, and forgets it.
    pub fn end_cancellable(&self, call: u64) {
        let token = self.cancellable.lock().remove(&call);
        token.inspect(CancellationToken::cancel);
    }

    /// Sends the frame of a reply, or the reason why there is none, as soon as there is room.
    pub async fn send(&self, method: u16, call: u64, reply: Result<Vec<u8>, &str>) {
        let frame = reply.unwrap_or_else(|reason| error_frame(method, call, reason));
        if self.outbox.send_on(self.channel, &frame) {
            return;
        }
        let (frame, _memory) = match self.memory.reserve(frame.len()) {
            Ok(memory) => (frame, Some(memory)),
            Err(_) => {
                drop(frame);
                (error_frame(method, call, frame::NO_MEMORY_FOR_REPLY), None)
            }
        };
        let waiting = async {
            let _turn = self.turn.lock().await;
            if !self.outbox.push_when_room(&frame, STALL_TIMEOUT).await {
                self.closed.cancel();
            }
        };
        self.closed.run_until_cancelled(waiting).await;
    }

    /// Refuses a request that was never begun. Nothing limits how many of those there are, so they
    /// do not wait for room.
    pub fn refuse(&self, method: u16, call: u64, reason: &str) {
        if !self.outbox.send_on(self.channel, &error_frame(method, call, reason)) {
            self.closed.cancel();
        }
    }
}

fn error_frame(method: u16, call: u64, reason: &str) -> Vec<u8> {
    frame::encode(FrameKind::Error, method, call, &reason).unwrap_or_default()
}
