//! Random migrations, failed rebuilds, copies, subscriptions, upgrades and restores, with the extension and the
//! connector. `managed::random_definitions` restores older dumps.
//!
//! After each step, every index answers under its table's name and shows just its mapped column, the
//! alias has all of them, and each pin gives its first answer or none.

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use snapdex_tests::random::Random;
use snapdex_tests::{Cluster, Release, Signal, Sql, seeds, wait_for};

use crate::managed::definitions as connector;
use crate::managed::restores::{await_marks, await_upkeep};
use crate::postgres::dumps::shell;
use crate::postgres::{assert_fails, restart_with, wait_until};

const PSQL: &str = r#"psql -X -v ON_ERROR_STOP=1 "$DB""#;
const CONNECTOR: &str = "connector-1";

/// A step is given the number of a table.
type Step = fn(&mut Run, usize) -> Result<()>;

/// Each run takes all of these, in a random order.
const STEPS: [Step; 12] = [
    Run::migrate,
    Run::migrate,
    Run::migrate,
    Run::fail_a_rebuild,
    Run::restore_table,
    Run::restore_table_and_migrate,
    Run::restore_table_and_migrate,
    Run::restore_schema_and_rows,
    Run::restore_all,
    Run::reload_rows,
    Run::check_a_copy,
    Run::subscribe_to_a_copy,
];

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

    /// Migrates on the earlier release, and again before the upgraded indexes need have been rebuilt.
    fn upgrade(mut self) -> Result<Run> {
        self.migrate(0)?;
        self.cluster.signal_dev(Signal::SIGTERM)?;
        self.cluster.upgrade()?;
        self.steps.push("an upgrade".into());
        self.migrate(1)?;
        self.tables.iter().try_for_each(|it| await_marks(&self.cluster, &it.name))?;
        Ok(self)
    }

    fn run(mut self) -> Result<()> {
        if !self.is_managed() {
            self.cluster.sql()?.run("DROP FUNCTION snapdex.scan")?;
            restart_with(&self.cluster, "wal_level = logical")?;
        }
        let mut steps = STEPS.to_vec();
        while !steps.is_empty() {
            let step = steps.swap_remove(self.random.below(steps.len()));
            let number = self.random.below(2);
            self.check()
                .and_then(|()| step(&mut self, number))
                .with_context(|| self.steps.join("\n"))?;
        }
        self.check().with_context(|| self.steps.join("\n"))
    }

    fn is_managed(&self) -> bool {
        self.cluster.connector().is_some()
    }

    /// The connection string of a superuser.
    fn superuser(&self, database: &str) -> String {
        let user = if self.is_managed() { "administrator" } else { "postgres" };
        format!("{} user={user} dbname={database}", self.cluster.connection_string())
    }

    fn shell(&mut self, commands: &str) -> Result<()> {
        self.steps.push(commands.into());
        shell(&self.cluster, &format!("DB=\"{}\"; {commands}", self.superuser("postgres")))
    }

    fn migrate(&mut self, number: usize) -> Result<()> {
        let statements = self.migration(number);
        self.shell(&format!(r#"{PSQL} -c "{statements}""#))
    }

    fn fail_a_rebuild(&mut self, number: usize) -> Result<()> {
        self.steps.push(format!("a failed rebuild of {}", self.tables[number].name));
        let body = r#"'{"settings": {"index_name": "other"}, "mappings": {"properties": {"id": {"type": "date"}}}}'"#;
        ensure!(self.rebuild(&self.tables[number], body).is_err(), "it succeeded");
        Ok(())
    }

    fn rebuild(&self, Table { name, .. }: &Table, body: &str) -> Result<()> {
        let mut sql = self.cluster.sql()?;
        sql.run(&format!("SELECT snapdex.rebuild_index('{name}', {body})"))?;
        if self.is_managed() {
            sql.run(&format!("SELECT snapdex.wait_for_index('{name}')"))?;
        }
        Ok(())
    }

    /// Restores it after an attempt that was interrupted, or that succeeded.
    fn restore_table(&mut self, number: usize) -> Result<()> {
        let line = self.random.pick(&["^DROP TABLE", "^CREATE TABLE", "^COPY ", "dump complete"]);
        let dump = self.dump_table(number);
        self.shell(&format!("{dump}; sed '/{line}/,$d' dump | {PSQL} -1 -f -; {PSQL} -f dump"))
    }

    /// The extension cannot build the index before the migration, which is in the restore's transaction.
    /// The connector hears of no command, so it must first see the restored table.
    fn restore_table_and_migrate(&mut self, number: usize) -> Result<()> {
        let restore = format!("{}; {PSQL} -1 -f dump", self.dump_table(number));
        if self.is_managed() {
            self.shell(&restore)?;
            self.check()?;
            return self.migrate(number);
        }
        let statements = self.migration(number);
        self.shell(&format!(r#"{restore} -c 'RESET ALL' -c "{statements}""#))
    }

    fn dump_table(&self, number: usize) -> String {
        format!(r#"pg_dump --clean --if-exists -t {} "$DB" -f dump"#, self.tables[number].name)
    }

    fn restore_schema_and_rows(&mut self, _: usize) -> Result<()> {
        let is_whole = !self.is_managed() && self.random.chance(0.5);
        let rows = if is_whole { "" } else { "--schema public" };
        let schema = self.random.pick(&["", "--no-comments", "--no-acl"]);
        let line =
            self.random.pick(&["^SET", "^CREATE SCHEMA", "^CREATE TABLE public", "dump complete"]);
        self.restore_database(&format!(
            r#"pg_dump --data-only {rows} "$DB" -f rows; pg_dump --schema-only --clean --if-exists {schema} "$DB" -f schema
            sed '/{line}/,$d' schema | {PSQL}; {PSQL} -1 -f schema -f rows"#
        ))?;
        // The connector cannot know that it has seen the last bodies.
        for table in self.tables.iter().filter(|_| self.is_managed()) {
            assert_fails(self.rebuild(table, "NULL"), "22023", "a body with mappings");
            let properties = json!({"id": {"type": "long"}, &table.mapped: {"type": "keyword"}});
            self.rebuild(table, &format!("'{}'", json!({"mappings": {"properties": properties}})))?;
        }
        Ok(())
    }

    fn restore_all(&mut self, _: usize) -> Result<()> {
        if self.is_managed() && self.random.chance(0.4) {
            self.steps.push("a restore into a new database".into());
            connector::dump(&self.cluster)?;
            return connector::restore(&self.cluster);
        }
        let mode = self.random.pick(&["--jobs 2", "--single-transaction", ""]);
        let restore =
            format!(r#"pg_restore --clean {mode} -d "$DB" dump;"#).repeat(1 + self.random.below(2));
        self.restore_database(&format!(r#"pg_dump -Fc "$DB" -f dump; {restore}"#))
    }

    /// The manual says to leave the connector's tables out.
    fn reload_rows(&mut self, _: usize) -> Result<()> {
        let options = if self.is_managed() { "-N snapdex" } else { "" };
        let empty = self.truncation();
        self.shell(&format!(
            r#"pg_dump --data-only {options} "$DB" -f rows; {PSQL} -1 -c '{empty}' -f rows"#
        ))
    }

    fn truncation(&self) -> String {
        format!("TRUNCATE {}, {}", self.tables[0].name, self.tables[1].name)
    }

    fn restore_database(&mut self, commands: &str) -> Result<()> {
        if !self.is_managed() {
            return self.shell(commands);
        }
        self.cluster.kill(CONNECTOR)?;
        self.shell(commands)?;
        connector::follow_restored(&self.cluster)
    }

    /// Returns the copy's name. A template can have no other session, not even the connector's.
    fn copy(&mut self) -> Result<String> {
        let copy = self.new_name();
        self.steps.push(format!("a copy called {copy}"));
        let mut sql = Sql::connect(&self.superuser("postgres"))?;
        if self.is_managed() {
            self.cluster.kill(CONNECTOR)?;
        }
        sql.run(&format!("CREATE DATABASE {copy} TEMPLATE postgres"))?;
        if self.is_managed() {
            self.cluster.restart(CONNECTOR)?;
        }
        Ok(copy)
    }

    /// With the extension it has indexes of its own. Its rows are never the original's.
    fn check_a_copy(&mut self, _: usize) -> Result<()> {
        let copy = self.copy()?;
        if !self.is_managed() {
            self.check_indexes(&format!("{copy}."))?;
        }
        Sql::connect(&self.superuser(&copy))?.run(&self.truncation()).map(drop)
    }

    /// Gets the rows back from a copy that publishes all its tables, and has indexed an unmapped column.
    fn subscribe_to_a_copy(&mut self, number: usize) -> Result<()> {
        let copy = self.copy()?;
        self.steps.push("a subscription to it".into());
        let source = self.superuser(&copy);
        let mut publisher = Sql::connect(&source)?;
        let name = &self.tables[number].name;
        let inferred = json!({"aliases": {}, "mappings": {"dynamic": true}});
        publisher.run(&format!(
            "SELECT snapdex.rebuild_index('{name}', '{inferred}'); CREATE PUBLICATION {copy} FOR ALL TABLES"
        ))?;
        publisher
            .run(&format!("SELECT pg_create_logical_replication_slot('{copy}', 'pgoutput')"))?;
        let mut sql = Sql::connect(&self.superuser("postgres"))?;
        sql.run(&self.truncation())?;
        sql.run(&format!(
            "CREATE SUBSCRIPTION {copy} CONNECTION $${source}$$ PUBLICATION {copy} WITH (create_slot = false)"
        ))?;
        for Table { name, .. } in &self.tables {
            wait_until(&mut sql, &format!("SELECT EXISTS (TABLE {name})"))?;
        }
        // The connector's tables have keys, so theirs never get that far.
        if !self.is_managed() {
            wait_until(
                &mut sql,
                "SELECT bool_and(srsubstate IN ('s', 'r')) FROM pg_subscription_rel",
            )?;
        }
        // On one server, a slot that is being created and the command that drops it wait for each other.
        sql.run(&format!("ALTER SUBSCRIPTION {copy} DISABLE"))?;
        wait_until(
            &mut publisher,
            "SELECT count(*) = 0 FROM pg_stat_activity WHERE backend_type ~ '^logical replication.* worker'
                OR backend_type = 'walsender' AND datname = current_database()",
        )?;
        sql.run(&format!("DROP SUBSCRIPTION {copy}")).map(drop)
    }

    /// The statements of a change to one table, or of a swap of both.
    fn migration(&mut self, number: usize) -> String {
        let new = self.new_name();
        let [first, second] = &mut self.tables;
        let (Table { name, mapped, unmapped }, other) =
            if number == 0 { (first, second) } else { (second, first) };
        let alter = format!("ALTER TABLE {name}");
        match self.random.below(6) {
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
            4 => {
                let former = std::mem::replace(mapped, std::mem::replace(unmapped, new));
                format!(
                    "{alter} DROP {mapped}, ADD {unmapped} text DEFAULT 'secret'; {alter} RENAME {former} TO {mapped}"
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
        // A restore needs the tables' names, which the connector records twice a second.
        if self.is_managed() { await_upkeep(&mut self.cluster.sql()?) } else { Ok(()) }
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
        run.run().with_context(|| format!("seed {seed}"))?;
    }
    Ok(())
}

#[test]
fn with_the_extension_after_an_upgrade() -> Result<()> {
    for seed in seeds(3..4) {
        let Some(cluster) = Cluster::released_on_postgres(Release::Format8)? else { return Ok(()) };
        Run::start(cluster, seed)?.upgrade()?.run().with_context(|| format!("seed {seed}"))?;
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

#[test]
fn with_the_connector_after_an_upgrade() -> Result<()> {
    for seed in seeds(2..3) {
        let cluster = Cluster::options().nodes(1).managed().released(Release::Format8)?.start()?;
        Run::start(cluster, seed)?.upgrade()?.run().with_context(|| format!("seed {seed}"))?;
    }
    Ok(())
}
