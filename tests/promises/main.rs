//! The promises, checked under faults with fixed seeds. Between them they have every kind of fault
//! but `IdleThenCrash`, which is slow. Those with PostgreSQL as the database are in [`postgres`], and
//! those with restores in [`histories`]. Those that change the mapping are in [`rebuilds`], and
//! those with promotions and copies in [`failovers`].
//! `tests/promises/CHECKS.md` says how to run others, and what to do with a failure.

mod failovers;
mod falsified_histories;
mod histories;
mod postgres;
mod rebuilds;

use std::path::Path;

use snapdex_tests::promises::Fault::{self, *};
use snapdex_tests::promises::history::RequestError;
use snapdex_tests::promises::{
    self, FaultSchedule, Promise, RunHistory, RunPlan, RunStatistics, judge, timeline,
};

use falsified_histories::{expect_of, is_fresh, last};

fn check(seed: u64, faults: &[Fault]) -> RunHistory {
    run(RunPlan { seed, schedule: FaultSchedule::Listed(faults.to_vec()), postgres: false })
}

fn run(plan: RunPlan) -> RunHistory {
    let keep = Path::new(env!("CARGO_TARGET_TMPDIR")).join("promises");
    let record = promises::check(&plan, &keep).unwrap_or_else(|error| panic!("{error:#}"));
    println!("{plan}: {}", RunStatistics::of(&record));
    record
}

#[test]
fn a_record_survives_being_kept_and_its_timeline_shows_the_fault_and_a_violation() {
    let mut record = check(6, &[KillLeader]);
    let kept = serde_json::to_vec(&record).unwrap();
    assert!(judge(&serde_json::from_slice(&kept).unwrap()).is_empty());

    // The checker also finds a wrong answer in a record that is not scripted.
    expect_of(&record, Promise::Exact, "lane 2 has", |record| {
        last(record, is_fresh).reply.as_mut().unwrap().lanes.get_mut(&2).unwrap().rows += 1
    });

    last(&mut record, is_fresh).reply = Err(RequestError::Malformed("<html>".into()));
    let picture = timeline("a run", &record, &judge(&record));
    for words in ["KillLeader", "store-1", "<title>down", "Errors: Malformed(\"&lt;html>"] {
        assert!(picture.contains(words), "it lacks {words}");
    }
}

#[test]
fn they_hold_with_a_large_table_and_both_questions() {
    let record = check(10_018, &[KillOne]);
    assert!(record.cache_hits_due > 0);
    assert!(RunStatistics::of(&record).get("ranked answers") > 0);
}

#[test]
fn they_hold_with_reports_many_pins_and_stale_pairing_promises() {
    assert!(check(200_007, &[StalePairingPromise, StalePairingPromise]).reports_due > 0);
}

#[test]
fn they_hold_when_each_process_is_killed_and_then_all() {
    check(1, &[KillEach, KillAll, KillLeader, KillSeveral, KillAll]);
}

#[test]
fn they_hold_through_a_rolling_restart() {
    check(1, &[RollingRestart]);
}

#[test]
fn they_hold_when_disks_come_back_empty_or_old() {
    check(
        3,
        &[
            EmptyDisk,
            OlderDisk,
            EmptyDisk,
            OlderDisk,
            EmptyDisk,
            OlderDisk,
            KillAll,
            FaultDuringCatchUp,
            FaultDuringCatchUp,
        ],
    );
}

#[test]
fn they_hold_when_processes_pause_and_majorities_go() {
    let record =
        check(7, &[PauseLeader, NoShardMajority, PauseOne, NoStoreMajority, NoShardMajority]);
    let tried =
        |from, until| record.transactions.iter().any(|it| (from..until).contains(&it.began));
    assert!(record.outages.iter().any(|it| tried(it.from, it.until)), "nothing tried to commit");
}

#[test]
fn they_hold_when_the_network_is_cut() {
    check(2, &[IsolateLeader, OneWay, Isolate, RandomCuts, OneWay]);
}

#[test]
fn they_hold_with_sixty_shards() {
    check(5, &[KillOne, Storm, Rebuild, EmptyDisk, KillAll]);
}

#[test]
fn they_hold_when_links_are_bad_and_leaders_and_clocks_mislead() {
    check(10_005, &[Delay, DeposedLeader, Loss, MapLeader, ClockJumps, HangUps, DeposedLeader]);
}

#[test]
fn they_hold_when_power_fails_and_members_forget() {
    check(10_009, &[Blackout, StaleDiskElection, PowerCut, StaleDiskElection, OnBadNetwork]);
}

#[test]
fn they_hold_when_disks_are_damaged_full_or_failing() {
    check(10_012, &[DamageDown, BadDisk, DamageRunning, BadDisks, PileUp, LoseShard]);
}

#[test]
fn they_hold_when_nodes_come_and_go() {
    check(10_014, &[Drain, Reshard, Remove, AbandonNode, LoseNodes]);
}

#[test]
fn they_hold_and_commits_resume_while_a_link_is_broken_or_a_leader_is_slow() {
    check(100_003, &[PartialCut, SlowMember, PartialCut, SlowMember, PartialCut]);
}

#[test]
fn they_hold_and_commits_resume_when_two_of_three_members_fail() {
    check(100_011, &[RestartWhileDown, TwoLostDisks, RestartWhileDown, RestartWhileDown]);
}
