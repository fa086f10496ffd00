//! Shows that the checker can fail. Each test takes a scripted history that keeps every promise, falsifies
//! it, and expects the checker to report the right violation.

use std::sync::LazyLock;

use snapdex_tests::promises::history::*;
use snapdex_tests::promises::table::Row;
use snapdex_tests::promises::{Promise, judge, scripted};

static RECORD: LazyLock<RunHistory> = LazyLock::new(|| blameless(scripted::plain()));

/// Makes sure that every violation which a test finds is due to its falsification.
pub fn blameless(record: RunHistory) -> RunHistory {
    let found = judge(&record);
    assert!(found.is_empty(), "{:#?}", &found[..found.len().min(5)]);
    record
}

#[track_caller]
fn expect(promise: Promise, words: &str, doctor: impl FnOnce(&mut RunHistory)) {
    expect_of(&RECORD, promise, words, doctor);
}

#[track_caller]
pub fn expect_of(
    record: &RunHistory,
    promise: Promise,
    words: &str,
    doctor: impl FnOnce(&mut RunHistory),
) {
    let mut record = record.clone();
    doctor(&mut record);
    let found = judge(&record);
    let told = found.iter().any(|it| it.promise == promise && it.evidence.contains(words));
    assert!(told, "expected {promise:?} with {words:?}, not {:#?}", &found[..found.len().min(5)]);
}

pub fn is_fresh(read: &RecordedRead) -> bool {
    matches!(read.via, ReadChannel::Http(_)) && read.token.is_none()
}

/// The last read of a kind that was answered.
pub fn last(record: &mut RunHistory, kind: impl Fn(&RecordedRead) -> bool) -> &mut RecordedRead {
    record.reads.iter_mut().rfind(|read| read.reply.is_ok() && kind(read)).unwrap()
}

pub fn no_index_by_http() -> RequestError {
    RequestError::Http(404, "index_not_found_exception: no such index [items]".into())
}

fn answer(read: &mut RecordedRead) -> &mut ReadAnswer {
    read.reply.as_mut().unwrap()
}

fn last_page(record: &mut RunHistory) -> &mut HitsPage {
    answer(last(record, is_fresh)).page.as_mut().unwrap()
}

/// A fresh answer from early in the run.
fn early() -> ReadAnswer {
    RECORD.answers().find(|(read, _)| is_fresh(read)).unwrap().1.clone()
}

fn pinned(read: &RecordedRead) -> bool {
    read.token.is_some_and(|token| RECORD.tokens[&token].maker.is_none())
}

/// An acknowledged commit that a fresh search shows in a head.
fn seen_commit(record: &mut RunHistory) -> &mut Transaction {
    let fresh = || RECORD.answers().filter(|(read, _)| is_fresh(read));
    let seen = |stamp| fresh().any(|(_, it)| it.lanes.values().any(|sums| sums.head == stamp));
    let mut all = record.transactions.iter_mut();
    all.find(|it| it.outcome == TransactionOutcome::Acknowledged && seen(it.stamp)).unwrap()
}

/// A transaction that locked a lane and was rolled back.
fn abort(record: &mut RunHistory) -> &mut Transaction {
    let mut all = record.transactions.iter_mut();
    all.find(|it| it.outcome == TransactionOutcome::Aborted && !it.parents.is_empty()).unwrap()
}

fn show_abort_as(outcome: TransactionOutcome, record: &mut RunHistory) {
    let aborted = abort(record);
    aborted.outcome = outcome;
    let lane = *aborted.parents.keys().next().unwrap();
    let stamp = aborted.stamp;
    answer(last(record, is_fresh)).lanes.get_mut(&lane).unwrap().head = stamp;
}

#[test]
fn a_wrong_count_or_sum() {
    let doctors: [fn(&mut PartitionChecksum); 3] =
        [|it| it.rows += 1, |it| it.ids += 1, |it| it.amounts += 1];
    for doctor in doctors {
        expect(Promise::Exact, "lane 2 has", |record| {
            doctor(answer(last(record, is_fresh)).lanes.get_mut(&2).unwrap())
        });
    }
}

#[test]
fn a_partial_answer() {
    expect(Promise::Exact, "the lanes", |it| _ = answer(last(it, is_fresh)).lanes.remove(&3));
}

#[test]
fn a_wrong_total_hit_facet_or_score() {
    expect(Promise::Exact, "the total", |it| last_page(it).total += 1);
    expect(Promise::Exact, "the hits", |it| _ = last_page(it).hits.pop());
    expect(Promise::Exact, "the zones", |it| last_page(it).zones[0].1 += 1);
    expect(Promise::Exact, "the zones", |it| last_page(it).other_zones += 1);
    expect(Promise::Exact, "scores", |it| last_page(it).hits[0].1 += 1e-4);
}

#[test]
fn a_statement_that_touches_the_wrong_number_of_rows() {
    expect(Promise::Exact, "should touch", |record| {
        for step in record.transactions.iter_mut().flat_map(|it| &mut it.steps) {
            if let TransactionStep::Edit(_, touched) = step {
                return *touched += 1;
            }
        }
    });
}

#[test]
fn own_writes_that_are_missing() {
    expect(Promise::OwnWrites, "", |it| {
        *answer(last(it, |it| it.snapshot.own.is_some())) = early()
    });
}

#[test]
fn a_rollback_to_a_savepoint_that_undoes_nothing() {
    expect(Promise::OwnWrites, "", |record| {
        let steps = record.transactions.iter_mut().flat_map(|it| &mut it.steps);
        steps
            .filter(|step| matches!(step, TransactionStep::RollBack))
            .for_each(|it| *it = TransactionStep::Savepoint);
    });
}

#[test]
fn an_acknowledged_commit_that_is_lost() {
    expect(Promise::Durable, "Acknowledged", |it| {
        abort(it).outcome = TransactionOutcome::Acknowledged
    });
}

#[test]
fn a_row_that_is_lost() {
    expect(Promise::Durable, "does not end with", |record| _ = record.last_rows.remove(1));
}

#[test]
fn a_commit_acknowledged_by_a_node_that_missed_one_of_its_lane() {
    expect(Promise::Majority, "", |record| {
        let missed = seen_commit(record).clone();
        let mut all = record.transactions.iter();
        let next = all.find(|it| {
            it.outcome == TransactionOutcome::Acknowledged
                && it.began > missed.end.until
                && it.parents.keys().any(|lane| missed.parents.contains_key(lane))
        });
        let Transaction { began, end, .. } = *next.unwrap();
        record.outages.push(TimeSpan { from: began - 1, until: end.until + 1 });
        record.lags.insert(began - 1, TimeSpan { from: missed.began, until: missed.end.until });
    });
}

#[test]
fn a_commit_to_a_lane_that_a_lagging_node_has_not_missed_is_allowed() {
    let mut record = RECORD.clone();
    let missed = seen_commit(&mut record).clone();
    let next = record.transactions.iter().find(|it| {
        it.outcome == TransactionOutcome::Acknowledged
            && it.began > missed.end.until
            && it.parents.keys().all(|lane| !missed.parents.contains_key(lane))
    });
    let Transaction { began, end, .. } = *next.unwrap();
    record.outages.push(TimeSpan { from: began - 1, until: end.until + 1 });
    record.lags.insert(began - 1, TimeSpan { from: missed.began, until: missed.end.until });
    expect_of(&blameless(record), Promise::Majority, "", |record| record.lags.clear());
}

#[test]
fn a_commit_acknowledged_without_a_majority() {
    expect(Promise::Majority, "", |record| {
        let Transaction { began, end, .. } = *seen_commit(record);
        record.outages.push(TimeSpan { from: began - 1, until: end.until + 1 });
    });
}

#[test]
fn an_abort_or_a_dead_client_that_is_in_the_database() {
    for outcome in [TransactionOutcome::Aborted, TransactionOutcome::Died] {
        expect(Promise::Invisible, "is in", |record| seen_commit(record).outcome = outcome);
    }
}

#[test]
fn an_abort_or_a_dead_client_that_only_a_search_shows() {
    for outcome in [TransactionOutcome::Aborted, TransactionOutcome::Died] {
        expect(Promise::Invisible, "not among the commits", |it| show_abort_as(outcome, it));
    }
}

#[test]
fn a_write_that_is_seen_before_its_commit() {
    expect(Promise::Invisible, "was open until", |it| seen_commit(it).end.from = Micros::MAX);
}

#[test]
fn an_unknown_commit_that_comes_and_goes() {
    expect(Promise::OneOutcome, "", |record| show_abort_as(TransactionOutcome::Unknown, record));
}

#[test]
fn half_of_a_transaction() {
    expect(Promise::Atomic, "needs at least", |record| {
        answer(last(record, is_fresh)).lanes.insert(0, early().lanes[&0]);
    });
}

#[test]
fn two_snapshots_that_each_have_a_commit_which_the_other_lacks() {
    expect(Promise::OneOrder, "", |record| {
        answer(last(record, is_fresh)).lanes.insert(8, early().lanes[&8]);
    });
}

#[test]
fn a_stale_answer() {
    expect(Promise::Fresh, "", |record| *answer(last(record, is_fresh)) = early());
}

#[test]
fn an_answer_that_is_older_than_an_earlier_answer() {
    expect(Promise::Fresh, "", |record| {
        let acknowledged = |it: &&mut Transaction| it.outcome == TransactionOutcome::Acknowledged;
        let commits = record.transactions.iter_mut().filter(acknowledged);
        commits.for_each(|commit| commit.outcome = TransactionOutcome::Unknown);
        *answer(last(record, is_fresh)) = early();
    });
}

#[test]
fn a_pin_whose_answer_changes() {
    expect(Promise::Stable, "", |record| {
        let newest = last(record, is_fresh).clone();
        let read = last(record, pinned);
        let again = RecordedRead { reply: Ok(early()), ..read.clone() };
        read.reply = newest.reply;
        read.snapshot.taken.until = newest.span.until;
        record.reads.push(again);
    });
}

#[test]
fn a_pin_that_loses_a_row_to_cleanup() {
    expect(Promise::Exact, "lane 7 has", |record| {
        answer(last(record, pinned)).lanes.get_mut(&7).unwrap().rows -= 1;
    });
}

#[test]
fn a_closed_token_that_is_answered() {
    expect(Promise::Tokens, "was answered", |record| {
        let read = last(record, |read| read.token.is_some()).clone();
        record.tokens.get_mut(&read.token.unwrap()).unwrap().closed_from = Some(read.span.from - 1);
    });
}

#[test]
fn an_open_pin_that_is_refused() {
    expect(Promise::Tokens, "404", |it| {
        last(it, pinned).reply = Err(RequestError::Http(404, "".into()))
    });
}

#[test]
fn a_token_that_is_refused_before_its_transaction_commits() {
    expect(Promise::Tokens, "404", |record| {
        let maker = seen_commit(record).stamp;
        let read = last(record, |read| read.token.is_some());
        read.reply = Err(RequestError::Http(404, String::new()));
        let life =
            TokenLifetime { maker: Some(maker), open_until: read.span.until, closed_from: None };
        let token = read.token.unwrap();
        record.tokens.insert(token, life);
    });
}

#[test]
fn a_token_that_is_refused_before_its_session_rolls_back_and_goes_on() {
    expect(Promise::Tokens, "404", |record| {
        let later = seen_commit(record).clone();
        let stamp = TransactionNumber::MAX;
        let outcome = TransactionOutcome::Aborted;
        record.transactions.push(Transaction { stamp, outcome, began: 0, ..later });
        let read = last(record, |read| read.token.is_some());
        read.reply = Err(RequestError::Http(404, String::new()));
        let life =
            TokenLifetime { maker: Some(stamp), open_until: read.span.until, closed_from: None };
        let token = read.token.unwrap();
        record.tokens.insert(token, life);
    });
}

#[test]
fn a_token_that_is_refused_and_later_answered() {
    expect(Promise::Tokens, "404", |record| {
        let answered = last(record, |it| it.token.is_some() && it.snapshot.own.is_some()).clone();
        let maker = answered.snapshot.own.unwrap().0;
        let maker = record.transactions.iter_mut().find(|it| it.stamp == maker).unwrap();
        (maker.outcome, maker.session) = (TransactionOutcome::Died, u64::MAX);
        let span = TimeSpan { from: 0, until: 1 };
        record.reads.push(RecordedRead {
            span,
            reply: Err(RequestError::Http(404, String::new())),
            ..answered
        });
    });
}

#[test]
fn an_error_that_is_not_documented() {
    let refusals = [404, 500].map(|status| RequestError::Http(status, String::new()));
    for refusal in refusals.into_iter().chain([RequestError::Malformed(String::new())]) {
        expect(Promise::Errors, "", |record| last(record, is_fresh).reply = Err(refusal));
    }
    for (request, code) in [(RequestKind::Commit, "XX000"), (RequestKind::Statement, "08007")] {
        let error = (0, request, RequestError::Sql(code.into(), String::new()));
        expect(Promise::Errors, code, |record| record.errors.push(error));
    }
}

#[test]
fn a_cluster_that_does_not_come_back() {
    expect(Promise::Recovers, "green", |record| {
        record.last_rows.clear();
        record.failures.push("gave up waiting for green health".into());
    });
}

#[test]
fn a_run_in_which_too_little_happened() {
    expect(Promise::Enough, "pinned answers", |record| record.reads.retain(|read| !pinned(read)));
}

#[test]
fn a_ranked_answer_with_a_wrong_order_score_or_count() {
    fn ranked(record: &mut RunHistory) -> &mut ReadAnswer {
        answer(last(record, |read| read.question == ReadQuery::Ranked && read.lane == 7))
    }
    fn hits(record: &mut RunHistory) -> &mut [(Row, f64)] {
        &mut ranked(record).page.as_mut().unwrap().hits
    }
    expect(Promise::Exact, "the hits", |it| hits(it).swap(0, 1));
    expect(Promise::Exact, "scores", |it| hits(it)[0].1 += 1e-4);
    expect(Promise::Exact, "lane 7 has", |record| {
        ranked(record).lanes.get_mut(&7).unwrap().rows += 1
    });
}

#[test]
fn a_report_that_is_wrong_in_any_part() {
    fn report(record: &mut RunHistory) -> &mut RandomSearchAnswer {
        let answered = record.reads.iter_mut().filter(|read| read.reply.is_ok());
        let mut answers = answered.filter_map(|read| read.report.as_mut()?.1.as_mut().ok());
        answers
            .find(|it| it.page.hits.len() > 1 && it.aggregations.contains("doc_count\":"))
            .unwrap()
    }
    expect(Promise::Exact, "the total", |it| report(it).page.total += 1);
    expect(Promise::Exact, "the hits", |it| report(it).page.hits.swap(0, 1));
    expect(Promise::Exact, "the aggregations", |record| {
        let text = &mut report(record).aggregations;
        *text = text.replacen("doc_count\":", "doc_count\":1", 1);
    });
}

#[test]
fn a_large_run_that_never_reached_the_cache() {
    expect(Promise::Enough, "cache hits", |record| record.cache_hits = 0);
}

#[test]
fn an_index_that_is_missing_while_another_takes_over() {
    expect(Promise::Errors, "404", |record| {
        record.takeovers.push(Takeover::within(TimeSpan { from: 0, until: Micros::MAX }));
        last(record, is_fresh).reply = Err(no_index_by_http());
    });
}

#[test]
fn a_disk_that_is_called_full_while_there_is_room() {
    expect(Promise::Errors, "53100", |record| {
        record.shortages.push(TimeSpan { from: 0, until: 5 });
        record.errors.push((
            9,
            RequestKind::Commit,
            RequestError::Sql("53100".into(), String::new()),
        ));
    });
}
