//! One limit on a node's memory.
//!
//! Every queue, buffer and cache has a *share*: the most that it may take, as a fraction of the
//! limit. Few of them are ever full, so the shares are not set aside. Instead the [`governor`]
//! measures the process, and gives the segments whatever the rest leaves at the moment:
//!
//! ```text
//!   0                                                            target   alarm  limit
//!   ├─ tails, merges, logs, open writers ─┼─ requests ─┼─ caches ─┼─ segments ─┼────┼────┤
//!      cannot be taken back                 refused      evicted    evicted
//!                                           last         second     first
//! ```
//!
//! Measuring also covers what has no share, such as threads' stacks, the replicas' views and the
//! allocator's overhead. See `journal/one-memory-budget.md`.

pub mod governor;

/// The smallest limit that a node can keep to.
pub const MIN_MEMORY_BYTES: usize = 256 << 20;

/// The program, its threads, the allocator's free pages and the governor's headroom take about this
/// much in any node. A node that catches up fills all its shares for writes, so those leave it out.
const BASE_BYTES: usize = 128 << 20;
/// More cores serve more searches, whose results are worth keeping.
const CACHE_BYTES_PER_CORE: usize = 512 << 20;
const CONTEXT_BYTES_PER_CORE: usize = 32 << 20;
/// A running search allocates between two checks of its budget, and its thread keeps free blocks.
/// With less than this for each core, that can pass the limit before the governor measures it.
const MIN_BYTES_PER_CORE: usize = 80 << 20;
/// A replica that waits for the disk has a thread of its own, which keeps up to a MiB of free blocks.
const MIN_BYTES_PER_BLOCKING_THREAD: usize = 8 << 20;
const MAX_BLOCKING_THREADS: usize = 512;
/// What a connection holds while it reads a request's head, or writes a response.
const CONNECTION_BYTES: usize = 64 << 10;

/// The most memory that each part of a node may take.
#[derive(Clone, Copy, Debug)]
pub struct MemoryShares {
    /// The limit on the whole process. It is `None` for a node that shares its process with others,
    /// as in tests, where only the shares apply.
    pub process_bytes: Option<usize>,
    /// The segments' blocks.
    pub segment_bytes: usize,
    /// The entries of the search caches.
    pub cache_bytes: usize,
    /// The global ordinals.
    pub ordinal_bytes: usize,
    /// The hash tables of the segments' terms.
    pub term_table_bytes: usize,
    /// What leaves keep between the rounds of searches.
    pub context_bytes: usize,
    /// Searches in progress, with their requests and unread responses.
    pub request_bytes: usize,
    /// The changes of open writers.
    pub change_bytes: usize,
    /// The tails, when they are due to be sealed.
    pub tail_bytes: usize,
    /// The merges that are running.
    pub merge_bytes: usize,
    /// Each stage that entries of the Raft logs pass through: unread messages, unsynced writes, the
    /// cache, deliveries, and the entries that wait for room in the tails.
    pub log_bytes: usize,
    /// The events of the feed that wait for their changes.
    pub feed_bytes: usize,
    /// What segments take besides their blocks. Beyond it, small merges are as urgent as seals.
    pub segment_heap_bytes: usize,
    /// The buffers of HTTP connections.
    pub connection_bytes: usize,
}

impl MemoryShares {
    /// The default shares of a node that has its process to itself.
    pub fn of(limit_bytes: usize, cores: usize) -> MemoryShares {
        let write_bytes = limit_bytes.saturating_sub(BASE_BYTES).max(BASE_BYTES) / 32;
        MemoryShares {
            process_bytes: Some(limit_bytes),
            segment_bytes: limit_bytes,
            cache_bytes: (limit_bytes / 7).min(CACHE_BYTES_PER_CORE * cores),
            ordinal_bytes: (limit_bytes / 32).min(256 << 20),
            term_table_bytes: limit_bytes / 32,
            context_bytes: (limit_bytes / 64).min(CONTEXT_BYTES_PER_CORE * cores),
            request_bytes: (limit_bytes / 7 * 2).min(4 << 30),
            change_bytes: limit_bytes / 7,
            tail_bytes: write_bytes.min(256 << 20),
            merge_bytes: limit_bytes / 8,
            log_bytes: write_bytes.min(256 << 20),
            feed_bytes: write_bytes,
            segment_heap_bytes: 4 * write_bytes,
            connection_bytes: limit_bytes / 4,
        }
    }

    /// How many cores the node can use and still keep to its limit.
    pub fn max_cores(&self) -> usize {
        self.process_bytes.map_or(usize::MAX, |bytes| (bytes / MIN_BYTES_PER_CORE).max(1))
    }

    /// The size of all tails at which nothing more is applied. One replica stops by itself at five
    /// tails, so a bulk load into it does not hold up the others.
    pub(crate) fn unsealed_bytes(&self) -> usize {
        6 * self.tail_bytes
    }

    pub(crate) fn max_blocking_threads(&self) -> usize {
        let threads = self.process_bytes.unwrap_or(usize::MAX) / MIN_BYTES_PER_BLOCKING_THREAD;
        threads.clamp(1, MAX_BLOCKING_THREADS)
    }

    pub(crate) fn max_connections(&self) -> usize {
        self.connection_bytes / CONNECTION_BYTES
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_cannot_be_taken_back_fits_the_limit_even_if_it_is_all_full() {
        for limit_bytes in [MIN_MEMORY_BYTES, 1 << 30, 28 << 30] {
            let shares = MemoryShares::of(limit_bytes, 32);
            let MemoryShares { change_bytes, feed_bytes, merge_bytes, log_bytes, .. } = shares;
            // A large commit takes three times its changes while it is applied. A node that catches up
            // fills every stage of the log, and its unsynced writes and queued feed can take double.
            let in_commit = 3 * change_bytes + 5 * shares.tail_bytes + 2 * log_bytes;
            let in_catch_up =
                change_bytes + shares.unsealed_bytes() + 6 * log_bytes + 2 * feed_bytes;
            let writes = in_commit.max(in_catch_up) + merge_bytes;
            let tables = shares.ordinal_bytes + shares.term_table_bytes + shares.context_bytes;
            assert!(writes + tables < limit_bytes / 8 * 7);
        }
    }
}
