//! Whole members, with their threads, over real sockets and disks.

mod harness;
mod membership_changes;

use std::fs;
use std::path::Path;

use bytes::Bytes;
use futures::future::join_all;
use harness::{GROUP, Harness, read_checkpoint, until};
use snapdex_consensus::{CheckpointOrigin, Error, Event, Events, GroupId, ProposeError, StartMode};

const SLACK: u64 = 16 << 20;
const OTHER: GroupId = GroupId(8);

/// Bytes that do not compress.
fn noise(length: usize) -> Bytes {
    let mut bytes = vec![0; length];
    rand::fill(&mut bytes[..]);
    bytes.into()
}

fn copy_folder(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        match entry.path().is_dir() {
            true => copy_folder(&entry.path(), &to.join(entry.file_name())),
            false => drop(fs::copy(entry.path(), to.join(entry.file_name())).unwrap()),
        }
    }
}

async fn indexes_up_to(events: &mut Events, last: u64) -> Vec<u64> {
    let mut indexes = Vec::new();
    while indexes.last() != Some(&last) {
        let Some(Event::Committed(entries)) = events.next().await else {
            panic!("expected entries")
        };
        indexes.extend(entries.iter().map(|entry| entry.index));
    }
    indexes
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn groups_of_any_size_keep_their_entries_when_all_restart() {
    for size in [1, 2, 3, 5] {
        let mut harness = Harness::new(size, SLACK);
        let large = noise(8 << 20);
        harness.commit("small").await;
        harness.commit(large.clone()).await;
        for at in 0..size {
            harness.stop(at).await;
        }
        (0..size).for_each(|at| harness.start(at));
        let mut entries = harness.agree().await;
        entries.dedup();
        assert!(entries == ["small".into(), large]);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn proposals_are_logged_in_the_order_of_the_calls() {
    let harness = Harness::new(3, SLACK);
    let group = &harness.process(harness.leader().await).group;
    let term = group.status().borrow().term;
    let data: Vec<Bytes> = (0..5000).map(|n| n.to_string().into()).collect();
    let proposals: Vec<_> =
        data.iter().map(|data| group.propose(data.clone(), Some(term))).collect();
    let acknowledged = join_all(proposals.into_iter().rev()).await.iter().flatten().count();
    let entries = harness.agree().await;
    assert!(acknowledged > 0 && entries.len() >= acknowledged && data.starts_with(&entries));
    let late = group.propose("late".into(), Some(term - 1)).await;
    assert!(matches!(late, Err(ProposeError::NotLeader { .. })));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_without_a_majority_answers_all_who_wait() {
    let mut harness = Harness::new(3, SLACK);
    let leader = harness.leader().await;
    harness.stop((leader + 1) % 3).await;
    harness.stop((leader + 2) % 3).await;
    let group = &harness.process(leader).group;
    let (proposal, confirmation) =
        tokio::join!(group.propose("x".into(), None), group.read_index());
    assert!(proposal.is_err() && confirmation.is_err());
    assert_eq!(group.status().borrow().leader, None);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_that_missed_entries_gets_them_from_the_leaders_disk() {
    let mut harness = Harness::new(3, SLACK);
    harness.agree().await;
    harness.stop(2).await;
    for _ in 0..24 {
        harness.commit(noise(1 << 20)).await;
    }
    harness.start(2);
    assert!(harness.agree().await.len() >= 24);
    assert_eq!(harness.process(2).state.lock().imports, 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_that_the_log_cannot_help_imports_a_checkpoint() {
    let mut harness = Harness::new(3, 0);
    harness.agree().await;
    harness.stop(0).await;
    harness.commit(noise((5 << 20) + 3)).await;
    harness.agree().await;
    harness.compact_logs().await;
    harness.commit("after").await;
    harness.start(0);
    let entries = harness.agree().await;
    assert_eq!(harness.process(0).state.lock().imports, 1);
    for at in 0..3 {
        let transfers = harness.dir(at).join("raft/transfer");
        until("transfers to be tidied", async || fs::read_dir(&transfers).unwrap().count() == 0)
            .await;
        harness.stop(at).await;
    }
    (0..3).for_each(|at| harness.start(at));
    assert!(harness.agree().await == entries);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn logs_at_rest_shrink_to_nothing_but_keep_what_a_member_lacks() {
    let mut harness = Harness::new(3, SLACK);
    let shrunk_to = async |harness: &Harness, at, limit_bytes| {
        let files = || fs::read_dir(harness.dir(at).join("raft/log")).unwrap().flatten();
        let size_bytes = || files().flat_map(|file| file.metadata()).map(|m| m.len()).sum::<u64>();
        until("a log to shrink", async || size_bytes() < limit_bytes).await;
    };
    for _ in 0..12 {
        harness.commit(noise(1 << 20)).await;
    }
    harness.agree().await;
    harness.compact_logs().await;
    harness.stop(2).await;
    harness.commit(noise(1 << 20)).await;
    harness.agree().await;
    for at in 0..2 {
        harness.process(at).group.checkpointed(harness.process(at).state.lock().checkpoint());
        shrunk_to(&harness, at, 6 << 20).await;
    }
    harness.start(2);
    let entries = harness.agree().await;
    assert_eq!(harness.process(2).state.lock().imports, 0);

    harness.compact_logs().await;
    for at in 0..3 {
        shrunk_to(&harness, at, 64 << 10).await;
    }
    for at in 0..3 {
        harness.stop(at).await;
    }
    (0..3).for_each(|at| harness.start(at));
    assert!(harness.agree().await == entries);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_member_in_turn_can_lose_its_folder_its_log_or_its_checkpoint() {
    let mut harness = Harness::new(3, 0);
    for (round, lost) in ["", "raft", "state"].into_iter().enumerate() {
        for at in 0..3 {
            harness.commit(format!("{round} {at}")).await;
            let entries = harness.agree().await;
            harness.compact_logs().await;
            harness.stop(at).await;
            let lost = harness.dir(at).join(lost);
            fs::remove_dir_all(&lost).or_else(|_| fs::remove_file(&lost)).unwrap();
            harness.start(at);
            assert_eq!(harness.agree().await, entries);
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rolled_back_member_waits_for_the_one_that_has_the_entry() {
    let mut harness = Harness::new(3, SLACK);
    harness.agree().await;
    harness.stop(1).await;
    copy_folder(&harness.dir(1), &harness.dir(9));
    harness.start(1);
    harness.agree().await;
    harness.stop(2).await;
    harness.commit("kept").await;
    harness.stop(0).await;
    harness.stop(1).await;
    fs::remove_dir_all(harness.dir(1)).unwrap();
    fs::rename(harness.dir(9), harness.dir(1)).unwrap();
    harness.start(1);
    harness.start(2);
    // A new group on the same two members shows that they have had every chance to elect a leader.
    let join = |at: usize| {
        harness.process(at).consensus.join(OTHER, &harness.members()[1..], 0, StartMode::New)
    };
    let responders = [join(1).unwrap().0, join(2).unwrap().0];
    until("the new group", async || {
        responders.iter().all(|g| g.status().borrow().leader.is_some())
    })
    .await;
    assert!((1..3).all(|at| !harness.process(at).group.status().borrow().voting));
    harness.start(0);
    assert!(harness.agree().await.contains(&"kept".into()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn survivors_go_on_once_an_operator_vouches_for_them() {
    let mut harness = Harness::new(3, SLACK);
    harness.commit("kept").await;
    for at in 0..3 {
        harness.stop(at).await;
    }
    for at in 1..3 {
        harness.start(at);
        harness.process(at).consensus.vouch();
    }
    assert!(harness.agree().await.contains(&"kept".into()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_caller_can_fetch_a_peers_checkpoint() {
    let harness = Harness::new(2, SLACK);
    harness.commit(noise(3 << 20)).await;
    harness.agree().await;
    let group = &harness.process(0).group;
    let peer = harness.members()[1];
    assert!(matches!(group.fetch(peer).await, Err(Error::Fetch { .. })), "it has no file yet");
    let index = harness.process(1).state.lock().checkpoint();
    let fetched = group.fetch(peer).await.unwrap();
    assert_eq!(fetched.origin.index, index);
    assert!(
        read_checkpoint(&fetched.dir.join("state"))
            == read_checkpoint(&harness.dir(1).join("state"))
    );
    let dir = fetched.dir.clone();
    drop(fetched);
    assert!(!dir.exists());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_second_copy_begins_while_the_caller_installs_the_first() {
    let harness = Harness::new(2, SLACK);
    harness.commit(noise(1000)).await;
    harness.agree().await;
    harness.process(1).state.lock().checkpoint();
    let process = harness.process(0);
    let peer = harness.members()[1];
    let first = process.group.fetch(peer).await.unwrap();
    let copied_bytes = process.consensus.copied_bytes();

    let mut second = std::pin::pin!(process.group.fetch(peer));
    let early = tokio::time::timeout(std::time::Duration::from_millis(500), &mut second).await;
    assert!(early.is_err(), "the second copy did not wait");
    assert_eq!(process.consensus.copied_bytes(), copied_bytes);

    drop(first);
    second.await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_slow_caller_holds_nothing_up_and_can_go_back() {
    let harness = Harness::new(1, SLACK);
    let consensus = &harness.process(0).consensus;
    let (group, mut events) = consensus.join(OTHER, &harness.members(), 0, StartMode::New).unwrap();
    until("a leader", async || group.read_index().await.is_ok()).await;
    for _ in 0..30 {
        group.propose("x".into(), None).await.unwrap();
    }
    assert_eq!(indexes_up_to(&mut events, 31).await, Vec::from_iter(1..=31));
    group.propose("x".into(), None).await.unwrap();
    events.restart_after(CheckpointOrigin { index: 10, history: Default::default() });
    assert_eq!(indexes_up_to(&mut events, 32).await, Vec::from_iter(11..=32));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_removed_group_is_gone_for_good() {
    let mut harness = Harness::new(1, SLACK);
    let consensus = harness.process(0).consensus.clone();
    let members = harness.members();
    harness.commit("kept").await;
    for _ in 0..2 {
        let (group, mut events) = consensus.join(OTHER, &members, 0, StartMode::New).unwrap();
        assert!(matches!(
            consensus.join(OTHER, &members, 0, StartMode::New),
            Err(Error::Join { .. })
        ));
        until("a leader", async || group.read_index().await.is_ok()).await;
        assert_eq!(group.propose("x".into(), None).await, Ok(2));
        consensus.remove(OTHER);
        while events.next().await.is_some() {}
        assert!(group.read_index().await.is_err());
    }
    drop(consensus);
    harness.stop(0).await;
    assert_eq!(harness.open(0).unwrap().stored_groups(), [GROUP]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lone_member_whose_log_is_lost_or_in_use_says_so() {
    let mut harness = Harness::new(1, SLACK);
    let index = harness.commit("x").await;
    assert!(matches!(harness.open(0), Err(Error::Log { .. })));
    harness.stop(0).await;
    fs::remove_dir_all(harness.dir(0).join("raft")).unwrap();
    let joined =
        harness.open(0).unwrap().join(GROUP, &harness.members(), index, StartMode::Unknown);
    assert!(matches!(joined, Err(Error::Join { .. })));
}
