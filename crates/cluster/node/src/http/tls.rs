//! TLS on the HTTP port.

use std::io;

use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, copy, sink};
use tokio::net::TcpStream;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;

use super::request::error_json;

/// The first byte that every TLS client sends.
const HANDSHAKE_RECORD: u8 = 22;

/// Makes the handshake on `stream`, which reads and writes `socket`. A client that speaks plain HTTP
/// is told of its mistake, and its request is never parsed.
pub async fn accept<S: AsyncRead + AsyncWrite + Unpin>(
    acceptor: &TlsAcceptor,
    socket: &TcpStream,
    mut stream: S,
) -> io::Result<TlsStream<S>> {
    let mut first = [0];
    socket.peek(&mut first).await?;
    if first == [HANDSHAKE_RECORD] {
        return acceptor.accept(stream).await;
    }
    let body = error_json("security_exception", "this port needs TLS; use https://", 400);
    let response = format!(
        "HTTP/1.1 400 Bad Request\r\nconnection: close\r\ncontent-type: application/json\r\n\
         content-length: {}\r\n\r\n{body}",
        body.len()
    );
    stream.write_all(response.as_bytes()).await?;
    stream.shutdown().await?;
    // Closing with unread input would reset the connection, and the client could lose the response.
    copy(&mut stream, &mut sink()).await?;
    Err(io::ErrorKind::InvalidData.into())
}
