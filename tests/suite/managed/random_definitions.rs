//! Seeded histories of DDL, failed rebuilds, dumps and restores, with the extension and the connector.
//!
//! The index reads one column. No two columns of any history have the same value, so a hit tells whether
//! a private one is shown, whatever the columns are called by then.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use snapdex_tests::{Options, seeds};

use super::restores::{await_marks, await_upkeep, run};
use super::*;

const STEPS: usize = 30;
const RESTORE: &str = r#"psql -Xq -v ON_ERROR_STOP=1 "$DB""#;

struct History {
    cluster: Cluster,
    sql: Sql,
    rng: StdRng,
    /// The value of the column that the last body mapped.
    mapped: String,
    /// The steps at which the table was dumped.
    dumps: Vec<usize>,
}

impl History {
    /// The names of the indexed column, or of the others but the key.
    fn columns(&mut self, is_shown: bool) -> Result<Vec<String>> {
        let rows = self.sql.run(&format!(
            "SELECT key FROM items, json_each_text(to_json(items))
             WHERE key <> 'id' AND (value = '{}') = {is_shown}",
            self.mapped
        ))?;
        Ok(rows.into_iter().flatten().flatten().collect())
    }

    fn build(&mut self, function: &str, column: &str, kind: &str) -> Result<()> {
        let body =
            json!({"aliases": {"shop": {}}, "mappings": {"properties": {column: {"type": kind}}}});
        self.sql.run(&format!("SELECT snapdex.{function}('items', '{body}')"))?;
        self.await_build()
    }

    fn remap(&mut self, column: &str) -> Result<()> {
        self.mapped = self.sql.value(&format!("SELECT {column} FROM items"))?;
        self.build("rebuild_index", column, "keyword")
    }

    fn rebuild(&mut self) -> Result<()> {
        self.sql.run("SELECT snapdex.rebuild_index('items')")?;
        self.await_build()
    }

    fn await_build(&mut self) -> Result<()> {
        if self.cluster.connector().is_some() {
            self.sql.run("SELECT snapdex.wait_for_index('items')")?;
        }
        Ok(())
    }

    fn dump(&mut self, step: usize) -> Result<()> {
        self.dumps.push(step);
        await_marks(&self.cluster, "items")?;
        run(&self.cluster, &format!(r#"pg_dump --clean --if-exists -t items "$DB" -f {step}.sql"#))
    }

    /// Restores any earlier dump, perhaps after an attempt that was interrupted.
    fn restore(&mut self) -> Result<()> {
        if self.cluster.connector().is_some() {
            await_upkeep(&mut self.sql)?;
        }
        let dump = *self.dumps.choose(&mut self.rng).expect("the first step makes one");
        if let Some(line) = ["CREATE TABLE", "COPY"].get(self.rng.random_range(0..4)) {
            run(&self.cluster, &format!("sed '/^{line}/,$d' {dump}.sql | {RESTORE}"))?;
        }
        run(&self.cluster, &format!("{RESTORE} -f {dump}.sql"))?;
        if !self.columns(true)?.is_empty() {
            return self.rebuild();
        }
        // The dump lacks the mapped column. The definition is kept, and shows no other until it gets a body.
        assert_fails(self.rebuild(), "22023", "");
        assert_eq!(self.cluster.http(0).get("/shop/_search?timeout=1s")?.status, 503);
        let other = self.columns(false)?.remove(0);
        self.remap(&other)
    }

    fn step(&mut self, step: usize) -> Result<()> {
        let shown = self.columns(true)?.remove(0);
        let hidden = self.columns(false)?;
        let other = hidden.choose(&mut self.rng).expect("the last is never dropped");
        let rename = |from: &str, to: &str| format!("ALTER TABLE items RENAME {from} TO {to};");
        let add = |name: &str| format!("ALTER TABLE items ADD {name} text DEFAULT 'v{step}';");
        let new = format!("c{step}");
        let kind = self.rng.random_range(0..14);
        println!("step {step}: kind {kind}, with {shown} shown and {other} of {hidden:?}");
        let change = match kind {
            0 => rename(&shown, &new),
            1 => rename(other, &new),
            2 => rename(&shown, &new) + &rename(other, &shown) + &rename(&new, other),
            3 if hidden.len() > 1 => {
                format!("ALTER TABLE items DROP {other}; {}", rename(&shown, other))
            }
            3 | 4 => add(&new),
            5 => {
                assert_fails(self.build("rebuild_index", other, "lnog"), "22023", "lnog");
                return Ok(());
            }
            6 => return self.remap(other),
            7 => return self.rebuild(),
            // A namesake succeeds the mapped column, which is private from then on.
            8 => {
                self.sql.run(&(rename(&shown, &new) + &add(&shown)))?;
                self.remap(&shown)?;
                if self.rng.random_bool(0.5) {
                    return Ok(());
                }
                format!("ALTER TABLE items DROP {new}")
            }
            9 | 10 => return self.dump(step),
            _ => return self.restore(),
        };
        self.sql.run(&change).map(drop)
    }
}

fn check(options: Options, seed: u64) -> Result<()> {
    println!("seed {seed}");
    let cluster = options.nodes(1).start()?;
    let sql = cluster.sql()?;
    let rng = StdRng::seed_from_u64(seed);
    let mut history = History { cluster, sql, rng, mapped: "b".into(), dumps: Vec::new() };
    history.sql.run(
        "CREATE TABLE items (id int PRIMARY KEY, a text, b text, c text);
         INSERT INTO items VALUES (1, 'a', 'b', 'c')",
    )?;
    history.build("create_index", "b", "keyword")?;
    history.dump(0)?;
    for step in 1..=STEPS {
        history.step(step)?;
        let shown = history.columns(true)?.remove(0);
        let source = definitions::first_source(&history.cluster, "shop")?;
        assert_eq!(source, json!({shown: history.mapped}), "seed {seed}, step {step}");
    }
    Ok(())
}

#[test]
fn the_extension_keeps_a_definition_through_a_random_history() -> Result<()> {
    seeds(1..2).try_for_each(|seed| check(Cluster::options().postgres(), seed))
}

#[test]
fn the_connector_keeps_a_definition_through_a_random_history() -> Result<()> {
    seeds(1..2).try_for_each(|seed| check(Cluster::options().managed(), seed))
}
