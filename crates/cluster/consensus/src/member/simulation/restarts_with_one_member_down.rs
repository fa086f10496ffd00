//! One of three members is down, and the others restart.

use super::machine::Disk;
use super::scenarios::{A, B, C, D, nobody_leads, raft_message, restart, settled, split, within};
use super::simulated_group::{PacketFate, SimulatedGroup, id};
use crate::member::wire::RaftMessage;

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
