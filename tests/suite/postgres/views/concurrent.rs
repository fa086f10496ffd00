//! Hits, totals, sorts and facets against SQL on the view, while random transactions write all its tables,
//! the index is rebuilt, and nodes and the relay fail.
//!
//! `SNAPDEX_SEEDS=100..200` chooses the seeds.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::thread;

use anyhow::{Context, Result, ensure};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use snapdex_tests::{Cluster, Sql, seeds, sqlstate, wait_for};

use super::{CATALOGUE, create_indexed_view, expect_same_rows, with_shop};
use crate::postgres::{assert_fails, restart_relay};

const BODY: &str = r#"{"settings": {"number_of_shards": 3}, "mappings": {"properties": {
    "id": {"type": "long"}, "title": {"type": "text"}, "price": {"type": "scaled_float"},
    "seller": {"type": "keyword"}, "country": {"type": "keyword"}, "tags": {"type": "keyword"},
    "variants": {"type": "nested", "properties": {
        "colour": {"type": "keyword"}, "size": {"type": "keyword"}, "in_stock": {"type": "boolean"}}}}}}"#;

/// After each fault, each kind of [`Progress`] must be made this often.
const STEPS_PER_FAULT: usize = 15;
/// How PostgreSQL refuses a write that has lost a race, or breaks a constraint.
const CONFLICTS: [&str; 4] = ["23503", "23505", "40001", "40P01"];
/// How a search or a commit is refused during a fault, or at a snapshot from before a rebuild.
const OUTAGES: [&str; 3] = ["42P01", "57014", "72000"];

#[derive(Default)]
struct Progress {
    commits: AtomicUsize,
    own_answers: AtomicUsize,
    pinned_answers: AtomicUsize,
    is_over: AtomicBool,
}

type Step = fn(&Cluster, &mut Sql, &mut StdRng, &Progress) -> Result<()>;

#[test]
fn searches_agree_with_sql_on_the_view_under_writes_and_faults() -> Result<()> {
    let (cluster, mut sql) = with_shop()?;
    sql.run("ALTER DATABASE postgres SET deadlock_timeout = '20ms'; ALTER DATABASE postgres SET jit = off")?;
    create_indexed_view(&mut sql, "v", CATALOGUE, BODY)?;
    let cluster = &cluster;
    for seed in seeds(0..1) {
        let progress = &Progress::default();
        let steps: [Step; 5] = [write, write, write, search_at_pin, search_at_pin];
        thread::scope(|scope| {
            let start = |(seed, step)| {
                scope.spawn(move || progress.end_with(repeat(cluster, step, seed, progress)))
            };
            let sessions = Vec::from_iter((seed * 100..).zip(steps).map(start));
            let outcome = progress.end_with(cause_faults(cluster, seed, progress));
            sessions.into_iter().try_for_each(|session| session.join().unwrap()).and(outcome)
        })
        .with_context(|| format!("SNAPDEX_SEEDS={seed}..{}", seed + 1))?;
        cluster.wait_for_green()?;
        cluster.verify("v")?;
        println!(
            "seed {seed}: commits, answers to writers, answers at pins: {:?}",
            progress.counts()
        );
    }
    assert_eq!(cluster.automatic_rebuilds(), [""; 0]);
    Ok(())
}

/// Whether `SELECT` then finds one of the rows or both depends on its plan.
#[test]
fn a_writer_that_sees_two_rows_for_a_joined_key_cannot_search() -> Result<()> {
    let (cluster, mut sql) = with_shop()?;
    create_indexed_view(&mut sql, "v", CATALOGUE, BODY)?;
    sql.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")?;
    cluster.sql()?.run("DELETE FROM sellers WHERE id = 1")?;
    sql.run("INSERT INTO sellers VALUES (1, 'again', 'de', true); SAVEPOINT s")?;
    assert_fails(sql.search("v", "{}"), "57014", "two rows");
    sql.run("ROLLBACK TO s; COMMIT")?;
    expect_same_rows(&mut sql, "v")
}

impl Progress {
    fn counts(&self) -> [usize; 3] {
        [&self.commits, &self.own_answers, &self.pinned_answers].map(|it| it.load(SeqCst))
    }

    fn await_more(&self) -> Result<()> {
        let before = self.counts();
        wait_for("commits and answers", || {
            let now = self.counts();
            let is_enough =
                now.iter().zip(before).all(|(now, before)| now - before >= STEPS_PER_FAULT);
            ensure!(is_enough || self.is_over.load(SeqCst), "they went from {before:?} to {now:?}");
            Ok(())
        })
    }

    fn end_with(&self, outcome: Result<()>) -> Result<()> {
        self.is_over.store(true, SeqCst);
        outcome
    }
}

fn cause_faults(cluster: &Cluster, seed: u64, progress: &Progress) -> Result<()> {
    let random = &mut StdRng::seed_from_u64(seed);
    let mut sql = cluster.sql()?;
    // In a deadlock with a truncation, it is the others that give way.
    sql.run("SET deadlock_timeout = '1s'")?;
    let mut faults = [0, 1, 2, 3, 4, 5];
    faults.shuffle(random);
    for fault in faults {
        progress.await_more()?;
        // The pins are taken through the first node.
        let node = &cluster.nodes()[random.random_range(1..3)].name;
        match fault {
            0 | 1 => {
                cluster.wait_for_green()?;
                cluster.kill(node)?;
                if fault == 1 {
                    cluster.wipe(node)?;
                }
                progress.await_more()?;
                cluster.restart(node)?;
                cluster.wait_for_green()?;
            }
            2 => restart_relay(&mut sql)?,
            3 => _ = wait_for("a rebuild", || sql.run("SELECT snapdex.rebuild_index('v')"))?,
            _ => {
                let table =
                    ["variants", "listing_tags", "sellers", "countries"].choose(random).unwrap();
                let refill = format!(
                    "CREATE TEMP TABLE kept ON COMMIT DROP AS TABLE {table} OFFSET 1;
                     TRUNCATE {table}; INSERT INTO {table} TABLE kept"
                );
                wait_for("a truncation", || sql.run(&refill))?;
            }
        }
    }
    progress.await_more()
}

fn repeat(cluster: &Cluster, step: Step, seed: u64, progress: &Progress) -> Result<()> {
    let random = &mut StdRng::seed_from_u64(seed);
    let mut sql = cluster.sql()?;
    while !progress.is_over.load(SeqCst) {
        if let Err(error) = step(cluster, &mut sql, random, progress) {
            if !sqlstate(&error).is_some_and(|it| CONFLICTS.contains(&it) || OUTAGES.contains(&it))
            {
                return Err(error);
            }
            sql.run("ROLLBACK")?;
        }
    }
    Ok(())
}

fn write(_: &Cluster, sql: &mut Sql, random: &mut StdRng, progress: &Progress) -> Result<()> {
    let level = ["READ COMMITTED", "REPEATABLE READ"].choose(random).unwrap();
    sql.run(&format!("BEGIN ISOLATION LEVEL {level}; SAVEPOINT s"))?;
    for _ in 0..random.random_range(1..10) {
        match random.random_range(0..10) {
            0 => _ = sql.run("SAVEPOINT s")?,
            1 => _ = sql.run("ROLLBACK TO s")?,
            2 => expect_same_rows(sql, "v")?,
            3 | 4 => {
                let request = Request::draw(random);
                request.check(sql, &format!("snapdex.search('v', '{}')", request.body))?;
                progress.own_answers.fetch_add(1, SeqCst);
            }
            _ => match sql.run(&edit(random)) {
                Err(error) if sqlstate(&error).is_some_and(|it| it.starts_with("23")) => {
                    _ = sql.run("ROLLBACK TO s")?
                }
                outcome => _ = outcome?,
            },
        }
    }
    if random.random_ratio(1, 6) {
        return sql.run("ROLLBACK").map(drop);
    }
    sql.run("COMMIT")?;
    progress.commits.fetch_add(1, SeqCst);
    Ok(())
}

fn search_at_pin(
    cluster: &Cluster,
    sql: &mut Sql,
    random: &mut StdRng,
    progress: &Progress,
) -> Result<()> {
    let http = cluster.http(0);
    let Ok(pin) = http.pin("v") else { return Ok(()) };
    sql.run(&format!("BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{pin}'"))?;
    // No truncation may come between a search and its check.
    sql.run("LOCK v IN ACCESS SHARE MODE")?;
    for _ in 0..random.random_range(1..20) {
        let mut request = Request::draw(random);
        request.body["pit"] = json!({"id": pin});
        let response = http.post("/v/_search", &request.body.to_string())?;
        if [404, 503].contains(&response.status) {
            break;
        }
        request.check(sql, &format!("'{}'", response.ok()?))?;
        progress.pinned_answers.fetch_add(1, SeqCst);
    }
    http.request("DELETE", "/_search/point_in_time", &json!({"pit_id": [pin]}).to_string())?;
    sql.run("COMMIT").map(drop)
}

fn edit(random: &mut StdRng) -> String {
    let [listing, other] = [(); 2].map(|()| random.random_range(1..35));
    let variant = random.random_range(1..80);
    let [few, number] = [(); 2].map(|()| random.random_range(1..8));
    let code = ["'fr'", "'de'", "'xx'", "NULL"].choose(random).unwrap();
    let colour = ["'red'", "'blue'", "NULL"].choose(random).unwrap();
    match random.random_range(0..24) {
        0..3 => format!("INSERT INTO listings VALUES ({listing}, 'new lamp', {other}, {few})"),
        3 => format!("UPDATE listings SET price = {number}, seller_id = {few} WHERE id = {listing}"),
        4 => format!("UPDATE listings SET id = {other} WHERE id = {listing}"),
        5 => format!("DELETE FROM listings WHERE id = {listing}"),
        6..9 => format!(
            "INSERT INTO variants VALUES ({variant}, {colour}, 'M', {number}, {listing})
             ON CONFLICT (id) DO UPDATE SET colour = {colour}"
        ),
        9 => format!("UPDATE variants SET listing_id = {listing} WHERE id = {variant}"),
        10 => format!("UPDATE variants SET stock = (stock + 1) % 3 WHERE listing_id = {listing}"),
        11 => format!("DELETE FROM variants WHERE id = {variant}"),
        12..15 => format!(
            "INSERT INTO sellers VALUES ({few}, 'seller {number}', {code}, true)
             ON CONFLICT (id) DO UPDATE SET name = excluded.name, country = {code}, is_active = true"
        ),
        15 => format!("UPDATE sellers SET is_active = NOT is_active WHERE id = {few}"),
        16 => format!("DELETE FROM {} WHERE id = {few}", ["sellers", "tags", "countries"].choose(random).unwrap()),
        17 => format!(
            "INSERT INTO countries VALUES ({few}, {code}, 'land {number}') ON CONFLICT (id) DO UPDATE SET code = {code}"
        ),
        18 => format!("INSERT INTO tags VALUES ({few}, 'tag {number}') ON CONFLICT (id) DO UPDATE SET name = excluded.name"),
        19..22 => format!("INSERT INTO listing_tags VALUES ({listing}, {few})"),
        22 => format!("UPDATE listing_tags SET listing_id = {other} WHERE listing_id = {listing}"),
        _ => format!("DELETE FROM listing_tags WHERE listing_id = {listing} AND tag_id < {few}"),
    }
}

/// One search, as JSON and as SQL.
struct Request {
    body: Value,
    condition: String,
    order: String,
}

impl Request {
    fn draw(random: &mut StdRng) -> Request {
        let number = random.random_range(1..8);
        let variant = json!({"bool": {"filter": [{"term": {"variants.colour": "red"}},
            {"term": {"variants.size": "M"}}, {"term": {"variants.in_stock": true}}]}});
        let filters = [
            (json!({"match": {"title": "lamp"}}), "title LIKE '%lamp'".into()),
            (json!({"range": {"price": {"gte": number * 3}}}), format!("price >= {}", number * 3)),
            (
                json!({"term": {"seller": format!("seller {number}")}}),
                format!("seller = 'seller {number}'"),
            ),
            (json!({"term": {"country": "unknown"}}), "country = 'unknown'".into()),
            (
                json!({"term": {"tags": format!("tag {number}")}}),
                format!("'tag {number}' = ANY (tags)"),
            ),
            (
                json!({"nested": {"path": "variants", "query": variant}}),
                r#"variants @> '[{"colour": "red", "size": "M", "in_stock": true}]'"#.into(),
            ),
        ];
        let (filters, mut conditions): (Vec<_>, Vec<String>) =
            filters.into_iter().filter(|_| random.random_ratio(1, 5)).unzip();
        conditions.push("true".into());
        let field = *["price", "seller", "country"].choose(random).unwrap();
        let direction = ["asc", "desc"].choose(random).unwrap();
        let terms = |field| json!({"terms": {"field": field, "size": 100}});
        let mut colours = terms("variants.colour");
        colours["aggs"] = json!({"listings": {"reverse_nested": {}}});
        let collation = if field == "price" { "" } else { r#"COLLATE "C""# };
        Request {
            body: json!({"size": number * 2, "query": {"bool": {"filter": filters}}, "sort": [{field: direction}, "id"],
                "aggs": {"seller": terms("seller"), "tags": terms("tags"),
                    "variants": {"nested": {"path": "variants"}, "aggs": {"colours": colours}}}}),
            condition: conditions.join(" AND "),
            order: format!("{field} {collation} {direction} NULLS LAST, id"),
        }
    }

    /// Compares the view with the response that an SQL expression gives, in one statement.
    fn check(&self, sql: &mut Sql, response: &str) -> Result<()> {
        let Request { body, condition, order } = self;
        let facet = |values: &str| {
            format!(
                "(SELECT coalesce(json_object_agg(key, count), '{{}}') FROM (SELECT key, count(*)
                  FROM found, LATERAL (SELECT DISTINCT {values} AS key) k WHERE key IS NOT NULL GROUP BY key) f)"
            )
        };
        let both = sql.value(&format!(
            "WITH found AS (SELECT * FROM v WHERE {condition})
             SELECT json_build_array({response}::json, json_build_array((SELECT count(*) FROM found),
                 ARRAY(SELECT id::text FROM (TABLE found ORDER BY {order} LIMIT {}) page), {}, {}, {}))",
            body["size"],
            facet("seller"),
            facet("unnest(tags)"),
            facet("jsonb_array_elements(variants) ->> 'colour'"),
        ))?;
        let [response, expected]: [Value; 2] = serde_json::from_str(&both)?;
        let list =
            |path: &str| response.pointer(path).and_then(Value::as_array).into_iter().flatten();
        let counts = |name: &str, count: &str| -> Value {
            let buckets = list(&format!("/aggregations/{name}/buckets"));
            buckets.map(|it| (it["key"].as_str().unwrap(), it.pointer(count).cloned())).collect()
        };
        let found = json!([
            response["hits"]["total"]["value"],
            Vec::from_iter(list("/hits/hits").map(|hit| &hit["_id"])),
            counts("seller", "/doc_count"),
            counts("tags", "/doc_count"),
            counts("variants/colours", "/listings/doc_count"),
        ]);
        ensure!(found == expected, "{body}\nindex: {found}\n view: {expected}");
        Ok(())
    }
}
