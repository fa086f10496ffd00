//! Which analyser or normalizer each field has.
//!
//! A mapping's names are [checked](Mapping::check_analysis) when it is defined, and again when a
//! node first receives it, so looking one up cannot fail afterwards.

use snapdex_analysis::{Analysis, Analyzer};

use crate::{Error, ErrorKind, Field, FieldId, FieldType, Mapping, Result};

const CHECKED: &str = "the mapping's analysers were checked";

impl From<snapdex_analysis::Error> for Error {
    fn from(error: snapdex_analysis::Error) -> Error {
        ErrorKind::Invalid.because(error.to_string())
    }
}

impl Mapping {
    /// The mapping with these analysers, and with the hidden fields that they need.
    pub fn with_analysis(mut self, analysis: Analysis) -> Result<Mapping> {
        self.analysis = analysis;
        self.check_analysis()?;
        for id in (0..self.fields.len() as u16).map(FieldId) {
            if self.analyzer(id).is_some_and(Analyzer::stacks) {
                let counter = FieldId(self.fields.len() as u16);
                self.fields[id.index()].options.token_counter = Some(counter);
                let Field { ref name, scope, .. } = *self.field(id);
                self.fields.push(Field { scope, ..Field::new(name, FieldType::Source) });
            }
        }
        Ok(self)
    }

    /// Refuses settings that are invalid, and fields that name what they do not define.
    pub fn check_analysis(&self) -> Result<()> {
        self.analysis.check()?;
        for Field { options, .. } in &self.fields {
            let analyzers =
                [&options.analyzer, &options.search_analyzer, &options.search_quote_analyzer];
            for analyzer in analyzers.into_iter().flatten() {
                self.analysis.analyzer(analyzer)?;
            }
            if options.shingle_size > 4 {
                return Err(ErrorKind::Invalid.because("a shingle can have at most 4 words"));
            }
            options.normalizer.as_ref().map(|it| self.analysis.normalizer(it)).transpose()?;
        }
        let counters = self.iter().filter(|(_, field)| field.is_token_counter()).map(|(id, _)| id);
        if !self.searchable().filter_map(|(_, field)| field.options.token_counter).eq(counters) {
            return Err(ErrorKind::Invalid.because("the mapping's token counters are out of order"));
        }
        Ok(())
    }

    /// What makes the terms of a field, if it is `text` and is indexed.
    pub fn analyzer(&self, id: FieldId) -> Option<&Analyzer> {
        let Field { kind, options, .. } = self.field(id);
        let name = options.analyzer.as_deref().unwrap_or("default");
        (*kind == FieldType::Text && !options.is_unindexed).then(|| {
            self.analysis.analyzer(name).expect(CHECKED).with_shingles(options.shingle_size.into())
        })
    }

    /// What analyses the text of a query in a `text` field. As in OpenSearch, the index's
    /// `default_search` comes before the field's own `analyzer`.
    pub fn search_analyzer(&self, id: FieldId, is_phrase: bool) -> &Analyzer {
        let options = &self.field(id).options;
        let defined = |name| self.analysis.defines(name).then_some(name);
        let for_phrases =
            || options.search_quote_analyzer.as_deref().or(defined("default_search_quoted"));
        let name = (is_phrase.then(for_phrases).flatten())
            .or(options.search_analyzer.as_deref())
            .or(defined("default_search"))
            .or(options.analyzer.as_deref());
        self.analysis
            .analyzer(name.unwrap_or("default"))
            .expect(CHECKED)
            .with_shingles(options.shingle_size.into())
    }

    /// The fields with the shingles of a `search_as_you_type` field, from the shortest.
    pub fn shingle_fields(&self, id: FieldId) -> impl Iterator<Item = &Field> {
        let later = self.fields[id.index()..].iter().zip(1..);
        later.take_while(|(field, size)| field.options.shingle_size == *size).skip(1).map(|it| it.0)
    }

    /// The normalizer of a `keyword` field, if it has one.
    pub fn normalizer(&self, id: FieldId) -> Option<&Analyzer> {
        let name = self.field(id).options.normalizer.as_ref()?;
        Some(self.analysis.normalizer(name).expect(CHECKED))
    }

    /// A keyword after the field's normalizer, unless its `ignore_above` leaves it out.
    pub fn normalized(&self, id: FieldId, text: &str) -> Option<String> {
        let most = self.field(id).options.ignore_above.map_or(usize::MAX, |it| it as usize);
        (text.len() <= most || text.encode_utf16().nth(most).is_none())
            .then(|| self.normalizer(id).map_or_else(|| text.into(), |it| it.normalize(text)))
    }

    /// How many positions lie between two values of a text field, so that no phrase spans them.
    pub fn position_gap(&self, id: FieldId) -> u32 {
        let of_analyzer = || self.analyzer(id).map_or(0, |analyzer| analyzer.position_gap);
        self.field(id).options.position_gap.unwrap_or_else(of_analyzer)
    }

    /// The field whose lengths add up to all the tokens of a text field.
    pub fn token_counter(&self, id: FieldId) -> FieldId {
        self.field(id).options.token_counter.unwrap_or(id)
    }
}
