//! A client's socket, which is watched for a hang-up while hyper uses it.
//!
//! hyper notices a hang-up only by reading, and it does not read while it holds bytes that follow
//! the request in progress, such as a line end or a pipelined request.

use std::io::{self, IoSlice};
use std::net::Shutdown;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use socket2::SockRef;
use tokio::io::{AsyncWrite, Interest, Ready};
use tokio::net::TcpStream;
use tokio::time::sleep;

const HANG_UP_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Writes to a socket through a shared reference.
#[derive(Clone, Copy)]
pub struct SharedSocket<'a>(pub &'a TcpStream);

impl SharedSocket<'_> {
    /// Resolves when the client closes the connection or its sending half.
    pub async fn hung_up(self) -> io::Error {
        // The socket stays readable while input waits in it, so we have to poll for its end.
        let is_open = |ready: Ready| !ready.is_read_closed() && !ready.is_error();
        while self.0.ready(Interest::READABLE | Interest::ERROR).await.is_ok_and(is_open) {
            sleep(HANG_UP_POLL_INTERVAL).await;
        }
        io::ErrorKind::ConnectionAborted.into()
    }
}

impl AsyncWrite for SharedSocket<'_> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        loop {
            ready!(self.0.poll_write_ready(context))?;
            match self.0.try_write_vectored(slices) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                written => return Poll::Ready(written),
            }
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(SockRef::from(self.0).shutdown(Shutdown::Write))
    }
}
