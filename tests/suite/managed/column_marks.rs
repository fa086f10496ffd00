//! A restored table's columns are known by their marks, with the extension and the connector.

use snapdex_tests::{Release, Signal};

use super::definitions::{dump, first_source, restore};
use super::restores::{await_build, await_marks, build_after, mapping_of, run};
use super::*;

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

    fn dump(&self, file: &str) -> Result<()> {
        run(self.cluster, &format!(r#"pg_dump --clean -t '{}*' "$DB" -f {file}"#, self.name))
    }

    fn restore(&self, file: &str) -> Result<()> {
        run(self.cluster, &format!(r#"psql -Xq1 -v ON_ERROR_STOP=1 "$DB" -f {file}"#))
    }

    /// Checks the first answer of the index, which is built by itself.
    fn expect(&self, column: &str, value: &str) -> Result<()> {
        assert_eq!(first_source(self.cluster, self.name)?, json!({column: value}), "{}", self.name);
        await_build(self.cluster, self.name)
    }

    fn expect_refusal(&self) -> Result<()> {
        // `wait_for_index` reports a refused body until the next request, so that one comes first.
        for body in [Some(r#"'{"settings": {"number_of_shards": 2}}'"#), None] {
            let rebuilt = build_after(self.cluster, self.name, "", body);
            assert_fails(rebuilt, "22023", "not certain which column");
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
        after_two_names_moved_along,
        after_a_retired_column,
        before_the_column_was_mapped,
        of_a_partitioned_table,
    ])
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

fn after_two_names_moved_along(cluster: &Cluster) -> Result<()> {
    let table = Table::create(cluster, "moved", "note public")?;
    table.index("public")?;
    table.dump("first")?;
    table.alter(&["DROP note", "RENAME public TO note"])?;
    table.dump("second")?;
    table.restore("second")?;
    table.expect("note", "public")?;
    table.alter(&["ADD public text"])?;
    table.restore("first")?;
    table.expect("public", "public")?;
    table.restore("second")?;
    table.expect("note", "public")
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
    table.alter(&["DROP note", "RENAME public TO note"])?;
    // PostgreSQL refuses to drop a partition's own key.
    run(cluster, "sed -i '/DROP CONSTRAINT parted_all_pkey/d' dump")?;
    table.restore("dump")?;
    table.expect("public", "public")
}

fn from_before_the_index(cluster: &Cluster) -> Result<()> {
    let table = Table::create(cluster, "unmarked", "title note")?;
    table.index("title")?;
    table.dump("dump")?;
    run(cluster, "sed -i '/n_distinct/d' dump")?;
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
    run(cluster, "sed -i '/COLUMN public SET/{p;s/COLUMN public/COLUMN note/}' dump")?;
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
fn a_restored_view_shows_no_column_that_its_index_never_showed() -> Result<()> {
    let cluster = Cluster::options().nodes(1).postgres().start()?;
    Table::create(&cluster, "base", "note public")?;
    let view = Table { cluster: &cluster, name: "shown" };
    for column in ["note", "public"] {
        cluster.sql()?.run(&format!(
            "DROP VIEW IF EXISTS shown; CREATE VIEW shown AS
             SELECT id, lower({column}) AS note FROM base WHERE note <> ''"
        ))?;
        view.index("note")?;
        view.dump(column)?;
    }
    view.restore("note")?;
    assert_fails(build_after(&cluster, "shown", "", None), "22023", "[base.note]");
    assert_eq!(cluster.http(0).get("/shown/_search?timeout=1s")?.status, 503);
    view.restore("public")?;
    view.expect("note", "public")
}

/// One table is locked at first, as it would be by a `VACUUM`.
fn check_upgrade(cluster: &mut Cluster) -> Result<()> {
    for name in ["idle", "busy"] {
        Table::create(cluster, name, "note public")?.index("public")?;
    }
    cluster.sql()?.run("DROP FUNCTION IF EXISTS snapdex.scan")?;
    dump(cluster)?;
    cluster
        .sql()?
        .run("BEGIN; LOCK busy IN SHARE UPDATE EXCLUSIVE MODE; PREPARE TRANSACTION 'busy'")?;
    cluster.signal_dev(Signal::SIGTERM)?;
    cluster.upgrade()?;
    await_marks(cluster, "idle")?;
    cluster.sql()?.run("COMMIT PREPARED 'busy'")?;
    for name in ["idle", "busy"] {
        let table = Table { cluster, name };
        await_marks(cluster, name)?;
        table.expect("public", "public")?;
        table.dump("table")?;
        table.alter(&["DROP note", "RENAME public TO note", "ADD public text"])?;
        table.restore("table")?;
        table.expect("public", "public")?;
    }

    // The definitions in that release's dump have no marks.
    if cluster.connector().is_some() {
        restore(cluster)?;
        return Table { cluster, name: "idle" }.expect("public", "public");
    }
    cluster.sql()?.run("CREATE DATABASE old")?;
    run(cluster, r#"psql -Xq1 -v ON_ERROR_STOP=1 "$DB dbname=old" -f dump"#)?;
    Table { cluster, name: "old.idle" }.expect("public", "public")
}

#[test]
fn an_upgrade_marks_the_extensions_indexes() -> Result<()> {
    let Some(mut cluster) = Cluster::released_on_postgres(Release::Format9)? else { return Ok(()) };
    Table::create(&cluster, "base", "note")?;
    cluster.sql()?.run("CREATE VIEW shown AS TABLE base; SELECT snapdex.create_index('shown')")?;
    check_upgrade(&mut cluster)?;
    await_marks(&cluster, "base")
}

#[test]
fn an_upgrade_marks_the_connectors_indexes() -> Result<()> {
    check_upgrade(&mut Cluster::options().nodes(1).managed().released(Release::Format9)?.start()?)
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
