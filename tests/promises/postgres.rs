//! The promises with PostgreSQL as the database, and the proof that its own checks can fail.

use std::sync::LazyLock;

use snapdex_tests::promises::Fault::{self, *};
use snapdex_tests::promises::extra_search::{ExtraSearchAtSnapshot, HitOrder, TextMatchMode};
use snapdex_tests::promises::history::*;
use snapdex_tests::promises::{FaultSchedule, Promise, RunPlan, RunStatistics, scripted};

use crate::falsified_histories::{blameless, expect_of, is_fresh, last};

static RECORD: LazyLock<RunHistory> = LazyLock::new(|| blameless(scripted::with_postgres()));

fn check(seed: u64, faults: &[Fault]) -> RunHistory {
    super::run(RunPlan { seed, schedule: FaultSchedule::Listed(faults.to_vec()), postgres: true })
}

#[test]
fn they_hold_when_the_relay_is_stopped() {
    assert!(check(30_006, &[StopRelay, KillOne]).extra_searches_due > 0);
}

#[test]
fn they_hold_beside_a_connector_through_crashes_and_a_promotion() {
    let schedule = FaultSchedule::Managed(std::time::Duration::ZERO);
    assert!(super::run(RunPlan { seed: 30_003, schedule, postgres: true }).has_connector());
}

#[test]
fn they_hold_when_connectors_and_servers_take_over_from_each_other() {
    let record = check(30_003, &[LargeOpenTransaction, SwapWithAlive, LoseSlot]);
    assert_eq!(RunStatistics::of(&record).get("failovers"), 1);
}

#[test]
fn they_hold_when_backends_the_relay_and_the_postmaster_are_killed() {
    let faults = [KillCommitter, KillRelay, StopBackends, KillLeader, KillBackend, DatabasePower];
    assert!(RunStatistics::of(&check(30_003, &faults)).get("backends struck within a commit") > 0);
}

#[test]
fn they_hold_when_transactions_are_in_doubt_and_the_relay_is_replaced() {
    let record = check(30_007, &[InDoubt, Fence, PauseRelay, NoShardMajority, LoseFeed]);
    assert!(RunStatistics::of(&record).get("prepared commits across a restart") > 0);
}

#[test]
fn they_hold_and_commits_resume_while_nodes_are_cut_off_slow_or_down() {
    check(100_003, &[PartialCut, SlowMember, RestartWhileDown, TwoLostDisks]);
}

#[track_caller]
fn expect(promise: Promise, words: &str, doctor: impl FnOnce(&mut RunHistory)) {
    expect_of(&RECORD, promise, words, doctor);
}

fn postgres(record: &mut RunHistory) -> &mut PostgresEvents {
    record.postgres.as_mut().unwrap()
}

fn refusal(sqlstate: &str) -> RequestError {
    RequestError::Sql(sqlstate.into(), String::new())
}

/// A transaction that was prepared, and then ended so.
fn prepared(record: &mut RunHistory, outcome: TransactionOutcome) -> &mut Transaction {
    let stamps = &RECORD.postgres.as_ref().unwrap().prepared;
    let mut all = record.transactions.iter_mut();
    all.find(|it| it.outcome == outcome && stamps.contains_key(&it.stamp)).unwrap()
}

#[test]
fn a_pin_that_outlives_the_relay() {
    expect(Promise::Tokens, "outlived", |record| {
        let read =
            last(record, |it| RECORD.is_pinned(it) && it.snapshot.taken.until + 3 < it.span.from);
        let began = read.snapshot.taken.until + 1;
        postgres(record).restarts.push(RelayRestart { began, gone: began + 1, back: began + 1 });
    });
}

#[test]
fn a_snapshot_that_is_refused_although_no_restart_reached_it() {
    expect(Promise::Tokens, "404", |record| {
        last(record, |it| RECORD.is_pinned(it)).reply = Err(RequestError::Http(404, String::new()));
        postgres(record).restarts.iter_mut().for_each(|it| it.gone = 0);
    });
    expect(Promise::Errors, "72000", |record| {
        let read = last(record, |it| it.via == ReadChannel::Search);
        read.reply = Err(refusal("72000"));
        let taken = read.snapshot.taken.from;
        postgres(record).restarts.iter_mut().for_each(|it| it.back = it.back.min(taken));
    });
}

#[test]
fn a_fresh_search_that_a_restart_does_not_excuse() {
    expect(Promise::Errors, "404", |record| {
        postgres(record).restarts.push(RelayRestart {
            began: 0,
            gone: Micros::MAX,
            back: Micros::MAX,
        });
        last(record, is_fresh).reply = Err(RequestError::Http(404, String::new()));
    });
}

#[test]
fn a_disk_that_is_blamed_while_it_is_sound() {
    expect(Promise::Errors, "58030", |record| {
        postgres(record).bad_disks.push(TimeSpan { from: 0, until: 5 });
        record.errors.push((9, RequestKind::Commit, refusal("58030")));
    });
}

#[test]
fn a_commit_that_is_seen_while_it_waits_for_a_standby() {
    expect(Promise::Invisible, "waited for a standby", |record| {
        postgres(record).stalls.values_mut().for_each(|stall| stall.until = Micros::MAX);
    });
}

#[test]
fn a_failure_at_commit_that_a_search_shows() {
    expect(Promise::Invisible, "not among the commits", |record| {
        let failed = &RECORD.postgres.as_ref().unwrap().failed_late;
        let failed = RECORD.transactions.iter().find(|it| failed.contains(&it.stamp)).unwrap();
        let answer = last(record, is_fresh).reply.as_mut().unwrap();
        answer.lanes.get_mut(failed.parents.keys().next().unwrap()).unwrap().head = failed.stamp;
    });
}

#[test]
fn a_prepared_transaction_that_does_not_do_as_it_is_told() {
    use TransactionOutcome::*;
    expect(Promise::Durable, "Acknowledged", |it| prepared(it, Aborted).outcome = Acknowledged);
    expect(Promise::Invisible, "is in", |it| prepared(it, Acknowledged).outcome = Aborted);
}

#[test]
fn a_transaction_that_is_prepared_without_a_majority() {
    expect(Promise::Majority, "was prepared", |record| {
        let Transaction { began, end, .. } = *prepared(record, TransactionOutcome::Aborted);
        record.outages.push(TimeSpan { from: began - 1, until: end.from + 1 });
    });
}

#[test]
fn a_relay_that_ends_unasked() {
    expect(Promise::Recovers, "unasked", |record| {
        postgres(record).relays.push((Micros::MAX, 0));
    });
}

#[test]
fn a_run_in_which_too_little_happened() {
    expect(Promise::Enough, "serialisation", |it| postgres(it).failed_late.clear());
    expect(Promise::Enough, "prepared", |it| postgres(it).prepared.clear());
    expect(Promise::Enough, "synchronous_commit", |it| postgres(it).unsynced.clear());
    expect(Promise::Enough, "pass over", |it| postgres(it).stalls.clear());
    expect(Promise::Enough, "vacuum", |it| postgres(it).vacuums.clear());
    expect(Promise::Enough, "asides", |it| {
        it.reads.iter_mut().for_each(|read| read.extra_search = None)
    });
}

#[test]
fn an_extra_search_with_a_wrong_total_order_score_facet_or_error() {
    fn reply(
        record: &mut RunHistory,
        kind: fn(&ExtraSearchAtSnapshot) -> bool,
    ) -> &mut Result<HitsPage, RequestError> {
        let fits = |read: &RecordedRead| matches!(&read.extra_search, Some((it, Ok(page))) if kind(it) && page.hits.len() > 1);
        &mut last(record, fits).extra_search.as_mut().unwrap().1
    }
    fn page(record: &mut RunHistory, kind: fn(&ExtraSearchAtSnapshot) -> bool) -> &mut HitsPage {
        reply(record, kind).as_mut().unwrap()
    }
    let phrase = |it: &ExtraSearchAtSnapshot| {
        it.text().0 == TextMatchMode::Phrase && it.order == HitOrder::Score
    };
    expect(Promise::Exact, "the total", |it| page(it, |it| it.cheap).total += 1);
    expect(Promise::Exact, "the hits", |it| {
        page(it, |it| it.order == HitOrder::Zone).hits.swap(0, 1)
    });
    expect(Promise::Exact, "scores", |it| page(it, phrase).hits[0].1 += 1e-4);
    expect(Promise::Exact, "the zones", |it| page(it, |it| it.facet).other_zones += 1);
    expect(Promise::Errors, "XX000", |it| *reply(it, |_| true) = Err(refusal("XX000")));
}
