//! The shared log against plain lists, through purges, shrinking and restarts.

use std::fs;
use std::path::Path;

use memchr::memmem;
use raft::Storage;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::member::{GroupLog, LogId};

const FIRST_FILE: &str = "0000000000000001.raftlog";

/// A group's log, and a plain list of what it should hold.
struct Model {
    log: GroupLog,
    entries: Vec<Entry>,
}

impl Model {
    fn load(disk: &LogStore, group: GroupId, entries: Vec<Entry>) -> Model {
        let log = GroupLog::new(disk.load(group).unwrap(), disk.log_reader(group));
        let mut read = Vec::new();
        let end = log.last_index().unwrap() + 1;
        while log.first_index().unwrap() + (read.len() as u64) < end {
            read.extend(log.read(log.first_index().unwrap() + read.len() as u64, end, 1000));
        }
        assert_eq!(read, entries);
        assert!(entries.iter().all(|entry| log.term(entry.index) == Ok(entry.term)));
        Model { log, entries }
    }

    /// Appends, overwrites, cuts or resets.
    fn change(&mut self, random: &mut SmallRng) -> LogWrite {
        let base = self.log.base().index;
        let last = self.log.last_index().unwrap();
        let anywhere = random.random_range(base..=last);
        let choice = random.random_range(0..40);
        self.log.hard.term += u64::from(choice < 4 || last == 0);
        let term = self.log.hard.term;
        let mut entries = Vec::new();
        match choice {
            0 => {
                self.log.reset(LogId { term, index: anywhere + 3 });
                self.entries.clear();
            }
            4..8 => {
                self.log.compact(anywhere);
                self.entries.retain(|entry| entry.index > anywhere);
            }
            _ => {
                let after = if choice < 4 { anywhere } else { last };
                let data = bytes::Bytes::from_iter((0..200).map(|_| random.random::<u8>()));
                let entry = |index| Entry { index, term, data: data.clone(), ..Entry::default() };
                entries = (after + 1..after + 4).map(entry).collect();
                self.log.append(&entries);
                self.entries.retain(|entry| entry.index <= after);
                self.entries.extend(entries.clone());
            }
        }
        self.log.hard.commit = self.log.base().index;
        let meta = self.log.take_meta();
        self.log.write(choice == 0, entries, meta)
    }
}

/// Groups with high numbers change rarely, so purges move their entries to other files.
#[test]
fn logs_read_back_the_same_after_purges_and_restarts() {
    read_back(|disk, _| drop(disk.engine.purge_expired_files().unwrap()));
}

#[test]
fn logs_read_back_the_same_after_shrinking_too() {
    read_back(|disk, round| match round % 4 {
        1 => disk.rewrite(),
        _ => drop(disk.engine.purge_expired_files().unwrap()),
    });
}

fn read_back(tidy: fn(&LogStore, usize)) {
    let dir = tempfile::tempdir().unwrap();
    let mut random = SmallRng::seed_from_u64(0);
    let mut expected = vec![Vec::new(); 8];
    for _ in 0..30 {
        // The engine caches a block for each thread, whichever engine it came from.
        let run = || {
            let disk = LogStore::open_sized(dir.path(), 4 << 10).unwrap();
            let load = |(entries, id)| Model::load(&disk, GroupId(id), entries);
            let mut models: Vec<_> = expected.drain(..).zip(0..).map(load).collect();
            for round in 0..10 {
                let change = |_| {
                    let at = (random.random::<u8>() | 0x80).trailing_zeros() as usize;
                    let group = GroupId(at as u64);
                    if random.random_bool(0.02) {
                        let log = GroupLog::new(StoredLog::default(), disk.log_reader(group));
                        models[at] = Model { log, entries: Vec::new() };
                        return (group, LogChange::Remove, ());
                    }
                    (group, LogChange::Write(models[at].change(&mut random)), ())
                };
                disk.write((0..20).map(change).collect(), drop).unwrap();
                tidy(&disk, round);
            }
            expected.extend(models.into_iter().map(|model| model.entries));
        };
        std::thread::scope(|scope| drop(scope.spawn(run)));
    }
    let files =
        fs::read_dir(dir.path()).unwrap().map(|file| file.unwrap().metadata().unwrap().len());
    assert!(files.sum::<u64>() < 2 << 20, "old files were never freed");
}

#[test]
fn shrinking_saves_the_entries_of_a_file_that_was_deleted_while_it_was_open() {
    let dir = tempfile::tempdir().unwrap();
    let group = GroupId(1);
    let disk = LogStore::open(dir.path()).unwrap();
    let mut log = GroupLog::new(StoredLog::default(), disk.log_reader(group));
    let entries: Vec<_> =
        (1..10).map(|index| Entry { index, term: 1, ..Entry::default() }).collect();
    log.append(&entries);
    log.hard.term = 1;
    let meta = log.take_meta();
    let write = log.write(false, entries.clone(), meta);
    disk.write(vec![(group, LogChange::Write(write), ())], drop).unwrap();
    disk.rewrite();

    let (oldest, _) = disk.engine.file_span(raft_engine::internals::LogQueue::Rewrite);
    fs::remove_file(dir.path().join(format!("{oldest:016}.rewrite"))).unwrap();
    disk.rewrite();
    drop((log, disk));
    Model::load(&LogStore::open(dir.path()).unwrap(), group, entries);
}

#[test]
fn entries_that_were_moved_and_then_overwritten_never_come_back() {
    let dir = tempfile::tempdir().unwrap();
    let group = GroupId(1);
    let disk = LogStore::open(dir.path()).unwrap();
    let mut log = GroupLog::new(StoredLog::default(), disk.log_reader(group));
    let mut write = |term, indexes: std::ops::Range<u64>, compact| {
        let entries: Vec<_> =
            indexes.map(|index| Entry { index, term, ..Entry::default() }).collect();
        log.append(&entries);
        log.compact(compact);
        log.hard = StoredHardState { term, commit: compact, ..Default::default() };
        let meta = log.take_meta();
        let write = log.write(false, entries, meta);
        disk.write(vec![(group, LogChange::Write(write), ())], drop).unwrap();
        // As a purge does, which leaves the files of moved entries as they are.
        disk.engine.purge_manager().must_rewrite_append_queue(None, None);
    };
    write(1, 1..10, 0);
    write(2, 3..5, 4);
    drop((log, disk));
    assert_eq!(LogStore::open(dir.path()).unwrap().load(group).unwrap().last, 4);
}

#[test]
fn a_long_log_is_not_copied_and_is_freed_once_it_is_cut() {
    const GARBAGE_BYTES: u64 = 2 << 20;
    const ENTRIES: u64 = 128;
    let dir = tempfile::tempdir().unwrap();
    let disk = LogStore::open_sized(dir.path(), 256 << 10).unwrap();
    let group = GroupId(0);
    let mut log = Model::load(&disk, group, Vec::new()).log;
    let write = |log: &mut GroupLog, entries| {
        let meta = log.take_meta();
        let change = LogChange::Write(log.write(false, entries, meta));
        disk.write(vec![(group, change, ())], drop).unwrap();
    };
    let mut random = SmallRng::seed_from_u64(0);
    let data = bytes::Bytes::from_iter((0..64 << 10).map(|_| random.random::<u8>()));
    for index in 1..=ENTRIES {
        let entries = vec![Entry { index, term: 1, data: data.clone(), ..Entry::default() }];
        log.append(&entries);
        write(&mut log, entries);
    }
    let oldest_file = || disk.engine.file_span(raft_engine::internals::LogQueue::Append).0;
    let oldest_file_before = oldest_file();
    assert!(disk.engine.get_used_size() as u64 > 3 * GARBAGE_BYTES);

    // The engine would move the entries at the tenth attempt, and then free their files.
    (0..20).for_each(|_| disk.purge(GARBAGE_BYTES));
    assert_eq!(oldest_file(), oldest_file_before);

    log.hard.commit = ENTRIES;
    log.compact(ENTRIES - 1);
    write(&mut log, Vec::new());
    disk.purge(GARBAGE_BYTES);
    assert!((disk.engine.get_used_size() as u64) < GARBAGE_BYTES);
}

#[test]
fn crashes_leave_no_files_behind_for_good() {
    let files = |dir: &Path| fs::read_dir(dir).unwrap().map(|file| file.unwrap());
    let mut dir = tempfile::tempdir().unwrap();
    let mut random = SmallRng::seed_from_u64(0);
    let mut entries = Vec::new();
    for _ in 0..20 {
        let run = || {
            let disk = LogStore::open_sized(dir.path(), 4 << 10).unwrap();
            let mut model = Model::load(&disk, GroupId(0), std::mem::take(&mut entries));
            for _ in 0..100 {
                let change = LogChange::Write(model.change(&mut random));
                disk.write(vec![(GroupId(0), change, ())], drop).unwrap();
            }
            disk.engine.purge_expired_files().unwrap();
            // The engine tidies up when it is dropped, which a crash gives it no time to do.
            let crashed = tempfile::tempdir().unwrap();
            for file in files(dir.path()) {
                fs::copy(file.path(), crashed.path().join(file.file_name())).unwrap();
            }
            entries = model.entries;
            crashed
        };
        dir = std::thread::scope(|scope| scope.spawn(run).join().unwrap());
    }
    let kept = files(dir.path()).count();
    assert!(kept < 20, "{kept} files are kept");
}

/// Until an fsync returns, any page may be missing, though later ones have reached the disk.
#[test]
fn a_power_cut_in_a_long_write_leaves_a_log_that_can_be_read() {
    const PAGE_BYTES: usize = 4096;
    let dir = tempfile::tempdir().unwrap();
    let mut random = SmallRng::seed_from_u64(0);
    let disk = LogStore::open(dir.path()).unwrap();
    let data = bytes::Bytes::from_iter((0..BATCH_BYTES).map(|_| random.random::<u8>()));
    let entries = vec![Entry { index: 1, term: 1, data, ..Entry::default() }];
    let change = |id| {
        let mut log = Model::load(&disk, GroupId(id), Vec::new()).log;
        log.append(&entries);
        let meta = log.take_meta();
        (GroupId(id), LogChange::Write(log.write(false, entries.clone(), meta)), GroupId(id))
    };
    let (queue, changes) = std::sync::mpsc::channel();
    queue.send((0..3).map(change).collect()).unwrap();
    drop(queue);

    let image = || fs::read(dir.path().join(FIRST_FILE)).unwrap();
    let mut before = image();
    let mut durable = Vec::new();
    let (syncs, synced) = std::sync::mpsc::channel();
    disk.keep_writing(&changes, |groups| syncs.send((image(), groups)).unwrap());
    for (after, groups) in synced.try_iter() {
        before.resize(after.len(), 0);
        let pages = (0..after.len() / PAGE_BYTES).map(|n| n * PAGE_BYTES..(n + 1) * PAGE_BYTES);
        for page in pages.filter(|page| before[page.clone()] != after[page.clone()]).step_by(63) {
            let compact = tempfile::tempdir().unwrap();
            let mut torn = after.clone();
            torn[page.clone()].copy_from_slice(&before[page]);
            fs::write(compact.path().join(FIRST_FILE), torn).unwrap();
            let restart = || {
                let disk = LogStore::open(compact.path()).unwrap();
                assert!(durable.iter().all(|&kept| disk.groups().any(|group| group == kept)));
                for GroupId(id) in disk.groups() {
                    assert_eq!(
                        disk.engine.get_entry::<EntryIndexAccessor>(id, 1).unwrap(),
                        entries.last().cloned()
                    );
                }
            };
            std::thread::scope(|scope| drop(scope.spawn(restart)));
        }
        before = after;
        durable.extend(groups);
    }
    assert_eq!(durable.len(), 3);
}

/// The engine alone would treat each of these as a torn write, and truncate the file.
#[test]
fn damage_before_the_last_synced_batch_is_refused_and_left_as_it_was_found() {
    let dir = tempfile::tempdir().unwrap();
    let mut random = SmallRng::seed_from_u64(0);
    let disk = LogStore::open(dir.path()).unwrap();
    let mut model = Model::load(&disk, GroupId(0), Vec::new());
    for _ in 0..20 {
        disk.write(vec![(GroupId(0), LogChange::Write(model.change(&mut random)), ())], drop)
            .unwrap();
    }
    disk.record_last_batch(&mut 0).unwrap();
    drop((model, disk));

    let path = dir.path().join(FIRST_FILE);
    let sound = fs::read(&path).unwrap();
    let mut flipped = sound.clone();
    flipped[sound.len() / 2..][..1000].iter_mut().for_each(|byte| *byte ^= 1);
    let in_last_batch = memmem::rfind(&sound, reach::NUMBER_KEY).unwrap();
    for damaged in [&flipped, &sound[..in_last_batch], &sound[..3]] {
        fs::write(&path, damaged).unwrap();
        assert!(matches!(LogStore::open(dir.path()), Err(crate::Error::Damaged { .. })));
        assert_eq!(fs::read(&path).unwrap(), damaged);
    }
    fs::write(&path, sound).unwrap();
    LogStore::open(dir.path()).unwrap();
}

/// Writes batches of one entry each, and returns the bytes of the file that holds them.
fn write_small_batches(dir: &Path, data: &[Vec<u8>]) -> Vec<u8> {
    write_entries(LogStore::open(dir).unwrap(), data);
    fs::read(dir.join(FIRST_FILE)).unwrap()
}

fn write_entries(disk: LogStore, data: &[Vec<u8>]) {
    let mut log = GroupLog::new(StoredLog::default(), disk.log_reader(GroupId(0)));
    for (data, index) in data.iter().zip(1..) {
        let entries = vec![Entry { index, term: 1, data: data.clone().into(), ..Entry::default() }];
        log.append(&entries);
        log.hard.term = 1;
        let meta = log.take_meta();
        let change = LogChange::Write(log.write(false, entries, meta));
        disk.write(vec![(GroupId(0), change, ())], drop).unwrap();
    }
}

/// The file `reach` knows nothing of these batches yet, so only their seals show that they were synced.
#[test]
fn no_flipped_bit_in_the_latest_batches_silently_drops_an_entry() {
    let dir = tempfile::tempdir().unwrap();
    let sound = write_small_batches(dir.path(), &vec![b"an order".to_vec(); 3]);
    let reach = fs::read(dir.path().join("reach")).unwrap();
    for at in 0..sound.len() {
        let copy = tempfile::tempdir().unwrap();
        let mut flipped = sound.clone();
        flipped[at] ^= 1 << (at % 8);
        fs::write(copy.path().join(FIRST_FILE), &flipped).unwrap();
        fs::write(copy.path().join("reach"), &reach).unwrap();
        match LogStore::open(copy.path()) {
            Ok(disk) => assert_eq!(disk.load(GroupId(0)).unwrap().last, 3, "byte {at}"),
            Err(error) => {
                assert!(matches!(error, crate::Error::Damaged { .. }), "byte {at}: {error}");
                assert_eq!(fs::read(copy.path().join(FIRST_FILE)).unwrap(), flipped);
            }
        }
    }
}

/// The engine looks at the alignment only where it finds no batch, as in the zeros after the last.
#[test]
fn a_damaged_alignment_in_a_files_header_is_harmless() {
    let dir = tempfile::tempdir().unwrap();
    let sound = write_small_batches(dir.path(), &vec![b"an order".to_vec(); 3]);
    for at in engine::ALIGNMENT_FIELD {
        let mut flipped = [sound.as_slice(), &[0; 4096]].concat();
        flipped[at as usize] ^= 0x10;
        fs::write(dir.path().join(FIRST_FILE), flipped).unwrap();
        let disk = LogStore::open(dir.path()).unwrap();
        assert_eq!(disk.load(GroupId(0)).unwrap().last, 3, "byte {at}");
    }
}

/// The log has older files, and a newest file of moved entries that exist nowhere else.
#[test]
fn a_flipped_bit_in_any_file_is_harmless_or_is_found_as_damage() {
    let dir = tempfile::tempdir().unwrap();
    let disk = LogStore::open_sized(dir.path(), 256).unwrap();
    let append = |group| {
        let mut log = GroupLog::new(StoredLog::default(), disk.log_reader(group));
        let entries =
            vec![Entry { index: 1, term: 1, data: vec![7; 99].into(), ..Entry::default() }];
        log.append(&entries);
        log.hard.term = 1;
        let meta = log.take_meta();
        let change = LogChange::Write(log.write(false, entries, meta));
        disk.write(vec![(group, change, ())], drop).unwrap();
    };
    (0..2).map(GroupId).for_each(append);
    disk.engine.purge_manager().must_rewrite_append_queue(None, None);
    (2..4).map(GroupId).for_each(append);
    disk.record_last_batch(&mut 0).unwrap();
    drop(disk);

    let read = |file: fs::DirEntry| (file.file_name(), fs::read(file.path()).unwrap());
    let files: Vec<_> = fs::read_dir(dir.path()).unwrap().flatten().map(read).collect();
    for (name, sound) in &files {
        for at in (0..sound.len()).step_by(37) {
            let copy = tempfile::tempdir().unwrap();
            files
                .iter()
                .for_each(|(name, bytes)| fs::write(copy.path().join(name), bytes).unwrap());
            let mut flipped = sound.clone();
            flipped[at] ^= 1;
            fs::write(copy.path().join(name), flipped).unwrap();
            let is_right = match LogStore::open(copy.path()) {
                Ok(disk) => (0..4).all(|group| disk.load(GroupId(group)).unwrap().last == 1),
                Err(error) => matches!(error, crate::Error::Damaged { .. }),
            };
            assert!(is_right, "byte {at} of {name:?}");
        }
    }
}

#[test]
fn a_flaw_at_the_end_of_an_older_file_is_damage_and_not_a_failed_disk() {
    let dir = tempfile::tempdir().unwrap();
    // Every batch fills its file, so the seal that follows the entry is in the next.
    write_entries(LogStore::open_sized(dir.path(), 1).unwrap(), &[b"an order".to_vec()]);
    for file in fs::read_dir(dir.path()).unwrap() {
        let path = file.unwrap().path();
        let mut bytes = fs::read(&path).unwrap();
        if let Some(entry) = memmem::find(&bytes, b"an order") {
            bytes[entry] ^= 1;
            fs::write(path, bytes).unwrap();
        }
    }
    let error = LogStore::open(dir.path()).err().unwrap();
    assert!(matches!(error, crate::Error::Damaged { .. }), "{error}");
}

#[test]
fn a_seal_in_an_entry_does_not_make_a_torn_write_look_like_damage() {
    let other = tempfile::tempdir().unwrap();
    let other_log = write_small_batches(other.path(), &vec![Vec::new(); 9]);
    let dir = tempfile::tempdir().unwrap();
    let whole = write_small_batches(dir.path(), &[Vec::new(), other_log]);
    let in_last_batch = memmem::rfind(&whole, reach::NUMBER_KEY).unwrap();
    fs::write(dir.path().join(FIRST_FILE), &whole[..in_last_batch]).unwrap();
    assert_eq!(LogStore::open(dir.path()).unwrap().load(GroupId(0)).unwrap().last, 1);
}

/// Any later write would lengthen the file again, and the read would find zeros and not its end.
/// Only here can that be ruled out. A panic in the engine would leave the log unfailed.
#[test]
fn an_entry_that_is_cut_from_its_file_fails_the_log() {
    let dir = tempfile::tempdir().unwrap();
    let group = GroupId(1);
    let disk = LogStore::open(dir.path()).unwrap();
    let mut log = GroupLog::new(StoredLog::default(), disk.log_reader(group));
    let entries = vec![Entry { index: 1, term: 1, ..Entry::default() }];
    log.append(&entries);
    let meta = log.take_meta();
    let write = log.write(false, entries, meta);
    disk.write(vec![(group, LogChange::Write(write), ())], drop).unwrap();

    let file = fs::File::options().write(true).open(dir.path().join(FIRST_FILE));
    file.unwrap().set_len(0).unwrap();
    let read = || disk.log_reader(group).read(1, 2, u64::MAX);
    assert!(std::thread::scope(|scope| scope.spawn(read).join()).is_err());
    assert!(disk.failure().is_set());
}
