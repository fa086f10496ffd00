//! Only a bare majority is up, and its members restart.

use super::machine::Disk;
use super::scenarios::{
    A, B, C, D, E, nobody_leads, raft_message, restart, settled, split, within,
};
use super::simulated_group::{PacketFate, SimulatedGroup, id};
use crate::member::wire::RaftMessage;
use crate::{Options, StartMode};

/// Has the failure detectors of A and B say which members are down, and lets them act on it.
fn observe(world: &mut SimulatedGroup, down: &[usize]) {
    let down: Vec<_> = down.iter().copied().map(id).collect();
    for at in [A, B] {
        world.member(at).unwrap().set_down(&down);
    }
    world.run(2);
}

fn without_c() -> SimulatedGroup {
    let mut world = settled(3);
    split(&mut world, &[&[A, B]]);
    observe(&mut world, &[C]);
    world
}

#[test]
fn either_survivor_may_restart_with_any_disk_again_and_again() {
    let mut world = without_c();
    let old = [A, B].map(|at| world.disk(at));
    for at in [B, A, A, B] {
        for disk in [None, Some(old[at].clone()), Some(Disk::default())] {
            world.commit();
            world.restart_with(at, disk.unwrap_or_else(|| world.disk(at)));
            assert!(world.commit() < 3000);
            world.run_until(|world| world.is_recovered(at));
            observe(&mut world, &[C]);
        }
    }
    world.recover();
}

/// A machine that reboots is away for long enough to be called down itself.
#[test]
fn a_survivor_may_stay_down_for_a_long_time_before_it_restarts() {
    let mut world = without_c();
    world.commit();
    world.machines[B].crash(0);
    world.member(A).unwrap().set_down(&[id(B), id(C)]);
    world.run(30);
    world.start(B);
    assert!(world.commit() < 3000);
    world.recover();
}

#[test]
fn a_new_boot_keeps_the_promise_until_its_partner_releases_it() {
    let mut world = without_c();
    restart(&mut world, B);
    world.run_until(|world| world.is_recovered(B));
    world.commit();
    split(&mut world, &[&[B, C]]);
    world.run(10);
    assert!(nobody_leads(&world), "A would go on answering for B, without knowing what B did");

    world.member(B).unwrap().vouch();
    world.commit();
    world.recover();
}

#[test]
fn once_the_third_is_back_any_member_may_fail_again() {
    let mut world = without_c();
    world.machines[C].crash(0);
    split(&mut world, &[&[A, B, C]]);
    world.start(C);
    world.run_until(|world| world.is_recovered(C));
    world.machines[A].crash(0);
    assert!(world.commit() < 3000);
}

#[test]
fn a_promise_does_not_outlive_the_boot_that_holds_it() {
    let mut world = without_c();
    restart(&mut world, A);
    restart(&mut world, B);
    world.run(10);
    assert!(nobody_leads(&world));
    world.recover();
}

/// Why it must not. A and B start on the disks that they had as partners, just as after a power cut.
/// But meanwhile an operator has rightly vouched for B and C, and only C has what those two committed.
#[test]
fn partners_that_start_together_cannot_tell_that_one_went_on_and_was_rolled_back() {
    let mut world = without_c();
    let yesterday = world.disk(B);
    world.machines[A].crash(0);
    split(&mut world, &[&[B, C]]);
    world.member(B).unwrap().vouch();
    world.commit();

    split(&mut world, &[&[A, B]]);
    world.restart_with(B, yesterday);
    world.start(A);
    observe(&mut world, &[C]);
    world.run(30);
    assert!(nobody_leads(&world));
    world.recover();
}

/// Copying a large replica takes a long time, and restarts must not have to wait for that.
#[test]
fn either_survivor_may_restart_while_the_third_is_being_replaced() {
    let mut world = without_c();
    world.add_spares(1);
    world.network = Box::new(|packet| match raft_message(packet) {
        Some(RaftMessage::Append { .. }) if packet.to == D => PacketFate::Lost,
        _ => within(&[&[A, B, D]], packet),
    });
    world.set_target_members(&[A, B, D]);
    for at in [B, A] {
        observe(&mut world, &[C]);
        assert_eq!(world.checker.membership().learners, [id(D)]);
        restart(&mut world, at);
        world.tell(at);
        assert!(world.commit() < 3000);
    }
    observe(&mut world, &[C]);
    split(&mut world, &[&[A, B, D]]);
    world.run_until(|world| world.has_arrived());
}

/// A group of `size` in which only `survivors` run, and hold one another's promises.
fn bare_majority(size: usize, survivors: &[usize]) -> SimulatedGroup {
    let mut world = settled(size);
    (0..size).filter(|at| !survivors.contains(at)).for_each(|at| world.machines[at].crash(0));
    wait_for_promises(&mut world, survivors);
    world
}

/// Has every failure detector name the machines that do not run.
fn detect_crashes(world: &mut SimulatedGroup) {
    let crashed = (0..world.size()).filter(|&at| world.machines[at].process.is_none());
    let down: Vec<_> = crashed.map(id).collect();
    let processes = world.machines.iter_mut().flat_map(|machine| &mut machine.process);
    processes.for_each(|process| process.member.set_down(&down));
}

fn wait_for_promises(world: &mut SimulatedGroup, survivors: &[usize]) {
    detect_crashes(world);
    world.run_until(|world| {
        survivors.iter().all(|&at| world.member(at).unwrap().progress().holds_promise)
    });
}

#[test]
fn three_survivors_of_four_or_five_may_restart_in_turn_with_any_disk() {
    for size in [4, 5] {
        let mut world = bare_majority(size, &[A, B, C]);
        let old = [A, B, C].map(|at| world.disk(at));
        for at in [B, A, C, A] {
            for disk in [None, Some(old[at].clone()), Some(Disk::default())] {
                world.commit();
                world.restart_with(at, disk.unwrap_or_else(|| world.disk(at)));
                assert!(world.commit() < 3000);
                wait_for_promises(&mut world, &[A, B, C]);
            }
        }
        world.recover();
    }
}

#[test]
fn partners_of_a_member_that_has_died_release_one_another() {
    let mut world = settled(4);
    split(&mut world, &[&[A, B, C]]);
    [A, B, C].into_iter().for_each(|at| world.member(at).unwrap().set_down(&[id(D)]));
    world.run(2);
    assert!(world.member(A).unwrap().progress().is_paired);
    world.machines[B].crash(0);
    split(&mut world, &[&[A, C, D]]);
    detect_crashes(&mut world);
    world.commit();
    world.recover();
}

/// The newcomer E replaces C, which is dead, or replaces B, or is added.
#[test]
fn a_survivor_may_restart_at_any_moment_of_a_move() {
    for target in [&[A, B, E][..], &[A, C, E], &[A, B, C, E]] {
        for (at, is_emptied) in [(A, false), (A, true), (B, false), (B, true)] {
            for steps in 0..60 {
                let mut world = bare_majority(3, &[A, B]);
                world.add_spares(2);
                world.target = target.into();
                world.start(E);
                [A, B, E].into_iter().for_each(|at| world.tell(at));
                (0..steps).for_each(|_| world.step());
                world.restart_with(at, if is_emptied { Disk::default() } else { world.disk(at) });
                world.tell(at);
                detect_crashes(&mut world);
                world.run_until(|world| world.is_recovered(at) && world.is_voting(E));
                world.commit();
                world.recover();
            }
        }
    }
}

/// The failure detector finds nothing wrong with a process that cannot start its member.
#[test]
fn a_voter_that_is_silent_only_in_this_group_counts_as_down() {
    let mut world = settled(3);
    observe(&mut world, &[]);
    world.run(30);
    assert!(!world.member(B).unwrap().is_down(id(C)), "idle followers hear of each other");
    world.machines[C].crash(0);
    world.run(15);
    restart(&mut world, B);
    world.commit();
    world.recover();
}

/// A, B and C have paired up without D and E. Then the partition moves, and C is with those two.
fn a_partition_that_has_moved() -> SimulatedGroup {
    let mut world = SimulatedGroup::new(0, 5, Options::default(), StartMode::New);
    world.commit();
    split(&mut world, &[&[A, B, C], &[D, E]]);
    [A, B, C].into_iter().for_each(|at| world.member(at).unwrap().set_down(&[id(D), id(E)]));
    world.run(2);
    split(&mut world, &[&[C, D, E]]);
    world
}

/// This shows an open bug: see `journal/bugs/stores-wait-for-a-third.md`.
#[test]
#[should_panic(expected = "C waits for its partners")]
fn three_of_five_that_never_stopped_go_on_when_a_partition_moves() {
    let mut world = a_partition_that_has_moved();
    [C, D, E].into_iter().for_each(|at| world.member(at).unwrap().set_down(&[id(A), id(B)]));
    world.run(60);
    let is_waiting = world.member(C).unwrap().awaited() == [id(A), id(B)];
    let are_voting = [C, D, E].into_iter().all(|at| world.is_voting(at));
    assert!(!(is_waiting && are_voting && nobody_leads(&world)), "C waits for its partners");
    world.commit();
}

/// Why they must not. A and B see the same whether C has been rebooting, or has gone on without them
/// and been rolled back. They answer for it in the first case, and so they do in the second.
#[test]
fn a_member_that_goes_on_without_its_partners_and_is_rolled_back_loses_a_commit() {
    let mut world = a_partition_that_has_moved();
    let yesterday = world.disk(C);
    world.member(C).unwrap().vouch();
    world.run(3);
    world.commit();
    world.packets.clear();
    world.restart_with(C, yesterday);
    split(&mut world, &[&[A, B, C]]);
    world.run_until(|world| world.is_voting(C));
    let acknowledged = world.checker.relied_on;
    for at in [A, B, C] {
        assert_ne!(world.member(at).unwrap().log_id(acknowledged.index), acknowledged);
    }
}
