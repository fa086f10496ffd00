//! Checks the promises that apply only to PostgreSQL, and allows the few extra errors that it may return.
//!
//! When the relay exits, all tokens close, and the next relay refuses older snapshots. So an error is
//! allowed for a snapshot that a relay restart may have affected. A wrong answer is never allowed.

use super::{CheckResult, Promise};
use crate::promises::history::{
    Micros, PostgresEvents, ReadChannel, RecordedRead, RelayRestart, RequestError, RunHistory,
};

pub fn check(record: &RunHistory, postgres: &PostgresEvents, verdict: &mut CheckResult) {
    for (read, answer) in record.answers() {
        let taken = read.snapshot.taken;
        let ended = |it: &&RelayRestart| taken.until < it.began && it.gone < read.span.from;
        if let (true, Some(restart)) =
            (record.is_pinned(read), postgres.restarts.iter().find(ended))
        {
            verdict.broken_by(Promise::Tokens, read, format!("a pin outlived {restart:?}"));
        }
        let own = read.snapshot.own.map(|(stamp, _)| stamp);
        for head in answer.lanes.values().map(|sums| sums.head).filter(|head| Some(*head) != own) {
            if let Some(stall) = postgres.stalls.get(&head).filter(|it| taken.until < it.until) {
                let what = format!("it shows {head}, which waited for a standby during {stall:?}");
                verdict.broken_by(Promise::Invisible, read, what);
            }
        }
    }
    for transaction in &record.transactions {
        let stamp = transaction.stamp;
        let Some(&at) = postgres.prepared.get(&stamp) else { continue };
        if let Some(outage) = record.outage_around(transaction, at) {
            let evidence = format!("{stamp} began, and was prepared, within {outage:?}");
            verdict.broken_at(Promise::Majority, at, evidence);
        }
    }
    for (&(from, old), &(until, new)) in postgres.relays.iter().zip(postgres.relays.iter().skip(1))
    {
        if old != new && !postgres.restarts.iter().any(|it| (from..until).contains(&it.began)) {
            let evidence = format!("the relay or the server restarted unasked, after {from}");
            verdict.broken_at(Promise::Recovers, until, evidence);
        }
    }
}

/// Whether PostgreSQL may refuse `read` so, although the stand-in could not.
pub fn excuses(record: &RunHistory, read: &RecordedRead, refusal: &RequestError) -> bool {
    let Some(postgres) = &record.postgres else { return false };
    let closed = match read.via {
        ReadChannel::Http(_) => {
            read.token.is_some() && matches!(refusal, RequestError::Http(404, _))
        }
        _ => refusal.is("72000"),
    };
    // Only a relay makes a pin, but a backend takes snapshots while there is none.
    let reached = |it: &RelayRestart| {
        let last = if record.is_pinned(read) { it.gone } else { it.back };
        read.snapshot.taken.from < last && it.began < read.span.until
    };
    (closed && postgres.restarts.iter().any(reached))
        || blames_the_disk(record, read.span.until, refusal)
}

/// Whether this is PostgreSQL's word for a disk that really was full or failing.
pub fn blames_the_disk(record: &RunHistory, at: Micros, refusal: &RequestError) -> bool {
    let mut spans = record.postgres.iter().flat_map(|postgres| &postgres.bad_disks);
    (refusal.is("53100") || refusal.is("58030")) && spans.any(|span| span.contains(at))
}
