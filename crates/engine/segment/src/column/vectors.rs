//! Vectors, each stored exactly and again with one byte for each component.
//!
//! A scan for neighbours is bound by memory, so it reads the bytes. They come with the length of their
//! rounding error, which bounds the true distance, so only a few exact vectors need to be read. This
//! is the VA-file of Weber, Schek and Blott (VLDB 1998), with a scale for each vector.

use super::keywords::LengthColumn;
use super::packed_ints::PackedInts;
use super::strings::StringArray;
use crate::block_cache::BlockSet;
use crate::error::ReadError;
use crate::ids::Doc;

/// One `knn_vector` field of one part. A doc without a vector has two empty strings.
#[derive(Clone, Copy, Default)]
pub struct VectorColumn<'a> {
    pub(crate) present: PackedInts<'a>,
    pub(crate) exact: StringArray<'a>,
    pub(crate) quantised: StringArray<'a>,
}

/// How a vector relates to the small integers, or *codes*, that stand for it.
#[derive(Clone, Copy)]
pub struct Quantisation {
    /// A component is about its code times this.
    pub step: f32,
    /// The vector is no further than this from what its codes stand for.
    pub error: f32,
    /// The vector's own length.
    pub length: f64,
}

impl Quantisation {
    /// Rounds a vector to codes that are no further from 0 than `max_code`.
    pub fn of(vector: &[f32], max_code: i16) -> (Quantisation, Vec<i16>) {
        let step = vector.iter().fold(0.0, |most, it| it.abs().max(most)) / f32::from(max_code);
        let code = |component: &f32| {
            ((component / step + 0.5_f32.copysign(*component)) as i16).clamp(-max_code, max_code)
        };
        let codes = Vec::from_iter(vector.iter().map(code));
        let mut squared_error = 0.0;
        let mut squared_length = 0.0;
        for (&component, &code) in vector.iter().zip(&codes) {
            squared_error += (f64::from(component) - f64::from(step) * f64::from(code)).powi(2);
            squared_length += f64::from(component).powi(2);
        }
        let error = (f64::sqrt(squared_error) as f32).next_up();
        (Quantisation { step, error, length: f64::sqrt(squared_length) }, codes)
    }
}

impl<'a> VectorColumn<'a> {
    /// The greatest stored code.
    pub const MAX_CODE: i16 = 127;

    /// The exact and the quantised string of a vector.
    pub(crate) fn encode(vector: &[f32]) -> [Vec<u8>; 2] {
        let (Quantisation { step, error, length }, codes) =
            Quantisation::of(vector, Self::MAX_CODE);
        let mut quantised =
            [&step.to_le_bytes()[..], &error.to_le_bytes(), &length.to_le_bytes()].concat();
        quantised.extend(codes.into_iter().map(|code| code as u8));
        [vector.iter().flat_map(|it| it.to_le_bytes()).collect(), quantised]
    }

    /// A column that [has](LengthColumn::has) the docs with a vector.
    pub fn presence(&self) -> LengthColumn<'a> {
        LengthColumn { present: self.present, lengths: self.present }
    }

    /// Replaces `vector` with the doc's, or empties it.
    pub fn read(&self, doc: Doc, vector: &mut Vec<f32>) -> Result<(), ReadError> {
        vector.clear();
        self.exact.with(doc.index(), |bytes| {
            vector.extend(bytes.as_chunks().0.iter().map(|&it| f32::from_le_bytes(it)))
        })
    }

    /// Visits the codes of each of the docs that have a vector.
    #[inline(always)]
    pub fn each_quantised(
        &self,
        docs: &[Doc],
        mut each: impl FnMut(Doc, Quantisation, &[i8]),
    ) -> Result<(), ReadError> {
        const DOCS_PER_PREFETCH: usize = 32;
        let mut blocks = BlockSet::default();
        for docs in docs.chunks(DOCS_PER_PREFETCH) {
            // The processor finds adjacent vectors by itself.
            if self.quantised.bytes.is_paged()
                || docs[docs.len() - 1].index() - docs[0].index() > 2 * docs.len()
            {
                docs.iter()
                    .try_for_each(|doc| self.quantised.prefetch(doc.index(), &mut blocks))?;
                blocks.load()?;
            }
            for &doc in docs {
                self.quantised.with(
                    doc.index(),
                    #[inline(always)]
                    |bytes| {
                        if let Some((quantisation, codes)) = decode(bytes) {
                            each(doc, quantisation, codes);
                        }
                    },
                )?;
            }
        }
        Ok(())
    }
}

#[inline(always)]
fn decode(bytes: &[u8]) -> Option<(Quantisation, &[i8])> {
    let (&step, bytes) = bytes.split_first_chunk()?;
    let (&error, bytes) = bytes.split_first_chunk()?;
    let (&length, codes) = bytes.split_first_chunk()?;
    let [step, error] = [step, error].map(f32::from_le_bytes);
    Some((
        Quantisation { step, error, length: f64::from_le_bytes(length) },
        bytemuck::cast_slice(codes),
    ))
}
