//! Random statements that write.

use snapdex_tests::random::{Random, copy_line, sql_key, sql_row, sql_value};

use super::RunConfig;
use super::run::{CoverageEvent, TABLE};

/// A statement, and the lines that follow it if it is a `COPY`.
pub struct WriteStatement {
    pub event: CoverageEvent,
    pub statement: String,
    pub lines: Option<String>,
}

/// Does `undone` in a block that fails, and then `kept`. It returns a row for each that is changed.
pub const ATTEMPT: &str = "CREATE FUNCTION attempt(undone text, kept text) RETURNS SETOF int
    LANGUAGE plpgsql AS $$ DECLARE changed int; BEGIN
        BEGIN EXECUTE undone; RAISE 'undo'; EXCEPTION WHEN raise_exception THEN NULL; END;
        EXECUTE kept;
        GET DIAGNOSTICS changed = ROW_COUNT;
        RETURN QUERY SELECT generate_series(1, changed);
    END $$";

/// Gives every other key a row.
pub fn fill(random: &mut Random, shape: &RunConfig) -> String {
    let rows: Vec<_> = (0..shape.key_count).step_by(2).map(|n| sql_row(&random.row(n))).collect();
    format!("INSERT INTO {TABLE} VALUES {}", rows.join(", "))
}

pub fn write(random: &mut Random, shape: &RunConfig) -> WriteStatement {
    let first = key_number(random, shape);
    let rows = random.pick(&[1, 1, 1, 2, 3, 12]);
    let numbers = (first..first + rows).map(|n| n % shape.key_count);
    let keys: Vec<_> = numbers.clone().map(|n| sql_key(&random.key(n))).collect();
    let rows: Vec<_> = numbers.map(|n| random.row(n)).collect();
    let values = rows.iter().map(sql_row).collect::<Vec<_>>().join(", ");
    let insert = format!("INSERT INTO {TABLE} VALUES {values}");
    let chosen = format!("id IN ({})", keys.join(", "));
    let update = |set: &str| format!("UPDATE {TABLE} SET {set} WHERE {chosen}");
    let column = random.pick(&Vec::from_iter(random.columns())).0;
    let routing = shape.routing_column;

    let kinds = if shape.is_postgres() { 24 } else { 20 };
    let (event, statement) = match random.below(kinds) {
        0 => (CoverageEvent::Insert, insert),
        1..=3 => (CoverageEvent::Insert, format!("{insert} ON CONFLICT DO NOTHING")),
        4..=6 => {
            let set = format!("{column} = EXCLUDED.{column}");
            (CoverageEvent::Upsert, format!("{insert} ON CONFLICT (id) DO UPDATE SET {set}"))
        }
        7 => {
            let statement = format!("COPY {TABLE} FROM STDIN");
            let lines = rows.iter().map(copy_line);
            return WriteStatement {
                event: CoverageEvent::Copy,
                statement,
                lines: Some(lines.collect()),
            };
        }
        8..=9 => {
            let other = key_number(random, shape);
            let new = sql_key(&random.key(other));
            let old = &keys[0];
            (CoverageEvent::KeyChange, format!("UPDATE {TABLE} SET id = {new} WHERE id = {old}"))
        }
        10..=11 if routing != "id" => {
            (CoverageEvent::RoutingChange, update(&assignment(random, routing)))
        }
        12 if routing != "id" => {
            (CoverageEvent::RoutingToNull, update(&format!("{routing} = NULL")))
        }
        13..=16 => (CoverageEvent::Delete, format!("DELETE FROM {TABLE} WHERE {chosen}")),
        17 if random.chance(0.2) => {
            let set = "stock = (stock + 1) % 10, sold = NOT sold";
            (
                CoverageEvent::Update,
                format!("UPDATE {TABLE} SET {set} WHERE stock = {}", random.below(10)),
            )
        }
        20 => {
            let source = keys.join("), (");
            let set = assignment(random, column);
            let merge = format!(
                "MERGE INTO {TABLE} USING (VALUES ({source})) AS new (key) ON id = key
                 WHEN MATCHED AND sold THEN DELETE WHEN MATCHED THEN UPDATE SET {set}
                 WHEN NOT MATCHED THEN INSERT (id) VALUES (key)"
            );
            (CoverageEvent::Merge, merge)
        }
        21 => {
            let gone = format!("DELETE FROM {TABLE} WHERE {chosen} RETURNING *");
            (
                CoverageEvent::Reinsert,
                format!("WITH gone AS ({gone}) INSERT INTO {TABLE} TABLE gone"),
            )
        }
        22..=23 => {
            let [undone, kept] = [(); 2].map(|()| update(&assignment(random, column)));
            (CoverageEvent::CaughtError, format!("SELECT attempt($u${undone}$u$, $k${kept}$k$)"))
        }
        _ => (CoverageEvent::Update, update(&assignment(random, column))),
    };
    WriteStatement { event, statement, lines: None }
}

/// A few keys are hot, so that writers meet each other, and their own earlier versions.
fn key_number(random: &mut Random, shape: &RunConfig) -> usize {
    let end = random.pick(&[8, shape.key_count, shape.key_count]);
    random.below(end)
}

fn assignment(random: &mut Random, column: &str) -> String {
    format!("{column} = {}", sql_value(&random.value(column)))
}
