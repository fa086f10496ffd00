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

/// A distance between vectors. `query/README.md` fixes the order of its operations.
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

    /// The vector in a JSON array of numbers, if this type [holds](Self::holds) it. The array may be
    /// in a string, which is what `to_jsonb` makes of pgvector's type, and so may each number.
    pub(crate) fn read(self, json: &str) -> Option<Vec<f32>> {
        let components =
            json.trim().trim_matches('"').strip_prefix('[')?.strip_suffix(']')?.split(',');
        let vector: Vec<f32> =
            components.map(|it| it.trim().trim_matches('"').parse().ok()).collect::<Option<_>>()?;
        self.holds(&vector).then_some(vector)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_vector_or_its_numbers_may_be_in_strings() {
        let kind = VectorType { dimension: 2, space: VectorSpace::L2 };
        for json in ["[1, 2.5]", r#""[1,2.5]""#, r#"["1", "2.5"]"#] {
            assert_eq!(kind.read(json), Some(vec![1.0, 2.5]), "{json}");
        }
        for json in [r#"["1", "NaN"]"#, r#"["1", "a"]"#, r#""[1]""#, r#""1,2""#] {
            assert_eq!(kind.read(json), None, "{json}");
        }
    }
}
