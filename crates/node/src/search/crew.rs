//! The nodes that a search can call on: this one, and what it knows of the others.

use std::time::Duration;

use foldhash::HashMap;
use prometheus_client::metrics::counter::Counter;
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use snapdex_protocol::{MemberId, Message, Network};
use tokio::time::sleep;

use super::outlook::{News, Outlook};
use super::share::Executor;

const NEWS_INTERVAL: Duration = Duration::from_millis(25);
/// A shorter wait is not worth telling of.
const NOTABLE_WAIT: Duration = Duration::from_millis(3);
/// A larger cluster is always asking a node for shares, and hears the news with the replies.
const MOST_TOLD: usize = 4;

/// Says that a node has a queue.
#[derive(Serialize, Deserialize)]
pub struct Busy {
    pub node: MemberId,
    pub news: News,
}

impl Message for Busy {
    const METHOD: u16 = 59;
}

/// What all the searches of one coordinator share.
pub struct Crew {
    pub me: MemberId,
    pub network: Network,
    pub executor: Executor,
    pub outlook: Outlook,
    pub hedges: Counter,
    pub retries: Counter,
    pub rounds: Counter,
    pub shares: Counter,
}

impl Crew {
    /// What is expected of each node that has been heard of lately, and of this one.
    pub fn news(&self) -> HashMap<MemberId, News> {
        let (mut news, own) = (self.outlook.news(), self.executor.cores.news());
        let noted = news.entry(self.me).or_default();
        *noted = News { wait: noted.wait.max(own.wait), ..own };
        news
    }

    /// Tells some other nodes whenever this one has a queue. It never ends.
    pub async fn tell_when_busy(&self) {
        loop {
            sleep(NEWS_INTERVAL).await;
            let busy = Busy { node: self.me, news: self.executor.cores.news() };
            if busy.news.wait >= NOTABLE_WAIT {
                let mut others = self.others();
                others.shuffle(&mut rand::rng());
                let peers = others.into_iter().filter_map(|node| self.network.peer(node));
                peers.take(MOST_TOLD).for_each(|peer| peer.send(&busy));
            }
        }
    }

    /// Whether this node reaches nobody, though there are too many others for that to be chance.
    pub fn is_cut_off(&self) -> bool {
        let (others, cluster) = (self.others(), self.network.cluster());
        let stores = cluster.stores.iter().map(|store| store.id());
        others.len() > 1 && stores.chain(others).all(|member| self.network.is_down(member))
    }

    fn others(&self) -> Vec<MemberId> {
        self.network.nodes().iter().map(|node| node.id()).filter(|&node| node != self.me).collect()
    }
}
