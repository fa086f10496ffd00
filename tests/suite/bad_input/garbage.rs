//! Sends bytes that do not follow the protocol of the port.
//!
//! Pure noise is rejected at the handshake, so some of the noise follows a valid handshake and is validly
//! framed.

use std::io::{ErrorKind, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use snapdex_protocol::Network;
use snapdex_tests::random::Random;
use snapdex_tests::{Cluster, TIMEOUT, wait_for};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::survives;

const SQL_GREETING: &[u8] = b"\0\0\0\x10\0\x03\0\0user\0u\0\0";
/// The shortest time limit of any step of a peer's handshake.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(1);

#[test]
fn noise_on_every_port() -> Result<()> {
    survives(|cluster, _| {
        let mut random = Random::new(1);
        let mut idle = Vec::new();
        let clients = cluster.processes().iter().map(|process| process.address.clone());
        for address in clients.chain(peer_addresses(cluster)?) {
            let mut samples = vec![vec![], vec![0; 100], vec![0xff; 1 << 20], SQL_GREETING.into()];
            samples.push(b"GET / HTTP/1.1\r\nHost: localhost\r\n\r\n".into());
            samples.push(b"\x16\x03\x01\x02\x00\x01\x00\x01\xfc\x03\x03".into());
            samples.extend((0..20).map(|power| noise(&mut random, 1 << power)));
            for sample in samples {
                exchange(TcpStream::connect(&address)?, &sample).context(address.clone())?;
            }
            for _ in 0..20 {
                idle.push(TcpStream::connect(&address)?);
                idle.last().unwrap().write_all(b"\0")?;
            }
        }
        cluster.sql()?.checked_search("shop", "{}").map(drop)
    })
}

#[test]
fn broken_http() -> Result<()> {
    let post = |rest: &[u8]| [b"POST /shop/_search HTTP/1.1\r\nHost: localhost\r\n", rest].concat();
    let get = |path: &str| format!("GET {path} HTTP/1.1\r\nHost: localhost\r\n\r\n").into_bytes();
    let requests = [
        SQL_GREETING.into(),
        post(b"Content-Length: -1\r\n\r\n"),
        post(b"Content-Length: 2\r\n\r\n\xff\xfe"),
        post(b"Content-Length: 5\r\nContent-Encoding: gzip\r\n\r\nnoise"),
        post(b"Content-Length: 2\r\nContent-Encoding: origami\r\n\r\n{}"),
        post(b"Transfer-Encoding: chunked\r\n\r\nzz\r\n"),
        get("/%ff%00/_search"),
        get("/../../etc/passwd"),
        get("/shop/_search?size=%ff"),
        get("/shop/_search?timeout=-1000s"),
    ];
    survives(|cluster, _| {
        for request in requests {
            let mut stream = TcpStream::connect(&cluster.nodes()[0].address)?;
            stream.set_read_timeout(Some(TIMEOUT))?;
            stream.write_all(&request)?;
            let mut reply = [0; 10];
            stream.read_exact(&mut reply)?;
            ensure!(&reply == b"HTTP/1.1 4", "{} was not refused", request.escape_ascii());
        }
        let http = cluster.http(0);
        for time in ["0s", "9223372036854775807d", "18446744073709551615s", "9223372036854775807s"]
        {
            for path in ["/shop/_search", "/shop/_count", "/shop/_mapping", "/_cluster/health"] {
                http.get(&format!("{path}?timeout={time}"))?.json()?;
            }
            http.post(&format!("/shop/_search/point_in_time?keep_alive={time}"), "")?.json()?;
        }
        Ok(())
    })
}

#[test]
fn noise_in_postgres_messages() -> Result<()> {
    let message = |kind: u8, body: &[u8]| {
        [&[kind], &(body.len() as u32 + 4).to_be_bytes()[..], body].concat()
    };
    let conversation: [(u8, &[u8]); 9] = [
        (b'P', b"s\0SELECT $1, $2 FROM shop\0\0\x02\0\0\x06\xa4\0\0\x03\xf1"),
        (b'D', b"Ss\0"),
        // A numeric and an array of text, both in binary.
        (
            b'B',
            b"\0s\0\0\x01\0\x01\0\x02\0\0\0\x0a\0\x01\0\0\0\0\0\x02\0\x07\
                 \0\0\0\x19\0\0\0\x01\0\0\0\0\0\0\0\x19\0\0\0\x01\0\0\0\x01\0\0\0\x01a\0\x01\0\0",
        ),
        (b'E', b"\0\0\0\0\x05"),
        (b'C', b"Ss\0"),
        (b'S', b""),
        (b'Q', b"BEGIN; COPY shop FROM STDIN\0"),
        (b'd', b"500\ta\t1\n"),
        (b'c', b""),
    ];
    let whole: Vec<u8> =
        conversation.iter().flat_map(|(kind, body)| message(*kind, body)).collect();
    survives(|cluster, _| {
        let address = &cluster.process(&cluster.store_leader()?)?.address;
        let converse = |bytes: &[u8]| {
            let reply = exchange(TcpStream::connect(address)?, bytes)?;
            anyhow::Ok(String::from_utf8_lossy(&reply).into_owned())
        };
        // This client says goodbye and stays, since the statements of one that has hung up may be aborted.
        let mut client = TcpStream::connect(address)?;
        client.set_read_timeout(Some(TIMEOUT))?;
        client.write_all(&[SQL_GREETING, &whole, &message(b'X', b"")].concat())?;
        let mut reply = Vec::new();
        client.read_to_end(&mut reply)?;
        let reply = String::from_utf8_lossy(&reply);
        ensure!(reply.contains("7.00") && reply.contains("{a}"), "unspoilt, it works: {reply:?}");
        ensure!(converse(b"GET / HTTP/1.1\r\n\r\n")?.contains("speaks PostgreSQL's protocol"));

        let whole = [SQL_GREETING, &whole].concat();
        for at in 0..whole.len() {
            for byte in [0, 1, 0x7f, 0x80, 0xff, whole[at].wrapping_add(1), b'E'] {
                converse(&[&whole[..at], &[byte], &whole[at + 1..]].concat())?;
            }
        }
        Ok(())
    })
}

/// Any process that completes the peer handshake is trusted, so this sends nothing that could be obeyed: each
/// body ends in the middle of its first number.
#[test]
fn noise_in_peer_frames() -> Result<()> {
    let frame = |kind: u8, method: u16| {
        let rest = [&[kind], &method.to_le_bytes()[..], &[1; 8], &[0xff; 30]].concat();
        [&(rest.len() as u32).to_le_bytes()[..], &rest].concat()
    };
    survives(|cluster, _| {
        let mut random = Random::new(1);
        let runtime = tokio::runtime::Runtime::new()?;
        let member = cluster.as_member()?;
        for callee in member.members() {
            let send = |bytes: &[u8]| {
                // A busy machine can exceed either side's time limit. The callee then just hangs up.
                let mut stream = wait_for("a handshake in time", || {
                    let began = Instant::now();
                    let greeting = Network::connect_at(&member, &callee.address, Some(callee.id()));
                    match runtime.block_on(greeting) {
                        Err(error) if began.elapsed() >= HANDSHAKE_TIMEOUT => Err(error.into()),
                        outcome => Ok(outcome),
                    }
                })??;
                let exchange = async {
                    stream.write_all(bytes).await?;
                    stream.shutdown().await?;
                    stream.read_to_end(&mut Vec::new()).await
                };
                let ended =
                    runtime.block_on(async { tokio::time::timeout(TIMEOUT, exchange).await });
                ended.map(drop).context("the connection was left hanging")
            };
            for sample in [noise(&mut random, 1000), vec![0; 100], vec![0x0f; 100]] {
                send(&sample)?;
            }
            for method in (0..50).chain(100..110) {
                for kind in 0..6 {
                    send(&frame(kind, method))?;
                }
            }
        }
        Ok(())
    })
}

fn peer_addresses(cluster: &Cluster) -> Result<Vec<String>> {
    let status = cluster.status()?;
    let members = ["nodes", "stores"].iter().filter_map(|list| status[list].as_array()).flatten();
    let addresses: Vec<String> =
        members.filter_map(|member| Some(member["address"].as_str()?.into())).collect();
    ensure!(addresses.len() == cluster.processes().len());
    Ok(addresses)
}

fn noise(random: &mut Random, length: usize) -> Vec<u8> {
    (0..length).map(|_| random.below(256) as u8).collect()
}

/// Sends the bytes and no more, and returns what comes back before the other side hangs up.
fn exchange(mut stream: TcpStream, bytes: &[u8]) -> Result<Vec<u8>> {
    stream.set_read_timeout(Some(TIMEOUT))?;
    stream.set_write_timeout(Some(TIMEOUT))?;
    let mut reply = Vec::new();
    let sent = stream.write_all(bytes).and_then(|()| stream.shutdown(Shutdown::Write));
    for error in [sent.err(), stream.read_to_end(&mut reply).err()].into_iter().flatten() {
        ensure!(error.kind() != ErrorKind::WouldBlock, "the connection was left hanging");
    }
    Ok(reply)
}
