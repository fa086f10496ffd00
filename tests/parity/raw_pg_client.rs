//! A low-level PostgreSQL client. It sends single protocol messages, and describes each reply as text.

use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;

use anyhow::{Result, ensure};
use snapdex_tests::TIMEOUT;

const VERSION_3: u32 = 3 << 16;
const CANCEL_REQUEST: u32 = 80_877_102;
const LOCK_WAIT_NOTICE: &[u8] = b"Mprocess ";

pub struct RawPgClient {
    stream: TcpStream,
    input: Vec<u8>,
    /// The process id, and the secret that cancels its statements.
    key: Vec<u8>,
    replies: Vec<String>,
    /// Whether PostgreSQL's last word on locks was that it found no deadlock, and is still waiting.
    pub is_past_deadlock_check: bool,
    /// The words of the last error, which are not compared.
    pub last_error: String,
}

impl RawPgClient {
    pub fn connect(address: &str) -> Result<RawPgClient> {
        let stream = TcpStream::connect(address)?;
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(TIMEOUT))?;
        let (input, key, replies, last_error) = Default::default();
        let mut wire =
            RawPgClient { stream, input, key, replies, is_past_deadlock_check: false, last_error };
        wire.stream.write_all(&framed(&[&VERSION_3.to_be_bytes(), b"user\0postgres\0\0"]))?;
        wire.ready().map(|_| wire)
    }

    pub fn pid(&self) -> i32 {
        i32::from_be_bytes(self.key[..4].try_into().unwrap())
    }

    /// Returns once the server has acted on the request, which it shows by hanging up.
    pub fn cancel(&self) -> Result<()> {
        let mut stream = TcpStream::connect(self.stream.peer_addr()?)?;
        stream.write_all(&framed(&[&CANCEL_REQUEST.to_be_bytes(), &self.key]))?;
        Ok(stream.read_to_end(&mut Vec::new()).map(drop)?)
    }

    pub fn send(&mut self, kind: u8, parts: &[&[u8]]) -> Result<()> {
        Ok(self.stream.write_all(&[vec![kind], framed(parts)].concat())?)
    }

    pub fn send_query(&mut self, sql: &str) -> Result<()> {
        self.send(b'Q', &[sql.as_bytes(), b"\0"])
    }

    pub fn query(&mut self, sql: &str) -> Result<Vec<String>> {
        self.send_query(sql)?;
        self.ready()
    }

    pub fn parse(&mut self, name: &str, sql: &str, types: &[u32]) -> Result<()> {
        let oids: Vec<u8> = types.iter().flat_map(|oid| oid.to_be_bytes()).collect();
        let count = (types.len() as u16).to_be_bytes();
        self.send(b'P', &[name.as_bytes(), b"\0", sql.as_bytes(), b"\0", &count, &oids])
    }

    /// `formats` are those of all the parameters, and of all the results: 1 is binary.
    pub fn bind(
        &mut self,
        [portal, statement]: [&str; 2],
        parameters: &[Option<Vec<u8>>],
        formats: [u8; 2],
    ) -> Result<()> {
        let mut values = (parameters.len() as u16).to_be_bytes().to_vec();
        for parameter in parameters {
            values.extend(parameter.as_ref().map_or(-1, |bytes| bytes.len() as i32).to_be_bytes());
            values.extend(parameter.iter().flatten());
        }
        let [sent, wanted] = formats.map(|format| [0, 1, 0, format]);
        self.send(
            b'B',
            &[portal.as_bytes(), b"\0", statement.as_bytes(), b"\0", &sent, &values, &wanted],
        )
    }

    pub fn execute(&mut self, portal: &str, limit: u32) -> Result<()> {
        self.send(b'E', &[portal.as_bytes(), b"\0", &limit.to_be_bytes()])
    }

    /// The replies up to the next time that the server is ready.
    pub fn ready(&mut self) -> Result<Vec<String>> {
        loop {
            if let Some(replies) = self.take_replies() {
                return Ok(replies);
            }
            self.read()?;
        }
    }

    /// Like [`ready`](Self::ready), but reads only what has already arrived.
    pub fn try_ready(&mut self) -> Result<Option<Vec<String>>> {
        self.stream.set_nonblocking(true)?;
        let read = self.read();
        self.stream.set_nonblocking(false)?;
        match read {
            Err(error)
                if error.downcast_ref().map(std::io::Error::kind)
                    != Some(ErrorKind::WouldBlock) =>
            {
                Err(error)
            }
            _ => Ok(self.take_replies()),
        }
    }

    fn read(&mut self) -> Result<()> {
        let mut buffer = [0; 1 << 16];
        let count = self.stream.read(&mut buffer)?;
        ensure!(count > 0, "the server hung up, after {:?}", self.last_error);
        self.input.extend(&buffer[..count]);
        Ok(())
    }

    fn take_replies(&mut self) -> Option<Vec<String>> {
        loop {
            let size = 1 + u32::from_be_bytes(self.input.get(1..5)?.try_into().ok()?) as usize;
            let kind = self.input[0];
            let body = self.input.get(5..size)?.to_vec();
            self.input.drain(..size);
            let reply = self.words(kind, &body);
            self.replies.extend(reply);
            if kind == b'Z' {
                self.is_past_deadlock_check = false;
                return Some(std::mem::take(&mut self.replies));
            }
        }
    }

    fn words(&mut self, kind: u8, body: &[u8]) -> Option<String> {
        let field = |prefix: &[u8]| {
            let mut fields = body.split(|byte| *byte == 0);
            fields.find_map(|field| field.strip_prefix(prefix)).map(text).unwrap_or_default()
        };
        match kind {
            b'K' => self.key = body.to_vec(),
            b'N' if field(b"V") == "LOG" => {
                self.is_past_deadlock_check = field(LOCK_WAIT_NOTICE).contains("still waiting");
                return None;
            }
            b'E' => self.last_error = field(b"M"),
            _ => {}
        }
        Some(match kind {
            b'E' | b'N' => format!("{} {}", field(b"V"), field(b"C")),
            b'T' => format!("columns {}", columns(&body[2..]).join(", ")),
            b'D' => format!("row {}", values(&body[2..]).join(" | ")),
            _ => format!("{} {}", char::from(kind), text(body.strip_suffix(b"\0").unwrap_or(body))),
        })
    }
}

fn framed(parts: &[&[u8]]) -> Vec<u8> {
    let body = parts.concat();
    [&(body.len() as u32 + 4).to_be_bytes(), &body[..]].concat()
}

fn text(bytes: &[u8]) -> String {
    bytes.escape_ascii().to_string()
}

/// All that describes each column, apart from the table that it came from.
fn columns(mut body: &[u8]) -> Vec<String> {
    let mut columns = Vec::new();
    while let Some(end) = body.iter().position(|byte| *byte == 0) {
        let name = text(&body[..end]);
        let rest = &body[end + 7..];
        let number = |at: usize| i32::from_be_bytes(rest[at..at + 4].try_into().unwrap());
        let size = i16::from_be_bytes([rest[4], rest[5]]);
        let format = rest[11];
        columns.push(format!("{name}:{}/{size}/{}/{format}", number(0), number(6)));
        body = &rest[12..];
    }
    columns
}

fn values(mut body: &[u8]) -> Vec<String> {
    let mut values = Vec::new();
    while let Some((length, rest)) = body.split_first_chunk() {
        let length = usize::try_from(i32::from_be_bytes(*length)).ok();
        values.push(length.map_or("∅".into(), |length| text(&rest[..length])));
        body = &rest[length.unwrap_or(0)..];
    }
    values
}
