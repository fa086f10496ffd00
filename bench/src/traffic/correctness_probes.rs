//! The traffic that exists to be checked: the finance report, sampled searches and freshness probes.
//!
//! A fresh search does not say which snapshot it used, and at thousands of commits a second no pin is sure
//! to have the same one. So fresh searches are sampled in *write pauses*: new writes wait, running writes
//! finish, and the searches are sent as soon as the last write is acknowledged. Only one snapshot is then
//! correct, and a lagging replica is most likely to be noticed.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;
use serde_json::Value;
use snapdex_larkspur::FINANCE_REPORT;
use tokio::time::{Instant, sleep};
use tokio_postgres::Client;

use super::shared_state::SharedTrafficState;
use crate::check::{CheckedAnswerKind, SampledAnswers, counts_of};
use crate::percentiles::millis;
use crate::system::PinnedSnapshot;

const REPORT_INTERVAL: Duration = Duration::from_secs(10);
const PINNED_SAMPLES_PER_MINUTE: u32 = 12;
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
const WRITE_PAUSES: u32 = 6;
const SEARCHES_PER_WRITE_PAUSE: usize = 28;
const WHOLE_ANSWERS_PER_WRITE_PAUSE: usize = 4;

/// Starts the probes, which go on for the whole run.
pub async fn start_probing(market: &Arc<SharedTrafficState>) -> Result<()> {
    let id = probe_id(market);
    let row = market.catalogue.listing(id).sql_values();
    let session = market.system.session().await?;
    session
        .batch_execute(&format!("INSERT INTO listings VALUES {row} ON CONFLICT DO NOTHING"))
        .await?;
    market.record(|ledger| ledger.epoch.doubts.insert(id));
    market.tasks.spawn(keep_probing(market.clone(), session));
    Ok(())
}

/// No rank leads to this row, so only this driver's probes write to it.
fn probe_id(market: &SharedTrafficState) -> i64 {
    -(market.ranks.lock().seat.number as i64)
}

/// Starts the report and the sampling of pins, which do too.
pub async fn start_pinning(market: &Arc<SharedTrafficState>) -> Result<()> {
    market.tasks.spawn(keep_reporting(market.clone(), market.system.pin().await?));
    if !market.system.is_peer() {
        market.tasks.spawn(keep_sampling_pins(market.clone()));
    }
    Ok(())
}

/// Every answer is at one snapshot, so one scan checks them all.
async fn keep_reporting(market: Arc<SharedTrafficState>, pin: PinnedSnapshot) {
    let mut due = Instant::now();
    let mut answers = Vec::new();
    let report = || market.attempt(market.system.search(FINANCE_REPORT, Some(&pin)));
    while market.is_open_at(due).await {
        if let Some(answer) = report().await {
            market.notes.lock().report_millis.push(millis(due.elapsed()));
            answers.push(answer);
        }
        due += REPORT_INTERVAL;
    }
    // However short the run, one report comes after all its writes.
    answers.extend(report().await);
    market.evidence.keep(SampledAnswers {
        kind: CheckedAnswerKind::Report,
        pin,
        body: FINANCE_REPORT.into(),
        answers,
    });
}

async fn keep_sampling_pins(market: Arc<SharedTrafficState>) {
    let mut random = market.random();
    while market.is_open_at(Instant::now() + market.minute / PINNED_SAMPLES_PER_MINUTE).await {
        let body = market.catalogue.search(&mut random).body;
        let sample = async {
            let pin = market.system.pin().await?;
            let answers = vec![market.system.search(&body, Some(&pin)).await?];
            market.evidence.keep(SampledAnswers {
                kind: CheckedAnswerKind::Pinned,
                pin,
                body,
                answers,
            });
            Ok(())
        };
        market.attempt(sample).await;
    }
}

/// Keeps the answers to fresh searches in several write pauses.
pub async fn sample_fresh_searches(market: &SharedTrafficState) -> Result<()> {
    let mut random = market.random();
    for _ in 0..WRITE_PAUSES {
        sleep(market.minute / 200).await;
        let bodies = [(); SEARCHES_PER_WRITE_PAUSE].map(|()| market.catalogue.search(&mut random));
        let _still = market.gate.write().await;
        let search = |body| market.attempt(market.system.search(body, None));
        let answers = join_all(bodies.iter().map(|each| search(&each.body))).await;
        let pin = market.system.pin().await?;
        let bodies = bodies.into_iter().map(|search| search.body);
        let (bodies, answers): (Vec<_>, Vec<_>) =
            bodies.zip(answers).filter_map(|(body, answer)| Some((body, answer?))).unzip();

        let keep = |kind, body, answers: &[_]| {
            market.evidence.keep(SampledAnswers {
                kind,
                pin: pin.clone(),
                body,
                answers: answers.into(),
            });
        };
        // No answer is counted twice: some are checked in full, and the others in one scan.
        let whole = WHOLE_ANSWERS_PER_WRITE_PAUSE.min(bodies.len());
        (0..whole)
            .for_each(|at| keep(CheckedAnswerKind::Fresh, bodies[at].clone(), &answers[at..=at]));
        let counts = counts_of(bodies[whole..].iter().map(String::as_str))?;
        keep(CheckedAnswerKind::FreshCounts, counts, &answers[whole..]);
    }
    Ok(())
}

async fn keep_probing(market: Arc<SharedTrafficState>, mut session: Client) {
    let mut price = 0;
    while market.is_open_at(Instant::now() + PROBE_INTERVAL).await {
        if *market.write_rate.borrow() > 0.0 {
            price += 1;
            market.attempt(probe(&market, &mut session, price)).await;
        }
    }
}

/// Commits a price, and at once expects a fresh search to show it, and only it.
async fn probe(market: &SharedTrafficState, session: &mut Client, price: i64) -> Result<()> {
    if session.is_closed() {
        *session = market.system.session().await?;
    }
    let id = probe_id(market);
    let update = format!("UPDATE listings SET price = {price} WHERE id = {id}");
    let gate = market.gate.read().await;
    market.record(|ledger| ledger.epoch.doubts.insert(id));
    session.batch_execute(&update).await?;
    drop(gate);
    let body = format!(r#"{{"query":{{"ids":{{"values":["{id}"]}}}},"sort":[{{"price":"asc"}}]}}"#);
    let answer = market.system.search(&body, None).await?;
    market.evidence.record(CheckedAnswerKind::Probe, expect_price(&answer, price));
    Ok(())
}

fn expect_price(answer: &[u8], price: i64) -> Result<()> {
    let hits = &serde_json::from_slice::<Value>(answer)?["hits"];
    ensure!(
        hits["total"]["value"] == 1 && hits["hits"][0]["sort"][0] == price,
        "a price of {price} was acknowledged, and then a search found {hits}"
    );
    Ok(())
}
