//! What becomes of a body whose request was answered before it had been read.
//!
//! hyper may then close the connection without saying so, and the client's next request on it would fail.
//! So a short rest is read and discarded, and otherwise the answer says that the connection closes.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::http::{Request, header};
use bytes::Bytes;
use hyper::body::{Body, Frame, Incoming, SizeHint};
use parking_lot::Mutex;
use tokio::time::timeout;

const MAX_DISCARDED_BYTES: u64 = 1 << 20;
const DISCARD_TIMEOUT: Duration = Duration::from_secs(1);

/// What is left of the body of a connection's latest request.
#[derive(Clone, Default)]
pub struct UnreadBody(Arc<Mutex<Rest>>);

#[derive(Default)]
enum Rest {
    #[default]
    Nothing,
    Unread(Incoming),
    /// Reading failed, so its end cannot be found.
    Broken,
}

pub struct RequestBody(UnreadBody);

impl UnreadBody {
    pub fn watch(&self, body: Incoming) -> RequestBody {
        *self.0.lock() = if body.is_end_stream() { Rest::Nothing } else { Rest::Unread(body) };
        RequestBody(self.clone())
    }

    /// Reads the rest if that is cheap, and returns whether the connection can take another request.
    /// A client that `waits_to_continue` is not asked for a body that nobody wants.
    pub async fn discard(&self, waits_to_continue: bool) -> bool {
        let mut rest = match std::mem::take(&mut *self.0.lock()) {
            Rest::Nothing => return true,
            Rest::Unread(rest) => rest,
            Rest::Broken => return false,
        };
        if waits_to_continue || rest.size_hint().lower() > MAX_DISCARDED_BYTES {
            return false;
        }
        let reaches_end = async {
            let mut bytes = 0;
            while let Some(frame) = poll_fn(|it| Pin::new(&mut rest).poll_frame(it)).await {
                let Ok(frame) = frame else { return false };
                bytes += frame.data_ref().map_or(0, Bytes::len) as u64;
                if bytes > MAX_DISCARDED_BYTES {
                    return false;
                }
            }
            true
        };
        timeout(DISCARD_TIMEOUT, reaches_end).await.unwrap_or(false)
    }
}

pub fn waits_to_continue(request: &Request<Incoming>) -> bool {
    request.headers().contains_key(header::EXPECT)
}

impl Body for RequestBody {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        let mut rest = self.0.0.lock();
        let Rest::Unread(body) = &mut *rest else { return Poll::Ready(None) };
        let frame = ready!(Pin::new(&mut *body).poll_frame(context));
        if matches!(frame, Some(Err(_))) {
            *rest = Rest::Broken;
        } else if frame.is_none() || body.is_end_stream() {
            *rest = Rest::Nothing;
        }
        Poll::Ready(frame)
    }

    fn is_end_stream(&self) -> bool {
        matches!(*self.0.0.lock(), Rest::Nothing)
    }

    fn size_hint(&self) -> SizeHint {
        match &*self.0.0.lock() {
            Rest::Unread(body) => body.size_hint(),
            Rest::Nothing | Rest::Broken => SizeHint::with_exact(0),
        }
    }
}
