//! Row-level security. Each search is compared with the oracle's answer over the rows that the same
//! role gets from a `SELECT`.

use std::thread;

use anyhow::{Context, Result};
use snapdex_protocol::Credential;
use snapdex_tests::{Cluster, Sql, secret};

use super::assert_fails;

const MAPPING: &str = r#"{"settings": {"number_of_shards": 3, "routing_column": "tenant"},
  "mappings": {"properties": {
    "tenant": {"type": "integer"}, "org": {"type": "keyword"}, "title": {"type": "text"},
    "owner": {"type": "text", "fields": {"raw": {"type": "keyword", "ignore_above": 8}}},
    "is_public": {"type": "boolean"}, "readers": {"type": "keyword"}, "teams": {"type": "long"},
    "state": {"type": "keyword"}, "expires": {"type": "date"}, "day": {"type": "date"},
    "price": {"type": "scaled_float", "scaling_factor": 100}, "rating": {"type": "double"},
    "code": {"type": "keyword"}, "rounded": {"type": "double"}}}}"#;

const BODIES: [&str; 4] = [
    r#"{"query": {"match": {"title": "red lamp w3"}}, "_source": false,
        "aggs": {"orgs": {"terms": {"field": "org", "min_doc_count": 0}}, "sum": {"sum": {"field": "price"}}}}"#,
    r#"{"query": {"match": {"title": "lamp"}}, "_source": false}"#,
    r#"{"query": {"fuzzy": {"title": {"value": "w11", "max_expansions": 2}}}, "_source": false}"#,
    r#"{"sort": ["_id"], "size": 300, "_source": false, "restriction": {"match_all": {}}}"#,
];

const OWN_TENANT: &str = "tenant = current_setting('app.tenant')::int";

/// A session of the superuser, and one of the role `ann`, who has no policy yet.
fn with_documents(rows: u32) -> Result<(Cluster, Sql, Sql)> {
    let cluster = Cluster::options().postgres().start()?.forbidding_rebuilds();
    let mut admin = cluster.sql()?;
    admin.run(&format!(
        "CREATE TYPE state AS ENUM ('draft', 'live', 'gone');
         CREATE TABLE docs (id bigint PRIMARY KEY, dropped int, tenant int, org uuid, title text,
             owner varchar, is_public boolean, readers text[], teams int[], state state,
             expires timestamptz, day date, price numeric(8,2), rating float8, code char(3),
             rounded numeric, unmapped int);
         ALTER TABLE docs DROP dropped;
         INSERT INTO docs SELECT n, nullif(n % 5, 4), md5(nullif(n % 7, 0)::text)::uuid,
             repeat('red ', n % 3) || repeat('lamp ', n % 4) || 'w' || n % 11,
             (ARRAY['ann', 'Ann', '', NULL, 'ann with a long name'])[n / 2 % 5 + 1],
             nullif(n % 3, 2) = 1, (ARRAY['{{ann,bob}}', '{{bob,NULL}}', '{{}}', NULL])[n % 4 + 1]::text[],
             ARRAY[n % 4, n % 9], (enum_range(NULL::state))[n % 4],
             CASE n % 13 WHEN 0 THEN 'infinity' WHEN 1 THEN NULL
                 ELSE timestamptz '1970-01-01Z' + (n - 100) * interval '1 microsecond' END,
             date '2020-01-01' + n % 6, n / 4.0, nullif(n % 8, 0) / 10.0, chr(97 + n % 3), n, n
             FROM generate_series(1, {rows}) n;
         CREATE TABLE members (name name, tenant bigint);
         INSERT INTO members VALUES ('ann', 1), ('ann', 3), ('bob', 2), ('eve', NULL);
         CREATE ROLE ann;
         GRANT ALL ON docs, members TO ann;
         ALTER FUNCTION snapdex.scan SECURITY INVOKER;
         ALTER TABLE docs ENABLE ROW LEVEL SECURITY"
    ))?;
    admin.run(&format!("SELECT snapdex.create_index('docs', '{MAPPING}')"))?;
    let ann = as_tenant(&cluster, 2)?;
    Ok((cluster, admin, ann))
}

fn as_tenant(cluster: &Cluster, tenant: u32) -> Result<Sql> {
    let mut sql = cluster.sql()?;
    sql.run(&format!("SET ROLE ann; SET app.tenant = {tenant}"))?;
    Ok(sql)
}

fn set_policy(admin: &mut Sql, condition: &str) -> Result<()> {
    let create = format!("CREATE POLICY only_one ON docs USING ({condition})");
    admin.run(&format!("DROP POLICY IF EXISTS only_one ON docs; {create}")).map(drop)
}

/// Checks each of the bodies, and returns how many rows the session sees.
fn visible(sql: &mut Sql) -> Result<u64> {
    let mut total = None;
    for body in BODIES {
        total = sql.checked_search("docs", body)?["hits"]["total"]["value"].as_u64();
    }
    total.context("there is no total")
}

#[test]
fn a_search_sees_the_rows_that_a_select_does() -> Result<()> {
    let (cluster, mut admin, mut ann) = with_documents(200)?;
    assert_eq!(visible(&mut ann)?, 0);
    let negatable = [
        OWN_TENANT,
        "tenant = nullif(current_setting('app.missing', true), '')::int",
        "tenant::text = current_setting('app.tenant')",
        "tenant::text IN ('02', '3', 'x')",
        "tenant::bigint <> 1",
        "tenant < 1.5",
        "2 >= tenant",
        "tenant IN (1, 5000000000, NULL)",
        "tenant = ANY ('{}')",
        "tenant > ALL ('{0,1}')",
        "tenant = ANY (NULL::int[])",
        "tenant IS NULL",
        "tenant IS DISTINCT FROM 2",
        "tenant IS NOT DISTINCT FROM (SELECT NULL::int)",
        "tenant IN (SELECT m.tenant FROM members m WHERE name = current_user)",
        "tenant IN (SELECT m.tenant FROM members m)",
        "EXISTS (SELECT FROM members WHERE name = current_user) AND is_public",
        "CASE WHEN current_user = 'bob' THEN true ELSE tenant = 1 END",
        "id IN (3, 4)",
        "org = (SELECT md5('3')::uuid)",
        "org > md5('3')::uuid",
        "org::text IN (md5('1'), md5('2')::uuid::text, 'x')",
        "owner = current_user",
        "owner = '' OR is_public",
        "is_public IS NOT TRUE AND state <> 'gone'",
        "expires > now()",
        "expires < 'infinity'",
        "expires BETWEEN '1969-12-31 23:59:59.99995Z' AND '1970-01-01Z'",
        "expires = '1970-01-01 00:00:00.000007Z'",
        "day <= '2020-01-03'",
        "day > timestamp '2020-01-03 00:00:01'",
        "price > 10.249 AND price <= 30",
        "rating >= 0.3",
        "rating < 'infinity'",
        "code = 'b '",
    ];
    let of_arrays = ["current_user = ANY (readers)", "teams && '{3,8}'", "teams @> '{1,5}'"];
    let both = negatable.into_iter().flat_map(|it| [it.to_owned(), format!("NOT ({it})")]);
    for condition in both.chain(of_arrays.map(String::from)) {
        set_policy(&mut admin, &condition)?;
        visible(&mut ann).context(condition)?;
    }
    cluster.verify("docs")
}

#[test]
fn any_other_policy_refuses_only_the_roles_that_it_binds() -> Result<()> {
    let (_cluster, mut admin, mut ann) = with_documents(20)?;
    for (condition, reason) in [
        ("unmapped = 1", "is not mapped"),
        ("title = 'red'", "unchanged"),
        ("rounded = 1", "unchanged"),
        ("owner = 'ann with a long name'", "unchanged"),
        ("owner > 'b'", "orders"),
        ("state > 'draft'", "orders"),
        ("owner LIKE 'a%'", "operator"),
        ("lower(owner) = 'ann'", "does more"),
        ("tenant = id", "does more"),
        ("NOT current_user = ANY (readers)", "does more"),
        ("tenant = (random() * 3)::int", "VOLATILE"),
        ("EXISTS (SELECT FROM members m WHERE m.tenant = docs.tenant)", "depends on the row"),
        ("tenant IN (SELECT m.tenant FROM members m WHERE m.tenant < id)", "depends on the row"),
    ] {
        set_policy(&mut admin, condition)?;
        assert_fails(ann.search("docs", "{}"), "0A000", reason);
        assert_fails(ann.run("SELECT * FROM snapdex.hits('docs', '{}')"), "0A000", reason);
    }
    assert_eq!(visible(&mut admin)?, 20);
    Ok(())
}

#[test]
fn an_array_of_texts_is_compared_only_by_its_bytes() -> Result<()> {
    let (_cluster, mut admin, mut ann) = with_documents(20)?;
    admin.run("ALTER TABLE docs ALTER readers TYPE varchar(9)[]")?;
    for condition in ["current_user = ANY (readers)", "readers::text[] && '{ann}'"] {
        set_policy(&mut admin, condition)?;
        assert_eq!(visible(&mut ann)?, 5);
    }
    admin.run(
        "CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false)",
    )?;
    set_policy(&mut admin, "readers COLLATE caseless && '{ANN}'")?;
    assert_fails(ann.search("docs", "{}"), "0A000", "by their bytes");
    Ok(())
}

#[test]
fn postgres_decides_which_policies_apply() -> Result<()> {
    let (_cluster, mut admin, mut ann) = with_documents(100)?;
    for (command, rows) in [
        ("CREATE POLICY a ON docs FOR SELECT TO ann USING (tenant = 1)", 20),
        ("CREATE POLICY b ON docs FOR UPDATE USING (true)", 20),
        ("CREATE POLICY c ON docs TO pg_monitor USING (tenant = 2)", 20),
        ("GRANT pg_monitor TO ann", 40),
        ("CREATE POLICY d ON docs AS RESTRICTIVE USING (price <= 5)", 8),
        ("ALTER TABLE docs DISABLE ROW LEVEL SECURITY", 100),
        ("ALTER TABLE docs ENABLE ROW LEVEL SECURITY", 8),
        ("ALTER TABLE docs OWNER TO ann", 100),
        ("ALTER TABLE docs FORCE ROW LEVEL SECURITY", 8),
        ("ALTER POLICY d ON docs USING (tenant IN (SELECT m.tenant FROM members m))", 40),
        ("ALTER TABLE members ENABLE ROW LEVEL SECURITY", 0),
        ("ALTER ROLE ann BYPASSRLS", 100),
        ("ALTER ROLE ann NOBYPASSRLS", 0),
    ] {
        admin.run(command)?;
        assert_eq!(visible(&mut ann)?, rows, "{command}");
    }
    admin.run("REVOKE ALL ON members FROM ann")?;
    assert_fails(ann.search("docs", "{}"), "42501", "members");
    assert_fails(
        ann.run("SET row_security = off; SELECT snapdex.search('docs', '{}')"),
        "42501",
        "row-level",
    );
    Ok(())
}

#[test]
fn a_hidden_row_is_behind_no_suggestion() -> Result<()> {
    let (_cluster, mut admin, mut ann) = with_documents(0)?;
    set_policy(&mut admin, OWN_TENANT)?;
    admin.run(
        "INSERT INTO docs (id, tenant, title) VALUES (1, 2, 'merged'), (2, 3, 'merged merger')",
    )?;
    let body = r#"{"suggest": {"s": {"text": "mergex", "term": {"field": "title"}}}}"#;
    let options = ann.search("docs", body)?["suggest"]["s"][0]["options"].take();
    assert!(
        options[0]["text"] == "merged" && options[0]["freq"] == 1 && options[1].is_null(),
        "{options}"
    );
    Ok(())
}

#[test]
fn a_partitioned_table_has_its_own_policies() -> Result<()> {
    let (_cluster, mut admin, mut ann) = with_documents(0)?;
    admin.run(
        "CREATE TABLE notes (id bigint PRIMARY KEY, tenant int) PARTITION BY RANGE (id);
         CREATE TABLE reordered (tenant int, id bigint PRIMARY KEY);
         ALTER TABLE notes ATTACH PARTITION reordered DEFAULT;
         INSERT INTO notes VALUES (1, 2), (2, 1);
         GRANT SELECT ON notes TO ann",
    )?;
    admin.run("SELECT snapdex.create_index('notes')")?;
    admin.run("ALTER TABLE notes ENABLE ROW LEVEL SECURITY")?;
    admin.run(&format!("CREATE POLICY own ON notes USING ({OWN_TENANT})"))?;
    admin.run("ALTER TABLE reordered ENABLE ROW LEVEL SECURITY")?;
    assert_eq!(ann.value("SELECT string_agg(key, ',') FROM snapdex.hits('notes', '{}')")?, "1");
    Ok(())
}

/// Under the second mapping, the first one's restriction would also match the owner `Ann`.
#[test]
fn a_restriction_follows_a_new_mapping() -> Result<()> {
    let (_cluster, mut admin, mut ann) = with_documents(100)?;
    set_policy(&mut admin, "owner = current_user")?;
    assert_eq!(visible(&mut ann)?, 20);
    let normalized = MAPPING.replace(r#""ignore_above": 8"#, r#""normalizer": "lowercase""#);
    admin.run(&format!("SELECT snapdex.rebuild_index('docs', '{normalized}')"))?;
    assert_fails(ann.search("docs", "{}"), "0A000", "unchanged");
    let renamed = MAPPING.replace("raw", "whole");
    admin.run(&format!("SELECT snapdex.rebuild_index('docs', '{renamed}')"))?;
    assert_eq!(visible(&mut ann)?, 20);
    admin.run(&format!("SELECT snapdex.rebuild_index('docs', '{MAPPING}')"))?;
    assert_eq!(visible(&mut ann)?, 20);
    Ok(())
}

/// There are enough rows for segments, and so for every cache.
#[test]
fn tenants_stay_apart_while_rows_move_between_them() -> Result<()> {
    let (cluster, mut admin, _) = with_documents(6000)?;
    set_policy(&mut admin, &format!("{OWN_TENANT} OR is_public"))?;
    let search_as = |tenant| -> Result<()> {
        let mut sql = as_tenant(&cluster, tenant)?;
        for round in 0..3 {
            let id = 10_000 + 100 * tenant + round;
            sql.run(&format!("BEGIN; INSERT INTO docs VALUES ({id}, {tenant}, NULL, 'red lamp')"))?;
            visible(&mut sql)?;
            sql.run("COMMIT")?;
        }
        Ok(())
    };
    thread::scope(|scope| {
        let tenants = [0, 1, 3].map(|tenant| scope.spawn(move || search_as(tenant)));
        for id in (1..6000).cycle().take_while(|_| !tenants.iter().all(|it| it.is_finished())) {
            admin.run(&format!("UPDATE docs SET tenant = (tenant + 1) % 4 WHERE id = {id}"))?;
        }
        tenants.into_iter().try_for_each(|it| it.join().expect("a tenant panicked"))
    })
}

#[test]
fn over_http_only_the_admin_key_sees_the_rows() -> Result<()> {
    let (cluster, mut admin, mut ann) = with_documents(20)?;
    let search_key = format!("Bearer {}", secret().derive(Credential::SearchKey));
    let searcher = cluster.http(0).with_headers(&[("authorization", &search_key)]);
    admin.run("ALTER TABLE docs DISABLE ROW LEVEL SECURITY")?;
    let earlier_pin = searcher.pin("docs")?;
    admin.run("ALTER TABLE docs ENABLE ROW LEVEL SECURITY")?;
    let token = ann.value("BEGIN; SELECT snapdex.snapshot()")?;
    admin.run("BEGIN; SELECT snapdex.rebuild_index('docs')")?;
    let builders_token = admin.value("SELECT snapdex.snapshot()")?;

    let at_tokens =
        [earlier_pin, token, builders_token].map(|it| format!(r#"{{"pit": {{"id": "{it}"}}}}"#));
    let fresh = [
        ("/docs/_search", ""),
        ("/d*/_count", ""),
        ("/docs/_mget", r#"{"ids": ["1"]}"#),
        ("/docs/_msearch", "{}\n{}\n"),
    ];
    for (path, body) in fresh.into_iter().chain(at_tokens.iter().map(|it| ("/docs/_search", &**it)))
    {
        let refusal = searcher.post(path, body)?.text;
        assert!(
            refusal.contains("security_exception") && !refusal.contains("lamp"),
            "{path}: {refusal}"
        );
        let answer = cluster.http(0).post(path, body)?.ok()?.to_string();
        assert!(!answer.contains("error"), "{path}: {answer}");
    }
    assert_eq!(searcher.get("/docs/_search")?.status, 403);
    Ok(())
}
