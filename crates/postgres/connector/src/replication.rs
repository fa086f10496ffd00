//! A logical replication connection.
//!
//! `tokio-postgres` has no such mode, so this drives the libraries under it: `postgres-protocol` for
//! the messages and SCRAM, and `rustls`.

use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use bytes::{Buf, BufMut, Bytes, BytesMut};
use postgres_protocol::authentication::md5_hash;
use postgres_protocol::authentication::sasl::{self, ChannelBinding, ScramSha256};
use postgres_protocol::message::backend::{Header, Message};
use postgres_protocol::message::frontend;
use snapdex_relay::sql_type::EPOCH_MICROS;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::time::timeout;
use tokio_postgres::config::{ChannelBinding as BindingMode, Config, SslMode};
use tokio_postgres::fallible_iterator::FallibleIterator;

use crate::channel_binding;
use crate::login::{CONNECT_TIMEOUT, SETTINGS, Server};

const COPY_BOTH_RESPONSE: u8 = b'W';
const NO_BINDING: &str = "the server did not use channel binding";
const READ_BYTES: usize = 256 << 10;

/// A position in the WAL.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    serde::Serialize,
    serde::Deserialize,
)]
pub struct Lsn(pub u64);

impl Lsn {
    /// The `pg_lsn` in a column.
    pub fn of(row: &tokio_postgres::Row, column: usize) -> Result<Lsn> {
        Ok(Lsn(row.try_get::<_, tokio_postgres::types::PgLsn>(column)?.into()))
    }

    /// The last byte before this position. Records end at multiples of 8, so no other reader of the
    /// slot leaves it there. It thus says that the log had every commit up to here when it was confirmed.
    pub fn at_rest(self) -> Lsn {
        Lsn(self.0.saturating_sub(1) | 7)
    }
}

trait Socket: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Socket for T {}

/// The half of the connection that the server writes to.
pub struct Receiver {
    socket: ReadHalf<Box<dyn Socket>>,
    buffer: BytesMut,
}

/// The other half.
pub struct Sender(WriteHalf<Box<dyn Socket>>);

/// A connection that has yet to start streaming.
pub struct Connection {
    receiver: Receiver,
    sender: Sender,
}

/// What the server streams.
pub enum Streamed {
    /// A message of the output plugin.
    Data(Bytes),
    /// Every record that ends at or before this position has been decoded and sent.
    Reached(Lsn),
}

/// An error that the server sent.
#[derive(Debug, Default, thiserror::Error)]
#[error("{message}")]
pub struct ServerError {
    pub sqlstate: String,
    message: String,
}

impl Connection {
    pub async fn open(server: &Server) -> Result<Connection> {
        timeout(CONNECT_TIMEOUT, Connection::log_in(server)).await.context("it does not answer")?
    }

    async fn log_in(server: &Server) -> Result<Connection> {
        let config = server.config()?;
        let mut plain = server.dial().await?;
        let mut end_point = None;
        let socket: Box<dyn Socket> = match config.get_ssl_mode() {
            SslMode::Disable => Box::new(plain),
            _ => {
                let mut request = BytesMut::new();
                frontend::ssl_request(&mut request);
                plain.write_all(&request).await?;
                ensure!(plain.read_u8().await? == b'S', "the server does not support TLS");
                let encrypted = server.encrypt(plain).await?;
                let chain = encrypted.get_ref().1.peer_certificates().unwrap_or_default();
                end_point = chain.first().and_then(|it| channel_binding::end_point(it));
                Box::new(encrypted)
            }
        };
        let (read, write) = tokio::io::split(socket);
        let receiver = Receiver { socket: read, buffer: BytesMut::new() };
        let mut connection = Connection { receiver, sender: Sender(write) };
        connection.authenticate(&config, end_point).await?;
        connection.value(SETTINGS).await?;
        Ok(connection)
    }

    async fn authenticate(&mut self, config: &Config, end_point: Option<Vec<u8>>) -> Result<()> {
        let Connection { receiver, sender } = self;
        let user = config.get_user().expect("a login has a user");
        let parameters = [
            ("user", user),
            ("database", config.get_dbname().unwrap_or(user)),
            ("options", config.get_options().unwrap_or_default()),
            ("application_name", config.get_application_name().unwrap_or_default()),
            ("client_encoding", "UTF8"),
            ("replication", "database"),
        ];
        sender.send(|out| frontend::startup_message(parameters, out)).await?;
        let password = config.get_password().unwrap_or_default();
        let mut scram = ScramSha256::new(password, ChannelBinding::unsupported());
        let mut end_point =
            end_point.filter(|_| config.get_channel_binding() != BindingMode::Disable);
        let mut owes_binding = config.get_channel_binding() == BindingMode::Require;
        loop {
            match receiver.message().await? {
                Some(Message::AuthenticationSasl(body)) => {
                    let is_offered =
                        body.mechanisms().any(|it| Ok(it == sasl::SCRAM_SHA_256_PLUS))?;
                    let mechanism = match end_point.take().filter(|_| is_offered) {
                        Some(hash) => {
                            scram = ScramSha256::new(
                                password,
                                ChannelBinding::tls_server_end_point(hash),
                            );
                            sasl::SCRAM_SHA_256_PLUS
                        }
                        None if owes_binding => bail!(NO_BINDING),
                        None => sasl::SCRAM_SHA_256,
                    };
                    let first = scram.message();
                    sender
                        .send(|out| frontend::sasl_initial_response(mechanism, first, out))
                        .await?
                }
                Some(Message::AuthenticationSaslContinue(body)) => {
                    scram.update(body.data())?;
                    sender.send(|out| frontend::sasl_response(scram.message(), out)).await?;
                }
                Some(Message::AuthenticationSaslFinal(body)) => {
                    scram.finish(body.data())?;
                    owes_binding = false;
                }
                Some(_) if owes_binding => bail!(NO_BINDING),
                Some(Message::AuthenticationMd5Password(body)) => {
                    let hash = md5_hash(user.as_bytes(), password, body.salt());
                    sender.send(|out| frontend::password_message(hash.as_bytes(), out)).await?;
                }
                Some(Message::AuthenticationCleartextPassword) => {
                    sender.send(|out| frontend::password_message(password, out)).await?;
                }
                Some(Message::ReadyForQuery(_)) => return Ok(()),
                _ => {}
            }
        }
    }

    /// Runs statements, and returns the first column of their last row, if there is one.
    pub async fn value(&mut self, statements: &str) -> Result<Option<String>> {
        self.sender.send(|out| frontend::query(statements, out)).await?;
        let mut value = None;
        loop {
            match self.receiver.message().await? {
                Some(Message::DataRow(row)) => {
                    let first = row.ranges().next()?.flatten();
                    value = first.map(|it| String::from_utf8_lossy(&row.buffer()[it]).into());
                }
                Some(Message::ReadyForQuery(_)) => return Ok(value),
                _ => {}
            }
        }
    }

    /// Takes the slot, and streams the transactions whose commit records begin at `from` or later.
    /// Large ones are sent while they run.
    pub async fn start(mut self, slot: &str, from: Lsn) -> Result<(Receiver, Sender)> {
        self.value("SET logical_decoding_work_mem = '4MB'").await?;
        let from = tokio_postgres::types::PgLsn::from(from.0);
        let command = format!(
            "START_REPLICATION SLOT {slot} LOGICAL {from} \
             (proto_version '2', publication_names 'snapdex', messages 'on', streaming 'on')"
        );
        self.sender.send(|out| frontend::query(&command, out)).await?;
        while self.receiver.message().await?.is_some() {}
        Ok((self.receiver, self.sender))
    }
}

impl Receiver {
    /// The next message. `None` stands for `CopyBothResponse`, which the library does not know.
    async fn message(&mut self) -> Result<Option<Message>> {
        loop {
            match Header::parse(&self.buffer)?.filter(|it| self.buffer.len() > it.len() as usize) {
                Some(header) if header.tag() == COPY_BOTH_RESPONSE => {
                    self.buffer.advance(1 + header.len() as usize);
                    return Ok(None);
                }
                Some(_) => break,
                None => {
                    self.buffer.reserve(READ_BYTES);
                    let bytes = self.socket.read_buf(&mut self.buffer).await?;
                    ensure!(bytes > 0, "the server has closed the replication connection");
                }
            }
        }
        let message = Message::parse(&mut self.buffer)?.expect("it has all arrived");
        let Message::ErrorResponse(response) = message else { return Ok(Some(message)) };
        let mut error = ServerError::default();
        for field in response.fields().iterator() {
            let field = field?;
            let text = String::from_utf8_lossy(field.value_bytes()).into();
            match field.type_() {
                b'C' => error.sqlstate = text,
                b'M' => error.message = text,
                _ => {}
            }
        }
        bail!(error)
    }

    pub async fn next(&mut self) -> Result<Streamed> {
        loop {
            let mut data = match self.message().await? {
                Some(Message::CopyData(body)) => body.into_bytes(),
                Some(Message::NoticeResponse(_) | Message::ParameterStatus(_)) => continue,
                _ => bail!("the server has stopped streaming"),
            };
            let tag = data.try_get_u8()?;
            let position = Lsn(data.try_get_u64()?);
            match tag {
                b'k' => return Ok(Streamed::Reached(position)),
                b'w' => {
                    let _end_and_clock = data.try_get_u128()?;
                    return Ok(Streamed::Data(data));
                }
                _ => bail!("the server has streamed a message of the unknown kind {tag}"),
            }
        }
    }
}

impl Sender {
    async fn send(
        &mut self,
        write: impl FnOnce(&mut BytesMut) -> std::io::Result<()>,
    ) -> Result<()> {
        let mut out = BytesMut::new();
        write(&mut out)?;
        self.0.write_all(&out).await?;
        Ok(self.0.flush().await?)
    }

    /// Lets the slot give up the WAL before `position`.
    pub async fn confirm(&mut self, position: Lsn) -> Result<()> {
        let mut update = vec![b'r'];
        for _written_flushed_applied in 0..3 {
            update.put_u64(position.0);
        }
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or(Duration::ZERO);
        update.put_i64(now.as_micros() as i64 - EPOCH_MICROS);
        // It asks for a reply, which says how far the server has decoded.
        update.put_u8(1);
        self.send(|out| frontend::CopyData::new(&update[..]).map(|it| it.write(out))).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_login_that_must_be_bound_takes_no_other_method() {
        let config = "user=u password=hunter2 channel_binding=require".parse().unwrap();
        let requests: [&[u8]; 4] = [
            b"R\0\0\0\x08\0\0\0\0Z\0\0\0\x05I",
            b"R\0\0\0\x08\0\0\0\x03",
            b"R\0\0\0\x0c\0\0\0\x05salt",
            b"R\0\0\0\x17\0\0\0\x0aSCRAM-SHA-256\0\0",
        ];
        for request in requests {
            let (ours, mut server) = tokio::io::duplex(1024);
            server.write_all(request).await.unwrap();
            server.shutdown().await.unwrap();
            let (socket, write) = tokio::io::split(Box::new(ours) as Box<dyn Socket>);
            let receiver = Receiver { socket, buffer: BytesMut::new() };
            let mut connection = Connection { receiver, sender: Sender(write) };
            let outcome = connection.authenticate(&config, Some(vec![0; 32])).await;
            assert_eq!(outcome.unwrap_err().to_string(), NO_BINDING);
        }
    }
}
