//! The HTTP port and the SQL port.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use snapdex_protocol::{Credential, Secret};
use snapdex_tests::{Cluster, Sql, TIMEOUT, secret, sql_password, sqlstate};

use super::closed_cluster;
use crate::command_line::{assert_refused, printed, snapdex};

pub const PUBLIC: [&str; 6] =
    ["/", "/_cluster/health", "/metrics", "/metrics/cluster", "/_console", "/_console/{name}"];
const FOR_SEARCHERS: [&str; 31] = [
    "/_search",
    "/_msearch",
    "/_search/point_in_time",
    "/_status",
    "/metrics/stores",
    "/{index}",
    "/{index}/_search",
    "/{index}/_count",
    "/{index}/_msearch",
    "/{index}/_mapping",
    "/_analyze",
    "/{index}/_analyze",
    "/{index}/_search/point_in_time",
    "/_count",
    "/_search/scroll",
    "/_search/scroll/{id}",
    "/{index}/_doc/{id}",
    "/{index}/_source/{id}",
    "/_mget",
    "/{index}/_mget",
    "/_mapping",
    "/{index}/_settings",
    "/{index}/_refresh",
    "/_alias",
    "/_alias/{name}",
    "/{index}/_alias",
    "/{index}/_alias/{name}",
    "/_field_caps",
    "/{index}/_field_caps",
    "/_cat/indices",
    "/_cat/indices/{index}",
];

/// Every route, read from the router's source, so that a new one is tried too.
pub fn routes() -> Vec<&'static str> {
    let source = include_str!("../../../crates/cluster/node/src/http/mod.rs");
    let routes = source.split(".route(").skip(1).filter_map(|rest| rest.split('"').nth(1));
    routes.collect()
}

fn bearer(secret: &Secret, credential: Credential) -> String {
    format!("Bearer {}", secret.derive(credential))
}

/// Tries every route by every method with every kind of key.
fn walk_routes(cluster: &Cluster, is_open: bool) -> Result<()> {
    let routes = routes();
    ensure!(PUBLIC.iter().chain(&FOR_SEARCHERS).chain(&["/_vouch"]).all(|it| routes.contains(it)));
    let wrong_keys =
        [bearer(&[0; 32].into(), Credential::AdminKey), bearer(secret(), Credential::SqlPassword)];
    let search_key = bearer(secret(), Credential::SearchKey);
    let admin = cluster.http(0);
    let with_key = |key: &str| admin.with_headers(&[("authorization", key)]);
    let strangers = [admin.with_headers(&[]), with_key(&wrong_keys[0]), with_key(&wrong_keys[1])];
    let searcher = with_key(&search_key);

    for route in routes {
        let is_for_searchers = PUBLIC.contains(&route) || FOR_SEARCHERS.contains(&route);
        let is_for_all = PUBLIC.contains(&route) || is_open && is_for_searchers;
        // The second spelling of the index keeps a search off the fast path. The other names look
        // like the ends of searchers' routes. The parameter has operators' requests do nothing.
        for (index, name) in [("shop", "_search"), ("%73hop", "_mapping")] {
            let path =
                route.replace("{index}", index).replace("{name}", name).replace("{id}", name);
            let path = format!("{path}?unknown_parameter");
            for method in ["GET", "HEAD", "POST", "PUT", "DELETE"] {
                let refusal = |client: &snapdex_tests::Http| {
                    let status = client.request(method, &path, "")?.status;
                    anyhow::Ok(matches!(status, 401 | 403).then_some(status))
                };
                for stranger in &strangers {
                    assert_eq!(refusal(stranger)?, (!is_for_all).then_some(401), "{method} {path}");
                }
                let expected = (!is_for_searchers).then_some(403);
                assert_eq!(refusal(&searcher)?, expected, "{method} {path}");
                assert_eq!(refusal(&admin)?, None, "{method} {path}");
            }
        }
    }
    Ok(())
}

#[test]
fn every_route_needs_its_key() -> Result<()> {
    let cluster = closed_cluster()?;
    walk_routes(&cluster, false)?;
    let key = bearer(secret(), Credential::SearchKey);
    cluster.http(0).with_headers(&[("authorization", &key)]).search("shop", "{}").map(drop)
}

#[test]
fn an_open_cluster_is_open_only_for_searches_and_only_on_loopback() -> Result<()> {
    let cluster = Cluster::options().nodes(1).stores(1).start()?;
    walk_routes(&cluster, true)?;
    let address = &cluster.nodes()[0].address;
    printed(snapdex(&["status", "--http", address])?)?;
    assert_refused(snapdex(&["pins", "--http", address])?, "--secret-file");

    cluster.kill_all()?;
    for process in cluster.processes() {
        let anywhere = process.address.replace("127.0.0.1", "0.0.0.0");
        let words =
            process.command[1..].iter().map(|word| word.replace(&process.address, &anywhere));
        let output =
            Command::new("timeout").arg("60").arg(&process.command[0]).args(words).output()?;
        assert_refused(output, "not a loopback address");
    }
    Ok(())
}

#[test]
fn a_get_changes_no_settings() -> Result<()> {
    let cluster = Cluster::options().nodes(1).stores(1).start()?;
    let http = cluster.http(0);
    let before = http.get("/_placement")?.ok()?;
    assert_eq!(http.request("GET", "/_placement", r#"{"replace_after_seconds": 7}"#)?.status, 400);
    assert_eq!(http.get("/_placement")?.ok()?, before);
    Ok(())
}

/// A body that was read would be held in the memory that searches need.
#[test]
fn no_body_is_read_without_a_key() -> Result<()> {
    let cluster = closed_cluster()?;
    for (path, status) in PUBLIC.map(|path| (path, 200)).into_iter().chain([("/_search", 401)]) {
        let path = path.replace("{name}", "main.js");
        let mut stream = TcpStream::connect(&cluster.nodes()[0].address)?;
        stream.set_read_timeout(Some(TIMEOUT))?;
        let headers = "Host: localhost\r\nExpect: 100-continue\r\nContent-Length: 1000";
        write!(stream, "GET {path} HTTP/1.1\r\n{headers}\r\n\r\n")?;
        let mut start = [0; 12];
        stream.read_exact(&mut start)?;
        assert_eq!(str::from_utf8(&start)?, format!("HTTP/1.1 {status}"), "{path}");
    }
    Ok(())
}

#[test]
fn another_sites_page_is_refused() -> Result<()> {
    let cluster = Cluster::options().nodes(1).stores(1).start()?;
    crate::sample_table::create(&cluster, 1)?;
    let status =
        |header, path| anyhow::Ok(cluster.http(0).with_headers(&[header]).get(path)?.status);
    let own_origin = format!("http://{}", cluster.nodes()[0].address);
    for path in ["/shop/_search", "/shop/_count"] {
        for header in [
            ("host", "evil.example:9200"),
            ("origin", "http://evil.example"),
            ("origin", "http://127.0.0.1:1"),
            ("origin", "null"),
            ("sec-fetch-site", "cross-site"),
            ("sec-fetch-site", "same-site"),
        ] {
            assert_eq!(status(header, path)?, 403, "{header:?}");
        }
        for header in [("host", "localhost:1"), ("origin", &own_origin), ("sec-fetch-site", "none")]
        {
            assert_eq!(status(header, path)?, 200, "{header:?}");
        }
    }
    assert_eq!(status(("sec-fetch-site", "cross-site"), "/_console")?, 200);
    Ok(())
}

#[test]
fn a_listed_sites_page_may_search_with_the_key_and_do_no_more() -> Result<()> {
    let options = Cluster::options().nodes(1).stores(1).flag("--cors-origin=HTTPS://Shop.example/");
    let cluster = options.start()?.requiring_credentials()?;
    crate::sample_table::create(&cluster, 0)?;
    let key = format!("Authorization: {}", bearer(secret(), Credential::AdminKey));
    let preflight = "Access-Control-Request-Method: POST";
    for (request, site, header, status) in [
        ("OPTIONS /shop/_search", "shop", preflight, 200),
        ("OPTIONS /shop/_search", "other", preflight, 200),
        ("GET /shop/_search", "shop", &key, 200),
        ("GET /shop/_search", "shop", "Accept: */*", 401),
        ("GET /shop/_search", "other", &key, 403),
        ("GET /_pins", "shop", &key, 403),
    ] {
        let mut stream = TcpStream::connect(&cluster.nodes()[0].address)?;
        stream.set_read_timeout(Some(TIMEOUT))?;
        let usual = "Host: localhost\r\nConnection: close\r\nSec-Fetch-Site: cross-site";
        let origin = format!("https://{site}.example");
        write!(stream, "{request} HTTP/1.1\r\n{usual}\r\nOrigin: {origin}\r\n{header}\r\n\r\n")?;
        let response = std::io::read_to_string(stream)?;
        assert!(response.starts_with(&format!("HTTP/1.1 {status}")), "{request}: {response}");
        assert_eq!(response.contains("access-control-allow-origin"), site == "shop", "{response}");
        assert!(!response.contains("allow-credentials"));
    }
    Ok(())
}

#[test]
fn sql_needs_the_password() -> Result<()> {
    let cluster = closed_cluster()?;
    expect_password(&cluster)?;

    // A query in place of the password, a message that is too long, and one that is cut short.
    for message in [&b"Q\0\0\0\x14DROP TABLE shop\0"[..], b"p\x7f\0\0\0", b"p\0\0\0\x04"] {
        let mut stream = TcpStream::connect(&cluster.stores()[0].address)?;
        stream.set_read_timeout(Some(TIMEOUT))?;
        stream.write_all(&[b"\0\0\0\x10\0\x03\0\0user\0u\0\0", message].concat())?;
        let mut reply = Vec::new();
        stream.read_to_end(&mut reply)?;
        assert!(String::from_utf8_lossy(&reply).contains("08P01"), "{}", reply.escape_ascii());
    }
    cluster.verify("shop")
}

/// Checks that the database takes its password, and no other credential.
pub fn expect_password(cluster: &Cluster) -> Result<()> {
    cluster.sql()?.run("SELECT 1")?;
    let login = cluster.connection_string();
    let without = login.replace(&format!("password={}", sql_password()), "");
    ensure!(Sql::connect(&without).is_err(), "no password was needed");
    let others = Secret::from([0; 32]).derive(Credential::SqlPassword);
    for wrong in [others, secret().derive(Credential::AdminKey)] {
        let refusal = Sql::connect(&format!("{without} password={wrong}")).err();
        assert_eq!(sqlstate(&refusal.context("a wrong password was accepted")?), Some("28P01"));
    }
    Ok(())
}
