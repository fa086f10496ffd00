//! Answers a request for one [page](HitPage) of `snapdex.hits`.

use std::pin::pin;

use snapdex_mvcc::Snapshot;
use snapdex_query::HitPage;
use snapdex_query::limits::response_too_large;
use snapdex_schema::{ErrorKind, Result};

use super::{Coordinator, Deadline, Response, SearchedIndex};
use crate::executor::offload_if;

/// A longer response takes about a millisecond to read.
const MAX_INLINE_BYTES: usize = 256 << 10;

impl Coordinator {
    /// The response's JSON is the page's reply. A page that the nodes have no room for is made shorter.
    pub async fn search_hit_page(
        &self,
        index: SearchedIndex<'_>,
        mut page: HitPage,
        snapshot: Snapshot,
        deadline: Deadline,
    ) -> Result<Response> {
        let response = loop {
            let body = page.search()?;
            let now = page.now_micros();
            match self.search_at(index, &body, snapshot.clone(), now, deadline).await {
                Err(error)
                    if (error.kind == ErrorKind::Overloaded || error == response_too_large())
                        && page.shrink() => {}
                outcome => break outcome?,
            }
        };
        let is_large = || response.json.len() > MAX_INLINE_BYTES;
        let json = offload_if(is_large, pin!(async { page.reply(&response.json) })).await?;
        Ok(Response { json, ..response })
    }
}
