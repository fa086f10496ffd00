//! Sending a request to the leader of a Raft group, when the leader may have changed.
//!
//! A leader that is paused or partitioned is silent, exactly like a slow one. Giving up on it early
//! would repeat work when it is only slow, and giving up late would waste time after the election.
//! So this is a hedged request: the first call stays open while the other members are asked in
//! turn. They reject the request at once until one of them leads, and the first real answer wins.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, timeout, timeout_at};

use crate::to_node::NotLeader;
use crate::{MemberId, Network, Request};

/// A member that is connected, and has not answered in this time, may be asked again.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);
/// The pause between rejections starts short, since a leadership transfer takes only milliseconds.
const FIRST_RETRY_PAUSE: Duration = Duration::from_millis(1);
const MAX_RETRY_PAUSE: Duration = Duration::from_millis(20);
/// While a call is open, other members are asked this many times per `hedge_after`.
const CALLS_PER_HEDGE_DELAY: u32 = 4;

/// Finds the leader of a group by sending it a request.
pub struct LeaderLookup<'a> {
    /// The group. It must not be empty.
    pub members: &'a [MemberId],
    /// Who is asked first.
    pub guess: MemberId,
    /// How long the guess is given before the others are asked as well.
    pub hedge_after: Duration,
}

impl LeaderLookup<'_> {
    /// Sends `request`, which must be idempotent, until `classify` accepts a reply as the leader's.
    /// There is no timeout. Returns the member that answered, and its answer.
    pub async fn call<R: Request, T>(
        &self,
        network: &Network,
        request: &R,
        classify: impl Fn(R::Reply) -> Result<T, NotLeader>,
    ) -> (MemberId, T) {
        self.ask_in_turn(network, request, classify, false).await
    }

    /// The same, when the guess is late with another request. It is not asked, and the others are at once.
    pub async fn call_others<R: Request, T>(
        &self,
        network: &Network,
        request: &R,
        classify: impl Fn(R::Reply) -> Result<T, NotLeader>,
    ) -> (MemberId, T) {
        self.ask_in_turn(network, request, classify, true).await
    }

    async fn ask_in_turn<R: Request, T>(
        &self,
        network: &Network,
        request: &R,
        classify: impl Fn(R::Reply) -> Result<T, NotLeader>,
        is_guess_late: bool,
    ) -> (MemberId, T) {
        let ask = |member| async move {
            if is_guess_late && member == self.guess {
                return std::future::pending().await;
            }
            let reply = timeout(ATTEMPT_TIMEOUT, network.call(member, request)).await;
            (member, reply.ok().and_then(Result::ok))
        };
        let hedge_after = self.hedge_after + time_to_send(request);
        let mut open = Vec::new();
        let mut calls = FuturesUnordered::new();
        let mut next = Some(self.guess);
        let mut last = self.guess;
        let mut rejections = 0;
        let mut pause = FIRST_RETRY_PAUSE;
        let mut wait = if is_guess_late { Duration::ZERO } else { hedge_after };
        loop {
            if let Some(member) = next {
                calls.push(ask(member));
                open.push(member);
                last = member;
            }
            let mut hint = None;
            let mut until = Instant::now() + std::mem::replace(&mut wait, hedge_after);
            while let Ok(Some((member, reply))) = timeout_at(until, calls.next()).await {
                match reply.map_or(Err(NotLeader::default()), &classify) {
                    Ok(answer) => return (member, answer),
                    Err(rejection) => hint = rejection.hint,
                }
                open.retain(|&other| other != member);
                rejections += 1;
                until = until.min(Instant::now() + hedge_after / CALLS_PER_HEDGE_DELAY);
            }
            if open.is_empty() && rejections > 1 {
                tokio::time::sleep(pause).await;
                pause = (2 * pause).min(MAX_RETRY_PAUSE);
            }
            next = self.choose(hint, last, &open, |member| network.is_down(member));
        }
    }

    /// The next member to ask: the hint, or else the member after `last`. It skips those that are
    /// down if it can.
    fn choose(
        &self,
        hint: Option<MemberId>,
        last: MemberId,
        open: &[MemberId],
        is_down: impl Fn(MemberId) -> bool,
    ) -> Option<MemberId> {
        let after = self.members.iter().position(|&member| member == last).map_or(0, |at| at + 1);
        let following = self.members.iter().cycle().skip(after).take(self.members.len()).copied();
        let free = hint.into_iter().chain(following).filter(|member| !open.contains(member));
        free.min_by_key(|&member| is_down(member))
    }
}

/// The extra time for a large request, at one megabyte per second. Without it, duplicates of the
/// request would overload a network that is already slow.
fn time_to_send(request: &impl Request) -> Duration {
    Duration::from_micros(postcard::experimental::serialized_size(request).unwrap_or(0) as u64)
}
