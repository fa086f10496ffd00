//! Binds a search's body or a key's filter to a mapping, on the root.
//!
//! Most bodies take microseconds, and are parsed on the thread that serves requests. Nothing can
//! interrupt that thread, and every client waits for it. So a body that has a pattern, or turns out to
//! be slow, is parsed again as a search thread's job, which has a deadline and a memory budget, gives
//! way to other searches, and stops when its client leaves.

use std::sync::Arc;
use std::time::{Duration, Instant};

use serde_json::Value;
use snapdex_protocol::map::IndexRouting;
use snapdex_query::{Body, ParseStep, RangedKeywords, Request, key_filter};
use snapdex_schema::{ErrorKind, Mapping, Result, TextOrder};
use snapdex_search::YieldCheck;
use tokio::time::timeout_at;

use super::scheduler::SearchPriority;
use super::{Coordinator, Deadline};

const MAX_INLINE_TIME: Duration = Duration::from_millis(10);

pub type Parser<I, T> = fn(&I, &Mapping, i64, &dyn Fn(ParseStep) -> Result<()>) -> Result<T>;

/// Returns `None` if the input needs a search thread.
pub fn parse_inline<I, T>(
    parser: Parser<I, T>,
    input: &I,
    mapping: &Mapping,
    now_micros: i64,
) -> Option<Result<T>> {
    let began = Instant::now();
    let too_slow = || ErrorKind::Overloaded.because("parsing needs a search thread");
    let is_quick = |step| match step {
        ParseStep::Clause if began.elapsed() < MAX_INLINE_TIME => Ok(()),
        ParseStep::Clause | ParseStep::Pattern => Err(too_slow()),
    };
    match parser(input, mapping, now_micros, &is_quick) {
        Err(error) if error == too_slow() => None,
        parsed => Some(parsed),
    }
}

impl Coordinator {
    pub(super) async fn bind(
        &self,
        body: &Body,
        routing: &Arc<IndexRouting>,
        text_order: &TextOrder,
        now_micros: i64,
        deadline: Deadline,
    ) -> Result<Request> {
        let request =
            self.run_parser(Request::parse_checked, body, routing, now_micros, deadline).await?;
        request.ranged_keywords.expect_bytewise(&routing.definition.mapping, text_order)?;
        Ok(request)
    }

    /// Fails unless a key may have this filter on an index.
    pub async fn check_key_filter(
        &self,
        filter: &Value,
        routing: &Arc<IndexRouting>,
        now_micros: i64,
        deadline: Deadline,
    ) -> Result<RangedKeywords> {
        self.run_parser(key_filter::check, filter, routing, now_micros, deadline).await
    }

    async fn run_parser<I: Clone + Send + Sync + 'static, T: Send + 'static>(
        &self,
        parser: Parser<I, T>,
        input: &I,
        routing: &Arc<IndexRouting>,
        now_micros: i64,
        deadline: Deadline,
    ) -> Result<T> {
        if let Some(parsed) = parse_inline(parser, input, &routing.definition.mapping, now_micros) {
            return parsed;
        }
        let input = input.clone();
        let routing = routing.clone();
        let priority = SearchPriority { age: deadline.age(), is_writer: false };
        let parsing = Box::pin(self.leaves.local.scheduler.run(priority, move |permit| {
            parser(&input, &routing.definition.mapping, now_micros, &|_| permit.check())
        }));
        let late = |_| deadline.missed("the search could not be parsed");
        timeout_at(deadline.instant(), parsing).await.map_err(late)?
    }
}
