//! The best doc of each of a part's best groups, for `collapse`.
//!
//! A group ranks as its best doc, its *leader*. Once k groups are known, the k-th leader is a
//! threshold, and the groups behind it are forgotten: a doc that beats the threshold also beats any
//! leader that was dropped. So memory does not grow with the number of groups. For the same reason,
//! the best k groups of a whole index are among the best k of each part.

use std::cmp::Ordering;
use std::collections::hash_map::Entry;

use foldhash::HashMap;
use smallvec::{SmallVec, smallvec};
use snapdex_schema::Result;
use snapdex_segment::Doc;

use super::sort_column::SortColumn;
use super::sort_value::SortValue;
use super::top_k::SortBoundary;

/// A doc's key in a column, and its value if that key stands for several.
type ExactKey<'a> = (i64, Option<SortValue<'a>>);

pub(super) struct GroupLeaders<'a> {
    k: usize,
    columns: Vec<SortColumn<'a>>,
    groups: SortColumn<'a>,
    /// `search_after`, which has one value here.
    after: Option<(i64, SortValue<'a>)>,
    /// No later key in the first column can be a hit.
    last_key: Option<i64>,
    leaders: HashMap<ExactKey<'a>, Leader<'a>>,
    keys: Vec<i64>,
}

struct Leader<'a> {
    /// Its key in each column.
    keys: SmallVec<[ExactKey<'a>; 2]>,
    /// There are several only if the snapshot sees one primary key twice.
    docs: SmallVec<[Doc; 2]>,
}

impl<'a> GroupLeaders<'a> {
    pub fn new(
        k: usize,
        columns: Vec<SortColumn<'a>>,
        groups: SortColumn<'a>,
        after: Option<SortBoundary<'a>>,
        threshold: Option<SortBoundary<'a>>,
    ) -> Self {
        let first = |boundary: Option<SortBoundary<'a>>| boundary?.keys.into_iter().next();
        GroupLeaders {
            k,
            columns,
            groups,
            after: first(after),
            last_key: first(threshold).map(|(key, _)| key),
            leaders: HashMap::default(),
            keys: Vec::new(),
        }
    }

    /// Considers a block of ascending docs.
    pub fn offer(&mut self, docs: &[Doc]) -> Result<()> {
        self.columns[0].keys_up_to(docs, self.last_key, &mut self.keys)?;
        let first_key = self.after.as_ref().map_or(i64::MIN, |&(key, _)| key);
        let wanted = first_key..=self.last_key.unwrap_or(i64::MAX);
        let (docs, first_keys): (Vec<Doc>, Vec<i64>) =
            docs.iter().zip(&self.keys).filter(|(_, key)| wanted.contains(key)).unzip();
        let contenders = self.contenders(&docs, &first_keys)?;

        // Only now are the other columns read.
        let docs: Vec<_> = contenders.iter().map(|&(doc, ..)| doc).collect();
        let mut rows = vec![SmallVec::new(); docs.len()];
        for (level, column) in self.columns.iter_mut().enumerate().filter(|_| !docs.is_empty()) {
            match level {
                0 => self.keys = contenders.iter().map(|&(_, key, _)| key).collect(),
                _ => column.keys(&docs, &mut self.keys)?,
            }
            for ((row, &doc), &key) in rows.iter_mut().zip(&docs).zip(&self.keys) {
                row.push(exact(column, key, doc)?);
            }
        }
        for ((doc, _, group), keys) in contenders.into_iter().zip(rows) {
            let new = Leader { keys, docs: smallvec![doc] };
            match self.leaders.entry(group) {
                Entry::Vacant(entry) => drop(entry.insert(new)),
                Entry::Occupied(mut entry) => match compare(&self.columns, &new, entry.get()) {
                    Ordering::Less => drop(entry.insert(new)),
                    Ordering::Equal => entry.get_mut().docs.push(doc),
                    Ordering::Greater => {}
                },
            }
        }
        if self.leaders.len() >= if self.last_key.is_some() { 2 * self.k } else { self.k } {
            self.shrink_to_k();
        }
        Ok(())
    }

    /// The docs that, by the first column alone, may lead their groups. Each comes with that key.
    fn contenders(
        &mut self,
        docs: &[Doc],
        first_keys: &[i64],
    ) -> Result<Vec<(Doc, i64, ExactKey<'a>)>> {
        let mut contenders = Vec::new();
        let mut best_keys = HashMap::default();
        if !docs.is_empty() {
            self.groups.keys(docs, &mut self.keys)?;
        }
        for ((&doc, &key), &group) in docs.iter().zip(first_keys).zip(&self.keys) {
            let group = exact(&self.groups, group, doc)?;
            if self.leaders.get(&group).is_none_or(|it| key <= it.keys[0].0)
                && self.is_after_start(key, doc)?
            {
                let best = best_keys.entry(group.clone()).or_insert(key);
                *best = key.min(*best);
                contenders.push((doc, key, group));
            }
        }
        contenders.retain(|(_, key, group)| *key == best_keys[group]);
        if best_keys.len() > self.k {
            let last_key =
                *Vec::from_iter(best_keys.into_values()).select_nth_unstable(self.k - 1).1;
            contenders.retain(|&(_, key, _)| key <= last_key);
        }
        Ok(contenders)
    }

    fn is_after_start(&self, key: i64, doc: Doc) -> Result<bool> {
        let Some((_, after)) = self.after.as_ref().filter(|after| after.0 == key) else {
            return Ok(true);
        };
        let column = &self.columns[0];
        Ok(exact(column, key, doc)?.1.is_some_and(|value| column.compare(&value, after).is_gt()))
    }

    /// Keeps the best k groups, and any that tie with the last. There must be that many.
    fn shrink_to_k(&mut self) {
        let mut leaders: Vec<_> = self.leaders.drain().collect();
        let (_, last, rest) =
            leaders.select_nth_unstable_by(self.k - 1, |a, b| compare(&self.columns, &a.1, &b.1));
        self.last_key = Some(last.1.keys[0].0);
        let ties: Vec<_> = rest.iter().map(|it| it.1.keys == last.1.keys).collect();
        let is_kept = std::iter::repeat_n(true, self.k).chain(ties);
        self.leaders.extend(
            leaders.into_iter().zip(is_kept).filter_map(|(it, is_kept)| is_kept.then_some(it)),
        );
    }

    /// The leaders of the best k groups, in ascending order of doc.
    pub fn finish(mut self) -> Vec<Doc> {
        if self.leaders.len() > self.k {
            self.shrink_to_k();
        }
        let mut docs: Vec<_> = self.leaders.into_values().flat_map(|leader| leader.docs).collect();
        docs.sort_unstable();
        docs
    }
}

#[inline]
fn exact<'a>(column: &SortColumn<'a>, key: i64, doc: Doc) -> Result<ExactKey<'a>> {
    Ok((key, (!column.is_exact(key)).then(|| column.value(doc)).transpose()?))
}

fn compare(columns: &[SortColumn], a: &Leader, b: &Leader) -> Ordering {
    let by_column = |(column, (a, b)): (&SortColumn, (&ExactKey, &ExactKey))| match (&a.1, &b.1) {
        (Some(ours), Some(theirs)) if a.0 == b.0 => column.compare(ours, theirs),
        _ => a.0.cmp(&b.0),
    };
    let mut orders = columns.iter().zip(a.keys.iter().zip(&b.keys)).map(by_column);
    orders.find(|order| order.is_ne()).unwrap_or(Ordering::Equal)
}
