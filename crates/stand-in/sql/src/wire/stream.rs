//! A client's socket, with or without TLS.

use std::io;

use bytes::BytesMut;
use tokio::io::{AsyncReadExt, AsyncWriteExt, Interest, Ready};
use tokio::net::TcpStream;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;

pub(super) enum Stream {
    Plain(TcpStream),
    Encrypted(Box<TlsStream<TcpStream>>),
    /// The handshake has failed, or was given up.
    Closed,
}

impl Stream {
    pub async fn encrypt(&mut self, acceptor: &TlsAcceptor) -> io::Result<()> {
        let Stream::Plain(socket) = std::mem::replace(self, Stream::Closed) else {
            return closed();
        };
        *self = Stream::Encrypted(Box::new(Box::pin(acceptor.accept(socket)).await?));
        Ok(())
    }

    pub async fn read(&mut self, input: &mut BytesMut) -> io::Result<usize> {
        match self {
            Stream::Plain(socket) => socket.read_buf(input).await,
            Stream::Encrypted(stream) => stream.read_buf(input).await,
            Stream::Closed => closed(),
        }
    }

    pub async fn write_all(&mut self, output: &mut BytesMut) -> io::Result<()> {
        match self {
            Stream::Plain(socket) => socket.write_all_buf(output).await,
            Stream::Encrypted(stream) => {
                stream.write_all_buf(output).await?;
                stream.flush().await
            }
            Stream::Closed => closed(),
        }
    }

    pub async fn shutdown(&mut self) -> io::Result<()> {
        match self {
            Stream::Plain(socket) => socket.shutdown().await,
            Stream::Encrypted(stream) => stream.shutdown().await,
            Stream::Closed => closed(),
        }
    }

    pub async fn ready(&self, interest: Interest) -> io::Result<Ready> {
        match self {
            Stream::Plain(socket) => socket.ready(interest).await,
            Stream::Encrypted(stream) => stream.get_ref().0.ready(interest).await,
            Stream::Closed => closed(),
        }
    }
}

fn closed<T>() -> io::Result<T> {
    Err(io::ErrorKind::NotConnected.into())
}
