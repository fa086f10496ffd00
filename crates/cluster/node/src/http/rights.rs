//! The right that each route needs. A route needs the admin key unless it is listed here, so a new
//! one is closed until it is opened.

use snapdex_protocol::map::KeyRight;

/// Only the nodes of `snapdex dev --demo` have this route.
pub const DEMO_SELLER_ROUTE: &str = "/_demo/seller";

/// Who may use a route.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Right {
    Public,
    /// The search key, or a scoped key with this right. The handler must get its indexes from the
    /// request's `IndexSelector`, and show nothing of rows but what a search finds.
    Scoped(KeyRight),
    /// The search key, since it shows something of every index.
    Search,
    /// The admin key, unless the port is open, as the database's then is too.
    EditDemo,
    Admin,
}

/// The right that a route needs, given its pattern in the router.
pub fn right_for(route: &str) -> Right {
    match route {
        "/" | "/_cluster/health" | "/metrics" | "/metrics/cluster" | "/_console"
        | "/_console/{name}" => Right::Public,
        "/_search"
        | "/{index}/_search"
        | "/_msearch"
        | "/{index}/_msearch"
        | "/_count"
        | "/{index}/_count"
        | "/_mget"
        | "/{index}/_mget"
        | "/{index}/_doc/{id}"
        | "/{index}/_source/{id}" => Right::Scoped(KeyRight::Search),
        "/_search/point_in_time"
        | "/{index}/_search/point_in_time"
        | "/_search/scroll"
        | "/_search/scroll/{id}" => Right::Scoped(KeyRight::Pin),
        "/{index}"
        | "/_mapping"
        | "/{index}/_mapping"
        | "/_analyze"
        | "/{index}/_analyze"
        | "/{index}/_settings"
        | "/{index}/_refresh"
        | "/_alias"
        | "/_alias/{name}"
        | "/{index}/_alias"
        | "/{index}/_alias/{name}"
        | "/_field_caps"
        | "/{index}/_field_caps"
        | "/_cat/indices"
        | "/_cat/indices/{index}" => Right::Scoped(KeyRight::Describe),
        "/_status" | "/metrics/stores" => Right::Search,
        DEMO_SELLER_ROUTE => Right::EditDemo,
        _ => Right::Admin,
    }
}
