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
        self.check(vector).is_ok()
    }

    fn check(self, vector: &[f32]) -> Result<(), VectorError> {
        if !vector.iter().all(|it| it.is_finite()) {
            Err(VectorError::NotNumbers)
        } else if vector.len() != usize::from(self.dimension) {
            Err(VectorError::Dimension { wanted: self.dimension, given: vector.len() })
        } else if self.space == VectorSpace::Cosine && vector.iter().all(|&it| it == 0.0) {
            Err(VectorError::Zero)
        } else {
            Ok(())
        }
    }

    /// The vector in a JSON array of numbers. `null` and an empty array are no value. The array may
    /// be in a string, which is what `to_jsonb` makes of pgvector's type, and so may each number.
    pub(crate) fn read(self, json: &str) -> Result<Option<Vec<f32>>, VectorError> {
        let json = json.trim();
        let array = json.trim_matches('"').strip_prefix('[').and_then(|it| it.strip_suffix(']'));
        if json == "null" || array.is_some_and(|it| it.trim().is_empty()) {
            return Ok(None);
        }
        let number = |text: &str| text.trim().trim_matches('"').parse().unwrap_or(f32::NAN);
        let vector = Vec::from_iter(array.ok_or(VectorError::NotNumbers)?.split(',').map(number));
        self.check(&vector).map(|()| Some(vector))
    }
}

/// Why a `knn_vector` cannot hold a row's value. Each message follows the field's name.
#[derive(Debug, PartialEq, thiserror::Error)]
pub(crate) enum VectorError {
    #[error("has {wanted} dimensions, and cannot hold a vector of {given}")]
    Dimension { wanted: u16, given: usize },
    #[error("holds only a flat array of finite numbers that fit a 32-bit float")]
    NotNumbers,
    #[error("cannot hold a vector of zeros, which has no angle for [cosinesimil]")]
    Zero,
    #[error("holds one vector for each row, and not several below an array of objects")]
    Several,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_vector_or_its_numbers_may_be_in_strings() {
        let kind = VectorType { dimension: 2, space: VectorSpace::L2 };
        for json in ["[1, 2.5]", r#""[1,2.5]""#, r#"["1", "2.5"]"#] {
            assert_eq!(kind.read(json), Ok(Some(vec![1.0, 2.5])), "{json}");
        }
        for json in [r#"["1", "NaN"]"#, r#"["1", "a"]"#, "[[1, 2]]", r#""1,2""#] {
            assert_eq!(kind.read(json), Err(VectorError::NotNumbers), "{json}");
        }
        assert_eq!(kind.read(r#""[1]""#), Err(VectorError::Dimension { wanted: 2, given: 1 }));
        assert_eq!(["null", "[ ]"].map(|json| kind.read(json)), [Ok(None), Ok(None)]);
    }
}
