//! Serving the requests of one connection, within the node's memory budget.

use std::pin::pin;
use std::sync::Arc;

use axum::Router;
use axum::body::{Body, to_bytes};
use axum::extract::State;
use axum::http::{HeaderValue, Method, Request, Uri, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::FutureExt;
use hyper::body::{Body as _, Incoming};
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use snapdex_protocol::map::KeyRight;
use snapdex_runtime::memory::Reservation;
use snapdex_schema::{ErrorKind, Result};
use tokio::net::TcpStream;

use super::access::AccessControl;
use super::connections::{ConnectionPhase, ConnectionState};
use super::request::{HttpError, HttpRequest};
use super::request_body::{self, RequestBody, UnreadBody};
use super::rights::Right;
use super::search::search;
use super::shared_socket::SharedSocket;
use super::{compression, shaping, tls};
use crate::executor::{MAX_SMALL_BODY_BYTES, offload_if};
use crate::node::Node;
use crate::search::out_of_memory;

/// The size of a connection's read buffer, which is also the limit on a request's line and headers.
const MAX_BUFFER_BYTES: usize = 64 << 10;

/// The body of a response. hyper drops it once it has been written, or the connection has closed.
struct UnsentBody {
    bytes: Bytes,
    _memory: Reservation,
    connection: ConnectionState,
}

/// Serves a connection until it closes.
pub async fn serve(
    node: Arc<Node>,
    router: Router,
    access: Arc<AccessControl>,
    mut stream: TcpStream,
    state: ConnectionState,
) {
    let client = stream.peer_addr().ok().map(|address| address.ip().to_canonical());
    let (reader, writer) = stream.split();
    let socket = SharedSocket(writer.as_ref());
    let router = TowerToHyperService::new(router);
    let unread = UnreadBody::default();
    let service = service_fn(async |request: Request<Incoming>| {
        let waits_to_continue = request_body::waits_to_continue(&request);
        let mut request = request.map(|body| unread.watch(body));
        if let Some(client) = client {
            request.extensions_mut().insert(client);
        }
        state.enter(ConnectionPhase::Serving);
        let response = tokio::select! {
            biased;
            response = respond(&node, &router, &access, request, &state) => response,
            hang_up = socket.hung_up() => return Err(hang_up),
        };
        let mut response = response.unwrap_or_else(|error| {
            node.metrics.searches.refuse(&error);
            state.enter(ConnectionPhase::Idle);
            HttpError::from(error).into_response()
        });
        if node.shutdown.has_begun() || !unread.discard(waits_to_continue).await {
            response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
        }
        Ok(response)
    });
    let mut builder = http1::Builder::new();
    // Vectored writes send a body from where it is. Otherwise hyper would copy it, uncounted.
    builder.max_buf_size(MAX_BUFFER_BYTES).writev(true);
    let stream = tokio::io::join(reader, socket);
    let Some(acceptor) = &access.tls else {
        return drop(builder.serve_connection(TokioIo::new(stream), service).await);
    };
    match tls::accept(acceptor, socket.0, stream).await {
        Ok(stream) => drop(builder.serve_connection(TokioIo::new(stream), service).await),
        Err(error) => tracing::debug!(?client, "a TLS handshake failed: {error}"),
    }
}

/// Fails if the request, or its response, would take more memory than the budget allows.
async fn respond(
    node: &Arc<Node>,
    router: &TowerToHyperService<Router>,
    access: &AccessControl,
    mut request: Request<RequestBody>,
    connection: &ConnectionState,
) -> Result<Response> {
    if let Some(uri) = without_last_slash(request.uri()) {
        *request.uri_mut() = uri;
    }
    let accepts_gzip = compression::accepts_gzip(request.headers());
    let budget = &node.coordinator.request_memory;
    let is_large = !is_small_search(&request, request.body().size_hint().upper());
    let routing = pin!(route(node, router, access, request).then(shaping::apply));
    let response = budget.track(offload_if(|| is_large, routing)).await.map_err(out_of_memory)?;
    let response = match accepts_gzip {
        false => response,
        true => {
            let size_bytes = response.body().size_hint().lower() as usize;
            let _plain = budget.reserve(size_bytes).map_err(out_of_memory)?;
            let mut packing = Box::pin(compression::gzip(response, &node.gzip_encoders));
            offload_if(|| size_bytes > MAX_SMALL_BODY_BYTES, packing.as_mut()).await
        }
    };
    let (head, body) = response.into_parts();
    // Every handler makes its body in one piece, so this neither waits nor copies.
    let bytes = to_bytes(body, usize::MAX)
        .await
        .map_err(|error| ErrorKind::Unavailable.because(error.to_string()))?;
    let memory = budget.reserve(bytes.len()).map_err(out_of_memory)?;
    connection.enter(ConnectionPhase::Sending);
    let body = UnsentBody { bytes, _memory: memory, connection: connection.clone() };
    Ok(Response::from_parts(head, Body::from(Bytes::from_owner(body))))
}

/// As in OpenSearch, a slash at the end of a path means nothing.
fn without_last_slash(uri: &Uri) -> Option<Uri> {
    let path = uri.path().strip_suffix('/').filter(|path| !path.is_empty())?;
    uri.query().map_or_else(|| path.parse(), |query| format!("{path}?{query}").parse()).ok()
}

/// The router costs a request a dozen allocations and a few boxed futures, which is a noticeable part
/// of a light search. So a plain `/{index}/_search` goes straight to its handler.
async fn route(
    node: &Arc<Node>,
    router: &TowerToHyperService<Router>,
    access: &AccessControl,
    mut request: Request<RequestBody>,
) -> Response {
    let Some(index) = plainly_searched(&request).map(String::from) else {
        return router.call(request).await.into_response();
    };
    let admission =
        match access.admit(&mut request, Right::Scoped(KeyRight::Search), &node.keys).await {
            Ok(admission) => admission,
            Err(refusal) => return refusal.into_response(),
        };
    let reply = match HttpRequest::read(Some(index), request.map(Body::new)).await {
        Ok(call) => search(State(node.clone()), call).await,
        Err(failure) => Err(failure),
    };
    admission.confirm(reply.into_response(), &node.keys).await
}

impl AsRef<[u8]> for UnsentBody {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for UnsentBody {
    fn drop(&mut self) {
        self.connection.finish_sending();
    }
}

/// The index that a request searches, unless it needs something decoded, comes from a page, or is
/// anything else.
fn plainly_searched<B>(request: &Request<B>) -> Option<&str> {
    let index = request.uri().path().strip_prefix('/')?.strip_suffix("/_search")?;
    let is_plain = index.starts_with(char::is_alphanumeric)
        && !index.contains(['/', '%', ',', '*'])
        && matches!(*request.method(), Method::GET | Method::POST)
        && !request.headers().contains_key(header::CONTENT_ENCODING)
        && !request.headers().contains_key(header::ORIGIN);
    is_plain.then_some(index)
}

/// Whether a request is sure to be quick to parse, and its response to be passed on as it is.
fn is_small_search<B>(request: &Request<B>, body_bytes: Option<u64>) -> bool {
    let parameters = request.uri().query().unwrap_or_default();
    let size_bytes = body_bytes.unwrap_or(u64::MAX).saturating_add(parameters.len() as u64);
    plainly_searched(request).is_some()
        && size_bytes <= MAX_SMALL_BODY_BYTES as u64
        && !parameters.contains("pretty")
        && !parameters.contains("filter_path")
        && !parameters.contains("scroll")
        && !parameters.contains('%')
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_search_that_is_known_to_be_small_counts_as_small() {
        let is_small = |uri: &str, body_bytes| {
            is_small_search(&Request::post(uri).body(()).unwrap(), body_bytes)
        };
        assert!(is_small("/shop/_search?size=1", Some(1000)));
        assert!(!is_small("/shop/_search", Some(1 << 20)) && !is_small("/shop/_search", None));
        for uri in ["/shop/_msearch", "/shop/_search?pretty", "/shop/_search?%70retty"] {
            assert!(!is_small(uri, Some(1000)));
        }
    }

    #[test]
    fn all_that_is_unusual_is_left_to_the_router() {
        let index = |method: &str, uri: &str, header: &str| {
            let request = Request::builder().method(method).uri(uri).header(header, "gzip");
            plainly_searched(&request.body(()).unwrap()).map(String::from)
        };
        assert_eq!(index("POST", "/shop/_search?size=1", "accept-encoding").unwrap(), "shop");
        assert_eq!(index("POST", "/shop/_search", "content-encoding"), None);
        assert_eq!(index("DELETE", "/shop/_search", "accept"), None);
        for uri in ["/_search", "//_search", "/_pins/_search", "/a/b/_search", "/a%20b/_search"] {
            assert_eq!(index("GET", uri, "accept"), None);
        }
    }
}
