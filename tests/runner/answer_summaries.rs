//! Answers, cut down to a line or two that a reader can check.

use anyhow::Result;
use serde_json::Value;
use snapdex_tests::{Rows, expect_same_answer};

/// The hits as `(key, values…)`, the total if they are not all there, and a line an aggregation.
pub fn answer(answer: &Value, with_scores: bool) -> String {
    let hits = answer["hits"]["hits"].as_array().map_or(&[][..], Vec::as_slice);
    let mut words: Vec<_> = hits.iter().map(|found| hit(found, with_scores)).collect();
    match answer["hits"]["total"]["value"].as_u64() {
        Some(0) => words.push("nothing".into()),
        Some(total) if total == hits.len() as u64 => {}
        _ => words.push(format!("{} in all", answer["hits"]["total"]["value"])),
    }
    let aggregations = answer["aggregations"].as_object().into_iter().flatten();
    let lines = aggregations.map(|(name, found)| format!("\n{name}: {}", aggregation(found)));
    words.join(" ") + &lines.collect::<String>()
}

/// A line a row. Two search responses side by side are the index's and the scan's, and must agree.
pub fn rows(rows: &Rows) -> Result<String> {
    let mut lines = String::new();
    for row in rows {
        let mut cells: Vec<_> =
            row.iter().map(|cell| cell.as_deref().unwrap_or("NULL").into()).collect();
        let response =
            |cell: &String| cell.parse().ok().filter(|json: &Value| json["hits"].is_object());
        if let [.., search, scan] = &cells[..]
            && let (Some(search), Some(scan)) = (response(search), response(scan))
        {
            expect_same_answer(&search, &scan)?;
            cells.splice(cells.len() - 2.., [answer(&search, false)]);
        }
        // A function that returns nothing gives a row of one empty cell.
        if cells != [""] {
            lines += &(cells.join(" | ") + "\n");
        }
    }
    Ok(lines)
}

fn hit(hit: &Value, with_score: bool) -> String {
    let source = hit["_source"].as_object().into_iter().flat_map(|source| source.values());
    let values: Vec<_> = [&hit["_id"]].into_iter().chain(source).map(plain).collect();
    let score = hit["_score"].as_f64().filter(|_| with_score).map(|score| format!("={score:.4}"));
    format!("({}){}", values.join(", "), score.unwrap_or_default())
}

fn aggregation(found: &Value) -> String {
    let Some(buckets) = found["buckets"].as_array() else { return plain(&found["value"]) };
    let bucket = |bucket: &Value| format!("{}={}", plain(&bucket["key"]), bucket["doc_count"]);
    let others = found["sum_other_doc_count"].as_u64().filter(|&others| others > 0);
    let others = others.map(|others| format!("and {others} more"));
    buckets.iter().map(bucket).chain(others).collect::<Vec<_>>().join(" ")
}

fn plain(value: &Value) -> String {
    value.as_str().map_or_else(|| value.to_string(), String::from)
}
