//! The distances of stored vectors from a query's, and lower bounds on them.
//!
//! A distance is computed in `f64`, in a fixed order and without fused operations, so every processor
//! gets the same bits. The bounds only decide which distances need to be computed.

use std::cell::OnceCell;
use std::sync::Arc;

use snapdex_query::{FunctionScore, VectorQuery};
use snapdex_schema::{Result, VectorSpace, VectorType};
use snapdex_segment::{Doc, Quantisation, VectorColumn, vectorised};

use crate::deadline::Deadline;

/// Component `i` goes to the partial sum `i % LANES`.
const LANES: usize = 16;
/// The query's codes are as fine as a sum of products in 32 bits allows.
const MAX_QUERY_CODE: i16 =
    (i32::MAX / VectorType::MAX_DIMENSION as i32 / VectorColumn::MAX_CODE as i32) as i16;
/// Far more than the relative error of any sum here.
const ROUNDING_MARGIN: f64 = 1e-9;
/// Comparing this many components is about as much work as testing one doc.
const COMPONENTS_PER_WORK: usize = 16;

/// A query's vector, prepared for being compared with many.
pub(crate) struct DistanceMeter {
    space: VectorSpace,
    vector: Arc<[f32]>,
    squared_length: f64,
    /// It is made on first use.
    quantised: OnceCell<(Quantisation, Vec<i16>)>,
    buffer: Vec<f32>,
}

impl DistanceMeter {
    pub fn new(query: &VectorQuery) -> Self {
        DistanceMeter {
            space: query.space,
            vector: query.vector.clone(),
            squared_length: inner_product(&query.vector, &query.vector),
            quantised: OnceCell::new(),
            buffer: Vec::new(),
        }
    }

    /// The distance of a doc that has a vector.
    pub fn distance(
        &mut self,
        column: &VectorColumn,
        doc: Doc,
        deadline: &Deadline,
    ) -> Result<f64> {
        deadline.spend(4 * self.vector.len() / COMPONENTS_PER_WORK)?;
        column.read(doc, &mut self.buffer)?;
        let [ours, theirs] = [&self.vector[..], &self.buffer];
        let add = |a, b| a + b;
        Ok(match self.space {
            VectorSpace::L2 => combine(ours, theirs, |a, b| (a - b) * (a - b), add),
            VectorSpace::L1 => combine(ours, theirs, |a, b| (a - b).abs(), add),
            VectorSpace::LInfinity => combine(ours, theirs, |a, b| (a - b).abs(), f64::max),
            VectorSpace::InnerProduct => 0.0 - inner_product(ours, theirs),
            VectorSpace::Cosine => {
                1.0 - inner_product(ours, theirs)
                    / (self.squared_length * inner_product(theirs, theirs)).sqrt()
            }
        })
    }

    /// The docs that have a vector, each with a distance that its own is not below.
    pub fn lower_bounds(
        &self,
        column: &VectorColumn,
        docs: &[Doc],
        deadline: &Deadline,
    ) -> Result<Vec<(Doc, f64)>> {
        deadline.spend(docs.len() * self.vector.len() / COMPONENTS_PER_WORK)?;
        let (ours, our_codes) =
            self.quantised.get_or_init(|| Quantisation::of(&self.vector, MAX_QUERY_CODE));
        let mut bounds = Vec::with_capacity(docs.len());
        vectorised(
            #[inline(always)]
            || {
                column.each_quantised(
                    docs,
                    #[inline(always)]
                    |doc, theirs, codes| {
                        let products = our_codes
                            .iter()
                            .zip(codes)
                            .map(|(&a, &b)| i32::from(a).wrapping_mul(b.into()));
                        bounds.push((
                            doc,
                            lower_bound(
                                self.space,
                                *ours,
                                theirs,
                                products.fold(0, i32::wrapping_add),
                            ),
                        ));
                    },
                )
            },
        )?;
        Ok(bounds)
    }

    /// The score at a distance. It never rises with the distance.
    pub fn score(&self, distance: f64, boost: f32) -> f32 {
        let score = match self.space {
            VectorSpace::Cosine => ((2.0 - distance) / 2.0).max(0.0),
            VectorSpace::InnerProduct if distance < 0.0 => 1.0 - distance,
            VectorSpace::L2
            | VectorSpace::L1
            | VectorSpace::LInfinity
            | VectorSpace::InnerProduct => 1.0 / (1.0 + distance),
        };
        FunctionScore::bounded(score * f64::from(boost)) as f32
    }
}

/// The least that two vectors' distance can be, given the inner product of their codes.
#[inline(always)]
fn lower_bound(space: VectorSpace, a: Quantisation, b: Quantisation, of_codes: i32) -> f64 {
    let [a_error, b_error] = [f64::from(a.error), f64::from(b.error)];
    // By the Cauchy-Schwarz inequality, an error moves a product by at most its length times the other's.
    let slack = a.length * b_error + a_error * (b.length + b_error);
    let margin = ROUNDING_MARGIN * (a.length * b.length + slack);
    let max_product = f64::from(a.step) * f64::from(b.step) * f64::from(of_codes) + slack + margin;
    let squares = (a.length * a.length + b.length * b.length) * (1.0 - ROUNDING_MARGIN);
    match space {
        VectorSpace::L2 => (squares - 2.0 * max_product).max(0.0),
        VectorSpace::Cosine => 1.0 - max_product / (a.length * b.length),
        VectorSpace::InnerProduct => -max_product,
        VectorSpace::L1 | VectorSpace::LInfinity => 0.0,
    }
}

fn inner_product(a: &[f32], b: &[f32]) -> f64 {
    combine(a, b, |a, b| a * b, |a, b| a + b)
}

/// Folds a term for each pair of components, first within each lane and then across the lanes.
#[inline]
fn combine(
    a: &[f32],
    b: &[f32],
    term: impl Fn(f64, f64) -> f64,
    fold: impl Fn(f64, f64) -> f64,
) -> f64 {
    let (a_chunks, a_rest) = a.as_chunks::<LANES>();
    let (b_chunks, b_rest) = b.as_chunks::<LANES>();
    let mut lanes = vectorised(
        #[inline(always)]
        || {
            let mut lanes = [0.0; LANES];
            for (a, b) in a_chunks.iter().zip(b_chunks) {
                for at in 0..LANES {
                    lanes[at] = fold(lanes[at], term(a[at].into(), b[at].into()));
                }
            }
            lanes
        },
    );
    for (lane, (&a, &b)) in lanes.iter_mut().zip(a_rest.iter().zip(b_rest)) {
        *lane = fold(*lane, term(a.into(), b.into()));
    }
    lanes.into_iter().fold(0.0, fold)
}
