//! Reading every share's replies in step, and trusting none of them to fit.

use std::vec;

use snapdex_query::Aggregation;
use snapdex_schema::Result;

use crate::figures::Figures;
use crate::label::Label;
use crate::round::{Group, NumberPage, Page, Reply, Top, inline_metrics, malformed};

/// What is left of each share's replies to one round.
pub(super) struct Replies(Vec<vec::IntoIter<Reply>>);

impl Replies {
    pub fn new(shares: impl Iterator<Item = Vec<Reply>>) -> Self {
        Replies(shares.map(Vec::into_iter).collect())
    }

    /// The sum of the next counts.
    pub fn count(&mut self) -> Result<u64> {
        self.0.iter_mut().try_fold(0u64, |sum, share| match share.next() {
            Some(Reply::Count(count)) => sum.checked_add(count).ok_or_else(malformed),
            _ => Err(malformed()),
        })
    }

    /// The sum of the next figures.
    pub fn figures(&mut self) -> Result<Figures> {
        let mut sum = None::<Figures>;
        for share in &mut self.0 {
            let Some(Reply::Figures(figures)) = share.next() else { return Err(malformed()) };
            match &mut sum {
                Some(sum) => sum.add(*figures),
                None => sum = Some(*figures),
            }
        }
        Ok(sum.unwrap_or_default())
    }

    /// The replies to an [`Ask::Count`](crate::round::Ask::Count) of some groups.
    pub fn groups(&mut self, labels: Vec<Label>, of: &Aggregation) -> Result<Vec<Group>> {
        let group = |label| {
            let count = self.count()?;
            let metrics = inline_metrics(of).map(|_| self.figures()).collect::<Result<_>>()?;
            Ok(Group { label, count, metrics })
        };
        labels.into_iter().map(group).collect()
    }

    /// The next tops, unless some share has too many groups to find its own.
    pub fn tops(&mut self) -> Result<Option<Vec<Top>>> {
        let top = |reply| match reply {
            Some(Reply::Top(top)) => Ok(Some(*top)),
            Some(Reply::TooManyGroups) => Ok(None),
            _ => Err(malformed()),
        };
        let tops = self.0.iter_mut().map(|share| top(share.next())).collect::<Result<Vec<_>>>()?;
        Ok(tops.into_iter().collect())
    }

    /// The only share's count of distinct values, unless they are too many for it.
    pub fn own_distinct(&mut self) -> Result<Option<u64>> {
        match self.0.first_mut().and_then(Iterator::next) {
            Some(Reply::Count(count)) => Ok(Some(count)),
            Some(Reply::TooManyGroups) => Ok(None),
            _ => Err(malformed()),
        }
    }

    pub fn pages(&mut self) -> Result<Vec<Page>> {
        let page =
            |reply| if let Some(Reply::Page(it)) = reply { Ok(it) } else { Err(malformed()) };
        self.0.iter_mut().map(|share| page(share.next())).collect()
    }

    pub fn number_pages(&mut self) -> Result<Vec<NumberPage>> {
        let page =
            |reply| if let Some(Reply::Numbers(it)) = reply { Ok(it) } else { Err(malformed()) };
        self.0.iter_mut().map(|share| page(share.next())).collect()
    }

    pub fn finish(self) -> Result<()> {
        if self.0.iter().all(|share| share.len() == 0) { Ok(()) } else { Err(malformed()) }
    }
}
