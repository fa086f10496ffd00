//! When a leader sends entries, and when it sends them again.
//!
//! The `raft` crate takes each answer to a heartbeat as leave to send more: it repeats a probe, or frees
//! a slot of the window. But heartbeats pass entries on the wire, so those may still be on their way. A
//! large entry would be sent again several times a second, and each copy would delay the next.
//!
//! So the crate does not see those answers. A follower that is behind gets an *empty* append instead,
//! which keeps its place behind the entries. It is rejected if they were lost, and only then are they
//! sent again.

use std::time::Duration;

use raft::eraftpb::{Message, MessageType};
use raft::{ProgressState, Raft};
use snapdex_protocol::MemberId;

use super::log::GroupLog;
use super::{Member, WINDOW_MESSAGES};

/// The window is smaller for a follower that is far behind, because its messages are large.
pub const NARROW_WINDOW_MESSAGES: usize = 4;
/// A follower whose writes take this long is probed with one entry at a time.
const HANGING_DISK_LATENCY: Duration = Duration::from_secs(1);

impl Member {
    pub(super) fn note_heartbeat_reply(&mut self, follower: MemberId, term: u64) {
        let Some(leadership) = self.leadership.as_mut().filter(|it| it.term() == term) else {
            return;
        };
        leadership.answered(follower);
        let first = self.raft.raft_log.first_index();
        let last = self.raft.raft_log.last_index();
        let Some(progress) = self.raft.mut_prs().get_mut(follower.0) else { return };
        // The crate sends a snapshot only to a follower that it has heard from.
        progress.recent_active = true;
        if progress.matched == last || progress.state == ProgressState::Snapshot {
            return;
        }
        if progress.next_idx < first {
            // The log no longer has what comes next, so this sends a snapshot, which is small.
            progress.become_probe();
            return self.raft.send_append(follower.0);
        }
        let next = progress.next_idx;
        let after = self.log_id(next - 1);
        let empty_append = Message {
            msg_type: MessageType::MsgAppend,
            to: follower.0,
            term,
            log_term: after.term,
            index: after.index,
            commit: self.raft.raft_log.committed,
            ..Default::default()
        };
        self.raft.msgs.push(empty_append);
    }

    /// Lets a leader go on sending after `index`, which `follower` has acknowledged. The crate goes on
    /// only when `matched` rises. That it does not for an empty append, nor for entries that do not
    /// [count](Member::countable_index) yet. This leaves `matched` alone, and so commits nothing.
    pub(super) fn resume_sending_after(&mut self, follower: MemberId, index: u64) {
        // A follower whose disk hangs only drops entries. But one that is being promoted needs many,
        // since it is not counted until it has them.
        let takes_few = self.has_hanging_disk(follower) && self.is_membership_settled();
        let (Some(_), Some(progress)) = (&self.leadership, self.raft.mut_prs().get_mut(follower.0))
        else {
            return;
        };
        match progress.state {
            ProgressState::Probe if index + 1 < progress.next_idx => return,
            ProgressState::Probe if takes_few => {
                let usual_bytes = std::mem::replace(&mut self.raft.max_msg_size, 1);
                self.probe(follower);
                self.raft.max_msg_size = usual_bytes;
                return;
            }
            ProgressState::Probe => progress.become_replicate(),
            ProgressState::Replicate => progress.ins.free_to(index),
            ProgressState::Snapshot => return,
        }
        progress.next_idx = progress.next_idx.max(index + 1);
    }

    fn has_hanging_disk(&self, follower: MemberId) -> bool {
        let report = self.leadership.as_ref().and_then(|it| it.fitness_report_of(follower));
        report.is_some_and(|it| it.fitness.disk_latency >= HANGING_DISK_LATENCY)
    }
}

/// Sends a follower the entries that it lacks, as far as its window allows.
pub fn send_entries(raft: &mut Raft<GroupLog>, to: MemberId) {
    let Some(matched) = raft.prs().get(to.0).map(|progress| progress.matched) else { return };
    let narrow_bytes = NARROW_WINDOW_MESSAGES as u64 * raft.max_msg_size;
    let is_far_behind = raft.store().bytes_after(matched) > narrow_bytes;
    let last = raft.raft_log.last_index();
    let mut previous = 0;
    while let Some(progress) = raft.mut_prs().get_mut(to.0) {
        progress.ins.set_cap(if is_far_behind { NARROW_WINDOW_MESSAGES } else { WINDOW_MESSAGES });
        if progress.next_idx > last || progress.next_idx == previous || progress.is_paused() {
            return;
        }
        previous = progress.next_idx;
        raft.send_append(to.0);
    }
}
