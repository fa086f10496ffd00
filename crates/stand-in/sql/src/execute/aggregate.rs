//! GROUP BY, by hash aggregation. Groups are returned in the order of their first rows.

use foldhash::HashSet;
use foldhash::fast::RandomState;
use indexmap::IndexMap;
use snapdex_rows::BigDecimal;

use crate::error::Result;
use crate::expr::{AggregateFunction, EvalContext, extreme};
use crate::function::ArithmeticOperator;
use crate::memory_accounting::{MemoryCharge, MemoryChargedIterator};
use crate::plan::{AggregateCall, Grouping};
use crate::scheduling::count_work;
use crate::value::{Type, Value};

pub(super) struct HashAggregator {
    groups: IndexMap<Vec<Value>, Vec<Accumulator>, RandomState>,
    /// The current row's key. The buffer is reused to avoid an allocation per row.
    key: Vec<Value>,
    memory: MemoryCharge,
}

/// The groups, after all input rows have been added.
pub(super) struct FinishedGroups(
    MemoryChargedIterator<indexmap::map::IntoIter<Vec<Value>, Vec<Accumulator>>>,
);

#[derive(Clone, Default)]
struct Accumulator {
    count: i64,
    /// The sum of integers, which no number of rows can overflow.
    integers: i128,
    /// Any other sum, or the minimum or maximum so far.
    value: Value,
    /// The size of the largest input so far, which has been charged for `value`.
    held_bytes: usize,
    seen: Option<Box<DistinctValues>>,
}

#[derive(Clone, Default)]
struct DistinctValues(HashSet<Value>);

impl HashAggregator {
    pub fn new(grouping: &Grouping) -> HashAggregator {
        let mut groups = IndexMap::default();
        if grouping.keys.is_empty() {
            groups.insert(Vec::new(), vec![Accumulator::default(); grouping.aggregates.len()]);
        }
        HashAggregator { groups, key: Vec::new(), memory: MemoryCharge::default() }
    }

    pub fn add(&mut self, grouping: &Grouping, row: &[Value], env: &EvalContext) -> Result<()> {
        self.key.clear();
        for key in &grouping.keys {
            let value = key.eval(row, env)?;
            count_work(value.size_bytes())?;
            self.key.push(value);
        }
        let ordinal = match self.groups.get_index_of(&self.key) {
            Some(ordinal) => ordinal,
            None => {
                let fresh = vec![Accumulator::default(); grouping.aggregates.len()];
                self.memory.hold(&self.key)?;
                self.memory.hold_bytes(size_of_val(&fresh[..]))?;
                self.groups.insert_full(self.key.clone(), fresh).0
            }
        };
        for (accumulator, aggregation) in self.groups[ordinal].iter_mut().zip(&grouping.aggregates)
        {
            if aggregation.filter.holds(row, env)? {
                let value = aggregation.argument.eval(row, env)?;
                accumulator.add(aggregation, value, &mut self.memory)?;
            }
        }
        Ok(())
    }

    pub fn finish(self) -> FinishedGroups {
        FinishedGroups(self.memory.keep_with(self.groups))
    }
}

impl FinishedGroups {
    /// The next group's keys and aggregates.
    pub fn next(&mut self, grouping: &Grouping) -> Result<Option<Vec<Value>>> {
        let Some((mut row, accumulators)) = self.0.next() else { return Ok(None) };
        for (accumulator, aggregation) in accumulators.into_iter().zip(&grouping.aggregates) {
            row.push(accumulator.finish(aggregation)?);
        }
        Ok(Some(row))
    }
}

impl Accumulator {
    fn add(
        &mut self,
        aggregation: &AggregateCall,
        value: Value,
        memory: &mut MemoryCharge,
    ) -> Result<()> {
        if value.is_null() {
            return Ok(());
        }
        if aggregation.aggregate.is_distinct {
            if !self.seen.get_or_insert_default().0.insert(value.clone()) {
                return Ok(());
            }
            memory.hold_bytes(value.size_bytes())?;
        }
        let bytes = value.size_bytes() - size_of::<Value>();
        count_work(bytes)?;
        if bytes > self.held_bytes && aggregation.aggregate.fold != AggregateFunction::Count {
            memory.hold_bytes(bytes - self.held_bytes)?;
            self.held_bytes = bytes;
        }
        self.count += 1;
        self.value = match (aggregation.aggregate.fold, std::mem::take(&mut self.value), value) {
            (AggregateFunction::Count, ..) => Value::Null,
            (AggregateFunction::Extreme(side), best, value) => extreme(side, best, value)?,
            (_, _, Value::Int(value)) => {
                self.integers += i128::from(value);
                Value::Null
            }
            (_, Value::Null, first) => first,
            (_, sum, value) => ArithmeticOperator::Add.apply(&sum, &value, aggregation.kind)?,
        };
        Ok(())
    }

    fn finish(self, aggregation: &AggregateCall) -> Result<Value> {
        let AggregateCall { aggregate, argument, kind, .. } = aggregation;
        let sum = match (aggregate.fold, kind) {
            (AggregateFunction::Count, _) => return Ok(self.count.into()),
            (AggregateFunction::Extreme(_), _) => return Ok(self.value),
            _ if self.count == 0 => return Ok(Value::Null),
            (_, Type::Int8) => Value::integer(self.integers.try_into().ok(), *kind)?,
            _ if argument.kind.is_integer() => BigDecimal::from(self.integers).into(),
            _ => self.value,
        };
        let count = match (aggregate.fold, kind) {
            (AggregateFunction::Mean, Type::Numeric) => BigDecimal::from(self.count).into(),
            (AggregateFunction::Mean, _) => Value::Float(self.count as f64),
            _ => return Ok(sum),
        };
        ArithmeticOperator::Divide.apply(&sum, &count, *kind)
    }
}
