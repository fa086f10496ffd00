//! What the node must know of a replica to keep it within its disk. The sizes are estimates, which take
//! all the versions in a part to be equally large.

use snapdex_mvcc::{Serial, Writer};
use snapdex_segment::Part;

use super::Replica;
use crate::part_state::PartWithVisibility;

impl Replica {
    /// The most that sealing its tails would write. A segment is smaller than its tail.
    pub fn seal_bytes(&self) -> u64 {
        self.state.all_parts().filter(|part| part.is_tail()).map(|part| needed_bytes(part)).sum()
    }

    /// The size of what it has made for work that is not finished: its whole backfill, or the documents of
    /// a commit to a view.
    pub fn unfinished_bytes(&self) -> u64 {
        if self.is_building() {
            return self.state.all_parts().map(|part| needed_bytes(part)).sum();
        }
        let parts = self.state.assembled_parts.iter();
        parts.map(|part| bytes_of(part, part.unresolved.versions())).sum()
    }

    /// Discards the documents of a commit that has no room, if it can be assembled together with many
    /// later changes instead. Those may delete the very documents.
    pub fn take_in_later_commits(&mut self) {
        if let Some(assembler) = &mut self.assembler {
            assembler.take_in_later_commits(&mut self.state, &self.outcomes, &self.run_long);
        }
    }

    /// Whether its backfill has yet to end.
    pub fn is_building(&self) -> bool {
        self.state.progress.is_building()
    }

    /// Whether a checkpoint would let the log be compacted, or a rewrite would remove a version.
    pub fn can_free_space(&self) -> bool {
        self.log_index > self.durable.log_index
            || self.state.all_parts().any(|part| part.version_counts().removable > 0)
    }

    /// Discards the changes that the abort at `serial` will discard, including those that are still to come.
    /// Any after it must stay: a prepared transaction is sent again, as the same writer, for each attempt
    /// to commit it.
    pub fn abort_early(&mut self, writer: Writer, serial: Serial) {
        let (incarnation, applied) = self.stream();
        if writer.incarnation == incarnation && applied < serial && self.state.is_unresolved(writer)
        {
            self.state.aborted_early.insert(writer);
            self.state.forget(writer);
        }
    }
}

/// About how much of a part its rewrite would keep.
pub(super) fn needed_bytes(part: &PartWithVisibility) -> u64 {
    bytes_of(part, u64::from(part.docs) - part.version_counts().removable)
}

fn bytes_of(part: &PartWithVisibility, versions: u64) -> u64 {
    let size_bytes = match part.part() {
        Part::Tail(tail) => tail.size_bytes() as u64,
        other => other.segment().map_or(0, |segment| segment.size_bytes()),
    };
    (size_bytes as f64 * versions as f64 / f64::from(part.docs.max(1))) as u64
}
