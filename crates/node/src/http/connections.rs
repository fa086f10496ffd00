//! Taking connections, and the short way from one to a search.
//!
//! The router costs a request a dozen allocations and a few boxed futures, which is a part of a
//! light search worth having. So a plain `/{index}/_search` goes straight to its handler.

use std::convert::Infallible;
use std::sync::Arc;

use axum::Router;
use axum::body::Body;
use axum::extract::State;
use axum::http::{Method, Request, header};
use axum::response::{IntoResponse, Response};
use axum::serve::Listener;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use tokio::net::TcpListener;

use super::call::Call;
use super::search::search;
use crate::node::Node;

/// Serves HTTP for ever.
pub async fn accept(node: Arc<Node>, router: Router, mut listener: TcpListener) {
    let router = TowerToHyperService::new(router);
    loop {
        let (stream, _) = Listener::accept(&mut listener).await;
        let _ = stream.set_nodelay(true);
        let (node, router) = (node.clone(), router.clone());
        tokio::spawn(async move {
            let service = service_fn(|request| respond(&node, &router, request));
            let _ = http1::Builder::new().serve_connection(TokioIo::new(stream), service).await;
        });
    }
}

async fn respond(
    node: &Arc<Node>,
    router: &TowerToHyperService<Router>,
    request: Request<Incoming>,
) -> Result<Response, Infallible> {
    let Some(index) = plainly_searched(&request).map(String::from) else {
        return router.call(request).await;
    };
    let reply = match Call::read(Some(index), request.map(Body::new)).await {
        Ok(call) => search(State(node.clone()), call).await,
        Err(failure) => Err(failure),
    };
    Ok(reply.into_response())
}

/// The index that a request searches, unless it needs something decoded, or is anything else.
fn plainly_searched<B>(request: &Request<B>) -> Option<&str> {
    let index = request.uri().path().strip_prefix('/')?.strip_suffix("/_search")?;
    let is_plain = index.starts_with(char::is_alphanumeric)
        && !index.contains(['/', '%'])
        && matches!(*request.method(), Method::GET | Method::POST)
        && !request.headers().contains_key(header::CONTENT_ENCODING);
    is_plain.then_some(index)
}

#[cfg(test)]
mod tests {
    use super::*;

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
