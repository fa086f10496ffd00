//! Checks that the cluster refused what it had to refuse and nothing that it had to accept, with the
//! documented error codes.

use super::{CheckResult, Promise, histories, postgres, rebuilds};
use crate::promises::history::{
    Micros, RecordedRead, RequestError, RequestKind, RunHistory, TokenLifetime, Transaction,
    TransactionOutcome,
};

pub fn check(record: &RunHistory, verdict: &mut CheckResult) {
    record.reads.iter().for_each(|read| check_read(record, read, verdict));
    for read in &record.reads {
        let of_extra_search =
            read.extra_search.as_ref().and_then(|(_, reply)| reply.as_ref().err());
        let of_report = read.report.as_ref().and_then(|(_, reply)| reply.as_ref().err());
        for refusal in of_extra_search.into_iter().chain(of_report) {
            check_read(
                record,
                &RecordedRead { reply: Err(refusal.clone()), ..read.clone() },
                verdict,
            );
        }
    }
    for (at, request, refusal) in &record.errors {
        let no_room = refusal.is("53100") && record.shortages.iter().any(|it| it.contains(*at));
        let bad_disk = postgres::blames_the_disk(record, *at, refusal);
        let unaccepted = refusal.is("25006") && is_restoring(record, *at);
        if !is_documented(*request, refusal) && !no_room && !bad_disk && !unaccepted {
            verdict.broken_at(Promise::Errors, *at, format!("{request:?} got {refusal:?} at {at}"));
        }
    }
    for transaction @ Transaction { stamp, end, outcome, .. } in &record.transactions {
        let within = record.outage_around(transaction, end.until);
        if let (TransactionOutcome::Acknowledged, Some(outage)) = (outcome, within) {
            let evidence = format!("{stamp} began, and was acknowledged, within {outage:?}");
            verdict.broken_at(Promise::Majority, end.until, evidence);
        }
    }
}

/// Whether the database was recovering from a restore, which takes no commits until it is accepted.
fn is_restoring(record: &RunHistory, at: Micros) -> bool {
    let restores = || record.restores.iter().filter(|restore| restore.backup.is_some());
    let mut recoveries = record.recoveries.iter().filter(|span| span.contains(at));
    recoveries.any(|span| restores().any(|restore| span.contains(restore.at)))
}

fn check_read(record: &RunHistory, read: &RecordedRead, verdict: &mut CheckResult) {
    let token = read.token.and_then(|token| record.tokens.get(&token));
    let closed_from = token.and_then(|token| token.closed_from);
    // A restore brings back the pins of its backup, even those that have been released since.
    let closed_from = closed_from.filter(|closed| {
        let released = token.map_or(*closed, |token| token.open_until.min(*closed));
        let holds = |moment| histories::has_kept(record, moment, read.span.until);
        !record.is_pinned(read) || (holds(released) && holds(*closed))
    });
    match &read.reply {
        Ok(_) if closed_from.is_some_and(|closed| closed < read.span.from) => {
            verdict.broken_by(Promise::Tokens, read, format!("{token:?} was answered"));
        }
        Ok(_) => {}
        Err(refusal) if postgres::excuses(record, read, refusal) => {}
        Err(refusal) if rebuilds::excuses(record, read, refusal) => {}
        Err(refusal) if refusal.is_not_found() => match token {
            Some(token) if !refusal.is("42P01") && !was_open(record, read, token) => {}
            Some(_) => verdict.broken_by(Promise::Tokens, read, format!("{token:?}: {refusal:?}")),
            None => verdict.broken_by(Promise::Errors, read, format!("{refusal:?}")),
        },
        Err(refusal) if is_documented(RequestKind::Statement, refusal) => {}
        Err(refusal) => verdict.broken_by(Promise::Errors, read, format!("{refusal:?}")),
    }
}

/// Whether the token of `read` was certainly open when the reply came.
///
/// A deposed leader may go on running a transaction that its successor has already aborted. So a
/// transaction's token also needs proof that the leader outlived the reply: a commit by the same
/// session, which ends with its leader, or an answer that the true leader had to vouch for.
fn was_open(record: &RunHistory, read: &RecordedRead, token: &TokenLifetime) -> bool {
    let replied = read.span.until;
    let maker = token.maker;
    let made_it = record.transactions.iter().find(|it| Some(it.stamp) == maker);
    let committed = |later: &Transaction| {
        later.outcome == TransactionOutcome::Acknowledged
            && made_it.is_some_and(|it| it.session == later.session && it.began <= later.began)
    };
    let vouched_for = |later: &RecordedRead| {
        let asked = if later.token.is_some() { later.span } else { later.snapshot.taken };
        later.snapshot.own.map(|(stamp, _)| stamp) == maker && replied < asked.from
    };
    replied <= token.open_until
        && (maker.is_none()
            || record.transactions.iter().any(committed)
            || record.answers().any(|(later, _)| vouched_for(later)))
}

/// Whether a well-formed request may get this. 57P01 is how PostgreSQL ends a session.
fn is_documented(request: RequestKind, refusal: &RequestError) -> bool {
    match refusal {
        RequestError::Silence => true,
        RequestError::Malformed(_) => false,
        RequestError::Http(status, _) => matches!(status, 429 | 503),
        RequestError::Sql(code, _) => match code.as_str() {
            "57P03" | "57P01" | "53000" => true,
            "40001" | "40P01" | "57014" => request != RequestKind::Connect,
            "08007" => request == RequestKind::Commit,
            _ => false,
        },
    }
}
