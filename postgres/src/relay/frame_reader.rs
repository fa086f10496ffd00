//! Reading a backend's requests, from its socket or its spool.

use std::io::{self, Read};
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncReadExt, ReadBuf};
use tokio::task::block_in_place;

use crate::wire::{self, MAX_FRAME_BYTES, Request};

const READ_BYTES: usize = 64 << 10;

pub struct FrameReader<R> {
    source: R,
    buffer: Vec<u8>,
    /// How much of the buffer has been taken.
    taken: usize,
}

impl<R: AsyncRead + Unpin> FrameReader<R> {
    pub fn new(source: R) -> Self {
        FrameReader { source, buffer: Vec::new(), taken: 0 }
    }

    /// The next request, unless the source ended after the last. It is cancel-safe.
    pub async fn next(&mut self) -> io::Result<Option<Request>> {
        loop {
            if let Some((frame, rest)) = wire::split(&self.buffer[self.taken..]) {
                self.taken = self.buffer.len() - rest.len();
                return postcard::from_bytes(frame).map(Some).map_err(io::Error::other);
            }
            self.buffer.drain(..std::mem::take(&mut self.taken));
            if self.buffer.len() > MAX_FRAME_BYTES {
                return Err(io::Error::other("a request is too large"));
            }
            self.buffer.shrink_to(2 * self.buffer.len().max(READ_BYTES));
            self.buffer.reserve(READ_BYTES);
            if self.source.read_buf(&mut self.buffer).await? == 0 {
                return if self.buffer.is_empty() {
                    Ok(None)
                } else {
                    Err(io::ErrorKind::UnexpectedEof.into())
                };
            }
        }
    }
}

/// A source whose reads block, such as a file.
pub struct BlockingSource<R>(pub R);

impl<R: Read + Unpin> AsyncRead for BlockingSource<R> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        _: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let read = block_in_place(|| self.0.read(buffer.initialize_unfilled()));
        Poll::Ready(read.map(|count| buffer.advance(count)))
    }
}
