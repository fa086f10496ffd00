//! Laying rows out over shares and parts, and searching them as a node would.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use serde::Serialize;
use serde::de::DeserializeOwned;
use snapdex_larkspur::Random;
use snapdex_query::{Body, Request};
use snapdex_schema::{Mapping, Result, Row};
use snapdex_search::{
    Answer, CacheLimits, Caches, Envelope, Gather, Pace, Partial, Share, Step, answer,
};
use snapdex_segment::{Doc, Part, Tail, View, write};

use crate::rows::skewed;

/// With these, nothing is kept from one search to the next.
pub const NO_CACHES: CacheLimits = CacheLimits { ordinal_bytes: 0, note_bytes: 0, ..EAGER };
/// With these, every query's counts are kept, and so few of them that they often fall short.
pub const EAGER: CacheLimits = CacheLimits {
    ordinal_bytes: 1 << 24,
    note_bytes: 1 << 24,
    least_matches: 1,
    spare_groups: 2,
    group_bytes: 1 << 30,
};

/// An index's views, share by share.
pub struct Layout {
    pub mapping: Arc<Mapping>,
    pub shares: Vec<Vec<View>>,
    pub caches: Caches,
}

/// A response, and how many rounds it took.
pub struct Outcome {
    pub json: String,
    pub rounds: usize,
    /// The shares that each was for.
    pub asked: Vec<Vec<usize>>,
}

impl Layout {
    /// One tail for each share, with nothing hidden.
    pub fn plain(mapping: &Arc<Mapping>, shares: &[&[Row]]) -> Layout {
        let shares = shares.iter().map(|rows| vec![View::all(tail(mapping, rows.iter()))]);
        Layout { mapping: mapping.clone(), shares: shares.collect(), caches: Caches::new(EAGER) }
    }

    /// One segment, with nothing hidden.
    pub fn sealed(mapping: &Arc<Mapping>, rows: &[Row]) -> Layout {
        let shares =
            vec![vec![view(mapping, &Vec::from_iter(rows.iter().map(|it| (it, true))), true)]];
        Layout { mapping: mapping.clone(), shares, caches: Caches::new(EAGER) }
    }

    /// Tails and segments of unequal sizes, in which `hidden` rows lie among the visible.
    pub fn random(
        mapping: &Arc<Mapping>,
        rows: &[Row],
        hidden: &[Row],
        random: &mut Random,
    ) -> Layout {
        let mut parts = vec![Vec::new(); random.within(1..=7) as usize];
        let all = rows.iter().map(|row| (row, true)).chain(hidden.iter().map(|row| (row, false)));
        for entry in all {
            let part = skewed(random, parts.len() as u64) as usize;
            let place = random.within(0..=parts[part].len() as u64) as usize;
            parts[part].insert(place, entry);
        }
        let mut shares = vec![Vec::new(); random.within(1..=4) as usize];
        for part in parts {
            let share = random.below(shares.len() as u64) as usize;
            shares[share].push(view(mapping, &part, random.percent(60)));
        }
        Layout { mapping: mapping.clone(), shares, caches: Caches::new(EAGER) }
    }

    pub fn each_view(&mut self, change: impl FnMut(&mut View)) {
        self.shares.iter_mut().flatten().for_each(change);
    }

    pub fn request(&self, body: &str) -> Result<Request> {
        Request::parse(&Body::parse(body)?, &self.mapping, 0)
    }

    /// Searches as if one share had every view.
    pub fn answer(&self, request: &Request) -> Result<String> {
        self.answer_by(request, far_off())
    }

    /// The same with a deadline.
    pub fn answer_by(&self, request: &Request, deadline: impl Pace) -> Result<String> {
        let answer = answer(
            request,
            &self.mapping,
            &self.shares.concat(),
            self.caches.of_index(0, true),
            deadline,
        )?;
        Ok(self.print(&answer, request))
    }

    /// What the oracle makes of the visible rows.
    pub fn scan(&self, request: &Request) -> Result<String> {
        snapdex_oracle::scan(request, &self.mapping, "things", self)
    }

    pub fn gather(&self, request: &Request) -> Result<Outcome> {
        self.gather_with(request, |_, partial| Some(over_the_wire(&partial)))
    }

    /// Searches in rounds. `carry` is told the round, and may change or lose a partial.
    pub fn gather_with(
        &self,
        request: &Request,
        mut carry: impl FnMut(usize, Partial) -> Option<Partial>,
    ) -> Result<Outcome> {
        let (mut gather, mut round) = Gather::new(request, &self.mapping, self.shares.len());
        let mut findings = HashMap::new();
        let mut asked = Vec::new();
        let mut shares = self.shares.clone();
        for rounds in 1..1000 {
            let sent = over_the_wire(&round);
            let mut partials = Vec::new();
            // Now and then a share is divided, as it is when no one node can take it over.
            let at = gather.asked()[0];
            if shares.len() > 1 && shares[at].len() > 1 && (rounds + shares.len()).is_multiple_of(2)
            {
                let handed_over = shares[at].split_off(1);
                shares.push(handed_over);
                findings.remove(&at);
                gather.add_share();
            }
            for &at in gather.asked() {
                let views = &shares[at];
                let cache = self.caches.of_index(0, true);
                let mut share = Share::new(request, &self.mapping, views, cache, far_off());
                // Every third share loses what it had found.
                if let Some(findings) = findings.remove(&at).filter(|_| at % 3 != 1) {
                    share.resume(findings);
                }
                partials.extend(carry(rounds, share.reply(&sent)?));
                findings.extend(share.into_findings().map(|findings| (at, findings)));
            }
            asked.push(gather.asked().to_vec());
            match gather.absorb(partials)? {
                Step::Again(next) => round = next,
                Step::Done(answer) => {
                    return Ok(Outcome { json: self.print(&answer, request), rounds, asked });
                }
            }
        }
        panic!("the rounds do not end");
    }

    fn print(&self, answer: &Answer, request: &Request) -> String {
        let envelope = Envelope { index: "things", shards: 1, took: Duration::ZERO, pit_id: None };
        answer.to_json(request, &self.mapping, &envelope)
    }
}

impl snapdex_oracle::Rows for Layout {
    fn chunks(&self) -> usize {
        1
    }

    fn visit(&self, _: usize, each: &mut dyn FnMut(Row)) {
        for view in self.shares.iter().flatten() {
            view.docs().for_each(|doc| each(view.part().row(doc)));
        }
    }
}

/// Appends a row to the view's part, if that is a tail. No view shows it, as after a rollback.
pub fn append_unseen(view: &View, row: &Row) {
    if let Part::Tail(_) = view.part() {
        view.clone().append([row]);
    }
}

fn tail<'a>(mapping: &Arc<Mapping>, rows: impl Iterator<Item = &'a Row>) -> Part {
    let mut tail = Tail::new(mapping.clone());
    tail.extend(rows);
    Part::Tail(Arc::new(tail))
}

pub fn view(mapping: &Arc<Mapping>, rows: &[(&Row, bool)], is_sealed: bool) -> View {
    let mut part = tail(mapping, rows.iter().map(|&(row, _)| row));
    let mut docs: Vec<_> = (0..part.len()).map(Doc).filter(|doc| rows[doc.index()].1).collect();
    if is_sealed {
        let dir = tempfile::tempdir().unwrap();
        let (segment, map) =
            write(&dir.path().join("part"), mapping, &[part], |_, _| true).unwrap();
        docs.iter_mut().for_each(|doc| *doc = map.get(0, *doc).unwrap());
        part = Part::Segment(Arc::new(segment));
    }
    let mut view = View::none(part);
    docs.into_iter().for_each(|doc| view.show(doc));
    view
}

fn over_the_wire<T: Serialize + DeserializeOwned>(message: &T) -> T {
    postcard::from_bytes(&postcard::to_stdvec(message).unwrap()).unwrap()
}

fn far_off() -> Instant {
    Instant::now() + Duration::from_secs(3600)
}
