//! A link that meets a later history. It may have been restored, but it may also have been deposed,
//! or be a copy.

use std::sync::{Arc, OnceLock};

use snapdex_link::{Link, routes};
use snapdex_mvcc::{FeedCursor, Generation, Incarnation, IncarnationNonce, Position};
use snapdex_protocol::map::{BootId, ClusterMap, NodeInfo, RosterEntry};
use snapdex_protocol::status::{DiskState, NodeReport};
use snapdex_protocol::to_database::{DatabaseError, ReadFeed};
use snapdex_protocol::to_node::{
    ChangeMap, GetNodeReport, IdentifyDatabase, MapAuthority, MapOffer, WatchMap,
};
use snapdex_protocol::{Member, MemberId, Network, Router, bind};
use tokio::sync::watch;

use crate::fake_cluster::{IdleDatabase, cluster_of, definition};

const OURS: Incarnation = Incarnation::new(2, 77);

/// Serves `router` as the only node of a new cluster.
async fn serve(router: Router) -> Network {
    let listener = bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let cluster = cluster_of(vec![Member { name: "a".into(), address }]);
    tokio::spawn(router.serve(listener, &cluster));
    Network::new(&cluster)
}

#[tokio::test]
async fn only_the_incarnation_that_the_nodes_name_is_told_to_go_above_them() {
    let map = Arc::new(ClusterMap {
        version: 1,
        latest: Generation::new(9 << 20 | 1, 5),
        map_voters: vec![MemberId::of("a")],
        ..ClusterMap::default()
    });
    // The nonce of the node's database, and how often the node has been asked for it.
    let database = Arc::new(watch::Sender::new((None, 0)));
    let node = Router::default()
        .request_with(&map, async |map, watch: WatchMap| match watch.is_confirmed {
            false => Some(MapOffer { map, authority: MapAuthority::Leader }),
            true => std::future::pending().await,
        })
        .request_with(&map, async |map, _: ChangeMap| Ok(map))
        .request_with(&database, async |database, IdentifyDatabase| {
            database.send_modify(|(_, asked)| *asked += 1);
            database.borrow().0.map(|random| IncarnationNonce { since: Position(1), random })
        });
    let link = Link::start(OURS, Arc::new(IdleDatabase::default()), serve(node).await, []);

    // The node has no database, and then another one. A second question follows a rejected answer.
    for other in [None, Some(OURS.nonce() + 1)] {
        database.send_replace((other, 0));
        let mut asked = database.subscribe();
        tokio::select! {
            found = link.foreign_history() => panic!("{found:?}, although the database is {other:?}"),
            _ = asked.wait_for(|(_, asked)| *asked >= 3) => {}
        }
    }
    database.send_replace((Some(OURS.nonce()), 0));
    assert_eq!(link.foreign_history().await.later.map(Incarnation::number), Some(9));
}

fn empty_map(bootstrap_id: u32, voters: &[&str]) -> ClusterMap {
    let map_voters = voters.iter().map(|name| MemberId::of(name)).collect();
    ClusterMap { version: 1, bootstrap_id, map_voters, ..ClusterMap::default() }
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
            replicas: Vec::new(),
            unusable_shards: Vec::new(),
            map_group_nonce: None,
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
    let _link = Link::start(OURS, database.clone(), network, indexes);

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
async fn a_deposed_leader_does_not_tell_a_reader_that_it_has_diverged() {
    let network = serve(routes(Router::default(), Arc::new(IdleDatabase::default()))).await;
    let request = ReadFeed { after: FeedCursor::default().at(Position(5)), shards: None };
    let reply = network.call(MemberId::of("a"), &request).await.unwrap();
    assert!(matches!(reply, Err(DatabaseError::NotLeading)), "{reply:?}");
}
