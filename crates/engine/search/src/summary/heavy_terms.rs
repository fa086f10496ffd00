//! The terms of a field that have enough docs in some segments to be worth summarising.

use std::cmp::Reverse;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use foldhash::HashMap;
use smallvec::SmallVec;
use snapdex_schema::{FieldId, Result};
use snapdex_segment::{Ordinal, Part, PartId, View};

use crate::cache::IndexCacheHandle;
use crate::deadline::Deadline;

/// Only this many of a field's terms are summarised, and none that is longer than this.
const MAX_TERMS: usize = 1 << 16;
const MAX_TERM_BYTES: usize = 256;
/// The memory that a listed term takes, beyond its text.
const BYTES_PER_TERM: usize = 96;
/// Reading how many docs a term has costs about as much as counting one row.
const WORK_PER_TERM: u64 = 1;

/// The heavy terms of one field in some segments.
pub(super) struct HeavyTerms {
    field: FieldId,
    segments: Box<[PartId]>,
    /// The work of the searches that found no list.
    credit: AtomicU64,
    list: OnceLock<TermList>,
}

struct TermList {
    /// Each with its [`estimated_docs`], the heaviest first.
    terms: Vec<(Arc<str>, u64)>,
    ranks: HashMap<Arc<str>, usize>,
}

/// The heavy term that a search could start from.
#[derive(Clone)]
pub(crate) struct HeavyTerm<'a> {
    pub(super) cache: IndexCacheHandle<'a>,
    pub(super) all: Arc<HeavyTerms>,
    /// How many terms come before it.
    pub(super) rank: usize,
}

impl<'a> HeavyTerm<'a> {
    /// It is `None` if the term is not heavy in these segments, or if their terms have not been
    /// listed yet. They are listed once that costs no more than the `work` of the searches so far.
    pub fn find(
        cache: IndexCacheHandle<'a>,
        segments: &[&View],
        (field, term): (FieldId, &str),
        work: u64,
        deadline: &Deadline,
    ) -> Result<Option<Self>> {
        let addresses =
            SmallVec::<[_; 8]>::from_iter(segments.iter().map(|it| it.part().address()));
        let slot = cache.summary_slot((field, &addresses[..]));
        let fits = |it: &HeavyTerms| {
            it.field == field && it.segments.iter().map(PartId::address).eq(addresses.clone())
        };
        let all = slot.find(fits).unwrap_or_else(|| {
            let segments = segments.iter().map(|it| it.part().id()).collect();
            let all = HeavyTerms { field, segments, credit: 0.into(), list: OnceLock::new() };
            let all = Arc::new(all);
            slot.insert(all.clone(), size_of_val(&*all.segments));
            all
        });
        if all.list.get().is_none() {
            let limits = cache.limits().summaries;
            let cost = WORK_PER_TERM * u64::from(largest(segments).reader().terms(field).len()) + 1;
            let earned = work * limits.pace;
            let before = all.credit.fetch_add(earned, Ordering::Relaxed);
            // If the search that crosses the cost is cancelled, the next multiple tries again.
            if (before + earned) / cost > before / cost {
                let list = TermList::read(segments, field, limits.min_term_docs, deadline)?;
                let terms = &all.list.get_or_init(|| list).terms;
                slot.insert(all.clone(), terms.iter().map(|it| BYTES_PER_TERM + it.0.len()).sum());
            }
        }
        let rank = all.list.get().and_then(|list| list.ranks.get(term)).copied();
        Ok(rank.map(|rank| HeavyTerm { cache, all, rank }))
    }

    /// The term of the same list that has this rank, and about how many docs it has.
    pub(super) fn with_rank(&self, rank: usize) -> Option<(&str, u64)> {
        self.all.list.get()?.terms.get(rank).map(|(term, docs)| (&**term, *docs))
    }
}

impl TermList {
    fn read(
        segments: &[&View],
        field: FieldId,
        min_docs: u64,
        deadline: &Deadline,
    ) -> Result<Self> {
        let reader = largest(segments).bulk_reader();
        let dictionary = reader.terms(field);
        let scale = scale(segments);
        let mut heavy = Vec::new();
        for ordinal in (0..dictionary.len()).map(Ordinal) {
            deadline.spend(0)?;
            let docs = scale(dictionary.doc_count(ordinal)?);
            heavy.extend((docs >= min_docs).then_some((docs, ordinal)));
        }
        heavy.sort_by_key(|&(docs, _)| Reverse(docs));
        let mut terms = Vec::new();
        for &(docs, ordinal) in heavy.iter().take(MAX_TERMS) {
            let term = dictionary.with_bytes(ordinal, |bytes| {
                (bytes.len() <= MAX_TERM_BYTES)
                    .then(|| str::from_utf8(bytes).ok().map(Arc::from))?
            })?;
            terms.extend(term.map(|term: Arc<str>| (term, docs)));
        }
        let ranks = terms.iter().map(|(term, _)| term.clone()).zip(0..).collect();
        Ok(TermList { terms, ranks })
    }
}

/// About how many docs a term has in some segments, judging by the largest of them.
pub(crate) fn estimated_docs(segments: &[&View], (field, term): (FieldId, &str)) -> Result<u64> {
    let reader = largest(segments).reader();
    let dictionary = reader.terms(field);
    let docs = dictionary.find(term)?.map(|ordinal| dictionary.doc_count(ordinal)).transpose()?;
    Ok(docs.map_or(0, scale(segments)))
}

fn largest<'v>(segments: &[&'v View]) -> &'v Part {
    segments.iter().map(|it| it.part()).max_by_key(|it| it.len()).expect("there is a segment")
}

/// Turns a number of docs in the largest segment into an estimate for them all.
fn scale(segments: &[&View]) -> impl Fn(u32) -> u64 + use<> {
    let all: f64 = segments.iter().map(|it| f64::from(it.part().len())).sum();
    let ratio = all / f64::from(largest(segments).len());
    move |docs| (f64::from(docs) * ratio) as u64
}
