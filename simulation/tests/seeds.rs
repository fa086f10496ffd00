//! The part of the simulation that runs with every other test.

#![cfg(has_host)]

use std::process::Command;

use parking_lot::Mutex;
use snapdex_planted_bugs::Bug;

/// A planted bug must show within this many.
const SEEDS_PER_BUG: u64 = 200;
/// How a verdict begins if an answer was wrong, and if the cluster never worked again.
const WRONG: &str = "failed: promise";
const STUCK: &str = "failed: recovery";

struct SimulationOutput {
    has_passed: bool,
    event_log: String,
    summary: String,
}

fn simulate(arguments: &[&str]) -> SimulationOutput {
    let output = Command::new(env!("CARGO_BIN_EXE_simulate")).args(arguments).output().unwrap();
    let [event_log, summary] =
        [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    SimulationOutput { has_passed: output.status.success(), event_log, summary }
}

/// Runs a range of seeds. Each core then has a simulation of up to a thousand real threads, so several
/// ranges at once could use up the machine's process ids.
fn sweep(arguments: &[&str]) -> SimulationOutput {
    static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());
    let _turn = ONE_AT_A_TIME.lock();
    simulate(arguments)
}

#[test]
fn the_first_seeds_keep_every_promise() {
    let SimulationOutput { has_passed, event_log, summary } = sweep(&["0..40"]);
    assert!(has_passed, "{event_log}{summary}");
    let searches = ["searches of own writes", "searches at old snapshots"];
    for done in ["commits", "large transactions", "faults"].into_iter().chain(searches) {
        assert!(summary.contains(done), "there were no {done}:\n{summary}");
    }
}

/// The log's engine panics when an fsync fails, even as it is opened or dropped.
#[test]
fn no_process_dies_of_a_failing_disk() {
    let SimulationOutput { has_passed, event_log, .. } =
        sweep(&["0..16", "--faults", "failing-disk,kill"]);
    assert!(has_passed, "{event_log}");
}

#[test]
fn commits_resume_while_a_link_is_broken_or_a_member_is_slow() {
    let faults = "partial-cut,slow-link,slow-disk";
    let SimulationOutput { has_passed, event_log, summary } = sweep(&["0..16", "--faults", faults]);
    assert!(has_passed && summary.contains("lasting faults"), "{event_log}{summary}");
}

#[test]
fn bulk_writes_over_narrow_links_fail_nothing_depose_nobody_and_are_sent_once() {
    let SimulationOutput { has_passed, event_log, summary } =
        sweep(&["0..8", "--faults", "narrow-links"]);
    assert!(has_passed && summary.contains("over narrow links"), "{event_log}{summary}");
}

#[test]
fn commits_resume_when_two_of_three_members_fail() {
    let faults = "restart-while-down,two-lost-disks";
    let SimulationOutput { has_passed, event_log, summary } = sweep(&["0..16", "--faults", faults]);
    assert!(has_passed && summary.contains("lasting faults"), "{event_log}{summary}");
}

#[test]
fn a_restore_loses_only_what_its_backup_lacks() {
    // These seeds hold the most threads, so only half of them run at once.
    let [first, second] = ["0..8", "8..16"]
        .map(|seeds| sweep(&[seeds, "--faults", "restore,kill,blackout,isolation"]));
    for SimulationOutput { has_passed, event_log, summary } in [first, second] {
        assert!(has_passed && summary.contains("restores"), "{event_log}{summary}");
    }
}

/// The map has as many voters as there are nodes, up to five, and the roster changes meanwhile.
#[test]
fn only_the_holder_of_the_epoch_is_followed_with_one_three_or_five_voters() {
    let faults = "adoption,move-store,join,drain,removal,lost-disk,blackout";
    for nodes in ["1", "3", "5"] {
        let SimulationOutput { has_passed, event_log, summary } =
            sweep(&["0..6", "--faults", faults, "--nodes", nodes]);
        assert!(has_passed, "{event_log}{summary}");
        for done in ["adoptions", "sessions of strays", "stores moved", "changes to the roster"] {
            assert!(summary.contains(done), "there were no {done}:\n{summary}");
        }
    }
}

/// An event log ends with a hash of every scheduling decision and every byte that was sent.
#[test]
fn a_seed_replays_exactly() {
    let [first, again, other] = ["1", "1", "2"].map(|seed| simulate(&[seed]).event_log);
    assert!(first.contains("fingerprint") && first == again && first != other, "{first}\n{again}");
    let SimulationOutput { has_passed, event_log, .. } = sweep(&["40..50", "--twice"]);
    assert!(has_passed, "{event_log}");
}

/// Some seed must fail as the bug would make it, fail so again, and pass without the bug. Naming the
/// faults that bring it out only makes the test shorter.
fn assert_caught(bug: Bug, faults: &str, symptoms: &[&str]) {
    if !snapdex_planted_bugs::ARE_BUILT_IN {
        return;
    }
    let planted = |seeds: &str| simulate(&[seeds, "--faults", faults, "--plant", &bug.to_string()]);
    let telling = |seed: String| {
        let event_log = planted(&seed).event_log;
        let why = event_log.lines().last()?.strip_prefix(&format!("seed {seed} "))?;
        symptoms.iter().any(|symptom| why.starts_with(symptom)).then(|| (seed, why.to_string()))
    };
    let caught = (0..SEEDS_PER_BUG).map(|seed| seed.to_string()).find_map(telling);
    let (seed, why) = &caught.expect("no seed caught it");
    println!("{bug}: seed {seed} {why}");
    assert!(planted(seed).event_log.contains(why));
    assert!(
        simulate(&[seed, "--faults", faults]).has_passed,
        "seed {seed} fails without the bug too"
    );
}

/// The changes die with the store's leader, so the shards wait for them for ever.
#[test]
fn acknowledging_before_a_majority_has_synced_is_caught() {
    assert_caught(Bug::AcknowledgedEarly, "bad-network,kill", &[STUCK]);
}

#[test]
fn skipping_fsync_is_caught() {
    assert_caught(Bug::FsyncSkipped, "blackout", &[WRONG, STUCK]);
}

#[test]
fn answering_without_the_proof_is_caught() {
    assert_caught(Bug::ProofSkipped, "isolation", &[WRONG]);
}

#[test]
fn voting_with_an_older_disk_is_caught() {
    assert_caught(Bug::OlderDiskVotes, "lost-disk-and-more", &[WRONG, STUCK]);
}

#[test]
fn trusting_a_log_from_before_a_restore_is_caught() {
    assert_caught(Bug::ForeignLogTrusted, "restore,blackout", &[WRONG, STUCK]);
}

#[test]
fn a_stale_snapshot_from_a_deposed_leader_is_caught() {
    assert_caught(Bug::DeposedLeaderGrants, "isolation", &[WRONG]);
}

#[test]
fn leaving_out_a_failed_shard_is_caught() {
    assert_caught(Bug::FailedShardLeftOut, "isolation", &[WRONG]);
}
