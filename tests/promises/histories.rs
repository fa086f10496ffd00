//! The promises across restores and reloads, and the proof that the checks of them can fail.

use std::sync::LazyLock;

use snapdex_tests::promises::Fault::{self, *};
use snapdex_tests::promises::history::*;
use snapdex_tests::promises::{FaultSchedule, Promise, RunPlan, scripted};

use crate::falsified_histories::{blameless, expect_of, is_fresh, last};

const FAULTS: [Fault; 9] = [
    Backup,
    KillAll,
    Restore,
    EarlierFolder,
    EarlierFolder,
    Reload,
    EarlierFolder,
    EarlierFolder,
    KillLeader,
];

static RECORD: LazyLock<RunHistory> = LazyLock::new(|| blameless(scripted::with_restores()));

#[test]
fn they_hold_with_the_stand_in() {
    assert_eq!(super::check(1, &FAULTS).restores.len(), 2);
}

#[test]
fn they_hold_with_postgres() {
    let schedule = FaultSchedule::Listed(FAULTS.to_vec());
    assert_eq!(super::run(RunPlan { seed: 30_003, schedule, postgres: true }).restores.len(), 2);
}

fn pretend_backup_at(moment: Micros, record: &mut RunHistory) {
    record.restores[0].backup = Some(TimeSpan { from: moment, until: moment });
}

#[test]
fn a_restore_that_loses_a_commit_of_its_backup() {
    expect_of(&RECORD, Promise::Durable, "in history 1", |record| {
        pretend_backup_at(record.restores[0].at - 1, record)
    });
}

#[test]
fn a_discarded_commit_that_comes_back() {
    expect_of(&RECORD, Promise::Invisible, "though discarded", |it| pretend_backup_at(0, it));
}

#[test]
fn an_answer_from_an_abandoned_history() {
    let abandoned = RECORD
        .answers()
        .filter(|(read, _)| is_fresh(read) && read.span.until < RECORD.restores[0].at);
    let (_, answer) = abandoned.max_by_key(|(read, _)| read.span.from).unwrap();
    expect_of(&RECORD, Promise::Durable, "in history 2", |record| {
        last(record, is_fresh).reply = Ok(answer.clone())
    });
}
