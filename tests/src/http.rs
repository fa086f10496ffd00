//! An HTTP client for one search node.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use ureq::Agent;

use crate::{TIMEOUT, authorization, tls};

/// A client of one node, which keeps its connections open.
#[derive(Clone, Debug)]
pub struct Http {
    agent: Agent,
    address: String,
    headers: Vec<(&'static str, String)>,
}

/// Whatever a node answered, errors included.
#[derive(Clone, Debug)]
pub struct Response {
    /// The HTTP status.
    pub status: u16,
    /// The body.
    pub text: String,
}

impl Http {
    /// A client of the node at `address`, which is `host:port`. It sends the admin key.
    pub fn new(address: &str) -> Self {
        Self::with_timeout(address, TIMEOUT)
    }

    /// The same, but it gives up on a request after `timeout`.
    pub fn with_timeout(address: &str, timeout: Duration) -> Self {
        let config = Agent::config_builder()
            .proxy(None)
            .tls_config(tls::for_http())
            .http_status_as_error(false)
            .timeout_global(Some(timeout));
        let headers = vec![("authorization", authorization().into())];
        Http { agent: config.build().into(), address: address.into(), headers }
    }

    /// The same client, with these headers in place of the admin key.
    pub fn with_headers(&self, headers: &[(&'static str, &str)]) -> Self {
        let headers = headers.iter().map(|&(name, value)| (name, value.into())).collect();
        Http { headers, ..self.clone() }
    }

    /// The same client, of the node at another address.
    pub fn at(&self, address: &str) -> Self {
        Http { address: address.into(), ..self.clone() }
    }

    /// `GET path`.
    pub fn get(&self, path: &str) -> Result<Response> {
        self.request("GET", path, "")
    }

    /// `POST path`, with a JSON body.
    pub fn post(&self, path: &str, body: &str) -> Result<Response> {
        self.request("POST", path, body)
    }

    /// Any request. It fails only if no response comes.
    pub fn request(&self, method: &str, path: &str, body: &str) -> Result<Response> {
        let request = ureq::http::Request::builder()
            .method(method)
            .uri(format!("{}://{}{path}", tls::scheme(), self.address))
            .header("content-type", "application/json");
        let request = self
            .headers
            .iter()
            .fold(request, |request, (name, value)| request.header(*name, value));
        let request = request.body(body)?;
        let context = || format!("{method} {}{path}", self.address);
        let mut response = self.agent.run(request).with_context(context)?;
        let text = response.body_mut().with_config().read_to_string().with_context(context)?;
        Ok(Response { status: response.status().as_u16(), text })
    }

    /// The answer to a search that must succeed.
    pub fn search(&self, index: &str, body: &str) -> Result<Value> {
        self.post(&format!("/{index}/_search"), body)?.ok()
    }

    /// Pins a fresh snapshot for an hour, and returns its token.
    pub fn pin(&self, index: &str) -> Result<String> {
        let pinned =
            self.post(&format!("/{index}/_search/point_in_time?keep_alive=1h"), "")?.ok()?;
        Ok(pinned["pit_id"].as_str().context("the response has no pit_id")?.into())
    }

    /// The first figure of `/metrics` whose line begins so.
    pub fn metric(&self, name: &str) -> Result<u64> {
        let text = self.get("/metrics")?.text;
        let line = text.lines().find(|line| line.starts_with(name));
        let value = line.and_then(|line| line.rsplit(' ').next());
        Ok(value.with_context(|| format!("{name} is not in\n{text}"))?.parse()?)
    }
}

impl Response {
    /// The body, whatever the status.
    pub fn json(&self) -> Result<Value> {
        serde_json::from_str(&self.text).with_context(|| format!("not JSON: {}", self.text))
    }

    /// The body, if the status is 200.
    pub fn ok(&self) -> Result<Value> {
        ensure!(self.status == 200, "HTTP {}: {}", self.status, self.text);
        self.json()
    }
}
