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

/// Watches how much the process has grown since it began to serve. What it had by then does not
/// count, because the next relay would need that too.
pub struct MemoryWatchdog {
    initial_bytes: u64,
    default_limit_bytes: u64,
}

/// The replies that one backend has yet to read.
pub struct UnsentReplies {
    bytes: VecDeque<u8>,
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
        UnsentReplies { bytes: VecDeque::new(), reservation: budget.empty_reservation() }
    }

    /// Queues a reply, unless the budget has no room for it.
    pub fn push(&mut self, reply: Vec<u8>) -> Result<()> {
        self.reservation.resize(self.bytes.len() + reply.len()).map_err(|_| {
            ErrorKind::Overloaded.because(
                "the Snapdex relay holds too many large responses; try again, or ask for less",
            )
        })?;
        self.push_uncharged(reply);
        Ok(())
    }

    /// Queues the short reply that says that another was refused.
    pub fn push_uncharged(&mut self, reply: Vec<u8>) {
        if self.bytes.is_empty() { self.bytes = reply.into() } else { self.bytes.extend(reply) }
    }

    /// The bytes to write next. There are none only if everything has been sent.
    pub fn front(&self) -> &[u8] {
        self.bytes.as_slices().0
    }

    pub fn size_bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn mark_sent(&mut self, count: usize) {
        self.bytes.drain(..count);
        if self.bytes.is_empty() {
            self.bytes.shrink_to_fit();
            self.reservation.resize(0).expect("shrinking always succeeds");
        }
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
        assert_eq!((0..100).take_while(|_| greedy.push(vec![0; MIB]).is_ok()).count(), 4);
        assert!(UnsentReplies::new(&budget).push(vec![0; MIB]).is_ok());
        greedy.mark_sent(4 * MIB);
        assert_eq!(budget.reserved_bytes(), 0);
    }
}
