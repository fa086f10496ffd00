//! The promises across rebuilds that change the mapping, and the proof that the checks of rebuilds can fail.

use std::sync::LazyLock;

use snapdex_tests::promises::Fault::*;
use snapdex_tests::promises::history::*;
use snapdex_tests::promises::{FaultSchedule, Promise, RunPlan, scripted};

use crate::falsified_histories::{blameless, expect_of, is_fresh, last, no_index_by_http};

const ALWAYS: TimeSpan = TimeSpan { from: 0, until: Micros::MAX };

static RECORD: LazyLock<RunHistory> = LazyLock::new(|| blameless(scripted::with_remap()));

fn check(seed: u64, postgres: bool) {
    let schedule = FaultSchedule::Listed(vec![Remap, Reshard, Remap]);
    let record = super::run(RunPlan { seed, schedule, postgres });
    let mut pages = record.answers().filter_map(|(_, answer)| answer.page.as_ref());
    assert!(pages.any(|page| page.notes > 0), "no answer had the other mapping");
}

#[test]
fn they_hold_with_the_stand_in() {
    check(9, false);
}

#[test]
fn they_hold_with_postgres() {
    check(15, true);
}

fn refusal(sqlstate: &str) -> RequestError {
    RequestError::Sql(sqlstate.into(), String::new())
}

fn is_pinned(read: &RecordedRead) -> bool {
    RECORD.is_pinned(read) && read.via != ReadChannel::Select
}

fn is_lone_statement(read: &RecordedRead) -> bool {
    read.via == ReadChannel::Search && read.snapshot.taken.from == read.span.from
}

/// Gives the answer of `read` one mapping or the other, and leaves no search beside it.
fn set_mapping(read: &mut RecordedRead, maps_note: bool) {
    let page = read.reply.as_mut().unwrap().page.as_mut().unwrap();
    page.notes = if maps_note { page.hits.len() } else { 0 };
    read.extra_search = None;
    read.report = None;
}

/// The history, but for a rebuild that overtakes the last read of a kind, which then finds no index. The
/// new index was built just before the read's snapshot was taken.
fn overtaken(kind: impl Fn(&RecordedRead) -> bool, changes_mapping: bool) -> RunHistory {
    let mut record = RECORD.clone();
    let read = last(&mut record, kind);
    let is_http = matches!(read.via, ReadChannel::Http(_));
    read.reply = Err(if is_http { no_index_by_http() } else { refusal("42P01") });
    read.extra_search = None;
    read.report = None;
    let built = read.snapshot.taken.from - 1;
    let commit = TimeSpan { from: read.span.until - 2, until: read.span.until - 1 };
    record.takeovers.push(Takeover { built, commit, changes_mapping });
    record
}

fn takeover(record: &mut RunHistory) -> &mut Takeover {
    record.takeovers.last_mut().unwrap()
}

#[test]
fn an_answer_with_a_mapping_that_has_gone_or_has_not_come() {
    expect_of(&RECORD, Promise::Exact, "without `note` then", |record| {
        set_mapping(last(record, is_fresh), false)
    });
    expect_of(&RECORD, Promise::Exact, "with `note` then", |record| {
        let change = record.mappings[0].0;
        set_mapping(last(record, |it| is_fresh(it) && it.span.until < change.from), true)
    });
}

#[test]
fn an_answer_from_both_indexes() {
    expect_of(&RECORD, Promise::Exact, "different mappings", |record| {
        let read = last(record, |it| is_fresh(it) && it.lane == 7);
        read.reply.as_mut().unwrap().page.as_mut().unwrap().notes = 1;
    });
}

#[test]
fn a_pin_from_during_a_takeover_that_is_answered_with_each_mapping() {
    let mut record = RECORD.clone();
    record.mappings[0].0 = ALWAYS;
    expect_of(&blameless(record), Promise::Stable, "`note` before", |record| {
        set_mapping(last(record, is_pinned), false)
    });
}

#[test]
fn a_snapshot_that_loses_the_index_although_it_is_not_older_than_the_rebuild() {
    let mut record = overtaken(is_pinned, false);
    takeover(&mut record).built += 2;
    expect_of(&blameless(record), Promise::Tokens, "404", |it| takeover(it).built -= 2);
}

#[test]
fn a_snapshot_that_loses_the_index_before_the_rebuild_commits() {
    expect_of(&blameless(overtaken(is_pinned, true)), Promise::Tokens, "404", |record| {
        takeover(record).commit = TimeSpan { from: Micros::MAX, until: Micros::MAX }
    });
}

#[test]
fn a_transaction_that_loses_the_index_although_the_mapping_is_the_same() {
    let is_held = |it: &RecordedRead| it.via == ReadChannel::Search && !is_lone_statement(it);
    expect_of(&blameless(overtaken(is_held, true)), Promise::Errors, "42P01", |record| {
        takeover(record).changes_mapping = false
    });
}

#[test]
fn a_lone_statement_that_fails_when_a_new_mapping_overtakes_it() {
    expect_of(&overtaken(is_lone_statement, true), Promise::Errors, "42P01", |_| ());
}

#[test]
fn a_pin_that_is_closed_by_a_rebuild() {
    expect_of(&RECORD, Promise::Tokens, "search_context_missing", |record| {
        record.rebuilds.push(ALWAYS);
        record.takeovers.push(Takeover::within(ALWAYS));
        let why = "search_context_missing_exception".into();
        last(record, is_pinned).reply = Err(RequestError::Http(404, why));
    });
}

#[test]
fn a_plain_select_or_a_release_that_fails_for_a_rebuild() {
    let mut record = RECORD.clone();
    record.rebuilds.push(ALWAYS);
    record.takeovers.push(Takeover::within(ALWAYS));
    for code in ["42P01", "72000"] {
        expect_of(&record, Promise::Tokens, code, |record| {
            last(record, |it| it.via == ReadChannel::Select).reply = Err(refusal(code))
        });
    }
    expect_of(&record, Promise::Errors, "Pin got", |record| {
        record.errors.push((9, RequestKind::Pin, no_index_by_http()))
    });
}
