//! A minimal PostgreSQL client that can time out and can simulate a crash.
//!
//! An ordinary driver sends a `Terminate` message when it is dropped, and waits for a reply without a time
//! limit. This client does neither.

use std::io::{self, BufReader, Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use postgres_protocol::authentication::sasl::{ChannelBinding, SCRAM_SHA_256, ScramSha256};

use crate::promises::history::RequestError;
use crate::sql_password;

/// A paused store accepts a connection and says nothing, so it is not waited for long.
const GREETING_TIMEOUT: Duration = Duration::from_secs(1);

pub struct RawPgClient {
    stream: BufReader<TcpStream>,
    /// Whether the last reply broke off, as it does after a fatal error.
    pub is_broken: bool,
    /// Messages that will go in one write with the next.
    unsent: Vec<u8>,
    /// How many rows each queued statement must touch.
    queued: Vec<u64>,
}

/// What some statements returned. NULL is the empty string.
#[derive(Default)]
pub struct Reply {
    pub rows: Vec<Vec<String>>,
    pub rows_touched: u64,
    pub last_tag: String,
}

impl RawPgClient {
    /// Opens a session, which will wait `time_limit` for each reply.
    pub fn connect(address: &str, time_limit: Duration) -> Result<RawPgClient, RequestError> {
        let stream = TcpStream::connect(address)?;
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(GREETING_TIMEOUT))?;
        stream.set_write_timeout(Some(time_limit))?;
        let mut wire = RawPgClient {
            stream: BufReader::new(stream),
            is_broken: false,
            unsent: Vec::new(),
            queued: Vec::new(),
        };
        wire.write(b"", b"\0\x03\0\0user\0postgres\0database\0postgres\0")?;
        wire.log_in()?;
        wire.receive()?;
        wire.stream.get_ref().set_read_timeout(Some(time_limit))?;
        Ok(wire)
    }

    /// Answers the server's requests for a password, until it accepts or refuses the session.
    fn log_in(&mut self) -> Result<(), RequestError> {
        let mut scram = ScramSha256::new(sql_password().as_bytes(), ChannelBinding::unsupported());
        loop {
            let (kind, body) = self.message()?;
            let answer = match (kind, body.split_first_chunk()) {
                (b'R', Some(([0, 0, 0, 0], _))) => return Ok(()),
                (b'R', Some(([0, 0, 0, 10], _))) => {
                    let length = (scram.message().len() as u32).to_be_bytes();
                    [SCRAM_SHA_256.as_bytes(), b"\0", &length, scram.message()].concat()
                }
                (b'R', Some(([0, 0, 0, 11], challenge))) => {
                    scram.update(challenge)?;
                    scram.message().into()
                }
                (b'E', _) => return Err(RequestError::Sql(field(&body, b'C'), field(&body, b'M'))),
                _ => continue,
            };
            self.append(b"p", &answer);
            self.stream.get_mut().write_all(&std::mem::take(&mut self.unsent))?;
        }
    }

    /// Queues one statement, which must touch `rows` rows, to be sent along with the next `send`.
    pub fn queue(&mut self, statement: &str, rows: u64, is_extended: bool) {
        if is_extended {
            self.append(b"P", &[b"\0", statement.as_bytes(), b"\0\0\0"].concat());
            self.append(b"B", &[0; 8]);
            self.append(b"E", &[0; 5]);
            self.append(b"S", &[]);
        } else {
            self.append(b"Q", &[statement.as_bytes(), b"\0"].concat());
        }
        self.queued.push(rows);
    }

    /// Reads the replies to the queued statements, which come before that of the one just sent.
    pub fn receive_queued(&mut self) -> Result<(), RequestError> {
        for expected in std::mem::take(&mut self.queued) {
            let touched = self.receive()?.rows_touched;
            if touched != expected {
                let what = format!("a pipelined statement touched {touched} rows, not {expected}");
                return Err(RequestError::Malformed(what));
            }
        }
        Ok(())
    }

    pub fn send(&mut self, statements: &str) -> Result<(), RequestError> {
        Ok(self.write(b"Q", statements.as_bytes())?)
    }

    fn write(&mut self, kind: &[u8], body: &[u8]) -> io::Result<()> {
        self.append(kind, &[body, b"\0"].concat());
        self.stream.get_mut().write_all(&std::mem::take(&mut self.unsent))
    }

    fn append(&mut self, kind: &[u8], body: &[u8]) {
        let length = (body.len() as u32 + 4).to_be_bytes();
        self.unsent.extend([kind, &length, body].concat());
    }

    pub fn receive(&mut self) -> Result<Reply, RequestError> {
        let mut reply = Reply::default();
        let mut error = None;
        loop {
            let Ok((kind, body)) = self.message() else {
                self.is_broken = true;
                return Err(error.unwrap_or(RequestError::Silence));
            };
            match kind {
                b'Z' => return error.map_or(Ok(reply), Err),
                b'E' => error = Some(RequestError::Sql(field(&body, b'C'), field(&body, b'M'))),
                b'D' => reply.rows.push(row(&body).ok_or(RequestError::Malformed("a row".into()))?),
                b'C' => {
                    reply.last_tag = text(&body).trim_end_matches('\0').into();
                    let count = reply.last_tag.rsplit(' ').next().and_then(|it| it.parse().ok());
                    reply.rows_touched += count.unwrap_or(0);
                }
                _ => {}
            }
        }
    }

    fn message(&mut self) -> io::Result<(u8, Vec<u8>)> {
        let mut header = [0; 5];
        self.stream.read_exact(&mut header)?;
        let [kind, length @ ..] = header;
        let mut body = vec![0; u32::from_be_bytes(length).saturating_sub(4) as usize];
        self.stream.read_exact(&mut body)?;
        Ok((kind, body))
    }
}

impl Reply {
    /// The first column of the first row.
    pub fn value(&self) -> Result<&str, RequestError> {
        let value = self.rows.first().and_then(|row| row.first());
        value.map(String::as_str).ok_or(RequestError::Malformed("no row came".into()))
    }
}

impl From<io::Error> for RequestError {
    fn from(_: io::Error) -> RequestError {
        RequestError::Silence
    }
}

fn row(body: &[u8]) -> Option<Vec<String>> {
    let mut rest = body.get(2..)?;
    let mut columns = Vec::new();
    while let Some((length, after)) = rest.split_first_chunk() {
        let (value, after) = after.split_at_checked(i32::from_be_bytes(*length).max(0) as usize)?;
        columns.push(text(value));
        rest = after;
    }
    Some(columns)
}

fn field(body: &[u8], name: u8) -> String {
    let mut fields = body.split(|&byte| byte == 0);
    fields.find_map(|field| field.strip_prefix(&[name])).map(text).unwrap_or_default()
}

fn text(bytes: &[u8]) -> String {
    String::from_utf8_lossy(bytes).into()
}
