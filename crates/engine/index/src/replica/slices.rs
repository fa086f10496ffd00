//! Paces the indexing of entries, and the assembly of a view's documents.
//!
//! A small commit or entry can make gigabytes of documents. So they are made a slice at a time, and
//! the node asks for the next slice only while the tails have room.

use super::Replica;
use crate::assembly::Assembler;

impl Replica {
    /// Whether the feed or the log waits for [`continue_assembly`](Self::continue_assembly), because a
    /// commit or an entry has more documents than one call indexes.
    pub fn is_assembling(&self) -> bool {
        self.has_waiting_entries() || self.has_unfinished_commit()
    }

    /// Whether it is the log that waits.
    pub fn has_waiting_entries(&self) -> bool {
        !self.steps.is_empty()
    }

    fn has_unfinished_commit(&self) -> bool {
        self.assembler.as_ref().is_some_and(Assembler::is_unfinished)
    }

    /// Goes on as far as a few milliseconds of assembling documents allow.
    pub fn continue_assembly(&mut self) {
        match self.steps.is_empty() {
            true => self.apply_feed(),
            false => self.take_steps(),
        }
    }

    pub(super) fn take_steps(&mut self) {
        let mut work = 0;
        while work < self.state.limits.assembly_slice_rows
            && let Some(bytes) = self.steps.next_tail_bytes()
            // A step without rows may be an abort, which frees memory.
            && (bytes == 0 || self.reserve_step(bytes))
            && let Some(step) = self.steps.pop()
        {
            if let Some(batch) = step.batch {
                self.take_changes(batch);
            }
            self.log_index = step.completes.unwrap_or(self.log_index);
            work += self.assembler.as_mut().map_or(0, |it| std::mem::take(&mut it.backfill_work));
            self.settle_charges();
        }
        self.resolve();
    }

    /// Applies what it can of the feed. The log must not wait for a slice of assembly at each entry.
    pub(super) fn resolve(&mut self) {
        if self.has_unfinished_commit() {
            self.settle_charges();
        } else {
            self.apply_feed();
        }
    }

    fn apply_feed(&mut self) {
        let assembles = self.assembler.is_some()
            && !self.state.progress.is_building()
            && self.outcomes.ready(&self.state.progress.streams).next().is_some()
            && self.reserve_step(self.step_bytes());
        let slice_rows = if assembles { self.state.limits.assembly_slice_rows } else { 0 };
        if let Some(assembler) = &mut self.assembler {
            assembler.begin_slice(slice_rows);
        }
        self.state.resolve(&mut self.outcomes, self.assembler.as_mut(), &self.run_long);
        if let Some(assembler) = &mut self.assembler {
            self.policy.note_changes(std::mem::take(&mut assembler.assembled_keys), false);
            self.replace_full_tails();
        }
        self.settle_charges();
    }
}
