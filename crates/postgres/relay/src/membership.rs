//! A lone store as a member of the cluster: a relay, a standby's worker or a connector.

use std::path::Path;
use std::sync::Arc;

use snapdex_link::{Claimant, Database, Server};
use snapdex_protocol::discovery::NodeDiscovery;
use snapdex_protocol::failure_detector::FailureDetector;
use snapdex_protocol::maintenance::VouchForSurvivors;
use snapdex_protocol::record::{Epoch, Standing};
use snapdex_protocol::{Cluster, ClusterIdentity, Member, Network, Router, essential};
use tokio::net::TcpListener;
use tokio::runtime::Handle;

/// What it needs in order to deal with the nodes.
pub struct Membership {
    /// Its name and address.
    pub me: Member,
    /// Its connections.
    pub network: Network,
    /// Its copy of the map.
    pub discovery: NodeDiscovery,
    /// What gets it the epoch.
    pub claimant: Claimant,
}

impl Membership {
    /// Its files are in `dir`. `kept` is a grant that an earlier process of the same server had.
    pub fn open(
        dir: &Path,
        cluster: &Cluster,
        search_runtime: Handle,
        kept: Option<Epoch>,
    ) -> Membership {
        let me = cluster.stores[0].clone();
        let identity = ClusterIdentity::open(dir, cluster, &me);
        let cluster = &Cluster { identity, ..cluster.clone() };
        let network = Network::with_search_runtime(cluster, search_runtime);
        let discovery = NodeDiscovery::open(dir, network.clone());
        let claimant = Claimant::new(discovery.clone(), me.clone(), kept);
        Membership { me, network, discovery, claimant }
    }

    /// Answers the nodes as `database`, and also the requests in `router`. It never returns.
    pub async fn serve(
        self,
        listener: TcpListener,
        router: Router,
        database: Arc<dyn Database>,
        server: Arc<dyn Server>,
    ) {
        let Membership { me, network, discovery, claimant } = self;
        let router = claimant.routes(discovery.routes(router, None));
        let router = snapdex_link::routes(router, database, &claimant);
        let monitor = FailureDetector::new(me.id(), discovery.clone());
        let router = monitor.routes(router, || true).request(async |VouchForSurvivors| ());
        // A detached server calls nobody, and only the holder's heartbeats are the database's.
        let [mut attached, mut holding] = [claimant.subscribe(), claimant.subscribe()];
        tokio::spawn(essential(claimant.run(server)));
        tokio::spawn(essential(async move {
            _ = attached.wait_for(|&it| it != Standing::Detached).await.is_ok();
            discovery.run(me).await
        }));
        tokio::spawn(essential(async move {
            _ = holding.wait_for(|it| it.epoch().is_some()).await.is_ok();
            monitor.run(()).await
        }));
        router.serve(listener, network.cluster()).await
    }
}
