//! Finding a leader, over real sockets.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use snapdex_protocol::to_node::NotLeader;
use snapdex_protocol::{Cluster, LeaderLookup, Member, MemberId, Network, Router, bind, requests};
use tokio::sync::Notify;

#[derive(Serialize, Deserialize)]
struct TestRequest;

requests! {
    TestRequest = 1 => Result<(), NotLeader>;
}

/// Asks the first member first, and returns the place of the one that answers.
async fn lookup(routers: [Router; 2]) -> usize {
    let listeners = [bind("127.0.0.1:0").await.unwrap(), bind("127.0.0.1:0").await.unwrap()];
    let member = |at: usize| {
        let address = listeners[at].local_addr().unwrap().to_string();
        Member { name: format!("node-{at}"), address }
    };
    let cluster = Cluster {
        name: "shop".into(),
        secret: [7; 32].into(),
        identity: Default::default(),
        nodes: vec![member(0), member(1)],
        stores: vec![],
    };
    for (router, listener) in routers.into_iter().zip(listeners) {
        tokio::spawn(router.serve(listener, &cluster));
    }
    let members: Vec<MemberId> = cluster.nodes.iter().map(Member::id).collect();
    let lookup = LeaderLookup {
        members: &members,
        guess: members[0],
        hedge_after: Duration::from_millis(10),
    };
    let (leader, ()) = lookup.call(&Network::new(&cluster), &TestRequest, |reply| reply).await;
    members.iter().position(|&member| member == leader).unwrap()
}

#[tokio::test]
async fn a_successor_is_found_while_the_old_leader_is_silent() {
    let silent = Router::default().request(|TestRequest| std::future::pending());
    let asked = Arc::new(AtomicU32::new(0));
    let elected_late = Router::default().request_with(&asked, async |asked, TestRequest| {
        if asked.fetch_add(1, Relaxed) < 3 { Err(NotLeader::default()) } else { Ok(()) }
    });
    assert_eq!(lookup([silent, elected_late]).await, 1);
}

#[tokio::test]
async fn a_slow_leader_is_asked_only_once() {
    let shared = Arc::new((AtomicU32::new(0), Notify::new()));
    let slow = Router::default().request_with(&shared, async |shared, TestRequest| {
        shared.0.fetch_add(1, Relaxed);
        for _ in 0..3 {
            shared.1.notified().await;
        }
        Ok(())
    });
    let follower = Router::default().request_with(&shared, async |shared, TestRequest| {
        shared.1.notify_one();
        Err(NotLeader { hint: Some(MemberId::of("node-0")) })
    });
    assert_eq!(lookup([slow, follower]).await, 0);
    assert_eq!(shared.0.load(Relaxed), 1);
}
