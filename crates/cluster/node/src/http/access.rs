//! Who may make which request.
//!
//! A request is checked before it waits for a rate limiter, and before its body is read. A route
//! needs the admin key unless [`right_for`] lists it, so a new route is closed until it is opened.
//!
//! A browser sends requests for any page that its user visits, with any password that it remembers.
//! So requests that come from another site's page are refused, whatever key they have. A site
//! that the operator has listed may search, and no more.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use anyhow::ensure;
use axum::body::Body;
use axum::extract::{MatchedPath, Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use base64::prelude::{BASE64_STANDARD, Engine};
use snapdex_protocol::{Credential, Secret};
use tokio_rustls::TlsAcceptor;

use super::cors::WebOrigin;
use super::request::{AdminKey, error_json, json};

/// What a client may do. Each right includes the ones before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Right {
    Public,
    Search,
    Admin,
}

/// The keys of one HTTP port, and the names by which it may be called.
pub struct AccessControl {
    secret: Secret,
    /// If it is set, clients must use TLS.
    pub tls: Option<TlsAcceptor>,
    /// What any client may do.
    without_key: Right,
    /// If the port is on loopback, the host that it was configured with.
    loopback_host: Option<String>,
    /// The other sites whose pages may search.
    pub origins: Vec<WebOrigin>,
}

/// Why a request is not served.
#[derive(Debug, PartialEq, Eq)]
pub enum Refusal {
    NoKey(Right),
    WrongKey,
    NotAdmin,
    ForeignHost,
    ForeignPage,
}

/// The right that a route needs, given its pattern in the router.
fn right_for(route: &str) -> Right {
    match route {
        "/" | "/_cluster/health" | "/metrics" | "/metrics/cluster" | "/_console" => Right::Public,
        "/_search"
        | "/_msearch"
        | "/_analyze"
        | "/_search/point_in_time"
        | "/_status"
        | "/metrics/stores"
        | "/{index}"
        | "/{index}/_search"
        | "/{index}/_count"
        | "/{index}/_msearch"
        | "/{index}/_mapping"
        | "/{index}/_analyze"
        | "/_count"
        | "/_search/scroll"
        | "/_search/scroll/{id}"
        | "/{index}/_doc/{id}"
        | "/{index}/_source/{id}"
        | "/_mget"
        | "/{index}/_mget"
        | "/_mapping"
        | "/{index}/_settings"
        | "/{index}/_refresh"
        | "/_alias"
        | "/_alias/{name}"
        | "/{index}/_alias"
        | "/{index}/_alias/{name}"
        | "/_field_caps"
        | "/{index}/_field_caps"
        | "/_cat/indices"
        | "/_cat/indices/{index}"
        | "/{index}/_search/point_in_time" => Right::Search,
        _ => Right::Admin,
    }
}

/// The router's outermost layer. It goes by the route that has matched, and not by the path, so it
/// cannot understand a path differently from the router.
pub async fn guard(
    State(access): State<Arc<AccessControl>>,
    mut request: Request,
    next: Next,
) -> Response {
    let route = request.extensions().get::<MatchedPath>();
    // A request that matches no route is only told so.
    let right = route.map_or(Right::Search, |route| right_for(route.as_str()));
    // No public route takes a body, and a stranger's would take the memory that searches need.
    if right == Right::Public {
        *request.body_mut() = Body::empty();
        request.headers_mut().remove(header::CONTENT_ENCODING);
    }
    match access.admit(&mut request, right) {
        Ok(()) => next.run(request).await,
        Err(refusal) => refusal.into_response(),
    }
}

impl AccessControl {
    /// For a port that was configured as `address`, and is bound to `bound`.
    pub fn new(
        secret: &Secret,
        address: &str,
        bound: SocketAddr,
        is_open_on_loopback: bool,
        origins: Vec<WebOrigin>,
    ) -> anyhow::Result<AccessControl> {
        let is_loopback = bound.ip().to_canonical().is_loopback();
        ensure!(
            is_loopback || !is_open_on_loopback,
            "--open-on-loopback would let anybody search at {address}, which is not a loopback \
             address; leave the flag out, and give clients the search key"
        );
        let host = address.rsplit_once(':').map_or(address, |(host, _)| host);
        Ok(AccessControl {
            secret: secret.clone(),
            tls: None,
            without_key: if is_open_on_loopback { Right::Search } else { Right::Public },
            loopback_host: is_loopback.then(|| host.into()),
            origins,
        })
    }

    /// Fails unless the request has the right, and marks it if it has the admin key.
    pub fn admit<B>(&self, request: &mut Request<B>, needed: Right) -> Result<(), Refusal> {
        self.check(request.headers(), needed)?;
        let key = request.headers().get(header::AUTHORIZATION);
        if key.and_then(|key| self.right_of(key)) == Some(Right::Admin) {
            request.extensions_mut().insert(AdminKey);
        }
        Ok(())
    }

    /// Fails unless a request with these headers has the right.
    pub fn check(&self, headers: &HeaderMap, needed: Right) -> Result<(), Refusal> {
        self.check_host(headers)?;
        let is_from = |site: &WebOrigin| headers.get(header::ORIGIN) == Some(&site.0);
        if needed == Right::Admin || !self.origins.iter().any(is_from) {
            check_site(headers, needed)?;
        }
        if needed <= self.without_key {
            return Ok(());
        }
        let authorization = headers.get(header::AUTHORIZATION).ok_or(Refusal::NoKey(needed))?;
        let right = self.right_of(authorization).ok_or(Refusal::WrongKey)?;
        if needed <= right { Ok(()) } else { Err(Refusal::NotAdmin) }
    }

    fn right_of(&self, authorization: &HeaderValue) -> Option<Right> {
        let (scheme, value) = authorization.to_str().ok()?.split_once(' ')?;
        if scheme.eq_ignore_ascii_case("bearer") || scheme.eq_ignore_ascii_case("apikey") {
            self.right_of_key(value.trim().as_bytes())
        } else if scheme.eq_ignore_ascii_case("basic") {
            let login = BASE64_STANDARD.decode(value.trim()).ok()?;
            self.right_of_key(login.splitn(2, |&byte| byte == b':').nth(1)?)
        } else {
            None
        }
    }

    fn right_of_key(&self, key: &[u8]) -> Option<Right> {
        match self.secret.recognise(key)? {
            Credential::SearchKey => Some(Right::Search),
            Credential::AdminKey => Some(Right::Admin),
            Credential::SqlPassword => None,
        }
    }

    /// A page can reach a loopback port as its own site, by pointing its name at 127.0.0.1 (DNS
    /// rebinding). But its requests still bear that name.
    fn check_host(&self, headers: &HeaderMap) -> Result<(), Refusal> {
        let Some((own, host)) = self.loopback_host.as_ref().zip(headers.get(header::HOST)) else {
            return Ok(());
        };
        let is_own = |host: &str| {
            host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
                || host.eq_ignore_ascii_case("localhost")
                || host.eq_ignore_ascii_case(own)
        };
        match Authority::try_from(host.as_bytes()) {
            Ok(authority) if is_own(authority.host()) => Ok(()),
            _ => Err(Refusal::ForeignHost),
        }
    }
}

/// Refuses a request that a browser says comes from another site's page.
fn check_site(headers: &HeaderMap, needed: Right) -> Result<(), Refusal> {
    let is_host = |origin: &HeaderValue| {
        let (_scheme, authority) = origin.to_str().ok()?.split_once("://")?;
        Some(authority.as_bytes().eq_ignore_ascii_case(headers.get(header::HOST)?.as_bytes()))
    };
    let has_foreign_origin =
        headers.get(header::ORIGIN).is_some_and(|origin| is_host(origin) != Some(true));
    // A link or an image sends no `Origin`. A link to the console should still work.
    let is_foreign_link = needed > Right::Public
        && headers
            .get("sec-fetch-site")
            .is_some_and(|site| site != "same-origin" && site != "none");
    if has_foreign_origin || is_foreign_link { Err(Refusal::ForeignPage) } else { Ok(()) }
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let send = "send it as `Authorization: Bearer KEY`, or as the password of Basic \
                    authentication. `snapdex keys` prints the keys";
        let (status, reason) = match self {
            Refusal::NoKey(Right::Admin) => {
                (StatusCode::UNAUTHORIZED, format!("this request needs the admin key; {send}"))
            }
            Refusal::NoKey(_) => {
                (StatusCode::UNAUTHORIZED, format!("this request needs the search key; {send}"))
            }
            Refusal::WrongKey => (
                StatusCode::UNAUTHORIZED,
                format!("the key is not one of this cluster's; find the right one, and {send}"),
            ),
            Refusal::NotAdmin => (
                StatusCode::FORBIDDEN,
                "this request needs the admin key, and has only the search key".into(),
            ),
            Refusal::ForeignHost => (
                StatusCode::FORBIDDEN,
                "this port is on loopback, so `Host` must be localhost or an IP address".into(),
            ),
            Refusal::ForeignPage => {
                (StatusCode::FORBIDDEN, "requests from another site's page are not served".into())
            }
        };
        let mut response = json(status, error_json("security_exception", &reason, status.as_u16()));
        if status == StatusCode::UNAUTHORIZED {
            // Some clients send their password only when they are asked for it.
            let challenge = HeaderValue::from_static(r#"Basic realm="Snapdex""#);
            response.headers_mut().insert(header::WWW_AUTHENTICATE, challenge);
        }
        response
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn port(address: &str, bound: &str, is_open: bool) -> anyhow::Result<AccessControl> {
        AccessControl::new(&[7; 32].into(), address, bound.parse()?, is_open, Vec::new())
    }

    fn headers(pairs: &[(&'static str, &str)]) -> HeaderMap {
        let pair = |&(name, value): &(&'static str, &str)| {
            (header::HeaderName::from_static(name), value.parse().unwrap())
        };
        pairs.iter().map(pair).collect()
    }

    #[test]
    fn a_route_that_is_not_listed_needs_the_admin_key() {
        assert_eq!(right_for("/{index}/_new"), Right::Admin);
    }

    #[test]
    fn only_a_whole_key_is_accepted() {
        let access = port("0.0.0.0:1", "0.0.0.0:1", false).unwrap();
        let check =
            |value: &str| access.check(&headers(&[("authorization", value)]), Right::Search);
        let basic = |login: &str| format!("Basic {}", BASE64_STANDARD.encode(login));
        let key = &access.secret.derive(Credential::SearchKey);
        for right in [format!("bearer  {key}"), format!("ApiKey {key}"), basic(&format!(":{key}"))]
        {
            assert_eq!(check(&right), Ok(()));
        }
        let bearers =
            ["", &key[1..], &key[..63], &format!("{key}0")].map(|it| format!("Bearer {it}"));
        let others = [key.clone(), format!("Digest {key}"), basic(key), basic(&format!("{key}:"))];
        for wrong in bearers.into_iter().chain(others) {
            assert_eq!(check(&wrong), Err(Refusal::WrongKey), "{wrong}");
        }
    }

    #[test]
    fn only_a_loopback_port_can_be_open_or_minds_its_name() {
        let check = |access: &AccessControl, host| {
            access.check(&headers(&[("host", host)]), Right::Public).is_ok()
        };
        let local = port("laptop:1", "127.0.1.1:1", true).unwrap();
        for host in ["localhost", "LOCALHOST:1", "127.0.0.1:1", "[::1]:1", "laptop:1"] {
            assert!(check(&local, host), "{host}");
        }
        for host in ["evil.example:1", "localhost.evil.example", "127.0.0.1.evil.example", ""] {
            assert!(!check(&local, host), "{host}");
        }
        for public in ["0.0.0.0:1", "[::]:1", "192.0.2.1:1"] {
            assert!(port(public, public, true).is_err());
            assert!(check(&port(public, public, false).unwrap(), "search.example"));
        }
    }
}
