//! The rejoin rule: when a member that may have lost part of its disk can take part again.
//!
//! **The anomaly.** Raft needs a member to remember two things: its term, so that it neither votes
//! twice nor helps a leader that it has voted out, and the entries that it acknowledged, so that it
//! votes for nobody who lacks them. Let A and B commit an entry, and B come back with yesterday's
//! disk. Now B and C elect C, and the entry is gone. Nothing on B's disk shows that it is old.
//!
//! **The rule.** So every start is a suspect. It takes no part in Raft until the others have given
//! it two bounds on what it may have promised:
//!
//! - the *floor*: it moves up to this term, and never votes in it or before it;
//! - the *bar*: it votes for no log that ends before this point, and that includes its own.
//!
//! From then on it acts as a member whose log reached the bar would, so its votes and its
//! acknowledgements are safe to count. It is *whole* once its own disk has reached both bounds.
//!
//! **The assumption.** From the time that one member loses something until all are whole again,
//! those that lose anything are a minority. Losing writes that were never synced is not a loss.
//!
//! **First way: ask all the others, twice.** In the first round each learns of the new boot, and
//! from then on counts no vote or acknowledgement of an earlier one (see `session.rs`). Hence every
//! election and commit that will ever rest on a forgotten promise is complete before the second
//! round begins. Each had a majority, of which some member has lost nothing: either the suspect,
//! which then remembers, or one that reports a term and a log at least as advanced. So the highest
//! term reported is a floor, and the most advanced log a bar. Suspects answer too, which is why a
//! group whose members all restart at once recovers, with the most advanced log as its leader.
//! One round would not do: C reports, then acknowledges an entry, which A commits on the strength
//! of the suspect's old acknowledgement; then A loses its disk too (of five, it may), and reports.
//!
//! **Second way: a leader, and a majority without the suspect.** If a majority of the group, none
//! of them suspects, report one term and its leader is among them, that term is a floor and the
//! leader's log a bar. The leader has all that earlier terms can commit, and counts no old
//! acknowledgement after it has reported. A later leader cannot rest on a forgotten vote: a vote
//! counts only if the voter was still in the same boot when a majority had reached that term (see
//! `election.rs`), and one of that majority would have reported it. With three members this needs
//! the same answers as the first way. With five it lets a member rejoin while another is down.
//!
//! **Vouching.** If a member is gone for good, the first way never ends. An operator may then
//! declare that the survivors, a majority, have lost nothing, and silent members are left out.
//!
//! Any report from the second round is as good as any other, so a member that is not yet whole
//! keeps asking, and takes the lowest. Otherwise it could wait for ever for an entry that was never
//! committed and that nobody has any more.

use snapdex_protocol::MemberId;

use super::wire::{Point, Report, Role};

/// After an operator has vouched, a peer is left out when it has been silent for this long.
const EXCUSE_TICKS: u32 = 30;

/// Where one boot of a member stands under the rule.
pub struct Rejoin {
    /// Unknown while it is a suspect.
    floor: Option<u64>,
    /// Gone once it is whole.
    inquiry: Option<Inquiry>,
}

struct Inquiry {
    witnesses: Vec<Witness>,
    vouched: bool,
    /// The lowest bar found so far.
    bar: Option<Point>,
}

struct Witness {
    id: MemberId,
    knows_our_boot: bool,
    silent_ticks: u32,
    latest: Option<Report>,
    /// Of its reports in the second round, the one with the least advanced log.
    lowest: Option<Report>,
}

impl Rejoin {
    /// For a member that never promised anything.
    pub fn whole() -> Self {
        Rejoin { floor: Some(0), inquiry: None }
    }

    pub fn suspect(peers: impl Iterator<Item = MemberId>) -> Self {
        let witness =
            |id| Witness { id, knows_our_boot: false, silent_ticks: 0, latest: None, lowest: None };
        let inquiry =
            Inquiry { witnesses: peers.map(witness).collect(), vouched: false, bar: None };
        let mut rejoin = Rejoin { floor: None, inquiry: Some(inquiry) };
        rejoin.conclude();
        rejoin
    }

    /// The floor, once the member is no longer a suspect.
    pub fn floor(&self) -> Option<u64> {
        self.floor
    }

    pub fn is_whole(&self) -> bool {
        self.inquiry.is_none()
    }

    /// Whether the member may vote in `term` for a log that ends at `last`.
    pub fn may_vote(&self, term: u64, last: Point) -> bool {
        self.floor.is_some_and(|floor| term > floor) && self.reaches_bar(last)
    }

    /// Notes that the member's disk holds a term at or above the floor, and a log up to `last`.
    pub fn synced(&mut self, last: Point) {
        if self.reaches_bar(last) {
            self.inquiry = None;
        }
    }

    /// Whether the first round is over, so that questions sent from now on are of the second.
    pub fn is_fenced(&self) -> bool {
        self.inquiry.as_ref().is_some_and(|inquiry| inquiry.needed().all(|w| w.knows_our_boot))
    }

    /// The peers that the first way is still waiting for.
    pub fn awaited(&self) -> Vec<MemberId> {
        let needed = self.inquiry.iter().flat_map(Inquiry::needed);
        needed.filter(|w| w.silent_ticks >= EXCUSE_TICKS).map(|w| w.id).collect()
    }

    /// Notes a message from `peer` that quoted this boot's ticket.
    pub fn heard(&mut self, peer: MemberId) {
        if let Some(witness) = self.witness(peer) {
            (witness.knows_our_boot, witness.silent_ticks) = (true, 0);
        }
    }

    pub fn reported(&mut self, peer: MemberId, report: Report) {
        let Some(witness) = self.witness(peer) else { return };
        witness.latest = Some(report);
        if report.fenced && witness.lowest.is_none_or(|lowest| report.last < lowest.last) {
            witness.lowest = Some(report);
        }
        self.conclude();
    }

    pub fn vouch(&mut self) {
        if let Some(inquiry) = &mut self.inquiry {
            inquiry.vouched = true;
        }
    }

    pub fn tick(&mut self) {
        for witness in self.inquiry.iter_mut().flat_map(|inquiry| &mut inquiry.witnesses) {
            witness.silent_ticks = witness.silent_ticks.saturating_add(1);
        }
        self.conclude();
    }

    fn reaches_bar(&self, last: Point) -> bool {
        self.inquiry.as_ref().is_none_or(|inquiry| inquiry.bar.is_some_and(|bar| last >= bar))
    }

    fn witness(&mut self, peer: MemberId) -> Option<&mut Witness> {
        self.inquiry.as_mut()?.witnesses.iter_mut().find(|witness| witness.id == peer)
    }

    fn conclude(&mut self) {
        let Some(inquiry) = &mut self.inquiry else { return };
        for (floor, bar) in [inquiry.by_all(), inquiry.by_leader()].into_iter().flatten() {
            self.floor.get_or_insert(floor);
            inquiry.bar = Some(inquiry.bar.map_or(bar, |known| known.min(bar)));
        }
    }
}

impl Inquiry {
    fn majority(&self) -> usize {
        raft::majority(self.witnesses.len() + 1)
    }

    fn needed(&self) -> impl Iterator<Item = &Witness> {
        self.witnesses.iter().filter(|w| !self.vouched || w.silent_ticks < EXCUSE_TICKS)
    }

    /// The floor and the bar by the first way.
    fn by_all(&self) -> Option<(u64, Point)> {
        if self.needed().count() + 1 < self.majority() {
            return None;
        }
        self.needed().try_fold((0, Point::default()), |(floor, bar), witness| {
            witness.lowest.map(|report| (report.term.max(floor), report.last.max(bar)))
        })
    }

    /// The floor and the bar by the second way.
    fn by_leader(&self) -> Option<(u64, Point)> {
        let reports = || self.witnesses.iter().filter_map(|witness| witness.latest);
        let leader = reports().filter(|r| r.role == Role::Leader).max_by_key(|r| r.term)?;
        let backers = reports().filter(|r| r.role != Role::Suspect && r.term == leader.term);
        (backers.count() >= self.majority()).then_some((leader.term, leader.last))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LAST: Point = Point { term: 4, index: 10 };

    /// One of five, to whom three of the others have reported term 5.
    fn told_by(roles: [Role; 3]) -> Rejoin {
        let mut rejoin = Rejoin::suspect((1..5).map(MemberId));
        for (peer, role) in (1..).map(MemberId).zip(roles) {
            rejoin.reported(peer, Report { fenced: false, term: 5, last: LAST, role });
        }
        rejoin
    }

    #[test]
    fn votes_go_only_above_the_floor_and_to_logs_that_reach_the_bar() {
        let rejoin = told_by([Role::Leader, Role::Follower, Role::Follower]);
        assert!(rejoin.may_vote(6, LAST));
        assert!(!rejoin.may_vote(5, LAST));
        assert!(!rejoin.may_vote(6, Point { index: 9, ..LAST }));
        assert!(!rejoin.may_vote(6, Point { term: 3, index: 99 }));
    }

    #[test]
    fn a_late_report_from_the_first_round_does_not_lower_the_floor() {
        let mut rejoin = Rejoin::suspect((1..3).map(MemberId));
        for (peer, fenced, term) in [(1, true, 6), (1, false, 5), (2, true, 5)] {
            rejoin.reported(
                MemberId(peer),
                Report { fenced, term, last: LAST, role: Role::Follower },
            );
        }
        assert_eq!(rejoin.floor(), Some(6));
    }

    #[test]
    fn a_mere_majority_must_have_a_leader_and_no_suspect() {
        assert_eq!(told_by([Role::Follower; 3]).floor(), None);
        assert_eq!(told_by([Role::Leader, Role::Follower, Role::Suspect]).floor(), None);
    }
}
