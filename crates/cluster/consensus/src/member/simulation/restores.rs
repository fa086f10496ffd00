//! Groups that are restored, and members that come back with disks from another history or with no
//! log.

use snapdex_protocol::status::RejoinObstacle;

use super::machine::Disk;
use super::scenarios::{A, B, C, nobody_leads, raft_message, restart, settled, split};
use super::simulated_group::{GroupBackup, PacketFate, SimulatedGroup, id};
use crate::member::CheckpointOrigin;
use crate::member::log_id::LogId;
use crate::member::wire::{HistoryStanding, MessageBody, RaftMessage};
use crate::types::Completeness;

/// A quiet group of three that joins as the stores do.
fn stores() -> SimulatedGroup {
    stores_of(3)
}

fn stores_of(count: usize) -> SimulatedGroup {
    let mut world = settled(count);
    world.is_irreplaceable = true;
    restart_all(&mut world);
    world.recover();
    world
}

fn restart_all(world: &mut SimulatedGroup) {
    (0..world.size()).for_each(|at| restart(world, at));
}

/// Goes through this many more terms, with a few commits in each and in the present one.
fn work(world: &mut SimulatedGroup, terms: usize) {
    for term in 0..=terms {
        if term > 0 {
            restart_all(world);
        }
        (0..3).for_each(|_| world.recover());
    }
}

fn checkpoint_all(world: &mut SimulatedGroup) {
    world.machines.iter_mut().for_each(|machine| machine.checkpoint());
    world.run(1);
}

/// Restores the group after it has worked for `terms` more, and returns the disks that are abandoned.
fn abandon(world: &mut SimulatedGroup, terms: usize, is_compacted: bool) -> [Disk; 3] {
    let backup = world.back_up();
    work(world, terms);
    if is_compacted {
        checkpoint_all(world);
    }
    let abandoned = [A, B, C].map(|at| world.disk(at));
    world.restore(&backup);
    abandoned
}

fn all_wait(world: &mut SimulatedGroup, members: &[usize], obstacle: RejoinObstacle) {
    world.run(5);
    assert!(nobody_leads(world));
    members.iter().for_each(|&at| assert_eq!(world.obstacle(at), Some(obstacle)));
}

#[test]
fn an_abandoned_disk_loses_whether_it_is_behind_level_or_ahead() {
    for terms in 0..5 {
        for choices in 0..16 {
            let [is_store, is_compacted, all_restart, is_preferred] =
                [1, 2, 4, 8].map(|bit| choices & bit != 0);
            let mut world = if is_store { stores() } else { settled(3) };
            let abandoned = abandon(&mut world, terms, is_compacted);
            work(&mut world, 2);
            if is_compacted {
                checkpoint_all(&mut world);
            }
            if all_restart {
                restart_all(&mut world);
            }
            let at = if is_preferred { A } else { C };
            world.put_back(at, &abandoned[at]);
            world.recover();
            assert_eq!(world.abandoned, 1);
        }
    }
}

#[test]
fn a_partner_that_holds_a_promise_speaks_for_the_majority() {
    let mut world = stores();
    let abandoned = abandon(&mut world, 3, false);
    world.recover();
    world.machines[C].crash(0);
    [A, B].iter().for_each(|&at| world.member(at).unwrap().set_down(&[id(C)]));
    world.run_until(|world| world.member(A).unwrap().progress().holds_promise);
    world.put_back(B, &abandoned[B]);
    world.run_until(|world| world.abandoned == 1);
    world.commit();
    world.recover();
}

/// B's own log agrees with both histories, so only C's promise can show which of them C had.
#[test]
fn a_partner_from_before_the_fork_lets_no_abandoned_disk_rejoin() {
    let mut world = stores();
    let abandoned = abandon(&mut world, 3, false);
    world.run_until(|world| (0..3).all(|at| world.is_voting(at)));
    split(&mut world, &[&[A, C]]);
    world.commit();

    world.machines[A].crash(0);
    world.network = Box::new(|packet| match raft_message(packet) {
        Some(_) => PacketFate::Lost,
        None => PacketFate::Arrives,
    });
    [B, C].iter().for_each(|&at| world.member(at).unwrap().set_down(&[id(A)]));
    world.run_until(|world| world.member(B).unwrap().progress().holds_promise);
    world.put_back(C, &abandoned[C]);
    world.network = Box::new(|_| PacketFate::Arrives);
    world.run(5);
    assert_eq!(world.abandoned, 1);
    world.recover();
}

/// Runs a copy of the group, while the group itself commits one more entry in the same term, with a
/// `laggard` down. Then all restart after `idle_seconds`, and `swapped` has the copy's disk.
fn meet_a_copy_after_one_more_commit(idle_seconds: u64, laggard: Option<usize>, swapped: usize) {
    let mut world = stores();
    let backup = world.back_up();
    let original = Vec::from_iter(world.machines.iter_mut().map(std::mem::take));
    world.restore(&backup);
    work(&mut world, 1);
    let copy = world.disk(swapped);

    world.machines = original;
    world.checker.restore(&backup.checker);
    let acknowledged = world.checker.acknowledged;
    let leader = (0..3).find(|&at| world.leads(at)).unwrap();
    if let Some(laggard) = laggard.filter(|&at| at != leader) {
        world.machines[laggard].crash(0);
    }
    world.propose(leader);
    world.run_until(|world| world.checker.acknowledged > acknowledged);
    world.run(idle_seconds);
    restart_all(&mut world);
    world.put_back(swapped, &copy);
    world.run(5);
    assert!(!world.leads(swapped) || world.abandoned == 1);
    world.restart_with(swapped, Disk::default());
    world.recover();
}

#[test]
fn the_last_commit_of_an_idle_group_is_defended_against_a_copy() {
    meet_a_copy_after_one_more_commit(1, None, C);
}

#[test]
fn a_commit_just_before_a_power_cut_is_defended_against_a_copy() {
    for laggard in [None, Some(A), Some(B), Some(C)] {
        for swapped in [A, B, C] {
            meet_a_copy_after_one_more_commit(0, laggard, swapped);
        }
    }
}

#[test]
fn a_store_neither_acknowledges_nor_applies_an_entry_until_a_majority_has_saved_its_commit() {
    let mut world = stores();
    let leader = (0..3).find(|&at| world.leads(at)).unwrap();
    let told = |world: &SimulatedGroup| {
        let applied = world.machines[leader].process.as_ref().unwrap().state.len();
        (world.checker.acknowledged, applied)
    };
    let (before, commit) = (told(&world), world.checker.commit());
    world.network = Box::new(|packet| match packet.envelope.body {
        MessageBody::CommitSaved { .. } => PacketFate::Lost,
        _ => PacketFate::Arrives,
    });
    world.propose(leader);
    world.run(1);
    assert_eq!((told(&world), world.checker.commit()), (before, commit + 1));

    // The reports are repeated, although nothing more is committed.
    world.network = Box::new(|_| PacketFate::Arrives);
    world.run_until(|world| told(world) == (before.0 + 1, before.1 + 1));
}

#[test]
fn a_follower_saves_a_commit_without_a_second_round_trip_only_if_two_are_a_majority() {
    for (size, commits) in [(3, 1), (5, 0)] {
        let mut world = stores_of(size);
        world.run(1);
        let leader = (0..size).find(|&at| world.leads(at)).unwrap();
        let before = world.checker.commit();
        world.network = Box::new(|packet| match packet.envelope.body {
            MessageBody::Raft { message: RaftMessage::Appended { .. }, .. } => PacketFate::Lost,
            _ => PacketFate::Arrives,
        });
        world.propose(leader);
        world.run(1);
        for at in 0..size {
            let expected = if at == leader { before } else { before + commits };
            assert_eq!(world.member(at).unwrap().progress().commit, expected);
        }
    }
}

#[test]
fn without_a_majority_neither_history_gives_way() {
    let mut world = stores();
    let abandoned = abandon(&mut world, 3, false);
    world.run_until(|world| (0..3).all(|at| world.is_voting(at)));
    split(&mut world, &[&[A, C]]);
    world.commit();
    world.put_back(C, &abandoned[C]);
    restart_all(&mut world);
    world.network = Box::new(|_| PacketFate::Arrives);
    all_wait(&mut world, &[A, C], RejoinObstacle::RivalHistories);

    world.restart_with(C, Disk::default());
    world.recover();
}

#[test]
fn a_member_that_ran_on_through_a_restore_gives_way_too() {
    let mut world = stores();
    let backup = world.back_up();
    work(&mut world, 3);
    split(&mut world, &[&[A, B]]);
    let running = std::mem::take(&mut world.machines[C]);
    world.restore(&backup);
    [A, B].iter().for_each(|&at| world.member(at).unwrap().vouch());
    world.commit();

    world.machines[C] = running;
    world.suspects.insert(C);
    let present = world.checker.backup();
    world.network = Box::new(|_| PacketFate::Arrives);
    world.run_until(|world| world.abandoned == 1);
    // The checker has seen what C believed meanwhile.
    world.checker.restore(&present);
    world.recover();
}

/// Leaves C behind, while A and B commit and checkpoint. Returns the state from before that.
fn leave_one_behind(world: &mut SimulatedGroup) -> GroupBackup {
    let before = world.back_up();
    world.machines[C].crash(0);
    (0..5).for_each(|_| _ = world.commit());
    world.run(1);
    checkpoint_all(world);
    before
}

#[test]
fn checkpoints_that_know_their_lineage_stand_in_for_lost_logs() {
    let mut world = stores();
    leave_one_behind(&mut world);
    [A, B].iter().for_each(|&at| world.restart_with(at, world.disk(at).without_log()));
    world.start(C);
    all_wait(&mut world, &[A, B, C], RejoinObstacle::MajorityLost);
    world.accept_loss();
    world.recover();
}

#[test]
fn other_checkpoints_that_are_ahead_of_the_log_are_replaced() {
    let mut world = settled(3);
    let before = leave_one_behind(&mut world);
    let disks = [A, B].map(|at| world.disk(at).without_log());
    world.restore(&before);
    [A, B].iter().for_each(|&at| world.put_back(at, &disks[at]));
    (0..10).for_each(|_| world.recover());
}

#[test]
fn a_majority_of_empty_or_older_disks_waits_until_the_loss_is_accepted() {
    for emptied in 0..=2 {
        let mut world = stores();
        let older = [A, B].map(|at| world.disk(at).copied());
        let before = leave_one_behind(&mut world);
        // An early acceptance must not cover a later loss.
        world.member(A).unwrap().accept_loss();
        for at in [A, B] {
            world.restart_with(at, if at < emptied { Disk::default() } else { older[at].clone() });
        }
        world.start(C);
        world.checker.restore(&before.checker);
        all_wait(&mut world, &[A, B, C], RejoinObstacle::MajorityLost);
        restart_all(&mut world);
        all_wait(&mut world, &[A, B, C], RejoinObstacle::MajorityLost);

        world.accept_loss();
        world.recover();
        assert!(world.member(A).unwrap().status().went_back);
    }
}

#[test]
fn a_member_that_crashes_while_it_refills_still_counts_as_emptied() {
    let mut world = stores();
    leave_one_behind(&mut world);
    world.start(C);
    world.restart_with(B, Disk::default());
    world.run_until(|world| world.disk(B).term() > 0);
    assert!(!world.is_voting(B));
    restart(&mut world, B);
    world.restart_with(A, Disk::default());
    all_wait(&mut world, &[A, B], RejoinObstacle::MajorityLost);
}

#[test]
fn copies_of_every_disk_are_a_restore() {
    let mut world = stores();
    abandon(&mut world, 1, false);
    world.recover();
    assert!(world.member(A).unwrap().status().went_back);

    // The restore does not excuse a later loss.
    [B, C].iter().for_each(|&at| world.restart_with(at, world.disk(at).copied()));
    all_wait(&mut world, &[B, C], RejoinObstacle::MajorityLost);
}

#[test]
fn a_restore_is_remembered_after_a_restart_but_not_by_a_copy() {
    let restored_before =
        |world: &mut SimulatedGroup, at| world.member(at).unwrap().status().restored_before_term;
    let mut world = stores();
    assert_eq!(restored_before(&mut world, A), None);
    abandon(&mut world, 1, false);
    world.recover();
    let term = restored_before(&mut world, A).unwrap();
    assert!(term <= world.disk(A).term());

    restart_all(&mut world);
    world.recover();
    assert_eq!([A, B, C].map(|at| restored_before(&mut world, at)), [Some(term); 3]);

    world.restart_with(B, world.disk(B).copied());
    world.recover();
    assert_eq!(restored_before(&mut world, B), None);
}

/// A and B commit while C is cut off, and then come back with copies from before that.
fn lose_a_commit_behind_the_third(world: &mut SimulatedGroup, before: &GroupBackup) {
    let older = [A, B].map(|at| world.disk(at).copied());
    split(world, &[&[A, B]]);
    world.commit();
    [A, B].iter().for_each(|&at| world.restart_with(at, older[at].clone()));
    world.checker.restore(&before.checker);
    world.network = Box::new(|_| PacketFate::Arrives);
    all_wait(world, &[A, B], RejoinObstacle::MajorityLost);
}

#[test]
fn a_copy_that_has_caught_up_does_not_make_a_later_loss_a_restore() {
    let mut world = stores();
    world.run(1);
    world.restart_with(C, world.disk(C).copied());
    world.run_until(|world| world.is_voting(C));
    let before = world.back_up();
    lose_a_commit_behind_the_third(&mut world, &before);
}

#[test]
fn a_member_that_has_heard_nothing_since_a_restore_does_not_make_a_later_loss_another() {
    let mut world = stores();
    world.run(1);
    let before = world.back_up();
    world.restore(&before);
    world.network = Box::new(|packet| match raft_message(packet) {
        Some(_) => PacketFate::Lost,
        None => PacketFate::Arrives,
    });
    world.run_until(|world| (0..3).all(|at| world.is_voting(at)));
    lose_a_commit_behind_the_third(&mut world, &before);
}

/// Restarts a store whose caller cannot replay its log, as when its checkpoint is damaged.
fn restart_without_replaying(world: &mut SimulatedGroup, at: usize) {
    restart(world, at);
    world.member(at).unwrap().completeness = None;
}

#[test]
fn a_member_that_cannot_replay_its_log_counts_if_a_sound_one_has_its_commits() {
    let mut world = stores();
    let abandoned = abandon(&mut world, 1, false);
    work(&mut world, 1);
    world.run(1);
    world.put_back(A, &abandoned[A]);
    restart_without_replaying(&mut world, B);
    world.run_until(|world| world.abandoned == 1);
    world.recover();
}

/// The entry that C lacks may be the one that notes a loss.
#[test]
fn a_member_that_cannot_replay_its_log_does_not_count_if_it_has_committed_more() {
    let (mut world, latest, _) = rolled_back();
    split(&mut world, &[&[A, B]]);
    world.commit();
    world.restart_with(A, latest);
    restart_without_replaying(&mut world, B);
    world.network = Box::new(|_| PacketFate::Arrives);
    all_wait(&mut world, &[A], RejoinObstacle::RivalHistories);
    assert_eq!(world.abandoned, 0);
}

/// B has looked through the entries that C lacks. It counts only if it has seen them all, and none may
/// note a loss.
#[test]
fn a_member_that_cannot_replay_its_log_counts_if_its_further_commits_note_no_loss() {
    for (has_note, has_seen_all) in [(false, true), (true, true), (false, false)] {
        let mut world = stores();
        let abandoned = abandon(&mut world, 1, false);
        work(&mut world, 1);
        world.run(1);
        let shared = world.checker.commit();
        split(&mut world, &[&[A, B]]);
        world.commit();
        world.put_back(A, &abandoned[A]);
        restart_without_replaying(&mut world, B);
        let last = world.member(B).unwrap().history().commit;
        assert!(last > shared);
        world.member(B).unwrap().set_completeness(Completeness::Unchanged {
            since: if has_note { last } else { shared },
            through: if has_seen_all { last } else { shared },
        });
        world.network = Box::new(|_| PacketFate::Arrives);
        if has_seen_all && !has_note {
            world.run_until(|world| world.abandoned == 1);
            world.recover();
        } else {
            all_wait(&mut world, &[A], RejoinObstacle::RivalHistories);
            assert_eq!(world.abandoned, 0);
        }
    }
}

/// A group that has been rolled back in place, and has committed since. Returns it with the latest
/// disk of A, and with the commit index at the time of the snapshots.
fn rolled_back() -> (SimulatedGroup, Disk, u64) {
    roll_back(stores())
}

fn roll_back(mut world: SimulatedGroup) -> (SimulatedGroup, Disk, u64) {
    world.run(1);
    let backup = world.back_up();
    let snapshots = Vec::from_iter((0..world.size()).map(|at| world.disk(at)));
    work(&mut world, 1);
    let latest = world.disk(A);
    world.checker.restore(&backup.checker);
    snapshots.into_iter().enumerate().for_each(|(at, disk)| world.restart_with(at, disk));
    world.recover();
    world.run(1);
    world.suspects.insert(A);
    (world, latest, backup.checker.commit())
}

fn find_loss(world: &mut SimulatedGroup, at: usize, applied: u64, needed: u64) {
    world.member(at).unwrap().set_completeness(Completeness::LacksCommits { applied, needed });
}

#[test]
fn a_majority_that_lacks_commits_gives_way_to_a_log_that_has_all_that_it_needs() {
    let (mut world, latest, needed) = rolled_back();
    world.machines[A].crash(0);
    world.run(5);
    let applied = world.checker.commit();
    [B, C].iter().for_each(|&at| find_loss(&mut world, at, applied, needed));
    world.suspects.extend([B, C]);
    world.restart_with(A, latest.clone());
    world.run_until(|world| world.abandoned == 2);
    all_wait(&mut world, &[A, B, C], RejoinObstacle::MajorityLost);
    assert_eq!(world.disk(A).last_proposal(), latest.last_proposal());
}

#[test]
fn nobody_gives_way_while_one_that_lacks_commits_may_need_an_entry_of_its_own() {
    for is_applied in [true, false] {
        let (mut world, latest, needed) = rolled_back();
        world.machines[A].crash(0);
        world.run(5);
        let commit = world.checker.commit();
        find_loss(&mut world, B, commit, needed);
        match is_applied {
            true => find_loss(&mut world, C, commit, commit),
            false => find_loss(&mut world, C, commit - 1, needed),
        }
        world.restart_with(A, latest);
        world.run(5);
        assert_eq!(world.abandoned, 0);
        assert_eq!(world.obstacle(A), Some(RejoinObstacle::MayHoldMissingCommits));
    }
}

/// Commits an entry while the members `behind` are down, and then stops A and starts those again.
fn commit_without(world: &mut SimulatedGroup, behind: &[usize]) {
    behind.iter().for_each(|&at| world.machines[at].crash(0));
    world.commit();
    // Until the last greetings of those members are too old to count.
    world.run(5);
    world.network = Box::new(|packet| match raft_message(packet) {
        Some(_) => PacketFate::Lost,
        None => PacketFate::Arrives,
    });
    world.machines[A].crash(0);
    behind.iter().for_each(|&at| restart(world, at));
}

#[test]
fn members_that_never_heard_of_the_loss_give_way_with_those_that_did() {
    for (size, behind) in [(3, &[B][..]), (5, &[B, C])] {
        let (mut world, latest, needed) = roll_back(stores_of(size));
        commit_without(&mut world, behind);
        let applied = world.checker.commit();
        (behind.len() + 1..size).for_each(|at| find_loss(&mut world, at, applied, needed));
        world.suspects.extend(0..size);
        world.restart_with(A, latest.clone());
        world.run_until(|world| world.abandoned as usize == size - 1);
        world.network = Box::new(|_| PacketFate::Arrives);
        all_wait(&mut world, &Vec::from_iter(0..size), RejoinObstacle::MajorityLost);
        assert_eq!(world.disk(A).last_proposal(), latest.last_proposal());
    }
}

#[test]
fn nobody_gives_way_while_a_member_that_may_not_know_of_the_loss_is_down() {
    let (mut world, latest, needed) = rolled_back();
    commit_without(&mut world, &[B]);
    world.machines[B].crash(0);
    let applied = world.checker.commit();
    find_loss(&mut world, C, applied, needed);
    world.suspects.extend([B, C]);
    world.restart_with(A, latest);
    world.run(5);
    assert_eq!(world.abandoned, 0);
    restart(&mut world, B);
    world.run_until(|world| world.abandoned == 2);
}

/// It may have accepted the loss, and taken commits since.
#[test]
fn a_sound_member_does_not_give_way_with_one_that_has_committed_less() {
    let (mut world, latest, needed) = rolled_back();
    let applied = world.checker.commit();
    commit_without(&mut world, &[B]);
    find_loss(&mut world, B, applied, needed);
    world.restart_with(A, latest);
    world.run(5);
    assert_eq!(world.member(B).unwrap().history_standing(), HistoryStanding::Superseded);
    assert_eq!(world.abandoned, 0);
}

#[test]
fn a_member_that_never_heard_of_the_loss_stays_if_its_peer_needs_an_entry_of_its_own() {
    let (mut world, latest, _) = rolled_back();
    commit_without(&mut world, &[B]);
    let commit = world.checker.commit();
    find_loss(&mut world, C, commit, commit);
    world.restart_with(A, latest);
    world.run(5);
    assert_eq!(world.abandoned, 0);
    assert_eq!(world.obstacle(A), Some(RejoinObstacle::MayHoldMissingCommits));
}

#[test]
fn a_partner_that_lacks_commits_does_not_speak_for_the_majority() {
    let (mut world, latest, _) = rolled_back();
    world.machines[C].crash(0);
    [A, B].iter().for_each(|&at| world.member(at).unwrap().set_down(&[id(C)]));
    world.run_until(|world| world.member(B).unwrap().progress().holds_promise);
    let commit = world.checker.commit();
    find_loss(&mut world, B, commit, commit);
    world.restart_with(A, latest);
    all_wait(&mut world, &[A], RejoinObstacle::MayHoldMissingCommits);
}

#[test]
fn a_member_says_when_its_checkpoint_is_from_before_its_log_begins() {
    let mut world = settled(3);
    checkpoint_all(&mut world);
    let member = world.member(C).unwrap();
    assert!(!member.status().needs_checkpoint);
    let index = member.progress().base - 1;
    member.restart_after(CheckpointOrigin { index, history: member.history() });
    assert!(member.status().needs_checkpoint);
}

#[test]
fn a_member_says_when_its_log_ends_before_the_leaders_begins() {
    let mut world = settled(3);
    let member = world.member(C).unwrap();
    let base = LogId { term: member.status().term, index: member.raft.raft_log.last_index() + 5 };
    assert!(!member.can_skip_to(id(A), base) && member.status().needs_checkpoint);
    member.imported(Some(CheckpointOrigin { index: base.index, history: member.history() }));
    assert!(!member.status().needs_checkpoint);
}
