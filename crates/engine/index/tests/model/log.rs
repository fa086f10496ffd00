//! The shard's Raft log, as an unlucky link would fill it: with repeats, gaps, and batches from
//! incarnations that are long gone.

use rand::RngExt;
use rand::rngs::StdRng;
use snapdex_mvcc::{Change, ChangeBatch, Incarnation, Serial};

pub struct FaultyRaftLog {
    pub entries: Vec<Option<ChangeBatch>>,
    /// One for each incarnation.
    streams: Vec<Stream>,
    /// The newest stream that the shard has accepted a batch of.
    fence: usize,
}

#[derive(Default)]
struct Stream {
    changes: Vec<Change>,
    /// How many of them the shard has accepted.
    durable: usize,
}

impl FaultyRaftLog {
    pub fn new() -> Self {
        FaultyRaftLog { entries: Vec::new(), streams: vec![Stream::default()], fence: 0 }
    }

    /// Queues a change of the current incarnation.
    pub fn push(&mut self, change: Change) -> Serial {
        let stream = self.streams.last_mut().unwrap();
        stream.changes.push(change);
        Serial(stream.changes.len() as u64)
    }

    /// Whether the shard has accepted an incarnation's changes up to `mark`.
    pub fn holds(&self, incarnation: Incarnation, mark: Serial) -> bool {
        self.streams[incarnation.0 as usize - 1].durable as u64 >= mark.0
    }

    pub fn restart(&mut self) -> Incarnation {
        self.streams.push(Stream::default());
        Incarnation(self.streams.len() as u128)
    }

    /// What a replica that has applied the whole log should say of its stream.
    pub fn stream(&self) -> (Incarnation, Serial) {
        (Incarnation(self.fence as u128 + 1), Serial(self.streams[self.fence].durable as u64))
    }

    pub fn send_all(&mut self) {
        let current = self.streams.len() - 1;
        self.send(current, self.streams[current].durable, usize::MAX);
    }

    pub fn send_at_random(&mut self, rng: &mut StdRng) {
        if rng.random_bool(0.1) {
            return self.entries.push(None);
        }
        let age = if rng.random_bool(0.7) { 0 } else { rng.random_range(1..3) };
        let number = (self.streams.len() - 1).saturating_sub(age);
        let skip = (self.streams[number].durable + rng.random_range(0..6)).saturating_sub(3);
        self.send(number, skip, rng.random_range(0..10));
    }

    fn send(&mut self, number: usize, skip: usize, take: usize) {
        let stream = &mut self.streams[number];
        let changes: Vec<Change> = stream.changes.iter().skip(skip).take(take).cloned().collect();
        if number >= self.fence && skip <= stream.durable {
            stream.durable = stream.durable.max(skip + changes.len());
            self.fence = number;
        }
        let incarnation = Incarnation(number as u128 + 1);
        let first = Serial(skip as u64 + 1);
        self.entries.push(Some(ChangeBatch { incarnation, first, changes }));
    }
}
