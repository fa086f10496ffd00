//! Seeded histories of DDL, failed rebuilds, older schema files, dumps and restores, with the extension and the connector.
//!
//! The index reads one column. No two columns of any history have the same value, so a hit tells whether
//! a private one is shown, whatever the columns are called by then. A restored table must take the index over
//! just if it has that column under the name that this last had.

use anyhow::Context;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use snapdex_tests::{Options, seeds, sqlstate};

use super::restores::{await_marks, await_upkeep, run};
use super::*;

const STEPS: usize = 40;
const RESTORE: &str = r#"psql -Xq -v ON_ERROR_STOP=1 "$DB""#;

struct History {
    cluster: Cluster,
    sql: Sql,
    rng: StdRng,
    /// The value of the column that the last body mapped.
    mapped: String,
    /// The steps at which the table was dumped. The first has no marks, like an earlier release's.
    dumps: Vec<usize>,
    /// The restores that were wrongly accepted or refused. They fail the test at its end, so as to hide no leak.
    surprises: Vec<String>,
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

    fn settle(&mut self) -> Result<()> {
        if self.cluster.connector().is_some() { await_upkeep(&mut self.sql) } else { Ok(()) }
    }

    fn dump(&mut self, step: usize) -> Result<()> {
        self.dumps.push(step);
        let dump = r#"pg_dump -t items "$DB""#;
        run(
            &self.cluster,
            &format!(
                "{dump} --clean --if-exists -f {step}.sql; {dump} -s -f {step}.schema; {dump} -s --clean -f {step}.clean"
            ),
        )
    }

    fn any_dump(&mut self) -> usize {
        *self.dumps.choose(&mut self.rng).expect("the first step makes one")
    }

    /// Runs an earlier dump of the schema over the table, which a view keeps from being dropped.
    fn run_schema_file(&mut self) -> Result<()> {
        let kind = if self.rng.random_bool(0.5) { "schema" } else { "clean" };
        let dump = self.any_dump();
        println!("{dump}.{kind} is run over the table");
        self.sql.run("CREATE VIEW ids AS SELECT id FROM items")?;
        run(&self.cluster, &format!(r#"psql -Xq "$DB" -f {dump}.{kind} 2>/dev/null"#))?;
        self.sql.run("DROP VIEW ids").map(drop)
    }

    /// Restores a dump, perhaps after an attempt that was interrupted.
    fn load(&mut self, dump: usize, step: usize) -> Result<()> {
        println!("{dump}.sql is restored");
        if let Some(line) = ["CREATE TABLE", "COPY"].get(self.rng.random_range(0..4)) {
            run(&self.cluster, &format!("sed '/^{line}/,$d' {dump}.sql | {RESTORE}"))?;
        }
        // Columns that have no marks are new ones each time.
        let values = format!("s/^1\ta\tb\tc$/1\ta{step}\tb{step}\tc{step}/");
        let edit = if dump == 0 { &values } else { "" };
        run(&self.cluster, &format!("sed '{edit}' {dump}.sql | {RESTORE}"))
    }

    /// Whether the index can be built with no body. If not, it must show nothing.
    fn is_accepted(&mut self) -> Result<bool> {
        match self.rebuild() {
            Ok(()) => self.expect_mapped_column("shop").map(|()| true),
            Err(error) if sqlstate(&error) == Some("22023") => {
                assert_eq!(self.cluster.http(0).get("/shop/_search?timeout=1s")?.status, 503);
                Ok(false)
            }
            Err(error) => Err(error),
        }
    }

    fn expect_mapped_column(&mut self, index: &str) -> Result<()> {
        let source = definitions::first_source(&self.cluster, index)?;
        let expected = self.columns(true)?.pop().map(|name| json!({name: self.mapped}));
        ensure!(
            Some(&source) == expected.as_ref(),
            "{index} shows {source}, and {} is mapped",
            self.mapped
        );
        Ok(())
    }

    /// Restores earlier dumps. If none is accepted, it gives a body.
    fn restore(&mut self, step: usize) -> Result<()> {
        let recorded = self.columns(true)?;
        self.settle()?;
        loop {
            let dump = self.any_dump();
            self.load(dump, step)?;
            let mut is_accepted = self.is_accepted()?;
            if !is_accepted && self.rng.random_bool(0.5) {
                self.run_schema_file()?;
                is_accepted = self.is_accepted()?;
            }
            if is_accepted != (self.columns(true)? == recorded) {
                self.surprises
                    .push(format!("step {step}: is_accepted is {is_accepted} for {dump}.sql"));
            }
            if is_accepted {
                return Ok(());
            }
            if self.rng.random_bool(0.6) {
                let any = [self.columns(true)?, self.columns(false)?].concat();
                let column = any.choose(&mut self.rng).expect("the table has columns");
                return self.remap(column);
            }
        }
    }

    /// Runs a schema file, and restores a dump that has been made just after that. No connector runs meanwhile.
    fn restore_fresh_dump(&mut self, step: usize) -> Result<()> {
        self.await_marks()?;
        self.dump(step)?;
        if self.cluster.connector().is_none() {
            self.run_schema_file()?;
            self.sql.run(&format!("CREATE DATABASE d{step}"))?;
            run(&self.cluster, &format!(r#"pg_dump "$DB" | psql -Xq "$DB dbname=d{step}""#))?;
            self.expect_mapped_column(&format!("d{step}.shop"))?;
            return self.sql.run(&format!("DROP DATABASE d{step} (FORCE)")).map(drop);
        }
        self.cluster.kill(CONNECTOR)?;
        self.run_schema_file()?;
        run(
            &self.cluster,
            &format!(r#"pg_dump --clean -t items "$DB" -f fresh; {RESTORE} -f fresh"#),
        )?;
        self.cluster.restart(CONNECTOR)?;
        // That dump may have had moved marks, which can only be refused.
        self.is_accepted()?;
        self.load(step, step)?;
        self.rebuild()
    }

    fn await_marks(&self) -> Result<()> {
        await_marks(&self.cluster, "items")
    }

    fn step(&mut self, step: usize) -> Result<()> {
        let shown = self.columns(true)?.remove(0);
        let hidden = self.columns(false)?;
        let other = hidden.choose(&mut self.rng).expect("the last is never dropped");
        let rename = |from: &str, to: &str| format!("ALTER TABLE items RENAME {from} TO {to};");
        let add = |name: &str| format!("ALTER TABLE items ADD {name} text DEFAULT 'v{step}';");
        let new = format!("c{step}");
        let kind = self.rng.random_range(0..20);
        println!("step {step}: kind {kind}, with {shown} shown and {other} of {hidden:?}");
        let change = match kind {
            0 => rename(&shown, &new),
            1 => rename(other, &new),
            2 | 14 | 15 => rename(&shown, &new) + &rename(other, &shown) + &rename(&new, other),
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
            9 | 10 => return self.await_marks().and_then(|()| self.dump(step)),
            16..=18 => {
                self.run_schema_file()?;
                // The connector undoes what that has done in its next round, unless a build has locked the table.
                return self.rebuild().and_then(|()| self.settle());
            }
            19 => return self.restore_fresh_dump(step),
            _ => return self.restore(step),
        };
        self.sql.run(&change).map(drop)
    }
}

fn check(options: Options, seed: u64) -> Result<()> {
    println!("seed {seed}");
    let cluster = options.nodes(1).start()?;
    let sql = cluster.sql()?;
    let rng = StdRng::seed_from_u64(seed);
    let mut history =
        History { cluster, sql, rng, mapped: "b".into(), dumps: Vec::new(), surprises: Vec::new() };
    history.sql.run(
        "DROP FUNCTION IF EXISTS snapdex.scan; CREATE TABLE items (id int PRIMARY KEY, a text, b text, c text);
         INSERT INTO items VALUES (1, 'a', 'b', 'c')",
    )?;
    history.build("create_index", "b", "keyword")?;
    history.dump(0)?;
    run(&history.cluster, "sed -i '/n_distinct/d' 0.*")?;
    history.dump(1)?;
    for step in 2..=STEPS {
        let outcome = history.step(step).and_then(|()| history.expect_mapped_column("shop"));
        outcome.with_context(|| format!("seed {seed}, step {step}"))?;
    }
    ensure!(history.surprises.is_empty(), "seed {seed}: {:?}", history.surprises);
    Ok(())
}

#[test]
fn the_extension_keeps_a_definition_through_a_random_history() -> Result<()> {
    seeds(1..3).try_for_each(|seed| check(Cluster::options().postgres(), seed))
}

#[test]
fn the_connector_keeps_a_definition_through_a_random_history() -> Result<()> {
    seeds(1..3).try_for_each(|seed| check(Cluster::options().managed(), seed))
}
