//! A shard that goes on with the database as its witness may lose what it has acknowledged. So each
//! such change is either reported as relied on, or acknowledged again before it commits.

use std::pin::pin;

use futures::FutureExt;
use snapdex_mvcc::{Serial, ShardId};
use snapdex_protocol::to_node::AppliedSerial;

use crate::fake_cluster::{FakeCluster, INCARNATION};

#[tokio::test]
async fn a_change_that_was_acknowledged_before_an_attestation_is_sent_again_before_it_commits() {
    let mut cluster = FakeCluster::new(1).await;
    let mut transaction = cluster.link.transaction(1);
    cluster.insert(&mut transaction, 1).await.unwrap();
    wait_for_the_link_to_hear_shard_0(&mut cluster).await;

    assert_eq!(void(&cluster, 0), Serial(0));
    assert!(transaction.prepare().now_or_never().is_none());
    // The shard has lost the change.
    let (prepared, applied) = acknowledge_shard_0_until(&mut cluster, transaction.prepare()).await;
    assert!(prepared.is_ok() && applied == Serial(1));
    assert_eq!(void(&cluster, 0), Serial(1));
}

#[tokio::test]
async fn an_acknowledgement_that_is_on_its_way_during_an_attestation_does_not_count() {
    let mut cluster = FakeCluster::new(1).await;
    let mut transaction = cluster.link.transaction(1);
    cluster.insert(&mut transaction, 1).await.unwrap();
    let late = cluster.delivery().await;

    assert_eq!(void(&cluster, 0), Serial(0));
    late.acknowledge();
    let again = cluster.delivery().await;
    assert!(transaction.prepare().now_or_never().is_none());
    drop(again);
    acknowledge_shard_0_until(&mut cluster, transaction.prepare()).await.0.unwrap();
}

#[tokio::test]
async fn a_commit_that_waits_for_one_shard_relies_on_another_that_has_answered() {
    let mut cluster = FakeCluster::new(2).await;
    let mut transaction = cluster.link.transaction(1);
    for key in 0..20 {
        cluster.insert(&mut transaction, key).await.unwrap();
    }
    transaction.preparation().start(drop);
    wait_for_the_link_to_hear_shard_0(&mut cluster).await;

    assert!(void(&cluster, 0) > Serial(0));
    assert_eq!(void(&cluster, 1), Serial(0));
}

/// Voids a shard's acknowledgements, and returns what is relied on.
fn void(cluster: &FakeCluster, number: u16) -> Serial {
    let shard = ShardId { generation: cluster.index.generation(), number };
    let (incarnation, relied_on) = cluster.link.void_acknowledgements(shard).unwrap();
    assert_eq!(incarnation, INCARNATION);
    relied_on
}

async fn wait_for_the_link_to_hear_shard_0(cluster: &mut FakeCluster) {
    let mut heard = cluster.heard.clone();
    acknowledge_shard_0_until(cluster, heard.wait_for(|heard| *heard > Serial(0))).await.0.unwrap();
}

/// Answers as a shard that is empty at first. Returns the outcome of `end`, and what the shard has.
async fn acknowledge_shard_0_until<T>(
    cluster: &mut FakeCluster,
    end: impl Future<Output = T>,
) -> (T, Serial) {
    let mut end = pin!(end);
    let mut serial = Serial(0);
    loop {
        tokio::select! {
            outcome = &mut end => return (outcome, serial),
            delivery = cluster.delivery() => if delivery.shard == 0 {
                if delivery.batch.first.0 <= serial.0 + 1 {
                    serial = serial.max(delivery.last());
                }
                delivery.answer(Ok(AppliedSerial { incarnation: INCARNATION, serial }));
            }
        }
    }
}
