//! No HTTP route and no SQL function shows a value of a row to somebody who may not read that row, even
//! while a build fails on it.

use anyhow::{Result, bail, ensure};
use serde_json::{Value, json};
use snapdex_protocol::Credential;
use snapdex_tests::{Cluster, Http, Sql, secret, sql_password, wait_for};

use super::clients::routes;
use super::scoped_keys::issue;

/// The values of the hidden row, whose key is 2. No request has them.
const WORD: &str = "zmarked";
const NUMBER: &str = "7319731.973";
/// The second has the same rows, but its index has a field that the number does not fit.
const TABLES: [&str; 2] = ["notes", "broken"];

/// The routes that take no search and show no row, with or without an index in front.
const OTHER_ROUTES: &str = "/ /_count /_search/point_in_time /_mapping /_settings /_refresh /_alias \
    /_alias/{name} /_field_caps /_cat/indices /_cat/indices/{index} /_keys /_keys/{name} /_pins \
    /_pins/{id} /_tasks /_tasks/_cancel /_tasks/{id} /_tasks/{id}/_cancel /_cleanup /_nodes/{name} \
    /_nodes/{name}/drain /_placement /_vouch /_accept_loss /_database/adopt /_database/detach \
    /_database/forget /_cluster/health /_status /metrics /metrics/cluster /metrics/stores \
    /_console /_console/{name} /_admit";

/// A call of each function, with a table and a body wherever its arguments' types allow.
const CALLS: &str = "
    SELECT string_agg(format('SELECT %I.%I(%s)::text', nspname, proname, (
        SELECT string_agg(format('%s::%s', CASE
            WHEN kind IN ('oid'::regtype, 'regclass'::regtype) THEN '$table::regclass'
            WHEN kind = 'tid'::regtype THEN quote_literal('(0,2)')
            WHEN kind = 'text'::regtype AND place = 1 THEN '$table'
            WHEN kind IN ('text'::regtype, 'json'::regtype, 'jsonb'::regtype) THEN '$body'
            ELSE 'NULL' END, kind::regtype), ', ' ORDER BY place)
        FROM unnest(proargtypes::oid[]) WITH ORDINALITY arguments (kind, place))), ';')
    FROM pg_proc JOIN pg_namespace n ON n.oid = pronamespace WHERE nspname LIKE 'snapdex%'";

fn has_mark(text: &str) -> bool {
    text.contains(WORD) || text.contains(NUMBER)
}

fn definition(scaling_factor: u32) -> Value {
    let keyword = json!({"type": "keyword"});
    let mut fields = json!({"tenant": keyword, "tag": keyword, "title": {"type": "text"}});
    fields["price"] = json!({"type": "scaled_float", "scaling_factor": scaling_factor});
    json!({"settings": {"number_of_shards": 1}, "mappings": {"properties": fields}})
}

fn searches() -> Vec<Value> {
    let tags = json!({"terms": {"field": "tag", "min_doc_count": 0}});
    let all = json!({"global": {}, "aggs": {"tags": tags, "top": {"top_hits": {}}}});
    let typo = json!({"fuzzy": {"title": "zmarkes"}});
    vec![
        json!({"sort": [{"price": "desc"}], "collapse": {"field": "tag"}}),
        json!({"query": typo, "explain": true, "highlight": {"fields": {"title": {}}}}),
        json!({"query": {"prefix": {"title": "z"}}, "profile": true}),
        json!({"size": 0, "suggest": {"word": {"text": "zmarkes", "term": {"field": "title"}}}}),
        json!({"size": 0, "aggs": {"all": all}}),
        json!({"docvalue_fields": ["tag"], "restriction": {"match_all": {}}}),
    ]
}

/// Whether a route shows rows to those who may read them, and the bodies to try it with.
fn bodies_for(route: &str, pin: &str, scroll: &str) -> Result<(bool, Vec<String>)> {
    let searches = searches().into_iter().chain([json!({"pit": {"id": pin}})]);
    let header = json!({"index": "notes"});
    Ok(match route.strip_prefix("/{index}").unwrap_or(route) {
        "/_search" => (true, searches.map(|it| it.to_string()).collect()),
        "/_msearch" => (true, searches.map(|it| format!("{header}\n{it}\n")).collect()),
        "/_mget" => (true, vec![json!({"docs": [{"_index": "notes", "_id": 2}]}).to_string()]),
        "/_search/scroll" => (true, vec![json!({"scroll_id": scroll}).to_string()]),
        "/_search/scroll/{id}" | "/_doc/{id}" | "/_source/{id}" => (true, vec![String::new()]),
        "/_analyze" => (false, vec![json!({"field": "title", "text": "z"}).to_string()]),
        other if other.is_empty() || OTHER_ROUTES.split(' ').any(|it| it == other) => {
            (false, vec![String::new()])
        }
        _ => bail!("say here how to try the route {route}"),
    })
}

/// Those who may not read the hidden row. The first may read the other.
fn clients(admin: &Http, has_row_security: bool) -> Result<Vec<Http>> {
    let rights = ["search", "describe", "pin", "bypass_row_security"];
    let bearing = |credential| {
        admin.with_headers(&[("authorization", &format!("Bearer {}", secret().derive(credential)))])
    };
    let scope = json!({"indexes": ["*"], "rights": rights, "filter": {"term": {"tenant": "a"}}});
    let filtered = issue(admin, "filtered", scope)?;
    let elsewhere = issue(admin, "elsewhere", json!({"indexes": ["other"], "rights": rights}))?;
    let mut clients =
        vec![filtered, elsewhere, admin.with_headers(&[]), bearing(Credential::SqlPassword)];
    if has_row_security {
        clients.push(bearing(Credential::SearchKey));
        clients.push(issue(admin, "obedient", json!({"indexes": ["*"], "rights": rights[..3]}))?);
    }
    Ok(clients)
}

/// The clients even have a pin and a scroll of the admin's.
fn walk_routes(cluster: &Cluster, clients: &[Http]) -> Result<()> {
    let admin = cluster.http(0);
    assert_eq!(clients[0].get("/notes/_count")?.ok()?["count"], 1);
    let pin = admin.pin("notes")?;
    for route in routes() {
        let first = admin.post("/notes/_search?scroll=5m&size=1&sort=price", "")?.ok()?;
        let scroll = first["_scroll_id"].as_str().unwrap();
        let (shows_rows, bodies) = bodies_for(route, &pin, scroll)?;
        let id = if route.contains("scroll") { scroll } else { "2" };
        let path = route.replace("{name}", "notes").replace("{id}", id);
        let mut paths = Vec::from(["notes", "broken", "n*"].map(|it| path.replace("{index}", it)));
        paths.dedup();
        let marked_answer = |client: &Http, method: &str| {
            for (path, body) in
                paths.iter().flat_map(|it| bodies.iter().map(move |body| (it, body)))
            {
                let answer = client.request(method, path, body)?.text;
                if has_mark(&answer) {
                    return anyhow::Ok(Some(answer));
                }
            }
            Ok(None)
        };
        for method in ["GET", "POST", "PUT", "DELETE"] {
            for (number, client) in clients.iter().enumerate() {
                assert_eq!(marked_answer(client, method)?, None, "{number}: {method} {route}");
            }
            if shows_rows && method == "GET" {
                assert!(marked_answer(&admin, method)?.is_some(), "{route} was not really tried");
            }
        }
    }
    Ok(())
}

/// `guest` has no privilege. `ann` may read the tables, if they have row-level security.
fn walk_functions(cluster: &Cluster, has_row_security: bool) -> Result<()> {
    let bodies = [searches(), vec![definition(1), json!([{"id": 2}])]].concat();
    // This is the tests' own oracle.
    cluster.sql()?.run("DROP FUNCTION IF EXISTS snapdex.scan")?;
    let mut statements = Vec::new();
    for call in cluster.sql()?.value(CALLS)?.split(';') {
        for table in TABLES {
            let call = call.replace("$table", &format!("'{table}'"));
            statements.extend(bodies.iter().map(|it| call.replace("$body", &format!("'{it}'"))));
        }
    }
    statements.dedup();
    for role in ["guest", "ann"] {
        let mut sql = Sql::connect(&format!("{} user={role}", cluster.connection_string()))?;
        let mut has_read = false;
        for statement in &statements {
            // This has an error's detail and context too.
            let answer = sql.run(statement).map_err(|it| format!("{:?}", it.root_cause()));
            let answer = format!("{answer:?}");
            assert!(!has_mark(&answer), "{role}: {statement}: {answer}");
            has_read |= answer.contains("shown_to_ann");
        }
        assert_eq!(has_read, has_row_security && role == "ann", "{role}");
    }
    Ok(())
}

fn create_tables(cluster: &Cluster, mut superuser: Sql) -> Result<Sql> {
    let login = format!("LOGIN PASSWORD '{}'", sql_password());
    superuser.run(&format!("CREATE ROLE guest {login}; CREATE ROLE ann {login}"))?;
    let mut sql = cluster.sql()?;
    for (table, factor) in TABLES.into_iter().zip([1000, 1]) {
        let columns = "id int PRIMARY KEY, tenant text, tag text, title text, price numeric";
        sql.run(&format!("CREATE TABLE {table} ({columns})"))?;
        sql.run(&format!("SELECT snapdex.create_index('{table}', '{}')", definition(factor)))?;
        if cluster.connector().is_some() {
            sql.run(&format!("SELECT snapdex.wait_for_index('{table}')"))?;
        }
    }
    Ok(sql)
}

fn fill_tables(sql: &mut Sql) -> Result<()> {
    let rows =
        format!("(1, 'a', 'shown_to_ann', 'red', 1), (2, 'b', '{WORD}', '{WORD}', {NUMBER})");
    TABLES.iter().try_for_each(|it| sql.run(&format!("INSERT INTO {it} VALUES {rows}")).map(drop))
}

fn wait_for_a_failed_build(cluster: &Cluster) -> Result<()> {
    wait_for("a failed build", || {
        let status = cluster.status()?.to_string();
        ensure!(status.contains("The last attempt failed"), "{status}");
        Ok(())
    })
}

#[test]
fn the_extension_shows_no_hidden_value() -> Result<()> {
    let cluster = Cluster::options().nodes(1).postgres().start()?;
    let mut sql = create_tables(&cluster, cluster.sql()?)?;
    for table in TABLES {
        sql.run(&format!(
            "GRANT SELECT ON {table} TO ann; ALTER TABLE {table} ENABLE ROW LEVEL SECURITY;
             CREATE POLICY own ON {table} USING (tenant = 'a')"
        ))?;
    }
    let clients = clients(&cluster.http(0), true)?;
    // As in a restore, the definition comes after the rows.
    sql.run("CREATE TABLE saved AS SELECT * FROM snapdex.indexes WHERE name = 'broken'")?;
    sql.run("SELECT snapdex.drop_index('broken')")?;
    fill_tables(&mut sql)?;
    sql.run("INSERT INTO snapdex.indexes TABLE saved")?;
    wait_for_a_failed_build(&cluster)?;
    walk_routes(&cluster, &clients)?;
    walk_functions(&cluster, true)
}

#[test]
fn nor_does_the_connector() -> Result<()> {
    let cluster = Cluster::options().nodes(1).managed().start()?;
    let mut sql = create_tables(&cluster, cluster.administrator(&cluster.stores()[0].name)?)?;
    let clients = clients(&cluster.http(0), false)?;
    fill_tables(&mut sql)?;
    wait_for_a_failed_build(&cluster)?;
    walk_routes(&cluster, &clients)?;
    walk_functions(&cluster, false)
}
