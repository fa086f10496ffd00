//! Who may make which request.
//!
//! A request is checked before it waits for a rate limiter, and before its body is read. A scoped
//! key is checked again before the response is sent, so it was still good at every snapshot in that.
//!
//! A browser sends requests for any page that its user visits, with any password that it remembers.
//! So requests that come from another site's page are refused, whatever key they have. A site
//! that the operator has listed may search, and no more.

use std::borrow::Cow;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use axum::body::Body;
use axum::extract::{MatchedPath, Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use base64::prelude::{BASE64_STANDARD, Engine};
use snapdex_protocol::map::{KeyHash, KeyRight};
use snapdex_protocol::{Credential, Secret};
use snapdex_schema::ErrorKind;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;

use super::cors::WebOrigin;
use super::request::{Caller, HttpError, error_json, json, missing_right};
use super::rights::{Right, right_for};
use crate::node::Node;
use crate::scoped_keys::KeyRing;
use crate::search::now_micros;

/// How long a request waits for this node to learn whether its scoped key is good.
const KEY_TIMEOUT: Duration = Duration::from_secs(5);

/// The keys of one HTTP port, and the names by which it may be called.
pub struct AccessControl {
    secret: Secret,
    /// If it is set, clients must use TLS.
    pub tls: Option<TlsAcceptor>,
    /// Whether a client without a key counts as having the search key.
    is_open: bool,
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
    ExpiredKey,
    /// This node cannot tell whether a scoped key has been issued or revoked.
    UncheckedKey,
    MissingRight(Right),
    ForeignHost,
    ForeignPage,
}

/// The router's outermost layer. It goes by the route that has matched, and not by the path, so it
/// cannot understand a path differently from the router.
pub async fn guard(
    State((access, node)): State<(Arc<AccessControl>, Arc<Node>)>,
    mut request: Request,
    next: Next,
) -> Response {
    let route = request.extensions().get::<MatchedPath>();
    // A request that matches no route is only told so.
    let right = route.map_or(Right::Scoped(KeyRight::Search), |route| right_for(route.as_str()));
    // No public route takes a body, and a stranger's would take the memory that searches need.
    if right == Right::Public {
        *request.body_mut() = Body::empty();
        request.headers_mut().remove(header::CONTENT_ENCODING);
    }
    match access.admit(&mut request, right, &node.keys).await {
        Ok(admission) => admission.confirm(next.run(request).await, &node.keys).await,
        Err(refusal) => refusal.into_response(),
    }
}

/// That a request was let in, and by which scoped key, if by any.
#[must_use]
pub struct Admission(Option<KeyHash>);

impl Admission {
    /// The response, unless the key has been revoked or has expired since. A client can delay its
    /// body, and so its snapshot, for a long time.
    pub async fn confirm(self, response: Response, keys: &KeyRing) -> Response {
        let Some(hash) = self.0 else { return response };
        Box::pin(holder_of(hash, keys)).await.map_or_else(Refusal::into_response, |_| response)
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
            is_open: is_open_on_loopback,
            loopback_host: is_loopback.then(|| host.into()),
            origins,
        })
    }

    /// Fails unless the request has the right, and marks it with its [`Caller`].
    pub async fn admit<B>(
        &self,
        request: &mut Request<B>,
        needed: Right,
        keys: &KeyRing,
    ) -> Result<Admission, Refusal> {
        let headers = request.headers();
        self.check_source(headers, needed)?;
        let key = headers.get(header::AUTHORIZATION).map(|it| key_in(it).unwrap_or_default());
        let hash = key.as_deref().and_then(KeyHash::of).filter(|_| needed != Right::Public);
        let caller = match hash {
            Some(hash) => Box::pin(holder_of(hash, keys)).await?,
            None => self.holder_of_derived(key.as_deref()),
        };
        match (&caller, needed) {
            (_, Right::Public)
            | (Caller::Admin, _)
            | (Caller::Searcher, Right::Scoped(_) | Right::Search) => {}
            (Caller::Scoped(key), Right::Scoped(right)) if key.rights.contains(&right) => {}
            (Caller::Stranger, Right::Scoped(_) | Right::Search) if self.is_open => {}
            (_, Right::EditDemo) if self.is_open => {}
            (Caller::Stranger, _) if key.is_some() => return Err(Refusal::WrongKey),
            (Caller::Stranger, _) => return Err(Refusal::NoKey(needed)),
            _ => return Err(Refusal::MissingRight(needed)),
        }
        request.extensions_mut().insert(caller);
        if let Some(hash) = hash {
            request.extensions_mut().insert(hash);
        }
        Ok(Admission(hash))
    }

    fn holder_of_derived(&self, key: Option<&[u8]>) -> Caller {
        match key.and_then(|key| self.secret.recognise(key)) {
            Some(Credential::AdminKey) => Caller::Admin,
            Some(Credential::SearchKey) => Caller::Searcher,
            Some(Credential::SqlPassword) | None => Caller::Stranger,
        }
    }

    /// Fails if the request comes from a page that may not make it.
    fn check_source(&self, headers: &HeaderMap, needed: Right) -> Result<(), Refusal> {
        self.check_host(headers)?;
        let is_from = |site: &WebOrigin| headers.get(header::ORIGIN) == Some(&site.0);
        if matches!(needed, Right::Admin | Right::EditDemo) || !self.origins.iter().any(is_from) {
            check_site(headers, needed)?;
        }
        Ok(())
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

fn key_in(authorization: &HeaderValue) -> Option<Cow<'_, [u8]>> {
    let (scheme, value) = authorization.to_str().ok()?.split_once(' ')?;
    if scheme.eq_ignore_ascii_case("bearer") || scheme.eq_ignore_ascii_case("apikey") {
        Some(value.trim().as_bytes().into())
    } else if scheme.eq_ignore_ascii_case("basic") {
        let login = BASE64_STANDARD.decode(value.trim()).ok()?;
        Some(login.splitn(2, |&byte| byte == b':').nth(1)?.to_vec().into())
    } else {
        None
    }
}

async fn holder_of(hash: KeyHash, keys: &KeyRing) -> Result<Caller, Refusal> {
    match timeout(KEY_TIMEOUT, keys.find(hash)).await {
        Ok(Some(key)) if key.has_expired(now_micros()) => Err(Refusal::ExpiredKey),
        Ok(Some(key)) => Ok(Caller::Scoped(key)),
        Ok(None) => Err(Refusal::WrongKey),
        Err(_) => Err(Refusal::UncheckedKey),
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
    let is_foreign_link = needed != Right::Public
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
                format!(
                    "the key is not one of this cluster's, or has been revoked; find the right one, and {send}"
                ),
            ),
            Refusal::ExpiredKey => (StatusCode::UNAUTHORIZED, "the key has expired".into()),
            Refusal::UncheckedKey => {
                let reason = "this node cannot check the key, because it does not reach the map's leader, or that has yet to hear from the database; try another";
                return HttpError::from(ErrorKind::Unavailable.because(reason)).into_response();
            }
            Refusal::MissingRight(Right::Scoped(right)) => {
                (StatusCode::FORBIDDEN, missing_right(right).reason)
            }
            Refusal::MissingRight(Right::Admin) => {
                (StatusCode::FORBIDDEN, "this request needs the admin key, and has another".into())
            }
            Refusal::MissingRight(_) => (
                StatusCode::FORBIDDEN,
                "this request needs the search key, and has a scoped one".into(),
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
            |value: &str| access.holder_of_derived(key_in(&value.parse().unwrap()).as_deref());
        let basic = |login: &str| format!("Basic {}", BASE64_STANDARD.encode(login));
        let key = &access.secret.derive(Credential::SearchKey);
        for right in [format!("bearer  {key}"), format!("ApiKey {key}"), basic(&format!(":{key}"))]
        {
            assert_eq!(check(&right), Caller::Searcher);
        }
        let bearers =
            ["", &key[1..], &key[..63], &format!("{key}0")].map(|it| format!("Bearer {it}"));
        let others = [key.clone(), format!("Digest {key}"), basic(key), basic(&format!("{key}:"))];
        for wrong in bearers.into_iter().chain(others) {
            assert_eq!(check(&wrong), Caller::Stranger, "{wrong}");
        }
    }

    #[test]
    fn only_a_loopback_port_can_be_open_or_minds_its_name() {
        let check = |access: &AccessControl, host| {
            access.check_source(&headers(&[("host", host)]), Right::Public).is_ok()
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
