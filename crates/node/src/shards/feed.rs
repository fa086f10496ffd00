//! The node's one subscription to the feed, dealt out to its replicas.
//!
//! Each replica has its own position, which is saved with its files. One that has fallen behind the
//! subscription, by restarting or by overflowing its inbox, sees a gap and reads the feed by itself
//! until it is level again. So nothing here needs to be reliable.

use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::Mutex;
use snapdex_mvcc::{Event, FeedBatch, FeedRecord, Position, ShardId};
use snapdex_protocol::to_database::FeedReply;
use tokio::sync::{mpsc, watch};

use crate::database::Database;
use crate::metrics::Metrics;

const INBOX_BATCHES: usize = 1024;

/// The subscription.
#[derive(Default)]
pub struct Feed {
    subscribers: Mutex<HashMap<ShardId, Subscriber>>,
    /// Every inbox has been offered the feed up to here.
    dealt: watch::Sender<Position>,
}

struct Subscriber {
    inbox: mpsc::Sender<FeedBatch>,
    records: Vec<Arc<FeedRecord>>,
}

/// One replica's part of the subscription.
pub struct Inbox {
    batches: mpsc::Receiver<FeedBatch>,
    dealt: watch::Receiver<Position>,
}

impl Feed {
    /// Starts dealing to `shard`, until the inbox is dropped.
    pub fn subscribe(&self, shard: ShardId) -> Inbox {
        let (inbox, batches) = mpsc::channel(INBOX_BATCHES);
        self.subscribers.lock().insert(shard, Subscriber { inbox, records: Vec::new() });
        Inbox { batches, dealt: self.dealt.subscribe() }
    }

    /// Follows the feed from the present on. It never ends.
    pub async fn follow(&self, database: &Database, metrics: &Metrics) {
        let present = database.fresh().await.map(|grant| grant.snapshot.position);
        let mut reply = FeedReply::Trimmed(present.unwrap_or_default());
        loop {
            let batch = match reply {
                FeedReply::Batch(batch) => batch,
                FeedReply::Trimmed(at) => FeedBatch { after: at, through: at, records: Vec::new() },
            };
            metrics.count_feed(&batch);
            self.deal(&batch);
            reply = database.read_feed(batch.through).await;
        }
    }

    fn deal(&self, batch: &FeedBatch) {
        let mut subscribers = self.subscribers.lock();
        for record in &batch.records {
            match &record.event {
                Event::Commit(commit) => {
                    for mark in commit.marks.iter() {
                        if let Some(subscriber) = subscribers.get_mut(&mark.shard) {
                            subscriber.records.push(record.clone());
                        }
                    }
                }
                Event::Incarnation(_) | Event::Horizon(_) => {
                    subscribers.values_mut().for_each(|each| each.records.push(record.clone()));
                }
            }
        }
        subscribers.retain(|_, Subscriber { inbox, records }| {
            let _ = inbox.try_send(FeedBatch { records: std::mem::take(records), ..*batch });
            !inbox.is_closed()
        });
        self.dealt.send_replace(batch.through);
    }
}

impl Inbox {
    /// The next batch for a replica that has the feed up to `received`, or `None` if it must read
    /// the feed by itself. It is cancel-safe.
    pub async fn next(&mut self, received: Position) -> Option<FeedBatch> {
        // The position is read first: batches are in the inbox before it moves.
        let dealt = *self.dealt.borrow();
        if received < dealt && self.batches.is_empty() {
            return None;
        }
        self.batches.recv().await.filter(|batch| batch.after <= received)
    }
}
