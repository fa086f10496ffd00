//! A disk that returns wrong bytes, with no error, causes no wrong answer and stops no process.
//!
//! In each round, a random page of every file of one node is wrong during some searches, a commit and
//! a cleanup. Each such page is a trial. Most are then right again, as after one bad read.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Read;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use memmap2::MmapMut;
use rand::rngs::StdRng;
use rand::{Rng, RngExt, SeedableRng};
use serde_json::json;
use snapdex_tests::{Cluster, Options, Sql, expect_same_answer, wait_for};

const VICTIM: &str = "node-1";
const PEERS: [&str; 2] = ["node-2", "node-3"];
const TRIALS: usize = 1000;
/// In one of this many rounds, the pages of the replicas' files stay wrong.
const ROUNDS_PER_LASTING_DAMAGE: usize = 4;
const PAGE_BYTES: usize = 4096;
const ROWS: u64 = 24_000;
const SHARDS: u16 = 24;
/// Each of these must be damaged at some time.
const KINDS: [&str; 7] = ["segment", "origin", "manifest", "raftlog", "map", "json", "spare"];

/// A page of a file that has been made wrong.
struct WrongPage {
    path: PathBuf,
    file: File,
    start: usize,
    sound: Vec<u8>,
    wrong: Vec<u8>,
}

impl WrongPage {
    /// Flips one bit of a random page, or replaces all of it. The result is `None` if the file is
    /// empty or gone.
    fn strike(path: &Path, random: &mut StdRng) -> Option<WrongPage> {
        let mut file = File::options().read(true).write(true).open(path).ok()?;
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes).ok()?;
        // A log's newest file ends with room that is yet to be used.
        let used = bytes.iter().rposition(|&byte| byte != 0)? + 1;
        let at = random.random_range(0..used);
        let start = at - at % PAGE_BYTES;
        let sound = bytes[start..used.min(start + PAGE_BYTES)].to_vec();
        let mut wrong = sound.clone();
        match random.random() {
            true => wrong[at - start] ^= 1,
            false => random.fill_bytes(&mut wrong),
        }
        let page = WrongPage { path: path.into(), file, start, sound, wrong };
        page.replace(&page.sound, &page.wrong).map(|()| page)
    }

    fn restore(self) {
        self.replace(&self.wrong, &self.sound);
    }

    /// It does nothing if the node has written something else there meanwhile.
    fn replace(&self, old: &[u8], new: &[u8]) -> Option<()> {
        let mut found = vec![0; old.len()];
        self.file.read_exact_at(&mut found, self.start as u64).ok().filter(|()| found == old)?;
        if !is_segment(&self.path) {
            return self.file.write_all_at(new, self.start as u64).ok();
        }
        // A node is told of a write to a segment, but not of a change through a mapping.
        // SAFETY: nothing else maps a segment's file, or makes it shorter.
        let mut bytes = unsafe { MmapMut::map_mut(&self.file) }.ok()?;
        bytes[self.start..][..new.len()].copy_from_slice(new);
        Some(())
    }
}

#[test]
fn wrong_pages_never_reach_an_answer_from_segments_that_are_resident() -> Result<()> {
    outlives_wrong_pages(Cluster::options()).map(drop)
}

#[test]
fn wrong_pages_never_reach_an_answer_from_segments_that_are_read_again() -> Result<()> {
    let log = outlives_wrong_pages(Cluster::options().env("SNAPDEX_SEGMENT_MEMORY", "0"))?;
    ensure!(log.contains("has changed or cannot be read"), "no wrong page was ever read");
    Ok(())
}

/// Returns the log of the node whose files were damaged.
fn outlives_wrong_pages(options: Options) -> Result<String> {
    let cluster = options.stores(1).start()?;
    let mut sql = create_table(&cluster)?;
    let victim = cluster.process(VICTIM)?;
    let mut random = StdRng::seed_from_u64(1);
    let mut trials = BTreeMap::<String, usize>::new();
    let mut lasting = Vec::new();
    let mut round = 0;
    while trials.values().sum::<usize>() < TRIALS
        || KINDS.iter().any(|it| !trials.contains_key(*it))
    {
        round += 1;
        cluster.wait_for_green()?;
        let mut pages = Vec::new();
        // A node that has lost both copies of its identity must not start.
        let spared = ["identity.json", "identity.spare"][round % 2];
        let is_struck = |path: &PathBuf| !path.ends_with(spared) && !path.ends_with("pid");
        for path in files(&victim.dir).into_iter().filter(is_struck) {
            let Some(page) = WrongPage::strike(&path, &mut random) else { continue };
            let kind = path.extension().or(path.file_name()).context("a file has a name")?;
            *trials.entry(kind.to_string_lossy().into()).or_default() += 1;
            pages.push(page);
        }
        // Searches, commits and merges take turns to be the first to meet the wrong pages.
        for step in round..round + 3 {
            match step % 3 {
                0 => expect_right_or_refused(&cluster, &mut sql, round)?,
                1 => {
                    let update = format!(
                        "UPDATE t SET n = id % 991 + {round} WHERE id % 50 = {}",
                        round % 50
                    );
                    wait_for("a commit", || sql.run(&update))?;
                }
                // A damaged replica may make it fail.
                _ => drop(cluster.command(&["cleanup"])?),
            }
        }
        if round % ROUNDS_PER_LASTING_DAMAGE == 0 {
            let shards = victim.dir.join("shards");
            lasting.extend(pages.extract_if(.., |page| page.path.starts_with(&shards)));
        }
        pages.into_iter().for_each(WrongPage::restore);
        expect_right_or_refused(&cluster, &mut sql, round)?;
    }
    println!("{round} rounds: {trials:?}");

    for page in lasting {
        wait_for("a damaged file to be replaced", || {
            ensure!(page.file.metadata()?.nlink() == 0, "{} is still there", page.path.display());
            Ok(())
        })?;
    }
    // Nothing wrong may have stayed in the node's caches or files, so it now answers alone. It
    // needs its peers again if the scrubber has yet to report a page that it read earlier.
    let answers = wait_for("the node to answer alone", || {
        cluster.wait_for_green()?;
        // A fresh snapshot needs the map's other voters, and one that is pinned does not.
        let pin = cluster.http(0).pin("t")?;
        PEERS.iter().try_for_each(|name| cluster.pause(name))?;
        let answers = searches(0).into_iter().map(|body| {
            let mut body: serde_json::Value = serde_json::from_str(&body)?;
            body["pit"] = json!({"id": pin});
            cluster.http(0).search("t", &body.to_string())
        });
        let answers: Result<Vec<_>> = answers.collect();
        PEERS.iter().try_for_each(|name| cluster.resume(name))?;
        answers
    })?;
    for (answer, body) in answers.iter().zip(searches(0)) {
        expect_same_answer(answer, &sql.scan("t", &body)?)?;
    }
    for node in cluster.nodes() {
        let log = log_of(&cluster, &node.name)?;
        ensure!(!log.contains("allocation of") && !log.contains("cannot be provided"), "{log}");
    }
    log_of(&cluster, VICTIM)
}

#[test]
fn a_replica_that_misses_a_key_for_no_known_reason_copies_a_peer() -> Result<()> {
    let cluster = Cluster::options().stores(1).start()?;
    let mut sql = cluster.sql()?;
    sql.run("CREATE TABLE t (id text PRIMARY KEY, n bigint)")?;
    sql.run("INSERT INTO t SELECT 'row ' || n, n FROM generate_series(1, 4000) n")?;
    sql.run("INSERT INTO t VALUES ('the-chosen-row', 0)")?;
    let body = json!({"mappings": {"properties": {"n": {"type": "long"}}}});
    sql.run(&format!("SELECT snapdex.create_index('t', '{body}')"))?;
    forge_segments(&cluster, |bytes| {
        if let Some(at) = bytes.windows(10).position(|it| it == b"chosen-row") {
            bytes[at] ^= 1;
        }
    })?;
    let generation = cluster.status()?["indexes"][0]["generation"].take();

    sql.run("UPDATE t SET n = 1 WHERE id = 'the-chosen-row'")?;
    wait_for("the replica to fail and to be replaced", || {
        let log = log_of(&cluster, VICTIM)?;
        let (_, since) = log.split_once("has failed, so it copies a peer").context("no failure")?;
        ensure!(since.contains("has installed a peer's checkpoint"), "{since}");
        Ok(())
    })?;
    cluster.wait_for_green()?;
    assert_eq!(cluster.status()?["indexes"][0]["generation"], generation, "it was rebuilt");
    cluster.verify("t")
}

#[test]
fn a_search_that_panics_on_one_replica_is_answered_by_another() -> Result<()> {
    let cluster = Cluster::options().stores(1).start()?;
    let mut sql = cluster.sql()?;
    sql.run("CREATE TABLE t (id bigint PRIMARY KEY, name text)")?;
    sql.run("INSERT INTO t SELECT n, 'name' || n % 5 FROM generate_series(1, 4000) n")?;
    let body = json!({"mappings": {"properties": {"name": {"type": "keyword"}}}});
    sql.run(&format!("SELECT snapdex.create_index('t', '{body}')"))?;
    // Every row then has an ordinal that is beyond the dictionary.
    forge_segments(&cluster, |bytes| bytes.fill(0xff))?;

    // The query picks the replica, so it changes until the forged one has been asked.
    let aggs = json!({"names": {"terms": {"field": "name", "missing": "none"}}});
    for boost in 1..1000 {
        let query = json!({"match_all": {"boost": boost}});
        let body = json!({"size": 0, "query": query, "aggs": aggs}).to_string();
        expect_same_answer(&cluster.http(0).search("t", &body)?, &sql.scan("t", &body)?)?;
        if log_of(&cluster, VICTIM)?.contains("panicked") {
            return Ok(());
        }
    }
    bail!("no search panicked")
}

/// Changes the data of one node's segments and gives them good checksums, as a fault in memory
/// would while they were written.
fn forge_segments(cluster: &Cluster, change: impl Fn(&mut [u8])) -> Result<()> {
    const HEADER_BYTES: usize = 12;
    cluster.wait_for_green()?;
    ensure!(cluster.command(&["cleanup"])?.status.success());
    cluster.kill(VICTIM)?;
    for path in files(&cluster.process(VICTIM)?.dir).into_iter().filter(|path| is_segment(path)) {
        let mut bytes = fs::read(&path)?;
        let (summed, sum) = bytes.split_last_chunk_mut().context("it has no checksum")?;
        let (rest, footer_sum) = summed.split_last_chunk_mut().context("it has no footer")?;
        let size = rest[rest.len() - 12..].first_chunk().context("it has no trailer")?;
        let (body, footer) = rest.split_at_mut(u64::from_le_bytes(*size) as usize);
        change(&mut body[HEADER_BYTES..]);
        for (block, sum) in body.chunks(PAGE_BYTES).zip(footer.as_chunks_mut().0) {
            *sum = crc32fast::hash(block).to_le_bytes();
        }
        *footer_sum = crc32fast::hash(footer).to_le_bytes();
        *sum = crc32fast::hash(summed).to_le_bytes();
        fs::write(path, bytes)?;
    }
    cluster.restart(VICTIM)?;
    cluster.wait_for_green()
}

fn log_of(cluster: &Cluster, name: &str) -> Result<String> {
    Ok(fs::read_to_string(cluster.dir().join(format!("logs/{name}.log")))?)
}

fn is_segment(path: &Path) -> bool {
    path.extension().is_some_and(|kind| kind == "segment")
}

fn create_table(cluster: &Cluster) -> Result<Sql> {
    let fields = json!({
        "n": {"type": "long"},
        "name": {"type": "keyword"},
        "tags": {"type": "keyword"},
        "title": {"type": "text"},
    });
    let settings = json!({"number_of_shards": SHARDS, "number_of_replicas": 2});
    let index = json!({"settings": settings, "mappings": {"properties": fields}});
    let mut sql = cluster.sql()?;
    sql.run(
        "CREATE TABLE t (id bigint PRIMARY KEY, n bigint, name text, tags text[], title text)",
    )?;
    sql.run(&format!(
        "INSERT INTO t SELECT i, i * 7919 % 997, 'name' || i % 700, ARRAY['a' || i % 5, 'b' || i % 50],
           'w' || i % 7 || ' w' || i % 13 || ' x' || i * 31 % 5003 FROM generate_series(1, {ROWS}) i"
    ))?;
    sql.run(&format!("SELECT snapdex.create_index('t', '{index}')"))?;
    Ok(sql)
}

/// Together they read the columns, the dictionaries, the postings and the stored text.
fn searches(round: usize) -> [String; 3] {
    let terms = |field| json!({"terms": {"field": field, "size": 1000}});
    let aggs =
        json!({"names": terms("name"), "tags": terms("tags"), "n": {"stats": {"field": "n"}}});
    let phrase = format!("w{} w{}", round % 7, round % 13);
    [
        json!({"size": 0, "aggs": aggs}),
        json!({"size": 200, "query": {"match_phrase": {"title": phrase}}}),
        json!({"size": 100, "query": {"prefix": {"name": "name1"}}, "sort": ["n"], "aggs": aggs}),
    ]
    .map(|body| body.to_string())
}

fn expect_right_or_refused(cluster: &Cluster, sql: &mut Sql, round: usize) -> Result<()> {
    for body in searches(round) {
        let expected = sql.scan("t", &body)?;
        for node in 0..3 {
            let response = match cluster.http(node).post("/t/_search", &body) {
                // A node that finds its log damaged starts again in place. One that has died never
                // becomes green.
                Err(_) if node == 0 => continue,
                response => response?,
            };
            if response.status != 503 {
                expect_same_answer(&response.ok()?, &expected)?;
            }
        }
    }
    Ok(())
}

fn files(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path());
    let paths = paths.filter(|path| !path.ends_with("damaged"));
    paths.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}
