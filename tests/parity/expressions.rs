//! Random queries over one table with awkward values.
//!
//! The table has an index on most columns, so the filters also test each of the stand-in's access
//! paths, over committed rows and the transaction's own. No expression can fail, because which of
//! two errors comes first is up to the planner.

use anyhow::Result;
use snapdex_tests::random::Random;

use crate::corpus::{Protocol, ReplyDifferences};
use crate::servers::ComparedServers;

const ROWS: usize = 60;
const QUERIES_PER_SEED: usize = 150;

/// Each column, with the values that it and its literals take.
const COLUMNS: [(&str, &[&str]); 7] = [
    ("id", &["-1", "0", "3", "7", "20", "21", "59", "1000", "7.0", "20.5"]),
    ("i", &["0", "1", "-1", "7", "12", "-250", "3000"]),
    ("b", &["0", "5", "-7", "9999", "10000", "123456789", "-40000000000"]),
    ("n", &["0", "0.001", "1.5", "-2.25", "12.345", "9999.999", "10000", "-0.5"]),
    ("d", &["0", "'-0'", "0.1", "2.5", "-3.75", "1e15", "1e-5", "'NaN'", "'Infinity'"]),
    ("t", &["''", "'a'", "'ab'", "'B'", "'é'", "'a%'", "'a b'", "'null'"]),
    ("z", &["'1969-12-31 23:59:59.5Z'", "'2024-02-29'", "'2024-03-31 01:30+01'", "'2030-01-01'"]),
];

#[test]
fn random_queries_get_the_same_rows() -> Result<()> {
    let servers = ComparedServers::start()?;
    let mut wires = servers.connect()?;
    let mut comparison = ReplyDifferences::default();
    for seed in crate::seeds(0..20) {
        let random = &mut Random::new(seed);
        let mut lines = set_up(random);
        lines.extend((0..QUERIES_PER_SEED).map(|_| query(random)));
        lines.extend(["ROLLBACK", "DROP TABLE awkward"].map(String::from));
        for line in lines {
            // Some doubles have two short spellings, and the servers need not pick the same.
            let is_binary = line.contains("float8") || random.chance(0.5);
            let protocol = if is_binary { Protocol::Binary } else { Protocol::Simple };
            comparison.run(&mut wires, &line, protocol)?;
        }
    }
    comparison.finish()
}

fn set_up(random: &mut Random) -> Vec<String> {
    let mut lines = vec![
        "CREATE TABLE awkward (id bigint PRIMARY KEY, i integer, b bigint, n numeric(9,3), \
         d double precision, t text, z timestamptz)"
            .to_owned(),
    ];
    for (name, _) in COLUMNS[1..].iter().filter(|_| random.chance(0.7)) {
        lines.push(format!("CREATE INDEX ON awkward ({name})"));
    }
    for id in 0..ROWS {
        let values: Vec<_> = COLUMNS[1..].iter().map(|column| literal(random, column.1)).collect();
        lines.extend((id == ROWS - 10).then(|| "BEGIN".into()));
        lines.push(format!("INSERT INTO awkward VALUES ({id}, {})", values.join(", ")));
        let (name, values) = random.pick(&COLUMNS[1..]);
        let value = literal(random, values);
        let id = random.below(ROWS);
        lines.push(match random.chance(0.8) {
            true => format!("UPDATE awkward SET {name} = {value} WHERE id = {id}"),
            false => format!("DELETE FROM awkward WHERE id = {id}"),
        });
    }
    lines
}

fn literal(random: &mut Random, values: &[&'static str]) -> &'static str {
    if random.chance(0.1) { "NULL" } else { random.pick(values) }
}

fn query(random: &mut Random) -> String {
    let filter = condition(random, 2);
    let value = number(random, 3);
    let direction = random.pick(&["", "DESC", "NULLS FIRST", "DESC NULLS LAST"]);
    let window = random.pick(&["", "", "LIMIT 3", "LIMIT 5 OFFSET 4", "LIMIT 0"]);
    let column = random.pick(&["i", "b", "n", "t", "z"]);
    match random.below(5) {
        0 => format!("SELECT * FROM awkward WHERE {filter} ORDER BY id {direction} {window}"),
        1 => {
            format!("SELECT id, {value}, {filter} FROM awkward ORDER BY 2 {direction}, 1 {window}")
        }
        2 => format!("SELECT DISTINCT {column} FROM awkward WHERE {filter} ORDER BY 1 {direction}"),
        3 => format!("SELECT d * {value}, d / 3, n::float8 FROM awkward ORDER BY d, id {window}"),
        _ => format!(
            "SELECT {column}, count(*), count(DISTINCT t), sum({value}), avg({value}), \
             min(n), max(z) FROM awkward WHERE {filter} \
             GROUP BY 1 ORDER BY 1 {direction} {window}"
        ),
    }
}

fn condition(random: &mut Random, depth: usize) -> String {
    if depth > 0 && random.chance(0.6) {
        let a = condition(random, depth - 1);
        let b = condition(random, depth - 1);
        return format!("({a} {} {b})", random.pick(&["AND", "AND", "OR", "AND NOT"]));
    }
    let (column, values) = if random.chance(0.3) { COLUMNS[0] } else { random.pick(&COLUMNS) };
    let [a, b, c] = [(); 3].map(|()| literal(random, values));
    let not = random.pick(&["", "", "NOT"]);
    let test = random.pick(&["=", "=", "<>", "<", "<=", ">", ">="]);
    match random.below(8) {
        0 => format!("{column} {not} IN ({a}, {b}, {c})"),
        1 => format!("{column} {not} BETWEEN {a} AND {b}"),
        2 => format!("({column} IS {not} DISTINCT FROM {a})"),
        3 => format!("t {not} LIKE '{}'", random.pick(&["a%", "_", "%b", "a\\%", "%_%_", "%"])),
        4 => format!("{a} {test} {column}"),
        _ => format!("{column} {test} {a}"),
    }
}

/// An exact number, too small to overflow.
fn number(random: &mut Random, depth: usize) -> String {
    if depth == 0 || random.chance(0.2) {
        return random.pick(&["i", "b", "n", "id", "3", "0.07", "12345.678", "(-2)"]).into();
    }
    let a = number(random, depth - 1);
    let b = number(random, depth - 1);
    match random.below(8) {
        0 => format!("({a} {} {b})", random.pick(&["+", "-"])),
        1 => format!("({a}::numeric * {b})"),
        2 | 3 => format!("({a} {} nullif({b}, 0))", random.pick(&["/", "/", "%"])),
        4 => format!(
            "{}({a}::numeric, {})",
            random.pick(&["round", "trunc"]),
            random.pick(&[-2, 0, 2, 5])
        ),
        5 => format!("{}({a}::numeric)", random.pick(&["abs", "floor", "ceil", "-"])),
        6 => format!("coalesce({a}, {b})"),
        _ => format!("CASE WHEN {} THEN {a} ELSE {b} END", condition(random, 0)),
    }
}
