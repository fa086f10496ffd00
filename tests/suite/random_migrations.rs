//! Random migrations, failed rebuilds, copies and restores.
//!
//! After each step, every index answers under its table's name and shows just its mapped column, the
//! alias has all of them, and each pin gives its first answer or none.

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use snapdex_tests::random::Random;
use snapdex_tests::{Cluster, Release, Signal, seeds, wait_for};

use crate::managed::definitions as connector;
use crate::postgres::dumps::shell;

const STEPS: usize = 10;
const PSQL: &str = r#"psql -X -v ON_ERROR_STOP=1 "$DB""#;

/// A table with one row. Its mapped column has the table's number, and every other has `secret`.
struct Table {
    name: String,
    mapped: String,
    unmapped: String,
}

struct Run {
    cluster: Cluster,
    random: Random,
    tables: [Table; 2],
    last_name: usize,
    /// Each with the hits that it gave when it was opened.
    pins: Vec<(String, Value)>,
    steps: Vec<String>,
}

impl Run {
    fn start(cluster: Cluster, seed: u64) -> Result<Run> {
        let tables = ["first", "second"].map(|name| Table {
            name: name.into(),
            mapped: "shown".into(),
            unmapped: "hidden".into(),
        });
        let mut sql = cluster.sql()?;
        for (number, Table { name, .. }) in tables.iter().enumerate() {
            sql.run(&format!(
                r#"CREATE TABLE {name} (id int PRIMARY KEY, shown text); INSERT INTO {name} VALUES ({number}, '{number}');
                SELECT snapdex.create_index('{name}', '{{"aliases": {{"both": {{}}}}}}')"#
            ))?;
            if cluster.connector().is_some() {
                sql.run(&format!("SELECT snapdex.wait_for_index('{name}')"))?;
            }
            sql.run(&format!("ALTER TABLE {name} ADD hidden text DEFAULT 'secret'"))?;
        }
        Ok(Run {
            cluster,
            random: Random::new(seed),
            tables,
            last_name: 0,
            pins: Vec::new(),
            steps: Vec::new(),
        })
    }

    fn run(mut self) -> Result<()> {
        for _ in 0..STEPS {
            self.check().and_then(|()| self.step()).with_context(|| self.steps.join("\n"))?;
        }
        self.check().with_context(|| self.steps.join("\n"))
    }

    fn step(&mut self) -> Result<()> {
        let number = self.random.below(2);
        let name = self.tables[number].name.clone();
        let is_managed = self.cluster.connector().is_some();
        let partial = format!(r#"pg_dump --clean --if-exists -t {name} "$DB" -f dump"#);
        let commands = match self.random.below(if is_managed { 5 } else { 10 }) {
            0..3 => format!(r#"{PSQL} -c "{}""#, self.migration(number)),
            3 => {
                let body = r#"{"settings": {"index_name": "other"}, "mappings": {"properties": {"id": {"type": "date"}}}}"#;
                let mut sql = self.cluster.sql()?;
                let asked = sql.run(&format!("SELECT snapdex.rebuild_index('{name}', '{body}')"));
                ensure!(
                    asked.is_err()
                        || sql.run(&format!("SELECT snapdex.wait_for_index('{name}')")).is_err()
                );
                self.steps.push(format!("a failed rebuild of {name}"));
                return Ok(());
            }
            _ if is_managed => {
                self.steps.push("a full restore".into());
                return connector::dump(&self.cluster)
                    .and_then(|()| connector::restore(&self.cluster));
            }
            4 => r#"pg_dump -Fc "$DB" -f dump; pg_restore --clean --jobs 2 -d "$DB" dump"#.into(),
            5 => format!(
                r#"pg_dump --data-only {} "$DB" -f rows; pg_dump --schema-only --clean "$DB" -f schema
                {PSQL} -1 -f schema -f rows"#,
                self.random.pick(&["", "--schema public"])
            ),
            6 => {
                let line = self.random.pick(&["^DROP TABLE", "^CREATE TABLE", "^COPY "]);
                format!("{partial}; sed '/{line}/,$d' dump | {PSQL}; {PSQL} -f dump")
            }
            // The index cannot be built before the migration, which is in the restore's transaction.
            7 | 8 => format!(
                r#"{partial}; {PSQL} -1 -f dump -c 'RESET ALL' -c "{}""#,
                self.migration(number)
            ),
            _ => {
                let copy = self.new_name();
                self.steps.push(format!("a copy called {copy}"));
                self.cluster.sql()?.run(&format!("CREATE DATABASE {copy} TEMPLATE postgres"))?;
                return self.check_indexes(&format!("{copy}."));
            }
        };
        self.steps.push(commands.clone());
        shell(&self.cluster, &commands)
    }

    /// The statements of a change to one table, or of a swap of both.
    fn migration(&mut self, number: usize) -> String {
        let new = self.new_name();
        let [first, second] = &mut self.tables;
        let (Table { name, mapped, unmapped }, other) =
            if number == 0 { (first, second) } else { (second, first) };
        let alter = format!("ALTER TABLE {name}");
        match self.random.below(5) {
            0 => {
                *name = new;
                format!("{alter} RENAME TO {name}")
            }
            1 => {
                std::mem::swap(name, &mut other.name);
                let former = &other.name;
                format!(
                    "{alter} RENAME TO {new}; ALTER TABLE {name} RENAME TO {former}; ALTER TABLE {new} RENAME TO {name}"
                )
            }
            2 => format!("{alter} RENAME {} TO {new}", std::mem::replace(mapped, new.clone())),
            3 => {
                std::mem::swap(mapped, unmapped);
                format!(
                    "{alter} RENAME {mapped} TO {new}; {alter} RENAME {unmapped} TO {mapped}; {alter} RENAME {new} TO {unmapped}"
                )
            }
            _ => format!(
                "{alter} DROP {}, ADD {new} text DEFAULT 'secret'",
                std::mem::replace(unmapped, new.clone())
            ),
        }
    }

    fn new_name(&mut self) -> String {
        self.last_name += 1;
        format!("n{}", self.last_name)
    }

    fn check(&mut self) -> Result<()> {
        self.check_indexes("")?;
        let http = self.cluster.http(0);
        let at = |pin: &str| {
            http.post("/both/_search?timeout=1m", &json!({"pit": {"id": pin}}).to_string())
        };
        for (pin, hits) in &self.pins {
            let response = at(pin)?;
            let is_refused = [404, 503].contains(&response.status);
            ensure!(
                is_refused || response.ok()?["hits"] == *hits,
                "a pin had {hits}, and has {}",
                response.text
            );
        }
        self.pins.push(wait_for("a pin", || {
            let pin = http.pin("both")?;
            let hits = at(&pin)?.ok()?["hits"].take();
            Ok((pin, hits))
        })?);
        Ok(())
    }

    /// An index may refuse while it is rebuilt, but its first answer must be right.
    fn check_indexes(&self, prefix: &str) -> Result<()> {
        for (number, Table { name, mapped, .. }) in self.tables.iter().enumerate() {
            let source = connector::first_source(&self.cluster, &format!("{prefix}{name}"))?;
            ensure!(
                source == json!({"id": number, mapped: number.to_string()}),
                "{name} shows {source}"
            );
        }
        let count = || self.cluster.http(0).get(&format!("/{prefix}both/_count"))?.ok();
        ensure!(wait_for("a count", count)?["count"] == 2, "the alias has lost an index");
        Ok(())
    }
}

#[test]
fn with_the_extension() -> Result<()> {
    for seed in seeds(0..3) {
        let run = Run::start(Cluster::options().nodes(1).postgres().start()?, seed)?;
        run.cluster.sql()?.run("DROP FUNCTION snapdex.scan")?;
        run.run().with_context(|| format!("seed {seed}"))?;
    }
    Ok(())
}

#[test]
fn with_the_extension_after_an_upgrade() -> Result<()> {
    for seed in seeds(3..4) {
        let Some(cluster) = Cluster::released_on_postgres(Release::Format8)? else { return Ok(()) };
        let mut run = Run::start(cluster, seed)?;
        run.cluster.signal_dev(Signal::SIGTERM)?;
        run.cluster.upgrade()?;
        run.cluster.sql()?.run("DROP FUNCTION snapdex.scan")?;
        run.run().with_context(|| format!("seed {seed}"))?;
    }
    Ok(())
}

#[test]
fn with_the_connector() -> Result<()> {
    for seed in seeds(0..2) {
        let run = Run::start(Cluster::options().nodes(1).managed().start()?, seed)?;
        run.run().with_context(|| format!("seed {seed}"))?;
    }
    Ok(())
}
