//! The clients that read: fresh searches, a pin, and `snapdex verify`.
//!
//! Each asks once, and returns an error if it got no answer, which a fault excuses. An answer that is
//! wrong is noted as a violation instead.

use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail};
use serde_json::{Value, json};

use super::ledger::CountAndSum;
use super::run::{ClientEvent, SharedRunState};
use crate::Http;

/// How long a pin is read before another is taken. It is long enough to meet several faults.
const PIN_LIFE: Duration = Duration::from_secs(45);

/// Asks one node for every writer's balance at a fresh snapshot, and judges each.
pub fn search(run: &SharedRunState, node: &Http) -> Result<()> {
    let writers = 0..run.settings.writers;
    let floors: Vec<_> = writers.clone().map(|writer| run.ledger(writer).known()).collect();
    let path = format!("/{}/_search?timeout=2s", run.settings.table);
    let answer = ask(run, node, &path, &question(run))?;
    let turns = writers.zip(floors).map(|(writer, floor)| {
        let verdict =
            balance_of(writer, &answer).and_then(|balance| run.ledger(writer).see(balance, floor));
        run.uphold(format_args!("writer {writer} in the index"), verdict).map(|turn| turn.0)
    });
    run.note(ClientEvent::Searched, json!(turns.collect::<Vec<_>>()));
    Ok(())
}

/// A pinned snapshot, and what it first answered.
pub struct PinnedSnapshot {
    token: String,
    taken: Instant,
    first_answer: Option<Value>,
}

/// Reads the pin at one node, first taking a new one if it is time to.
pub fn read_pin(
    run: &SharedRunState,
    node: &Http,
    held: &mut Option<PinnedSnapshot>,
) -> Result<()> {
    if let Some(old) = held.take_if(|pin| pin.taken.elapsed() > PIN_LIFE) {
        let body = json!({"pit_id": [old.token]}).to_string();
        node.request("DELETE", "/_search/point_in_time", &body)?;
    }
    let pin = match held {
        Some(pin) => pin,
        None => {
            let token = node.pin(&run.settings.table)?;
            held.insert(PinnedSnapshot { token, taken: Instant::now(), first_answer: None })
        }
    };
    let mut body = question(run);
    body["pit"] = json!({"id": pin.token});
    let answer = ask(run, node, "/_search?timeout=2s", &body)?["aggregations"].take();
    match pin.first_answer.get_or_insert_with(|| answer.clone()) {
        first if *first == answer => run.note(ClientEvent::PinHeld, ""),
        first => {
            run.note(ClientEvent::Violation, format!("a pin changed from {first} to {answer}"))
        }
    }
    Ok(())
}

/// Compares the index with the table, row by row, through the node at `address`.
pub fn verify(run: &SharedRunState, address: &str) -> Result<()> {
    let settings = run.settings;
    let output = Command::new(&settings.snapdex)
        .env("SNAPDEX_SECRET_FILE", &settings.secret_file)
        .args(["verify", &settings.table, "--http", address, "--sql", &settings.sql.join(",")])
        .output()
        .with_context(|| format!("cannot run {}", settings.snapdex.display()))?;
    let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).replace('\n', " ");
    match output.status.code() {
        Some(0) => run.note(ClientEvent::Verified, said),
        Some(1) => run.note(ClientEvent::Violation, format!("verify: {said}")),
        _ => bail!("verify: {said}"),
    }
    Ok(())
}

/// No fault excuses a 404: it says that the index or the pin is gone.
fn ask(run: &SharedRunState, node: &Http, path: &str, body: &Value) -> Result<Value> {
    let response = node.post(path, &body.to_string())?;
    if response.status == 404 {
        run.note(ClientEvent::Violation, &response.text);
    }
    response.ok()
}

fn question(run: &SharedRunState) -> Value {
    json!({"size": 0, "aggs": {"writers": {
        "terms": {"field": "writer", "size": run.settings.writers},
        "aggs": {"sum": {"sum": {"field": "amount"}}},
    }}})
}

fn balance_of(writer: u64, answer: &Value) -> Result<CountAndSum> {
    let buckets = answer["aggregations"]["writers"]["buckets"].as_array().context("no buckets")?;
    let Some(bucket) = buckets.iter().find(|bucket| bucket["key"] == writer) else {
        return Ok(CountAndSum::default());
    };
    // As text, since a double would lose a large sum's last digits.
    let sum = bucket["sum"]["value"].to_string().trim_end_matches(".0").parse().ok();
    let balance =
        bucket["doc_count"].as_u64().zip(sum).map(|(rows, sum)| CountAndSum { rows, sum });
    balance.ok_or_else(|| anyhow!("{bucket} has no whole count and sum"))
}
