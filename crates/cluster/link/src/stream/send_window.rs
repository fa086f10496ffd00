//! A sliding window of the batches for one shard that are not yet known to be durable.
//!
//! The protocol is Go-Back-N with cumulative acknowledgements. Several batches are in flight at
//! once, so a commit does not wait for the round trip of the previous one.
//!
//! ```text
//!   … durable │ in flight: 1 2 │ to be sent: 3 4 │ the queue …
//!             └────── rewind() ┘
//! ```
//!
//! Batches may arrive in any order. A shard skips changes that it already has, ignores a batch that
//! follows a gap, and answers each batch with the last serial that is durable. In case of doubt the
//! whole window is sent again.
//!
//! A batch is durable once a majority has it, but that majority may lose its disks before the last
//! replica has caught up. So durable batches are *retained*, within a limit, until every replica
//! has them. If the shard then turns out to have lost them, they are sent again.
//!
//! An answer can also be impossible: beyond what was sent, or before the oldest retained batch.
//! Then the shard's disks or the database's were reverted too far. The stream ends, because its
//! serials no longer mean the same at both ends.

use std::collections::VecDeque;

use bytes::Bytes;
use snapdex_mvcc::{Incarnation, Serial};
use snapdex_protocol::to_node::AppliedSerial;

use super::EncodedChanges;

/// Group commit makes a batch about every 4 ms, so this covers a shard that answers within 30 ms. More
/// would make batches smaller, and each costs every replica an entry in its log.
const MAX_BATCHES: usize = 8;
/// A commit waits for all that is ahead of it, so there are fewer while they hold bulk work.
const MAX_LARGE_BATCHES: usize = 4;
const MAX_SMALL_WINDOW_BYTES: usize = 32 << 10;

/// The sending end of one incarnation's stream to one shard.
pub struct SendWindow {
    incarnation: Incarnation,
    capacity_bytes: usize,
    batches: VecDeque<EncodedBatch>,
    /// How many of `batches`, from the front, are in flight.
    in_flight: usize,
    /// The last change put in a batch.
    last: Serial,
    /// `None` until the shard has said that it has nothing of this incarnation.
    durable: Option<Serial>,
    /// The durable batches just before `batches`, oldest first.
    retained: VecDeque<EncodedBatch>,
    retained_bytes: usize,
    max_retained_bytes: usize,
}

struct EncodedBatch {
    encoded: Bytes,
    follows: Serial,
    last: Serial,
}

/// A record of one transmission of a batch, against which the shard's answer is checked.
#[derive(Clone, Copy, Debug)]
pub struct SentBatch {
    /// The batch's last change.
    last: Serial,
    /// The lowest serial that a shard which has lost nothing can answer.
    least: Serial,
}

/// What an answer means for the stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AckOutcome {
    /// The batch is durable.
    Durable,
    /// It overtook an earlier batch, or that one was lost, even after it was durable. Ignore the
    /// answers to all batches in flight, and call [`SendWindow::rewind`].
    Gap,
    /// The shard has heard from a later incarnation.
    Fenced,
    /// The shard does not have what it was sent.
    Lost,
}

impl SendWindow {
    /// The first batch is empty and is sent alone, to check that the shard accepts this
    /// incarnation, and is at serial 0.
    pub fn new(incarnation: Incarnation, capacity_bytes: usize) -> SendWindow {
        let mut window = SendWindow {
            incarnation,
            capacity_bytes,
            batches: VecDeque::new(),
            in_flight: 0,
            last: Serial(0),
            durable: None,
            retained: VecDeque::new(),
            retained_bytes: 0,
            max_retained_bytes: 0,
        };
        window.add(EncodedChanges::default());
        window
    }

    /// The same window, which retains up to this much of its durable batches.
    pub fn retaining(self, max_retained_bytes: usize) -> SendWindow {
        SendWindow { max_retained_bytes, ..self }
    }

    /// Drops the retained batches up to `everywhere`, which every replica has, and any beyond the
    /// limit.
    pub fn release(&mut self, everywhere: Serial) {
        while let Some(oldest) = self.retained.pop_front_if(|oldest| {
            oldest.last <= everywhere || self.retained_bytes > self.max_retained_bytes
        }) {
            self.retained_bytes -= oldest.encoded.len();
        }
    }

    /// Makes sure that a batch is on its way, so that its answer shows where the shard stands.
    pub fn probe(&mut self) {
        if self.batches.is_empty() {
            self.add(EncodedChanges::default());
        }
    }

    /// The last change that a majority of the shard is known to have on disk.
    pub fn durable(&self) -> Serial {
        self.durable.unwrap_or_default()
    }

    /// The size of the batches that are not durable yet.
    pub fn undurable_bytes(&self) -> usize {
        let batches = self.batches.iter().filter(|batch| batch.last > self.durable());
        batches.map(|batch| batch.encoded.len()).sum()
    }

    /// Whether another batch may be added.
    pub fn has_room(&self) -> bool {
        let bytes: usize = self.batches.iter().map(|batch| batch.encoded.len()).sum();
        let limit = if bytes <= MAX_SMALL_WINDOW_BYTES { MAX_BATCHES } else { MAX_LARGE_BATCHES };
        self.durable.is_some() && self.batches.len() < limit && bytes < self.capacity_bytes
    }

    /// Makes a batch of the stream's next changes.
    pub fn add(&mut self, run: EncodedChanges) {
        let follows = self.last;
        self.last.0 += run.changes();
        let encoded = run.to_batch(self.incarnation, Serial(follows.0 + 1));
        self.batches.push_back(EncodedBatch { encoded, follows, last: self.last });
    }

    /// The next batch to send to the shard's leader, if there is one.
    pub fn send(&mut self) -> Option<(Bytes, SentBatch)> {
        let (EncodedBatch { encoded, follows, last }, durable) =
            (self.batches.get(self.in_flight)?, self.durable());
        self.in_flight += 1;
        let least = if *follows <= durable { *last } else { durable };
        Some((encoded.clone(), SentBatch { last: *last, least }))
    }

    /// An empty batch that any member may be sent at any time, beside the window. Its answer shows who
    /// leads, and which batches that member has already.
    pub fn empty_batch(&self) -> (Bytes, SentBatch) {
        let durable = self.durable();
        let encoded = EncodedChanges::default().to_batch(self.incarnation, Serial(durable.0 + 1));
        (encoded, SentBatch { last: durable, least: durable })
    }

    /// Whether every batch has been acknowledged.
    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    /// Gives up on the batches in flight, so that they are sent again.
    pub fn rewind(&mut self) {
        self.in_flight = 0;
    }

    /// Processes a leader's answer, which may arrive arbitrarily late.
    pub fn answered(&mut self, sent: SentBatch, applied: AppliedSerial) -> AckOutcome {
        if applied.incarnation > self.incarnation {
            return AckOutcome::Fenced;
        }
        if applied.incarnation < self.incarnation || applied.serial > self.last {
            return AckOutcome::Lost;
        }
        if applied.serial < sent.least {
            return self.go_back_to(applied.serial);
        }
        self.durable = self.durable.max(Some(applied.serial));
        while let Some(batch) = self.batches.pop_front_if(|batch| batch.last <= applied.serial) {
            self.in_flight = self.in_flight.saturating_sub(1);
            self.retained_bytes += batch.encoded.len();
            self.retained.push_back(batch);
        }
        // Promise 2 rests on this: a batch stays in the window until it is durable.
        assert!(
            self.batches.front().map_or(self.last, |batch| batch.follows) <= self.durable(),
            "a change that is not durable must still be in the window"
        );
        self.release(Serial(0));
        if self.durable() >= sent.last { AckOutcome::Durable } else { AckOutcome::Gap }
    }

    /// Moves the batches after `serial` back to be sent again, if all of them are still retained.
    fn go_back_to(&mut self, serial: Serial) -> AckOutcome {
        let is_retained = self.retained.front().is_some_and(|oldest| oldest.follows <= serial);
        if !is_retained || serial >= self.durable() {
            return AckOutcome::Lost;
        }
        while let Some(batch) = self.retained.pop_back_if(|batch| batch.last > serial) {
            self.retained_bytes -= batch.encoded.len();
            self.batches.push_front(batch);
        }
        self.durable = Some(serial);
        AckOutcome::Gap
    }
}

#[cfg(test)]
mod tests {
    use snapdex_mvcc::{Change, Writer};

    use super::*;

    const INCARNATION: Incarnation = Incarnation(5);

    fn at(serial: u64) -> AppliedSerial {
        AppliedSerial { incarnation: INCARNATION, serial: Serial(serial) }
    }

    fn sent(window: &mut SendWindow) -> Vec<SentBatch> {
        std::iter::from_fn(|| Some(window.send()?.1)).collect()
    }

    /// A window that is full of batches of one change each.
    fn filled() -> SendWindow {
        filled_with(1)
    }

    fn filled_with(changes_per_batch: usize) -> SendWindow {
        let mut window = SendWindow::new(INCARNATION, 1 << 20);
        assert!(!window.has_room(), "the first batch goes alone");
        let first = sent(&mut window)[0];
        assert_eq!(window.answered(first, at(0)), AckOutcome::Durable);
        while window.has_room() {
            let mut run = EncodedChanges::default();
            for _ in 0..changes_per_batch {
                run.push(&Change::Abort(Writer { incarnation: INCARNATION, id: 1 }));
            }
            window.add(run);
        }
        window
    }

    #[test]
    fn fewer_batches_are_in_flight_while_they_are_large() {
        assert_eq!(sent(&mut filled_with(10_000)).len(), MAX_LARGE_BATCHES);
    }

    #[test]
    fn a_batch_that_overtakes_another_is_sent_again() {
        let mut window = filled();
        let receipts = sent(&mut window);
        assert_eq!(receipts.len(), MAX_BATCHES);
        assert_eq!(window.answered(receipts[1], at(0)), AckOutcome::Gap);
        assert_eq!(window.answered(receipts[0], at(1)), AckOutcome::Durable);
        window.rewind();
        assert!(sent(&mut window).iter().map(|sent| sent.last.0).eq(2..=MAX_BATCHES as u64));
    }

    #[test]
    fn a_batch_is_sent_again_unchanged_whatever_was_added_behind_it() {
        let mut window = filled();
        let batches =
            |window: &mut SendWindow| Vec::from_iter(std::iter::from_fn(|| window.send()));
        let first = batches(&mut window);
        assert_eq!(window.answered(first[0].1, at(1)), AckOutcome::Durable);
        window.add([Change::Abort(Writer { incarnation: INCARNATION, id: 2 })].into());
        window.rewind();
        let again = batches(&mut window);
        assert_eq!(again.len(), MAX_BATCHES);
        assert!(first[1..].iter().zip(&again).all(|(first, again)| first.0 == again.0));
    }

    #[test]
    fn a_later_answer_stands_for_those_before_it() {
        let mut window = filled();
        let receipts = sent(&mut window);
        assert_eq!(window.answered(receipts[2], at(3)), AckOutcome::Durable);
        assert_eq!(window.answered(receipts[0], at(1)), AckOutcome::Durable);
        assert_eq!(window.durable(), Serial(3));
        assert!(window.has_room() && sent(&mut window).is_empty());
    }

    #[test]
    fn a_shard_that_goes_back_is_sent_what_is_retained_unless_that_is_too_little() {
        for (everywhere, limit_bytes, verdict) in [
            (1, 1 << 20, AckOutcome::Gap),
            (2, 1 << 20, AckOutcome::Lost),
            (0, 10, AckOutcome::Lost),
        ] {
            let mut window = filled().retaining(limit_bytes);
            let first: Vec<_> = std::iter::from_fn(|| window.send()).collect();
            let last = first[MAX_BATCHES - 1].1;
            assert_eq!(window.answered(last, at(MAX_BATCHES as u64)), AckOutcome::Durable);
            window.release(Serial(everywhere));
            window.probe();
            let probe = sent(&mut window)[0];
            assert_eq!(window.answered(probe, at(1)), verdict);
            if verdict == AckOutcome::Gap {
                assert_eq!(window.durable(), Serial(1));
                window.rewind();
                assert!(first[1..].iter().all(|first| first.0 == window.send().unwrap().0));
            }
        }
    }

    #[test]
    fn a_shard_that_has_less_than_it_confirmed_or_more_than_it_was_sent_is_lost() {
        let mut window = filled();
        let receipts = sent(&mut window);
        assert_eq!(window.answered(receipts[0], at(0)), AckOutcome::Lost);
        assert_eq!(window.answered(receipts[0], at(MAX_BATCHES as u64 + 1)), AckOutcome::Lost);
        assert_eq!(window.answered(receipts[0], at(1)), AckOutcome::Durable);
        window.rewind();
        let last = sent(&mut window).pop().unwrap();
        assert_eq!(window.answered(last, at(0)), AckOutcome::Lost);

        let mut restored = SendWindow::new(INCARNATION, 1 << 20);
        let first = sent(&mut restored)[0];
        assert_eq!(restored.answered(first, at(7)), AckOutcome::Lost);
    }
}
