//! The first message of a connection, and the request for TLS that may come before it.

use bytes::{Buf, BufMut};
use pgwire::messages::startup::{NegotiateProtocolVersion, Startup};
use pgwire::messages::{DecodeContext, Message};
use tokio_rustls::TlsAcceptor;

use super::Connection;
use super::connection::malformed;
use super::stream::Stream;
use crate::error::{self, Result, SqlState};

const MAX_STARTUP_BYTES: usize = 10_000;
const CANCEL_REQUEST: u32 = 80_877_102;
const SSL_REQUEST: u32 = 80_877_103;
const GSS_REQUEST: u32 = 80_877_104;
const VERSION_3_0: i32 = 3 << 16;

pub(crate) enum StartupRequest {
    Session { user: String, database: String, settings: Vec<(String, String)> },
    Cancel { pid: i32, secret: i32 },
    Closed,
}

impl StartupRequest {
    /// With `tls`, a session must use it. A cancel request need not, since libpq before 17 cannot.
    pub async fn read(
        connection: &mut Connection,
        tls: Option<&TlsAcceptor>,
    ) -> Result<StartupRequest> {
        loop {
            let pending_tls = tls.filter(|_| matches!(connection.stream, Stream::Plain(_)));
            let mut header = &connection.input[..];
            let size = header.try_get_u32();
            let code = header.try_get_u32();
            match (size.map(|size| size as usize), code) {
                (Ok(..8 | MAX_STARTUP_BYTES..), _) => {
                    return Err(malformed("this port speaks PostgreSQL's protocol"));
                }
                (Ok(8), Ok(SSL_REQUEST)) if let Some(acceptor) = pending_tls => {
                    connection.input.advance(8);
                    // Anybody on the network could have added these bytes (CVE-2021-23214).
                    if !connection.input.is_empty() {
                        return Err(malformed("unencrypted data follows the request for TLS"));
                    }
                    connection.output.put_u8(b'S');
                    connection.flush().await?;
                    if connection.stream.encrypt(acceptor).await.is_err() {
                        return Ok(StartupRequest::Closed);
                    }
                }
                (Ok(8), Ok(SSL_REQUEST | GSS_REQUEST)) => {
                    connection.input.advance(8);
                    connection.output.put_u8(b'N');
                    connection.flush().await?;
                }
                (Ok(16), Ok(CANCEL_REQUEST)) if header.len() >= 8 => {
                    return Ok(StartupRequest::Cancel {
                        pid: header.get_i32(),
                        secret: header.get_i32(),
                    });
                }
                (Ok(size), Ok(version)) if connection.input.len() >= size => {
                    error::refuse([(version >> 16 != 3, "a protocol version other than 3")])?;
                    if pending_tls.is_some() {
                        return Err(SqlState::INVALID_AUTHORIZATION_SPECIFICATION
                            .because("this port needs TLS; connect with sslmode=verify-full"));
                    }
                    return Self::session(connection);
                }
                _ if connection.read().await.is_err() => return Ok(StartupRequest::Closed),
                _ => {}
            }
        }
    }

    fn session(connection: &mut Connection) -> Result<StartupRequest> {
        let startup = Startup::decode(&mut connection.input, &DecodeContext::default());
        let startup = startup.map_err(malformed)?.ok_or_else(|| malformed("it is too short"))?;
        let mut parameters = startup.parameters;
        let extensions = parameters.extract_if(.., |name, _| name.starts_with("_pq_."));
        let extensions: Vec<String> = extensions.map(|(name, _)| name).collect();
        if startup.protocol_number_minor > 0 || !extensions.is_empty() {
            connection.send(NegotiateProtocolVersion::new(VERSION_3_0, extensions));
        }
        let user = parameters.remove("user").unwrap_or_default();
        let database = parameters.remove("database").unwrap_or_else(|| user.clone());
        let mut settings = options(&parameters.remove("options").unwrap_or_default())?;
        settings.extend(parameters);
        Ok(StartupRequest::Session { user, database, settings })
    }
}

/// Reads `-c name=value --name=value`, in which a backslash protects a space.
fn options(text: &str) -> Result<Vec<(String, String)>> {
    let text = text.replace("\\ ", "\0");
    let setting = |word: &str| {
        let assignment = word.strip_prefix("--").or(word.strip_prefix("-c")).unwrap_or(word);
        let (name, value) = assignment.split_once('=').ok_or_else(|| {
            error::syntax(format!("invalid option \"{word}\": write -c name=value"))
        })?;
        Ok((name.replace('-', "_"), value.replace('\0', " ")))
    };
    text.split_ascii_whitespace().filter(|word| *word != "-c").map(setting).collect()
}
