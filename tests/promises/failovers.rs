//! The promises across failovers and beside copies, and the proof that the checks of them can fail.

use std::sync::LazyLock;

use snapdex_tests::promises::Fault::{self, *};
use snapdex_tests::promises::history::*;
use snapdex_tests::promises::{FaultSchedule, Promise, RunPlan, RunStatistics, scripted};

use crate::falsified_histories::{blameless, expect_of, is_fresh, last};

static RECORD: LazyLock<RunHistory> = LazyLock::new(|| blameless(scripted::with_failover()));

fn check(postgres: bool, promotion: Fault) {
    let schedule = FaultSchedule::Listed(vec![promotion, RecycledAddress]);
    let tally = RunStatistics::of(&super::run(RunPlan { seed: 7, schedule, postgres }));
    assert_eq!(tally.get("failovers"), 1);
    assert!(tally.get("writes tried on a deposed database") > 0);
    assert!(tally.get("requests to copies") > 0);
}

#[test]
fn they_hold_when_the_stand_in_moves_and_its_old_stores_live_on() {
    check(false, PromoteOverAlive);
}

#[test]
fn they_hold_when_a_standby_is_promoted_and_the_primary_is_cut_off_with_a_node() {
    check(true, PromoteOverCutOff);
}

#[test]
fn they_hold_under_patroni() {
    let schedule = FaultSchedule::Listed(vec![PatroniCrash, PatroniSwitchover]);
    let tally = RunStatistics::of(&super::run(RunPlan { seed: 7, schedule, postgres: true }));
    assert_eq!(tally.get("failovers"), 2);
}

#[test]
fn they_hold_when_patronis_primary_is_cut_off() {
    let schedule = FaultSchedule::Listed(vec![PatroniCutOff]);
    let tally = RunStatistics::of(&super::run(RunPlan { seed: 7, schedule, postgres: true }));
    assert_eq!(tally.get("failovers"), 1);
}

#[test]
fn a_node_may_answer_from_the_successor_once_it_may_have_been_promoted_and_no_sooner() {
    let promoted = RECORD.restores[0].at;
    let noticed = RECORD.recoveries.last().unwrap().until;
    let mut record = RECORD.clone();
    record.restores[0].at = noticed;
    record.restores[0].promoted_after = Some(promoted);
    expect_of(&blameless(record), Promise::Fresh, "in history 0", |record| {
        record.restores[0].promoted_after = Some(noticed)
    });
}

#[test]
fn a_node_may_lack_what_only_the_successor_shows_until_that_has_committed_and_no_longer() {
    let record = blameless(scripted::with_failover_during_a_commit());
    let mut later = record.answers().filter(|(read, _)| record.restores[0].at < read.span.from);
    let (_, answer) = later.find(|(read, _)| is_fresh(read)).unwrap();
    expect_of(&record, Promise::Fresh, "in history 1", |record| {
        last(record, is_fresh).reply = Ok(answer.clone())
    });
    expect_of(&record, Promise::Fresh, "in history 0", |record| {
        let at = record.restores[0].at;
        let waiting = record.transactions.iter_mut().rfind(|it| it.end.until < at).unwrap();
        waiting.outcome = TransactionOutcome::Acknowledged;
    });
}

/// The deposed database's last commit, which it made just before its successor's first.
fn lost_commit(record: &mut RunHistory) -> &mut Transaction {
    record.transactions.iter_mut().rfind(|it| RECORD.deposed.contains_key(&it.stamp)).unwrap()
}

#[test]
fn a_fresh_answer_from_the_deposed_database() {
    let lost = lost_commit(&mut RECORD.clone()).stamp;
    let shows_it = |answer: &ReadAnswer| answer.lanes.values().any(|it| it.head == lost);
    let (_, answer) = RECORD.answers().find(|(read, it)| is_fresh(read) && shows_it(it)).unwrap();
    expect_of(&RECORD, Promise::Durable, "in history 1", |record| {
        last(record, is_fresh).reply = Ok(answer.clone())
    });
}

#[test]
fn a_commit_by_the_deposed_database_after_its_successors() {
    let late = RECORD.transactions.last().unwrap().end;
    expect_of(&RECORD, Promise::OneDatabase, "deposed", |record| {
        let commit = lost_commit(record);
        commit.began = late.from;
        commit.end = late;
    });
    expect_of(&RECORD, Promise::OneDatabase, "deposed", |record| lost_commit(record).end = late);
}

#[test]
fn a_failover_that_reports_too_few_lost_commits() {
    expect_of(&RECORD, Promise::Durable, "were reported", |record| {
        record.reported_losses.insert(0, 1);
    });
}

#[test]
fn a_failover_that_loses_a_commit_which_the_successor_had() {
    expect_of(&RECORD, Promise::Durable, "in history 1", |record| {
        let at = record.restores[0].at;
        record.restores[0].backup = Some(TimeSpan { from: at, until: at });
    });
}

#[test]
fn a_copy_that_builds_an_index() {
    expect_of(&RECORD, Promise::OneDatabase, "a copy has done", |record| {
        let statement = "SELECT snapdex.rebuild_index('items')".into();
        let request = CopyRequest { at: 1, statement, is_allowed: false, has_succeeded: true };
        record.copy_requests.push(request);
    });
}
