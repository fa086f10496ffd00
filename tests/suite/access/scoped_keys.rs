//! Keys with a scope: their rights, their indexes, their filters, and how they end.

use std::io::{Read, Write};
use std::net::TcpStream;

use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, BASE64_URL_SAFE_NO_PAD, Engine};
use serde_json::{Value, json};
use snapdex_tests::{Cluster, Http, wait_for};

use super::clients::{PUBLIC, routes};
use super::closed_cluster;
use crate::command_line::printed;
use crate::sample_table::{self, expect_error};

const RIGHTS: [&str; 3] = ["search", "describe", "pin"];

fn holding(admin: &Http, key: &str) -> Http {
    admin.with_headers(&[("authorization", &format!("Bearer {}", key.trim()))])
}

pub(super) fn issue(admin: &Http, name: &str, scope: Value) -> Result<Http> {
    let made =
        admin.request("PUT", &format!("/_keys/{name}?timeout=60s"), &scope.to_string())?.ok()?;
    Ok(holding(admin, made["key"].as_str().context("there is no key")?))
}

/// Tenant `a` has the even rows. The words of the others' rows are near its own, and begin with `z`
/// or end with it.
fn create_notes(cluster: &Cluster, table: &str, step: usize) -> Result<()> {
    let row = |id: usize| match id % 2 {
        0 => format!("({id}, 'a', 'red coat{}', 'tag{}', {id})", " wool".repeat(id % 3), id % 5),
        _ => format!("({id}, 'zb', 'red coatz woolz wool', 'tagz', {})", 1000 * id),
    };
    let rows: Vec<_> = (0..60).step_by(step).map(row).collect();
    let keyword = json!({"type": "keyword"});
    let fields = json!({"tenant": keyword, "title": {"type": "text"}, "tag": keyword, "price": {"type": "long"}});
    let body = json!({"aliases": {"both": {}, format!("to_{table}"): {}}, "mappings": {"properties": fields}});
    let mut sql = cluster.sql()?;
    let columns = "id bigint PRIMARY KEY, tenant text, title text, tag text, price bigint";
    sql.run(&format!("CREATE TABLE {table} ({columns})"))?;
    sql.run(&format!("INSERT INTO {table} VALUES {}", rows.join(", ")))?;
    sql.run(&format!("SELECT snapdex.create_index('{table}', '{body}')")).map(drop)
}

fn searches() -> Vec<Value> {
    let wool = json!({"match": {"title": "wool"}});
    let tags = json!({"terms": {"field": "tag", "min_doc_count": 0}});
    let spelling = |kind: &str| json!({"text": "coatx woolx", kind: {"field": "title"}});
    vec![
        json!({}),
        json!({"query": wool, "explain": true, "highlight": {"fields": {"title": {}}}}),
        json!({"query": {"fuzzy": {"title": "coatz"}}}),
        json!({"query": {"match_phrase_prefix": {"title": "red coa"}}}),
        json!({"query": {"query_string": {"query": "tenant:zb OR title:woo*"}}}),
        json!({"restriction": {"term": {"tenant": "zb"}}}),
        json!({"restriction": {"match_all": {}}, "post_filter": {"match_all": {}}}),
        json!({"sort": [{"price": "desc"}], "collapse": {"field": "tag"}}),
        json!({"suggest": {"term": spelling("term"), "phrase": spelling("phrase")}}),
        json!({"query": wool, "aggs": {
            "tags": tags,
            "all": {"global": {}, "aggs": {"tags": tags, "top": {"top_hits": {}}}},
            "prices": {"stats": {"field": "price"}},
            "tenants": {"cardinality": {"field": "tenant"}},
            "pages": {"composite": {"sources": [{"tag": {"terms": {"field": "tag"}}}]}},
        }}),
    ]
}

/// All that a client can learn of an index's rows, without what depends on its name or on the time.
fn everything_seen(client: &Http, index: &str) -> Result<Vec<Value>> {
    let ask =
        |path: &str, body: Value| client.post(&format!("/{index}/{path}"), &body.to_string())?.ok();
    let pit = json!({"id": client.pin(index)?});
    let mut seen = Vec::new();
    for mut body in searches() {
        seen.push(client.search(&format!("to_{index}"), &body.to_string())?);
        seen.push(
            client.post("/_msearch", &format!("{}\n{body}\n", json!({"index": index})))?.ok()?,
        );
        body["pit"] = pit.clone();
        seen.push(client.post("/_search", &body.to_string())?.ok()?);
    }
    seen.push(ask("_count?q=red", json!({}))?);
    seen.push(ask("_mget", json!({"ids": [1, 2, 3]}))?);
    for path in ["_doc/1", "_doc/2", "_source/1", "_source/2"] {
        seen.push(client.get(&format!("/{index}/{path}"))?.json()?);
    }
    seen.push(wait_for("a count", || {
        let table = client.get(&format!("/_cat/indices/{index}?format=json&h=dc"))?.ok()?;
        ensure!(table[0]["dc"].is_string(), "{table}");
        Ok(table)
    })?);
    let mut page = ask("_search?scroll=5m", json!({"size": 7}))?;
    while page["hits"]["hits"] != json!([]) {
        let next = json!({"scroll_id": page["_scroll_id"]}).to_string();
        seen.push(std::mem::replace(&mut page, client.post("/_search/scroll", &next)?.ok()?));
    }
    seen.iter_mut().for_each(|answer| normalise(answer, index));
    Ok(seen)
}

fn normalise(value: &mut Value, index: &str) {
    match value {
        Value::Object(members) => {
            members.retain(|name, _| !["took", "pit_id", "_scroll_id"].contains(&name.as_str()));
            members.values_mut().for_each(|member| normalise(member, index));
        }
        Value::Array(items) => items.iter_mut().for_each(|item| normalise(item, index)),
        Value::String(text) => *text = text.replace(index, "INDEX"),
        _ => {}
    }
}

#[test]
fn to_a_key_with_a_filter_the_other_rows_do_not_exist() -> Result<()> {
    let cluster = Cluster::options().nodes(2).stores(1).start()?;
    create_notes(&cluster, "mixed", 1)?;
    create_notes(&cluster, "alone", 2)?;
    let admin = cluster.http(0);
    let scope = json!({"indexes": ["*"], "rights": RIGHTS, "filter": {"term": {"tenant": "a"}}});
    let tenant = issue(&admin, "a", scope)?.at(&cluster.nodes()[1].address);
    let expected = everything_seen(&admin, "alone")?;
    assert_ne!(everything_seen(&admin, "mixed")?, expected);
    let seen = everything_seen(&tenant, "mixed")?;
    assert_eq!(seen.len(), expected.len());
    seen.iter().zip(&expected).for_each(|(seen, expected)| assert_eq!(seen, expected));

    let tenants = json!({"global": {}, "aggs": {"tenants": {"terms": {"field": "tenant"}}}});
    let together =
        tenant.search("both", &json!({"size": 99, "aggs": {"all": tenants}}).to_string())?;
    assert_eq!(together["aggregations"]["all"]["doc_count"], 60);
    assert!(!together.to_string().contains("zb"), "{together}");
    let sizes = tenant.get("/_cat/indices/mixed?format=json&h=dd,ss")?.ok()?;
    assert_eq!(sizes, json!([{"dd": null, "ss": null}]));
    assert_eq!(tenant.post("/mixed/_search", r#"{"profile": true}"#)?.status, 403);
    Ok(())
}

/// A scroll's id holds the time, on which a filter may depend.
#[test]
fn a_scroll_cannot_be_moved_to_another_time_or_key() -> Result<()> {
    let cluster = closed_cluster()?;
    let admin = cluster.http(0);
    let holder = issue(&admin, "a", json!({"indexes": ["shop"], "rights": RIGHTS}))?;
    let begin = |client: &Http| {
        let page = client.post("/shop/_search?scroll=5m", "")?.ok()?;
        anyhow::Ok(BASE64_URL_SAFE_NO_PAD.decode(page["_scroll_id"].as_str().context("no id")?)?)
    };
    let next =
        |id: &[u8]| holder.get(&format!("/_search/scroll/{}", BASE64_URL_SAFE_NO_PAD.encode(id)));
    let id = begin(&holder)?;
    next(&id)?.ok()?;
    let (mut head, rest) = postcard::take_from_bytes::<(String, String, bool, i64)>(&id)?;
    head.3 += 1;
    for forged in [[&postcard::to_stdvec(&head)?, rest].concat(), begin(&admin)?] {
        assert_eq!(next(&forged)?.status, 403);
    }
    Ok(())
}

#[test]
fn each_route_needs_one_right_and_the_rest_are_shut() -> Result<()> {
    let cluster = closed_cluster()?;
    let admin = cluster.http(0);
    let needed = |route: &str| {
        let has = |words: &str| route.split('/').any(|part| words.split(' ').any(|it| it == part));
        let descriptions = "_mapping _analyze _settings _refresh _alias _field_caps indices";
        match route {
            _ if has("scroll point_in_time") => "pin",
            _ if has("_search _msearch _count _mget _doc _source") => "search",
            _ if has(descriptions) || route == "/{index}" => "describe",
            _ => "none",
        }
    };
    for right in RIGHTS {
        let holder = issue(&admin, right, json!({"indexes": ["shop"], "rights": [right]}))?;
        let outsider = json!({"indexes": ["other"], "rights": [right]});
        let outsider = issue(&admin, &format!("other-{right}"), outsider)?;
        for route in routes().into_iter().filter(|route| !PUBLIC.contains(route)) {
            let path = route.replace("{index}", "shop").replace("{name}", "1").replace("{id}", "1");
            for method in ["GET", "HEAD", "POST", "PUT", "DELETE"] {
                let status = holder.request(method, &path, "")?.status;
                assert_eq!(status == 403, needed(route) != right, "{right}: {method} {path}");
                let answer = outsider.request(method, &path, "")?;
                let shows_index = route.contains("{index}") || answer.text.contains("shop");
                assert!(answer.status != 200 || !shows_index, "{method} {path}: {answer:?}");
            }
        }
        assert_eq!(holder.post("/shop/_search?scroll=1m", "")?.status, 403);
        assert_eq!(outsider.post("/shop/_search/point_in_time?keep_alive=1m", "")?.status, 403);
    }
    Ok(())
}

#[test]
fn a_key_opens_only_its_indexes_however_they_are_named() -> Result<()> {
    let cluster = closed_cluster()?;
    create_notes(&cluster, "mine", 2)?;
    create_notes(&cluster, "theirs", 1)?;
    let admin = cluster.http(0);
    let holder = issue(&admin, "a", json!({"indexes": ["to_mine"], "rights": RIGHTS}))?;
    for names in ["mine", "to_mine", "*", "_all", "b*", "mine,theirs*"] {
        assert_eq!(holder.search(names, "{}")?["hits"]["total"]["value"], 30, "{names}");
    }
    for names in ["theirs", "%74heirs", "to_theirs", "both", "mine,theirs", "missing"] {
        assert_eq!(holder.get(&format!("/{names}/_search"))?.status, 403, "{names}");
    }
    let at_pin = json!({"pit": {"id": admin.pin("theirs")?}}).to_string();
    assert_eq!(holder.post("/_search", &at_pin)?.status, 403);
    assert_eq!(holder.post("/_mget", r#"{"docs": [{"_index": "theirs", "_id": 1}]}"#)?.status, 403);
    let several = holder.post("/mine/_msearch", "{\"index\": \"theirs\"}\n{}\n")?.ok()?;
    assert_eq!(several["responses"][0]["status"], 403);

    for scope in [
        json!({}),
        json!({"indexes": ["*", "-theirs"]}),
        json!({"indexes": ["mine"], "rights": ["admin"]}),
        json!({"indexes": ["mine"], "filter": null}),
        json!({"indexes": ["mine"], "filter": {}}),
        json!({"indexes": ["mine"], "filter": {"bool": {}}}),
        json!({"indexes": ["mine"], "filter": {"bool": {"should": []}}}),
        json!({"indexes": ["mine"], "filter": {"bool": {"filter": null}}}),
        json!({"indexes": ["later"], "filter": {"bool": {"must": [{"bool": {"filter": []}}]}}}),
        json!({"indexes": ["mine"], "filter": {"range": {"price": {"lte": null}}}}),
        json!({"indexes": ["mine"], "filters": {"match_none": {}}}),
        json!({"indexes": ["mine"], "filter": {"term": {"tennant": "a"}}}),
    ] {
        assert_eq!(admin.request("PUT", "/_keys/b", &scope.to_string())?.status, 400, "{scope}");
    }
    let of_all = issue(&admin, "c", json!({"indexes": ["_all"], "filter": {"match_all": {}}}))?;
    assert_eq!(of_all.search("mine,theirs", "{}")?["hits"]["total"]["value"], 90);
    Ok(())
}

#[test]
fn a_filter_with_a_clause_that_has_no_condition_opens_no_row() -> Result<()> {
    let cluster = closed_cluster()?;
    let admin = cluster.http(0);
    let tenant = json!({"term": {"tenant": "a"}});
    let filters = [
        json!({"bool": {"minimum_should_match": 1}}),
        json!({"bool": {"must_not": []}}),
        json!({"bool": {"must_not": tenant, "minimum_should_match": 1}}),
        json!({"bool": {"filter": [{"term": {"tag": "tagz"}}, {"bool": {"boost": 1}}]}}),
        json!({"range": {"price": {"boost": 1}}}),
        json!({"function_score": {"boost": 2}}),
        json!({"prefix": {"tenant": ""}}),
        json!({"wildcard": {"tenant": {"value": "*", "case_insensitive": true}}}),
        json!({"bool": {"filter": [tenant, {"wildcard": {"tag": "*"}}]}}),
        json!({"query_string": {"query": "tenant:a AND tag:*"}}),
        json!({"query_string": {"query": "title:\"\" AND tenant:a"}}),
        json!({"query_string": {"query": "+title:\"\" -tenant:a"}}),
        json!({"simple_query_string": {"query": "\"\" + -draft", "fields": ["title"]}}),
        json!({"range": {"tenant": {"gte": "", "lte": "zzzz"}}}),
        json!({"regexp": {"tenant": ".*"}}),
        json!({"regexp": {"tenant": "a?.+"}}),
        json!({"query_string": {"query": "tenant:*"}}),
        json!({"query_string": {"query": "tenant:a OR tenant:[* TO *]"}}),
        json!({"range": {"tenant": {"gt": ""}}}),
        json!({"range": {"tenant": {"gte": "", "lt": "\u{ffff}"}}}),
        json!({"bool": {"should": [tenant, {"wildcard": {"tenant": "?*"}}]}}),
        json!({"bool": {"filter": [{"match_all": {}}, {"wildcard": {"tenant": "*"}}]}}),
        json!({"bool": {"must_not": {"bool": {"must_not": {"regexp": {"tenant": ".*"}}}}}}),
        json!({"match": {"title": {"query": "", "zero_terms_query": "all"}}}),
        json!({"wrapper": {"query": BASE64_STANDARD.encode(r#"{"bool": {"should": []}}"#)}}),
    ];
    // With no index to parse them for, these are issued unchecked, as an earlier release's were.
    let scope = |filter| json!({"indexes": ["notes"], "filter": filter});
    let early = filters.iter().zip(0..).map(|(it, n)| issue(&admin, &format!("k{n}"), scope(it)));
    let early = early.collect::<Result<Vec<_>>>()?;
    create_notes(&cluster, "notes", 1)?;
    for (filter, holder) in filters.iter().zip(early) {
        expect_error(holder.get("/notes/_count")?, 400, "would hide no row")?;
        let issuing = admin.request("PUT", "/_keys/late", &scope(filter).to_string())?;
        expect_error(issuing, 400, "would hide no row")?;
    }
    let unowned = json!({"bool": {"must_not": {"wildcard": {"tenant": "*"}}}});
    assert_eq!(issue(&admin, "unowned", scope(&unowned))?.get("/notes/_count")?.ok()?["count"], 0);
    let narrowing = [
        json!({"bool": {"filter": [tenant, {"exists": {"field": "tag"}}]}}),
        json!({"bool": {"must_not": tenant, "minimum_should_match": 0}}),
        json!({"regexp": {"tenant": "[^z].*"}}),
        json!({"wildcard": {"tenant": "?"}}),
        json!({"range": {"tenant": {"gt": "a"}}}),
        json!({"range": {"price": {"gte": 100}}}),
    ];
    let explicit =
        [json!({"exists": {"field": "tag"}}), json!({"query_string": {"query": "_exists_:tag"}})];
    let valid = narrowing.iter().map(|it| (it, 30)).chain(explicit.iter().map(|it| (it, 60)));
    for ((filter, count), n) in valid.zip(0..) {
        let holder = issue(&admin, &format!("valid{n}"), scope(filter))?;
        assert_eq!(holder.get("/notes/_count")?.ok()?["count"], count, "{filter}");
    }
    let meant = json!({"bool": {"filter": {"match_all": {}}, "must_not": tenant}});
    assert_eq!(issue(&admin, "late", scope(&meant))?.get("/notes/_count")?.ok()?["count"], 30);
    Ok(())
}

#[test]
fn row_level_security_keeps_a_key_out_unless_it_may_bypass_that() -> Result<()> {
    let cluster = Cluster::options().nodes(1).postgres().start()?;
    create_notes(&cluster, "mixed", 1)?;
    cluster.sql()?.run("ALTER TABLE mixed ENABLE ROW LEVEL SECURITY")?;
    let mut scope = json!({"indexes": ["mixed"], "filter": {"term": {"tenant": "a"}}});
    assert_eq!(issue(&cluster.http(0), "a", scope.clone())?.get("/mixed/_count")?.status, 403);
    scope["rights"] = json!(["search", "bypass_row_security"]);
    assert_eq!(issue(&cluster.http(0), "b", scope)?.get("/mixed/_count")?.ok()?["count"], 30);
    Ok(())
}

#[test]
fn the_metrics_count_a_row_secured_tables_rows_only_for_the_admin() -> Result<()> {
    let cluster = Cluster::options().nodes(1).postgres().start()?;
    create_notes(&cluster, "mixed", 1)?;
    let admin = cluster.http(0);
    let stranger = admin.with_headers(&[]);
    let counts = |client: &Http| {
        anyhow::Ok(client.get("/metrics")?.text.contains(r#"live_versions{index="mixed""#))
    };
    wait_for("the count", || counts(&stranger)?.then_some(()).context("there is none"))?;
    cluster.sql()?.run("ALTER TABLE mixed ENABLE ROW LEVEL SECURITY")?;
    wait_for("no count", || (!counts(&stranger)?).then_some(()).context("it is shown"))?;
    assert!(counts(&admin)?);
    let shown = stranger.get("/metrics")?.text;
    for line in shown.lines().filter(|line| line.contains(r#"index="mixed",shard="#)) {
        let harmless = ["position{", "leading{", "horizon{", "orphaned_side_records{"];
        assert!(harmless.iter().any(|name| line.starts_with(&format!("snapdex_{name}"))), "{line}");
    }
    Ok(())
}

/// The first answer that says whether the key is good.
pub(super) fn verdict(client: &Http) -> Result<u16> {
    wait_for("a verdict", || {
        let answer = client.get("/shop/_count")?;
        ensure!(matches!(answer.status, 200 | 401), "{answer:?}");
        Ok(answer.status)
    })
}

#[test]
fn a_key_ends_when_it_expires_or_is_revoked_and_not_with_the_nodes() -> Result<()> {
    let cluster = Cluster::options().stores(1).start()?;
    sample_table::create(&cluster, 2)?;
    let keys = |words: &str| printed(cluster.command(&Vec::from_iter(words.split(' ')))?);
    let [kept, revoked, brief] = ["kept", "revoked", "brief --expires-in 1s"].map(|words| {
        holding(&cluster.http(2), &keys(&format!("keys create --indexes shop {words}")).unwrap())
    });
    assert_eq!(verdict(&revoked)?, 200);

    // The node comes back alone, with a map that still has the key.
    cluster.kill("node-3")?;
    let revoking = cluster.http(0).request("DELETE", "/_keys/revoked?timeout=60s", "")?;
    revoking.ok()?;
    cluster.pause("node-1")?;
    cluster.pause("node-2")?;
    cluster.restart("node-3")?;
    // This route needs nothing but the key's check, and would be a 403 if that passed.
    assert_eq!(wait_for("an answer", || revoked.get("/_status"))?.status, 503);
    cluster.resume("node-1")?;
    cluster.resume("node-2")?;
    assert_eq!([verdict(&kept)?, verdict(&revoked)?, verdict(&brief)?], [200, 401, 401]);

    for step in [Cluster::kill, Cluster::wipe, Cluster::restart] {
        cluster.nodes().iter().try_for_each(|node| step(&cluster, &node.name))?;
    }
    assert_eq!([verdict(&kept)?, verdict(&revoked)?], [200, 401]);
    let listed = keys("keys list")?;
    assert!(listed.contains("kept") && !listed.contains("revoked") && !listed.contains("sdx_"));
    keys("keys revoke kept")?;
    assert_eq!(verdict(&kept)?, 401);
    Ok(())
}

#[test]
fn a_key_that_is_revoked_during_its_request_reads_nothing() -> Result<()> {
    let cluster = closed_cluster()?;
    let admin = cluster.http(0);
    let made = admin.request("PUT", "/_keys/a?timeout=60s", r#"{"indexes": ["shop"]}"#)?.ok()?;
    let key = made["key"].as_str().context("there is no key")?;
    let mut streams = Vec::new();
    // The first of these bypasses the router.
    for endpoint in ["_search", "_count"] {
        let mut stream = TcpStream::connect(&cluster.nodes()[0].address)?;
        write!(
            stream,
            "POST /shop/{endpoint} HTTP/1.1\r\nauthorization: Bearer {key}\r\nconnection: close\r\n\
             expect: 100-continue\r\ncontent-length: 2\r\n\r\n"
        )?;
        // The node asks for the body once it has admitted the request.
        let mut asked = [0; 25];
        stream.read_exact(&mut asked)?;
        assert_eq!(&asked, b"HTTP/1.1 100 Continue\r\n\r\n");
        streams.push(stream);
    }
    admin.request("DELETE", "/_keys/a?timeout=60s", "")?.ok()?;
    for mut stream in streams {
        stream.write_all(b"{}")?;
        let response = std::io::read_to_string(stream)?;
        assert!(response.starts_with("HTTP/1.1 401"), "{response}");
    }
    Ok(())
}

#[test]
fn only_a_key_that_may_pin_can_keep_a_pin_alive() -> Result<()> {
    let cluster = closed_cluster()?;
    let admin = cluster.http(0);
    let pin = admin.pin("shop")?;
    let extending = json!({"pit": {"id": pin, "keep_alive": "24h"}}).to_string();
    let searcher = issue(&admin, "a", json!({"indexes": ["shop"]}))?;
    searcher.search("shop", &sample_table::at(&pin))?;
    expect_error(searcher.post("/_search", &extending)?, 403, "pin")?;
    let pinner = issue(&admin, "b", json!({"indexes": ["shop"], "rights": RIGHTS}))?;
    pinner.search("shop", &extending).map(drop)
}
