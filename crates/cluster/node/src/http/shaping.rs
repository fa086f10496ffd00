//! `?filter_path=` and `?pretty`, which are applied to a response after its handler has made it.

use axum::body::to_bytes;
use axum::http::header::CONTENT_LENGTH;
use axum::response::Response;

use super::request::{HttpError, Shape, json};
use crate::search::Deadline;

/// `?pretty` is ignored if the response would become larger, since it is applied in one step.
const MAX_PRETTY_BYTES: usize = 8 << 20;

/// Gives a response its [`Shape`], if it has one.
pub async fn apply(mut response: Response) -> Response {
    let Some(shape) = response.extensions_mut().remove::<Shape>() else { return response };
    let body = std::mem::take(response.body_mut());
    let bytes = to_bytes(body, usize::MAX).await.expect("the body is in memory");
    let mut text = String::from_utf8(bytes.into()).expect("the body was made from a string");
    // The router has emptied the response to a HEAD.
    if text.is_empty() {
        return response;
    }
    if let Some(paths) = shape.filter_path {
        let deadline = shape.deadline.unwrap_or_else(|| Deadline::after(None));
        text = match Box::pin(paths.apply(text, deadline)).await {
            Ok(text) => text,
            Err(error) => {
                let error = HttpError::from(error);
                *response.status_mut() = error.status();
                error.to_json()
            }
        };
    }
    let text = shape.is_pretty.then(|| indent(&text)).flatten().unwrap_or(text);
    response.headers_mut().remove(CONTENT_LENGTH);
    *response.body_mut() = json(response.status(), text).into_body();
    response
}

/// JSON with a line for each member and item. It is not parsed, so no value can change.
fn indent(json: &str) -> Option<String> {
    let mut pretty = String::new();
    let mut depth = 0;
    let mut is_in_string = false;
    let mut characters = json.chars();
    while let Some(next) = characters.next() {
        if pretty.len() > MAX_PRETTY_BYTES {
            return None;
        }
        if is_in_string {
            pretty.push(next);
            pretty.extend((next == '\\').then(|| characters.next()).flatten());
        } else if !next.is_ascii_whitespace() {
            let follows_opening = pretty.ends_with(['{', '[']);
            let is_closing = matches!(next, '}' | ']');
            depth = depth + usize::from(follows_opening) - usize::from(is_closing);
            if follows_opening != is_closing || pretty.ends_with(',') {
                pretty.extend(["\n"].into_iter().chain(std::iter::repeat_n("  ", depth)));
            }
            pretty.push(next);
            pretty.extend((next == ':').then_some(' '));
        }
        is_in_string ^= next == '"';
    }
    Some(pretty + "\n")
}

#[test]
fn it_indents_as_serde_json_does() {
    let json = r#"{"a": [1.50, {}, [ ], [[null]]], "b\"{,": {"c:": "\\", "é": " [\","}}"#;
    let tree: serde_json::Value = json.parse().unwrap();
    assert_eq!(indent(json).unwrap(), format!("{tree:#}\n"));
    assert_eq!(indent(&["[".repeat(100_000), "]".repeat(100_000)].concat()), None);
}
