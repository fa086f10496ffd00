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
pub struct UnreadBody(Arc<Mutex<Option<Incoming>>>);

pub struct RequestBody(UnreadBody);

impl UnreadBody {
    pub fn watch(&self, body: Incoming) -> RequestBody {
        *self.0.lock() = Some(body).filter(|body| !body.is_end_stream());
        RequestBody(self.clone())
    }

    /// Reads the rest if that is cheap, and returns whether the connection can take another request.
    /// A client that `waits_to_continue` is not asked for a body that nobody wants.
    pub async fn discard(&self, waits_to_continue: bool) -> bool {
        let Some(mut rest) = self.0.lock().take() else { return true };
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
        let Some(body) = rest.as_mut() else { return Poll::Ready(None) };
        let frame = ready!(Pin::new(&mut *body).poll_frame(context));
        if frame.is_none() || body.is_end_stream() {
            *rest = None;
        }
        Poll::Ready(frame)
    }

    fn is_end_stream(&self) -> bool {
        self.0.0.lock().is_none()
    }

    fn size_hint(&self) -> SizeHint {
        self.0.0.lock().as_ref().map_or(SizeHint::with_exact(0), Body::size_hint)
    }
}
