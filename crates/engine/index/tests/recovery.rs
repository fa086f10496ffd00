//! What is on disk: after crashes, damage and failed jobs, and how much of it is rewritten.

#[expect(dead_code, reason = "these tests run each job by hand")]
mod common;

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use snapdex_index::{IndexError, Replica, ReplicaSizeThresholds};
use snapdex_mvcc::{
    Change, ChangeBatch, Command, Commit, FeedEvent, FeedRecord, Incarnation, Position, Serial,
    ShardId, Snapshot, Stamp, Writer,
};
use snapdex_schema::Key;
use tempfile::TempDir;

use crate::common::{SHARD, batch, mapping, marks, open, read, row};

const ROWS: i64 = 100;

/// A replica with a sealed backfill, and the folder that it is in.
fn built() -> (Replica, TempDir) {
    let dir = TempDir::new().unwrap();
    let mut replica = open(dir.path(), Position(0)).unwrap();
    send(&mut replica, (0..ROWS).map(|key| Change::Backfill(row(key, "base"))));
    send(&mut replica, [Change::BackfillComplete(Snapshot::at(Position(0)))]);
    checkpoint(&mut replica);
    (replica, dir)
}

fn send(replica: &mut Replica, changes: impl IntoIterator<Item = Change>) {
    let first = Serial(replica.stream().1.0 + 1);
    let batch =
        ChangeBatch { incarnation: Incarnation(1), first, changes: changes.into_iter().collect() };
    replica.apply(replica.log_index() + 1, Some(batch));
}

/// Commits an update of these keys.
fn update(replica: &mut Replica, keys: impl Iterator<Item = i64>) {
    let after = replica.received();
    let position = Position(after.0 + 1);
    let writer = Writer { incarnation: Incarnation(1), id: position.0 };
    let stamp = Stamp { writer, command: Command(0) };
    let changes =
        |key| [Change::SideRecord(stamp, Key::Int(key)), Change::Version(stamp, row(key, "new"))];
    send(replica, keys.flat_map(changes));

    let commit =
        Commit { writer, rolled_back: Default::default(), marks: marks(Some(replica.stream().1)) };
    let records = vec![Arc::new(FeedRecord { position, event: FeedEvent::Commit(commit) })];
    replica.feed(&batch(after, position, records)).unwrap();
}

fn checkpoint(replica: &mut Replica) {
    let job = replica.start_checkpoint().unwrap();
    replica.finish(job.run()).unwrap();
}

/// How many rows have been updated, as far as the replica has got.
fn updated(replica: &Replica) -> usize {
    let rows = read(&replica.state(), &Snapshot::at(replica.received())).unwrap();
    assert_eq!(rows.len() as i64, ROWS);
    rows.iter().filter(|(_, label)| label == "new").count()
}

fn files(replica: &Replica) -> BTreeSet<PathBuf> {
    replica.checkpoint().files.into_iter().collect()
}

fn folder(replica: &Replica) -> PathBuf {
    replica.checkpoint().files[0].parent().unwrap().to_owned()
}

fn list(folder: &Path) -> BTreeSet<PathBuf> {
    fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).collect()
}

fn is(path: &Path, kind: &str) -> bool {
    path.extension().is_some_and(|extension| extension == kind)
}

fn fetch(peer: &Replica) -> TempDir {
    let fetched = TempDir::new().unwrap();
    for file in files(peer) {
        fs::copy(&file, fetched.path().join(file.file_name().unwrap())).unwrap();
    }
    fetched
}

#[test]
fn a_crash_before_the_manifest_is_renamed_leaves_the_last_checkpoint() {
    // Each file that the job writes is absent, cut short or whole.
    for fates in 0..3_u32.pow(4) {
        let (mut replica, dir) = built();
        update(&mut replica, 0..10);
        let before = files(&replica);
        drop(replica.start_checkpoint().unwrap().run());

        let written = &list(&folder(&replica)) - &before;
        let (manifest, others): (Vec<_>, Vec<_>) =
            written.into_iter().partition(|path| is(path, "manifest"));
        let draft = manifest[0].with_extension("draft");
        fs::rename(&manifest[0], &draft).unwrap();
        for (place, path) in (0..).zip(others.iter().chain([&draft]).rev()) {
            let bytes = fs::read(path).unwrap();
            match fates / 3_u32.pow(place % 4) % 3 {
                0 => fs::remove_file(path).unwrap(),
                1 => fs::write(path, &bytes[..bytes.len() / 2]).unwrap(),
                _ => {}
            }
        }

        let mut replica = open(dir.path(), Position(0)).unwrap();
        assert_eq!((updated(&replica), list(&folder(&replica))), (0, before));
        update(&mut replica, 0..10);
        checkpoint(&mut replica);
    }
}

#[test]
fn a_crash_after_the_manifest_is_renamed_leaves_the_new_checkpoint() {
    let (mut replica, dir) = built();
    update(&mut replica, 0..10);
    drop(replica.start_checkpoint().unwrap().run());

    let replica = open(dir.path(), Position(0)).unwrap();
    assert_eq!((updated(&replica), list(&folder(&replica))), (10, files(&replica)));
}

#[test]
fn damage_to_any_file_is_reported_as_damage() {
    let (mut replica, dir) = built();
    update(&mut replica, 0..10);
    checkpoint(&mut replica);
    assert!(files(&replica).iter().any(|path| is(path, "history")));

    for path in files(&replica) {
        let intact = fs::read(&path).unwrap();
        let mut flipped = intact.clone();
        flipped[intact.len() / 2] ^= 1;
        for damaged in [None, Some(&flipped[..]), Some(&intact[..intact.len() - 1]), Some(&[][..])]
        {
            fs::remove_file(&path).unwrap();
            damaged.inspect(|bytes| fs::write(&path, bytes).unwrap());
            let error = open(dir.path(), Position(0)).err();
            assert!(matches!(error, Some(IndexError::Damaged { .. })), "{path:?}: {error:?}");
            fs::write(&path, &intact).unwrap();
        }
    }
    assert_eq!(updated(&open(dir.path(), Position(0)).unwrap()), 10);
}

#[test]
fn another_format_is_not_mistaken_for_damage() {
    let (replica, dir) = built();
    let manifest = files(&replica).into_iter().find(|path| is(path, "manifest")).unwrap();
    let mut bytes = 99_u32.to_le_bytes().to_vec();
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    fs::write(manifest, bytes).unwrap();
    assert!(matches!(open(dir.path(), Position(0)), Err(IndexError::Format { found: 99, .. })));
}

#[test]
fn a_peers_checkpoint_replaces_a_damaged_one() {
    let ((replica, dir), (mut peer, _peer_dir)) = (built(), built());
    update(&mut peer, 0..10);
    checkpoint(&mut peer);
    files(&replica).iter().for_each(|path| fs::remove_file(path).unwrap());

    let installed = Replica::install(dir.path(), fetch(&peer).path(), SHARD, mapping()).unwrap();
    assert_eq!((updated(&installed), installed.log_index()), (10, peer.log_index()));
    assert_eq!(updated(&open(dir.path(), Position(0)).unwrap()), 10);
}

#[test]
fn a_bad_transfer_is_not_installed() {
    let ((_, dir), (mut peer, _peer_dir)) = (built(), built());
    update(&mut peer, 0..10);
    checkpoint(&mut peer);
    let refused = |fetched: TempDir, shard| {
        let result = Replica::install(dir.path(), fetched.path(), shard, mapping());
        assert!(matches!(result, Err(IndexError::Damaged { .. })));
        assert_eq!(updated(&open(dir.path(), Position(0)).unwrap()), 0);
    };

    refused(fetch(&peer), ShardId { number: 7, ..SHARD });
    for lost in files(&peer) {
        let fetched = fetch(&peer);
        fs::remove_file(fetched.path().join(lost.file_name().unwrap())).unwrap();
        refused(fetched, SHARD);
    }
}

#[test]
fn the_checkpoint_of_a_failed_replica_is_not_installed() {
    let ((_, dir), (mut peer, _peer_dir)) = (built(), built());
    update(&mut peer, ROWS..ROWS + 1);
    assert!(peer.state().failure().is_some());
    checkpoint(&mut peer);

    let result = Replica::install(dir.path(), fetch(&peer).path(), SHARD, mapping());
    assert!(matches!(result, Err(IndexError::Damaged { .. })));
    assert_eq!(updated(&open(dir.path(), Position(0)).unwrap()), 0);
}

#[test]
fn a_failed_checkpoint_can_be_tried_again() {
    let (mut replica, dir) = built();
    update(&mut replica, 0..10);
    let folder = folder(&replica);
    let away = dir.path().join("away");
    fs::rename(&folder, &away).unwrap();
    let job = replica.start_checkpoint().unwrap();
    assert!(matches!(replica.finish(job.run()), Err(IndexError::Io { .. })));
    fs::rename(&away, &folder).unwrap();

    update(&mut replica, 5..20);
    checkpoint(&mut replica);
    assert_eq!(updated(&open(dir.path(), Position(0)).unwrap()), 20);
}

#[test]
fn a_checkpoint_writes_only_what_is_new() {
    let (mut replica, _dir) = built();
    update(&mut replica, 0..10);
    checkpoint(&mut replica);
    assert!(replica.start_checkpoint().is_none());

    let before = files(&replica);
    let after = replica.received();
    let through = Position(50);
    replica.feed(&batch(after, through, Vec::new())).unwrap();
    checkpoint(&mut replica);
    assert_eq!(replica.checkpoint().position, through);
    assert_eq!(files(&replica).difference(&before).count(), 1);
}

#[test]
fn a_long_history_takes_few_files() {
    let (replica, dir) = built();
    let mut replica = replica.with_limits(ReplicaSizeThresholds {
        manifest_docs: 0,
        ..ReplicaSizeThresholds::default()
    });
    let base = files(&replica).into_iter().find(|path| is(path, "segment")).unwrap();
    for key in 0..63 {
        update(&mut replica, key..key + 1);
        checkpoint(&mut replica);
    }
    let of_backfill =
        |path: &&PathBuf| is(path, "history") && path.file_prefix() == base.file_prefix();
    assert_eq!(files(&replica).iter().filter(of_backfill).count(), 6);
    assert_eq!(updated(&open(dir.path(), Position(0)).unwrap()), 63);
}

#[test]
fn a_merges_inputs_go_only_after_the_next_checkpoint() {
    let (mut replica, dir) = built();
    for quarter in 1..4 {
        update(&mut replica, quarter * ROWS / 4..(quarter + 1) * ROWS / 4);
        checkpoint(&mut replica);
    }
    let merge = replica.start_merge().unwrap();
    replica.finish(merge.run()).unwrap();
    assert!(replica.start_merge().is_none());
    assert!(files(&replica).is_subset(&list(&folder(&replica))));

    checkpoint(&mut replica);
    let discard = replica.start_merge().unwrap();
    replica.finish(discard.run()).unwrap();
    assert_eq!(list(&folder(&replica)), files(&replica));
    let stats = open(dir.path(), Position(0)).unwrap().state().stats();
    assert_eq!((stats.segments, stats.history_segments), (2, 1));
}

#[test]
fn a_slow_seal_pushes_back() {
    let (replica, _dir) = built();
    let mut replica = replica.with_limits(ReplicaSizeThresholds {
        tail_bytes: 1 << 18,
        unsealed_bytes: 1 << 19,
        ..ReplicaSizeThresholds::default()
    });
    while !replica.seal_is_due() {
        update(&mut replica, 0..ROWS);
    }
    assert!(!replica.is_backlogged());

    let job = replica.start_checkpoint().unwrap();
    while !replica.is_backlogged() {
        update(&mut replica, 0..ROWS);
    }
    replica.finish(job.run()).unwrap();
    assert!(!replica.is_backlogged());
}

#[test]
fn a_build_seals_its_full_tails_apart_and_merges_them_as_soon_as_it_ends() {
    const TAILS: i64 = 5;
    let dir = TempDir::new().unwrap();
    let limits = ReplicaSizeThresholds { tail_bytes: 1 << 12, ..ReplicaSizeThresholds::default() };
    let mut replica = open(dir.path(), Position(0)).unwrap().with_limits(limits);
    for first in (0..TAILS).map(|tail| tail * 4000) {
        send(&mut replica, (first..first + 4000).map(|key| Change::Backfill(row(key, "base"))));
    }
    checkpoint(&mut replica);
    assert_eq!(replica.state().stats().segments, TAILS as u64);
    assert!(replica.start_merge().is_none() && !replica.seal_is_due());

    send(&mut replica, [Change::BackfillComplete(Snapshot::at(Position(0)))]);
    assert!(replica.seal_is_due());
    checkpoint(&mut replica);
    let job = replica.start_merge().unwrap();
    replica.finish(job.run()).unwrap();
    checkpoint(&mut replica);
    let stats = open(dir.path(), Position(0)).unwrap().state().stats();
    assert_eq!((stats.segments, stats.live_versions), (1, 4000 * TAILS as u64));
}
