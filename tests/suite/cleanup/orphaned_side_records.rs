//! `verify`'s report of a side record whose version is gone.
//!
//! No input can make one: only a bug in a replica could. So `verify` is pointed at a relay, which
//! passes on all that a real node says except that one replica counts some.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::Command;

use snapdex_tests::binary;

use super::*;

/// Answers one request as `node` does, with `orphans` in the third shard.
fn relay(mut client: &TcpStream, node: &Http, orphans: u64) -> Result<()> {
    let mut reader = BufReader::new(client);
    let lines = reader.by_ref().lines().map_while(Result::ok);
    let head: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
    let words: Vec<_> = head.first().context("no request")?.split(' ').collect();
    let length = head.iter().find_map(|line| line.strip_prefix("content-length: "));
    let mut body = String::new();
    reader.take(length.map_or(Ok(0), str::parse)?).read_to_string(&mut body)?;

    let mut text = node.request(words[0], words[1], &body)?.text;
    if words[1] == "/_status" {
        let mut status: Value = serde_json::from_str(&text)?;
        let report = &mut status["indexes"][0]["shards"][2]["replicas"][0]["report"];
        report["orphaned_side_records"] = orphans.into();
        text = status.to_string();
    }
    let length = text.len();
    Ok(write!(
        client,
        "HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: {length}\r\n\r\n{text}"
    )?)
}

/// The exit code of `verify`, and what it prints.
fn verify_with(cluster: &Cluster, orphans: u64) -> Result<(Option<i32>, String)> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let node = cluster.http(0);
    let http = listener.local_addr()?.to_string();
    std::thread::spawn(move || {
        listener.incoming().try_for_each(|client| relay(&client?, &node, orphans))
    });
    let sql = &cluster.stores()[0].address;
    let arguments = ["verify", "listings", "--http", &http, "--sql", sql];
    let output = Command::new(binary()).args(arguments).output()?;
    Ok((output.status.code(), String::from_utf8([output.stdout, output.stderr].concat())?))
}

#[test]
fn verify_fails_on_an_orphaned_side_record_and_says_where_it_is() -> Result<()> {
    let cluster = Cluster::options().nodes(1).stores(1).demo(ROWS).start()?;
    let (code, printed) = verify_with(&cluster, 0)?;
    assert_eq!(code, Some(0), "{printed}");
    let (code, printed) = verify_with(&cluster, 3)?;
    assert_eq!(code, Some(1), "{printed}");
    assert!(printed.contains("shard 2 on node-1 has 3 orphaned side records"), "{printed}");
    Ok(())
}
