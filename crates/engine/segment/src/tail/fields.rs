//! What the tail keeps for each field.
//!
//! The arrays of a [`GrowingField`] are shared by all states of the tail. Whatever a later row
//! could change, such as the column's width or its bounds, is in a [`TailFieldSummary`], of which each
//! has its own.

use snapdex_schema::analysis::{Analyzer, TokenCounts, words};
use snapdex_schema::{FieldId, FieldStorage, FieldType, FieldValues, Mapping, Value};

use super::append_vec::{Appender, ReclamationEpoch};
use super::columns::{GrowingInts, GrowingStringArray};
use super::terms::{GrowingTerms, TailTerms, TailTermsState, TermPrefetch};
use crate::column::{
    ArrayElement, KeywordColumn, LengthColumn, MinMax, NumberLists, NumericColumn, OffsetTable,
    PackedInts, StoredText, VectorColumn, number_of, split,
};
use crate::ids::{Doc, Ordinal};
use crate::occurrence::Occurrence;

/// The longest text whose terms are brought into the cache before they are added.
const MAX_PROBED_BYTES: usize = 64 << 10;

/// One field's arrays. Those that its type has no use for stay empty.
pub(super) struct GrowingField {
    kind: FieldType,
    storage: FieldStorage,
    /// What makes a text's terms, and the positions between two texts.
    analyzer: Option<Analyzer>,
    position_gap: u32,
    present: GrowingInts<1>,
    low: GrowingInts<8>,
    high: GrowingInts<8>,
    /// The least and the greatest number of each zone that is full.
    zone_bounds: GrowingInts<8>,
    terms: GrowingTerms,
    lengths: GrowingInts<4>,
    codes: GrowingInts<4>,
    code_ends: GrowingInts<8>,
    stored: Option<GrowingStringArray>,
    /// The exact and the quantised vectors.
    vectors: [GrowingStringArray; 2],
}

/// What is true of one field in one state of the tail.
#[derive(Clone, Default)]
pub(super) struct TailFieldSummary {
    has_nulls: bool,
    is_wide: bool,
    /// Whether any doc has several numbers.
    has_lists: bool,
    extremes: MinMax,
    /// The bounds of the zone that is not yet full.
    open_zone: MinMax,
    terms: TailTermsState,
}

/// One field, as one state of the tail has it.
pub(crate) struct TailField<'a> {
    arrays: &'a GrowingField,
    state: &'a TailFieldSummary,
    docs: usize,
    epoch: &'a ReclamationEpoch,
}

impl GrowingField {
    pub fn new(mapping: &Mapping, id: FieldId) -> Self {
        let field = mapping.field(id);
        let storage = field.storage();
        GrowingField {
            kind: field.kind,
            storage,
            analyzer: mapping.analyzer(id).cloned(),
            position_gap: mapping.position_gap(id),
            present: GrowingInts::default(),
            low: GrowingInts::default(),
            high: GrowingInts::default(),
            zone_bounds: GrowingInts::default(),
            terms: GrowingTerms::default(),
            lengths: GrowingInts::default(),
            codes: GrowingInts::default(),
            code_ends: GrowingInts::default(),
            vectors: Default::default(),
            stored: (mapping.stores_text(id) && storage == FieldStorage::Text)
                .then(GrowingStringArray::default),
        }
    }

    /// The field as it was in a state with `docs` docs.
    #[inline]
    pub fn at<'a>(
        &'a self,
        state: &'a TailFieldSummary,
        docs: u32,
        epoch: &'a ReclamationEpoch,
    ) -> TailField<'a> {
        TailField { arrays: self, state, docs: docs as usize, epoch }
    }

    /// Returns how many tokens a text has.
    pub fn push(
        &self,
        state: &mut TailFieldSummary,
        doc: Doc,
        values: &FieldValues,
        appender: &mut Appender,
    ) -> u32 {
        if self.storage == (FieldStorage::Keyword { array: true }) && !self.kind.is_string() {
            state.has_lists |= values.numbers().len() > 1;
            if !state.has_lists {
                self.push_number(
                    state,
                    doc,
                    values.numbers().first().map(NumberLists::stored),
                    appender,
                );
            }
        }
        let mut tokens = 0;
        let text = if let FieldValues::Text(text) = values { Some(&**text) } else { None };
        let texts = if let FieldValues::Texts(texts) = values { Some(&**texts) } else { None };
        let terms = &mut state.terms;
        let present = match self.storage {
            FieldStorage::Text => {
                tokens = self.push_text(terms, doc, values, appender);
                values.texts().next().is_some()
            }
            FieldStorage::Keyword { array: false } => self.push_keyword(terms, doc, text, appender),
            FieldStorage::Keyword { array: true } if !values.numbers().is_empty() => self
                .push_array(terms, doc, Some(&NumberLists::terms_of(values.numbers())), appender),
            FieldStorage::Keyword { array: true } => self.push_array(terms, doc, texts, appender),
            FieldStorage::Vector => unreachable!("vectors are pushed by `push_vector`"),
            FieldStorage::Integer | FieldStorage::Double => self.push_number(
                state,
                doc,
                values.numbers().first().copied().map(number_of),
                appender,
            ),
        };
        self.present.push(present.into(), appender);
        state.has_nulls |= !present;
        tokens
    }

    pub fn push_vector(
        &self,
        state: &mut TailFieldSummary,
        vector: Option<&[f32]>,
        appender: &mut Appender,
    ) {
        let strings = vector.map(VectorColumn::encode).unwrap_or_default();
        self.vectors.iter().zip(strings).for_each(|(array, string)| array.push(&string, appender));
        self.present.push(vector.is_some().into(), appender);
        state.has_nulls |= vector.is_none();
    }

    /// Appends to a field that only counts another's tokens.
    pub fn push_count(&self, tokens: u32, appender: &mut Appender) {
        self.lengths.push(tokens.into(), appender);
        self.present.push(1, appender);
    }

    fn push_text(
        &self,
        terms: &mut TailTermsState,
        doc: Doc,
        values: &FieldValues,
        appender: &mut Appender,
    ) -> u32 {
        let counts = self.analyzer.as_ref().map_or_else(TokenCounts::default, |analyzer| {
            analyzer.each_term(values.texts(), self.position_gap, |word, position| {
                self.terms.add_word(terms, word, Occurrence { doc, position }, appender);
            })
        });
        self.lengths.push(counts.length.into(), appender);
        // A field that stores its text has only one.
        if let Some(stored) = &self.stored {
            stored.push(values.texts().next().unwrap_or_default().as_bytes(), appender);
        }
        counts.all
    }

    fn push_keyword(
        &self,
        terms: &mut TailTermsState,
        doc: Doc,
        keyword: Option<&str>,
        appender: &mut Appender,
    ) -> bool {
        let element = self.element(terms, doc, keyword, appender);
        self.codes.push(element.ordinal.0.into(), appender);
        element.counts
    }

    fn push_array(
        &self,
        terms: &mut TailTermsState,
        doc: Doc,
        keywords: Option<&[Option<String>]>,
        appender: &mut Appender,
    ) -> bool {
        let mut length = 0;
        for keyword in keywords.unwrap_or_default() {
            let element = self.element(terms, doc, keyword.as_deref(), appender);
            self.codes.push(element.code(), appender);
            length += i64::from(element.counts);
        }
        self.code_ends.push(self.codes.len(appender.epoch()) as i64, appender);
        self.lengths.push(length, appender);
        keywords.is_some()
    }

    fn element(
        &self,
        terms: &mut TailTermsState,
        doc: Doc,
        keyword: Option<&str>,
        appender: &mut Appender,
    ) -> ArrayElement {
        let (ordinal, counts) = match keyword {
            Some(keyword) => self.terms.add_keyword(terms, keyword, doc, appender),
            None => (Ordinal::NULL, false),
        };
        ArrayElement { ordinal, counts }
    }

    fn push_number(
        &self,
        state: &mut TailFieldSummary,
        doc: Doc,
        number: Option<i128>,
        appender: &mut Appender,
    ) -> bool {
        let (low, high) = split(number.unwrap_or(0));
        self.low.push(low, appender);
        if matches!(self.kind, FieldType::ScaledFloat { .. }) {
            self.high.push(high, appender);
            state.is_wide |= high != 0;
        }
        if let Some(number) = number {
            state.extremes = state.extremes.with(number);
            state.open_zone = state.open_zone.with(number);
        }
        if (doc.0 + 1).is_multiple_of(NumericColumn::ZONE_DOCS) {
            let full = std::mem::take(&mut state.open_zone);
            self.zone_bounds.push(full.least, appender);
            self.zone_bounds.push(full.most, appender);
        }
        number.is_some()
    }
}

impl TailFieldSummary {
    /// The memory that it has besides the field's arrays.
    pub fn size_bytes(&self) -> usize {
        self.terms.size_bytes()
    }
}

impl<'a> TailField<'a> {
    pub fn has_lists(&self) -> bool {
        self.state.has_lists
    }

    pub fn numbers(&self) -> NumericColumn<'a> {
        let full_zones = self.docs / NumericColumn::ZONE_DOCS as usize;
        NumericColumn {
            present: self.present(),
            low: self.per_doc(&self.arrays.low),
            high: if self.state.is_wide {
                self.per_doc(&self.arrays.high)
            } else {
                PackedInts::constant(0)
            },
            bounds: self.arrays.zone_bounds.ints(2 * full_zones, self.epoch),
            coarse_bounds: None,
            open_zone: Some((full_zones as u32, self.state.open_zone)),
            extremes: (self.state.extremes.least, self.state.extremes.most),
        }
    }

    pub fn keywords(&self) -> KeywordColumn<'a> {
        let is_array = self.arrays.storage == FieldStorage::Keyword { array: true };
        let spans = is_array.then(|| OffsetTable::ending_at(self.per_doc(&self.arrays.code_ends)));
        let codes = match (spans, self.docs.checked_sub(1)) {
            (Some(spans), Some(last)) => spans.end(last).expect("a tail reads no file"),
            _ => self.docs,
        };
        KeywordColumn { spans, codes: self.arrays.codes.ints(codes, self.epoch), bases: None }
    }

    pub fn lengths(&self) -> LengthColumn<'a> {
        let is_single = self.arrays.storage == FieldStorage::Keyword { array: false };
        let present = self.present();
        LengthColumn {
            present,
            lengths: if is_single { present } else { self.per_doc(&self.arrays.lengths) },
        }
    }

    pub fn vectors(&self) -> VectorColumn<'a> {
        let [exact, quantised] =
            self.arrays.vectors.each_ref().map(|it| it.strings(self.docs, self.epoch));
        VectorColumn { present: self.present(), exact, quantised }
    }

    pub fn stored(&self) -> StoredText<'a> {
        let texts = self.arrays.stored.as_ref().map(|texts| texts.strings(self.docs, self.epoch));
        StoredText { texts: texts.unwrap_or_default(), symbols: &[] }
    }

    /// Adds a prefetch request for each term that pushing `value` would add.
    pub(super) fn probe(&self, value: &Value, probes: &mut impl Extend<TermPrefetch<'a>>) {
        let mut add =
            |term: &str| probes.extend([TermPrefetch::new(self.terms(), term.as_bytes())]);
        match value {
            _ if self.arrays.kind == FieldType::Source => {}
            // A very long text would push its own first words out of the cache again.
            Value::Text(text) if text.len() > MAX_PROBED_BYTES => {}
            Value::Text(text) if self.arrays.kind == FieldType::Text => {
                // Any other analyser costs more than the cache misses that running it twice saves.
                if self.arrays.analyzer.as_ref().is_some_and(Analyzer::is_standard) {
                    words(text, add);
                }
            }
            Value::Text(keyword) => add(keyword),
            Value::Texts(keywords) => keywords.iter().flatten().for_each(|keyword| add(keyword)),
            Value::Null
            | Value::Json(_)
            | Value::Bool(_)
            | Value::Int(_)
            | Value::Double(_)
            | Value::Decimal(_)
            | Value::Date(_) => {}
        }
    }

    #[inline]
    pub fn terms(&self) -> TailTerms<'a> {
        self.arrays.terms.at(&self.state.terms, Doc(self.docs as u32), self.epoch)
    }

    #[inline]
    fn present(&self) -> PackedInts<'a> {
        if self.state.has_nulls {
            self.per_doc(&self.arrays.present)
        } else {
            PackedInts::constant(1)
        }
    }

    #[inline]
    fn per_doc<const BYTES: usize>(&self, ints: &'a GrowingInts<BYTES>) -> PackedInts<'a> {
        ints.ints(self.docs, self.epoch)
    }
}
