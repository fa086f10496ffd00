//! The values of a `knn_vector` field.

use serde::{Deserialize, Serialize};

/// What a `knn_vector` field holds, and how its vectors are compared.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct VectorType {
    /// How many components each vector has.
    pub dimension: u16,
    /// The distance.
    pub space: VectorSpace,
}

/// A distance between vectors. `docs/vectors.md` fixes the order of its operations.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum VectorSpace {
    /// The sum of the squared differences.
    L2,
    /// 1 minus the cosine of the angle.
    Cosine,
    /// The negated inner product.
    InnerProduct,
    /// The sum of the absolute differences.
    L1,
    /// The greatest absolute difference.
    LInfinity,
}

impl VectorSpace {
    /// Each with its name in a mapping.
    pub const NAMES: [(&str, VectorSpace); 5] = [
        ("l2", Self::L2),
        ("cosinesimil", Self::Cosine),
        ("innerproduct", Self::InnerProduct),
        ("l1", Self::L1),
        ("linf", Self::LInfinity),
    ];

    /// Its name in a mapping.
    pub fn name(self) -> &'static str {
        Self::NAMES[self as usize].0
    }
}

impl VectorType {
    /// As in OpenSearch and pgvector.
    pub const MAX_DIMENSION: u16 = 16_000;

    /// Whether a vector has a distance from those of this type.
    pub fn holds(self, vector: &[f32]) -> bool {
        vector.len() == usize::from(self.dimension)
            && vector.iter().all(|it| it.is_finite())
            && (self.space != VectorSpace::Cosine || vector.iter().any(|&it| it != 0.0))
    }

    /// The vector in a JSON array of numbers, if this type [holds](Self::holds) it.
    pub(crate) fn read(self, json: &str) -> Option<Vec<f32>> {
        let components = json.trim().strip_prefix('[')?.strip_suffix(']')?.split(',');
        let vector: Vec<f32> =
            components.map(|it| it.trim().parse().ok()).collect::<Option<_>>()?;
        self.holds(&vector).then_some(vector)
    }
}
