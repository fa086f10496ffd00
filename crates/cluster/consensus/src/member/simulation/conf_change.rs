//! Particular histories in which the membership changes.

use super::machine::Disk;
use super::scenarios::{
    A, B, C, D, E, nobody_leads, raft_message, restart, settled, split, within,
};
use super::simulated_group::{PacketFate, SimulatedGroup, id};
use crate::member::wire::RaftMessage;

const F: usize = 5;

/// A, B and C, which A leads, and three spares.
fn three_and_spares() -> SimulatedGroup {
    let mut world = settled(3);
    world.add_spares(3);
    world
}

fn move_to(world: &mut SimulatedGroup, target: &[usize]) -> u64 {
    world.set_target_members(target);
    world.run_until(|world| world.has_arrived())
}

fn compact_logs(world: &mut SimulatedGroup) {
    world.run(1);
    world.machines.iter_mut().for_each(|machine| machine.checkpoint());
    world.run(1);
}

#[test]
fn a_group_moves_to_other_machines_and_refuses_only_while_it_hands_over() {
    let mut world = three_and_spares();
    world.set_target_members(&[D, E, F]);
    while !world.has_arrived() {
        assert!(world.commit() < 200);
        assert!(world.checker.membership().voters.len() >= 3);
        assert!(world.now < 1000, "it has taken ten seconds");
    }
    assert!(world.leads(D));
    world.recover();
}

#[test]
fn a_group_grows_from_one_and_shrinks_to_another() {
    let mut world = settled(1);
    world.add_spares(4);
    move_to(&mut world, &[A, B, C, D, E]);
    move_to(&mut world, &[E]);
    world.recover();
}

#[test]
fn a_newcomer_gets_the_membership_with_a_checkpoint_and_keeps_it_through_cuts() {
    let mut world = three_and_spares();
    move_to(&mut world, &[A, B, E]);
    compact_logs(&mut world);
    move_to(&mut world, &[A, B, D]);
    assert_eq!(world.imports, 1);
    world.commit();
    compact_logs(&mut world);
    let membership = world.checker.membership();
    world.machines.iter_mut().for_each(|machine| machine.crash(0));
    world.start(D);
    let progress = world.member(D).unwrap().progress();
    assert!(progress.base > membership.index && progress.membership == membership);
    world.recover();
}

#[test]
fn a_dead_member_is_replaced_and_then_no_longer_waited_for() {
    let mut world = three_and_spares();
    let yesterday = world.disk(B);
    world.machines[C].crash(0);
    assert!(move_to(&mut world, &[A, B, D]) < 3000);
    world.run(1);
    restart(&mut world, A);
    world.restart_with(B, yesterday);
    restart(&mut world, D);
    world.recover();
}

#[test]
fn a_newcomer_that_cannot_catch_up_costs_the_group_nothing() {
    let mut world = three_and_spares();
    world.disk_speeds[D] = 0.0;
    world.set_target_members(&[A, B, D, E]);
    world.machines[E].crash(0);
    world.run(5);
    assert_eq!(world.checker.membership().learners, [id(D)]);
    world.machines[B].crash(0);
    assert!(world.commit() < 100);
    world.machines[D].crash(0);
    world.run_until(|world| world.checker.membership().learners.is_empty());
    world.run(1);
    [A, B, C].into_iter().for_each(|at| restart(&mut world, at));
    world.commit();
}

#[test]
fn a_fit_member_is_not_removed_while_one_that_stays_is_down() {
    let mut world = settled(4);
    world.machines[B].crash(0);
    world.run(2);
    world.target = vec![A, B, C];
    world.tell(A);
    world.run(5);
    assert_eq!(world.checker.membership().voters.len(), 4);
    world.recover();
}

/// C hears of nothing, and B only of D. Then A goes back to the day when it had just those two.
#[test]
fn a_rolled_back_member_makes_no_second_group_with_two_that_were_removed_unawares() {
    let mut world = three_and_spares();
    let yesterday = world.disk(A);
    split(&mut world, &[&[A, B, D, E]]);
    move_to(&mut world, &[A, B, D]);
    split(&mut world, &[&[A, D, E]]);
    move_to(&mut world, &[A, D, E]);
    world.commit();
    world.restart_with(A, yesterday);
    restart(&mut world, B);
    restart(&mut world, C);
    split(&mut world, &[&[A, B, C]]);
    world.run(10);
    assert!(nobody_leads(&world));
    assert_eq!(world.member(A).unwrap().awaited(), [id(D)]);
    world.recover();
}

/// The same, but B has been deleted, and is back as a newcomer that knows only why.
#[test]
fn a_member_that_was_deleted_does_not_answer_for_an_old_membership() {
    let mut world = three_and_spares();
    let yesterday = world.disk(A);
    split(&mut world, &[&[A, B, D, E]]);
    move_to(&mut world, &[A, D, E]);
    world.commit();
    world.restart_with(A, yesterday);
    world.restart_with(B, Disk::deleted(world.checker.membership()));
    split(&mut world, &[&[A, B, C]]);
    world.run(10);
    assert!(nobody_leads(&world));
    world.target = vec![A, B, D];
    world.recover();
}

#[test]
fn a_member_whose_disk_knows_none_of_its_peers_is_found_by_them() {
    let mut world = three_and_spares();
    move_to(&mut world, &[A, D, E]);
    world.run(1);
    world.machines.iter_mut().for_each(|machine| machine.crash(0));
    world.restart_with(A, Disk::default());
    world.recover();
}

#[test]
fn a_member_can_be_removed_and_added_again_with_its_log_or_without() {
    let mut world = three_and_spares();
    for is_deleted in [false, true] {
        move_to(&mut world, &[A, B, D]);
        if is_deleted {
            world.restart_with(C, Disk::deleted(world.checker.membership()));
        }
        world.run(40);
        assert!(world.leads(A), "the one that was removed has disturbed the leader");
        move_to(&mut world, &[A, B, C]);
    }
    world.recover();
}

/// D alone gets the entry that makes it a voter, and leads on the strength of it. B acknowledges
/// D's entries and forgets them. A and C have yet to hear that D is more than a learner.
#[test]
fn a_learner_that_leads_under_an_entry_which_nobody_else_has_is_asked() {
    let mut world = three_and_spares();
    let promotes = |packet: &_| {
        matches!(raft_message(packet), Some(RaftMessage::Append { memberships, .. })
            if memberships.iter().any(|membership| membership.voters.contains(&id(D))))
    };
    world.set_target_members(&[A, B, C, D]);
    world.network = Box::new(move |packet| match promotes(packet) && packet.to != D {
        true => PacketFate::Lost,
        false => PacketFate::Arrives,
    });
    world.run_until(|world| !world.checker.membership().learners.is_empty());
    world.disk_speeds[A] = 0.0;
    world.run_until(|world| world.member(D).unwrap().is_voter(id(D)));
    world.step();
    restart(&mut world, A);
    world.disk_speeds[A] = 1.0;
    world.network = Box::new(|packet| match raft_message(packet) {
        Some(RaftMessage::PreVote { .. }) if packet.from != D => PacketFate::Lost,
        Some(RaftMessage::Append { .. }) => within(&[&[B, D]], packet),
        _ => PacketFate::Arrives,
    });
    world.run_until(|world| world.leads(D));
    // The entry at stake is the one that opens D's term.
    (0..20).for_each(|_| world.step());
    world.restart_with(B, Disk::default());
    split(&mut world, &[&[A, B, C]]);
    (0..50).for_each(|_| world.step());
    split(&mut world, &[&[C, D]]);
    world.run_until(|world| world.checker.commit() == world.member(D).unwrap().progress().last);
    split(&mut world, &[&[A, B]]);
    world.run(10);
    assert!(nobody_leads(&world));
    world.recover();
}

#[test]
fn a_learner_confirms_nothing() {
    let mut world = three_and_spares();
    world.disk_speeds[D] = 0.0;
    world.set_target_members(&[A, B, C, D]);
    world.run(1);
    split(&mut world, &[&[A, D]]);
    world.read_index(A);
    world.run_until(|world| !world.checker.is_waiting());
    assert_eq!((world.checker.membership().learners, world.checker.confirmed), (vec![id(D)], 0));
}

/// Or its change and one that an earlier leader left behind could each find a majority.
#[test]
fn a_new_leader_changes_nothing_until_it_has_committed() {
    let mut world = three_and_spares();
    world.machines[A].crash(0);
    world.network = Box::new(|packet| match raft_message(packet) {
        Some(RaftMessage::Append { .. }) => PacketFate::Lost,
        _ => PacketFate::Arrives,
    });
    world.set_target_members(&[B, C, D]);
    world.run(5);
    assert!(world.leads(B) && !world.member(B).unwrap().membership().includes(id(D)));
    world.recover();
}

/// In one turn A reads the entry that adds D from its log, and has it overwritten.
#[test]
fn an_entry_is_never_sent_without_its_membership() {
    let mut world = three_and_spares();
    world.network = Box::new(|packet| match (packet.from, packet.to, raft_message(packet)) {
        (A, _, Some(_)) => PacketFate::Lost,
        (B | C, A, _) => PacketFate::Waits,
        _ => PacketFate::Arrives,
    });
    world.set_target_members(&[A, B, C, D]);
    world.run_until(|world| world.leads(B));
    assert!(world.leads(A) && world.member(A).unwrap().membership().includes(id(D)));
    world.member(A).unwrap().probe(id(D));
    split(&mut world, &[&[A, B, C, D]]);
    world.step();
    assert!(!world.member(A).unwrap().membership().includes(id(D)));
    let mut sent = world.packets.iter().filter(|packet| packet.from == A);
    assert!(!sent.any(|packet| matches!(raft_message(packet), Some(RaftMessage::Append { .. }))));
    world.recover();
}

#[test]
fn a_new_leader_gives_a_slow_learner_time_to_answer() {
    let mut world = three_and_spares();
    world.disk_speeds[D] = 0.0;
    world.set_target_members(&[A, B, C, D]);
    world.run(15);
    let membership = world.checker.membership();
    world.machines[A].crash(0);
    split(&mut world, &[&[B, C]]);
    world.commit();
    world.run(1);
    assert_eq!(world.checker.membership(), membership);
}

/// If A and C committed that entry and A then lost its disk, B would lead without it.
#[test]
fn a_new_voter_helps_to_commit_nothing_until_it_has_its_promotion() {
    for is_acknowledged_early in [true, false] {
        let mut world = settled(2);
        world.add_spares(1);
        world.disk_speeds[C] = 0.0;
        world.set_target_members(&[A, B, C]);
        world.run_until(|world| world.checker.membership().learners == [id(C)]);
        world.disk_speeds[C] = 1.0;
        // B gets no more entries, and C none that promotes it.
        world.network = Box::new(|packet| match raft_message(packet) {
            Some(RaftMessage::Append { memberships, .. })
                if packet.to == B || memberships.iter().any(|it| it.voters.len() == 3) =>
            {
                PacketFate::Lost
            }
            _ => PacketFate::Arrives,
        });
        let commit = world.checker.commit();
        let leader = world.member(A).unwrap();
        leader.target.is_named = false;
        world.run(1);
        world.propose(A);
        let steps = if is_acknowledged_early { 20 } else { 1 };
        (0..steps).for_each(|_| world.step());
        let leader = world.member(A).unwrap();
        leader.target.is_named = true;
        leader.advance_membership();
        assert!(leader.is_voter(id(C)));
        world.run(1);
        assert_eq!(world.checker.commit(), commit);
        world.restart_with(A, Disk::default());
        world.recover();
    }
}

/// Nothing commits without the new voter, and it is not counted until it has all those messages.
#[test]
fn a_lost_promotion_arrives_though_many_messages_lie_before_it() {
    // The second group needs its new voter because C dies.
    for (size, target) in [(1, &[A, B][..]), (3, &[A, B, C, D])] {
        let newcomer = size;
        let mut world = settled(size);
        world.add_spares(1);
        world.disk_speeds[newcomer] = 0.0;
        world.set_target_members(target);
        world.run_until(|world| world.checker.membership().learners == [id(newcomer)]);
        world.disk_speeds[newcomer] = 1.0;
        world.member(A).unwrap().target.is_named = false;
        world.run(1);

        world.network = Box::new(|packet| match raft_message(packet) {
            Some(RaftMessage::Append { .. }) => PacketFate::Lost,
            _ => PacketFate::Arrives,
        });
        world.disk_speeds[A] = 0.0;
        // Each entry fills a message.
        world.member(A).unwrap().raft.max_msg_size = 1;
        (0..50).for_each(|_| world.propose(A));
        world.step();
        let leader = world.member(A).unwrap();
        leader.target.is_named = true;
        leader.advance_membership();
        assert!(leader.is_voter(id(newcomer)));
        let (term, promotion) = (leader.raft.term, leader.membership().index);
        world.run(1);
        assert!(world.checker.commit() + 50 < promotion);

        world.end_faults();
        if size == 3 {
            world.machines[C].crash(0);
        }
        // Raft first waits out the lost messages, one for each heartbeat.
        let last = world.member(newcomer).unwrap().progress().last;
        world.run_until(|world| world.member(newcomer).unwrap().progress().last > last);
        assert!(world.run_until(|world| world.checker.commit() >= promotion) < 1000);
        assert_eq!(world.member(A).unwrap().raft.term, term);
        world.recover();
    }
}
