//! Leadership goes to a fitter member soon enough, and does not flap.

use std::time::Duration;

use snapdex_protocol::fitness::LeaderFitness;

use super::scenarios::{A, B, C, split};
use super::simulated_group::SimulatedGroup;
use crate::member::Proposal;
use crate::types::{Options, StartMode, WorkAtRisk};

const CUT_OFF: LeaderFitness = LeaderFitness { unreachable_groups: 1, ..slow(0) };

const fn slow(millis: u64) -> LeaderFitness {
    LeaderFitness {
        unreachable_groups: 0,
        unreachable_nodes: 0,
        stolen_percent: 0,
        probe_round: None,
        unreachable_digest: None,
        silent_peers: 0,
        network_latency: Duration::from_millis(millis),
        disk_latency: Duration::ZERO,
    }
}

/// A group that A leads, and is preferred to.
fn group() -> SimulatedGroup {
    let mut world = SimulatedGroup::new(0, 3, Options::default(), StartMode::New);
    world.recover();
    world.run(2);
    world
}

/// How many elections there are in so many seconds, given each member's fitness in each second.
fn elections(
    world: &mut SimulatedGroup,
    seconds: u64,
    fitness: impl Fn(&SimulatedGroup, usize, u64) -> LeaderFitness,
) -> u64 {
    let before = world.member(A).unwrap().status().term;
    for second in 0..seconds {
        for at in [A, B, C] {
            let fitness = fitness(world, at, second);
            world.member(at).unwrap().set_fitness(fitness);
        }
        world.run(1);
    }
    world.member(A).unwrap().status().term - before
}

#[test]
fn leadership_reaches_the_only_fit_member_through_one_that_is_cut_off_too() {
    let mut world = group();
    split(&mut world, &[&[A, B], &[B, C]]);
    let fitness = [
        LeaderFitness { silent_peers: 1, ..CUT_OFF },
        CUT_OFF,
        LeaderFitness { silent_peers: 1, ..slow(0) },
    ];
    assert_eq!(elections(&mut world, 300, |_, at, _| fitness[at]), 2);
    assert!(world.leads(C));
}

#[test]
fn an_unfit_leader_is_replaced_by_the_fittest_and_returns_once_it_is_well() {
    for (fitness, limit_millis) in [(CUT_OFF, 1000), (slow(900), 5000)] {
        let mut world = group();
        world.member(A).unwrap().set_fitness(fitness);
        world.member(B).unwrap().set_fitness(slow(100));
        assert!(world.run_until(|world| world.leads(C)) < limit_millis);
        assert_eq!(elections(&mut world, 300, |_, at, _| [fitness, slow(100), slow(0)][at]), 0);
        world.member(A).unwrap().set_fitness(slow(0));
        world.run_until(|world| world.leads(A));
        world.recover();
    }
}

#[test]
fn nothing_moves_when_all_are_unfit_or_one_is_only_briefly() {
    assert_eq!(elections(&mut group(), 60, |_, _, _| CUT_OFF), 0);
    assert_eq!(elections(&mut group(), 60, |_, at, _| slow(400 - 100 * at as u64)), 0);
    let bursts =
        |_: &SimulatedGroup, at, second| slow(if at == A && second % 4 < 3 { 500 } else { 1 });
    assert_eq!(elections(&mut group(), 60, bursts), 0);
}

/// B's rounds of probes take a second, so it notices the same death three seconds after the others.
#[test]
fn a_store_is_no_fitter_for_being_slow_to_notice_a_death() {
    for (noticed_at, expected) in [(4, 0), (u64::MAX, 1)] {
        let fitness = |_: &SimulatedGroup, at, second: u64| {
            let has_noticed = second >= if at == B { noticed_at } else { 1 };
            let fitness = if has_noticed { CUT_OFF } else { slow(0) };
            LeaderFitness { probe_round: Some(second as u8), ..fitness }
        };
        assert_eq!(elections(&mut group(), 10, fitness), expected);
    }
}

/// A store's figures in this second, if its host steals so much of its time.
fn store_losing(stolen_percent: u32, second: u64) -> LeaderFitness {
    LeaderFitness { stolen_percent, probe_round: Some(second as u8), ..slow(0) }
}

fn only_a_is_starved(_: &SimulatedGroup, at: usize, second: u64) -> LeaderFitness {
    store_losing([45, 30, 5][at], second)
}

#[test]
fn a_store_that_stays_starved_gives_way_to_one_that_is_not() {
    let mut world = group();
    assert_eq!(elections(&mut world, 15, only_a_is_starved), 0);
    assert_eq!(elections(&mut world, 60, only_a_is_starved), 1);
    assert!(world.leads(C));
}

#[test]
fn stores_on_one_machine_do_not_move_for_its_stolen_time() {
    for followers_lag in [0, 10] {
        let bursts = |_: &SimulatedGroup, at, second: u64| {
            let seen = if at == A { second + followers_lag } else { second };
            store_losing(if seen % 60 < 30 { 0 } else { 90 }, second)
        };
        assert_eq!(elections(&mut group(), 180, bursts), 0);
    }
}

#[test]
fn a_starved_store_waits_until_that_has_lasted_longer_than_its_oldest_transaction() {
    let mut world = group();
    let work = WorkAtRisk { has_build: false, oldest_transaction: Duration::from_secs(60) };
    world.member(A).unwrap().set_work_at_risk(work);
    assert_eq!(elections(&mut world, 60, only_a_is_starved), 0);
    assert_eq!(elections(&mut world, 10, only_a_is_starved), 1);
}

#[test]
fn a_leader_that_builds_an_index_stays_unless_it_is_cut_off_or_stopping() {
    let building = || {
        let mut world = group();
        let work = WorkAtRisk { has_build: true, ..WorkAtRisk::default() };
        world.member(A).unwrap().set_work_at_risk(work);
        world
    };
    let mut world = building();
    let only_a_is_slow = |_: &SimulatedGroup, at, _| slow(if at == A { 900 } else { 0 });
    assert_eq!(elections(&mut world, 60, only_a_is_starved), 0);
    assert_eq!(elections(&mut world, 60, only_a_is_slow), 0);
    world.member(A).unwrap().set_work_at_risk(WorkAtRisk::default());
    assert_eq!(elections(&mut world, 1, only_a_is_slow), 1);

    assert_eq!(elections(&mut building(), 2, |_, at, _| [CUT_OFF, slow(0), slow(0)][at]), 1);
    let mut world = building();
    world.member(A).unwrap().prepare_to_stop();
    assert_eq!(elections(&mut world, 1, |_, _, _| slow(0)), 1);
}

#[test]
fn a_fault_that_follows_the_leader_or_comes_and_goes_moves_leadership_ever_more_seldom() {
    let overloaded = |world: &SimulatedGroup, at, _| slow(if world.leads(at) { 500 } else { 1 });
    assert!(elections(&mut group(), 1800, overloaded) < 25);
    let flaky =
        |_: &SimulatedGroup, at, second| if at == A && second % 8 < 3 { CUT_OFF } else { slow(0) };
    assert!(elections(&mut group(), 1800, flaky) < 15);
}

#[test]
fn a_leader_that_is_stopping_hands_over_at_once_to_one_that_is_not_and_for_good() {
    let mut world = group();
    world.member(B).unwrap().prepare_to_stop();
    assert!(!world.member(B).unwrap().is_handing_over());
    world.run(1);
    world.member(A).unwrap().prepare_to_stop();
    assert!(world.member(A).unwrap().is_handing_over());
    assert!(world.run_until(|world| world.leads(C)) < 300);
    assert_eq!(elections(&mut world, 1, |_, _, _| slow(0)), 0);
    assert!(!world.member(A).unwrap().is_handing_over());

    // The last one has nobody to wait for.
    world.member(C).unwrap().prepare_to_stop();
    assert!(!world.member(C).unwrap().is_handing_over());
    assert_eq!(elections(&mut world, 60, |_, _, _| slow(0)), 0);
}

#[test]
fn a_preferred_member_that_returns_leads_only_once_it_has_applied_its_log() {
    let mut world = group();
    world.machines[A].crash(0);
    world.run_until(|world| world.leads(B) || world.leads(C));
    let leader = if world.leads(B) { B } else { C };
    for _ in 0..8 {
        let (reply, _) = tokio::sync::oneshot::channel();
        let data = vec![0xff; 1 << 20].into();
        world.member(leader).unwrap().propose(Proposal { data, in_term: None, reply });
    }
    world.busy = Some(A);
    world.start(A);
    world.run(8);
    assert!(world.is_recovered(A) && world.leads(leader));
    world.busy = None;
    world.run_until(|world| world.leads(A));
}
