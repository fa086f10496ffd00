//! Taking one search through its rounds.
//!
//! A share that others took over stays with them for the later rounds. If nobody can take it over, the
//! search starts again with a new cover.

use std::future::poll_fn;
use std::ops::ControlFlow::{Break, Continue};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use snapdex_protocol::Network;
use snapdex_schema::Result;
use snapdex_search::{Gather, Partial, Round, Step};
use snapdex_segment::View;
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep};

use super::cover::Share;
use super::crew::Crew;
use super::errands::{Errand, Errands, Post};
use super::expectations::Search;
use super::question::Answered;
use super::share::{CallOff, Order, SearchShare, Setback};

const RETRY_PAUSE: Duration = Duration::from_millis(20);
/// A round that has so many asks, over all its shares, takes milliseconds to send and to add up.
const LARGE_ROUND_ASKS: usize = 10_000;

/// Calls an errand off, unless it is disarmed first.
struct Outstanding<'a>(Option<(&'a Network, &'a Errand)>);

impl Search<'_> {
    /// Goes on until there is an answer or an error. After a setback it stops with neither if its
    /// layout `is_outdated`. It does not watch the time.
    pub async fn run(&self, is_outdated: impl Fn() -> bool) -> Result<Option<Answered>> {
        let shards: Vec<_> = (0..self.layout.shards.len() as u16).collect();
        for attempts in 1.. {
            let cover = self.cover(&shards);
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
            body: self.text(),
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
