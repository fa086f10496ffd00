//! Changes of membership, and the copying that they need.

use std::fs;

use snapdex_consensus::StartMode;
use snapdex_protocol::Membership;

use crate::harness::{GROUP, Harness, until};
use crate::noise;

fn set_target_members(harness: &Harness, target: &[usize]) {
    let target: Vec<_> = target.iter().map(|&at| harness.members()[at]).collect();
    harness
        .processes
        .iter()
        .flatten()
        .for_each(|process| process.group.set_target_members(&target));
}

/// Waits until all in `target` know that they, and nobody else, are the voters.
async fn move_to(harness: &Harness, target: &[usize]) -> Membership {
    set_target_members(harness, target);
    let mut membership = Membership::default();
    for &at in target {
        until("the move", async || {
            membership = harness.process(at).group.report().await.membership;
            membership.members().count() == target.len()
                && target.iter().all(|&at| membership.voters.contains(&harness.members()[at]))
        })
        .await;
    }
    membership
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_group_replaces_a_dead_member_moves_on_and_takes_a_deleted_one_back() {
    let mut harness = Harness::with_spares(3, 2, 0);
    harness.commit("kept").await;
    let entries = harness.agree().await;
    harness.compact_logs().await;
    harness.stop(2).await;
    let initial_members = harness.process(0).group.progress().await.membership;
    (3..5).for_each(|at| harness.start_as(at, StartMode::Joining(initial_members.clone())));
    move_to(&harness, &[0, 1, 3]).await;
    let membership = move_to(&harness, &[3, 4, 1]).await;
    harness.process(0).consensus.remove(GROUP);
    harness.stop(0).await;
    fs::remove_file(harness.dir(0).join("state")).unwrap();
    assert_eq!(harness.agree().await, entries);
    harness.compact_logs().await;

    // Their logs alone tell them that the initial members are not to be waited for.
    for at in [1, 3, 4] {
        harness.stop(at).await;
    }
    [1, 3, 4].into_iter().for_each(|at| harness.start(at));
    assert_eq!(harness.agree().await, entries);

    harness.start_as(0, StartMode::Joining(membership));
    move_to(&harness, &[0, 1, 3, 4]).await;
    assert_eq!(harness.agree().await, entries);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_throttled_copy_holds_up_no_commit_and_survives_a_crash_at_either_end() {
    let mut harness = Harness::with_spares(3, 1, 0);
    for _ in 0..8 {
        harness.commit(noise(1 << 20)).await;
    }
    harness.agree().await;
    harness.compact_logs().await;
    let transfers = harness.dir(3).join("raft/transfer");
    let copies = || fs::read_dir(&transfers).unwrap().flatten().map(|copy| copy.path());
    let is_midway = async || {
        copies().any(|copy| fs::metadata(copy.join("state")).is_ok_and(|file| file.len() > 0))
    };
    harness.options.copy_bytes_per_second = 1;
    harness.start(3);
    set_target_members(&harness, &[0, 1, 2, 3]);
    until("the copy to begin", is_midway).await;
    harness.commit("meanwhile").await;

    harness.stop(3).await;
    harness.start(3);
    until("the copy to begin again", is_midway).await;
    let leader = harness.leader().await;
    let abandoned = copies().next().unwrap();
    harness.stop(leader).await;
    until("the copy to fail", async || !abandoned.exists()).await;
    harness.start(leader);
    assert_eq!(harness.process(3).state.lock().imports, 0);

    harness.process(3).consensus.limit_copying(0);
    move_to(&harness, &[0, 1, 2, 3]).await;
    assert!(harness.agree().await.contains(&"meanwhile".into()));
    assert_eq!(harness.process(3).state.lock().imports, 1);
    assert!(harness.process(3).consensus.copied_bytes() > 0);
}
