//! A stream's calls to its shard's leader, and the search for that leader.
//!
//! Changes go only to the member that is known to lead, and only once while its connection lasts.
//! Everybody else is asked with an empty batch: when there is no known leader, and also while that one
//! is silent, since it may have been replaced. A batch that is still leaving is not silence, whether it
//! leaves this process or the leader.

use std::pin::Pin;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, OptionFuture};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use snapdex_mvcc::ShardId;
use snapdex_protocol::latency::CommitStage;
use snapdex_protocol::map::ReplicaGroup;
use snapdex_protocol::to_node::{AppendBatch, AppendReply, IsReplicating, NotLeader};
use snapdex_protocol::{Flow, MemberId};
use tokio::time::{Instant, Sleep, sleep};

use super::{SendWindow, SentBatch};
use crate::node_client::{LeaderClue, NodeClient, SILENCE_TIMEOUT};

/// How often a leader that is late is asked whether it is sending to its followers.
const REPLICATION_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Batches that have failed more often than this may never arrive, however far they get each time.
const MAX_FAILURES_WHILE_MOVING: u32 = 1;

pub struct LeaderCalls<'a> {
    shard: ShardId,
    nodes: &'a NodeClient,
    leader: Leader,
    calls: FuturesUnordered<BoxFuture<'a, Result<Answer, NotLeader>>>,
    lookup: Option<BoxFuture<'a, (MemberId, Answer)>>,
    /// It ends when a leader that is late says that it is replicating.
    replication: Option<BoxFuture<'a, ()>>,
    /// How often the calls have failed since one was answered.
    failures: u32,
    /// When to check on the calls, unless one is answered first.
    check: Pin<Box<Sleep>>,
    /// How far the queue to the leader had moved at the last check, if a batch waited in it.
    progress: Option<u64>,
}

#[derive(Clone, Copy)]
enum Leader {
    Known(MemberId),
    /// With the member to ask first.
    Unknown(Option<MemberId>),
}

pub struct Answer {
    pub sent: SentBatch,
    pub reply: AppendReply,
    pub round_trip: Duration,
}

pub enum CallEvent {
    Answered(Answer),
    /// With its answer to an empty batch.
    FoundLeader(Answer),
    /// The batches are on their way.
    Moved,
}

impl<'a> LeaderCalls<'a> {
    pub fn new(shard: ShardId, nodes: &'a NodeClient) -> Self {
        LeaderCalls {
            shard,
            nodes,
            leader: Leader::Unknown(None),
            calls: FuturesUnordered::new(),
            lookup: None,
            replication: None,
            failures: 0,
            check: Box::pin(sleep(SILENCE_TIMEOUT)),
            progress: None,
        }
    }

    /// Ignores the answers to all that has been sent, and has what is not durable sent again.
    pub fn start_over(&mut self, window: &mut SendWindow) {
        self.calls.clear();
        self.lookup = None;
        self.replication = None;
        window.rewind();
    }

    /// Sends what `window` has for the leader, and waits for news. It is safe to cancel.
    pub async fn next(&mut self, window: &mut SendWindow) -> CallEvent {
        loop {
            self.send(window);
            tokio::select! {
                biased;
                Some(outcome) = self.calls.next() => match outcome {
                    Ok(answer) => {
                        self.lookup = None;
                        self.replication = None;
                        self.failures = 0;
                        self.check.as_mut().reset(Instant::now() + SILENCE_TIMEOUT);
                        return CallEvent::Answered(answer);
                    }
                    Err(NotLeader { hint }) => {
                        self.failures = self.failures.saturating_add(1);
                        self.start_over(window);
                        self.leader = Leader::Unknown(hint.or_else(|| self.next_member()));
                    }
                },
                Some((leader, answer)) = OptionFuture::from(self.lookup.as_mut()) => {
                    self.start_over(window);
                    self.leader = Leader::Known(leader);
                    return CallEvent::FoundLeader(answer);
                }
                Some(()) = OptionFuture::from(self.replication.as_mut()) => {
                    self.replication = None;
                    if self.failures <= MAX_FAILURES_WHILE_MOVING {
                        return CallEvent::Moved;
                    }
                }
                () = &mut self.check, if !self.calls.is_empty() => {
                    self.check.as_mut().reset(Instant::now() + SILENCE_TIMEOUT);
                    if self.check_progress(window) && self.failures <= MAX_FAILURES_WHILE_MOVING {
                        return CallEvent::Moved;
                    }
                }
                else => std::future::pending().await,
            }
        }
    }

    fn send(&mut self, window: &mut SendWindow) {
        match self.leader {
            Leader::Known(leader) => {
                while let Some((batch, sent)) = window.send() {
                    if self.calls.is_empty() {
                        self.check.as_mut().reset(Instant::now() + SILENCE_TIMEOUT);
                    }
                    self.calls.push(self.call(leader, batch, sent));
                }
            }
            Leader::Unknown(guess) if !window.is_empty() => {
                self.look_up(LeaderClue::Guess(guess), window);
            }
            Leader::Unknown(_) => {}
        }
    }

    fn call(
        &self,
        leader: MemberId,
        batch: Bytes,
        sent: SentBatch,
    ) -> BoxFuture<'a, Result<Answer, NotLeader>> {
        let network = &self.nodes.network;
        let flow = self.flow();
        let append = AppendBatch { shard: self.shard, batch };
        let call = async move {
            let began = Instant::now();
            let reply = network.call_in(Some(flow), leader, &append).await;
            let reply = reply.unwrap_or(Err(NotLeader::default()))?;
            Ok(Answer { sent, reply, round_trip: began.elapsed() })
        };
        CommitStage::ShardsAppend.time(call).boxed()
    }

    /// Begins to ask the members with an empty batch, unless that has begun.
    fn look_up(&mut self, clue: LeaderClue, window: &SendWindow) {
        let LeaderCalls { shard, nodes, .. } = *self;
        self.lookup.get_or_insert_with(|| {
            let (batch, sent) = window.empty_batch();
            Box::pin(async move {
                let began = Instant::now();
                let empty = AppendBatch { shard, batch };
                let (leader, reply) =
                    nodes.find_leader(ReplicaGroup::Shard(shard), clue, &empty).await;
                (leader, Answer { sent, reply, round_trip: began.elapsed() })
            })
        });
    }

    /// Returns whether the batches have moved since the last check, and otherwise asks the others.
    fn check_progress(&mut self, window: &SendWindow) -> bool {
        let Leader::Known(leader) = self.leader else { return false };
        let now = self.nodes.network.peer(leader).and_then(|peer| peer.progress_in(self.flow()));
        let has_moved = std::mem::replace(&mut self.progress, now) != now;
        if !has_moved {
            self.look_up(LeaderClue::Late(leader), window);
            let LeaderCalls { shard, nodes, .. } = *self;
            self.replication.get_or_insert_with(|| await_replication(nodes, leader, shard).boxed());
        }
        has_moved
    }

    /// A member other than the known leader, if there is one that is up.
    fn next_member(&self) -> Option<MemberId> {
        let members = self.nodes.map.get().member_nodes(ReplicaGroup::Shard(self.shard));
        let is_leader = |id| matches!(self.leader, Leader::Known(leader) if leader == id);
        members.into_iter().find(|&id| !is_leader(id) && !self.nodes.network.is_down(id))
    }

    fn flow(&self) -> Flow {
        Flow(self.shard.generation.nonce().rotate_left(u16::BITS) ^ u64::from(self.shard.number))
    }
}

async fn await_replication(nodes: &NodeClient, leader: MemberId, shard: ShardId) {
    loop {
        sleep(REPLICATION_POLL_INTERVAL).await;
        if matches!(nodes.network.call(leader, &IsReplicating(shard)).await, Ok(true)) {
            return;
        }
    }
}
