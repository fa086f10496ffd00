//! Particular histories: those too rare for chance to find, and those about simulated time.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use snapdex_protocol::fitness::LeaderFitness;

use super::machine::Disk;
use super::simulated_group::{Packet, PacketFate, STEPS_PER_SECOND, SimulatedGroup, id};
use crate::member::wire::{MessageBody, RaftMessage};
use crate::types::{Options, StartMode};

pub const A: usize = 0;
pub const B: usize = 1;
pub const C: usize = 2;
pub const D: usize = 3;
pub const E: usize = 4;

/// A quiet group, which A leads and does not get back if it loses it.
pub fn settled(size: usize) -> SimulatedGroup {
    let options = Options { return_to_preferred: false, ..Options::default() };
    let mut world = SimulatedGroup::new(0, size, options, StartMode::Unknown);
    world.recover();
    assert!(world.leads(A));
    world
}

/// Lets packets pass only within each of `sides`.
pub fn split(world: &mut SimulatedGroup, sides: &'static [&[usize]]) {
    world.network = Box::new(move |packet| within(sides, packet));
}

pub fn within(sides: &[&[usize]], packet: &Packet) -> PacketFate {
    let joined = sides.iter().any(|side| side.contains(&packet.from) && side.contains(&packet.to));
    if joined { PacketFate::Arrives } else { PacketFate::Lost }
}

pub fn raft_message(packet: &Packet) -> Option<&RaftMessage> {
    match &packet.envelope.body {
        MessageBody::Raft { message, .. } => Some(message),
        _ => None,
    }
}

pub fn restart(world: &mut SimulatedGroup, at: usize) {
    world.restart_with(at, world.disk(at));
}

pub fn nobody_leads(world: &SimulatedGroup) -> bool {
    !(0..world.size()).any(|at| world.leads(at))
}

#[test]
fn a_new_group_elects_its_preferred_member_at_once() {
    for size in 1..=5 {
        for origin in [StartMode::New, StartMode::Unknown] {
            let mut world = SimulatedGroup::new(0, size, Options::default(), origin);
            assert!(world.commit() < 300 && world.leads(A));
        }
    }
}

#[test]
fn a_dead_leader_is_replaced_in_about_a_second_and_gets_its_place_back() {
    for seed in 0..50 {
        let mut world = SimulatedGroup::new(seed, 3, Options::default(), StartMode::New);
        world.recover();
        world.machines[A].crash(0);
        assert!(world.commit() < 1500);
        world.start(A);
        world.run_until(|world| world.leads(A));
        world.recover();
    }
}

#[test]
fn a_follower_takes_the_proposers_word_for_a_commit_only_if_it_has_the_entry() {
    let mut world = settled(3);
    let commit_at = |world: &mut SimulatedGroup, at| world.member(at).unwrap().progress().commit;
    world.run(1);
    let term = world.member(A).unwrap().status().term;
    let before = commit_at(&mut world, A);
    split(&mut world, &[&[A, B]]);
    world.propose(A);
    world.run_until(|world| world.member(B).unwrap().progress().last > before);
    world.network =
        Box::new(|packet| if packet.to == A { PacketFate::Arrives } else { PacketFate::Lost });
    world.run_until(|world| commit_at(world, A) > before);
    world.machines[A].crash(0);

    world.member(B).unwrap().hear_of_commit(term + 1, before + 1);
    assert_eq!(commit_at(&mut world, B), before);
    [B, C].iter().for_each(|&at| world.member(at).unwrap().hear_of_commit(term, before + 1));
    assert_eq!([B, C].map(|at| commit_at(&mut world, at)), [before + 1, before]);
    world.recover();
}

#[test]
fn the_lead_stays_put_if_asked_to() {
    let mut world = settled(3);
    world.machines[A].crash(0);
    world.commit();
    world.start(A);
    world.run(20);
    assert!(world.is_voting(A) && !world.leads(A));
}

#[test]
fn any_members_of_an_idle_group_can_restart_and_soon_vote_again() {
    let mut world = settled(3);
    for restarted in [&[A][..], &[B], &[C], &[B, C], &[A, B], &[A, C], &[A, B, C]] {
        restarted.iter().for_each(|&at| restart(&mut world, at));
        assert!(world.run_until(|world| (0..3).all(|at| world.is_voting(at))) < 250);
        assert!(world.commit() < 700);
        world.run(1);
    }
}

#[test]
fn disks_can_be_emptied_one_after_another() {
    let mut world = settled(3);
    for at in [A, B, C, C, B, A] {
        world.restart_with(at, Disk::default());
        world.run_until(|world| world.is_voting(at));
    }
    world.recover();
}

#[test]
fn stalled_disks_hold_up_commits_but_not_read_index_or_heartbeats() {
    let mut world = settled(3);
    let acknowledged = world.checker.acknowledged;
    world.disk_speeds.fill(0.0);
    world.propose(A);
    world.run(10);
    world.read_index(A);
    assert!(world.run_until(|world| world.checker.confirmed == 1) < 50);
    assert_eq!(world.checker.acknowledged, acknowledged);
    world.recover();
}

/// B's timer fires before A's, but only A can be elected without C.
#[test]
fn a_member_whose_disk_hangs_does_not_keep_the_others_from_electing_a_leader() {
    let mut world = settled(3);
    world.set_target_members(&[B, A, C]);
    world.disk_speeds[C] = 0.0;
    world.commit();
    split(&mut world, &[&[B, C]]);
    world.propose(A);
    world.run_until(|world| world.member(B).unwrap().status().leader.is_none());
    (0..STEPS_PER_SECOND / 10).for_each(|_| world.step());
    split(&mut world, &[&[A, B, C]]);
    assert!(world.commit() < 5000);
    world.recover();
}

#[test]
fn a_follower_whose_disk_hangs_is_offered_one_entry_at_a_time() {
    let mut world = settled(3);
    let disk_latency = Duration::from_secs(5);
    world.member(C).unwrap().set_fitness(LeaderFitness { disk_latency, ..Default::default() });
    let most_entries = Rc::new(Cell::new(0));
    let most = most_entries.clone();
    world.network = Box::new(move |packet| match raft_message(packet) {
        Some(RaftMessage::Append { entries, .. }) if packet.to == C && !entries.is_empty() => {
            most.set(entries.len().max(most.get()));
            PacketFate::Lost
        }
        _ => PacketFate::Arrives,
    });
    (0..20).for_each(|_| _ = world.commit());
    world.run(1);
    most_entries.set(0);
    world.run(5);
    assert_eq!(most_entries.get(), 1);
    world.recover();
}

/// Appends wait in their queue for three seconds, and everything else passes them.
#[test]
fn entries_that_heartbeats_pass_are_sent_once() {
    for is_probed in [false, true] {
        let mut world = settled(3);
        if is_probed {
            split(&mut world, &[&[A, B]]);
            world.run(3);
            world.commit();
        }
        let has_entries = |packet: &Packet| packet.to == C && packet.envelope.entry_bytes() > 0;
        let is_backed_up = Cell::new(false);
        world.network = Box::new(move |packet| {
            is_backed_up.update(|it| it || has_entries(packet));
            let waits = is_backed_up.get() && packet.to == C && packet.envelope.is_append();
            if waits { PacketFate::Waits } else { PacketFate::Arrives }
        });
        world.propose(A);
        world.run(3);
        assert_eq!(world.packets.iter().filter(|packet| has_entries(packet)).count(), 1);
        world.recover();
    }
}

#[test]
fn a_leader_is_elected_even_if_an_fsync_takes_a_second() {
    let mut world = settled(3);
    world.disk_speeds.fill(0.01);
    world.machines[A].crash(0);
    world.commit();
}

#[test]
fn an_idle_group_writes_nothing() {
    let mut world = settled(3);
    world.disk_speeds.fill(0.0);
    world.run(10);
    assert!(world.machines.iter().flat_map(|m| &m.process).all(|p| p.unsynced.is_empty()));
}

#[test]
fn a_rolled_back_member_and_a_lagging_one_wait_for_the_third() {
    let mut world = settled(3);
    let yesterday = world.disk(B);
    split(&mut world, &[&[A, B]]);
    world.commit();
    world.machines[A].crash(0);
    world.restart_with(B, yesterday);
    split(&mut world, &[&[B, C]]);
    world.run(10);
    assert!(nobody_leads(&world));
    assert_eq!(world.member(B).unwrap().awaited(), [id(A)]);
    world.recover();
}

#[test]
fn a_member_that_knows_its_min_log_votes_for_nobody_below_it() {
    let mut world = settled(3);
    split(&mut world, &[&[A, B]]);
    world.commit();
    world.restart_with(B, Disk::default());
    world.network = Box::new(|packet| match raft_message(packet) {
        Some(_) => within(&[&[B, C]], packet),
        None => PacketFate::Arrives,
    });
    world.run(10);
    assert!(nobody_leads(&world) && !world.is_voting(B));
    world.recover();
}

#[test]
fn a_recovering_member_does_not_keep_a_leader_in_office() {
    let mut world = settled(3);
    let acknowledged = world.checker.acknowledged;
    world.machines[C].crash(0);
    restart(&mut world, B);
    world.propose(A);
    world.read_index(A);
    world.run_until(|world| !world.checker.is_waiting());
    assert!(nobody_leads(&world));
    assert_eq!((world.checker.acknowledged, world.checker.confirmed), (acknowledged, 0));
}

#[test]
fn survivors_go_on_once_an_operator_vouches_for_them() {
    let mut world = settled(3);
    (0..3).for_each(|at| world.machines[at].crash(0));
    world.start(B);
    world.member(B).unwrap().vouch();
    world.run(10);
    assert!(!world.is_voting(B), "one of three is no majority");
    world.start(C);
    world.run(10);
    assert!(nobody_leads(&world));
    world.member(C).unwrap().vouch();
    world.commit();
    world.recover();
}

#[test]
fn one_of_five_rejoins_while_another_is_down() {
    let mut world = settled(5);
    world.machines[E].crash(0);
    world.restart_with(D, Disk::default());
    world.run_until(|world| world.is_voting(D));
    world.machines[C].crash(0);
    world.commit();
}

#[test]
fn a_member_that_forgot_its_term_does_not_help_a_deposed_leader() {
    let mut world = settled(3);
    let yesterday = world.disk(C);
    split(&mut world, &[&[B, C]]);
    world.run_until(|world| world.leads(B));
    world.propose(B);
    world.run_until(|world| !world.checker.is_waiting());
    assert!(world.leads(A) && world.leads(B));
    world.restart_with(C, yesterday);
    world.network = Box::new(|packet| match raft_message(packet) {
        Some(_) => within(&[&[A, C]], packet),
        None => PacketFate::Arrives,
    });
    world.propose(A);
    world.read_index(A);
    world.run(5);
    world.recover();
}

#[test]
fn a_late_acknowledgement_from_an_earlier_boot_is_not_counted() {
    let mut world = settled(3);
    let yesterday = world.disk(B);
    let acknowledged = world.checker.acknowledged;
    world.network = Box::new(|packet| match raft_message(packet) {
        Some(RaftMessage::Appended { .. }) => PacketFate::Waits,
        _ => PacketFate::Arrives,
    });
    world.propose(A);
    world.run_until(|world| {
        world
            .packets
            .iter()
            .any(|p| p.from == B && matches!(raft_message(p), Some(RaftMessage::Appended { .. })))
    });
    world.restart_with(B, yesterday);
    world.disk_speeds[B] = 0.0;
    world.run(1);
    world.network = Box::new(|packet| match raft_message(packet) {
        Some(RaftMessage::Appended { .. }) if packet.from == C => PacketFate::Waits,
        _ => PacketFate::Arrives,
    });
    let last = world.member(A).unwrap().progress().last;
    world.run(1);
    assert!(world.member(A).unwrap().progress().members[B].matched < last);
    assert_eq!(world.checker.acknowledged, acknowledged);
    world.recover();
}

/// The history with which `rejoin.rs` explains why it asks twice.
#[test]
fn a_report_made_before_everyone_knows_of_the_restart_sets_no_min_log() {
    let mut world = settled(5);
    split(&mut world, &[&[A, B]]);
    world.propose(A);
    let last = world.member(A).unwrap().progress().last + 1;
    world.run_until(|world| world.member(A).unwrap().progress().members[B].matched == last);
    world.restart_with(B, Disk::default());
    split(&mut world, &[&[B, C, D, E]]);
    (0..20).for_each(|_| world.step());
    split(&mut world, &[&[A, C]]);
    world.run_until(|world| world.checker.commit() == last);
    world.restart_with(A, Disk::default());
    split(&mut world, &[&[A, B], &[B, D, E]]);
    world.run(10);
    assert!(nobody_leads(&world));
    world.recover();
}

/// B holds E's vote while E loses its disk, rejoins under A, and helps A to commit.
#[test]
fn a_vote_from_an_earlier_boot_does_not_complete_a_majority() {
    let mut world = settled(5);
    fn slow_votes(sides: &[&[usize]], packet: &Packet) -> PacketFate {
        match raft_message(packet) {
            Some(RaftMessage::Vote { .. }) if packet.to == D => PacketFate::Waits,
            Some(RaftMessage::Vote { .. }) if packet.to == E => PacketFate::Arrives,
            _ => within(sides, packet),
        }
    }
    world.network = Box::new(|packet| slow_votes(&[&[B, E]], packet));
    let term = world.member(A).unwrap().raft.term;
    world.member(B).unwrap().step(id(A), term, RaftMessage::TimeoutNow);
    (0..10).for_each(|_| world.step());
    assert_eq!(world.member(E).unwrap().raft.vote, id(B).0);
    world.restart_with(E, Disk::default());
    world.network = Box::new(|packet| slow_votes(&[&[A, C, D, E]], packet));
    world.run_until(|world| world.is_voting(E));
    world.network = Box::new(|packet| slow_votes(&[&[A, C, E]], packet));
    world.commit();
    split(&mut world, &[&[B, D]]);
    world.run(1);
    assert!(!world.leads(B));
    world.recover();
}

/// A stands for a term in which neither of the others may vote. Silence would leave it there.
#[test]
fn the_most_advanced_member_learns_of_a_min_term_above_its_term() {
    let mut world = settled(3);
    split(&mut world, &[&[A]]);
    world.propose(A);
    world.run(3);
    let term = world.member(A).unwrap().raft.term;
    for at in [B, C] {
        world.member(at).unwrap().raft.become_follower(term + 9, raft::INVALID_ID);
    }
    world.run(1);
    restart(&mut world, B);
    restart(&mut world, C);
    world.recover();
}

#[test]
fn a_leader_whose_own_disk_has_stopped_makes_way() {
    let mut world = settled(3);
    world.disk_speeds[A] = 0.0;
    world.commit();
    world.run_until(|world| world.leads(B) || world.leads(C));
    world.recover();
}

#[test]
fn a_follower_that_was_cut_off_does_not_wait_for_what_was_lost() {
    let mut world = settled(3);
    split(&mut world, &[&[A, B]]);
    for _ in 0..100 {
        world.commit();
    }
    // So far behind, its window is narrowed to less than what has been sent.
    let large = raft::eraftpb::Entry { data: vec![0; 5 << 20].into(), ..Default::default() };
    assert!(world.member(A).unwrap().raft.append_entry(&mut [large]));
    world.commit();
    world.run(2);
    split(&mut world, &[&[A, B, C]]);
    let last = world.member(A).unwrap().progress().last;
    let steps = world.run_until(|world| world.member(C).unwrap().progress().last >= last);
    assert!(steps < 2 * STEPS_PER_SECOND, "it took {steps} steps");
}
