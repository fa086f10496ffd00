//! An index as it is under writes: a few large segments, several small ones, and a tail.
//!
//! The large segments hold the rows as they were loaded. The small ones and the tail hold newer
//! versions of the rows that are written most, whose older versions are hidden.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rayon::prelude::*;
use snapdex_larkspur::{Catalogue, Random, Zipf};
use snapdex_schema::{Key, Mapping};
use snapdex_segment::{Doc, Part, Segment, Tail, View, write};

/// Where each loaded segment ends, in hundredths of the rows: what merging by fours leaves.
const LOADED_ENDS: &[u64] = &[64, 80, 96, 100];
/// The same for a shard of over `MAX_ROWS_TO_MERGE_FREELY`, where merges stop at the largest
/// segment.
const CAPPED_LOADED_ENDS: &[u64] = &[56, 100];
const MAX_ROWS_TO_MERGE_FREELY: u64 = 25_000_000;
/// The versions in each later part, for every 10,000 rows. The last is the tail.
const WRITTEN: [u64; 5] = [200, 50, 12, 12, 6];
/// Segments are merged from seals of this many rows.
const SEAL_ROWS: usize = 100_000;
/// Under writes a tail is sealed at this size, which a shard of the full benchmark reaches in 10 s.
const TAIL_ROWS: u32 = 5500;

pub struct LarkspurIndex<'a> {
    catalogue: &'a Catalogue,
    rows: u64,
    /// How many segments each shard was loaded into.
    loaded: usize,
    /// Where the segments that writes make are put for a moment.
    scratch: PathBuf,
    /// Each shard's views, oldest first.
    shards: Vec<Vec<View>>,
}

impl<'a> LarkspurIndex<'a> {
    /// Opens the segments in `dir`, and builds those that are missing or of another format.
    pub fn open(
        dir: &Path,
        catalogue: &'a Catalogue,
        mapping: &Arc<Mapping>,
        rows: u64,
        shards: u64,
    ) -> Self {
        std::fs::create_dir_all(dir).expect("a folder for the segments");
        let ids = ids_by_part(rows, shards);
        let loaded = ids.len() - WRITTEN.len();
        let shard = |shard: u64| {
            let part = |(place, all): (usize, &Vec<i64>)| {
                let own = all.iter().copied().filter(|&id| id as u64 % shards == shard);
                let own: Vec<_> = own.collect();
                if place + 1 == ids.len() {
                    return View::all(tail(catalogue, mapping, &own));
                }
                let path = dir.join(format!("{rows}-{shard}-of-{shards}-{place}"));
                View::all(segment(&path, catalogue, mapping, &own))
            };
            let mut views: Vec<_> = ids.par_iter().enumerate().map(part).collect();
            let written = ids[loaded..].iter().flatten();
            let own = written.filter(|&&id| id as u64 % shards == shard);
            own.for_each(|&id| hide_all_but_newest(&mut views, id));
            views
        };
        let scratch = dir.join(format!("scratch-{}", std::process::id()));
        let shards = (0..shards).into_par_iter().map(shard).collect();
        LarkspurIndex { catalogue, rows, loaded, scratch, shards }
    }

    /// Hides so many of every hundred docs.
    pub fn hide(&mut self, percent: u64) {
        let mut random = Random::new(4);
        for view in self.shards.iter_mut().flatten().filter(|_| percent > 0) {
            view.set((0..view.part().len()).map(Doc).filter(|_| random.percent(percent)), false);
        }
    }

    /// Gives one row a new version.
    pub fn write(&mut self, random: &mut Random) {
        let id = written_id(self.rows, random);
        let shard = id as usize % self.shards.len();
        let views = &mut self.shards[shard];
        let last = views.last_mut().expect("a tail");
        let docs = last.append([&self.catalogue.listing(id).to_row()]);
        last.show(Doc(docs.start));
        hide_all_but_newest(views, id);
        if docs.end >= TAIL_ROWS {
            seal_and_merge(views, self.loaded, &self.scratch);
        }
    }

    /// The views, with the shards divided among the given number of leaves.
    pub fn leaves(&self, leaves: usize) -> Vec<Vec<View>> {
        let leaf = |first| self.shards.iter().skip(first).step_by(leaves).flatten().cloned();
        (0..leaves).map(|first| leaf(first).collect()).collect()
    }

    /// The size of the segments, for each version in them.
    pub fn bytes_per_version(&self) -> f64 {
        let sizes = self.shards.iter().flatten().filter_map(|view| view.part().segment());
        let sizes = sizes.map(|segment| (segment.size_bytes(), u64::from(segment.len())));
        let (bytes, versions) = sizes.fold((0, 0), |sum, size| (sum.0 + size.0, sum.1 + size.1));
        bytes as f64 / versions as f64
    }
}

/// Seals the tail, together with the longest run of written segments that a busy replica would
/// merge.
fn seal_and_merge(views: &mut Vec<View>, loaded: usize, path: &Path) {
    let is_even = |&first: &usize| {
        let sizes = views[first..].iter().map(View::count);
        4 * sizes.clone().max().unwrap_or(0) <= 3 * sizes.sum::<u64>()
    };
    let first = (loaded..views.len()).find(is_even).unwrap_or(views.len() - 1);
    let inputs = views.split_off(first);
    let parts: Vec<_> = inputs.iter().map(|view| view.part().clone()).collect();
    let mapping = parts[0].mapping();
    let is_visible = |input: usize, doc| inputs[input].contains(doc);
    let (segment, _) = write(path, mapping, &parts, is_visible).expect("room for a segment");
    std::fs::remove_file(path).expect("a file that was just written");
    views.push(View::all(Part::Segment(Arc::new(segment))));
    views.push(View::all(Part::Tail(Arc::new(Tail::new(mapping.clone())))));
}

fn ids_by_part(rows: u64, shards: u64) -> Vec<Vec<i64>> {
    let ends =
        if rows / shards > MAX_ROWS_TO_MERGE_FREELY { CAPPED_LOADED_ENDS } else { LOADED_ENDS };
    let end = |hundredths: u64| (rows * hundredths / 100) as i64 + 1;
    let starts = [0].iter().chain(ends);
    let loaded = starts.zip(ends).map(|(&from, &to)| Range::collect(end(from)..end(to)));
    let mut random = Random::new(3);
    let written = WRITTEN
        .map(|leaf| (0..rows * leaf / 10_000).map(|_| written_id(rows, &mut random)).collect());
    loaded.chain(written).collect()
}

/// The rows that are written most lie all over the table.
fn written_id(rows: u64, random: &mut Random) -> i64 {
    (Zipf::new(rows, 1000).draw(random) * 2_654_435_761 % rows) as i64 + 1
}

fn hide_all_but_newest(views: &mut [View], id: i64) {
    let mut versions = Vec::new();
    for (place, view) in views.iter().enumerate() {
        view.part().find(&Key::Int(id), |doc| versions.push((place, doc))).unwrap();
    }
    versions.sort_unstable();
    versions.pop();
    versions.into_iter().for_each(|(place, doc)| views[place].hide(doc));
}

fn tail(catalogue: &Catalogue, mapping: &Arc<Mapping>, ids: &[i64]) -> Part {
    let mut tail = Tail::new(mapping.clone());
    for &id in ids {
        tail.push(&catalogue.listing(id).to_row());
    }
    Part::Tail(Arc::new(tail))
}

fn segment(path: &Path, catalogue: &Catalogue, mapping: &Arc<Mapping>, ids: &[i64]) -> Part {
    let merge = |path: &Path, inputs: &[Part]| {
        write(path, mapping, inputs, |_, _| true).expect("room for a segment").0
    };
    let seal = |(number, ids): (usize, &[i64])| {
        let path = path.with_extension(number.to_string());
        let sealed = merge(&path, &[tail(catalogue, mapping, ids)]);
        std::fs::remove_file(path).expect("a file that was just written");
        Part::Segment(Arc::new(sealed))
    };
    let build =
        |_| merge(path, &ids.par_chunks(SEAL_ROWS).enumerate().map(seal).collect::<Vec<_>>());
    let segment = Segment::open(path, mapping.clone()).unwrap_or_else(build);
    segment.make_tables();
    Part::Segment(Arc::new(segment))
}
