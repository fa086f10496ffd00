//! Groups of every size and kind survive [random faults](super::random_faults).

use std::ops::Range;
use std::panic::{RefUnwindSafe, catch_unwind};

use super::machine::Disk;
use super::random_faults::RandomFaultInjector;
use super::simulated_group::{STEPS_PER_SECOND, SimulatedGroup};

const SECONDS: u64 = 40;

pub fn seeds() -> Range<u64> {
    let Ok(range) = std::env::var("SNAPDEX_SEEDS") else { return 0..300 };
    let (from, to) = range.split_once("..").expect("SNAPDEX_SEEDS looks like 0..1000");
    from.parse().unwrap()..to.parse().unwrap()
}

/// Runs one seed, and returns how many commits, ReadIndex calls, imports, changes and abandoned logs
/// it saw.
fn run(mut chaos: RandomFaultInjector) -> [u64; 5] {
    let spares = chaos.world.size() - chaos.size;
    while chaos.world.now < SECONDS * STEPS_PER_SECOND {
        chaos.step();
    }
    let SimulatedGroup { checker, imports, abandoned, .. } = &chaos.world;
    let counts = [checker.acknowledged, checker.confirmed, *imports, checker.changes(), *abandoned];
    chaos.world.checker.is_witness_behind = false;
    if chaos.world.options.has_witness && spares == 0 {
        chaos.commit_without_a_minority();
    }
    let mut world = chaos.world;
    (0..world.size()).for_each(|at| world.start(at));
    world.recover();
    if spares > 0 {
        // Those that were left out are gone permanently, and must not be waited for.
        world.run(1);
        world.machines.iter_mut().for_each(|machine| machine.crash(0));
        world.recover();
    }
    counts
}

fn survives(size: usize, spares: usize) {
    survives_with(size, spares, false);
}

fn survives_with(size: usize, spares: usize, has_witness: bool) {
    survives_each(size, spares, |seed| RandomFaultInjector::new(seed, size, spares, has_witness));
}

fn survives_each(
    size: usize,
    spares: usize,
    chaos: impl Fn(u64) -> RandomFaultInjector + RefUnwindSafe,
) {
    let outcomes: Vec<_> =
        seeds().map(|seed| catch_unwind(|| run(chaos(seed))).map_err(|_| seed)).collect();
    let failed: Vec<u64> = outcomes.iter().filter_map(|outcome| outcome.err()).collect();
    assert!(failed.is_empty(), "{} seeds failed with {size} members: {failed:?}", failed.len());
    let [commits, read_indexes, imports, changes, abandoned] =
        [0, 1, 2, 3, 4].map(|at| outcomes.iter().flatten().map(|counts| counts[at]).sum::<u64>());
    println!(
        "{size} members, {spares} spares: {commits} commits, {read_indexes} ReadIndex calls, \
         {imports} imports, {changes} changes, {abandoned} abandoned logs"
    );
    assert!(
        commits > 0
            && read_indexes > 0
            && (imports > 0 || size < 3)
            && (changes > 0 || spares == 0),
        "the faults left nothing to check"
    );
}

#[test]
fn one_member_survives() {
    survives(1, 0);
}

#[test]
fn two_members_survive() {
    survives(2, 0);
}

#[test]
fn three_members_survive() {
    survives(3, 0);
}

#[test]
fn four_members_survive() {
    survives(4, 0);
}

#[test]
fn five_members_survive() {
    survives(5, 0);
}

#[test]
fn one_member_survives_moves() {
    survives(1, 2);
}

#[test]
fn two_members_survive_moves() {
    survives(2, 2);
}

#[test]
fn three_members_survive_moves() {
    survives(3, 3);
}

#[test]
fn four_members_survive_moves() {
    survives(4, 2);
}

#[test]
fn five_members_survive_moves() {
    survives(5, 2);
}

#[test]
fn three_members_with_a_witness_survive() {
    survives_with(3, 0, true);
}

#[test]
fn four_members_with_a_witness_survive() {
    survives_with(4, 0, true);
}

#[test]
fn five_members_with_a_witness_survive() {
    survives_with(5, 0, true);
}

#[test]
fn members_with_a_witness_survive_moves() {
    survives_with(3, 3, true);
}

/// With no disk lost, every invariant is checked to the end of each run.
#[test]
fn members_with_a_witness_that_keep_their_disks_survive_moves() {
    survives_each(3, 3, |seed| {
        let mut chaos = RandomFaultInjector::new(seed, 3, 3, true);
        chaos.loses_disks = false;
        chaos
    });
}

/// Runs one seed with restores, and returns how many logs were given up.
fn run_with_restores(seed: u64, size: usize) -> u64 {
    let mut chaos = RandomFaultInjector::new(seed, size, 0, false);
    chaos.restore_points = Some(Vec::new());
    chaos.fury /= 2.0;
    chaos.world.is_irreplaceable = seed % 11 < 5;
    (0..size).for_each(|at| chaos.world.restart_with(at, Disk::default()));
    chaos.world.recover();
    (0..SECONDS * STEPS_PER_SECOND).for_each(|_| chaos.step());
    // If most disks are copies or have been replaced, the stores must wait for an operator.
    let needs_operator =
        chaos.restored_after.is_some() || 2 * chaos.copies.union(&chaos.damaged).count() > size;
    let mut world = chaos.world;
    world.end_faults();
    world.run_until(|world| {
        if needs_operator {
            world.accept_loss();
        }
        world.has_arrived()
    });
    world.recover();
    world.abandoned
}

fn survives_restores(size: usize) {
    let run = |seed| catch_unwind(|| run_with_restores(seed, size)).map_err(|_| seed);
    let outcomes: Vec<_> = seeds().map(run).collect();
    let failed: Vec<u64> = outcomes.iter().filter_map(|outcome| outcome.err()).collect();
    assert!(failed.is_empty(), "{} seeds failed with {size} members: {failed:?}", failed.len());
    let abandoned: u64 = outcomes.iter().flatten().sum();
    println!("{size} members: {abandoned} logs of other histories were given up");
    assert!(abandoned > 0, "the faults left nothing to check");
}

#[test]
fn three_members_survive_restores() {
    survives_restores(3);
}

#[test]
fn five_members_survive_restores() {
    survives_restores(5);
}

#[test]
#[cfg(debug_assertions)]
fn restores_catch_members_that_trust_any_log() {
    snapdex_planted_bugs::Bug::ForeignLogTrusted.plant_in_thread();
    assert!((0..100).any(|seed| catch_unwind(|| run_with_restores(seed, 3)).is_err()));
}

#[test]
fn a_seed_replays() {
    let chaos = || RandomFaultInjector::new(1, 5, 2, false);
    assert_eq!(run(chaos()), run(chaos()));
}
