//! The views that can be indexed, in the ways that people write them, and those that cannot.

use anyhow::{Context, Result, ensure};

use super::{SHARDS, create_indexed_view, expect_same_rows, with_shop};
use crate::postgres::assert_fails;

const MORE_TABLES: &str = "
    CREATE TABLE translations (id serial PRIMARY KEY, listing_id int, language text, title text,
        UNIQUE (language, listing_id));
    INSERT INTO translations (listing_id, language, title)
        SELECT n, language, language || n FROM generate_series(1, 9) n, unnest(ARRAY['en', 'fr']) language;
    CREATE TABLE orders (shop text, id uuid, PRIMARY KEY (shop, id));
    CREATE TABLE lines (id int PRIMARY KEY, order_id uuid, shop varchar, at timestamptz, weight float8);
    INSERT INTO orders SELECT shop, md5(n::text)::uuid FROM generate_series(1, 3) n, unnest(ARRAY['a', 'b']) shop;
    INSERT INTO lines SELECT n, md5((n % 4)::text)::uuid, 'a', '2020-01-01 12:00Z', n / 3.0 FROM generate_series(1, 9) n;
    CREATE TABLE carts AS SELECT DISTINCT id FROM orders; ALTER TABLE carts ADD PRIMARY KEY (id);
    CREATE FUNCTION shout(text) RETURNS text IMMUTABLE RETURN upper($1)";

const ACCEPTED: &[&str] = &[
    "SELECT * FROM listings WHERE price > 5 ORDER BY title",
    "SELECT id AS key, shout(title) || ' ' || id AS name, concat_ws('/', grade, price) AS label, grade::text,
        100 / (id - 3) AS ratio, 'fixed' AS kind FROM listings WHERE id <> 3",
    "SELECT l.id, s.id AS seller_id, s.name, c.name AS country FROM sellers s, countries c, listings l
     WHERE l.seller_id = s.id AND (s.is_active AND s.country = c.code)",
    "SELECT id, title, name FROM listings JOIN tags USING (id)",
    "SELECT l.id, coalesce(s.name, 'nobody') AS seller, s.id IS NULL AS is_orphan, coalesce(c.name, '?') AS country
     FROM sellers s RIGHT JOIN listings l ON s.id = l.seller_id AND s.is_active AND l.grade = 'new'
     LEFT JOIN countries c ON c.code = s.country",
    "SELECT l.id, s.name FROM listings l LEFT JOIN sellers s ON s.id = l.seller_id WHERE s.is_active IS NOT FALSE",
    "SELECT l.id, s.name FROM listings l LEFT JOIN sellers s ON s.id = l.seller_id WHERE s.is_active",
    "SELECT l.id, c.name FROM listings l LEFT JOIN sellers s ON s.id = l.seller_id JOIN countries c ON code = country",
    "SELECT l.id, p.title, ARRAY(SELECT price FROM listings WHERE parent_id = l.id ORDER BY id DESC) AS prices
     FROM listings l LEFT JOIN listings p ON p.id = l.parent_id",
    "SELECT l.id, en.title AS en, fr.title AS fr FROM listings l
     LEFT JOIN translations en ON en.listing_id = l.id AND en.language = 'en'
     JOIN translations fr ON fr.listing_id = l.id WHERE fr.language = 'fr'",
    "SELECT id, (SELECT array_agg(stock ORDER BY id) FILTER (WHERE size = 'M') FROM variants WHERE listing_id = l.id) AS a,
        coalesce((SELECT array_agg(colour ORDER BY stock DESC, id) FROM variants WHERE listing_id = l.id), '{}') AS b,
        ARRAY(SELECT colour FROM variants WHERE l.id = listing_id ORDER BY colour COLLATE \"C\" NULLS FIRST)::text[] AS c,
        (SELECT array_agg(name ORDER BY name) FROM tags, listing_tags WHERE tag_id = tags.id AND listing_id = l.id) AS d,
        (SELECT array_agg(DISTINCT size) FROM variants WHERE listing_id = l.id) AS e,
        ARRAY(SELECT DISTINCT stock / 2 FROM variants WHERE listing_id = l.id ORDER BY 1 DESC) AS f
     FROM listings l",
    "SELECT id, (SELECT coalesce(json_agg(json_build_object('size', size, 'stock', stock) ORDER BY id), '[]')
                 FROM variants WHERE listing_id = l.id AND stock > 0) AS a,
        coalesce((SELECT jsonb_agg(jsonb_build_object('tag', t.name, 'id', lt.tag_id, 'of', l.title) ORDER BY t.id)
                  FROM tags t JOIN listing_tags lt ON lt.tag_id = t.id WHERE lt.listing_id = l.id), '[]'::jsonb) AS b,
        to_jsonb(ARRAY(SELECT size FROM variants WHERE listing_id = l.id ORDER BY id)) AS c,
        (SELECT json_agg(stock ORDER BY id) FROM variants WHERE listing_id = l.id)::jsonb AS d
     FROM listings l",
    "SELECT l.id, jsonb_build_object('name', s.name, 'title', l.title) AS pair,
        (SELECT coalesce(name, 'unnamed') FROM countries WHERE code = s.country) AS a,
        coalesce((SELECT name FROM countries WHERE code = s.country), 'none') AS b,
        ARRAY(SELECT id FROM listings WHERE seller_id = s.id ORDER BY id) AS siblings
     FROM listings l LEFT JOIN sellers s ON s.id = l.seller_id",
    "SELECT id, (SELECT jsonb_agg(jsonb_build_object('id', l.id, 'sizes',
            ARRAY(SELECT size FROM variants WHERE listing_id = l.id ORDER BY id)) ORDER BY l.id)
        FROM listings l WHERE seller_id = s.id) AS listings FROM sellers s",
    "SELECT l.id, sizes, (SELECT jsonb_agg(v ORDER BY id) FROM variants v WHERE listing_id = l.id) AS a,
        (SELECT to_jsonb(s) - 'id' FROM sellers s WHERE id = seller_id) AS b,
        (SELECT coalesce(json_agg(row_to_json(t)), '[]') FROM (SELECT name, tag_id AS number
            FROM listing_tags JOIN tags ON id = tag_id WHERE listing_id = l.id ORDER BY name) t) AS c
     FROM listings l LEFT JOIN LATERAL
        (SELECT array_agg(size ORDER BY id) AS sizes FROM variants WHERE listing_id = l.id) v ON true",
    "SELECT id, ARRAY(SELECT id FROM lines WHERE order_id = c.id ORDER BY id) AS lines FROM carts c",
    "SELECT id, shop, (SELECT jsonb_agg(jsonb_build_object('at', at, 'weight', weight) ORDER BY id) FROM lines
        WHERE order_id = o.id AND shop = o.shop) AS lines FROM orders o",
];

const EDITS: &str = "
    SET TimeZone = 'Asia/Tokyo'; SET extra_float_digits = -3;
    UPDATE sellers SET is_active = NOT is_active, country = 'fr' WHERE id < 4; DELETE FROM sellers WHERE id = 5;
    INSERT INTO sellers VALUES (7, 'late', 'de', true); UPDATE countries SET code = 'xx' WHERE id = 3;
    UPDATE listings SET id = 40, price = 3 WHERE id = 8; DELETE FROM listings WHERE id = 2;
    UPDATE variants SET listing_id = 1 + id % 2 * 2, stock = 4 - stock WHERE id < 20;
    UPDATE tags SET name = 'a' WHERE id = 1; DELETE FROM tags WHERE id = 3;
    UPDATE translations SET language = 'de' WHERE id = 1; UPDATE lines SET shop = 'b' WHERE id < 4;
    SET TimeZone = 'UTC'; RESET extra_float_digits";

#[test]
fn each_accepted_form_gives_the_rows_of_its_view() -> Result<()> {
    let (cluster, mut sql) = with_shop()?;
    sql.run(MORE_TABLES)?;
    let views = || (0..).map(|number| format!("v{number}")).zip(ACCEPTED);
    for (view, query) in views() {
        create_indexed_view(&mut sql, &view, query, SHARDS)?;
    }
    for step in ["SET TimeZone = 'UTC'", &format!("BEGIN; {EDITS}"), "COMMIT"] {
        sql.run(step)?;
        for (view, query) in views() {
            expect_same_rows(&mut sql, &view).with_context(|| format!("{query}, after {step}"))?;
            ensure!(
                sql.value(&format!("SELECT count(*) > 1 FROM {view}"))? == "t",
                "{query} is empty"
            );
        }
    }
    views().try_for_each(|(view, _)| cluster.verify(&view))
}

#[test]
fn a_gathered_row_may_have_more_columns_than_a_function_has_arguments() -> Result<()> {
    let (_cluster, mut sql) = with_shop()?;
    let columns = Vec::from_iter((0..60).map(|at| format!("stock + {at} AS c{at}"))).join(", ");
    let rows = format!("SELECT {columns} FROM variants WHERE listing_id = l.id ORDER BY id");
    let query = format!("SELECT id, (SELECT json_agg(t) FROM ({rows}) t) FROM listings l");
    create_indexed_view(&mut sql, "v", &query, SHARDS)?;
    expect_same_rows(&mut sql, "v")
}

#[test]
fn rows_of_a_subquery_may_be_gathered_in_an_array_of_json() -> Result<()> {
    let (_cluster, mut sql) = with_shop()?;
    let rows = "SELECT stock AS x, size AS y FROM variants WHERE listing_id = l.id ORDER BY id";
    let query = format!(
        "SELECT id, (SELECT array_agg(to_jsonb(t)) FROM ({rows}) t) AS a,
            (SELECT array_agg(to_json(t)) FROM ({rows}) t) AS b FROM listings l"
    );
    create_indexed_view(&mut sql, "v", &query, SHARDS)?;
    sql.run("INSERT INTO variants VALUES (100, 'red', 'L', 3, 1)")?;
    expect_same_rows(&mut sql, "v")
}

#[test]
fn a_writer_is_told_that_a_failing_expression_is_the_views() -> Result<()> {
    let (_cluster, mut sql) = with_shop()?;
    create_indexed_view(&mut sql, "v", "SELECT id, 100 / id AS ratio FROM listings", SHARDS)?;
    let raise_hint = "DO $$ DECLARE hint text; BEGIN INSERT INTO listings VALUES (0);
        EXCEPTION WHEN division_by_zero THEN
            GET STACKED DIAGNOSTICS hint = PG_EXCEPTION_HINT; RAISE '%', hint; END $$";
    assert_fails(
        sql.run(raise_hint),
        "P0001",
        r#"indexes computes this for each row of \"listings\""#,
    );
    Ok(())
}

#[test]
fn a_routed_view_with_unordered_arrays_passes_verify() -> Result<()> {
    let (cluster, mut sql) = with_shop()?;
    let query = "SELECT id, seller_id AS seller, ARRAY(SELECT id FROM variants WHERE listing_id = l.id) AS a,
        (SELECT jsonb_agg(jsonb_build_object('id', id)) FROM variants WHERE listing_id = l.id) AS b FROM listings l";
    let body = r#"{"settings": {"number_of_shards": 3, "routing_column": "seller"}}"#;
    create_indexed_view(&mut sql, "v", query, body)?;
    sql.run("UPDATE variants SET stock = 9 WHERE id < 20; UPDATE listings SET seller_id = id WHERE id < 20")?;
    cluster.verify("v")
}

#[test]
fn every_other_form_is_refused_by_name() -> Result<()> {
    let (_cluster, mut sql) = with_shop()?;
    sql.run(
        "CREATE VIEW inner_view AS TABLE sellers; CREATE TABLE keyless (id int);
         CREATE TABLE parted (id int PRIMARY KEY) PARTITION BY HASH (id);
         CREATE TABLE loose (id int PRIMARY KEY, late int UNIQUE DEFERRABLE, part int, amount numeric UNIQUE,
             padded varchar UNIQUE, net cidr);
         CREATE UNIQUE INDEX ON loose (part) WHERE id > 0",
    )?;
    let joined = |rest: &str| format!("SELECT l.id FROM listings l {rest}");
    let column = |it: &str| {
        format!("SELECT l.id, {it} AS x FROM listings l JOIN sellers s ON s.id = seller_id")
    };
    let children = |output: &str, rest: &str| {
        format!("(SELECT {output} FROM variants v WHERE listing_id = l.id {rest})")
    };
    for (query, words) in [
        ("SELECT title FROM listings".into(), "does not select the primary key"),
        ("SELECT 1 AS id".into(), "without a table"),
        ("SELECT DISTINCT id FROM listings".into(), "DISTINCT"),
        ("WITH l AS (TABLE listings) TABLE l".into(), "WITH"),
        (joined("UNION SELECT 1"), "UNION"),
        (joined("GROUP BY id"), "GROUP BY"),
        (joined("LIMIT 3"), "LIMIT"),
        (joined("FOR UPDATE"), "FOR UPDATE"),
        (joined("TABLESAMPLE SYSTEM (1)"), "TABLESAMPLE"),
        (joined("FULL JOIN sellers s ON s.id = seller_id"), "FULL JOIN"),
        (
            joined("LEFT JOIN (sellers s JOIN countries ON code = country) ON s.id = seller_id"),
            "join to a join",
        ),
        (joined(", LATERAL (SELECT l.price) p"), "LATERAL"),
        (
            joined(&format!(", LATERAL {} p", children("array_agg(id)", "GROUP BY size"))),
            "GROUP BY",
        ),
        (joined(", (SELECT 1) p"), "subquery in FROM"),
        (joined("JOIN inner_view USING (id)"), "is a view too"),
        (joined("JOIN parted USING (id)"), "is partitioned"),
        (joined("JOIN keyless USING (id)"), "no primary key"),
        (joined("JOIN variants ON listing_id = l.id"), "by a unique key"),
        (joined("JOIN sellers s ON s.id > seller_id"), "by a unique key"),
        (joined("JOIN loose ON late = l.id"), "by a unique key"),
        (joined("JOIN loose ON part = l.id"), "by a unique key"),
        (joined("JOIN loose ON amount = price"), "by a unique key"),
        (joined("JOIN loose ON padded = title::char(9)"), "by a unique key"),
        (
            joined("JOIN sellers s ON s.id = seller_id WHERE name = title OR price > 1"),
            "several tables",
        ),
        (
            joined(
                "LEFT JOIN sellers s ON s.id = seller_id JOIN countries ON code = coalesce(country, 'fr')",
            ),
            "not NULL when the LEFT JOIN finds no row",
        ),
        (joined(&format!("WHERE EXISTS {}", children("1", ""))), "subquery within"),
        (joined("WHERE title = current_user"), "not IMMUTABLE"),
        (column("now()"), "now(), which is not IMMUTABLE"),
        (column("concat(to_timestamp(l.id))"), "not IMMUTABLE"),
        (column("rank() OVER ()"), "window function"),
        (column("generate_series(1, 2)"), "returns a set"),
        (column("title || name"), "columns of several tables"),
        (column("l.xmin::text"), "system column"),
        (column(&children("count(*)", "")), "aggregate"),
        (column(&children("jsonb_agg(DISTINCT to_jsonb(size))", "")), "DISTINCT"),
        (column(&children("size", "")), "by a unique key"),
        (
            "SELECT l.id, to_jsonb(s) FROM listings l LEFT JOIN sellers s USING (id)".into(),
            "whole row",
        ),
        (column(&format!("ARRAY{}", children("size", "LIMIT 2"))), "LIMIT"),
        (column(&format!("ARRAY{}", children("size", "AND stock > price"))), "several tables"),
        (column(&format!("ARRAY{}", children("ARRAY[size]", ""))), "array of arrays"),
        (column(&format!("ARRAY{}", children("size", "ORDER BY grade"))), "orders an array"),
        (column(&format!("cardinality(ARRAY{})", children("size", ""))), "result of a subquery"),
        (column("to_jsonb((SELECT net FROM loose WHERE id = l.id)::inet)"), "cast within"),
        (column(&children("jsonb_agg(DISTINCT size::bpchar)", "")), "no fixed length"),
        (column("ARRAY(SELECT size FROM variants)"), "not joined to an outer table"),
    ] {
        println!("{query}");
        assert_fails(create_indexed_view(&mut sql, "v", &query, SHARDS), "0A000", words);
    }
    Ok(())
}

#[test]
fn collapse_shows_any_kind_of_field_without_the_source() -> Result<()> {
    let (_cluster, mut sql) = with_shop()?;
    let view = "SELECT id, upper(title) AS title, ARRAY[seller_id] AS numbers,
        jsonb_build_object('title', title) AS attrs FROM listings WHERE id = 1";
    let body = r#"{"mappings": {"properties": {"title": {"type": "keyword", "normalizer": "lowercase"},
        "numbers": {"type": "long"}, "attrs.title": {"type": "keyword"}}}}"#;
    create_indexed_view(&mut sql, "v", view, body)?;
    for (field, value) in
        [("title", r#"["red lamp"]"#), ("numbers", "[1]"), ("attrs.title", r#"["red lamp"]"#)]
    {
        let search = format!(r#"{{"_source": false, "collapse": {{"field": "{field}"}}}}"#);
        let shown = sql.search("v", &search)?["hits"]["hits"][0]["fields"][field].to_string();
        assert_eq!(shown, value, "{field}");
    }
    Ok(())
}
