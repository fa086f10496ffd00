//! What a rebuild may do to a search: give it the new mapping, or take the index away from it.
//!
//! The two mappings differ in whether they have `note`, so every hit tells which of them answered.

use std::collections::HashMap;

use super::{CheckResult, Promise};
use crate::promises::history::{
    HitsPage, Micros, ReadChannel, RecordedRead, RequestError, RunHistory, Takeover, TimeSpan,
};

/// A pin whose index is gone ends after this long without use.
const ORPHANED_PIN_TIMEOUT: Micros = 30_000_000;

/// Checks that each snapshot is answered with one mapping, and that the index had it then.
pub fn check(record: &RunHistory, verdict: &mut CheckResult) {
    let mut seen = HashMap::new();
    for read in &record.reads {
        for page in pages(read).filter(|page| !page.hits.is_empty()) {
            let maps_note = page.notes > 0;
            let mapping = if maps_note { "with `note`" } else { "without `note`" };
            if maps_note && page.notes != page.hits.len() {
                verdict.broken_by(Promise::Exact, read, "its hits have different mappings");
            }
            if !may_have_had(record, read.snapshot.taken, maps_note) {
                let what = format!("the index did not have the mapping {mapping} then");
                verdict.broken_by(Promise::Exact, read, what);
            }
            if *seen.entry(read.snapshot.number).or_insert(maps_note) != maps_note {
                let what = format!("its snapshot had not been answered {mapping} before");
                verdict.broken_by(Promise::Stable, read, what);
            }
        }
    }
}

/// Whether a rebuild or a restore explains why `read` got `refusal`.
pub fn excuses(record: &RunHistory, read: &RecordedRead, refusal: &RequestError) -> bool {
    let taken = read.snapshot.taken.from;
    let answered = read.span.until;
    let meets = |span: &TimeSpan| span.from < answered && taken < span.until;
    let leaves_it_behind = |takeover: &Takeover| {
        let is_older = taken < takeover.built;
        let is_bound = takeover.changes_mapping && is_bound_to_a_mapping(record, read);
        meets(&takeover.commit) && !is_fresh_by_http(read) && (is_older || is_bound)
    };
    let has_lost_index =
        record.rebuilds.iter().any(meets) || record.takeovers.iter().any(leaves_it_behind);
    if !refusal.is_no_index() {
        let is_closed = refusal.is_not_found() && !is_fresh_by_http(read);
        let is_deposed = record.deposed.contains_key(&read.snapshot.number);
        let is_orphan = record.is_pinned(read) && has_lost_index;
        return is_closed
            && (is_deposed
                || record.recoveries.iter().any(meets)
                || (is_orphan && idle_time(record, read) >= ORPHANED_PIN_TIMEOUT));
    }
    // A plain `SELECT` needs no index.
    read.via != ReadChannel::Select && has_lost_index
}

/// The longest that the pin of `read` can have gone without use before it.
fn idle_time(record: &RunHistory, read: &RecordedRead) -> Micros {
    let is_use = |other: &&RecordedRead| {
        other.token == read.token
            && other.span.until < read.span.until
            && other.reply.as_ref().err().is_none_or(RequestError::is_no_index)
    };
    let last_use = record.reads.iter().filter(is_use).map(|other| other.span.from).max();
    read.span.until - last_use.unwrap_or(read.snapshot.taken.from)
}

/// A node takes another snapshot for such a search if it has to.
fn is_fresh_by_http(read: &RecordedRead) -> bool {
    matches!(read.via, ReadChannel::Http(_)) && read.token.is_none()
}

/// Whether another search may have been answered by the old index at the snapshot of `read`.
fn is_bound_to_a_mapping(record: &RunHistory, read: &RecordedRead) -> bool {
    let is_held = read.token.is_some() || read.snapshot.taken.from < read.span.from;
    let has_company = read.extra_search.is_some() || read.report.is_some();
    let transaction = |read: &RecordedRead| read.snapshot.own.map(|(stamp, _)| stamp);
    let has_asked_before = |stamp| {
        let is_earlier = |other: &RecordedRead| {
            other.via == ReadChannel::Search
                && transaction(other) == Some(stamp)
                && other.span.until <= read.span.from
        };
        record.tokens.values().any(|token| token.maker == Some(stamp))
            || record.answers().any(|(other, _)| is_earlier(other))
    };
    is_held || has_company || transaction(read).is_some_and(has_asked_before)
}

fn pages(read: &RecordedRead) -> impl Iterator<Item = &HitsPage> {
    let own = read.reply.iter().filter_map(|answer| answer.page.as_ref());
    let of_extra_search = read.extra_search.iter().flat_map(|(_, reply)| reply);
    let of_report = read.report.iter().flat_map(|(_, reply)| reply).map(|answer| &answer.page);
    own.chain(of_extra_search).chain(of_report)
}

/// Whether the index may have had that mapping at some moment of `span`.
fn may_have_had(record: &RunHistory, span: TimeSpan, maps_note: bool) -> bool {
    let (earlier, later) =
        record.mappings.split_at(record.mappings.partition_point(|it| it.0.until < span.from));
    let mut meanwhile = later.iter().take_while(|(change, _)| change.from <= span.until);
    earlier.last().is_some_and(|it| it.1) == maps_note || meanwhile.any(|it| it.1 == maps_note)
}
