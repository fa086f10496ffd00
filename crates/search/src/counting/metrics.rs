//! Boiling a field's values down to [`Figures`].

use snapdex_query::Values;
use snapdex_schema::{FieldType, Mapping, Result};
use snapdex_segment::{number_to_double, vectorised};

use crate::column::Column;
use crate::deadline::Deadline;
use crate::docs::Rows;
use crate::figures::Figures;
use crate::sum::Sum;

/// The figures of some rows. Keywords have only a count.
pub(super) fn figures(
    values: &Values,
    mapping: &Mapping,
    rows: &Rows,
    deadline: &Deadline,
) -> Result<Figures> {
    let is_double = mapping.field(values.field).kind == FieldType::Double;
    let (mut count, mut least, mut most, mut sum) = (0, i128::MAX, i128::MIN, Sum::new());
    let mut block = Vec::new();
    for (view, docs) in rows.parts() {
        let reader = view.part().reader();
        let column = Column::open(values, mapping, &reader);
        docs.each_block(deadline, |docs| {
            match &column {
                Column::Keywords(column) => column.each(docs, |_, _| count += 1),
                Column::Numbers(column) if !docs.is_empty() && column.gather(docs, &mut block) => {
                    let (lowest, highest, total) = vectorised(
                        #[inline(always)]
                        || extremes_and_sum(&block),
                    );
                    (least, most) = (least.min(lowest.into()), most.max(highest.into()));
                    count += block.len() as u64;
                    sum.add_integer(total);
                }
                Column::Numbers(column) => column.each(docs, |_, number| {
                    (count, least, most) = (count + 1, least.min(number), most.max(number));
                    if is_double {
                        sum.add_double(number_to_double(number as i64));
                    } else {
                        sum.add_integer(number);
                    }
                }),
            }
            Ok(())
        })?;
    }
    Ok(Figures { count, extremes: (least <= most).then_some((least, most)), sum: sum.total() })
}

/// The halves of the numbers are added up apart, so that no sum of a block outgrows 64 bits.
#[inline(always)]
fn extremes_and_sum(block: &[i64]) -> (i64, i64, i128) {
    let (mut least, mut most, mut highs, mut lows) = (i64::MAX, i64::MIN, 0, 0);
    for &number in block {
        (least, most) = (least.min(number), most.max(number));
        (highs, lows) = (highs + (number >> 32), lows + i64::from(number as u32));
    }
    (least, most, (i128::from(highs) << 32) + i128::from(lows))
}
