//! Measures how often the answers of OpenSearch or a PostgreSQL standby (a *peer*) differ from its
//! database's.
//!
//! Writes are paused, as they are for Snapdex. Searches go to the peer, and a transaction takes the only
//! snapshot that is then correct. Writes resume while SQL computes the same searches at that snapshot. Only
//! totals and facet counts are compared, because each system scores and breaks ties differently. A total
//! may be a lower bound if the response says so.
//!
//! The check is repeated once the peer has caught up. Any difference then is a mistake in the set-up. Those
//! searches ask for exact facet counts, which OpenSearch does not otherwise guarantee.

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use serde_json::Value;
use tokio::time::sleep;

use super::shared_state::SharedTrafficState;
use crate::check::CheckedAnswerKind;
use crate::system::search_by_sql;

const SEARCHES_PER_WRITE_PAUSE: usize = 25;
const FACET: &str = r#""terms":{"field""#;
const FULL_FACET: &str = r#""terms":{"shard_size":1000000,"field""#;

/// Compares some searches in each of several write pauses.
pub async fn compare(
    market: &SharedTrafficState,
    kind: CheckedAnswerKind,
    moments: u32,
) -> Result<()> {
    let in_one_moment = async |moment| {
        sleep(market.minute / 80 * moment).await;
        let session = market.system.session().await?;
        let mut random = market.random();
        let searches = [(); SEARCHES_PER_WRITE_PAUSE].map(|()| {
            let body = market.catalogue.search(&mut random).body;
            if kind == CheckedAnswerKind::AtRest { body.replace(FACET, FULL_FACET) } else { body }
        });

        let still = market.gate.write().await;
        session.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1").await?;
        let ask = searches.iter().map(|search| market.system.search(search, None));
        let answers = try_join_all(ask).await?;
        drop(still);

        for (search, answer) in searches.iter().zip(answers) {
            let expected = search_by_sql(&session, search).await?;
            let verdict = expect_same_counts(&answer, &expected);
            market.evidence.record(kind, verdict.with_context(|| search.clone()));
        }
        anyhow::Ok(())
    };
    try_join_all((0..moments).map(in_one_moment)).await.map(drop)
}

fn expect_same_counts(answer: &[u8], expected: &[u8]) -> Result<()> {
    let answer: Value = serde_json::from_slice(answer)?;
    let expected: Value = serde_json::from_slice(expected)?;
    let [found, total] = [&answer, &expected].map(|each| each["hits"]["total"]["value"].as_u64());
    let is_bound = answer["hits"]["total"]["relation"] == "gte";
    ensure!(found == total || (is_bound && found < total), "{found:?} hits, and not {total:?}");

    let counts = |facet: &Value| -> Vec<_> {
        let buckets = facet["buckets"].as_array().into_iter().flatten();
        buckets.map(|bucket| bucket["doc_count"].as_u64()).collect()
    };
    for (name, facet) in expected["aggregations"].as_object().into_iter().flatten() {
        let found = counts(&answer["aggregations"][name]);
        let expected = counts(facet);
        ensure!(found == expected, "{name} has the counts {found:?}, and not {expected:?}");
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_total_may_be_a_bound_but_a_facet_must_be_right() {
        let answer = |total, relation, brand| {
            let facets = json!({"brands": {"buckets": [{"doc_count": brand}]}});
            let hits = json!({"total": {"value": total, "relation": relation}});
            json!({"hits": hits, "aggregations": facets}).to_string().into_bytes()
        };
        let agrees = |found: Vec<u8>| expect_same_counts(&found, &answer(42, "eq", 9)).is_ok();
        assert!(agrees(answer(42, "eq", 9)) && agrees(answer(40, "gte", 9)));
        assert!(!agrees(answer(40, "eq", 9)) && !agrees(answer(43, "gte", 9)));
        assert!(!agrees(answer(42, "eq", 8)));
    }
}
