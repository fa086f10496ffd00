//! Compresses a response for a client that asks for that.

use async_compression::Level;
use async_compression::tokio::bufread::GzipEncoder;
use axum::body::{Body, HttpBody, to_bytes};
use axum::http::header::{ACCEPT_ENCODING, CONTENT_ENCODING, CONTENT_LENGTH, VARY};
use axum::http::{HeaderMap, HeaderValue};
use axum::response::Response;
use tokio::io::AsyncReadExt;
use tokio::sync::Semaphore;

/// A smaller response fits in one packet as it is.
const MIN_BYTES: u64 = 1024;
/// Other requests get their turn after this much has been written.
const STEP_BYTES: u64 = 16 << 10;

pub fn accepts_gzip(headers: &HeaderMap) -> bool {
    let lists = headers.get_all(ACCEPT_ENCODING).iter().filter_map(|it| it.to_str().ok());
    lists.flat_map(|list| list.split(',')).any(|item| {
        let (coding, weight) = item.split_once(';').unwrap_or((item, ""));
        let is_refused = weight.split_once('=').is_some_and(|it| it.1.trim().parse() == Ok(0.0));
        coding.trim().eq_ignore_ascii_case("gzip") && !is_refused
    })
}

/// The body stays in one piece, so that the memory budget can count it.
///
/// An encoder takes far more memory than a connection's share. So a response that may need several steps
/// waits for one of the `encoders`.
pub async fn gzip(response: Response, encoders: &Semaphore) -> Response {
    if response.body().size_hint().lower() < MIN_BYTES {
        return response;
    }
    let (mut head, body) = response.into_parts();
    let plain = to_bytes(body, usize::MAX).await.expect("the body is in memory");
    let _turn = match plain.len() as u64 >= STEP_BYTES / 2 {
        true => encoders.acquire().await.ok(),
        false => None,
    };
    let mut encoder = GzipEncoder::with_quality(&plain[..], Level::Fastest);
    let mut packed = Vec::new();
    while (&mut encoder).take(STEP_BYTES).read_to_end(&mut packed).await.expect("it reads memory")
        == STEP_BYTES as usize
    {
        tokio::task::yield_now().await;
    }
    packed.shrink_to_fit();
    head.headers.remove(CONTENT_LENGTH);
    head.headers.insert(CONTENT_ENCODING, HeaderValue::from_static("gzip"));
    head.headers.append(VARY, HeaderValue::from_name(ACCEPT_ENCODING));
    Response::from_parts(head, Body::from(packed))
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::join_all;
    use snapdex_protocol::stable_hash;
    use snapdex_runtime::memory::{AllocationMeter, Allocator};

    use super::*;

    #[global_allocator]
    static ALLOCATOR: Allocator = Allocator;

    #[tokio::test]
    async fn responses_that_wait_for_their_turn_hold_no_encoder() {
        const RESPONSES: usize = 200;
        let noise = (0..8000_u32).flat_map(|it| stable_hash(&it.to_le_bytes()).to_le_bytes());
        let plain = bytes::Bytes::from_iter(noise);
        let encoders = Semaphore::new(2);
        let pack = |_| Box::pin(gzip(Response::new(Body::from(plain.clone())), &encoders));
        let mut packing = Vec::from_iter((0..RESPONSES).map(pack));
        let meter = AllocationMeter::start();
        assert!(packing.iter_mut().all(|it| it.now_or_never().is_none()));
        let held_bytes = meter.net_bytes() as usize;
        assert!((1..RESPONSES * (16 << 10)).contains(&held_bytes), "they hold {held_bytes} bytes");
        assert!(join_all(packing).await.iter().all(|it| it.headers()[CONTENT_ENCODING] == "gzip"));
    }
}
