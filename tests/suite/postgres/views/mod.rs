//! Indexes of views. What a search must return is always asked of `SELECT` on the view.

mod changes;
mod concurrent;
mod dependencies;
mod failover;
mod forms;
mod limits;
mod memory;
mod privileges;

use anyhow::{Result, ensure};
use snapdex_tests::{Cluster, Sql};

/// No foreign key holds `seller_id` or `country`, so that a join can find nothing.
const SHOP: &str = "
    CREATE TYPE grade AS ENUM ('new', 'used');
    CREATE TABLE countries (id int PRIMARY KEY, code varchar(2) UNIQUE, name text);
    CREATE TABLE sellers (id int PRIMARY KEY, name text, country text, is_active boolean, note text);
    CREATE TABLE listings (id bigint PRIMARY KEY, title text, price numeric(8, 2), seller_id bigint,
        grade grade, parent_id bigint);
    CREATE TABLE variants (id bigint PRIMARY KEY, colour varchar(10), size text, stock int,
        listing_id bigint REFERENCES listings ON DELETE CASCADE ON UPDATE CASCADE);
    CREATE TABLE tags (id int PRIMARY KEY, name text COLLATE \"C\");
    CREATE TABLE listing_tags (listing_id bigint REFERENCES listings ON DELETE CASCADE ON UPDATE CASCADE,
        tag_id int REFERENCES tags ON DELETE CASCADE, PRIMARY KEY (listing_id, tag_id));
    INSERT INTO countries VALUES (1, 'fr', 'France'), (2, 'de', NULL), (3, NULL, 'Nowhere');
    INSERT INTO sellers SELECT n, nullif('seller ' || n, 'seller 4'), (ARRAY['fr', 'de', 'xx'])[n % 4], n <> 2
        FROM generate_series(1, 6) n;
    INSERT INTO listings SELECT n, (ARRAY['red lamp', 'oak desk', 'desk lamp'])[n % 4], n * 1.25,
        nullif(n % 8, 0), (enum_range(NULL::grade))[n % 3], n / 2 FROM generate_series(1, 30) n;
    INSERT INTO variants SELECT n, (ARRAY['red', 'blue', 'green'])[n % 4], (ARRAY['S', 'M'])[n % 3], n % 5,
        nullif(n * 7 % 23, 0) FROM generate_series(1, 70) n;
    INSERT INTO tags SELECT n, 'tag ' || 7 - n FROM generate_series(1, 6) n;
    INSERT INTO listing_tags SELECT l.id, t.id FROM listings l, tags t WHERE l.id * t.id % 7 IN (1, 3);";

/// A view with each kind of join.
const CATALOGUE: &str = "
    SELECT l.id, l.title, l.price, s.name AS seller, coalesce(c.name, 'unknown') AS country,
        ARRAY(SELECT t.name FROM listing_tags lt JOIN tags t ON t.id = lt.tag_id
              WHERE lt.listing_id = l.id ORDER BY t.name) AS tags,
        (SELECT jsonb_agg(jsonb_build_object('colour', colour, 'size', size, 'in_stock', stock > 0) ORDER BY id)
         FROM variants WHERE listing_id = l.id) AS variants
    FROM listings l JOIN sellers s ON s.id = l.seller_id LEFT JOIN countries c ON c.code = s.country
    WHERE s.is_active AND l.price > 2";

const SHARDS: &str = r#"{"settings": {"number_of_shards": 3}}"#;

fn with_shop() -> Result<(Cluster, Sql)> {
    let cluster = Cluster::options().postgres().start()?;
    let mut sql = cluster.sql()?;
    sql.run(SHOP)?;
    Ok((cluster, sql))
}

fn create_indexed_view(sql: &mut Sql, name: &str, query: &str, body: &str) -> Result<()> {
    sql.run(&format!(
        "CREATE VIEW {name} AS {query}; SELECT snapdex.create_index('{name}', '{body}')"
    ))
    .map(drop)
}

/// Fails unless a search and a `SELECT` in one statement give the same rows.
pub(crate) fn expect_same_rows(sql: &mut Sql, view: &str) -> Result<()> {
    expect_same_rows_as(sql, view, "to_jsonb(v)")
}

/// The same, where `document` is an expression that prints the row `v`.
pub(crate) fn expect_same_rows_as(sql: &mut Sql, view: &str, document: &str) -> Result<()> {
    let differences = sql.run(&format!(
        r#"WITH hits AS (SELECT hit::jsonb -> '_source'
                 FROM json_array_elements(snapdex.search('{view}', '{{"size": 10000}}') #> '{{hits,hits}}') hit),
             selected AS (SELECT {document} FROM {view} v)
         SELECT 'only in the index', * FROM (TABLE hits EXCEPT ALL TABLE selected) a
         UNION ALL SELECT 'only in the view', * FROM (TABLE selected EXCEPT ALL TABLE hits) b"#
    ))?;
    ensure!(differences.is_empty(), "{view}: {differences:#?}");
    Ok(())
}
