//! Cross-origin resource sharing: the sites whose pages may search from a browser.

use std::str::FromStr;
use std::time::Duration;

use anyhow::ensure;
use axum::http::{HeaderValue, Method};
use tower_http::cors::{AllowHeaders, AllowOrigin, CorsLayer};
use url::Url;

/// How long a browser may remember that a kind of request is allowed.
const PREFLIGHT_LIFETIME: Duration = Duration::from_secs(600);

/// A site, as a browser names it in `Origin`.
#[derive(Clone, Debug)]
pub struct WebOrigin(pub(super) HeaderValue);

impl FromStr for WebOrigin {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<WebOrigin> {
        let advice = "name one site with its scheme and no path, such as https://shop.example";
        let url = Url::parse(text).map_err(|_| anyhow::anyhow!(advice))?;
        ensure!(url.origin().is_tuple() && url.path() == "/" && !text.contains('*'), advice);
        Ok(WebOrigin(url.origin().ascii_serialization().try_into()?))
    }
}

impl std::fmt::Display for WebOrigin {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.0.as_bytes().escape_ascii().fmt(f)
    }
}

/// Answers preflight requests, and lets these sites read responses. It does not allow credentials,
/// so a page must bring its own key, and cannot read with a password that the browser remembers.
pub fn layer(origins: &[WebOrigin]) -> CorsLayer {
    CorsLayer::new()
        .allow_origin(AllowOrigin::list(origins.iter().map(|origin| origin.0.clone())))
        .allow_methods([Method::GET, Method::HEAD, Method::POST, Method::DELETE])
        .allow_headers(AllowHeaders::mirror_request())
        .max_age(PREFLIGHT_LIFETIME)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_origin_is_spelt_as_a_browser_spells_it() {
        let read = |text: &str| text.parse::<WebOrigin>().ok().map(|it| it.to_string());
        assert_eq!(read("HTTPS://Bücher.example:443/").unwrap(), "https://xn--bcher-kva.example");
        assert_eq!(read("http://localhost:3000").unwrap(), "http://localhost:3000");
        for text in ["*", "null", "localhost:3000", "https://*.example", "https://a.example/b"] {
            assert_eq!(read(text), None, "{text}");
        }
    }
}
