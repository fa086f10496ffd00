//! The `knn` query.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use snapdex_schema::{FieldId, Key, VectorSpace};

use super::{Bool, Query};

/// The rows whose vectors are near enough to one, scored by their distances.
#[derive(Clone, Debug, PartialEq)]
pub struct VectorQuery {
    /// A `knn_vector`.
    pub field: FieldId,
    /// The field's space.
    pub space: VectorSpace,
    /// One that the field could hold.
    pub vector: Arc<[f32]>,
    /// Only the rows that match count. Its scores are ignored.
    pub filter: Query,
    /// A row that is further does not match.
    pub max_distance: f64,
    /// Nor does one that scores less, before the boost.
    pub min_score: f32,
    /// The product of the boosts above it.
    pub boost: f32,
}

impl VectorQuery {
    /// The query that matches only these neighbours, which come with their distances, nearest first.
    pub fn of_neighbours(&self, neighbours: &[(f64, Key)]) -> Query {
        let Some(&(max_distance, _)) = neighbours.last() else { return Query::None };
        let mut keys = Vec::from_iter(neighbours.iter().map(|(_, key)| key.clone()));
        keys.sort_unstable();
        keys.dedup();
        // A snapshot can see a key twice, so the keys alone are not enough.
        let filter = Query::Bool(Bool {
            filter: vec![Query::Ids(keys), self.filter.clone()],
            ..Bool::default()
        });
        Query::Vector(Box::new(VectorQuery {
            filter,
            max_distance,
            vector: self.vector.clone(),
            ..*self
        }))
    }
}

/// Hashes what decides the matches, apart from the filter.
impl Hash for VectorQuery {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.field, self.max_distance.to_bits(), self.min_score.to_bits()).hash(state);
        self.vector.iter().for_each(|component| component.to_bits().hash(state));
    }
}
