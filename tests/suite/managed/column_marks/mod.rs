//! A restored table takes an index over only with the recorded names, marks and order, with the extension and
//! the connector.

mod upgrades;
mod views;
mod written_once;

use super::definitions::{dump, first_source, restore};
use super::restores::{await_build, await_marks, await_upkeep, build_after, mapping_of, run};
use super::*;
use crate::postgres::databases::connect;
use crate::postgres::restart_with;

/// A table with one row, whose index maps one column.
struct Table<'a> {
    cluster: &'a Cluster,
    name: &'a str,
}

impl<'a> Table<'a> {
    /// Each of the `columns` holds its own first name.
    fn create(cluster: &'a Cluster, name: &'a str, columns: &str) -> Result<Table<'a>> {
        let columns = columns.split(' ').map(|it| format!(", {it} text DEFAULT '{it}'"));
        let columns = String::from_iter(columns);
        cluster.sql()?.run(&format!(
            "CREATE TABLE {name} (id int PRIMARY KEY {columns}); INSERT INTO {name} VALUES (1)"
        ))?;
        Ok(Table { cluster, name })
    }

    fn index(&self, column: &str) -> Result<()> {
        let body = mapping_of(column);
        self.cluster
            .sql()?
            .run(&format!("SELECT snapdex.create_index('{}', {body})", self.name))?;
        await_build(self.cluster, self.name)
    }

    fn remap(&self, column: &str) -> Result<()> {
        build_after(self.cluster, self.name, "", Some(&mapping_of(column)))
    }

    fn alter(&self, commands: &[&str]) -> Result<()> {
        let commands = commands.iter().map(|it| format!("ALTER TABLE {} {it};", self.name));
        self.cluster.sql()?.run(&String::from_iter(commands)).map(drop)
    }

    fn swap(&self, one: &str, other: &str) -> Result<()> {
        let pairs = [(one, "swapped"), (other, one), ("swapped", other)];
        self.alter(
            &pairs.map(|(from, to)| format!("RENAME {from} TO {to}")).each_ref().map(|it| &**it),
        )
    }

    /// Its columns' marks, in their order.
    fn marks(&self) -> Result<String> {
        self.cluster.sql()?.value(&format!(
            "SELECT string_agg(substring(attoptions::text, 'n_distinct_inherited=([^,}}]*)'), ' ' ORDER BY attnum)
             FROM pg_attribute WHERE attrelid = '{}'::regclass",
            self.name
        ))
    }

    fn dump(&self, file: &str) -> Result<()> {
        run(self.cluster, &format!(r#"pg_dump --clean -t '{}*' "$DB" -f {file}"#, self.name))
    }

    /// As an earlier release would. The connector needs the rest of what an index adds to a dump.
    fn dump_without_marks(&self, file: &str) -> Result<()> {
        self.dump(file)?;
        run(self.cluster, &format!("sed -i '/n_distinct/d' {file}"))
    }

    /// Restores it once the connector has recorded its columns' names.
    fn restore(&self, file: &str) -> Result<()> {
        if self.cluster.connector().is_some() {
            await_upkeep(&mut self.cluster.sql()?)?;
        }
        self.restore_unseen(file)
    }

    fn restore_unseen(&self, file: &str) -> Result<()> {
        run(self.cluster, &format!(r#"psql -Xq1 -v ON_ERROR_STOP=1 "$DB" -f {file}"#))
    }

    /// Checks the first answer of the index, which is built by itself.
    fn expect(&self, column: &str, value: &str) -> Result<()> {
        assert_eq!(first_source(self.cluster, self.name)?, json!({column: value}), "{}", self.name);
        await_build(self.cluster, self.name)
    }

    fn expect_refusal(&self) -> Result<()> {
        self.expect_refusal_for("not certain which column")
    }

    fn expect_refusal_for(&self, difference: &str) -> Result<()> {
        for body in [None, Some(r#"'{"settings": {"number_of_shards": 2}}'"#)] {
            let rebuilt = build_after(self.cluster, self.name, "", body);
            assert_fails(rebuilt, "22023", difference);
        }
        let search = format!("/{}/_search?timeout=1s", self.name);
        assert_ne!(self.cluster.http(0).get(&search)?.status, 200, "{}", self.name);
        Ok(())
    }
}

fn with_both(cases: &[fn(&Cluster) -> Result<()>]) -> Result<()> {
    for options in [Cluster::options().postgres(), Cluster::options().managed()] {
        let cluster = options.nodes(1).start()?;
        cases.iter().try_for_each(|case| case(&cluster))?;
    }
    Ok(())
}

#[test]
fn a_dump_that_has_the_mapped_column_needs_no_body() -> Result<()> {
    with_both(&[
        after_a_dropped_column,
        after_a_retired_column,
        before_the_column_was_mapped,
        of_a_partitioned_table,
    ])
}

#[test]
fn a_dump_from_before_a_renaming_or_another_key_needs_a_body() -> Result<()> {
    with_both(&[before_two_names_moved_along, with_another_key, with_columns_in_another_order])
}

#[test]
fn a_renaming_after_the_takeover_is_followed() -> Result<()> {
    with_both(&[|cluster| {
        let table = Table::create(cluster, "items", "public note")?;
        table.index("public")?;
        table.dump("dump")?;
        // Without its key, the table cannot be indexed.
        run(cluster, "sed -i '/ADD CONSTRAINT items_pkey/s/.*/    ADD later int;/' dump")?;
        table.restore("dump")?;
        if cluster.connector().is_some() {
            // Nor can the connector finish what it begins with the takeover.
            assert_fails(await_build(cluster, "items"), "22023", "primary key");
        }
        table.swap("public", "note")?;
        table.alter(&["ADD PRIMARY KEY (id)"])?;
        build_after(cluster, "items", "", None)?;
        table.expect("note", "public")
    }])
}

#[test]
fn a_dump_that_lacks_the_mapped_column_shows_no_namesake() -> Result<()> {
    with_both(&[from_before_the_index, from_before_a_replacement, with_a_copied_mark])
}

fn after_a_dropped_column(cluster: &Cluster) -> Result<()> {
    let table = Table::create(cluster, "dropped", "legacy title price")?;
    table.alter(&["DROP legacy"])?;
    table.index("title")?;
    table.dump("fresh")?;
    table.restore("fresh")?;
    table.expect("title", "title")
}

fn before_two_names_moved_along(cluster: &Cluster) -> Result<()> {
    let table = Table::create(cluster, "moved", "note public")?;
    table.index("public")?;
    table.dump("first")?;
    table.alter(&["DROP note", "RENAME public TO note"])?;
    table.dump("second")?;
    table.restore("second")?;
    table.expect("note", "public")?;
    table.alter(&["ADD public text"])?;
    table.restore("first")?;
    table.expect_refusal_for("[note], since the one with that name has another mark")?;
    table.restore("second")?;
    table.expect("note", "public")?;
    table.restore("first")?;
    table.remap("public")?;
    table.expect("public", "public")
}

fn with_another_key(cluster: &Cluster) -> Result<()> {
    let table = Table::create(cluster, "rekeyed", "title email")?;
    table.index("title")?;
    let rekey = |column| {
        table.alter(&[&format!("DROP CONSTRAINT rekeyed_pkey, ADD PRIMARY KEY ({column})")])
    };
    rekey("id, email")?;
    table.dump("older")?;
    table.restore("older")?;
    table.expect("title", "title")?;
    rekey("id")?;
    table.remap("title")?;
    table.restore("older")?;
    table.expect_refusal_for("its key has the column [email]")
}

fn with_columns_in_another_order(cluster: &Cluster) -> Result<()> {
    let table = Table::create(cluster, "reordered", "title note")?;
    table.index("title")?;
    table.dump("dump")?;
    run(cluster, "sed -i '/^    id integer/{h;d};/^    title text/G' dump")?;
    table.restore("dump")?;
    table.expect_refusal_for("another order")
}

fn after_a_retired_column(cluster: &Cluster) -> Result<()> {
    let table = Table::create(cluster, "retired", "legacy a b note c d")?;
    table.alter(&["DROP legacy"])?;
    table.index("note")?;
    table.alter(&["RENAME note TO old_note", "ADD note text DEFAULT 'new', ADD e int"])?;
    table.remap("note")?;
    table.dump("dump")?;
    for change in ["RENAME old_note TO unused", "ADD later int"] {
        table.alter(&[change])?;
        table.restore("dump")?;
        table.expect("note", "new")?;
    }
    Ok(())
}

fn before_the_column_was_mapped(cluster: &Cluster) -> Result<()> {
    let table = Table::create(cluster, "grown", "title")?;
    table.index("title")?;
    table.alter(&["ADD note text DEFAULT 'new'"])?;
    await_marks(cluster, table.name)?;
    table.dump("dump")?;
    table.remap("note")?;
    table.restore("dump")?;
    table.expect("note", "new")
}

fn of_a_partitioned_table(cluster: &Cluster) -> Result<()> {
    let table = Table { cluster, name: "parted" };
    let mut sql = cluster.sql()?;
    sql.run(
        "CREATE TABLE parted (id int PRIMARY KEY, note text, public text) PARTITION BY RANGE (id);
         CREATE TABLE parted_all PARTITION OF parted DEFAULT; INSERT INTO parted VALUES (1, 'note', 'public');
         ALTER TABLE parted ALTER public SET (n_distinct_inherited = 7)",
    )?;
    table.index("public")?;
    let estimates = "ANALYZE parted; SELECT string_agg(n_distinct::text, ' ' ORDER BY attname)
        FROM pg_stats WHERE tablename = 'parted'";
    assert_eq!(sql.value(estimates)?, "-1 -1 7");
    table.dump("dump")?;
    table.alter(&["DROP note"])?;
    // PostgreSQL refuses to drop a partition's own key.
    run(cluster, "sed -i '/DROP CONSTRAINT parted_all_pkey/d' dump")?;
    table.restore("dump")?;
    table.expect("public", "public")?;
    table.alter(&["DROP note", "RENAME public TO note"])?;
    table.restore("dump")?;
    table.expect_refusal()
}

fn from_before_the_index(cluster: &Cluster) -> Result<()> {
    let table = Table::create(cluster, "unmarked", "title note")?;
    table.index("title")?;
    table.dump_without_marks("dump")?;
    table.alter(&["DROP note", "ADD note text DEFAULT 'new'"])?;
    table.remap("note")?;
    for _ in 0..2 {
        table.restore("dump")?;
        table.expect_refusal()?;
    }
    table.remap("note")?;
    table.expect("note", "note")
}

/// The former column was once mapped, and the history after each restore maps another.
fn from_before_a_replacement(cluster: &Cluster) -> Result<()> {
    let table = Table::create(cluster, "replaced", "title note")?;
    table.index("note")?;
    table.dump("first")?;
    for (value, file) in [("second", "second"), ("third", "third")] {
        table.remap("title")?;
        table.alter(&["DROP note", &format!("ADD note text DEFAULT '{value}'")])?;
        table.remap("note")?;
        table.dump(file)?;
        table.restore("first")?;
        table.expect_refusal()?;
    }
    table.restore("second")?;
    table.expect_refusal()?;
    table.restore("third")?;
    table.expect("note", "third")
}

fn with_a_copied_mark(cluster: &Cluster) -> Result<()> {
    let table = Table::create(cluster, "copied", "note public")?;
    table.index("public")?;
    table.dump("dump")?;
    run(
        cluster,
        "sed -i '/COLUMN note SET/d;/COLUMN public SET/{p;s/COLUMN public/COLUMN note/}' dump",
    )?;
    table.restore("dump")?;
    table.expect_refusal()
}

#[test]
fn the_connectors_full_dump_needs_no_body_and_shows_no_column_that_came_while_it_was_down()
-> Result<()> {
    let cluster = Cluster::options().nodes(1).managed().start()?;
    let dropped = Table::create(&cluster, "dropped", "legacy title price")?;
    dropped.alter(&["DROP legacy"])?;
    dropped.index("title")?;
    let replaced = Table::create(&cluster, "replaced", "note")?;
    replaced.index("note")?;
    cluster.kill(CONNECTOR)?;
    replaced.alter(&["DROP note", "ADD note text DEFAULT 'private'"])?;
    let unbuilt = Table::create(&cluster, "unbuilt", "note public")?;
    cluster
        .sql()?
        .run(&format!("SELECT snapdex.create_index('unbuilt', {})", mapping_of("public")))?;
    unbuilt.alter(&["DROP note", "RENAME public TO note", "ADD public text DEFAULT 'private'"])?;
    dump(&cluster)?;
    cluster.restart(CONNECTOR)?;
    restore(&cluster)?;
    dropped.expect("title", "title")?;
    unbuilt.expect("note", "public")?;
    replaced.expect_refusal()
}

#[test]
fn marking_a_column_costs_the_connector_no_rebuild() -> Result<()> {
    let cluster = Cluster::options().nodes(1).managed().start()?;
    let table = Table::create(&cluster, "items", "title")?;
    table.index("title")?;
    let mut locker = cluster.sql()?;
    // The index is rebuilt for this, while the column cannot be marked.
    cluster.pause(CONNECTOR)?;
    table.alter(&["ALTER title RESET (n_distinct_inherited)"])?;
    locker.run("BEGIN; LOCK items IN SHARE UPDATE EXCLUSIVE MODE")?;
    cluster.resume(CONNECTOR)?;
    table.expect("title", "title")?;
    let mut report = cluster.sql()?;
    report.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")?;
    locker.run("COMMIT")?;
    await_marks(&cluster, "items")?;
    assert_eq!(report.search("items", "{}")?["hits"]["total"]["value"], 1);
    report.run("COMMIT")?;
    table.dump("dump")?;
    table.restore("dump")?;
    table.expect("title", "title")
}
