//! Distances between vectors, and the nearest rows.

use snapdex_query::{Expansion, FunctionScore, Query, Request, VectorQuery};
use snapdex_schema::{Document, Key, VectorSpace};

/// The distance of a row's vector from the query's, if it has one.
pub fn distance(query: &VectorQuery, row: &Document) -> Option<f64> {
    let own = row.vector(query.field)?;
    let pairs =
        Vec::from_iter(query.vector.iter().zip(own).map(|(&a, b)| (f64::from(a), f64::from(b))));
    let sum = |term: fn(f64, f64) -> f64| {
        let every_16th =
            |first| pairs.iter().skip(first).step_by(16).fold(0.0, |sum, &(a, b)| sum + term(a, b));
        (0..16).map(every_16th).sum::<f64>()
    };
    Some(match query.space {
        VectorSpace::L2 => sum(|a, b| (a - b) * (a - b)),
        VectorSpace::L1 => sum(|a, b| (a - b).abs()),
        VectorSpace::LInfinity => pairs.iter().map(|(a, b)| (a - b).abs()).fold(0.0, f64::max),
        VectorSpace::InnerProduct => -sum(|a, b| a * b),
        VectorSpace::Cosine => {
            1.0 - sum(|a, b| a * b) / (sum(|a, _| a * a) * sum(|_, b| b * b)).sqrt()
        }
    })
}

pub fn score(space: VectorSpace, distance: f64, boost: f32) -> f32 {
    let unboosted = if space == VectorSpace::Cosine {
        (2.0 - distance.min(2.0)) / 2.0
    } else if distance < 0.0 {
        1.0 - distance
    } else {
        1.0 / (1.0 + distance)
    };
    FunctionScore::bounded(unboosted * f64::from(boost)) as f32
}

/// For each of a request's `knn` queries, its `k` and the nearest rows so far, among others.
#[derive(Clone)]
pub struct Neighbours<'a>(Vec<(&'a VectorQuery, usize, Vec<Neighbour>)>);

type Neighbour = (f64, Key);

impl<'a> Neighbours<'a> {
    pub fn needed_by(request: &'a Request) -> Self {
        let mut all = Vec::new();
        for expansion in request.expansions() {
            if let Expansion::Neighbours { query, k } = expansion {
                all.push((query, *k, Vec::new()));
            }
        }
        Neighbours(all)
    }

    pub fn needs_no_rows(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add(&mut self, row: &Document, matches: impl Fn(&Query) -> bool) {
        for (query, k, rows) in self.0.iter_mut().filter(|(query, ..)| matches(&query.filter)) {
            rows.extend(distance(query, row).map(|distance| (distance, row.row.key.clone())));
            if rows.len() > 2 * *k {
                *rows = nearest(rows, *k);
            }
        }
    }

    pub fn merge(&mut self, other: Neighbours) {
        self.0.iter_mut().zip(other.0).for_each(|(ours, theirs)| ours.2.extend(theirs.2));
    }

    /// The plain query for an expansion, if it is one of these.
    pub fn rewrite(&self, expansion: &Expansion) -> Option<Query> {
        let Expansion::Neighbours { query, k } = expansion else { return None };
        let (.., rows) = self.0.iter().find(|it| it.0 == query && it.1 == *k)?;
        Some(query.of_neighbours(&nearest(rows, *k)))
    }
}

fn nearest(rows: &[Neighbour], k: usize) -> Vec<Neighbour> {
    let mut rows = rows.to_vec();
    rows.sort_by(|a, b| a.partial_cmp(b).expect("no distance is NaN"));
    rows.truncate(k);
    rows
}
