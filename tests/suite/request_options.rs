//! What could change an answer is obeyed or refused, and what cannot is ignored.

use std::io::{Read, Write};
use std::net::TcpStream;

use anyhow::{Context, Result};
use flate2::read::GzDecoder;
use snapdex_tests::Cluster;

use crate::sample_table::{self, ROWS, expect_error, total};

#[test]
fn parameters_are_ignored_only_if_they_change_nothing() -> Result<()> {
    let cluster = Cluster::options().nodes(1).stores(1).start()?;
    sample_table::create(&cluster, 0)?;
    let count = |parameter| cluster.http(0).get(&format!("/sh*/_count?{parameter}"));
    for harmless in ["routing=7", "expand_wildcards=hidden,open", "expand_wildcards=all"] {
        assert_eq!(count(harmless)?.ok()?["count"], ROWS);
    }
    for narrowing in ["expand_wildcards=none", "expand_wildcards=closed"] {
        expect_error(count(narrowing)?, 400, "[expand_wildcards]")?;
    }
    Ok(())
}

#[test]
fn a_name_is_not_passed_over_unless_the_request_allows_that() -> Result<()> {
    let cluster = Cluster::options().nodes(1).stores(1).start()?;
    sample_table::create(&cluster, 0)?;
    let http = cluster.http(0);
    for names in ["%3Clogs-%7Bnow%7D%3E", "%3Clogs-%7Bnow%7D-*%3E", "*,-%3Cshop%3E"] {
        expect_error(http.get(&format!("/{names}/_count?ignore_unavailable"))?, 400, "date math")?;
    }
    expect_error(http.get("/shop,logs*/_count?allow_no_indices=false")?, 404, "[logs*]")?;
    http.pin("shop,logs*").map(drop)
}

#[test]
fn every_member_of_a_gzip_body_is_read() -> Result<()> {
    // Two lines of `{}`, which are one search of an `_msearch`.
    const MEMBER: &[u8] =
        b"\x1f\x8b\x08\0\0\0\0\0\x02\x03\xab\xae\xe5\xaa\xae\xe5\x02\0\xaf\xf1\x38\x9c\x06\0\0\0";
    let cluster = Cluster::options().nodes(1).stores(1).start()?;
    sample_table::create(&cluster, 0)?;
    cluster.http(0).with_headers(&[("content-encoding", "gzip")]).get("/shop/_count")?.ok()?;
    let mut stream = TcpStream::connect(&cluster.nodes()[0].address)?;
    let body = MEMBER.repeat(3);
    write!(
        stream,
        "POST /shop/_msearch HTTP/1.1\r\nconnection: close\r\ncontent-encoding: gzip\r\n\
         content-length: {}\r\n\r\n",
        body.len()
    )?;
    stream.write_all(&body)?;
    let response = std::io::read_to_string(stream)?;
    assert_eq!(response.matches(r#""status":"#).count(), 3, "{response}");
    Ok(())
}

#[test]
fn other_spellings_of_a_request_mean_the_same() -> Result<()> {
    let cluster = Cluster::options().nodes(1).stores(1).start()?;
    let mut sql = sample_table::create(&cluster, 0)?;
    let http = cluster.http(0);
    let plain = r#"{"query": {"match": {"title": "red"}}}"#;
    let expected = total(&http.search("shop", plain)?);
    assert!((1..ROWS).contains(&expected));
    for body in [plain.replace("red", r"red \ud83d"), plain.replace(": {", ": /* a */ { // b\n")] {
        assert_eq!(total(&http.search("shop", &body)?), expected, "{body}");
        assert_eq!(total(&sql.checked_search("shop", &body)?), expected, "{body}");
    }
    for path in ["/shop/_search/", "/shop/_search/?timeout=-1"] {
        assert_eq!(total(&http.post(path, plain)?.ok()?), expected, "{path}");
    }
    let encoded = String::from_iter(plain.bytes().map(|byte| format!("%{byte:02x}")));
    let in_url = format!("/shop/_search?source={encoded}&source_content_type=application/json");
    assert_eq!(total(&http.get(&in_url)?.ok()?), expected);
    expect_error(http.post(&in_url, plain)?, 400, "[source]")
}

#[test]
fn a_response_is_compressed_if_the_client_accepts_that() -> Result<()> {
    let cluster = Cluster::options().nodes(1).stores(1).start()?;
    sample_table::create(&cluster, 0)?;
    let ask = |accepted: &str| -> Result<(bool, Vec<u8>)> {
        let mut stream = TcpStream::connect(&cluster.nodes()[0].address)?;
        write!(
            stream,
            "GET /shop/_search?size=10000&explain&q=title:red&filter_path=hits HTTP/1.1\r\n\
             connection: close\r\naccept-encoding: {accepted}\r\n\r\n"
        )?;
        let mut head = Vec::new();
        stream.read_to_end(&mut head)?;
        let end = head.windows(4).position(|it| it == b"\r\n\r\n").context("no head")?;
        let body = head.split_off(end + 4);
        Ok((String::from_utf8(head)?.contains("content-encoding: gzip"), body))
    };
    let (is_compressed, plain) = ask("br, gzip;q=0")?;
    assert!(!is_compressed);
    let (is_compressed, packed) = ask("deflate, GZIP;q=0.5")?;
    assert!(is_compressed && packed.len() < plain.len() / 2);
    assert_eq!(std::io::read_to_string(GzDecoder::new(&packed[..]))?, String::from_utf8(plain)?);
    Ok(())
}
