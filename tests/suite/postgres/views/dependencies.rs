//! The functions, types and text search objects that a view uses: each is followed, or else refused.

use anyhow::Result;

use super::changes::rebuilds;
use super::{SHARDS, create_indexed_view, expect_same_rows, with_shop};
use crate::postgres::assert_fails;

fn function(head: &str, body: &str) -> String {
    format!("CREATE OR REPLACE FUNCTION {head} RETURNS text IMMUTABLE {body};")
}

/// Indexes a view, and checks after each command that it is exact, and whether it has been rebuilt.
fn expect_followed(setup: &str, query: &str, commands: &[(&str, bool)]) -> Result<()> {
    let (cluster, mut sql) = with_shop()?;
    let mut reader = cluster.sql()?;
    sql.run(setup)?;
    create_indexed_view(&mut sql, "v", query, SHARDS)?;
    for &(command, is_rebuilt) in commands {
        assert_eq!(rebuilds(&mut sql, &mut reader, command)?, is_rebuilt, "{command}");
    }
    Ok(())
}

#[test]
fn functions_that_are_called_through_others_or_without_their_names_are_followed() -> Result<()> {
    let setup = [
        "CREATE TYPE box1 AS (it text); CREATE TYPE mood AS ENUM ('calm'); CREATE SCHEMA log;",
        &function("innermost(text)", "RETURN lower($1)"),
        &function("by_operator(text)", "RETURN innermost($1)"),
        &function("by_cast(box1)", "RETURN $1.it"),
        &function("by_default()", "RETURN '/'"),
        "CREATE OPERATOR ### (RIGHTARG = text, FUNCTION = by_operator);
         CREATE CAST (box1 AS text) WITH FUNCTION by_cast;",
        &function(
            "outermost(text, text DEFAULT by_default())",
            "BEGIN ATOMIC
                 SELECT string_agg(concat(### word, ROW(word)::box1::text, 'calm'::mood), $2)
                 FROM unnest(string_to_array($1, ' ')) word;
             END",
        ),
    ];
    expect_followed(
        &setup.concat(),
        "SELECT id, outermost(title) FROM listings",
        &[
            (&function("innermost(text)", "RETURN reverse($1)"), true),
            ("ALTER FUNCTION innermost RENAME TO last", false),
            ("ALTER FUNCTION last SET SCHEMA log; GRANT ALL ON FUNCTION log.last TO PUBLIC", false),
            ("ALTER FUNCTION log.last STRICT", true),
            (&function("by_operator(text)", "RETURN upper($1)"), true),
            (&function("by_cast(box1)", "RETURN initcap($1.it)"), true),
            (&function("by_default()", "RETURN '+'"), true),
            ("ALTER TYPE mood RENAME VALUE 'calm' TO 'still'", true),
            (&function("by_operator(varchar)", "RETURN 'an overload'"), false),
            (&function("log.upper(int)", "RETURN ''"), false),
            ("DROP FUNCTION log.upper; CREATE EXTENSION citext", false),
            ("CREATE TYPE box2 AS (it text); CREATE TABLE moods (it mood)", false),
            (&function("spare(box2)", "RETURN ''"), false),
            ("CREATE CAST (box2 AS text) WITH FUNCTION spare", false),
            ("CREATE OPERATOR %%% (RIGHTARG = box2, FUNCTION = spare)", false),
            (&function("spare(box2)", "RETURN $1.it"), false),
        ],
    )
}

#[test]
fn the_constraints_of_domains_and_their_functions_are_followed() -> Result<()> {
    let domain = "CREATE DOMAIN checked AS text CONSTRAINT valid CHECK (by_check(VALUE) <> '?')";
    expect_followed(
        &(function("by_check(text)", "RETURN $1") + domain),
        "SELECT id, title::checked FROM listings",
        &[
            (&function("by_check(text)", "RETURN upper($1)"), true),
            ("ALTER DOMAIN checked DROP CONSTRAINT valid", true),
            (&function("by_check(text)", "RETURN '?'"), false),
        ],
    )
}

#[test]
fn the_attributes_of_composite_types_are_followed() -> Result<()> {
    expect_followed(
        "CREATE TYPE address AS (city text); CREATE TABLE phones (number text);
         ALTER TABLE sellers ADD address address DEFAULT ROW('Lyon'), ADD phone phones;
         UPDATE sellers SET phone = ROW('1')",
        "SELECT id, (address).city, address IS NOT NULL AS a, phone IS NOT NULL AS b FROM sellers",
        &[
            ("ALTER TYPE address ADD ATTRIBUTE country text", true),
            ("ALTER TYPE address DROP ATTRIBUTE country", true),
            ("ALTER TYPE address RENAME ATTRIBUTE city TO town", true),
            ("ALTER TABLE phones ADD kind text", true),
            ("ALTER TABLE phones ALTER kind SET DEFAULT 'mobile'", false),
        ],
    )
}

#[test]
fn text_search_configurations_and_dictionaries_are_followed() -> Result<()> {
    let stem = |name| {
        format!("ALTER TEXT SEARCH CONFIGURATION {name} ALTER MAPPING FOR asciiword WITH stems")
    };
    expect_followed(
        &format!(
            "CREATE TEXT SEARCH CONFIGURATION words (COPY = simple);
             CREATE TEXT SEARCH CONFIGURATION spare (COPY = simple);
             CREATE TEXT SEARCH DICTIONARY stems (TEMPLATE = snowball, LANGUAGE = english);
             CREATE EXTENSION unaccent; {}
             UPDATE listings SET title = 'the lamps of a café'",
            function("plain(text)", "RETURN unaccent('unaccent', $1)")
        ),
        "SELECT id, plain(title), tsvector_to_array(to_tsvector(
            CASE WHEN id < 9 THEN 'words'::regconfig ELSE 'simple' END, title)) FROM listings",
        &[
            (&stem("spare"), false),
            (&stem("words"), true),
            ("ALTER TEXT SEARCH DICTIONARY stems (STOPWORDS = english)", true),
            (&stem("simple"), true),
        ],
    )
}

#[test]
fn casts_to_json_are_followed() -> Result<()> {
    let function = |body| {
        format!(
            "CREATE OR REPLACE FUNCTION shown(grade) RETURNS json IMMUTABLE RETURN to_json({body}($1::text))"
        )
    };
    expect_followed(
        &function("upper"),
        "SELECT id, jsonb_build_object('one', grade, 'all', ARRAY[grade]) FROM listings",
        &[
            ("CREATE CAST (grade AS json) WITH FUNCTION shown", true),
            (&function("initcap"), true),
            ("DROP CAST (grade AS json)", true),
        ],
    )
}

#[test]
fn the_casts_behind_a_concatenation_are_followed() -> Result<()> {
    let label = |kind, text| function(&format!("label({kind})"), &format!("RETURN '{text}'"));
    expect_followed(
        &(label("grade", "good")
            + &label("uuid", "unique")
            + "ALTER TABLE listings ADD code uuid DEFAULT gen_random_uuid()"),
        "SELECT id, title || grade AS a, code || title AS b FROM listings",
        &[
            ("CREATE CAST (grade AS text) WITH FUNCTION label(grade)", true),
            (&label("grade", "fair"), true),
            ("DROP CAST (grade AS text)", true),
            ("CREATE CAST (uuid AS text) WITH FUNCTION label(uuid)", true),
            (&label("uuid", "rare"), true),
        ],
    )
}

#[test]
fn a_domain_gets_no_constraint_that_a_views_cast_would_break() -> Result<()> {
    let (_cluster, mut sql) = with_shop()?;
    sql.run("CREATE DOMAIN amount AS int; UPDATE variants SET stock = NULL WHERE id = 1")?;
    create_indexed_view(&mut sql, "v", "SELECT id, stock::amount FROM variants", SHARDS)?;
    let check = "ALTER DOMAIN amount ADD CONSTRAINT positive CHECK (VALUE > 0)";
    assert_fails(sql.run(check), "23514", "A view that Snapdex indexes");
    assert_fails(
        sql.run("ALTER DOMAIN amount SET NOT NULL"),
        "23502",
        "A view that Snapdex indexes",
    );
    for command in [
        "DELETE FROM variants WHERE stock = 0",
        check,
        "ALTER DOMAIN amount DROP CONSTRAINT positive",
    ] {
        sql.run(command)?;
        expect_same_rows(&mut sql, "v")?;
    }
    Ok(())
}

#[test]
fn a_writers_settings_change_no_value() -> Result<()> {
    let (cluster, mut sql) = with_shop()?;
    let query = "SELECT id, format('%I', name), quote_ident(name) FROM tags";
    create_indexed_view(&mut sql, "v", query, SHARDS)?;
    cluster.sql()?.run("SET quote_all_identifiers = on; INSERT INTO tags VALUES (9, 'lamp')")?;
    expect_same_rows(&mut sql, "v")
}

#[test]
fn nor_do_they_change_how_a_compiled_function_prints_a_row() -> Result<()> {
    let (cluster, mut sql) = with_shop()?;
    sql.run("CREATE EXTENSION hstore; CREATE TYPE offer AS (ends date, lasts interval[]); ALTER TABLE tags ADD offer offer")?;
    sql.run(&function("f(text)", "SET datestyle = SQL RETURN $1"))?;
    create_indexed_view(
        &mut sql,
        "v",
        "SELECT id, f(name), hstore(offer)::text FROM tags",
        SHARDS,
    )?;
    cluster.sql()?.run(
        "SET datestyle = German; SET intervalstyle = iso_8601;
         INSERT INTO tags VALUES (9, 'lamp', ROW('2020-01-02', '{1 day}'))",
    )?;
    expect_same_rows(&mut sql, "v")?;
    assert_fails(
        sql.run("ALTER TYPE offer ADD ATTRIBUTE price money"),
        "0A000",
        "depends on a locale",
    );
    Ok(())
}

#[test]
fn nor_do_they_change_how_it_reads_one() -> Result<()> {
    let (cluster, mut sql) = with_shop()?;
    sql.run(
        "CREATE EXTENSION hstore; CREATE TYPE list AS (it text[]); CREATE TYPE offer AS (it date)",
    )?;
    let query = |kind| {
        format!(
            "SELECT id, (populate_record(NULL::{kind}, hstore('it', name))).it FROM tags WHERE id = 9"
        )
    };
    assert_fails(create_indexed_view(&mut sql, "v", &query("offer"), SHARDS), "0A000", "DateStyle");
    create_indexed_view(&mut sql, "v", &query("list"), SHARDS)?;
    cluster.sql()?.run("SET array_nulls = off; INSERT INTO tags VALUES (9, '{NULL}')")?;
    expect_same_rows(&mut sql, "v")
}

#[test]
fn a_thesaurus_is_refused() -> Result<()> {
    let (_cluster, mut sql) = with_shop()?;
    sql.run(
        "CREATE TEXT SEARCH CONFIGURATION words (COPY = simple);
         CREATE TEXT SEARCH DICTIONARY phrases
             (TEMPLATE = thesaurus, dictfile = thesaurus_sample, dictionary = english_stem)",
    )?;
    let query = "SELECT id, tsvector_to_array(to_tsvector('words', title)) FROM listings";
    create_indexed_view(&mut sql, "v", query, SHARDS)?;
    let alter = "ALTER TEXT SEARCH CONFIGURATION words ALTER MAPPING FOR asciiword WITH phrases";
    assert_fails(sql.run(alter), "0A000", "uses a thesaurus");
    let query = "SELECT id, ts_lexize('phrases', title) FROM listings";
    assert_fails(create_indexed_view(&mut sql, "w", query, SHARDS), "0A000", "uses a thesaurus");
    Ok(())
}

#[test]
fn a_zones_abbreviation_has_one_meaning() -> Result<()> {
    let (cluster, mut sql) = with_shop()?;
    let query = |zone| {
        format!("SELECT id, date_part('hour', to_timestamp(id) AT TIME ZONE {zone})::int FROM tags")
    };
    let refused = create_indexed_view(&mut sql, "v", &query("'IST'"), SHARDS);
    assert_fails(refused, "0A000", "name the zone in full");
    sql.run("ALTER TABLE tags ADD zone text DEFAULT 'IST'")?;
    create_indexed_view(&mut sql, "v", &query("zone"), SHARDS)?;
    let mut in_india = cluster.sql()?;
    in_india.run("SET timezone_abbreviations = 'India'; INSERT INTO tags VALUES (9, 'lamp')")?;
    expect_same_rows(&mut sql, "v")?;

    assert_eq!(in_india.value("SELECT date_part FROM v WHERE id = 9")?, "5");
    let refused = create_indexed_view(&mut in_india, "w", &query("zone"), SHARDS);
    assert_fails(refused, "0A000", "name the zone in full");
    create_indexed_view(&mut in_india, "x", &query("'Asia/Kolkata'"), SHARDS)
}

#[test]
fn a_writers_time_zone_and_a_views_abbreviation_leave_each_other_alone() -> Result<()> {
    let (cluster, mut sql) = with_shop()?;
    sql.run("ALTER TABLE tags ADD zone text DEFAULT 'IST'")?;
    let query = "SELECT id, date_part('hour', to_timestamp(id) AT TIME ZONE zone)::int FROM tags";
    create_indexed_view(&mut sql, "v", query, SHARDS)?;
    let mut in_india = cluster.sql()?;
    in_india.run("SET timezone = 'Asia/Kolkata'")?;
    let own = "SELECT to_timestamp(0) AT TIME ZONE 'IST'";
    let before = in_india.value(own)?;
    in_india.run("INSERT INTO tags VALUES (9, 'lamp')")?;
    assert_eq!(in_india.value(own)?, before);
    expect_same_rows(&mut sql, "v")
}

#[test]
fn the_functions_of_citext_can_be_used() -> Result<()> {
    let (cluster, mut sql) = with_shop()?;
    sql.run("CREATE EXTENSION citext")?;
    let query =
        "SELECT id, split_part(name::citext, 'A', 2), replace(name::citext, 'L', 'd') FROM tags";
    create_indexed_view(&mut sql, "v", query, SHARDS)?;
    cluster.sql()?.run("INSERT INTO tags VALUES (9, 'lamp')")?;
    assert_eq!(sql.value("SELECT split_part || replace FROM v WHERE id = 9")?, "mpdamp");
    expect_same_rows(&mut sql, "v")
}

#[test]
fn a_function_with_its_own_settings_lets_in_none_of_the_writers() -> Result<()> {
    let (cluster, mut sql) = with_shop()?;
    sql.run(&function(
        "f(text)",
        "SET timezone = 'Asia/Tokyo' SET extra_float_digits = 0 RETURN $1",
    ))?;
    sql.run("SET timezone = 'UTC'; ALTER TABLE tags ADD at timestamptz DEFAULT now()")?;
    let query = "SELECT id, jsonb_build_array(f(name), at, id / 7::float8) FROM tags";
    create_indexed_view(&mut sql, "v", query, SHARDS)?;
    let mut writer = cluster.sql()?;
    writer.run("SET timezone = 'America/New_York'; SET extra_float_digits = -9")?;
    writer.run("INSERT INTO tags VALUES (9, 'lamp')")?;
    assert_eq!(
        writer.value("SELECT concat(to_timestamp(0), ' ', pi())")?,
        "1969-12-31 19:00:00-05 3.14159"
    );
    expect_same_rows(&mut sql, "v")
}

#[test]
fn what_cannot_be_followed_is_refused_by_name() -> Result<()> {
    let (_cluster, mut sql) = with_shop()?;
    sql.run(&function("quoted(text)", "LANGUAGE sql AS 'SELECT $1'"))?;
    sql.run(
        "CREATE EXTENSION unaccent; CREATE AGGREGATE joined(text) (SFUNC = textcat, STYPE = text);
         CREATE FUNCTION shown(grade) RETURNS json IMMUTABLE LANGUAGE sql AS 'SELECT to_json(1)';
         CREATE CAST (grade AS json) WITH FUNCTION shown",
    )?;
    sql.run(&function("f(text)", "RETURN $1"))?;
    create_indexed_view(&mut sql, "v", "SELECT id, f(title) FROM listings", SHARDS)?;
    for (body, words) in [
        ("LANGUAGE sql AS 'SELECT $1'", "f(), whose body is a string"),
        ("LANGUAGE plpgsql AS 'BEGIN RETURN $1; END'", "RETURN expression, without quotes"),
        ("RETURN quoted($1)", "calls f(), which calls quoted(), whose body is a string"),
        ("RETURN to_json(ARRAY['new'::grade])::text", "shown(), whose body is a string"),
        ("RETURN unaccent($1)", "unless it is given its dictionary"),
        ("RETURN $1::date::text", "not IMMUTABLE"),
        ("RETURN (SELECT jsonb_object_agg($1, interval '1 day')::text)", "not IMMUTABLE"),
        ("RETURN (SELECT to_json(t)::text FROM (SELECT interval '1 day') t)", "not IMMUTABLE"),
        ("RETURN (SELECT min(name) FROM tags)", "uses a table"),
        ("RETURN (SELECT joined(word) FROM unnest(ARRAY[$1]) word)", "own aggregates"),
        ("RETURN xmlelement(name a, $1)::text", "XML"),
        ("RETURN to_tsvector(length($1)::regconfig, $1)::text", "not a literal"),
    ] {
        println!("{body}");
        let replace = function("f(text)", body);
        assert_fails(sql.run(&replace), "0A000", words);
        let create =
            format!("SELECT snapdex.drop_index('v'); {replace} SELECT snapdex.create_index('v')");
        assert_fails(sql.run(&create), "0A000", words);
    }
    expect_same_rows(&mut sql, "v")
}
