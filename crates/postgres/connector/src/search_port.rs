//! The port that `snapdex.search` calls through `dblink`, which is the one way out of a managed server.
//!
//! It speaks just enough of PostgreSQL's protocol. The password is a token that names the table, and
//! the one query is the search's body. So whoever reaches the port can search nothing without having
//! passed the checks in SQL.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::{BufMut, BytesMut};
use pgwire::messages::Message;
use pgwire::messages::data::{DataRow, FieldDescription, RowDescription};
use pgwire::messages::response::{
    CommandComplete, ErrorResponse, ReadyForQuery, TransactionStatus,
};
use pgwire::messages::startup::{Authentication, ParameterStatus};
use snapdex_link::Token;
use snapdex_protocol::to_database::{DatabaseError, SearchSnapshot};
use snapdex_query::limits::MAX_BODY_BYTES;
use snapdex_schema::{Error, ErrorKind};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tokio_postgres::types::Type;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;
use tokio_util::either::Either;

use crate::database::Connector;

const MAX_CONNECTIONS: usize = 2048;
const MAX_STARTUP_BYTES: usize = 1024;
const SSL_REQUEST: [u8; 4] = 80_877_103_u32.to_be_bytes();
const LOGIN_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a search waits for the connector to catch up, as over HTTP.
const SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_millis(20);

type Socket = BufReader<Either<TcpStream, TlsStream<TcpStream>>>;

/// How `dblink` reaches this port. libpq checks the certificate only if the server has been given
/// authorities, which a managed one seldom can be.
pub fn connection_string(address: &str, has_tls: bool) -> Option<String> {
    let (host, port) = address.rsplit_once(':')?;
    let host = host.trim_matches(['[', ']']);
    let mode = if has_tls { "require" } else { "disable" };
    Some(format!(
        "host={host} port={port} user=snapdex connect_timeout=10 gssencmode=disable sslmode={mode} \
         keepalives_idle=2 keepalives_interval=2 tcp_user_timeout=10000"
    ))
}

/// It never returns.
pub async fn serve(listener: TcpListener, tls: Option<TlsAcceptor>, connector: Arc<Connector>) {
    let room = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    loop {
        let place = room.clone().acquire_owned().await;
        let Ok((socket, _)) = listener.accept().await else {
            sleep(RETRY_PAUSE).await;
            continue;
        };
        let connector = connector.clone();
        let tls = tls.clone();
        tokio::spawn(async move {
            _ = converse(socket, tls, &connector).await;
            drop(place);
        });
    }
}

async fn converse(
    socket: TcpStream,
    tls: Option<TlsAcceptor>,
    connector: &Connector,
) -> Result<()> {
    socket.set_nodelay(true)?;
    let mut socket = BufReader::new(match tls {
        None => Either::Left(socket),
        Some(acceptor) => Either::Right(timeout(LOGIN_TIMEOUT, encrypt(socket, acceptor)).await??),
    });
    let token = timeout(LOGIN_TIMEOUT, log_in(&mut socket)).await??;
    let resolved =
        timeout(SNAPSHOT_TIMEOUT, resolve(connector, &token)).await.unwrap_or_else(|_| {
            Err(ErrorKind::Unavailable
                .because("the connector cannot catch up with the database; run `snapdex status`"))
        });
    // Only a caller with a token may take much memory.
    let limit = if resolved.is_ok() { MAX_BODY_BYTES } else { 0 };
    let body = timeout(LOGIN_TIMEOUT, read_text(&mut socket, b'Q', limit)).await??;
    let searching = async {
        let resolved = resolved?;
        let body = body.ok_or_else(|| {
            ErrorKind::Invalid.because(format!("the body has more than {MAX_BODY_BYTES} bytes"))
        })?;
        search(connector, &token, resolved, &body).await
    };
    let response = tokio::select! {
        response = searching => response,
        _ = socket.read_u8() => return Ok(()),
    };

    let out = &mut BytesMut::new();
    match response {
        Ok(json) => {
            let column =
                FieldDescription::new("response".into(), 0, 0, Type::JSON.oid(), -1, -1, 0);
            RowDescription::new(vec![column]).encode(out)?;
            let mut row = BytesMut::new();
            row.put_i32(json.len().try_into()?);
            row.put_slice(json.as_bytes());
            DataRow::new(row, 1).encode(out)?;
            CommandComplete::new("SELECT 1".into()).encode(out)?;
        }
        Err(Error { kind, reason }) => {
            let reason = reason.replace('\0', "\\0");
            let fields = [(b'S', "ERROR".into()), (b'C', kind.sqlstate().into()), (b'M', reason)];
            ErrorResponse::new(fields.into()).encode(out)?;
        }
    }
    ReadyForQuery::new(TransactionStatus::Idle).encode(out)?;
    socket.write_all(out).await?;
    // The side that closes first keeps its port for a minute, and the database has few to spare.
    socket.shutdown().await?;
    timeout(LOGIN_TIMEOUT, tokio::io::copy(&mut socket, &mut tokio::io::sink())).await??;
    Ok(())
}

/// If a rebuild takes over meanwhile, the search begins again on the new generation.
async fn search(
    connector: &Connector,
    token: &str,
    mut resolved: SearchSnapshot,
    body: &str,
) -> Result<String, Error> {
    let tenure = connector.tenure().map_err(|it| ErrorKind::Unavailable.because(it.to_string()))?;
    loop {
        let name = resolved.indexes[0].name.clone();
        let generation = resolved.generation(&name)?;
        let outcome = tenure.link.search(Some(name), generation, resolved.snapshot, body).await;
        if outcome.is_ok() || tenure.ended.is_cancelled() || tenure.link.index(generation).is_some()
        {
            return outcome;
        }
        resolved = resolve(connector, token).await?;
    }
}

/// It reads only the request for TLS, so nothing that was sent in the clear can pass for encrypted.
async fn encrypt(mut socket: TcpStream, acceptor: TlsAcceptor) -> Result<TlsStream<TcpStream>> {
    ensure!(socket.read_u64().await?.to_be_bytes().ends_with(&SSL_REQUEST), "TLS is required");
    socket.write_u8(b'S').await?;
    Ok(acceptor.accept(socket).await?)
}

/// Returns the password.
async fn log_in(socket: &mut Socket) -> Result<String> {
    while read_packet(socket, MAX_STARTUP_BYTES).await?.as_deref() == Some(&SSL_REQUEST) {
        socket.write_u8(b'N').await?;
    }
    let out = &mut BytesMut::new();
    Authentication::CleartextPassword.encode(out)?;
    socket.write_all_buf(out).await?;
    socket.flush().await?;
    let token = read_text(socket, b'p', MAX_STARTUP_BYTES).await?;
    Authentication::Ok.encode(out)?;
    ParameterStatus::new("client_encoding".into(), "UTF8".into()).encode(out)?;
    ReadyForQuery::new(TransactionStatus::Idle).encode(out)?;
    socket.write_all_buf(out).await?;
    socket.flush().await?;
    Ok(token.unwrap_or_default())
}

/// The token's snapshot, with only the index that it names.
async fn resolve(connector: &Connector, token: &str) -> Result<SearchSnapshot, Error> {
    let grant = loop {
        match async { connector.tenure()?.resolve(token, Duration::ZERO).await }.await {
            Ok(grant) => break grant,
            Err(DatabaseError::Failed(error)) => return Err(error),
            Err(DatabaseError::NotLeading) => sleep(RETRY_PAUSE).await,
        }
    };
    let entry =
        grant.entry(grant.searched.ok_or_else(Token::not_open_error)?).ok_or_else(|| {
            ErrorKind::NoIndex.because(
                "the index has been dropped, or the transaction that creates it has not committed",
            )
        })?;
    Ok(SearchSnapshot { indexes: Arc::new(vec![entry.clone()]), ..grant.snapshot })
}

/// A message that is one string, unless that is longer than `limit`.
async fn read_text(socket: &mut Socket, tag: u8, limit: usize) -> Result<Option<String>> {
    ensure!(socket.read_u8().await? == tag, "an unexpected message");
    let Some(bytes) = read_packet(socket, limit + 1).await? else { return Ok(None) };
    Ok(Some(std::ffi::CString::from_vec_with_nul(bytes)?.into_string()?))
}

/// A packet that is longer than `limit` is skipped.
async fn read_packet(socket: &mut Socket, limit: usize) -> Result<Option<Vec<u8>>> {
    let length = (socket.read_u32().await? as usize).saturating_sub(size_of::<u32>());
    if length > limit {
        tokio::io::copy(&mut socket.take(length as u64), &mut tokio::io::sink()).await?;
        return Ok(None);
    }
    let mut bytes = vec![0; length];
    socket.read_exact(&mut bytes).await?;
    Ok(Some(bytes))
}
