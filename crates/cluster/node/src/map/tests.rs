//! The leader's changes to the map, in a real Raft group of one member.

use snapdex_consensus::{Event, Events, Options, StartMode};
use snapdex_protocol::{Cluster, Member, Membership};
use tokio::sync::oneshot;
use tokio::time::sleep;

use super::*;

const TIMEOUT: Duration = Duration::from_secs(120);

fn only_node() -> (MemberId, Network) {
    let node = Member { name: "a".into(), address: "127.0.0.1:1".into() };
    let me = node.id();
    let network = Network::new(&Cluster {
        name: "shop".into(),
        secret: [7; 32].into(),
        identity: Default::default(),
        nodes: vec![node],
        stores: vec![],
    });
    (me, network)
}

/// Starts the only voter of a map, and waits until it leads.
async fn only_voter(consensus: &Consensus, network: Network, me: MemberId) -> MapGroupMember {
    let (group, events) = consensus.join(group_id(0), &[me], 0, StartMode::Unknown).unwrap();
    let (applier, applied) = watch::channel(AppliedMap { index: 0, map: Arc::default() });
    tokio::spawn(apply(events, applier));
    let member = MapGroupMember {
        cluster: None,
        group,
        network,
        copy: CachedMap::default(),
        applied,
        first: Arc::new(ClusterMap { version: 1, map_voters: vec![me], ..ClusterMap::default() }),
        begun_term: AtomicU64::new(0),
        heard_term: AtomicU64::new(0),
        editing: Mutex::default(),
        adopting: Mutex::default(),
        logged_stamp: Default::default(),
    };
    while member.confirm().await.is_err() {
        sleep(Duration::from_millis(10)).await;
    }
    member
}

async fn apply(mut events: Events, applied: watch::Sender<AppliedMap>) {
    while let Some(Event::Committed(entries)) = events.next().await {
        for entry in entries {
            applied.send_modify(|applied| {
                applied.index = entry.index;
                if let Some(map) = MapEntry::map_in(&entry) {
                    applied.map = map;
                }
            });
        }
    }
}

/// Each round races with the write to the log. If the second change read the map before that had
/// ended, it would make another map of the same version, and undo the first.
#[tokio::test(flavor = "multi_thread")]
async fn a_change_is_made_to_the_map_of_one_that_was_proposed_and_given_up() {
    let dir = tempfile::tempdir().unwrap();
    let (me, network) = only_node();
    let consensus = Consensus::open(&dir.path().join("log"), me, network.clone()).unwrap();
    let rounds = async {
        let member = only_voter(&consensus, network, me).await;
        let count = |map: &mut ClusterMap| map.settings.replace_after_seconds += 1;
        for _ in 0..50 {
            let before = member.confirm().await.unwrap();
            // A change is proposed in the same poll as it is made.
            let (made, is_made) = oneshot::channel();
            let given_up = member.edit(|map| {
                count(map);
                made.send(()).unwrap();
            });
            tokio::select! {
                _ = is_made => {}
                outcome = given_up => assert!(outcome.is_ok()),
            }
            let ((), after) = member.edit(count).await.unwrap();
            assert_eq!(after.version, before.version + 2);
            assert_eq!(
                after.settings.replace_after_seconds,
                before.settings.replace_after_seconds + 2
            );
        }
    };
    timeout(TIMEOUT, rounds).await.unwrap();
}

/// The map goes by the highest index, so it would never take the group's real membership.
#[tokio::test(flavor = "multi_thread")]
async fn a_node_has_its_group_supersede_a_membership_that_only_the_map_knows() {
    let dir = tempfile::tempdir().unwrap();
    let (me, network) = only_node();
    let options = Options { has_witness: true, ..Options::default() };
    let budget = snapdex_runtime::disk_budget::DiskBudget::new(dir.path());
    let consensus =
        Consensus::open_with(dir.path(), me, network.clone(), options, &budget).unwrap();
    let learner = Member { name: "b".into(), address: String::new() }.id();
    let abandoned = Membership { index: 74, term: 1, voters: vec![me], learners: vec![learner] };
    let superseded = async {
        let MapGroupMember { group, first, .. } = only_voter(&consensus, network, me).await;
        let mut map = ClusterMap::clone(&first);
        map.memberships.insert(ReplicaGroup::Map, abandoned.clone());
        let copy = CachedMap::default();
        assert!(copy.offer_hint(map.into()));
        let following = group.clone();
        tokio::spawn(async move {
            raft_group_helpers::follow_target_members(
                &following,
                ReplicaGroup::Map,
                me,
                &copy,
                async |_| true,
            )
            .await
        });
        loop {
            match group.progress().await.membership {
                membership if membership.index > abandoned.index => return membership,
                _ => sleep(Duration::from_millis(10)).await,
            }
        }
    };
    let membership = tokio::time::timeout(TIMEOUT, superseded).await.expect("it is not superseded");
    assert_eq!(Vec::from_iter(membership.members()), [me]);
}
