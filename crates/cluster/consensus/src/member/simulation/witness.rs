//! A group that has a witness goes on without a silent member, but only on a log that is attested.

use super::machine::Disk;
use super::scenarios::{A, B, C, D, E, nobody_leads, raft_message, restart, split, within};
use super::simulated_group::{PacketFate, SimulatedGroup, id};
use crate::member::wire::{Attestation, RaftMessage};
use crate::types::{Options, StartMode};

fn witnessed(size: usize) -> SimulatedGroup {
    let options = Options { has_witness: true, ..Options::default() };
    let mut world = SimulatedGroup::new(0, size, options, StartMode::New);
    world.commit();
    world.run(1);
    world
}

/// A and B give each other promises, while C is cut off.
fn pair_up(world: &mut SimulatedGroup) {
    split(world, &[&[A, B]]);
    [A, B].into_iter().for_each(|at| world.member(at).unwrap().set_down(&[id(C)]));
    world.run(2);
    assert!(world.member(A).unwrap().progress().holds_promise);
}

/// A commits entries that the witness does not rely on, and saves a commit index that covers one.
fn commit_unwitnessed(world: &mut SimulatedGroup) {
    world.checker.lose_disk_with_witness();
    world.checker.is_witness_behind = true;
    for _ in 0..2 {
        world.propose(A);
        world.run(1);
    }
    world.checker.is_witness_behind = false;
}

#[test]
fn a_majority_that_restarts_goes_on_once_the_witness_answers() {
    for size in [3, 4, 5] {
        let mut world = witnessed(size);
        world.machines.iter_mut().for_each(|machine| machine.crash(0));
        world.is_witness_down = true;
        (0..=size / 2).for_each(|at| world.start(at));
        world.run(10);
        assert!(nobody_leads(&world));
        world.is_witness_down = false;
        world.commit();
        world.recover();
    }
}

#[test]
fn a_member_that_is_behind_or_empty_goes_by_the_attestation_of_its_peer() {
    for is_emptied in [false, true] {
        let mut world = witnessed(3);
        split(&mut world, &[&[A, C]]);
        world.commit();
        world.machines[C].crash(0);
        world.restart_with(B, if is_emptied { Disk::default() } else { world.disk(B) });
        split(&mut world, &[&[A, B, C]]);
        world.commit();
        world.recover();
    }
}

#[test]
fn a_rolled_back_member_and_a_lagging_one_still_wait_for_the_third() {
    let mut world = witnessed(3);
    let yesterday = world.disk(B);
    // C attests for an earlier boot of B, which says nothing about a later one.
    split(&mut world, &[&[B, C]]);
    restart(&mut world, B);
    world.commit();
    split(&mut world, &[&[A, B]]);
    world.run(5);
    world.commit();
    world.restart_with(B, yesterday);
    split(&mut world, &[&[B, C]]);
    world.run(10);
    assert!(nobody_leads(&world));
    world.recover();
}

/// A known issue. A deposed leader has a change that the witness then sent to its successor too.
#[test]
#[should_panic(expected = "the attested entry is overwritten")]
fn a_log_of_a_later_term_gets_no_vote_if_it_lacks_the_attested_entry() {
    let mut world = witnessed(3);
    world.is_witness_down = true;
    split(&mut world, &[&[B, C]]);
    world.propose(A);
    world.run(5);
    assert!(world.leads(B) || world.leads(C));

    // B goes back to before the change came again.
    world.restart_with(B, world.disk(B));
    split(&mut world, &[&[A, B]]);
    world.run(3);
    let deposed = world.member(A).unwrap();
    let needed = deposed.history().last;
    let challenge = deposed.challenge();
    deposed.attest(challenge, Attestation { needed, members: [A, B, C].map(id).into() });
    world.run(10);
    let kept = world.member(A).unwrap().log_id(needed.index);
    assert_eq!(kept, needed, "the attested entry is overwritten");
}

#[test]
fn a_promise_to_a_silent_partner_is_broken_and_that_partner_cannot_answer_alone() {
    let mut world = witnessed(3);
    pair_up(&mut world);
    let yesterday = world.disk(B);
    split(&mut world, &[&[B, C]]);
    world.run(3);
    world.commit();
    world.restart_with(B, yesterday);
    split(&mut world, &[&[A, B]]);
    world.run(10);
    assert!(nobody_leads(&world));
    world.recover();
}

#[test]
fn partners_restart_without_waiting_for_silence() {
    let mut world = witnessed(3);
    pair_up(&mut world);
    world.restart_with(B, Disk::default());
    assert!(world.run_until(|world| world.member(B).unwrap().rejoin.min_term().is_some()) < 1000);
    assert!(world.commit() < 3000);
}

#[test]
fn an_uncommitted_entry_of_a_member_that_abstains_is_not_waited_for() {
    let mut world = witnessed(3);
    [B, C].into_iter().for_each(|at| world.machines[at].crash(0));
    world.propose(A);
    world.run(1);
    world.member(A).unwrap().abstain(true);
    [B, C].into_iter().for_each(|at| world.start(at));
    world.commit();
    world.member(A).unwrap().abstain(false);
    world.recover();
}

/// C hears of nothing, and nothing is proposed while the group moves to A, B and D.
#[test]
fn a_rolled_back_member_makes_no_second_group_with_one_that_was_removed_unawares() {
    let mut world = witnessed(3);
    world.add_spares(1);
    let yesterday = world.disk(B);
    split(&mut world, &[&[A, B, D]]);
    world.set_target_members(&[A, B, D]);
    world.run_until(|world| world.has_arrived());
    world.restart_with(B, yesterday);
    split(&mut world, &[&[B, C], &[A, D]]);
    world.run(10);
    assert!(!world.leads(B) && !world.leads(C));
    world.recover();
}

/// A and C never restart, so the greetings that they began with are from before the fork.
#[test]
fn a_member_that_was_left_out_acknowledges_nothing_for_the_new_history() {
    let mut world = witnessed(3);
    let yesterday = world.disk(B);
    world.commit();
    world.run(1);
    let relied_on = world.checker.backup();
    split(&mut world, &[&[A, B]]);
    (0..30).for_each(|_| _ = world.commit());
    let paused = std::mem::take(&mut world.machines[A]);
    world.checker.restore(&relied_on);
    world.restart_with(B, yesterday);
    split(&mut world, &[&[B, C]]);
    world.commit();
    world.run_until(|world| !world.checker.is_waiting());
    assert!(world.leads(C));

    world.machines[B].crash(0);
    world.packets.clear();
    world.machines[A] = paused;
    world.unjudged = Some(A);
    world.suspects.insert(A);
    split(&mut world, &[&[A, C]]);
    let acknowledged = world.checker.acknowledged;
    (0..50).for_each(|_| world.propose(C));
    world.run(5);
    assert_eq!(world.checker.acknowledged, acknowledged);
    world.recover();
    assert_eq!(world.abandoned, 1);
}

/// A has committed entries that the witness does not rely on, and C has been elected without them.
/// B agrees with both, so neither is outvoted.
#[test]
fn a_majority_goes_on_beside_a_member_of_another_history() {
    let mut world = witnessed(3);
    let yesterday = world.disk(B);
    world.commit();
    world.run(1);
    split(&mut world, &[&[A, B]]);
    commit_unwitnessed(&mut world);
    world.restart_with(B, yesterday);
    split(&mut world, &[&[B, C]]);
    world.run_until(|world| world.leads(C));
    split(&mut world, &[]);
    world.run(1);
    world.machines.iter_mut().for_each(|machine| machine.crash(0));
    world.recover();
    assert_eq!(world.abandoned, 1);
}

/// B has heard of A and of its last entry, and has not been sent that entry.
#[test]
fn a_member_whose_leader_dies_before_it_has_caught_up_asks_the_witness() {
    let mut world = witnessed(3);
    world.network = Box::new(|packet| match raft_message(packet) {
        Some(RaftMessage::Append { .. }) => PacketFate::Lost,
        _ => PacketFate::Arrives,
    });
    world.propose(A);
    restart(&mut world, B);
    world.run_until(|world| world.member(B).unwrap().status().leader == Some(id(A)));
    restart(&mut world, C);
    world.run_until(|world| world.member(C).unwrap().status().leader == Some(id(A)));
    world.machines[A].crash(0);
    split(&mut world, &[&[B, C]]);
    world.commit();
    world.recover();
}

/// A still holds the promise of a boot of B whose entries have been abandoned since.
#[test]
fn a_partner_that_was_left_out_makes_nobody_give_way() {
    let mut world = witnessed(3);
    let yesterday = world.disk(B);
    pair_up(&mut world);
    commit_unwitnessed(&mut world);
    world.restart_with(B, yesterday);
    split(&mut world, &[&[B, C]]);
    world.run(3);
    world.commit();
    world.run(1);
    let last = world.disk(B).last_proposal();
    split(&mut world, &[&[A, B]]);
    restart(&mut world, B);
    world.run(10);
    assert_eq!(world.disk(B).last_proposal(), last);
    world.recover();
}

#[test]
fn a_disk_of_another_history_gives_way_to_a_partner_that_attests() {
    let mut world = witnessed(3);
    let backup = world.back_up();
    for _ in 0..2 {
        world.commit();
        world.run(1);
    }
    let abandoned = world.disk(B);
    world.restore(&backup);
    world.recover();
    pair_up(&mut world);
    world.commit();
    world.run(1);
    world.put_back(B, &abandoned);
    world.commit();
    assert_eq!(world.abandoned, 1);
    world.recover();
}

/// B copies a checkpoint from A, and follows C before its log has gone on from there.
#[test]
fn a_checkpoint_of_a_leader_that_is_then_left_out_is_replaced() {
    let options = Options { has_witness: true, slack_bytes: 0, ..Options::default() };
    let mut world = SimulatedGroup::new(0, 3, options, StartMode::New);
    let yesterday = world.disk(B);
    world.commit();
    world.run(1);
    split(&mut world, &[&[A, B]]);
    world.run(2);
    commit_unwitnessed(&mut world);
    world.machines[A].checkpoint();
    world.run(1);
    world.restart_with(B, yesterday);
    split(&mut world, &[&[B, C]]);
    world.run_until(|world| world.has_rejoined(B));

    split(&mut world, &[&[A, B]]);
    world.run_until(|world| world.imports > 0);
    split(&mut world, &[&[B, C]]);
    world.machines[C].checkpoint();
    world.commit();
    world.recover();
}

/// A has a checkpoint of entries that B has forgotten, and that B and C are about to go on without.
fn with_an_abandoned_checkpoint() -> SimulatedGroup {
    let mut world = witnessed(3);
    let yesterday = world.disk(B);
    world.commit();
    world.run(1);
    split(&mut world, &[&[A, B]]);
    commit_unwitnessed(&mut world);
    world.machines[A].checkpoint();
    world.restart_with(B, yesterday);
    split(&mut world, &[&[B, C]]);
    world
}

#[test]
fn a_caller_cannot_copy_a_peer_that_was_left_out() {
    let mut world = with_an_abandoned_checkpoint();
    (0..5).for_each(|_| _ = world.commit());
    world.run(1);
    world.copy_peer(B, A);
    // Nothing on its disk would show where the checkpoint came from.
    restart(&mut world, B);
    world.recover();
}

#[test]
fn a_copy_of_a_peer_that_is_then_left_out_is_replaced() {
    let mut world = with_an_abandoned_checkpoint();
    assert!(world.copy_peer(B, A));
    world.machines[C].checkpoint();
    world.commit();
    world.recover();
}

/// A is deposed, and has entries in place of those in C's checkpoint. Also returns B's disk from
/// before that.
fn with_a_deposed_leader() -> (SimulatedGroup, Disk) {
    let mut world = witnessed(3);
    let yesterday = world.disk(B);
    world.checker.lose_disk_with_witness();
    split(&mut world, &[&[B, C]]);
    (0..10).for_each(|_| world.propose(A));
    world.run(5);
    world.machines[C].checkpoint();
    (world, yesterday)
}

/// A copies C, and is then elected again with the entries that C had overwritten.
fn elect_a_log_that_contradicts_its_copy(after_copy: impl FnOnce(&mut SimulatedGroup)) {
    let (mut world, yesterday) = with_a_deposed_leader();
    assert!(world.copy_peer(A, C));
    after_copy(&mut world);
    world.restart_with(B, yesterday);
    split(&mut world, &[&[A, B]]);
    world.run(5);
    world.machines[B].checkpoint();
    world.commit();
    world.recover();
}

#[test]
fn a_leader_whose_log_contradicts_its_copy_of_a_peer_has_it_replaced() {
    elect_a_log_that_contradicts_its_copy(|_| ());
}

#[test]
fn a_copy_that_the_log_contradicts_is_replaced_after_a_restart_too() {
    elect_a_log_that_contradicts_its_copy(|world| restart(world, A));
}

#[test]
fn a_copy_stays_in_doubt_however_many_later_ones_are_never_installed() {
    elect_a_log_that_contradicts_its_copy(|world| {
        world.checker.is_witness_behind = true;
        for _ in 0..20 {
            [B, C].into_iter().for_each(|at| world.propose(at));
            world.run(1);
            world.machines[C].checkpoint();
            assert!(world.fetch(A, C, 0).is_some());
        }
        world.checker.is_witness_behind = false;
        assert!(world.member(A).unwrap().raft.store().copies().len() < 10);
        restart(world, A);
    });
}

/// The commit index on A's disk covers the copy's, as it would that of a checkpoint of its own.
#[test]
fn a_copy_is_still_in_doubt_after_the_log_has_committed_other_entries() {
    let (mut world, yesterday) = with_a_deposed_leader();
    assert!(world.copy_peer(A, C));
    world.restart_with(B, yesterday);
    split(&mut world, &[&[A, B]]);
    world.run_until(|world| world.disk(A).commit() >= world.disk(A).checkpoint.len() as u64);
    assert_eq!(world.imports, 0);
    restart(&mut world, A);
    world.run(5);
    world.machines[B].checkpoint();
    world.commit();
    world.recover();
}

/// A has saved the origin of a peer's checkpoint at the same index, but stops before it installs that.
#[test]
fn an_abandoned_checkpoint_is_not_taken_for_the_copy_that_was_to_replace_it() {
    let mut world = witnessed(3);
    let yesterday = world.disk(B);
    split(&mut world, &[&[A, B]]);
    world.checker.lose_disk_with_witness();
    world.checker.is_witness_behind = true;
    world.propose(A);
    world.run(1);
    world.checker.is_witness_behind = false;
    world.machines[A].checkpoint();
    restart(&mut world, A);
    world.restart_with(B, yesterday);
    split(&mut world, &[&[B, C]]);

    let index = world.disk(A).checkpoint.len();
    world.run_until(|world| {
        world.machines[C].checkpoint();
        world.disk(C).checkpoint.len() == index
    });
    assert!(world.fetch(A, C, 0).is_some());
    restart(&mut world, A);
    world.recover();
}

#[test]
fn a_member_attests_to_no_log_that_contradicts_its_copy() {
    let (mut world, _) = with_a_deposed_leader();
    let index = world.disk(C).checkpoint.len() as u64;
    assert!(world.member(A).unwrap().read_after(index).is_some());
    assert!(world.copy_peer(A, C));
    assert!(world.member(A).unwrap().read_after(index).is_none());
}

#[test]
fn the_origin_of_a_copy_is_forgotten_once_the_log_has_confirmed_it() {
    let (mut world, _) = with_a_deposed_leader();
    assert!(world.copy_peer(A, C));
    world.recover();
    restart(&mut world, A);
    assert!(world.member(A).unwrap().raft.store().copies().is_empty());
    assert_eq!(world.imports, 0);
}

/// A and B add D as a learner, and the map hears of it. B and C go on from before that, with a log
/// that is much shorter and that nobody adds to.
#[test]
fn a_leader_supersedes_a_membership_that_the_group_has_abandoned() {
    let mut world = witnessed(3);
    world.add_spares(1);
    let yesterday = world.disk(B);
    world.commit();
    world.run(1);
    split(&mut world, &[&[A, B, D]]);
    world.checker.lose_disk_with_witness();
    world.checker.is_witness_behind = true;
    (0..3000).for_each(|_| world.propose(A));
    world.run_until(|world| !world.checker.is_waiting());
    world.checker.is_witness_behind = false;
    world.set_target_members(&[A, B, C, D]);
    world.run_until(|world| world.checker.membership().includes(id(D)));
    assert!(world.checker.membership().index > 3000);

    world.restart_with(B, yesterday);
    split(&mut world, &[&[B, C, D]]);
    world.set_target_members(&[A, B, C]);
    world.run_until(|world| !world.checker.membership().includes(id(D)));
    world.recover();
}

/// Splits the network, and lets no message of Raft reach D.
fn starve_d(world: &mut SimulatedGroup, sides: &'static [&[usize]]) {
    world.network = Box::new(move |packet| match raft_message(packet) {
        Some(_) if packet.to == D => PacketFate::Lost,
        _ => within(sides, packet),
    });
}

/// D is to replace C. It is slow to get its first entries, and gets them from A, which has been left out.
#[test]
fn a_learner_does_not_help_a_member_that_was_left_out_to_outvote_the_others() {
    let mut world = witnessed(3);
    world.add_spares(1);
    starve_d(&mut world, &[&[A, B, C, D]]);
    world.set_target_members(&[A, B, D]);
    world.run(1);
    assert_eq!(world.checker.membership().learners, [id(D)]);
    let yesterday = world.disk(B);
    starve_d(&mut world, &[&[A, B]]);
    commit_unwitnessed(&mut world);
    world.restart_with(B, yesterday);
    world.tell(B);
    let paused = std::mem::take(&mut world.machines[A]);
    starve_d(&mut world, &[&[B, C, D]]);
    world.commit();

    world.machines[A] = paused;
    split(&mut world, &[&[A, D], &[B, C]]);
    world.run(5);
    assert!(world.member(D).unwrap().progress().commit > 0);
    world.commit();
    world.recover();
}

/// Two of five voters were left out. They are half of the target members, so the move cannot end
/// without them, and the majority that contradicts them includes a voter that is to leave.
#[test]
fn a_voter_that_is_leaving_helps_to_outvote_those_that_were_left_out() {
    let mut world = witnessed(5);
    let yesterday = world.disk(C);
    split(&mut world, &[&[A, B, C]]);
    commit_unwitnessed(&mut world);
    world.restart_with(C, yesterday);
    split(&mut world, &[&[C, D, E]]);
    world.run(5);
    world.commit();
    world.set_target_members(&[A, B, C, D]);
    world.recover();
    assert_eq!(world.abandoned, 2);
}

/// A returns with a disk of an abandoned history, in which the group had shrunk to A alone. The map
/// hears of that membership, which has the highest index.
#[test]
fn an_only_voter_of_another_history_outvotes_nobody() {
    let mut world = witnessed(3);
    let backup = world.back_up();
    world.set_target_members(&[A]);
    world.run_until(|world| world.has_arrived());
    world.run(1);
    let alone = world.disk(A);
    world.restore(&backup);
    world.target = vec![A, B, C];
    world.recover();

    world.checker.lose_disk_with_witness();
    world.commit();
    world.put_back(A, &alone);
    world.tell(A);
    split(&mut world, &[&[B, C]]);
    world.run_until(|world| world.checker.membership().voters == [id(A)]);
    split(&mut world, &[&[A, B, C]]);
    world.run(5);
    world.recover();
    assert_eq!(world.abandoned, 1);
}

/// Checks that A, with D, does not commit beside B and C.
fn assert_no_second_group(world: &mut SimulatedGroup) {
    world.checker.is_witness_behind = true;
    split(world, &[&[A, D], &[B, C]]);
    world.run(5);
    let commits =
        |world: &mut SimulatedGroup| [A, B].map(|at| world.member(at).unwrap().progress().commit);
    let before = commits(world);
    (0..world.size()).for_each(|at| world.propose(at));
    world.run(1);
    let after = commits(world);
    assert!(after[0] == before[0] || after[1] == before[1], "two groups commit");
    world.checker.is_witness_behind = false;
}

/// A and B remove C, and neither C nor the learner D hears of it. B forgets that, and goes on with C
/// because D has answered. D is then cut off from them, and takes the log of A.
#[test]
fn a_learner_that_has_answered_makes_no_second_group_with_the_member_that_was_left_out() {
    let mut world = witnessed(3);
    world.add_spares(1);
    starve_d(&mut world, &[&[A, B, C, D]]);
    world.set_target_members(&[A, B, D]);
    world.run(1);
    let yesterday = world.disk(B);
    starve_d(&mut world, &[&[A, B, D]]);
    world.run(3);
    split(&mut world, &[&[A, B, D]]);
    world.run_until(|world| !world.member(A).unwrap().is_voter(id(C)));
    starve_d(&mut world, &[&[A, B, D]]);
    world.run(1);

    world.checker.lose_disk_with_witness();
    world.restart_with(B, yesterday);
    let paused = std::mem::take(&mut world.machines[A]);
    world.packets.clear();
    starve_d(&mut world, &[&[B, C, D]]);
    world.commit();
    world.run_until(|world| !world.checker.is_waiting());
    world.machines[A] = paused;
    assert_no_second_group(&mut world);
    world.recover();
}

/// C still holds the promise of B, which has broken it, helped to replace C, and forgotten that.
#[test]
fn a_partner_that_was_removed_unawares_makes_no_second_group() {
    let mut world = witnessed(3);
    world.add_spares(1);
    split(&mut world, &[&[B, C]]);
    [B, C].into_iter().for_each(|at| world.member(at).unwrap().set_down(&[id(A)]));
    world.run(5);
    assert!(world.member(C).unwrap().progress().holds_promise);
    let yesterday = world.disk(B);
    let paused = std::mem::take(&mut world.machines[C]);
    split(&mut world, &[&[A, B, D]]);
    world.member(B).unwrap().set_down(&[]);
    world.set_target_members(&[A, B, D]);
    world.run_until(|world| world.has_arrived());

    world.checker.lose_disk_with_witness();
    world.restart_with(B, yesterday);
    world.machines[C] = paused;
    world.network = Box::new(|packet| match raft_message(packet) {
        Some(_) => within(&[&[A, D], &[B, C]], packet),
        None => within(&[&[A, D], &[B, C, D]], packet),
    });
    world.run(5);
    assert_no_second_group(&mut world);
    world.recover();
}
