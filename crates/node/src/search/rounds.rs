//! One search in progress: its cover, its rounds, and what it expects of each replica.
//!
//! A share that others took over stays with them for the later rounds. If nobody can take it over, the
//! search starts again with a new cover.

use std::future::poll_fn;
use std::ops::ControlFlow::{Break, Continue};
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use foldhash::HashMap;
use futures::future::try_join_all;
use parking_lot::Mutex;
use snapdex_mvcc::{ShardId, Snapshot};
use snapdex_protocol::map::Layout;
use snapdex_protocol::{MemberId, Network};
use snapdex_query::Body;
use snapdex_schema::{Error, Result};
use snapdex_search::{Gather, Partial, Round, Step, query_key};
use snapdex_segment::View;
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep};

use super::cover::{self, Prospects, Share};
use super::crew::Crew;
use super::errands::{Errand, Errands, Post};
use super::outlook::News;
use super::question::{Answered, Question};
use super::share::{CallOff, Order, SearchShare, Setback};

const RETRY_PAUSE: Duration = Duration::from_millis(20);
/// A round that has so many asks, over all its shares, takes milliseconds to send and to add up.
const LARGE_ROUND_ASKS: usize = 10_000;
/// The wait that is expected of a replica that is down or far behind.
pub const UNPROMISING: Duration = Duration::from_secs(60);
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

/// What a search expects of the replicas, at one moment.
struct Expectations<'a> {
    search: &'a Search<'a>,
    news: HashMap<MemberId, News>,
    failed: Vec<(MemberId, u16)>,
    /// Nodes that are not to be asked again.
    asked: &'a [MemberId],
}

/// Calls an errand off, unless it is disarmed first.
struct Outstanding<'a>(Option<(&'a Network, &'a Errand)>);

impl Search<'_> {
    /// Goes on until there is an answer or an error. After a setback it stops with neither if its
    /// layout `is_outdated`. It does not watch the time.
    pub async fn run(&self, is_outdated: impl Fn() -> bool) -> Result<Option<Answered>> {
        let shards: Vec<_> = (0..self.layout.shards.len() as u16).collect();
        for attempts in 1.. {
            let cover = self.expectations(&[]).cover(&shards);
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

    /// A cover of `shards` by others than the `asked`, unless some would keep it waiting this `long`.
    pub fn relief(&self, shards: &[u16], asked: &[MemberId], long: Duration) -> Option<Vec<Share>> {
        let expected = self.expectations(asked);
        let is_prompt = |Share { node, shards }: &Share| {
            shards.iter().all(|&shard| expected.wait(*node, shard) < long.min(DISAPPOINTING))
        };
        Some(expected.cover(shards)).filter(|relief| relief.iter().all(is_prompt))
    }

    fn expectations<'a>(&'a self, asked: &'a [MemberId]) -> Expectations<'a> {
        let (news, failed) = (self.crew.news(), self.notes.failed.lock().clone());
        Expectations { search: self, news, failed, asked }
    }

    async fn attempt(&self, cover: Vec<Share>) -> Result<Answered, Setback> {
        let mut posts: Vec<_> = cover.into_iter().map(Post::new).collect();
        if let [only] = &posts[..] {
            let errands = Errands::indivisible(self, |errand| self.answer(errand));
            let mut answers = errands.run(only.clone(), &[]).await?;
            return Ok(answers.swap_remove(0).1);
        }
        let (mut gather, mut round) = self.gather(posts.len());
        let mut is_first = true;
        loop {
            let is_large = round.asks() * posts.len() > LARGE_ROUND_ASKS;
            let (gather, posts) = (&mut gather, &mut posts);
            let taking = async move {
                let partials = self.ask_all(gather, posts, Arc::new(round), is_first).await?;
                Ok::<_, Setback>(match gather.absorb(partials)? {
                    Step::Again(next) => Continue(next),
                    Step::Done(answer) => Break(self.question.print(&answer)),
                })
            };
            match aside_if(is_large, taking).await? {
                Continue(next) => (round, is_first) = (next, false),
                Break(answered) => return Ok(answered),
            }
        }
    }

    /// One round. Where a share had to be divided, the gatherer is told of its further parts.
    async fn ask_all(
        &self,
        gather: &mut Gather<'_>,
        posts: &mut Vec<Arc<Post>>,
        round: Arc<Round>,
        is_first: bool,
    ) -> Result<Vec<Partial>, Setback> {
        let asked = gather.asked().to_vec();
        self.crew.rounds.inc();
        self.crew.shares.inc_by(asked.len() as u64);
        let ask = |errand| self.ask(errand, round.clone(), is_first);
        let errands = Errands::new(self, asked.len(), ask);
        let running = asked.iter().map(|&at| errands.run(posts[at].clone(), &[]));
        let (mut partials, mut further) = (Vec::new(), Vec::new());
        for (parts, &at) in try_join_all(running).await?.into_iter().zip(&asked) {
            for (number, (post, partial)) in parts.into_iter().enumerate() {
                if number == 0 {
                    posts[at] = post;
                    partials.push(partial);
                } else {
                    gather.add_share();
                    posts.push(post);
                    further.push(partial);
                }
            }
        }
        partials.append(&mut further);
        Ok(partials)
    }

    /// Remembers a setback, which is the search's failure if a shard has no replica left.
    pub fn blame(&self, node: MemberId, setback: Setback) -> Setback {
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
    async fn answer(&self, errand: Arc<Errand>) -> Result<Answered, Setback> {
        if errand.post.share.node == self.crew.me {
            let question = self.question.clone();
            let work = move |_, views: Vec<View>, turn| question.answer(&views, turn);
            let order = self.order(&errand.post, true);
            return self.crew.executor.run(&order, &errand.is_under_way, work).await;
        }
        let (mut gather, mut round) = self.gather(1);
        let mut is_first = true;
        loop {
            let partial = self.ask(errand.clone(), round.into(), is_first).await?;
            match gather.absorb(vec![partial])? {
                Step::Again(next) => (round, is_first) = (next, false),
                Step::Done(answer) => return Ok(self.question.print(&answer)),
            }
        }
    }

    async fn ask(
        &self,
        errand: Arc<Errand>,
        round: Arc<Round>,
        is_first: bool,
    ) -> Result<Partial, Setback> {
        let Crew { me, network, executor, outlook, .. } = self.crew;
        let (node, order) = (errand.post.share.node, self.order(&errand.post, is_first));
        if node == *me {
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
        let mut outstanding = Outstanding(Some((network, &errand)));
        let reply = network.call(node, &share).await;
        outstanding.0 = None;
        let (outcome, news) = reply.map_err(|_| Setback::Behind(share.order.shards))?;
        outlook.note(node, news);
        outcome
    }

    fn gather(&self, shares: usize) -> (Gather<'_>, Round) {
        Gather::new(&self.question.request, self.question.mapping(), shares)
    }

    fn order(&self, post: &Post, is_first_round: bool) -> Order {
        let (generation, snapshot) = (self.layout.generation, self.snapshot.clone());
        let (shards, age) = (post.share.shards.clone(), self.question.deadline.age());
        Order { share: post.id, generation, shards, snapshot, age, is_first_round }
    }
}

impl Expectations<'_> {
    fn cover(&self, shards: &[u16]) -> Vec<Share> {
        let Search { layout, crew, question, .. } = self.search;
        cover::choose(&layout.shards, shards, crew.me, query_key(&question.request.query), self)
    }
}

impl Prospects for Expectations<'_> {
    fn wait(&self, node: MemberId, number: u16) -> Duration {
        let Crew { me, network, executor, .. } = self.search.crew;
        let shard = ShardId { generation: self.search.layout.generation, number };
        let is_promising =
            if node == *me { executor.seems_current(shard) } else { !network.is_down(node) };
        let failures = self.failed.iter().filter(|&&failure| failure == (node, number)).count();
        self.news.get(&node).map_or(Duration::ZERO, |news| news.wait)
            + UNPROMISING * u32::from(!is_promising)
            + DISAPPOINTING * (failures + usize::from(self.asked.contains(&node))) as u32
    }

    fn load(&self, node: MemberId) -> f32 {
        self.news.get(&node).map_or(0.0, |news| news.load)
    }
}

/// Has the runtime give its other tasks, such as reading from peers, to another thread meanwhile.
async fn aside_if<T>(is_slow: bool, work: impl Future<Output = T>) -> T {
    let mut work = pin!(work);
    match is_slow {
        true => poll_fn(|context| block_in_place(|| work.as_mut().poll(context))).await,
        false => work.await,
    }
}

impl Drop for Outstanding<'_> {
    fn drop(&mut self) {
        if let Some((network, errand)) = self.0
            && let Some(peer) = network.peer(errand.post.share.node)
        {
            peer.send(&CallOff(errand.id));
        }
    }
}
