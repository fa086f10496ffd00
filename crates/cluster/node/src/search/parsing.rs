//! Binds a search's body to a mapping, on the root.
//!
//! Most bodies take microseconds, and are parsed on the thread that serves requests. Nothing can
//! interrupt that thread, and every client waits for it. So a body that has a pattern, or turns out to
//! be slow, is parsed again as a search thread's job, which has a deadline and a memory budget, gives
//! way to other searches, and stops when its client leaves.

use std::sync::Arc;
use std::time::{Duration, Instant};

use snapdex_protocol::map::IndexRouting;
use snapdex_query::{Body, ParseStep, Request};
use snapdex_schema::{ErrorKind, Result};
use snapdex_search::YieldCheck;
use tokio::time::timeout_at;

use super::scheduler::SearchPriority;
use super::{Coordinator, Deadline};

const MAX_INLINE_TIME: Duration = Duration::from_millis(10);

impl Coordinator {
    pub(super) async fn bind(
        &self,
        body: &Body,
        routing: &Arc<IndexRouting>,
        now_micros: i64,
        deadline: Deadline,
    ) -> Result<Request> {
        let began = Instant::now();
        let too_slow = || ErrorKind::Overloaded.because("parsing needs a search thread");
        let is_quick = |step| match step {
            ParseStep::Clause if began.elapsed() < MAX_INLINE_TIME => Ok(()),
            ParseStep::Clause | ParseStep::Pattern => Err(too_slow()),
        };
        match Request::parse_checked(body, &routing.definition.mapping, now_micros, &is_quick) {
            Err(error) if error == too_slow() => {}
            parsed => return parsed,
        }
        let body = body.clone();
        let routing = routing.clone();
        let priority = SearchPriority { age: deadline.age(), is_writer: false };
        let parsing = Box::pin(self.leaves.local.scheduler.run(priority, move |permit| {
            Request::parse_checked(&body, &routing.definition.mapping, now_micros, &|_| {
                permit.check()
            })
        }));
        let late = |_| deadline.missed("the search could not be parsed");
        timeout_at(deadline.instant(), parsing).await.map_err(late)?
    }
}
