//! Getting one share done for one round, and what happens when a node lets it down.
//!
//! A share that is late is hedged if its node is silent, or is still waiting for a proof. One that is
//! under way may be late because it is heavy, and would be no lighter elsewhere. The other shares of the
//! round show whether that is so, and it is hedged only if they have left it far behind. While most of
//! them are late too, the trouble is not with one node, and hedges would only add to it.
//!
//! The *relief* is a cover of the same shards by other nodes, so the other shares' work stands. Each
//! part of it may need relief in its turn. Whichever side loses the race is called off.

use std::future::pending;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Either, select, try_join_all};
use parking_lot::Mutex;
use snapdex_protocol::MemberId;
use snapdex_schema::ErrorKind;
use tokio::time::{Instant, sleep, timeout};

use super::cover::Share;
use super::expectations::{Search, UNPROMISING};
use super::interlude::ShareId;
use super::share::{ErrandId, IsUnderWay, Setback};

const MAX_ENQUIRY_INTERVAL: Duration = Duration::from_millis(200);
/// A share is left behind when it has taken so many times as long as the others of its round.
const LEFT_BEHIND: u32 = 4;

/// A share, under the name by which its node keeps its progress.
pub struct Post {
    pub id: ShareId,
    pub share: Share,
}

/// One giving of a share to a node.
pub struct Errand {
    pub post: Arc<Post>,
    pub id: ErrandId,
    given: Instant,
    /// Set only by this node. Others must be asked.
    pub is_under_way: AtomicBool,
}

/// The errands of one round, and the way to carry one out.
pub struct Errands<'a, C> {
    search: &'a Search<'a>,
    carry_out: C,
    /// How many shares the round began with.
    shares: usize,
    /// Whether a share has to stay on one node.
    is_indivisible: bool,
    finished: Mutex<Finished>,
}

/// Sums over the errands that have succeeded.
#[derive(Clone, Copy, Default)]
struct Finished {
    errands: u32,
    shards: u32,
    took: Duration,
}

/// The results that make up one share, with who gave each.
type Outcome<T> = Result<Vec<(Arc<Post>, T)>, Setback>;

impl Post {
    pub fn new(share: Share) -> Arc<Post> {
        Arc::new(Post { id: ShareId::random(), share })
    }
}

impl<'a, T, F, C> Errands<'a, C>
where
    T: Send + 'a,
    F: Future<Output = Result<T, Setback>> + Send,
    C: Fn(Arc<Errand>) -> F + Sync,
{
    /// For a round of so many `shares`, which may be divided.
    pub fn new(search: &'a Search<'a>, shares: usize, carry_out: C) -> Self {
        Errands { search, carry_out, shares, is_indivisible: false, finished: Mutex::default() }
    }

    /// For a share that is the whole search.
    pub fn indivisible(search: &'a Search<'a>, carry_out: C) -> Self {
        Errands { is_indivisible: true, ..Errands::new(search, 1, carry_out) }
    }

    /// Has a share carried out, by its own node or by others than those that have been `asked`.
    pub async fn run(&self, post: Arc<Post>, asked: &[MemberId]) -> Outcome<T> {
        let (id, given) = (ErrandId(rand::random()), Instant::now());
        let errand = Arc::new(Errand { post, id, given, is_under_way: false.into() });
        let mut own = pin!(self.try_once(errand.clone()));
        let asked = || [asked, &[errand.post.share.node]].concat();
        let relief = loop {
            tokio::select! {
                biased;
                outcome = &mut own => return match outcome {
                    Err(setback) => self.replace(&errand, asked(), setback).await,
                    done => done,
                },
                () = self.stalls(&errand) => {
                    if let Some(relief) = self.hedge(&errand, &asked())? {
                        break relief;
                    }
                }
            }
        };
        match select(own, self.relieve(relief, asked())).await {
            Either::Left((Err(setback), rival)) if !setback.is_final() => rival.await,
            Either::Right((Err(setback), own)) if !setback.is_final() => own.await,
            Either::Left((outcome, _)) | Either::Right((outcome, _)) => outcome,
        }
    }

    async fn try_once(&self, errand: Arc<Errand>) -> Outcome<T> {
        let Share { node, shards } = &errand.post.share;
        let result = (self.carry_out)(errand.clone()).await;
        let result = result.map_err(|setback| self.search.blame(*node, setback))?;
        let (took, mut finished) = (errand.given.elapsed(), self.finished.lock());
        finished.errands += 1;
        finished.shards += shards.len() as u32;
        finished.took += took;
        self.search.crew.outlook.note_finished(took);
        Ok(vec![(errand.post.clone(), result)])
    }

    fn relieve(&self, relief: Vec<Share>, asked: Vec<MemberId>) -> BoxFuture<'_, Outcome<T>> {
        let relieving = async move {
            let parts = relief.into_iter().map(|share| self.run(Post::new(share), &asked));
            Ok(try_join_all(parts).await?.into_iter().flatten().collect())
        };
        relieving.boxed()
    }

    /// Has others take over after a setback, unless a new cover would do better.
    async fn replace(&self, failed: &Errand, asked: Vec<MemberId>, after: Setback) -> Outcome<T> {
        if let Setback::Failed(_) = after {
            return Err(after);
        }
        self.search.crew.retries.inc();
        let relief = self.search.relief(&failed.post.share.shards, &asked, UNPROMISING);
        self.relieve(relief.filter(|relief| self.fits(relief)).ok_or(after)?, asked).await
    }

    /// Nodes to race against one that has stalled, or a setback if only a new cover can help.
    fn hedge(&self, stalled: &Errand, asked: &[MemberId]) -> Result<Option<Vec<Share>>, Setback> {
        let (crew, Share { node, shards }) = (self.search.crew, &stalled.post.share);
        let waited = stalled.given.elapsed();
        crew.outlook.note_wait(*node, 2 * waited);
        let relief = self.search.relief(shards, asked, waited);
        let Some(relief) = relief.filter(|_| crew.outlook.buy_hedge()) else { return Ok(None) };
        crew.hedges.inc();
        match self.fits(&relief) {
            true => Ok(Some(relief)),
            false => Err(self.search.blame(*node, Setback::Behind(shards.clone()))),
        }
    }

    fn fits(&self, relief: &[Share]) -> bool {
        !self.is_indivisible || relief.len() == 1
    }

    /// Ends when an errand is later than most, and is either left behind or not said to be under way.
    async fn stalls(&self, errand: &Errand) {
        let (crew, node) = (self.search.crew, errand.post.share.node);
        if node == crew.me && self.shares == 1 && errand.is_under_way.load(Relaxed) {
            return pending().await;
        }
        let mut interval = crew.outlook.lateness();
        loop {
            sleep(interval).await;
            let finished = *self.finished.lock();
            if !finished.are_half_of(self.shares) {
                continue;
            } else if finished.have_left_behind(errand) {
                return;
            } else if node != crew.me {
                let enquiry = IsUnderWay(errand.id);
                let reply = timeout(interval, crew.network.call(node, &enquiry)).await;
                errand.is_under_way.store(matches!(reply, Ok(Ok(true))), Relaxed);
            }
            if !errand.is_under_way.load(Relaxed) {
                return;
            }
            interval = (2 * interval).min(MAX_ENQUIRY_INTERVAL);
        }
    }
}

impl Finished {
    /// Whether they are about half of so many shares. Half of one is none.
    fn are_half_of(self, shares: usize) -> bool {
        self.errands as usize >= shares / 2
    }

    /// Whether they took far less than `errand` has, even allowing for their size.
    fn have_left_behind(self, errand: &Errand) -> bool {
        let shards = errand.post.share.shards.len() as u32;
        let usual = || (self.took / self.errands).max(self.took / self.shards.max(1) * shards);
        self.errands > 0 && errand.given.elapsed() > LEFT_BEHIND * usual()
    }
}

impl Setback {
    /// Whether a race is over too. One node's overload is no reason to give up on its rival.
    fn is_final(&self) -> bool {
        matches!(self, Setback::Failed(error) if error.kind != ErrorKind::Overloaded)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_share_is_left_behind_only_by_most_others_and_by_far() {
        let post = Post::new(Share { node: MemberId(1), shards: vec![0, 1, 2, 3] });
        let errand =
            Errand { post, id: ErrandId(1), given: Instant::now(), is_under_way: true.into() };
        sleep(Duration::from_millis(100)).await;
        let is_left = |errands: u32, shards_each: u32, millis_each| {
            let took = errands * Duration::from_millis(millis_each);
            let finished = Finished { errands, shards: errands * shards_each, took };
            finished.are_half_of(14) && finished.have_left_behind(&errand)
        };
        assert!(is_left(7, 4, 20));
        assert!(!is_left(0, 4, 20) && !is_left(6, 4, 20));
        assert!(!is_left(13, 4, 30) && !is_left(13, 1, 20) && !is_left(13, 8, 30));
    }
}
