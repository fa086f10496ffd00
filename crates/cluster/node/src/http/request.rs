//! A parsed HTTP request, and helpers for building responses and errors.

use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use async_compression::tokio::bufread::GzipDecoder;
use axum::RequestExt;
use axum::body::{Body, HttpBody};
use axum::extract::{FromRequest, Query, RawPathParams, Request};
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, TryStreamExt};
use serde::de::DeserializeOwned;
use serde_json::json;
use snapdex_protocol::map::{KeyHash, KeyRight, ScopedKey};
use snapdex_query::limits::MAX_BODY_BYTES;
use snapdex_query::parse_duration;
use snapdex_schema::{Error, ErrorKind, Result};
use tokio::time::timeout;
use tokio_util::io::{ReaderStream, StreamReader};

use super::connections::TRANSFER_TIMEOUT;
use super::filter_path::FilterPath;
use crate::search::{Deadline, IndexSelector};

const MAX_DISCARDED_BYTES: usize = 256 << 20;
const MAX_SPARE_BYTES: usize = 64 << 10;

/// A request, read whole.
pub struct HttpRequest {
    /// The index in the path, if there is one.
    pub index: Option<String>,
    /// The path's other variable part, such as a row's id.
    pub name: Option<String>,
    pub index_options: IndexOptions,
    /// The URL's parameters that no handler has taken yet.
    pub parameters: Vec<(String, String)>,
    pub body: String,
    /// The address that it came from.
    pub client: Option<IpAddr>,
    /// That of the caller's key, if it has a scope.
    pub key_hash: Option<KeyHash>,
    caller: Caller,
    shape: Shape,
}

/// The form in which a request wants its response, of which this is an extension.
#[derive(Clone)]
pub struct Shape {
    pub is_pretty: bool,
    pub filter_path: Option<FilterPath>,
    /// That of the search. Any other response gets the default time to be filtered.
    pub deadline: Option<Deadline>,
}

/// What a request says to do about names that stand for no index. See [`IndexSelector`].
#[derive(Clone, Copy)]
pub struct IndexOptions {
    pub ignores_missing: bool,
    pub allows_none: bool,
}

/// Who has sent a request.
#[derive(Clone, Debug, PartialEq)]
pub enum Caller {
    /// It has shown no key, or a scoped one at a route that needs none.
    Stranger,
    Scoped(Arc<ScopedKey>),
    Searcher,
    Admin,
}

/// An error that is to be sent to the client.
pub struct HttpError(Error);

/// What a handler returns.
pub type HandlerResult = Result<Response, HttpError>;

impl<S: Send + Sync> FromRequest<S> for HttpRequest {
    type Rejection = HttpError;

    async fn from_request(mut request: Request, _: &S) -> Result<Self, HttpError> {
        let path = request.extract_parts::<RawPathParams>().await;
        let path = path.map_err(|e| invalid(e.body_text()))?;
        let part =
            |is_index| path.iter().find(|it| (it.0 == "index") == is_index).map(|it| it.1.into());
        Ok(HttpRequest { name: part(false), ..HttpRequest::read(part(true), request).await? })
    }
}

impl HttpRequest {
    /// Reads a request whose path names `index`.
    pub async fn read(index: Option<String>, request: Request) -> Result<Self, HttpError> {
        let Query(mut parameters) =
            Query::try_from_uri(request.uri()).map_err(|e| invalid(e.body_text()))?;
        let caller =
            request.extensions().get::<Caller>().expect("every request is admitted first").clone();
        let client = request.extensions().get().copied();
        let key_hash = request.extensions().get().copied();
        let body = timeout(TRANSFER_TIMEOUT, read(decoded(request)?)).await.map_err(|_| {
            invalid(format!("the body did not arrive within {TRANSFER_TIMEOUT:?}"))
        })??;
        let body = String::from_utf8(body)
            .map_err(|error| invalid(format!("the body is not UTF-8: {error}")))?;
        let body = body_or_source(body, &mut parameters)?;
        let is_pretty = take(&mut parameters, "pretty").is_some_and(|value| value != "false");
        let filter_path = take(&mut parameters, "filter_path").map(FilterPath::new).transpose()?;
        let index_options = IndexOptions::DEFAULT.changed_by(&mut parameters)?;
        parameters.retain(|(name, _)| name != "human" && name != "error_trace");
        Ok(HttpRequest {
            index,
            name: None,
            index_options,
            parameters,
            body,
            client,
            key_hash,
            caller,
            shape: Shape { is_pretty, filter_path, deadline: None },
        })
    }

    /// The indexes in the path.
    pub fn selector(&self) -> IndexSelector<'_> {
        let IndexOptions { ignores_missing, allows_none } = self.index_options;
        IndexSelector {
            names: self.index.as_deref(),
            ignores_missing,
            allows_none,
            needs_one: false,
            bypasses_row_security: self.caller == Caller::Admin
                || self.key().is_some_and(|key| key.rights.contains(&KeyRight::BypassRowSecurity)),
            key: self.key(),
        }
    }

    /// The caller's key, if it has a scope.
    pub fn key(&self) -> Option<&ScopedKey> {
        if let Caller::Scoped(key) = &self.caller { Some(key) } else { None }
    }

    /// Fails if the caller's key lacks a right that this request needs beside its route's.
    pub fn expect_right(&self, right: KeyRight) -> Result<()> {
        match self.key() {
            Some(key) if !key.rights.contains(&right) => Err(missing_right(right)),
            _ => Ok(()),
        }
    }

    /// The body, within the limits on a search's. A blank one is `{}`.
    pub fn json_body<T: DeserializeOwned>(&self) -> Result<T> {
        serde_json::from_value(snapdex_query::read_object(&self.body)?.into())
            .map_err(|error| invalid(format!("the body is malformed: {error}")))
    }

    /// Takes a parameter of the URL.
    pub fn take(&mut self, name: &str) -> Option<String> {
        take(&mut self.parameters, name)
    }

    /// Takes a parameter that is true or false.
    pub fn take_flag(&mut self, name: &str) -> Result<Option<bool>> {
        take_flag(&mut self.parameters, name)
    }

    /// Takes parameters that change nothing.
    pub fn ignore(&mut self, names: &[&str]) {
        self.parameters.retain(|(name, _)| !names.contains(&name.as_str()));
    }

    /// Takes a parameter such as `30s`.
    pub fn take_duration(&mut self, name: &str) -> Result<Option<Duration>> {
        let is_set = |text: &String| name != "timeout" || text != "-1";
        self.take(name).filter(is_set).map(|text| parse_duration(&text)).transpose()
    }

    /// Rejects the request if it has parameters that the handler did not take.
    pub fn expect_no_more(&self) -> Result<()> {
        match self.parameters.first() {
            Some((name, _)) => {
                Err(ErrorKind::Invalid.because(format!("the parameter [{name}] is not supported")))
            }
            None => Ok(()),
        }
    }

    /// A successful response.
    pub fn reply(&self, body: impl Into<String>) -> HandlerResult {
        self.reply_with(StatusCode::OK, body)
    }

    /// A response in the form that the request asks for.
    pub fn reply_with(&self, status: StatusCode, body: impl Into<String>) -> HandlerResult {
        let mut response = json(status, body.into());
        if self.shape.is_pretty || self.shape.filter_path.is_some() {
            response.extensions_mut().insert(self.shape.clone());
        }
        Ok(response)
    }

    /// A successful response, which must have been given that form by the deadline.
    pub fn reply_by(mut self, deadline: Deadline, body: String) -> HandlerResult {
        self.shape.deadline = Some(deadline);
        self.reply(body)
    }
}

impl IndexOptions {
    const DEFAULT: Self = IndexOptions { ignores_missing: false, allows_none: true };

    /// Takes the parameters that set these options.
    pub fn changed_by(self, parameters: &mut Vec<(String, String)>) -> Result<Self> {
        // No index is closed, hidden or frozen.
        take(parameters, "ignore_throttled");
        if let Some(states) = take(parameters, "expand_wildcards")
            && !states.split(',').any(|state| matches!(state.trim(), "open" | "all"))
        {
            return Err(invalid(
                "every index is open, so [expand_wildcards] must have [open] or [all]",
            ));
        }
        Ok(IndexOptions {
            ignores_missing: take_flag(parameters, "ignore_unavailable")?
                .unwrap_or(self.ignores_missing),
            allows_none: take_flag(parameters, "allow_no_indices")?.unwrap_or(self.allows_none),
        })
    }
}

fn take(parameters: &mut Vec<(String, String)>, name: &str) -> Option<String> {
    parameters.extract_if(.., |(key, _)| key == name).last().map(|(_, value)| value)
}

fn take_flag(parameters: &mut Vec<(String, String)>, name: &str) -> Result<Option<bool>> {
    match take(parameters, name).as_deref() {
        None => Ok(None),
        Some("" | "true") => Ok(Some(true)),
        Some("false") => Ok(Some(false)),
        Some(other) => Err(invalid(format!("[{name}] must be true or false, not [{other}]"))),
    }
}

/// A client that cannot send a body with GET puts it in the URL.
fn body_or_source(body: String, parameters: &mut Vec<(String, String)>) -> Result<String> {
    let Some(source) = take(parameters, "source") else { return Ok(body) };
    if take(parameters, "source_content_type").is_some_and(|kind| !kind.contains("json")) {
        return Err(invalid("[source_content_type] supports only JSON"));
    }
    if !body.trim().is_empty() {
        return Err(invalid("give a body or the parameter [source], not both"));
    }
    Ok(source)
}

/// A request's body, without its `Content-Encoding`.
fn decoded(request: Request) -> Result<Body> {
    let (head, body) = request.into_parts();
    match head.headers.get(header::CONTENT_ENCODING).map(HeaderValue::as_bytes) {
        None | Some(b"identity") => Ok(body),
        // Some clients send the header with every request.
        Some(b"gzip") if body.is_end_stream() => Ok(body),
        Some(b"gzip") => {
            let compressed = StreamReader::new(body.into_data_stream().map_err(io::Error::other));
            let mut decoder = GzipDecoder::new(compressed);
            decoder.multiple_members(true);
            Ok(Body::from_stream(ReaderStream::new(decoder)))
        }
        Some(_) => Err(invalid("[Content-Encoding] supports only [gzip]")),
    }
}

/// Reads a body. One that is too large is still read to its end, up to a limit. Most clients send
/// the whole body before they read, and would otherwise see a broken connection instead of the
/// error.
async fn read(body: Body) -> Result<Vec<u8>> {
    let mut chunks = body.into_data_stream();
    let mut kept = Vec::new();
    let mut size_bytes = 0;
    while size_bytes <= MAX_DISCARDED_BYTES
        && let Some(chunk) = chunks.next().await
    {
        let chunk = chunk
            .map_err(|error| ErrorKind::Invalid.because(format!("the body is broken: {error}")))?;
        size_bytes += chunk.len();
        if size_bytes <= MAX_BODY_BYTES {
            kept.extend_from_slice(&chunk);
        }
        // A compressed body can yield a thousand times its size without waiting for the socket.
        tokio::task::coop::consume_budget().await;
    }
    if size_bytes > MAX_BODY_BYTES {
        let reason = format!("the body is over the limit of {MAX_BODY_BYTES} bytes");
        return Err(ErrorKind::Invalid.because(reason));
    }
    Ok(kept)
}

pub fn missing_right(right: KeyRight) -> Error {
    ErrorKind::Forbidden
        .because(format!("this request needs a key with the right {}", json!(right)))
}

pub fn invalid(reason: impl Into<String>) -> Error {
    ErrorKind::Invalid.because(reason)
}

impl From<Error> for HttpError {
    fn from(error: Error) -> Self {
        HttpError(error)
    }
}

impl HttpError {
    /// The status of the response.
    pub fn status(&self) -> StatusCode {
        StatusCode::from_u16(self.0.kind.status()).unwrap_or(StatusCode::INTERNAL_SERVER_ERROR)
    }

    /// The body of the response.
    pub fn to_json(&self) -> String {
        error_json(self.0.kind.name(), &self.0.reason, self.0.kind.status())
    }
}

impl IntoResponse for HttpError {
    fn into_response(self) -> Response {
        json(self.status(), self.to_json())
    }
}

pub fn error_json(kind: &str, reason: &str, status: u16) -> String {
    json!({"error": error_object(kind, reason), "status": status}).to_string()
}

pub fn error_object(kind: &str, reason: &str) -> serde_json::Value {
    json!({"root_cause": [{"type": kind, "reason": reason}], "type": kind, "reason": reason})
}

pub fn json(status: StatusCode, mut body: String) -> Response {
    // The memory budget counts a response by its length.
    if body.capacity() - body.len() > MAX_SPARE_BYTES {
        body.shrink_to_fit();
    }
    let mut response = Response::new(Body::from(body));
    *response.status_mut() = status;
    let json = const { HeaderValue::from_static("application/json; charset=UTF-8") };
    response.headers_mut().insert(header::CONTENT_TYPE, json);
    response
}
