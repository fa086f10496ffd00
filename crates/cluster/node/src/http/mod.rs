//! OpenSearch's search API. Writes go through the database, so nothing here changes a row.

mod access;
mod analyze;
mod cat;
mod cluster;
mod compression;
mod connections;
mod console;
mod cors;
mod database;
mod documents;
mod filter_path;
mod health_reasons;
mod indexes;
mod keys;
mod maintenance;
mod nodes;
mod pins;
mod rate_limit;
mod request;
mod request_body;
mod rights;
mod scroll;
mod search;
mod service;
mod shaping;
mod shared_socket;
mod tasks;
mod tls;

use std::sync::Arc;

use axum::Router;
use axum::extract::Request;
use axum::http::StatusCode;
use axum::middleware::from_fn_with_state;
use axum::response::Response;
use axum::routing::{MethodRouter, delete, get, post, put};
use snapdex_protocol::essential;
use tokio::net::TcpListener;
use tokio_util::task::AbortOnDropHandle;

pub use self::access::AccessControl;
pub use self::cors::WebOrigin;
use self::rate_limit::rate_limited;
use crate::node::Node;

/// How often a node serves each of the operators' endpoints. Health and status need no limit,
/// because all their clients share one poll.
const OPERATIONS_PER_SECOND: u32 = 10;
const SCRAPES_PER_SECOND: u32 = 100;

/// Serves HTTP for ever. A route needs the admin key, unless [`rights`] says otherwise.
pub async fn serve(
    node: Arc<Node>,
    listener: TcpListener,
    access: AccessControl,
    max_connections: usize,
    demo_seller: Option<Box<MethodRouter>>,
) {
    let access = Arc::new(access);
    let operation = |handlers| rate_limited(OPERATIONS_PER_SECOND, handlers);
    let scrolling = || get(scroll::next_page).post(scroll::next_page).delete(scroll::clear);
    let field_capabilities = || get(indexes::field_capabilities).post(indexes::field_capabilities);
    let refuse = async |request| no_handler(StatusCode::BAD_REQUEST, request);
    let demo = demo_seller.map(|it| Router::new().route_service(rights::DEMO_SELLER_ROUTE, *it));
    let mut router = demo
        .unwrap_or_default()
        .route("/_search", get(search::search).post(search::search))
        .route("/{index}/_search", get(search::search).post(search::search))
        .route("/{index}/_count", get(search::count).post(search::count))
        .route("/_msearch", get(search::multi_search).post(search::multi_search))
        .route("/{index}/_msearch", get(search::multi_search).post(search::multi_search))
        .route("/_count", get(search::count).post(search::count))
        .route("/_search/scroll", scrolling())
        .route("/_search/scroll/{id}", scrolling())
        .route("/{index}/_doc/{id}", get(documents::document).fallback(refuse))
        .route("/{index}/_source/{id}", get(documents::source))
        .route("/_mget", get(documents::multi_get).post(documents::multi_get))
        .route("/{index}/_mget", get(documents::multi_get).post(documents::multi_get))
        .route("/{index}/_search/point_in_time", post(pins::pin))
        .route("/_search/point_in_time", delete(pins::unpin))
        .route("/_keys", operation(get(keys::list)))
        .route("/_keys/{name}", operation(put(keys::issue).delete(keys::revoke)))
        .route("/_pins", operation(get(pins::list)))
        .route("/_pins/{id}", operation(delete(pins::release)))
        .route("/_tasks", operation(get(tasks::list)))
        .route("/_tasks/_cancel", operation(post(tasks::cancel)))
        .route("/_tasks/{id}", operation(get(tasks::get)))
        .route("/_tasks/{id}/_cancel", operation(post(tasks::cancel)))
        .route("/_cleanup", operation(post(maintenance::clean_up).put(maintenance::set_cleanup)))
        .route("/_nodes/{name}", operation(delete(nodes::remove)))
        .route("/_nodes/{name}/drain", operation(put(nodes::drain).delete(nodes::undrain)))
        .route("/_placement", operation(get(nodes::settings).put(nodes::change_settings)))
        .route("/_admit", operation(post(nodes::admit)))
        .route("/_vouch", operation(post(maintenance::vouch)))
        .route("/_accept_loss", operation(post(maintenance::accept_loss)))
        .route("/_database/adopt", operation(post(database::adopt)))
        .route("/_database/detach", operation(post(database::detach)))
        .route("/_database/forget", operation(post(database::forget)))
        .route("/", get(cluster::welcome))
        .route("/{index}", get(indexes::index).head(indexes::exists))
        .route("/{index}/_mapping", get(indexes::mapping))
        .route("/_mapping", get(indexes::mapping))
        .route("/{index}/_settings", get(indexes::settings))
        .route("/{index}/_refresh", get(indexes::refresh).post(indexes::refresh))
        .route("/_alias", get(indexes::aliases))
        .route("/_alias/{name}", get(indexes::aliases))
        .route("/{index}/_alias", get(indexes::aliases))
        .route("/{index}/_alias/{name}", get(indexes::aliases))
        .route("/_field_caps", field_capabilities())
        .route("/{index}/_field_caps", field_capabilities())
        .route("/_cat/indices", get(cat::indices))
        .route("/_cat/indices/{index}", get(cat::indices))
        .route("/_analyze", get(analyze::analyze).post(analyze::analyze))
        .route("/{index}/_analyze", get(analyze::analyze).post(analyze::analyze))
        .route("/_cluster/health", get(cluster::health))
        .route("/_status", get(cluster::status))
        .route("/metrics", rate_limited(SCRAPES_PER_SECOND, get(cluster::metrics)))
        .route("/metrics/cluster", get(cluster::cluster_metrics))
        .route("/metrics/stores", get(cluster::store_metrics))
        .route("/_console", get(console::page))
        .route("/_console/{name}", get(console::file))
        .fallback(refuse)
        .method_not_allowed_fallback(async |request| {
            no_handler(StatusCode::METHOD_NOT_ALLOWED, request)
        })
        .layer(from_fn_with_state((access.clone(), node.clone()), access::guard))
        .with_state(node.clone());
    if !access.origins.is_empty() {
        router = router.layer(cors::layer(&access.origins));
    }
    let keeper = node.clone();
    let _renewing =
        AbortOnDropHandle::new(tokio::spawn(essential(async move { keeper.keys.renew().await })));
    let serve = |stream, state| {
        node.executor.spawn(service::serve(
            node.clone(),
            router.clone(),
            access.clone(),
            stream,
            state,
        ))
    };
    let accepting = connections::accept(listener, max_connections, node.shutdown.begun(), serve);
    node.shutdown.clone().delay_for(accepting).await
}

fn no_handler(status: StatusCode, request: Request) -> Response {
    let reason = format!(
        "no handler for {} {}; nodes only search, and rows and indexes are changed through SQL",
        request.method(),
        request.uri().path()
    );
    request::json(
        status,
        request::error_json("illegal_argument_exception", &reason, status.as_u16()),
    )
}
