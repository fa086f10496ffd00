//! Vectors, and `knn` queries.

use rand::RngExt;
use serde_json::{Value, json};
use snapdex_schema::{VectorSpace, VectorType};

use super::Random;

impl Random {
    /// The same source, for a table that also has a `knn_vector` called `embedding`.
    pub fn with_vectors(mut self) -> Random {
        let space = self.pick(&VectorSpace::NAMES).1;
        Random {
            vectors: Some(VectorType { dimension: self.pick(&[1, 3, 16, 37, 130]), space }),
            ..self
        }
    }

    /// A value of the column, which now and then is no vector.
    pub(super) fn embedding(&mut self, kind: VectorType) -> Value {
        match self.below(40) {
            0 if kind.space != VectorSpace::Cosine => json!(vec![0.0; kind.dimension.into()]),
            1 => self.pick(&[json!([]), json!(null)]),
            _ => json!(self.vector(kind)),
        }
    }

    /// Vectors that tie, that differ by less than a code, and that one component outweighs.
    fn vector(&mut self, kind: VectorType) -> Vec<f32> {
        let scale = if self.chance(self.extreme_share) {
            self.pick(&[1e-43, 1e-20, 1e3, 1e35])
        } else {
            1.0
        };
        let noise = self.pick(&[0.0, 1e-6, 1e-3, 1.0, 1.0]);
        let centre = self.rank() as f32;
        let component = |at: u16| {
            ((centre + 1.0) * f32::from(at + 1)).sin()
                + noise * self.rng.random_range(-1.0..1.0_f32)
        };
        let mut vector = Vec::from_iter((0..kind.dimension).map(component).map(|it| it * scale));
        vector[0] *= self.pick(&[1.0, 1.0, 1.0, 300.0]);
        if kind.holds(&vector) { vector } else { self.vector(kind) }
    }

    pub(super) fn knn(&mut self, kind: VectorType) -> Value {
        let mut options = json!({"vector": self.vector(kind)});
        match self.below(6) {
            0 => options["max_distance"] = self.pick(&[-1.0, 0.0, 0.3, 20.0]).into(),
            1 => options["min_score"] = self.pick(&[0.02, 0.5, 1.0]).into(),
            2 if self.chance(0.2) => return json!({"exists": {"field": "embedding"}}),
            _ => options["k"] = self.pick(&[1, 2, 10, 10, 100]).into(),
        }
        self.maybe(0.4, &mut options, "filter", Self::range);
        json!({"knn": {"embedding": self.boosted(options)}})
    }
}
