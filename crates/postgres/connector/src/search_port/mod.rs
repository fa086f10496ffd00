//! The port that `snapdex.search` calls through `dblink`, which is the one way out of a managed server.
//!
//! It speaks just enough of PostgreSQL's protocol. The password is a token that names the table, and
//! the one query is the search's body. So whoever reaches the port can search nothing without having
//! passed the checks in SQL.

mod keepalives;
mod login;

use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::{BufMut, BytesMut};
use pgwire::messages::Message;
use pgwire::messages::data::{DataRow, FieldDescription, RowDescription};
use pgwire::messages::response::{
    CommandComplete, ErrorResponse, ReadyForQuery, TransactionStatus,
};
use snapdex_link::{Database, Token};
use snapdex_protocol::to_database::{DatabaseError, SearchSnapshot};
use snapdex_query::limits::MAX_BODY_BYTES;
use snapdex_schema::{Error, ErrorKind};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tokio_postgres::types::Type;
use tokio_rustls::server::TlsStream;
use tokio_util::either::Either;

pub use self::login::Tls;
use crate::database::Connector;

const MAX_CONNECTIONS: usize = 2048;
const LOGIN_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a search waits for the connector to catch up, as over HTTP.
const SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_millis(20);

type Socket = BufReader<Either<TcpStream, TlsStream<TcpStream>>>;

/// How `dblink` reaches this port.
pub fn connection_string(address: &str, has_tls: bool) -> Option<String> {
    let (host, port) = address.rsplit_once(':')?;
    let host = host.trim_matches(['[', ']']);
    let mode = if has_tls { "require channel_binding=require" } else { "disable" };
    Some(format!(
        "host={host} port={port} connect_timeout=10 gssencmode=disable sslmode={mode} \
         keepalives_idle=2 keepalives_interval=2 tcp_user_timeout=10000"
    ))
}

/// It never returns.
pub async fn serve(listener: TcpListener, tls: Option<Tls>, connector: Arc<Connector>) {
    keepalives::ignore(&listener);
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

async fn converse(socket: TcpStream, tls: Option<Tls>, connector: &Connector) -> Result<()> {
    socket.set_nodelay(true)?;
    let duplicate = socket.as_fd().try_clone_to_owned()?;
    let login = keepalives::answer_after(duplicate, login::log_in(socket, tls, connector));
    let (mut socket, token) = timeout(LOGIN_TIMEOUT, login).await??;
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
        let order = resolved.indexes[0].text_order.clone();
        let outcome =
            tenure.link.search(Some(name), generation, order, resolved.snapshot, body).await;
        if outcome.is_ok() || tenure.ended.is_cancelled() || tenure.link.index(generation).is_some()
        {
            return outcome;
        }
        resolved = resolve(connector, token).await?;
    }
}

/// The token's snapshot, with only the index that it names.
async fn resolve(connector: &Connector, token: &str) -> Result<SearchSnapshot, Error> {
    let grant = loop {
        let resolving = async {
            connector.admit_tokens()?;
            connector.tenure()?.resolve(token, Duration::ZERO).await
        };
        match resolving.await {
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
