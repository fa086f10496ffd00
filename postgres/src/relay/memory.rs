//! Keeps the relay from running out of memory.
//!
//! If the kernel killed it, or an allocation failed, the postmaster would end every session and
//! recover from the WAL. An exit with an error affects only the users of indexes. So the relay ends
//! itself first, should its separate limits together allow too much.

use std::collections::VecDeque;
use std::fs;

use nix::unistd::{SysconfVar, sysconf};
use snapdex_runtime::memory::{MemoryBudget, Reservation, machine_bytes};
use snapdex_schema::{ErrorKind, Result};

use crate::settings;

/// For the replies that backends have yet to read. One backend may have half of what is free, so
/// the largest response fits beside another.
pub const MAX_UNSENT_BYTES: usize = 1 << 30;
/// A frame's length, and the number of its call as a varint.
const MAX_HEADER_BYTES: usize = 4 + 10;
static ZEROS: [u8; 16 << 10] = [0; _];

/// Watches how much the process has grown since it began to serve. What it had by then does not
/// count, because the next relay would need that too.
pub struct MemoryWatchdog {
    initial_bytes: u64,
    default_limit_bytes: u64,
}

/// The replies that one backend has yet to read.
///
/// Only the last can still be wanted. One that was given up after its frame had begun must be sent to its
/// full length, but the backend reads only its header. So the rest is sent as zeros, which take no memory.
pub struct UnsentReplies {
    /// These three are sent in this order.
    unwanted_bytes: VecDeque<u8>,
    zeros: usize,
    bytes: VecDeque<u8>,
    /// Whether `bytes` is the rest of a frame.
    has_begun: bool,
    reservation: Reservation,
}

impl MemoryWatchdog {
    pub fn start() -> MemoryWatchdog {
        let initial_bytes = private_bytes().unwrap_or(0);
        MemoryWatchdog { initial_bytes, default_limit_bytes: machine_bytes() / 4 }
    }

    /// Ends the relay if it has passed its limit.
    pub fn check(&self) {
        let grown_bytes = private_bytes().unwrap_or(0).saturating_sub(self.initial_bytes);
        if grown_bytes > settings::relay_memory_bytes().unwrap_or(self.default_limit_bytes) {
            pgrx::error!(
                "the Snapdex relay starts again, because it has grown by {} MiB, which is more than \
                 snapdex.relay_memory allows",
                grown_bytes >> 20
            );
        }
    }
}

impl UnsentReplies {
    pub fn new(budget: &MemoryBudget) -> UnsentReplies {
        UnsentReplies {
            unwanted_bytes: VecDeque::new(),
            zeros: 0,
            bytes: VecDeque::new(),
            has_begun: false,
            reservation: budget.empty_reservation(),
        }
    }

    /// Queues a reply, unless the budget has no room for it.
    pub fn push(&mut self, reply: Vec<u8>) -> Result<()> {
        self.reservation.resize(reply.len()).map_err(|_| {
            ErrorKind::Overloaded.because(
                "the Snapdex relay holds too many large responses; try again, or ask for less",
            )
        })?;
        self.push_uncharged(reply);
        Ok(())
    }

    /// Queues the short reply that says that another was refused.
    pub fn push_uncharged(&mut self, reply: Vec<u8>) {
        assert!(self.bytes.is_empty(), "a call gives up the last one's reply");
        self.bytes = reply.into();
    }

    /// The bytes to write next. There are none only if everything has been sent.
    pub fn front(&self) -> &[u8] {
        if !self.unwanted_bytes.is_empty() {
            self.unwanted_bytes.as_slices().0
        } else if self.zeros > 0 {
            &ZEROS[..self.zeros.min(ZEROS.len())]
        } else {
            self.bytes.as_slices().0
        }
    }

    /// The memory of the reply that is wanted.
    pub fn size_bytes(&self) -> usize {
        self.bytes.len()
    }

    /// Removes the first `count` bytes of [`Self::front`].
    pub fn mark_sent(&mut self, count: usize) {
        if !self.unwanted_bytes.is_empty() {
            self.unwanted_bytes.drain(..count);
        } else if self.zeros > 0 {
            self.zeros -= count;
        } else {
            self.bytes.drain(..count);
            self.has_begun = true;
            if self.bytes.is_empty() {
                self.give_up();
            }
        }
    }

    /// Frees what is left of the last reply, which the backend no longer wants.
    pub fn give_up(&mut self) {
        if self.bytes.is_empty() && !self.has_begun {
            return;
        }
        let rest = std::mem::take(&mut self.bytes);
        if std::mem::take(&mut self.has_begun) {
            self.unwanted_bytes.extend(rest.iter().take(MAX_HEADER_BYTES));
            self.zeros = rest.len().saturating_sub(MAX_HEADER_BYTES);
        }
        self.reservation.resize(0).expect("shrinking always succeeds");
    }
}

/// The resident memory of this process, without PostgreSQL's shared buffers.
fn private_bytes() -> Option<u64> {
    let figures = fs::read_to_string("/proc/self/statm").ok()?;
    let mut pages = figures.split(' ').skip(1).flat_map(str::parse::<u64>);
    let resident = pages.next()?;
    let shared = pages.next()?;
    let page_bytes = sysconf(SysconfVar::PAGE_SIZE).ok()??;
    Some(resident.saturating_sub(shared) * page_bytes as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replies_that_are_not_read_cannot_pile_up_or_keep_out_small_ones() {
        const MIB: usize = 1 << 20;
        let budget = MemoryBudget::new(8 * MIB);
        let mut greedy = UnsentReplies::new(&budget);
        assert!(greedy.push(vec![0; 5 * MIB]).is_err());
        for _ in 0..100 {
            greedy.give_up();
            greedy.push(vec![0; 4 * MIB]).unwrap();
            assert_eq!(budget.reserved_bytes(), 4 * MIB);
        }
        assert!(UnsentReplies::new(&budget).push(vec![0; MIB]).is_ok());
        greedy.mark_sent(4 * MIB);
        assert_eq!(budget.reserved_bytes(), 0);
    }

    #[test]
    fn a_reply_that_is_given_up_keeps_its_header_and_its_length_but_no_memory() {
        let budget = MemoryBudget::new(8 << 20);
        let mut replies = UnsentReplies::new(&budget);
        replies.push(vec![1; 100_000]).unwrap();
        replies.mark_sent(1);
        replies.give_up();
        assert_eq!(budget.reserved_bytes(), 0);
        replies.push(vec![2; 10]).unwrap();
        replies.give_up();
        replies.push(vec![3; 10]).unwrap();
        let mut sent = Vec::<u8>::new();
        while !replies.front().is_empty() {
            sent.extend(replies.front());
            replies.mark_sent(replies.front().len());
        }
        let zeros = vec![0; 99_999 - MAX_HEADER_BYTES];
        assert_eq!(sent, [vec![1; MAX_HEADER_BYTES], zeros, vec![3; 10]].concat());
    }
}
