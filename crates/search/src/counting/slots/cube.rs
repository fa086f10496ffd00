//! Aggregations inside each other, counted for all their buckets at once.
//!
//! The general way shares the rows out among the buckets, level by level and round by round. If
//! there are few enough combinations of groups, one pass over the rows can fill a *cell* for each:
//!
//! ```text
//!                Jan       Feb     …
//!   boots     12, Σ 840   9, Σ 512         terms ► date_histogram ► sum
//!   coats      7, Σ 990   0, Σ   0
//! ```
//!
//! Every ask about a level, in any bucket and any round, is then read from that level's cells. They
//! are filled when the first such ask comes.

use std::cell::OnceCell;
use std::slice;

use foldhash::HashMap;
use snapdex_query::{Aggregation, AggregationKind, Histogram, Metric, MetricKind, Terms};
use snapdex_schema::{FieldType, Result};
use snapdex_segment::Ordinal;

use super::Ground;
use super::axis::{Axis, AxisKey, Block, Reading, narrow_bounds};
use super::cells::{Cells, Measure};
use crate::cache::Memo;
use crate::counting::counts::{page_of, top_of};
use crate::docs::Rows;
use crate::label::Label;
use crate::round::{Ask, Group, Page, Reply, malformed};
use crate::steps::Stepper;

/// The most cells of a whole cube, where each measure counts as one more.
const MOST_CELLS: usize = 1 << 21;
/// So many cells are always worth filling. Beyond that, there must be a row for each.
const FREE_CELLS: usize = 2048;
/// Finding a slot's label costs about as much as so many rows do the general way.
const ROWS_A_SLOT: usize = 8;
/// So many labels are always worth finding.
const FREE_SLOTS: usize = 64;

/// A `terms` or a histogram, with all that is inside it.
pub(crate) struct Cube {
    axis: Axis,
    slots: usize,
    /// The groups that there can be, in the order of their labels.
    groups: Vec<(Label, u32)>,
    slots_by_label: OnceCell<HashMap<Label, u32>>,
    measures: Vec<Measure>,
    subs: Vec<Sub>,
    cells: OnceCell<Cells>,
}

enum Sub {
    /// A place in `measures`.
    Metric(usize),
    Cube(Box<Cube>),
}

/// A level as the cache keeps it.
struct Kept {
    axes: Vec<(AxisKey, usize)>,
    measures: Vec<Measure>,
    cells: Cells,
}

/// One round's way through a cube.
struct Visit<'a, 'b> {
    rows: &'a Rows<'a>,
    memo: Option<&'a Memo<'a>>,
    ground: Ground<'a>,
    allowance: usize,
    asks: &'a mut slice::Iter<'b, Ask>,
    replies: &'a mut Vec<Reply>,
    /// The axes from the top down to the level that is being visited.
    axes: Vec<(&'a Axis, usize)>,
}

impl Cube {
    /// The cube of an aggregation, if it can have one, and that is worth it for so many rows.
    pub fn new(of: &Aggregation, rows: usize, ground: Ground) -> Option<Self> {
        Cube::within(of, 1, &mut MOST_CELLS.min(FREE_CELLS + rows), ground)
    }

    /// The cube of an aggregation that is inside so many cells.
    fn within(of: &Aggregation, outer: usize, room: &mut usize, ground: Ground) -> Option<Self> {
        let most = (*room / outer).min(FREE_SLOTS + room.saturating_sub(FREE_CELLS) / ROWS_A_SLOT);
        let (axis, slots, mut groups) = match &of.kind {
            AggregationKind::Terms(terms) => of_terms(terms, most, ground)?,
            AggregationKind::Histogram(histogram) => of_steps(histogram, most, ground)?,
            _ => return None,
        };
        groups.sort_unstable();
        let (mut measures, mut subs) = (Vec::new(), Vec::new());
        *room = room.checked_sub(outer * slots)?;
        for sub in &of.subs {
            subs.push(match &sub.kind {
                AggregationKind::Metric(metric) => {
                    *room = room.checked_sub(outer * slots)?;
                    measures.push(measure(metric, ground)?);
                    Sub::Metric(measures.len() - 1)
                }
                _ => Sub::Cube(Cube::within(sub, outer * slots, room, ground)?.into()),
            });
        }
        let (slots_by_label, cells) = Default::default();
        Some(Cube { axis, slots, groups, slots_by_label, measures, subs, cells })
    }

    /// Takes the next ask, and those that it announces. `rows` must be the same every time.
    pub fn reply<'a>(
        &'a self,
        (rows, memo): (&'a Rows<'a>, Option<&'a Memo<'a>>),
        (asks, allowance): (&'a mut slice::Iter<Ask>, usize),
        replies: &'a mut Vec<Reply>,
        ground: Ground<'a>,
    ) -> Result<()> {
        Visit { rows, memo, ground, allowance, asks, replies, axes: Vec::new() }
            .level(self, Some(0))
    }

    /// The cell of a group in a bucket of the level above, unless no row can be in it.
    fn cell(&self, outer: Option<usize>, label: &Label) -> Option<usize> {
        let slots = self.slots_by_label.get_or_init(|| self.groups.iter().cloned().collect());
        Some(outer? * self.slots + *slots.get(label)? as usize)
    }
}

impl<'a> Visit<'a, '_> {
    fn level(&mut self, cube: &'a Cube, outer: Option<usize>) -> Result<()> {
        self.axes.push((&cube.axis, cube.slots));
        match self.asks.next().ok_or_else(malformed)? {
            Ask::Skip => {}
            Ask::Within(labels) => {
                labels.iter().try_for_each(|label| self.bucket(cube, cube.cell(outer, label)))?;
            }
            Ask::Count(labels) => {
                let cells = self.cells(cube)?;
                let rows = |label| cube.cell(outer, label).map_or(0, |cell| cells.rows[cell]);
                self.replies.extend(labels.iter().map(|label| Reply::Count(rows(label).into())));
            }
            &Ask::Top { size, spare } => {
                let groups = self.groups(cube, outer)?;
                let total = groups.iter().map(|group| group.count).sum();
                let top = top_of(groups, size, spare, self.allowance, total);
                self.replies.push(Reply::Top(top.into()));
            }
            Ask::Page { after, limit } => {
                let page = self.page(cube, outer, after.as_ref(), *limit)?;
                self.replies.push(Reply::Page(page));
            }
            Ask::Figures | Ask::Distinct | Ask::Numbers { .. } | Ask::Each => {
                return Err(malformed());
            }
        }
        self.axes.pop();
        Ok(())
    }

    fn bucket(&mut self, cube: &'a Cube, cell: Option<usize>) -> Result<()> {
        self.ground.deadline.spend(16)?;
        cube.subs.iter().try_for_each(|sub| match sub {
            Sub::Cube(inner) => self.level(inner, cell),
            &Sub::Metric(measure) => match self.asks.next() {
                Some(Ask::Skip) => Ok(()),
                Some(Ask::Figures) => {
                    let cells = self.cells(cube)?;
                    let figures = cell.map(|cell| cells.figures(measure, cell));
                    self.replies.push(Reply::Figures(figures.unwrap_or_default().into()));
                    Ok(())
                }
                _ => Err(malformed()),
            },
        })
    }

    fn page(
        &self,
        cube: &'a Cube,
        outer: Option<usize>,
        after: Option<&Label>,
        limit: usize,
    ) -> Result<Page> {
        let mut groups = self.groups(cube, outer)?;
        let total = groups.iter().map(|group| group.count).sum();
        groups.drain(..groups.partition_point(|group| Some(&group.label) <= after));
        Ok(page_of(groups, limit.max(1), self.allowance, total))
    }

    /// The groups of one bucket of the level above, in the order of their labels.
    fn groups(&self, cube: &'a Cube, outer: Option<usize>) -> Result<Vec<Group>> {
        self.ground.deadline.spend(cube.slots)?;
        let Some(outer) = outer else { return Ok(Vec::new()) };
        let rows = &self.cells(cube)?.rows[outer * cube.slots..];
        let groups = cube.groups.iter().map(|(label, slot)| (label, rows[*slot as usize]));
        let group =
            |(label, rows): (&Label, u32)| Group { label: label.into(), count: rows.into() };
        Ok(groups.filter(|&(_, rows)| rows > 0).map(group).collect())
    }

    fn cells(&self, cube: &'a Cube) -> Result<&'a Cells> {
        match cube.cells.get() {
            Some(cells) => Ok(cells),
            None => self.fill(&cube.measures).map(|it| cube.cells.get_or_init(|| it)),
        }
    }

    fn fill(&self, measures: &[Measure]) -> Result<Cells> {
        let Some(memo) = self.memo.filter(|_| measures.iter().all(|it| !it.has_extremes)) else {
            return Cells::count(&self.axes, measures, self.rows, self.ground);
        };
        let corrected = |cells: &Cells, added, removed| {
            let mut cells = cells.clone();
            cells.add::<1>(&self.axes, measures, added, self.ground.deadline)?;
            cells.add::<-1>(&self.axes, measures, removed, self.ground.deadline)?;
            Ok(cells)
        };
        let axes: Vec<_> = self.axes.iter().map(|&(axis, slots)| (axis.key(), slots)).collect();
        let fits = |kept: &Kept| kept.axes == axes && kept.measures == measures;
        if let Some(kept) = memo.find(fits) {
            memo.note_hit();
            return corrected(&kept.cells, &memo.added, &memo.removed);
        }
        let cells = Cells::count(&self.axes, measures, self.rows, self.ground)?;
        let base = corrected(&cells, &memo.removed, &memo.added)?;
        let kept = Kept { axes: axes.clone(), measures: measures.to_vec(), cells: base };
        memo.keep(kept, cells.size_bytes(), fits);
        Ok(cells)
    }
}

/// An axis, how many slots it has, and the label of each slot but NULL's.
type Labelled = (Axis, usize, Vec<(Label, u32)>);

fn of_terms(terms: &Terms, most: usize, ground: Ground) -> Option<Labelled> {
    let is_array =
        ground.mapping.field(terms.values.field).kind == FieldType::Keyword { array: true };
    let axis = Axis::of_values(&terms.values, ground)
        .filter(|axis| !is_array && terms.min_doc_count > 0 && axis.len() <= most)?;
    // The number of slots must be known beforehand, so every term is given its own now.
    let mut block = Block::default();
    for view in ground.views {
        if let Reading::Words(words) = axis.open(view.part(), &view.part().reader()) {
            let terms = Some(words.terms().len()).filter(|&terms| terms as usize <= most)?;
            block.ordinals.splice(.., (0..terms).map(Ordinal));
            words.translate(&mut block);
        }
    }
    let slots = Some(axis.len()).filter(|&slots| slots <= most)?;
    let descending = terms.order.last().is_some_and(|by_key| by_key.descending);
    let groups = axis.labels(1..slots as u32, descending).into_iter().zip(1..).collect();
    Some((axis, slots, groups))
}

fn of_steps(histogram: &Histogram, most: usize, ground: Ground) -> Option<Labelled> {
    let field = histogram.values.field;
    let (least, greatest) = narrow_bounds(field, ground)?;
    let mut stepper = Stepper::new(&histogram.steps, ground.mapping.field(field).kind);
    let starts = stepper.starts(least..=greatest, most)?;
    let edges = starts.iter().skip(1).map(|&(start, _)| start).collect();
    let axis = Axis::of_edges(&histogram.values, edges, ground)?;
    let descending = histogram.order.last().is_some_and(|by_key| by_key.descending);
    let labels = starts.iter().map(|&(_, step)| Label::of_number(step, descending));
    Some((axis, starts.len() + 1, labels.zip(1..).collect()))
}

fn measure(metric: &Metric, ground: Ground) -> Option<Measure> {
    let field = metric.values.field;
    let kind = ground.mapping.field(field).kind;
    let has_extremes = match metric.kind {
        _ if matches!(kind, FieldType::Double | FieldType::Keyword { .. }) => return None,
        MetricKind::Cardinality => return None,
        MetricKind::ValueCount | MetricKind::Sum | MetricKind::Avg => false,
        MetricKind::Min | MetricKind::Max | MetricKind::Stats => true,
    };
    narrow_bounds(field, ground).filter(|_| metric.values.missing.is_none())?;
    Some(Measure { field, has_extremes })
}
