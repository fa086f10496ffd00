//! A link that meets a later history. It may have been restored, but it may also have been deposed,
//! or be a copy.

use std::sync::{Arc, OnceLock};

use snapdex_link::{Claimant, Link, routes};
use snapdex_mvcc::{FeedCursor, Generation, Position};
use snapdex_protocol::map::{BootId, ClusterMap, NodeInfo, RosterEntry};
use snapdex_protocol::record::Epoch;
use snapdex_protocol::status::{DiskState, NodeReport};
use snapdex_protocol::to_database::{DatabaseError, GetFreshSnapshot, ReadFeed};
use snapdex_protocol::to_node::{ChangeMap, GetNodeReport, MapAuthority, MapOffer, WatchMap};
use snapdex_protocol::{Member, MemberId, Network, Router, bind};
use tokio::sync::watch;

use crate::fake_cluster::{
    EPOCH, INCARNATION, IdleDatabase, cluster_of, definition, follower, holder, record,
};

/// Serves `router` as the only node of a new cluster.
async fn serve(router: Router) -> Network {
    let listener = bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let cluster = cluster_of(vec![Member { name: "a".into(), address }]);
    tokio::spawn(router.serve(listener, &cluster));
    Network::new(&cluster)
}

fn empty_map(bootstrap_id: u32, voters: &[&str]) -> ClusterMap {
    let map_voters = voters.iter().map(|name| MemberId::of(name)).collect();
    ClusterMap { version: 1, bootstrap_id, map_voters, record: record(), ..ClusterMap::default() }
}

fn live_map() -> ClusterMap {
    empty_map(2, &["a", "b"])
}

/// Whether a link gives up an index that no node has, if the map's leader answers with `answer`.
async fn gives_up_index(database: IdleDatabase, answer: ClusterMap) -> bool {
    let live = Arc::new(OnceLock::new());
    let asked = watch::Sender::new(0);
    let node = Router::default()
        .request_with(&live, async |live, watch: WatchMap| match watch.is_confirmed {
            false => {
                live.get().cloned().map(|map| MapOffer { map, authority: MapAuthority::Leader })
            }
            true => std::future::pending().await,
        })
        .request(async |_: GetNodeReport| NodeReport {
            boot: BootId(1),
            map: None,
            map_version: 1,
            disk: DiskState::Healthy,
            copied_bytes: 0,
            change_memory_bytes: 1 << 30,
            memory_bytes: 8 << 30,
            replicas: Vec::new(),
            unusable_shards: Vec::new(),
            map_group_nonce: None,
            awaited_witnesses: Vec::new(),
            http: String::new(),
        })
        .request_with(&Arc::new((Arc::new(answer), asked.clone())), async |state, _: ChangeMap| {
            state.1.send_modify(|asked| *asked += 1);
            Ok(state.0.clone())
        });
    let network = serve(node).await;
    let member = network.nodes().remove(0);
    let roster = [(member.id(), RosterEntry::new(NodeInfo { member, zone: None }))].into();
    live.set(Arc::new(ClusterMap { roster, ..live_map() })).unwrap();
    let database = Arc::new(database);
    let indexes = [(Generation(1), Arc::new(definition(1)))];
    let _link = Link::start(INCARNATION, database.clone(), &holder(network).await, indexes);

    asked.subscribe().wait_for(|asked| *asked >= 3).await.unwrap();
    !database.stale.lock().is_empty()
}

#[tokio::test]
async fn an_index_is_not_given_up_on_the_word_of_an_outnumbered_only_voter() {
    assert!(!gives_up_index(IdleDatabase::confirmed(), empty_map(1, &["b"])).await);
}

#[tokio::test]
async fn a_deposed_leader_does_not_take_a_dropped_index_for_a_lost_one() {
    assert!(!gives_up_index(IdleDatabase::default(), live_map()).await);
}

#[tokio::test]
async fn a_server_that_has_lost_the_epoch_does_not_take_a_dropped_index_for_a_lost_one() {
    let mut answer = live_map();
    answer.record.epoch = Epoch { nonce: EPOCH.nonce + 1, ..EPOCH };
    assert!(!gives_up_index(IdleDatabase::confirmed(), answer).await);
}

/// A node whose map has the test's database as the holder.
async fn node_with_map() -> Network {
    serve(Router::default().request(async |watch: WatchMap| match watch.is_confirmed {
        false => Some(MapOffer { map: Arc::new(live_map()), authority: MapAuthority::Leader }),
        true => std::future::pending().await,
    }))
    .await
}

/// Starts a link for `database`, and serves both as the member `a`.
async fn serve_database(database: IdleDatabase, claimant: &Claimant) -> (Network, Link) {
    let database = Arc::new(database);
    let link = Link::start(INCARNATION, database.clone(), claimant, []);
    database.link.get_or_init(|| link.clone());
    (serve(routes(Router::default(), database, claimant)).await, link)
}

#[tokio::test]
async fn a_deposed_leader_does_not_tell_a_reader_that_it_has_diverged() {
    let claimant = holder(node_with_map().await).await;
    let (network, _) = serve_database(IdleDatabase::default(), &claimant).await;
    let request = ReadFeed { after: FeedCursor::default().at(Position(5)), shards: None };
    let reply = network.call(MemberId::of("a"), &request).await.unwrap();
    assert!(matches!(reply, Err(DatabaseError::NotLeading)), "{reply:?}");
}

#[tokio::test]
async fn only_the_holder_of_the_epoch_supplies_a_snapshot_or_builds_an_index() {
    let claimant = holder(node_with_map().await).await;
    let (network, _) = serve_database(IdleDatabase::confirmed(), &claimant).await;
    let reply = network.call(MemberId::of("a"), &GetFreshSnapshot).await.unwrap();
    assert_eq!(reply.unwrap().0, EPOCH);

    let (claimant, _) = follower(node_with_map().await);
    let (network, link) = serve_database(IdleDatabase::confirmed(), &claimant).await;
    let reply = network.call(MemberId::of("a"), &GetFreshSnapshot).await.unwrap();
    assert!(matches!(reply, Err(DatabaseError::NotLeading)), "{reply:?}");
    let refusal = link.create_generation(definition(1), None).await.err();
    assert!(refusal.is_some() && refusal == link.refusal());
}
