//! Passages of real English, from the dictionaries that Debian ships.
//!
//! Webster's of 1913 and WordNet come to nine million words, with their punctuation, abbreviations
//! and etymologies. A passage is 8 to 40 of those words from a random place, so passages overlap,
//! and any number of them have the vocabulary and the phrases of the whole.

use std::fmt::Write;
use std::fs::File;
use std::io::Read;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result};
use flate2::read::GzDecoder;
use serde_json::json;
use snapdex_larkspur::{CopyRowSource, Random};

use crate::options::Scenario;
use crate::system::Table;

const DICTIONARIES: [&str; 2] = ["gcide", "wn"];
const FOLDER: &str = "/usr/share/dictd";

const CREATE: &str = "CREATE TABLE passages (key text PRIMARY KEY, body text, opening text, \
    longest text, dictionary text, letters integer)";

/// Every passage that a seed gives.
pub struct Corpus {
    /// Each dictionary, split at its spaces.
    dictionaries: Vec<Vec<Box<str>>>,
    root: Random,
    rows: u64,
}

/// One row of `passages`.
pub struct Passage<'a> {
    number: i64,
    dictionary: &'static str,
    pieces: &'a [Box<str>],
}

impl Corpus {
    pub fn read(seed: u64, rows: u64) -> Result<Corpus> {
        let dictionaries = DICTIONARIES.into_iter().map(read).collect::<Result<_>>()?;
        Ok(Corpus { dictionaries, root: Random::new(seed), rows })
    }

    pub fn table(self: &Arc<Self>) -> Table {
        let index = json!({"mappings": {"properties": {
            "body": {"type": "text"},
            "opening": {"type": "keyword"},
            "longest": {"type": "keyword"},
            "dictionary": {"type": "keyword"},
            "letters": {"type": "integer"},
        }}});
        let corpus = self.clone();
        let rows =
            CopyRowSource::new(0..self.rows as i64, move |numbers| corpus.copy_text(numbers));
        Table { name: Scenario::Text.table_name(), create: CREATE, index, rows }
    }

    /// Any one of the rows.
    pub fn draw(&self, random: &mut Random) -> Passage<'_> {
        self.passage(random.below(self.rows) as i64)
    }

    fn passage(&self, number: i64) -> Passage<'_> {
        let random = &mut self.root.fork(number as u64);
        let which = random.below(DICTIONARIES.len() as u64) as usize;
        let pieces = &self.dictionaries[which];
        let length = random.within(8..=40) as usize;
        let first = random.below((pieces.len() - length) as u64) as usize;
        Passage { number, dictionary: DICTIONARIES[which], pieces: &pieces[first..][..length] }
    }

    fn copy_text(&self, numbers: Range<i64>) -> String {
        let mut text = String::new();
        for passage in numbers.map(|number| self.passage(number)) {
            let key = passage.key();
            let body = passage.pieces.join(" ");
            let opening = passage.opening();
            let longest = passage.longest();
            let dictionary = passage.dictionary;
            let letters = body.len();
            _ = writeln!(text, "{key}\t{body}\t{opening}\t{longest}\t{dictionary}\t{letters}");
        }
        text
    }
}

impl Passage<'_> {
    /// A key that has nothing to do with the order of loading.
    pub fn key(&self) -> String {
        format!("{}/{}/{:x}", self.longest(), self.dictionary, self.number)
    }

    /// The first three words. Two million passages have over a million different openings.
    pub fn opening(&self) -> String {
        self.words().take(3).collect::<Vec<_>>().join(" ")
    }

    pub fn longest(&self) -> String {
        self.words().max_by_key(String::len).unwrap_or_default()
    }

    /// Its runs of letters, in lower case.
    pub fn words(&self) -> impl Iterator<Item = String> {
        let runs = self.pieces.iter().flat_map(|piece| piece.split(|c: char| !c.is_alphabetic()));
        runs.filter(|run| !run.is_empty()).map(str::to_lowercase)
    }

    /// Some of its text, as it stands.
    pub fn excerpt(&self, pieces: usize, random: &mut Random) -> String {
        let first = random.below((self.pieces.len() - pieces) as u64) as usize;
        self.pieces[first..][..pieces].join(" ")
    }
}

fn read(name: &str) -> Result<Vec<Box<str>>> {
    let file = File::open(format!("{FOLDER}/{name}.dict.dz"));
    let file = file.context("the text is missing: apt-get install dict-gcide dict-wn")?;
    let mut bytes = Vec::new();
    GzDecoder::new(file).read_to_end(&mut bytes)?;
    // A backslash would need escaping in `COPY`.
    let text = String::from_utf8_lossy(&bytes).replace('\\', " ");
    Ok(text.split_whitespace().map(Box::from).collect())
}
