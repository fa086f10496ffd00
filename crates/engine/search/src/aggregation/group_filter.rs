//! Applies the `include` and `exclude` of a `terms` to its groups.
//!
//! Rows are counted as if there were no filter, and then each group is tested once. So a pattern
//! is run only on the values that the matches have, and never on a whole dictionary.

use snapdex_query::{Aggregation, AggregationKind, Scalar, TermFilter};
use snapdex_schema::{Mapping, Result};
use snapdex_segment::number_to_double;

use super::group_by::GroupBy;
use super::row_block::{BLOCK_ROWS, BucketOrdinal};
use crate::deadline::Deadline;
use crate::ordered_key::{DecodedValue, OrderedKey};

pub(super) struct GroupFilter<'a> {
    pub filter: &'a TermFilter,
    is_of_doubles: bool,
    /// For each group that has been tested.
    is_accepted: Vec<bool>,
}

impl<'a> GroupFilter<'a> {
    pub fn of(aggregation: &'a Aggregation, mapping: &Mapping) -> Option<Self> {
        let AggregationKind::Terms(terms) = &aggregation.kind else { return None };
        Some(GroupFilter {
            filter: terms.filter.as_deref()?,
            is_of_doubles: mapping.field(terms.values.field).kind.is_double(),
            is_accepted: Vec::new(),
        })
    }

    pub fn test_new_groups(&mut self, by: &GroupBy, deadline: &Deadline) -> Result<()> {
        let len = by.last().1.len();
        for start in (self.is_accepted.len()..len).step_by(BLOCK_ROWS) {
            let groups = Vec::from_iter(
                start as BucketOrdinal..len.min(start + BLOCK_ROWS) as BucketOrdinal,
            );
            for ordered_key in by.ordered_keys(&groups, deadline)? {
                deadline.spend(ordered_key.bytes().len())?;
                self.is_accepted.push(accepts_key(self.filter, &ordered_key, self.is_of_doubles));
            }
        }
        Ok(())
    }

    /// The group must have been tested.
    pub fn accepts(&self, group: BucketOrdinal) -> bool {
        self.is_accepted[group as usize]
    }

    pub fn clear(&mut self) {
        self.is_accepted = Vec::new();
    }
}

pub(super) fn accepts_key(filter: &TermFilter, key: &OrderedKey, is_double: bool) -> bool {
    key.values().all(|value| match value {
        DecodedValue::Null => false,
        DecodedValue::Text(text) => filter.accepts(&Scalar::Text(text)),
        DecodedValue::Number(it) if is_double => {
            filter.accepts(&Scalar::double(number_to_double(it as i64)))
        }
        DecodedValue::Number(number) => filter.accepts(&Scalar::Int(number)),
    })
}
