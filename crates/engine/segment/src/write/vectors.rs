//! Copies a field's vectors.

use std::io;

use snapdex_schema::FieldId;

use super::SegmentMergeInputs;
use super::file_writer::SegmentFileWriter;
use crate::column::StringArray;
use crate::segment::layout::{StringArrayLayout, VectorsLayout};

impl<'a> SegmentMergeInputs<'a> {
    pub(super) fn vectors(
        self,
        out: &mut SegmentFileWriter<'a>,
        field: FieldId,
    ) -> io::Result<VectorsLayout> {
        Ok(VectorsLayout {
            present: out.copy(self.each(|part| part.vectors(field).present))?,
            exact: self.strings(out, &self.each(|part| part.vectors(field).exact))?,
            quantised: self.strings(out, &self.each(|part| part.vectors(field).quantised))?,
        })
    }

    fn strings(
        self,
        out: &mut SegmentFileWriter<'a>,
        inputs: &[StringArray],
    ) -> io::Result<StringArrayLayout> {
        let mut strings = out.strings();
        for (input, doc) in self.order.windows().flat_map(|window| window.origins()) {
            inputs[input].with(doc.index(), |bytes| strings.push(bytes))??;
        }
        strings.finish()
    }
}
