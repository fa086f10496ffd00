//! No command changes a mark, and writing one fails no command.

use std::thread;

use super::*;

/// Runs a dump with `psql`, which goes on after each error.
fn run_despite_errors(cluster: &Cluster, file: &str) -> Result<()> {
    run(cluster, &format!(r#"psql -Xq "$DB" -f {file} 2>/dev/null"#))
}

impl Table<'_> {
    fn dump_schema(&self, options: &str) -> Result<()> {
        run(
            self.cluster,
            &format!(r#"pg_dump --schema-only {options} -t {} "$DB" -f schema"#, self.name),
        )
    }

    /// Waits until its columns have these marks again.
    fn await_marks(&self, expected: &str) -> Result<()> {
        wait_for("the former marks", || {
            ensure!(self.marks()? == expected);
            Ok(())
        })
    }
}

#[test]
fn a_dump_that_is_run_over_a_live_table_moves_no_mark() -> Result<()> {
    with_both(&[
        |it| over_a_live_table(it, "kept", ""),
        |it| over_a_live_table(it, "cleaned", "--clean"),
    ])
}

fn over_a_live_table(cluster: &Cluster, name: &str, options: &str) -> Result<()> {
    let table = Table::create(cluster, name, "public note")?;
    table.index("public")?;
    cluster.sql()?.run(&format!("CREATE VIEW ids_of_{name} AS SELECT id FROM {name}"))?;
    let marks = table.marks()?;
    table.dump_schema(options)?;
    table.dump("older")?;
    table.swap("public", "note")?;
    run_despite_errors(cluster, "schema")?;
    table.expect("note", "public")?;
    table.await_marks(&marks)?;

    cluster.sql()?.run(&format!("DROP VIEW ids_of_{name}"))?;
    table.dump("fresh")?;
    table.restore("older")?;
    table.expect_refusal()?;
    table.restore("fresh")?;
    table.expect("note", "public")
}

#[test]
fn marks_that_have_moved_while_the_connector_was_down_show_no_other_column() -> Result<()> {
    let cluster = Cluster::options().nodes(1).managed().start()?;
    for (name, has_seen_swap) in [("seen", true), ("unseen", false)] {
        let table = Table::create(&cluster, name, "public note")?;
        table.index("public")?;
        table.dump_schema("")?;
        if has_seen_swap {
            table.swap("public", "note")?;
        }
        await_upkeep(&mut cluster.sql()?)?;
        cluster.kill(CONNECTOR)?;
        if !has_seen_swap {
            table.swap("public", "note")?;
        }
        run_despite_errors(&cluster, "schema")?;
        table.dump("fresh")?;
        table.restore_unseen("fresh")?;
        cluster.restart(CONNECTOR)?;
        table.expect_refusal()?;
    }
    Ok(())
}

#[test]
fn a_newer_dump_does_not_mark_a_table_that_was_restored_without_marks() -> Result<()> {
    with_both(&[|cluster| {
        let table = Table::create(cluster, "unmarked", "title note")?;
        table.index("title")?;
        table.dump_without_marks("older")?;
        table.alter(&["DROP note", "ADD note text DEFAULT 'public'"])?;
        table.remap("note")?;
        table.dump_schema("")?;
        table.restore("older")?;
        table.expect_refusal()?;
        run_despite_errors(cluster, "schema")?;
        table.expect_refusal()
    }])
}

#[test]
fn an_estimate_replaces_no_mark_until_the_index_is_dropped() -> Result<()> {
    with_both(&[|cluster| {
        let table = Table::create(cluster, "tuned", "title note")?;
        table.index("title")?;
        let marks = table.marks()?;
        let reset = "ALTER note RESET (n_distinct_inherited)";
        table.alter(&["ALTER title SET (n_distinct_inherited = -0.2, n_distinct = 5)", reset])?;
        table.await_marks(&marks)?;
        let mut sql = cluster.sql()?;
        let estimate = "ANALYZE tuned; SELECT n_distinct FROM pg_stats WHERE (tablename, attname) = ('tuned', 'title')";
        assert_eq!(sql.value(estimate)?, "5");
        table.dump("dump")?;
        table.restore("dump")?;
        table.expect("title", "title")?;

        sql.run("SELECT snapdex.drop_index('tuned')")?;
        table.alter(&[reset])?;
        assert_ne!(table.marks()?, marks);
        Ok(())
    }])
}

#[test]
fn a_build_waits_for_a_grant_on_a_column() -> Result<()> {
    let cluster = Cluster::options().nodes(1).postgres().start()?;
    let table = Table::create(&cluster, "items", "title")?;
    let mut granter = cluster.sql()?;
    granter.run("BEGIN; GRANT SELECT (title) ON items TO PUBLIC")?;
    let is_awaited =
        "SELECT count(*) > 0 FROM pg_locks WHERE locktype = 'transactionid' AND NOT granted";
    thread::scope(|scope| {
        let build = scope.spawn(|| table.index("title"));
        wait_until(&mut cluster.sql()?, is_awaited)?;
        granter.run("COMMIT")?;
        build.join().expect("the build does not panic")
    })?;
    assert_eq!(
        granter.value("SELECT has_column_privilege('public', 'items', 'title', 'SELECT')")?,
        "t"
    );
    await_marks(&cluster, "items")
}

#[test]
fn the_connector_marks_a_new_column_only_once_it_has_stayed_as_it_is() -> Result<()> {
    let cluster = Cluster::options().nodes(1).managed().start()?;
    let table = Table::create(&cluster, "items", "title")?;
    table.index("title")?;
    cluster.kill(CONNECTOR)?;
    let marks = table.marks()?;
    let mut sql = cluster.sql()?;
    // This session stands in for the connector's, so that each round comes just after a command.
    let round = "SELECT snapdex.mark_new_columns()";
    for command in ["ALTER TABLE items ADD note text", "GRANT SELECT (note) ON items TO PUBLIC"] {
        sql.run(command)?;
        sql.run(round)?;
        assert_eq!(table.marks()?, marks, "{command}");
    }
    sql.run(round)?;
    assert_ne!(table.marks()?, marks);
    Ok(())
}
