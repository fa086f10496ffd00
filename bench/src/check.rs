//! Checks the answers that the benchmark received.
//!
//! The database computes an answer by reading the whole table, which uses all of its cores for seconds. So
//! under load the driver only saves answers, each with a pin of its snapshot, and runs the scans
//! afterwards. Checks that need no scan are made at once.
//!
//! One scan gives the hits of only one search. It can give the totals and facets of many, each as a
//! `filter` aggregation, so those are checked for a much larger sample.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use snapdex_tests::expect_same_answer;

use crate::system::{PinnedSnapshot, SystemUnderTest};

const WRONG_ANSWERS_SHOWN: u64 = 5;
/// This many samples of each kind are checked, however long scans take.
const MIN_TURNS: u32 = 3;

/// The kinds of answer that are checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum CheckedAnswerKind {
    /// A search with no token, sent while no commit was under way, against a scan.
    Fresh,
    /// The totals and facets of many such searches, against one scan.
    FreshCounts,
    /// A search at a pin that was taken among the commits, against a scan.
    Pinned,
    /// The finance report, against a scan, or against an earlier answer that SQL bore out.
    Report,
    /// The finance report, against `GROUP BY` at its snapshot.
    ReportBySql,
    /// A seller's search, against a scan in the same statement.
    Seller,
    /// The total of a seller's search, against the number of rows edited.
    SellerTotal,
    /// A fresh search for a commit that was just acknowledged.
    Probe,
    /// A fresh search of a shard with dead versions, against the same shard clean.
    Twin,
    /// A fresh search, against another build that has taken the same writes.
    OtherBuild,
    /// A search at a pin, against its own answer when the node had other room for its index.
    Repeated,
    /// A search of a peer that has caught up, against SQL.
    AtRest,
}

/// Answers that one scan can check.
pub struct SampledAnswers {
    pub kind: CheckedAnswerKind,
    pub pin: PinnedSnapshot,
    pub body: String,
    pub answers: Vec<Bytes>,
}

/// The answers that wait for a scan, and the results of the checks so far.
#[derive(Default)]
pub struct AnswerChecker {
    /// A peer is wrong only if it differs from its database when it has caught up.
    is_of_peer: bool,
    waiting: Mutex<BTreeMap<CheckedAnswerKind, Vec<SampledAnswers>>>,
    verdicts: Mutex<CheckResults>,
}

pub type CheckResults = BTreeMap<CheckedAnswerKind, CheckCounts>;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct CheckCounts {
    checked: u64,
    wrong: u64,
}

impl AnswerChecker {
    pub fn new(is_of_peer: bool) -> AnswerChecker {
        AnswerChecker { is_of_peer, ..AnswerChecker::default() }
    }

    /// Keeps a sample for [`Self::judge`]. A peer has no scan to judge it by.
    pub fn keep(&self, sample: SampledAnswers) {
        if !self.is_of_peer {
            self.waiting.lock().entry(sample.kind).or_default().push(sample);
        }
    }

    /// Counts one answer as checked, and as wrong if `verdict` says why.
    pub fn record(&self, kind: CheckedAnswerKind, verdict: Result<()>) {
        let mut verdicts = self.verdicts.lock();
        let verdicts = verdicts.entry(kind).or_default();
        verdicts.checked += 1;
        if let Err(error) = verdict {
            verdicts.wrong += 1;
            if self.is_promised(kind) && verdicts.wrong <= WRONG_ANSWERS_SHOWN {
                eprintln!("WRONG ANSWER ({}): {:.4000}", kind.name(), format!("{error:#}"));
            }
        }
    }

    /// Scans for one sample of each kind in turn, the latest first, until there are none left or
    /// `allowance` has passed.
    pub async fn judge(&self, system: &dyn SystemUnderTest, allowance: Duration) -> Result<Value> {
        println!("checking answers against the database");
        let began = Instant::now();
        let mut waiting = std::mem::take(&mut *self.waiting.lock());
        for turn in 1.. {
            for SampledAnswers { kind, pin, body, answers } in
                waiting.values_mut().filter_map(Vec::pop)
            {
                let expected = system.scan(&pin, &body).await.context("cannot scan")?;
                for (place, answer) in answers.iter().enumerate() {
                    let verdict = match kind {
                        CheckedAnswerKind::FreshCounts => {
                            compare_counts(&body, place, answer, &expected)
                        }
                        _ => compare(&body, answer, &expected),
                    };
                    self.record(kind, verdict);
                }
            }
            waiting.retain(|_, samples| !samples.is_empty());
            if waiting.is_empty() || (turn >= MIN_TURNS && began.elapsed() > allowance) {
                break;
            }
        }
        Ok(self.figures())
    }

    pub fn verdicts(&self) -> CheckResults {
        self.verdicts.lock().clone()
    }

    /// Counts verdicts that were reached elsewhere.
    pub fn add(&self, more: &CheckResults) {
        let mut verdicts = self.verdicts.lock();
        for (&kind, CheckCounts { checked, wrong }) in more {
            let score = verdicts.entry(kind).or_default();
            *score = CheckCounts { checked: score.checked + checked, wrong: score.wrong + wrong };
        }
    }

    /// The verdicts so far.
    pub fn figures(&self) -> Value {
        let verdicts = self.verdicts.lock();
        let each = |figure: fn(&CheckCounts) -> u64| -> Value {
            verdicts.iter().map(|(kind, verdicts)| (kind.name(), figure(verdicts))).collect()
        };
        let scanned = verdicts.iter().filter(|(kind, _)| kind.is_scanned());
        let promised = verdicts.iter().filter(|&(&kind, _)| self.is_promised(kind));
        json!({
            "checks": each(|verdicts| verdicts.checked),
            "checks_failed": each(|verdicts| verdicts.wrong),
            "checked": scanned.map(|(_, verdicts)| verdicts.checked).sum::<u64>(),
            "wrong": promised.map(|(_, verdicts)| verdicts.wrong).sum::<u64>(),
        })
    }

    fn is_promised(&self, kind: CheckedAnswerKind) -> bool {
        !self.is_of_peer || kind == CheckedAnswerKind::AtRest
    }
}

impl CheckedAnswerKind {
    fn name(self) -> &'static str {
        match self {
            CheckedAnswerKind::Fresh => "fresh_searches",
            CheckedAnswerKind::FreshCounts => "fresh_counts",
            CheckedAnswerKind::Pinned => "pinned_searches",
            CheckedAnswerKind::Report => "reports",
            CheckedAnswerKind::ReportBySql => "reports_against_sql",
            CheckedAnswerKind::Twin => "searches_against_the_clean_shard",
            CheckedAnswerKind::OtherBuild => "searches_against_the_other_build",
            CheckedAnswerKind::Repeated => "searches_repeated",
            CheckedAnswerKind::AtRest => "searches_at_rest",
            CheckedAnswerKind::Seller => "seller_searches",
            CheckedAnswerKind::SellerTotal => "seller_totals",
            CheckedAnswerKind::Probe => "freshness_probes",
        }
    }

    fn is_scanned(self) -> bool {
        !matches!(
            self,
            CheckedAnswerKind::SellerTotal
                | CheckedAnswerKind::Probe
                | CheckedAnswerKind::Twin
                | CheckedAnswerKind::OtherBuild
                | CheckedAnswerKind::Repeated
        )
    }
}

/// Fails unless two responses to `body` have the same total, hits, scores and facets.
pub fn compare(body: &str, answer: &[u8], expected: &[u8]) -> Result<()> {
    let answer = serde_json::from_slice(answer)?;
    let expected = serde_json::from_slice(expected)?;
    expect_same_answer(&answer, &expected).with_context(|| format!("searching for {body}"))
}

/// One request for the totals and facets of all these searches.
pub fn counts_of<'a>(bodies: impl Iterator<Item = &'a str>) -> Result<String> {
    let mut all = json!({});
    for (place, body) in bodies.enumerate() {
        let search: Value = serde_json::from_str(body)?;
        let mut facets = search["aggs"].clone();
        let ticked = search.get("post_filter").cloned().unwrap_or(json!({"match_all": {}}));
        facets["hits"] = json!({"filter": ticked});
        all[place.to_string()] = json!({"filter": search["query"], "aggs": facets});
    }
    Ok(json!({"size": 0, "aggs": all}).to_string())
}

/// Fails unless `answer` has the total and facets at its place in the response to [`counts_of`].
fn compare_counts(body: &str, place: usize, answer: &[u8], all: &[u8]) -> Result<()> {
    let part = |json, name: &str| {
        anyhow::Ok(serde_json::from_slice::<Value>(json)?[name][place.to_string()].take())
    };
    let search = part(body.as_bytes(), "aggs")?;
    let expected = part(all, "aggregations")?;
    let mut found = serde_json::from_slice::<Value>(answer)?["aggregations"].take();
    found["hits"] = json!({"doc_count": total(answer)?});
    for name in search["aggs"].as_object().context("no such search was scanned")?.keys() {
        let found = &found[name];
        let expected = &expected[name];
        ensure!(found == expected, "{search}: {name} differ\nindex: {found}\n scan: {expected}");
    }
    Ok(())
}

/// The number of matches that a response states. It is found without parsing the rest, which
/// would cost the driver more than the search cost the node.
pub fn total(answer: &[u8]) -> Result<u64> {
    const BEFORE: &[u8] = br#""hits":{"total":{"value":"#;
    let at = answer.windows(BEFORE.len()).position(|window| window == BEFORE);
    let rest = &answer[at.context("the response has no total")? + BEFORE.len()..];
    let digits = rest.iter().take_while(|byte| byte.is_ascii_digit()).count();
    Ok(str::from_utf8(&rest[..digits])?.parse()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    const ANSWER: &str = r#"{"took":3,"hits":{"total":{"value":42,"relation":"eq"},
        "hits":[{"_id":"7","_score":1.25,"_source":{"price":100}}]},
        "aggregations":{"brands":{"buckets":[{"key":"Birchwood","doc_count":9}]}}}"#;

    #[test]
    fn any_difference_but_the_time_taken_is_wrong() {
        let with = |old, new| compare("", ANSWER.replace(old, new).as_bytes(), ANSWER.as_bytes());
        with(":3,", ":4,").unwrap();
        for (old, new) in [("42", "43"), ("7", "8"), ("25", "26"), ("100", "101"), ("9", "10")] {
            assert!(with(old, new).is_err(), "{new} passed for {old}");
        }
    }

    #[test]
    fn counts_are_compared_with_those_of_the_same_search() {
        let search = r#"{"query":{"match_all":{}},"aggs":{"brands":{"terms":{"field":"brand"}}}}"#;
        let body = counts_of([search; 3].into_iter()).unwrap();
        let counts = |total, brand| {
            let buckets = json!([{"key": "Birchwood", "doc_count": brand}]);
            json!({"hits": {"doc_count": total}, "brands": {"buckets": buckets}})
        };
        let all =
            json!({"aggregations": {"0": counts(42, 9), "1": counts(41, 9), "2": counts(42, 8)}});
        let all = all.to_string();
        let agrees =
            |place| compare_counts(&body, place, ANSWER.as_bytes(), all.as_bytes()).is_ok();
        assert_eq!([0, 1, 2].map(agrees), [true, false, false]);
    }

    #[test]
    fn the_total_is_found() {
        assert_eq!(total(ANSWER.as_bytes()).unwrap(), 42);
        assert!(total(b"{}").is_err());
    }
}
