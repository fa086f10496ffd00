//! One search in progress: its cover, its rounds, and what it does when a node lets it down.
//!
//! A share that is late is hedged only if its node is silent, or is still waiting for a proof. One
//! that is under way is late because it is heavy, and would be no lighter elsewhere. The hedge goes
//! to a node that holds all the same shards, so the other shares' work stands, and whichever of the
//! two loses is called off. If no node holds them all, the search starts again with a new cover.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::time::Duration;

use futures::future::try_join_all;
use parking_lot::Mutex;
use snapdex_mvcc::{ShardId, Snapshot};
use snapdex_protocol::map::Layout;
use snapdex_protocol::{MemberId, Network};
use snapdex_query::Body;
use snapdex_schema::{Error, ErrorKind, Result};
use snapdex_search::{Gather, Partial, Round, Step};
use snapdex_segment::View;
use tokio::time::{Instant, sleep, timeout};

use super::cover::{self, Share};
use super::crew::Crew;
use super::interlude::ShareId;
use super::question::{Answered, Question};
use super::share::{CallOff, ErrandId, IsUnderWay, Order, SearchShare, Setback};

const RETRY_PAUSE: Duration = Duration::from_millis(20);
const MAX_ENQUIRY_INTERVAL: Duration = Duration::from_millis(200);
/// The wait that is expected of a replica that is down or far behind.
const UNPROMISING: Duration = Duration::from_secs(60);
/// The same for each time that it has let this search down, so that they take turns.
const DISAPPOINTING: Duration = Duration::from_secs(3600);

/// One search in progress.
pub struct Search<'a> {
    pub crew: &'a Crew,
    pub layout: &'a Layout,
    pub body: &'a Body,
    pub question: &'a Arc<Question>,
    pub snapshot: Arc<Snapshot>,
    pub notes: Notes,
}

/// What a search gathers as it goes.
#[derive(Default)]
pub struct Notes {
    /// The body, if another node has needed it.
    text: OnceLock<Arc<str>>,
    /// The replicas that have let it down, oldest first, and those of them that are broken.
    failed: Mutex<Vec<(MemberId, u16)>>,
    broken: Mutex<Vec<(MemberId, u16)>>,
}

/// One giving of a share to a node.
struct Errand {
    node: MemberId,
    id: ErrandId,
    given: Instant,
    /// Set only by this node. Others must be asked.
    is_under_way: AtomicBool,
}

/// Calls an errand off, unless it is disarmed first.
struct Outstanding<'a>(Option<(&'a Network, &'a Errand)>);

impl Search<'_> {
    /// Goes on until there is an answer or an error. After a setback it stops with neither if its
    /// layout `is_outdated`. It does not watch the time.
    pub async fn run(&self, is_outdated: impl Fn() -> bool) -> Result<Option<Answered>> {
        for attempts in 1.. {
            let cover = cover::choose(&self.layout.shards, self.crew.me, self.expected_waits());
            match self.attempt(cover).await {
                Ok(answer) => return Ok(Some(answer)),
                Err(Setback::Failed(error)) => return Err(error),
                Err(Setback::Behind(_) | Setback::Broken(..)) if is_outdated() => break,
                Err(_) if attempts > 1 => sleep(RETRY_PAUSE).await,
                Err(_) => {}
            }
        }
        Ok(None)
    }

    /// The error for when the time is up.
    pub fn lateness(&self) -> Error {
        let name = &self.layout.definition.name;
        match self.notes.failed.lock().last() {
            Some((_, shard)) => self.question.deadline.missed(&format!(
                "no replica of shard {shard} of [{name}] proved that it is caught up"
            )),
            None => {
                self.question.deadline.missed(&format!("the search of [{name}] did not finish"))
            }
        }
    }

    /// How long each replica would keep this search waiting, as things stand.
    fn expected_waits(&self) -> impl Fn(MemberId, u16) -> Duration {
        let Crew { me, network, executor, .. } = self.crew;
        let (waits, failed) = (self.crew.waits(), self.notes.failed.lock().clone());
        move |node, number| {
            let shard = ShardId { generation: self.layout.generation, number };
            let is_promising =
                if node == *me { executor.seems_current(shard) } else { !network.is_down(node) };
            let failures = failed.iter().filter(|&&failure| failure == (node, number)).count();
            let noted = waits.iter().filter(|(other, _)| *other == node).map(|(_, wait)| *wait);
            noted.max().unwrap_or_default()
                + UNPROMISING * u32::from(!is_promising)
                + DISAPPOINTING * failures as u32
        }
    }

    async fn attempt(&self, mut cover: Vec<Share>) -> Result<Answered, Setback> {
        if let [Share { node, shards }] = &mut cover[..] {
            let shards = &*shards;
            let answer = |errand: Arc<Errand>| async move { self.answer(&errand, shards).await };
            return self.hedged(node, shards, answer).await;
        }
        let (mut gather, mut round) = self.gather(cover.len());
        let (first_id, mut is_first) = (ShareId::random(), true);
        loop {
            self.crew.rounds.inc();
            self.crew.shares.inc_by(gather.asked().len() as u64);
            let asked = cover.iter_mut().enumerate().filter(|(at, _)| gather.asked().contains(at));
            let asks = asked.map(|(at, Share { node, shards })| {
                let (id, shards, round) = (first_id.after(at), &*shards, &round);
                self.hedged(node, shards, move |errand: Arc<Errand>| async move {
                    self.ask(&errand, self.order(id, shards, is_first), round.clone()).await
                })
            });
            let partials = try_join_all(asks).await?;
            match gather.absorb(partials)? {
                Step::Again(next) => (round, is_first) = (next, false),
                Step::Done(answer) => return Ok(self.question.print(&answer)),
            }
        }
    }

    /// Has `node` carry out a share, or any node that stands in for it, and leaves the one that did.
    async fn hedged<T, F: Future<Output = Result<T, Setback>>>(
        &self,
        node: &mut MemberId,
        shards: &[u16],
        carry_out: impl Fn(Arc<Errand>) -> F,
    ) -> Result<T, Setback> {
        let give = |errand: &Arc<Errand>| {
            let (errand, outcome) = (errand.clone(), carry_out(errand.clone()));
            Box::pin(async move { (errand, outcome.await) })
        };
        let mut latest = Errand::new(*node);
        let (mut asked, mut errands) = (vec![*node], vec![give(&latest)]);
        loop {
            let stand_in = tokio::select! {
                biased;
                (errand, outcome) = first_to_end(&mut errands) => match outcome {
                    Ok(result) => {
                        self.crew.outlook.note_finished(errand.given.elapsed());
                        *node = errand.node;
                        return Ok(result);
                    }
                    Err(setback) => {
                        let setback = self.blame(errand.node, setback);
                        if setback.is_final() {
                            return Err(setback);
                        } else if !errands.is_empty() {
                            continue;
                        }
                        self.replacement(shards, &asked, &setback).ok_or(setback)?
                    }
                },
                () = self.stalls(&latest) => match self.hedge(&latest, shards, &asked)? {
                    Some(stand_in) => stand_in,
                    None => continue,
                },
            };
            asked.push(stand_in);
            latest = Errand::new(stand_in);
            errands.push(give(&latest));
        }
    }

    /// Ends when an errand is late, and its node does not say that it is under way.
    async fn stalls(&self, errand: &Errand) {
        let Crew { me, network, outlook, .. } = self.crew;
        if errand.node == *me && errand.is_under_way.load(Relaxed) {
            return std::future::pending().await;
        }
        let mut interval = outlook.lateness();
        loop {
            sleep(interval).await;
            if errand.node != *me {
                let enquiry = IsUnderWay(errand.id);
                let reply = timeout(interval, network.call(errand.node, &enquiry)).await;
                errand.is_under_way.store(matches!(reply, Ok(Ok(true))), Relaxed);
            }
            if !errand.is_under_way.load(Relaxed) {
                return;
            }
            interval = (2 * interval).min(MAX_ENQUIRY_INTERVAL);
        }
    }

    /// A node to race against one that has stalled, or a setback if only a new cover can help.
    fn hedge(
        &self,
        stalled: &Errand,
        shards: &[u16],
        asked: &[MemberId],
    ) -> Result<Option<MemberId>, Setback> {
        let (waited, holders) = (stalled.given.elapsed(), &self.layout.shards);
        self.crew.outlook.note_wait(stalled.node, 2 * waited);
        let wait = self.expected_waits();
        let stand_in = |shards: &[u16]| {
            cover::stand_in(holders, shards, asked, &wait).filter(|(_, wait)| *wait < waited)
        };
        let whole = stand_in(shards);
        let can_help = whole.is_some() || shards.chunks(1).all(|one| stand_in(one).is_some());
        if !can_help || !self.crew.outlook.buy_hedge() {
            return Ok(None);
        }
        self.crew.hedges.inc();
        let (node, _) =
            whole.ok_or_else(|| self.blame(stalled.node, Setback::Behind(shards.into())))?;
        Ok(Some(node))
    }

    /// A node to take over after a setback, unless a new cover would do better.
    fn replacement(&self, shards: &[u16], asked: &[MemberId], after: &Setback) -> Option<MemberId> {
        if let Setback::Failed(_) = after {
            return None;
        }
        self.crew.retries.inc();
        let best = cover::stand_in(&self.layout.shards, shards, asked, self.expected_waits());
        best.filter(|(_, wait)| *wait < UNPROMISING).map(|(node, _)| node)
    }

    /// Remembers a setback, which is the search's failure if a shard has no replica left.
    fn blame(&self, node: MemberId, setback: Setback) -> Setback {
        let (mut failed, mut broken) = (self.notes.failed.lock(), self.notes.broken.lock());
        match setback {
            Setback::Behind(ref shards) => failed.extend(shards.iter().map(|&shard| (node, shard))),
            Setback::Broken(shard, ref error) => {
                failed.push((node, shard));
                broken.push((node, shard));
                let mut holders = self.layout.shards.get(usize::from(shard)).into_iter().flatten();
                if holders.all(|&holder| broken.contains(&(holder, shard))) {
                    return error.clone().into();
                }
            }
            Setback::Failed(_) => {}
        }
        setback
    }

    /// The whole answer, from a node that holds every shard.
    async fn answer(&self, errand: &Errand, shards: &[u16]) -> Result<Answered, Setback> {
        let id = ShareId::random();
        if errand.node == self.crew.me {
            let question = self.question.clone();
            let work = move |_, views: Vec<View>, turn| question.answer(&views, turn);
            let order = self.order(id, shards, true);
            return self.crew.executor.run(&order, &errand.is_under_way, work).await;
        }
        let (mut gather, mut round) = self.gather(1);
        let mut is_first = true;
        loop {
            let partial = self.ask(errand, self.order(id, shards, is_first), round).await?;
            match gather.absorb(vec![partial])? {
                Step::Again(next) => (round, is_first) = (next, false),
                Step::Done(answer) => return Ok(self.question.print(&answer)),
            }
        }
    }

    async fn ask(&self, errand: &Errand, order: Order, round: Round) -> Result<Partial, Setback> {
        let Crew { me, network, executor, .. } = self.crew;
        if errand.node == *me {
            let question = self.question.clone();
            return executor.reply(&order, &errand.is_under_way, round, || Ok(question)).await;
        }
        let share = SearchShare {
            errand: errand.id,
            order,
            body: self.notes.text.get_or_init(|| self.body.to_text().into()).clone(),
            now_micros: self.question.now_micros,
            round,
            // The coordinator is the one to notice that the time is up.
            timeout: self.question.deadline.instant().duration_since(Instant::now()) + RETRY_PAUSE,
        };
        let mut outstanding = Outstanding(Some((network, errand)));
        let reply = network.call(errand.node, &share).await;
        outstanding.0 = None;
        reply.unwrap_or(Err(Setback::Behind(share.order.shards)))
    }

    fn gather(&self, shares: usize) -> (Gather<'_>, Round) {
        Gather::new(&self.question.request, self.question.mapping(), shares)
    }

    fn order(&self, share: ShareId, shards: &[u16], is_first_round: bool) -> Order {
        let (generation, snapshot) = (self.layout.generation, self.snapshot.clone());
        let age = self.question.deadline.age();
        Order { share, generation, shards: shards.into(), snapshot, age, is_first_round }
    }
}

/// Takes a future that has ended out of a few.
async fn first_to_end<F: Future>(futures: &mut Vec<Pin<Box<F>>>) -> F::Output {
    poll_fn(|context| {
        for at in 0..futures.len() {
            if let Poll::Ready(output) = futures[at].as_mut().poll(context) {
                futures.swap_remove(at);
                return Poll::Ready(output);
            }
        }
        Poll::Pending
    })
    .await
}

impl Setback {
    /// Whether a race is over too. One node's overload is no reason to give up on its rival.
    fn is_final(&self) -> bool {
        matches!(self, Setback::Failed(error) if error.kind != ErrorKind::Overloaded)
    }
}

impl Errand {
    fn new(node: MemberId) -> Arc<Errand> {
        let id = ErrandId(rand::random());
        Arc::new(Errand { node, id, given: Instant::now(), is_under_way: false.into() })
    }
}

impl Drop for Outstanding<'_> {
    fn drop(&mut self) {
        if let Some((network, errand)) = self.0
            && let Some(peer) = network.peer(errand.node)
        {
            peer.send(&CallOff(errand.id));
        }
    }
}
