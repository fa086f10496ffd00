//! A TLS session whose handshake is over, apart from its socket.
//!
//! Any thread may write to a connection (see [`super::outbox`]) while its task reads. They share the
//! session, but hold its lock only to encrypt or decrypt, and never during a system call.

use std::io::{self, BufRead, Write};
use std::sync::Arc;

use bytes::BytesMut;
use parking_lot::Mutex;
use rustls::Connection;
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;

/// A record has at most this much content, and this much more on the wire.
const RECORD_BYTES: usize = 16 << 10;
const RECORD_OVERHEAD_BYTES: usize = 22;

/// A connection between members. It is boxed because it is large, and many futures hold it.
pub type PeerStream = Box<TlsStream<TcpStream>>;

pub struct RecordLayer(Mutex<Connection>);

impl RecordLayer {
    pub fn detach(stream: TlsStream<TcpStream>) -> (TcpStream, Arc<RecordLayer>) {
        let (socket, mut session) = match stream {
            TlsStream::Client(stream) => {
                let (socket, session) = stream.into_inner();
                (socket, Connection::Client(session))
            }
            TlsStream::Server(stream) => {
                let (socket, session) = stream.into_inner();
                (socket, Connection::Server(session))
            }
        };
        session.set_buffer_limit(None);
        (socket, Arc::new(RecordLayer(Mutex::new(session))))
    }

    /// Encrypts `content`. Records must be written in the order in which they were sealed.
    pub fn seal(&self, content: &[u8]) -> io::Result<Vec<u8>> {
        let overhead_bytes = content.len().div_ceil(RECORD_BYTES) * RECORD_OVERHEAD_BYTES;
        let mut records = Vec::with_capacity(content.len() + overhead_bytes);
        let mut session = self.0.lock();
        session.writer().write_all(content)?;
        while session.wants_write() {
            session.write_tls(&mut records)?;
        }
        Ok(records)
    }

    /// Takes bytes from the socket, and appends the content of every whole record to `content`.
    pub fn open(&self, mut received: &[u8], content: &mut BytesMut) -> io::Result<()> {
        loop {
            let mut session = self.0.lock();
            let mut reader = session.reader();
            while let Ok(chunk @ [_, ..]) = reader.fill_buf() {
                content.extend_from_slice(chunk);
                let length = chunk.len();
                reader.consume(length);
            }
            if received.is_empty() {
                return Ok(());
            }
            if session.read_tls(&mut received)? == 0 {
                return Err(io::ErrorKind::ConnectionReset.into());
            }
            session.process_new_packets().map_err(|error| {
                let reason = format!("a TLS record was damaged or forged on its way: {error}");
                io::Error::new(io::ErrorKind::PermissionDenied, reason)
            })?;
        }
    }
}
