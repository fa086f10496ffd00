//! The link's streams, against nodes that are slow, deposed, forgetful or ahead of it.

mod fake_cluster;
mod histories;
mod witness;

use std::pin::pin;
use std::time::Duration;

use futures::FutureExt;
use snapdex_mvcc::{Change, Command, Incarnation, RolledBackCommands, Serial};
use snapdex_protocol::MemberId;
use snapdex_protocol::to_node::{AppliedSerial, NotLeader};
use snapdex_schema::{Field, FieldType, Key, KeyType, Mapping, PrimaryKey};
use tokio::task::coop::unconstrained;

use self::fake_cluster::{FakeCluster, INCARNATION, NODES, TITLE_BYTES, definition};

/// The node here answers only when the writer can go no further, so no node could be slower.
#[tokio::test]
async fn a_million_rows_pass_in_order_through_a_bounded_queue() {
    const ROWS: i64 = 1_000_000;
    const MOST_ROWS_HELD: i64 = (5 << 20) / TITLE_BYTES as i64;
    let mut cluster = FakeCluster::new(1).await;
    let mut transaction = cluster.link.transaction(1);
    let mut written = 0;
    let mut taken = 0;
    while taken < ROWS {
        while written < ROWS
            && let Some(sent) =
                unconstrained(cluster.insert(&mut transaction, written)).now_or_never()
        {
            sent.unwrap();
            written += 1;
            assert!(written - taken <= MOST_ROWS_HELD, "the link holds {}", written - taken);
        }
        let delivery = cluster.delivery().await;
        // Batches can overtake each other, and come again if this thread was kept waiting for long.
        if delivery.batch.first == Serial(taken as u64 + 1) {
            for change in &delivery.batch.changes {
                assert!(matches!(change, Change::Version(_, row) if row.key == Key::Int(taken)));
                taken += 1;
            }
        }
        delivery
            .answer(Ok(AppliedSerial { incarnation: INCARNATION, serial: Serial(taken as u64) }));
    }
    let commit = transaction.prepare().await.unwrap().unwrap();
    assert!(commit.marks.iter().map(|mark| mark.serial).eq([Serial(ROWS as u64)]));
}

/// A long list of synonyms takes a quarter of a second. Looking this analyser up would panic.
#[tokio::test]
async fn a_link_starts_without_compiling_any_analyser() {
    let mut title = Field::new("title", FieldType::Text);
    title.options.analyzer = Some("undefined".into());
    let mut definition = definition(1);
    definition.mapping = Mapping::plain(PrimaryKey::single("id", KeyType::Int), [title]);
    assert!(!FakeCluster::of(definition).await.index.is_down());
}

/// These nodes never say that they have indexed anything.
#[tokio::test]
async fn a_bulk_commit_waits_for_indexing_only_if_it_has_the_time() {
    const ROWS: i64 = 700;
    let mut cluster = FakeCluster::new(1).await;
    let mut transaction = cluster.link.transaction(1);
    let acknowledging = async |cluster: &mut FakeCluster| {
        loop {
            cluster.delivery().await.acknowledge();
        }
    };
    for key in 0..ROWS {
        cluster.insert(&mut transaction, key).await.unwrap();
    }
    tokio::select! {
        durable = transaction.durable() => durable.unwrap(),
        () = acknowledging(&mut cluster) => {}
    }
    assert!(transaction.is_bulk() && unconstrained(transaction.prepare()).now_or_never().is_none());
    transaction.commit_within(Duration::ZERO);
    assert!(unconstrained(transaction.prepare()).now_or_never().unwrap().unwrap().is_some());
}

#[tokio::test]
async fn a_writer_with_too_many_rolled_back_ranges_can_change_nothing_more() {
    let cluster = FakeCluster::new(1).await;
    let mut transaction = cluster.link.transaction(1);
    for n in 0..=RolledBackCommands::MAX_RANGES as u32 {
        transaction.roll_back(Command(2 * n)..Command(2 * n + 1));
    }
    let error = cluster.insert(&mut transaction, 1).await.unwrap_err();
    assert!(error.reason.contains("separate places"), "{error}");
}

/// Followers are told when a stream falls quiet too, so this one is kept busy.
#[tokio::test]
async fn followers_are_told_at_once_of_changes_that_a_search_waits_for() {
    let mut cluster = FakeCluster::new(1).await;
    let mut transaction = cluster.link.transaction(1);
    for key in 0..200 {
        cluster.insert(&mut transaction, key).await.unwrap();
        transaction.own(Command(1)).unwrap();
        cluster.delivery().await.acknowledge();
    }
    assert!(*cluster.tellings.borrow() > 20 * NODES.len());
}

#[tokio::test]
async fn a_batch_is_repeated_unchanged_until_a_leader_has_it() {
    let mut cluster = FakeCluster::new(1).await;
    let mut early = cluster.link.transaction(1);
    let mut late = cluster.link.transaction(2);
    cluster.insert(&mut early, 1).await.unwrap();
    let first = cluster.delivery().await;
    let batch = first.batch.clone();

    cluster.leader.send_replace("c");
    first.answer(Err(NotLeader { hint: Some(MemberId::of("c")) }));
    let hinted = cluster.delivery().await;
    assert_eq!((hinted.node, &hinted.batch), ("c", &batch));
    cluster.leader.send_replace("a");
    drop(hinted);
    let silent = cluster.delivery().await;
    assert_eq!((silent.node, &silent.batch), ("a", &batch));
    cluster.leader.send_replace("b");
    let leader = cluster.delivery().await;
    assert_eq!((leader.node, &leader.batch), ("b", &batch));
    assert!(early.prepare().now_or_never().is_none());
    leader.acknowledge();
    early.prepare().await.unwrap();

    cluster.insert(&mut late, 2).await.unwrap();
    let next = cluster.delivery().await;
    assert_eq!((next.node, next.batch.first), ("b", Serial(2)));
    assert!(late.prepare().now_or_never().is_none());
}

/// The writer's refusal shows that the leader has been silent for the whole timeout.
#[tokio::test]
async fn a_leader_that_is_late_gets_its_batch_once_and_no_follower_gets_it() {
    let mut cluster = FakeCluster::new(1).await;
    let mut transaction = cluster.link.transaction(1);
    cluster.insert(&mut transaction, 1).await.unwrap();
    let _unanswered = cluster.delivery().await;
    tokio::select! {
        again = cluster.delivery() => panic!("{} was sent {:?}", again.node, again.batch),
        outcome = transaction.prepare() => assert!(outcome.is_err()),
    }
}

#[tokio::test]
async fn a_batch_does_not_wait_for_the_answer_to_the_one_before() {
    let mut cluster = FakeCluster::new(1).await;
    let mut early = cluster.link.transaction(1);
    let mut late = cluster.link.transaction(2);
    cluster.insert(&mut early, 1).await.unwrap();
    let unanswered = cluster.delivery().await;
    cluster.insert(&mut late, 2).await.unwrap();
    let second = cluster.delivery().await;
    assert_eq!((second.node, second.batch.first), (unanswered.node, Serial(2)));
    second.acknowledge();
    late.prepare().await.unwrap();
    early.prepare().await.unwrap();
}

#[tokio::test]
async fn a_stuck_shard_fails_its_own_writers_and_holds_up_no_others() {
    let mut cluster = FakeCluster::new(2).await;
    let mut writers = Vec::new();
    for key in 0..20 {
        writers.push(cluster.link.transaction(key as u64));
        cluster.insert(&mut writers[key], key as i64).await.unwrap();
    }
    tokio::spawn(async move {
        loop {
            let delivery = cluster.delivery().await;
            if delivery.shard == 0 {
                delivery.acknowledge();
            }
        }
    });
    let outcomes = futures::future::join_all(writers.iter().map(|writer| writer.prepare())).await;
    let (prepared, failed): (Vec<_>, Vec<_>) = outcomes.into_iter().partition(Result::is_ok);
    assert!(!prepared.is_empty() && !failed.is_empty());
    for commit in prepared {
        assert!(commit.unwrap().unwrap().marks.iter().all(|mark| mark.shard.number == 0));
    }
    assert!(failed.into_iter().all(|failed| failed.unwrap_err().reason.contains("shard 1")));
}

#[tokio::test]
async fn a_preparation_goes_on_when_every_shard_has_answered_and_never_if_one_fails() {
    for is_fenced in [false, true] {
        let mut cluster = FakeCluster::new(2).await;
        let mut transaction = cluster.link.transaction(1);
        for key in 0..20 {
            cluster.insert(&mut transaction, key).await.unwrap();
        }
        let (sender, mut prepared) = tokio::sync::oneshot::channel();
        transaction.preparation().start(|commit| _ = sender.send(commit));
        let first = cluster.delivery().await;
        let answered = first.shard;
        first.acknowledge();
        let second = loop {
            let delivery = cluster.delivery().await;
            if delivery.shard != answered {
                break delivery;
            }
        };
        assert!(prepared.try_recv().is_err());
        if is_fenced {
            let incarnation = Incarnation(INCARNATION.0 + 1);
            second.answer(Ok(AppliedSerial { incarnation, serial: Serial(0) }));
            assert!(prepared.await.is_err() && transaction.durable().await.is_err());
        } else {
            second.acknowledge();
            assert_eq!(prepared.await.unwrap().unwrap().marks.iter().count(), 2);
        }
    }
}

#[tokio::test]
async fn nothing_commits_on_a_shard_that_has_moved_on_or_forgotten() {
    let later = Incarnation(INCARNATION.0 + 1);
    // This database never marks the index as stale, so commits wait for a lost shard in vain.
    for (incarnation, serial, words) in [(later, 1, "new leader"), (INCARNATION, 0, "durable")] {
        let mut cluster = FakeCluster::new(1).await;
        let mut transaction = cluster.link.transaction(1);
        cluster.insert(&mut transaction, 1).await.unwrap();
        cluster.delivery().await.answer(Ok(AppliedSerial { incarnation, serial: Serial(serial) }));
        assert!(transaction.prepare().await.unwrap_err().reason.contains(words));

        let mut next = cluster.link.transaction(2);
        cluster.insert(&mut next, 2).await.unwrap();
        assert!(next.prepare().await.unwrap_err().reason.contains(words));
    }
}

#[tokio::test]
async fn a_waiting_commit_fails_if_the_link_stops_and_goes_on_if_its_index_is_dropped() {
    for stops in [true, false] {
        let cluster = FakeCluster::new(1).await;
        let mut transaction = cluster.link.transaction(1);
        cluster.insert(&mut transaction, 1).await.unwrap();
        let mut preparing = pin!(transaction.prepare());
        assert!(preparing.as_mut().now_or_never().is_none());
        match stops {
            true => cluster.link.stop(),
            false => cluster.link.drop_generation(cluster.index.generation()),
        }
        assert_eq!(preparing.now_or_never().map(|outcome| outcome.is_err()), Some(stops));
    }
}

#[tokio::test]
async fn an_abort_follows_its_writers_changes_unless_the_commit_was_handed_over() {
    let mut cluster = FakeCluster::new(1).await;
    let mut committer = cluster.link.transaction(1);
    let mut aborter = cluster.link.transaction(2);
    cluster.insert(&mut committer, 1).await.unwrap();
    cluster.insert(&mut aborter, 2).await.unwrap();
    committer.disarm_abort();
    drop(aborter);
    let changes = cluster.delivery().await.batch.changes;
    assert!(matches!(changes[..], [_, _, Change::Abort(writer)] if writer.id == 2));
}
