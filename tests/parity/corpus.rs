//! The scripts in `corpus/`, each run three times: by the simple protocol, and by the extended one
//! with results in text and in binary.
//!
//! A line is a query. A line that starts with a backslash is instead a list of protocol messages,
//! separated by ` \`, whose parts are separated by `|`; it must end where the server becomes ready.
//!
//! ```text
//! \parse name|SELECT $1|20 \bind portal|name|7 \execute portal|0 \sync
//! ```

use std::fs;

use anyhow::{Result, bail, ensure};

use crate::raw_pg_client::RawPgClient;
use crate::servers::ComparedServers;

#[derive(Clone, Copy, Debug)]
pub enum Protocol {
    Simple,
    Text,
    Binary,
}

#[test]
fn the_corpus_gets_the_same_replies() -> Result<()> {
    let servers = ComparedServers::start()?;
    let mut comparison = ReplyDifferences::default();
    for entry in fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/parity/corpus"))? {
        let script = fs::read_to_string(entry?.path())?.replace("\n  ", " ");
        for protocol in [Protocol::Simple, Protocol::Text, Protocol::Binary] {
            let mut wires = servers.connect()?;
            for line in script.lines().filter(|line| !line.is_empty() && !line.starts_with("--")) {
                comparison.run(&mut wires, line, protocol)?;
            }
        }
    }
    comparison.finish()
}

/// Gathers differences, so that one run shows them all.
#[derive(Default)]
pub struct ReplyDifferences {
    differences: Vec<(String, String)>,
    compared: usize,
    failed_alike: usize,
}

impl ReplyDifferences {
    pub fn run(
        &mut self,
        wires: &mut [RawPgClient; 2],
        line: &str,
        protocol: Protocol,
    ) -> Result<()> {
        let expected = exchange(&mut wires[0], line, protocol)?;
        let found = exchange(&mut wires[1], line, protocol)?;
        self.compared += 1;
        self.failed_alike += usize::from(expected.iter().any(|reply| reply.starts_with("ERROR")));
        if expected != found && self.differences.iter().all(|(earlier, _)| earlier != line) {
            let same = expected.iter().zip(&found).take_while(|(a, b)| a == b).count();
            let show = |replies: &[String], wire: &RawPgClient| match replies.get(same) {
                Some(reply) if reply.starts_with("ERROR") => format!("{reply} {}", wire.last_error),
                reply => reply.cloned().unwrap_or_default(),
            };
            let expected = show(&expected, &wires[0]);
            let found = show(&found, &wires[1]);
            let report =
                format!("{line} ({protocol:?})\n  PostgreSQL: {expected}\n    stand-in: {found}\n");
            self.differences.push((line.into(), report));
        }
        Ok(())
    }

    pub fn finish(self) -> Result<()> {
        let ReplyDifferences { differences, compared, failed_alike } = self;
        let reports: String = differences.into_iter().map(|(_, report)| report).collect();
        ensure!(reports.is_empty(), "the replies differ:\n{reports}");
        ensure!(failed_alike * 2 < compared, "{failed_alike} of {compared} statements failed");
        println!("{compared} exchanges compared, of which {failed_alike} ended in the same error");
        Ok(())
    }
}

fn exchange(wire: &mut RawPgClient, line: &str, protocol: Protocol) -> Result<Vec<String>> {
    match (line.strip_prefix('\\'), protocol) {
        (Some(messages), _) => messages.split(" \\").try_for_each(|message| send(wire, message))?,
        (None, Protocol::Simple) => wire.send_query(line)?,
        (None, _) => {
            wire.parse("", line, &[])?;
            wire.bind(["", ""], &[], [0, u8::from(matches!(protocol, Protocol::Binary))])?;
            ["describe P", "execute |0", "sync"].into_iter().try_for_each(|it| send(wire, it))?;
        }
    }
    let mut replies = wire.ready()?;
    // Which step finds an error, and how many rows come before it, is up to the planner.
    if !line.starts_with('\\') && replies.iter().any(|reply| reply.starts_with("ERROR")) {
        replies.retain(|reply| ["ERROR", "C ", "Z "].iter().any(|kind| reply.starts_with(kind)));
    }
    Ok(replies)
}

fn send(wire: &mut RawPgClient, message: &str) -> Result<()> {
    let (verb, rest) = message.split_once(' ').unwrap_or((message, ""));
    match (verb, &rest.split('|').collect::<Vec<_>>()[..]) {
        ("query", _) => wire.send_query(rest),
        ("parse", [name, sql, types @ ..]) => wire.parse(
            name,
            sql,
            &types.iter().map(|oid| oid.parse()).collect::<Result<Vec<_>, _>>()?,
        ),
        ("bind" | "binary", [portal, statement, values @ ..]) => {
            let values = values.iter().map(|value| (*value != "NULL").then(|| unescape(value)));
            wire.bind(
                [portal, statement],
                &values.collect::<Vec<_>>(),
                [u8::from(verb == "binary"), 0],
            )
        }
        ("describe", _) => wire.send(b'D', &[rest.as_bytes(), b"\0"]),
        ("close", _) => wire.send(b'C', &[rest.as_bytes(), b"\0"]),
        ("execute", [portal, limit]) => wire.execute(portal, limit.parse()?),
        ("sync", _) => wire.send(b'S', &[]),
        ("data", _) => wire.send(b'd', &[&unescape(rest)]),
        ("trickle", _) => unescape(rest).iter().try_for_each(|byte| wire.send(b'd', &[&[*byte]])),
        ("done", _) => wire.send(b'c', &[]),
        ("fail", _) => wire.send(b'f', &[b"never mind\0"]),
        _ => bail!("no such message: {message}"),
    }
}

/// `→` is a tab, `¶` a new line, and `<ff00>` those bytes.
fn unescape(text: &str) -> Vec<u8> {
    let text = text.replace('→', "\t").replace('¶', "\n");
    let hex = |digits: &[u8]| u8::from_str_radix(str::from_utf8(digits).unwrap(), 16).unwrap();
    let part = |(at, part): (usize, &str)| match at % 2 {
        0 => part.as_bytes().to_vec(),
        _ => part.as_bytes().chunks(2).map(hex).collect(),
    };
    text.split(['<', '>']).enumerate().flat_map(part).collect()
}
