//! What a backend sends to its client while it holds a fence, and so must not wait for it.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::{Result, ensure};
use postgres::{Config, NoTls};
use snapdex_tests::{Cluster, Sql, TIMEOUT, wait_for};

use super::{create_index, restart_relay, wait_until, with_items};

/// A message that quotes this much is too long for the socket's buffers.
const PADDING_BYTES: usize = 16 << 20;

/// A gigabyte of them would be an error, which after the commit record is a `PANIC`.
#[test]
fn the_notices_of_one_commit_are_limited() -> Result<()> {
    const TABLES: usize = 4;
    let (cluster, mut sql) = with_items(10)?;
    create_index(&mut sql)?;
    sql.run(&format!(
        "CREATE PROCEDURE talkative(padding text) LANGUAGE plpgsql AS $$ BEGIN
             DELETE FROM items WHERE id <= 3;
             FOR n IN 1..{TABLES} LOOP
                 EXECUTE format('CREATE TEMP TABLE scratch%s (id bigint) ON COMMIT DROP', n);
             END LOOP;
             SET LOCAL client_min_messages = debug2;
             COMMIT;
         END $$"
    ))?;
    let notices = Arc::new(AtomicUsize::new(0));
    let counted = notices.clone();
    let mut config: Config = cluster.connection_string().parse()?;
    config.notice_callback(move |notice| {
        if notice.message().starts_with("drop auto-cascades") {
            counted.fetch_add(1, Ordering::SeqCst);
        }
    });
    let padding = " ".repeat(PADDING_BYTES);
    config
        .connect(NoTls)?
        .batch_execute(&format!("DO $$ BEGIN CALL talkative('{padding}'); END $$"))?;

    // Each table has two types, and each type has a notice.
    let notices = notices.load(Ordering::SeqCst);
    assert!((1..2 * TABLES).contains(&notices), "{notices} notices came");
    assert_eq!(sql.checked_search("items", "{}")?["hits"]["total"]["value"], 7);
    Ok(())
}

/// The limit holds for each commit, and a procedure may have any number of them.
#[test]
fn the_notices_of_several_commits_do_not_add_up() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    create_index(&mut sql)?;
    sql.run(
        "CREATE PROCEDURE talkative(padding text) LANGUAGE plpgsql AS $$ BEGIN
             FOR n IN 1..3 LOOP
                 DELETE FROM items WHERE id = n;
                 CREATE TEMP TABLE scratch (id bigint) ON COMMIT DROP;
                 SET LOCAL client_min_messages = debug2;
                 COMMIT;
             END LOOP;
         END $$",
    )?;
    let mut client = raw_client(&cluster, &mut sql)?;
    let padding = " ".repeat(PADDING_BYTES);
    let call = format!("DO $$ BEGIN CALL talkative('{padding}'); END $$\0");
    send(&mut client, b"Q", call.as_bytes())?;
    wait_until(
        &mut sql,
        "SELECT count(*) = 1 FROM pg_stat_activity WHERE query LIKE 'DO %' \
         AND wait_event = 'ClientWrite'",
    )?;
    assert_eq!(sql.checked_search("items", "{}")?["hits"]["total"]["value"], 9);

    receive(&mut client, b'Z')?;
    assert_eq!(sql.checked_search("items", "{}")?["hits"]["total"]["value"], 7);
    Ok(())
}

/// After an error, PostgreSQL ignores `Flush` until the next `Sync`, which a client need not send
/// before it has had its answer.
#[test]
fn an_error_reaches_a_client_that_has_sent_no_sync() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    create_index(&mut sql)?;
    sql.run("BEGIN; DELETE FROM items WHERE id <= 3; PREPARE TRANSACTION 'p'")?;
    let mut client = raw_client(&cluster, &mut sql)?;
    send(&mut client, b"Q", b"BEGIN; SET log_parameter_max_length_on_error = -1\0")?;
    receive(&mut client, b'Z')?;
    send(&mut client, b"Q", b"SET log_min_messages = fatal\0")?;
    receive(&mut client, b'Z')?;

    // It fails within a block, once it has the fence. The error quotes its one parameter, a `text`.
    send(&mut client, b"P", b"\0COMMIT PREPARED 'p'\0\0\x01\0\0\0\x19")?;
    let length = (PADDING_BYTES as u32).to_be_bytes();
    let parameter = [b"\0\0\0\0\0\x01", &length[..], &vec![b' '; PADDING_BYTES], b"\0\0"];
    send(&mut client, b"B", &parameter.concat())?;
    send(&mut client, b"E", &[0; 5])?;
    send(&mut client, b"H", &[])?;
    wait_until(
        &mut sql,
        "SELECT count(*) = 1 FROM pg_stat_activity WHERE query LIKE 'COMMIT PREPARED%' \
         AND (wait_event = 'ClientWrite' OR xact_start IS NULL)",
    )?;

    // The backend waits for its client, but no longer with the fence.
    sql.run("SET snapdex.timeout = '100s'")?;
    restart_relay(&mut sql)?;
    assert_eq!(sql.checked_search("items", "{}")?["hits"]["total"]["value"], 10);
    assert!(receive(&mut client, b'E')?.len() > PADDING_BYTES);
    Ok(())
}

/// A connection that reads only when it is told to.
fn raw_client(cluster: &Cluster, sql: &mut Sql) -> Result<TcpStream> {
    let rules = sql.value("SHOW hba_file")?;
    sql.run(&format!("COPY (SELECT 'host all all all trust') TO '{rules}'"))?;
    sql.run("SELECT pg_reload_conf()")?;
    let address = &cluster.process("store-1")?.address;
    let mut client = wait_for("a login without a password", || {
        let mut client = TcpStream::connect(address)?;
        client.set_read_timeout(Some(TIMEOUT))?;
        send(&mut client, b"", b"\0\x03\0\0user\0postgres\0\0")?;
        ensure!(receive(&mut client, b'R')? == [0; 4], "a password was asked for");
        Ok(client)
    })?;
    receive(&mut client, b'Z')?;
    Ok(client)
}

fn send(client: &mut TcpStream, kind: &[u8], body: &[u8]) -> Result<()> {
    let length = (body.len() as u32 + 4).to_be_bytes();
    Ok(client.write_all(&[kind, &length, body].concat())?)
}

/// The body of the next message of this kind.
fn receive(client: &mut TcpStream, kind: u8) -> Result<Vec<u8>> {
    loop {
        let mut header = [0; 5];
        client.read_exact(&mut header)?;
        let [found, length @ ..] = header;
        let mut body = vec![0; u32::from_be_bytes(length) as usize - 4];
        client.read_exact(&mut body)?;
        if found == kind {
            return Ok(body);
        }
    }
}
