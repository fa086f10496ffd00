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
    /// The query that matches only these neighbours, which are sorted by distance and then by key.
    pub fn of_neighbours(&self, neighbours: &[(f64, Key)]) -> Query {
        let Some(&(max_distance, _)) = neighbours.last() else { return Query::None };
        let (nearer, furthest) =
            neighbours.split_at(neighbours.partition_point(|it| it.0 < max_distance));
        // A snapshot can see a key twice, so the keys alone are not enough. A nearer row's twin may even
        // be just as far as the furthest neighbour.
        let mut twins = keys_of(nearer);
        twins.retain(|key| furthest.binary_search_by_key(&key, |it| &it.1).is_err());
        let twins = Query::Ids(twins.into());
        let too_far = Bool {
            filter: vec![twins.clone()],
            must_not: vec![self.within(max_distance.next_down(), twins)],
            ..Bool::default()
        };
        let filter = Bool {
            filter: vec![Query::Ids(keys_of(neighbours).into()), self.filter.clone()],
            must_not: vec![Query::Bool(too_far)],
            ..Bool::default()
        };
        self.within(max_distance, Query::Bool(filter))
    }

    fn within(&self, max_distance: f64, filter: Query) -> Query {
        Query::Vector(Box::new(VectorQuery {
            filter,
            max_distance,
            vector: self.vector.clone(),
            ..*self
        }))
    }
}

fn keys_of(neighbours: &[(f64, Key)]) -> Vec<Key> {
    let mut keys = Vec::from_iter(neighbours.iter().map(|(_, key)| key.clone()));
    keys.sort_unstable();
    keys.dedup();
    keys
}

/// Hashes what decides the matches, apart from the filter.
impl Hash for VectorQuery {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.field, self.max_distance.to_bits(), self.min_score.to_bits()).hash(state);
        self.vector.iter().for_each(|component| component.to_bits().hash(state));
    }
}
