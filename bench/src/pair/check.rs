//! Checks the builds' answers: many against each other, and a few against the database's own scan.

use anyhow::{Context, Result};
use bytes::Bytes;
use snapdex_larkspur::table;

use super::clusters::ClusterPair;
use super::workload::Search;
use crate::check::{self, AnswerChecker, CheckedAnswerKind};
use crate::system::{PinnedSnapshot, SystemUnderTest};

const NEW: usize = 1;

/// The new build's answer at a pin.
pub struct PinnedAnswer {
    search: Search,
    pin: PinnedSnapshot,
    answer: Bytes,
}

/// Requires both builds to give the same answers. No write may be under way.
pub async fn compare_answers(
    pair: &ClusterPair,
    searches: &[Search],
    checker: &AnswerChecker,
) -> Result<()> {
    for search in searches {
        let (old, new) =
            tokio::try_join!(pair.search(0, search, None), pair.search(1, search, None))?;
        checker.record(CheckedAnswerKind::OtherBuild, check::compare(&search.body, &new, &old));
    }
    Ok(())
}

impl PinnedAnswer {
    /// Answers a search at a new pin. Writes may go on.
    pub async fn take(pair: &ClusterPair, search: Search) -> Result<PinnedAnswer> {
        let http = pair.systems[NEW].http();
        let pin = pair.until_admitted(|| PinnedSnapshot::take(http, search.index)).await?;
        let answer = pair.search(NEW, &search, Some(&pin)).await?;
        Ok(PinnedAnswer { search, pin, answer })
    }

    /// Compares it with a scan at the pin, and releases the pin, which would hold back cleanup.
    pub async fn check(self, pair: &ClusterPair, checker: &AnswerChecker) -> Result<()> {
        let PinnedAnswer { search: Search { index, body, .. }, pin, answer } = &self;
        let system = &pair.systems[NEW];
        let scan = || async move {
            match *index {
                table::NAME => system.scan(pin, body).await,
                _ => system.scan_table(index, pin, body).await,
            }
        };
        let expected = pair.until_admitted(scan).await.context("cannot scan")?;
        checker.record(CheckedAnswerKind::Pinned, check::compare(body, answer, &expected));
        pair.until_admitted(|| system.release(pin)).await
    }
}
