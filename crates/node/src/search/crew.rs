//! The nodes that a search can call on: this one, and what it knows of the others.

use std::time::Duration;

use prometheus_client::metrics::counter::Counter;
use serde::{Deserialize, Serialize};
use snapdex_protocol::{MemberId, Message, Network};
use tokio::time::sleep;

use super::outlook::Outlook;
use super::share::Executor;

const NEWS_INTERVAL: Duration = Duration::from_millis(25);
/// A shorter wait is not worth telling of.
const NOTABLE_WAIT: Duration = Duration::from_millis(3);

/// Says how long a share would wait for one of a node's cores.
#[derive(Serialize, Deserialize)]
pub struct Busy {
    pub node: MemberId,
    pub wait: Duration,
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
    /// How long nodes are expected to keep a share waiting. Some are left out, or listed twice.
    pub fn waits(&self) -> Vec<(MemberId, Duration)> {
        let mut waits = self.outlook.waits();
        waits.push((self.me, self.executor.cores.expected_wait()));
        waits
    }

    /// Tells the other nodes whenever this one has a queue. It never ends.
    pub async fn tell_when_busy(&self) {
        loop {
            sleep(NEWS_INTERVAL).await;
            let news = Busy { node: self.me, wait: self.executor.cores.expected_wait() };
            if news.wait >= NOTABLE_WAIT {
                let peers = self.others().into_iter().filter_map(|node| self.network.peer(node));
                peers.for_each(|peer| peer.send(&news));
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
