//! The rule, case by case. Everything else is tested against it, so here the answers are by hand.

use super::*;
use crate::Incarnation;

fn writer(id: u64) -> Writer {
    Writer { incarnation: Incarnation(2), id }
}

fn stamp(id: u64, command: u32) -> Stamp {
    Stamp { writer: writer(id), command: Command(command) }
}

fn rolled_back(ranges: &[(u32, u32)]) -> RolledBackCommands {
    let mut all = RolledBackCommands::default();
    ranges.iter().for_each(|&(start, end)| all.add(Command(start)..Command(end)));
    all
}

fn at(position: u64) -> Snapshot {
    Snapshot::at(Position(position))
}

fn running(position: u64, since: u64, from: u64, ids: &[u64]) -> Snapshot {
    let writers = ids.iter().copied().map(writer).collect();
    let running = RunningWriters { since: Position(since), from: writer(from), writers };
    Snapshot { running: Some(running), ..at(position) }
}

/// `snapshot`, for command 5 of writer 9, which has rolled back its command 2.
fn own(snapshot: Snapshot) -> Snapshot {
    let rolled_back = rolled_back(&[(2, 3)]);
    let own = OwnChanges {
        writer: writer(9),
        command: Command(5),
        rolled_back,
        rewinds: Vec::new(),
        marks: HighWaterMarks::default(),
    };
    Snapshot { own: Some(own), ..snapshot }
}

/// Writers 1, 2 and 3 committed at 10, 20 and 30, each without its command 7. No other has.
fn sees(snapshot: &Snapshot, created: Stamp, side_records: &[Stamp]) -> bool {
    let undone = rolled_back(&[(7, 8)]);
    snapshot.sees(created, side_records.iter().copied(), |writer| match writer.id {
        id @ 1..=3 => WriterOutcome::Committed(Position(10 * id), &undone),
        _ => WriterOutcome::Uncommitted,
    })
}

#[test]
fn a_version_is_visible_from_its_commit_until_its_side_records() {
    let visible = [9, 10, 19, 20].map(|position| sees(&at(position), stamp(1, 0), &[stamp(2, 0)]));
    assert_eq!(visible, [false, true, true, false]);
}

#[test]
fn an_uncommitted_writer_neither_creates_nor_ends() {
    assert!(!sees(&at(u64::MAX), stamp(4, 0), &[]));
    assert!(sees(&at(u64::MAX), stamp(1, 0), &[stamp(4, 0)]));
}

#[test]
fn one_side_record_that_counts_is_enough() {
    assert!(!sees(&at(30), stamp(1, 0), &[stamp(4, 0), stamp(2, 7), stamp(3, 0)]));
}

#[test]
fn a_rolled_back_command_of_a_committed_writer_does_not_count() {
    assert!(!sees(&at(30), stamp(1, 7), &[]));
    assert!(sees(&at(30), stamp(1, 8), &[stamp(2, 7)]));
}

#[test]
fn the_caller_sees_its_earlier_commands_that_stand() {
    let created = [1, 2, 4, 5, 6].map(|command| sees(&own(at(10)), stamp(9, command), &[]));
    assert_eq!(created, [true, false, true, false, false]);
    let kept = [1, 2, 4, 5, 6].map(|command| sees(&own(at(10)), stamp(1, 0), &[stamp(9, command)]));
    assert_eq!(kept, [false, true, false, true, true]);
}

#[test]
fn the_caller_comes_before_the_running_set_and_before_its_own_commit() {
    assert!(sees(&own(running(30, 0, 4, &[])), stamp(9, 0), &[]));
    let committed = WriterOutcome::Committed(Position(5), &RolledBackCommands::default());
    assert!(!own(at(10)).counts(stamp(9, 6), committed));
}

#[test]
fn the_callers_id_in_another_incarnation_is_a_stranger() {
    let namesake = Writer { incarnation: Incarnation(1), id: 9 };
    assert!(!sees(&own(at(30)), Stamp { writer: namesake, command: Command(0) }, &[]));
}

#[test]
fn running_writers_are_left_out_although_they_committed() {
    let snapshot = running(30, 9, 3, &[1]);
    assert_eq!([1, 2, 3].map(|id| sees(&snapshot, stamp(id, 0), &[])), [false, true, false]);
    assert!(sees(&snapshot, stamp(2, 0), &[stamp(3, 0)]));
}

#[test]
fn a_high_id_from_an_earlier_incarnation_is_not_running() {
    let earlier = Writer { incarnation: Incarnation(1), id: 1000 };
    assert!(running(30, 9, 3, &[]).includes(earlier, Position(5)));
}

#[test]
fn a_snapshot_is_settled_up_to_its_running_writers() {
    let snapshots = [at(30), running(30, 9, 3, &[1]), running(30, 40, 3, &[])];
    assert_eq!(snapshots.map(|snapshot| snapshot.settled().0), [30, 9, 30]);
}

#[test]
fn a_snapshot_covers_those_that_include_no_more() {
    assert!(at(20).covers(&at(20)) && !at(19).covers(&at(20)));
    assert!(running(30, 20, 3, &[]).covers(&at(20)) && !running(30, 19, 3, &[2]).covers(&at(20)));

    let earlier = running(20, 9, 4, &[1]);
    assert!(earlier.covers(&earlier) && at(20).covers(&earlier));
    assert!(running(30, 9, 6, &[1, 5]).covers(&earlier));
    assert!(!running(30, 9, 6, &[1, 2]).covers(&earlier));
    assert!(!running(30, 9, 2, &[1]).covers(&earlier));
    assert!(!running(19, 9, 4, &[1]).covers(&earlier));
}

#[test]
fn an_outer_rollback_swallows_inner_ones() {
    assert_eq!(rolled_back(&[(3, 4), (6, 7), (2, 9)]), rolled_back(&[(2, 9)]));
    assert_eq!(rolled_back(&[(2, 4), (2, 6), (6, 6)]), rolled_back(&[(2, 6)]));

    let apart = rolled_back(&[(1, 2), (4, 6)]);
    let undone: Vec<u32> = (0..8).filter(|&command| apart.contains(Command(command))).collect();
    assert_eq!(undone, [1, 4, 5]);
}

#[test]
fn undoing_one_command_leaves_later_rollbacks_as_they_are() {
    for command in 0..10 {
        let before = rolled_back(&[(1, 3), (4, 6), (8, 9)]);
        let mut after = before.clone();
        after.insert(Command(command));
        for other in (0..12).map(Command) {
            assert_eq!(after.contains(other), other.0 == command || before.contains(other));
        }
    }
}
