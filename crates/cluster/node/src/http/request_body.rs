//! Noticing that a request was answered before its body had been read.
//!
//! hyper may then close the connection without saying so, and the client's next request on it would fail.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use hyper::body::{Body, Frame, Incoming, SizeHint};

/// Whether a connection's latest request has some of its body left.
#[derive(Clone, Default)]
pub struct UnreadBody(Arc<AtomicBool>);

pub struct RequestBody {
    body: Incoming,
    unread: UnreadBody,
}

impl UnreadBody {
    pub fn watch(&self, body: Incoming) -> RequestBody {
        self.0.store(!body.is_end_stream(), Relaxed);
        RequestBody { body, unread: self.clone() }
    }

    pub fn exists(&self) -> bool {
        self.0.load(Relaxed)
    }
}

impl Body for RequestBody {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        let frame = ready!(Pin::new(&mut self.body).poll_frame(context));
        if frame.is_none() || self.body.is_end_stream() {
            self.unread.0.store(false, Relaxed);
        }
        Poll::Ready(frame)
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
