//! How the messages of a turn travel to one peer.
//!
//! Usually they are one batch. But if they hold much data, or earlier data still waits, then each
//! group's appends go in that group's [flow](GroupId::flow), and everything else passes them. So heartbeats, votes and
//! acknowledgements never wait for entries, and one group's entries do not hold up another's.
//!
//! Raft is safe in any order. Only appends need theirs, or a follower would reject them. A heartbeat or a
//! commit notice names no entry beyond those that the follower has acknowledged.

use serde::{Deserialize, Serialize};
use snapdex_protocol::{MemberId, Message, Peer};

use crate::member::MessageEnvelope;
use crate::types::GroupId;

const BATCH_BYTES: usize = 1 << 20;

/// Messages of any groups, from one process to another.
#[derive(Serialize, Deserialize)]
pub struct MessageBatch {
    pub from: MemberId,
    pub envelopes: Vec<(GroupId, MessageEnvelope)>,
}

impl Message for MessageBatch {
    const METHOD: u16 = 100;
}

impl MessageBatch {
    /// The size of its messages that have entries, and of the others.
    pub fn sizes_by_kind(&self) -> [usize; 2] {
        let mut sizes = [0; 2];
        for (_, envelope) in &self.envelopes {
            sizes[usize::from(envelope.entry_bytes() == 0)] += envelope.size_bytes();
        }
        sizes
    }
}

pub fn send(peer: &Peer, from: MemberId, mut envelopes: Vec<(GroupId, MessageEnvelope)>) {
    let entry_bytes = envelopes.iter().map(|(_, envelope)| envelope.entry_bytes()).sum();
    let appends = match peer.has_express_room(entry_bytes) {
        true => Vec::new(),
        false => envelopes.extract_if(.., |(_, envelope)| envelope.is_append()).collect(),
    };
    let mut envelopes = envelopes.into_iter().peekable();
    while envelopes.peek().is_some() {
        let mut batch = MessageBatch { from, envelopes: Vec::new() };
        let mut bytes = 0;
        while let Some(next) = envelopes.next_if(|_| bytes < BATCH_BYTES) {
            bytes += next.1.size_bytes();
            batch.envelopes.push(next);
        }
        peer.send(&batch);
    }
    for (group, append) in appends {
        peer.send_in(group.flow(), &MessageBatch { from, envelopes: vec![(group, append)] });
    }
}
