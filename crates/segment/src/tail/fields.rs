//! What the tail keeps for each field, and for the keys.

use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;
use snapdex_schema::{FieldType, Key, KeyType, Value, analysis};

use crate::column::{
    Element, GrowingBounds, GrowingLane, GrowingStrings, KeyRef, Keys, Keywords, Lane, Lengths,
    Numbers, Spans, Stored, number_of, split,
};
use crate::ids::{Doc, Ordinal};
use crate::terms::{GrowingTerms, Probe, Terms};

/// One field. The lanes that its type has no use for stay empty.
pub(crate) struct GrowingField {
    kind: FieldType,
    present: GrowingLane<1>,
    has_nulls: bool,
    low: GrowingLane<8>,
    high: GrowingLane<8>,
    is_wide: bool,
    bounds: GrowingBounds,
    terms: GrowingTerms,
    lengths: GrowingLane<4>,
    codes: GrowingLane<4>,
    code_ends: GrowingLane<8>,
    stored: Option<GrowingStrings>,
}

impl GrowingField {
    pub(super) fn new(kind: FieldType, source: bool) -> Self {
        GrowingField {
            kind,
            present: GrowingLane::default(),
            has_nulls: false,
            low: GrowingLane::default(),
            high: GrowingLane::default(),
            is_wide: false,
            bounds: GrowingBounds::new(),
            terms: GrowingTerms::default(),
            lengths: GrowingLane::default(),
            codes: GrowingLane::default(),
            code_ends: GrowingLane::default(),
            stored: (source && kind == FieldType::Text).then(GrowingStrings::default),
        }
    }

    /// A value of the wrong type counts as NULL.
    pub(super) fn push(&mut self, doc: Doc, value: &Value) {
        let text = if let Value::Text(text) = value { Some(text.as_str()) } else { None };
        let texts = if let Value::Texts(texts) = value { Some(texts.as_slice()) } else { None };
        let present = match self.kind {
            FieldType::Text => self.push_text(doc, text),
            FieldType::Keyword { array: false } => self.push_keyword(doc, text),
            FieldType::Keyword { array: true } => self.push_array(doc, texts),
            FieldType::Long
            | FieldType::Integer
            | FieldType::Double
            | FieldType::ScaledFloat { .. }
            | FieldType::Boolean
            | FieldType::Date => self.push_number(number_of(value)),
        };
        self.present.push(present.into());
        self.has_nulls |= !present;
    }

    /// Adds a probe for each term that pushing `value` would add.
    pub(super) fn probe<'a>(&'a self, value: &Value, probes: &mut impl Extend<Probe<'a>>) {
        let mut add = |term: &str| probes.extend([self.terms.probe(term.as_bytes())]);
        match value {
            Value::Text(text) if self.kind == FieldType::Text => analysis::words(text, add),
            Value::Text(keyword) => add(keyword),
            Value::Texts(keywords) => keywords.iter().flatten().for_each(|keyword| add(keyword)),
            Value::Null
            | Value::Bool(_)
            | Value::Int(_)
            | Value::Double(_)
            | Value::Decimal(_)
            | Value::Date(_) => {}
        }
    }

    fn push_text(&mut self, doc: Doc, text: Option<&str>) -> bool {
        let mut length = 0;
        analysis::words(text.unwrap_or_default(), |word| {
            self.terms.add_word(word, doc, length);
            length += 1;
        });
        self.lengths.push(length.into());
        if let Some(stored) = &mut self.stored {
            stored.push(text.unwrap_or_default().as_bytes());
        }
        text.is_some()
    }

    fn push_keyword(&mut self, doc: Doc, keyword: Option<&str>) -> bool {
        let element = self.element(doc, keyword);
        self.codes.push(element.ordinal.0.into());
        element.counts
    }

    fn push_array(&mut self, doc: Doc, keywords: Option<&[Option<String>]>) -> bool {
        let mut length = 0;
        for keyword in keywords.unwrap_or_default() {
            let element = self.element(doc, keyword.as_deref());
            self.codes.push(element.code());
            length += i64::from(element.counts);
        }
        self.code_ends.push(self.codes.len() as i64);
        self.lengths.push(length);
        keywords.is_some()
    }

    fn element(&mut self, doc: Doc, keyword: Option<&str>) -> Element {
        let (ordinal, counts) =
            keyword.map_or((Ordinal::NULL, false), |keyword| self.terms.add_keyword(keyword, doc));
        Element { ordinal, counts }
    }

    fn push_number(&mut self, number: Option<i128>) -> bool {
        let (low, high) = split(number.unwrap_or(0));
        self.low.push(low);
        if matches!(self.kind, FieldType::ScaledFloat { .. }) {
            self.high.push(high);
            self.is_wide |= high != 0;
        }
        self.bounds.push(number);
        number.is_some()
    }

    fn present(&self) -> Lane<'_> {
        if self.has_nulls { self.present.lane() } else { Lane::constant(1) }
    }

    pub fn numbers(&self) -> Numbers<'_> {
        Numbers {
            present: self.present(),
            low: self.low.lane(),
            high: if self.is_wide { self.high.lane() } else { Lane::constant(0) },
            bounds: self.bounds.blocks.lane(),
            extremes: self.bounds.extremes,
        }
    }

    pub fn terms(&self) -> Terms<'_> {
        Terms::growing(&self.terms)
    }

    pub fn keywords(&self) -> Keywords<'_> {
        let is_array = self.kind == FieldType::Keyword { array: true };
        let spans = is_array.then(|| Spans::ending_at(self.code_ends.lane()));
        Keywords { spans, codes: self.codes.lane(), bases: None }
    }

    pub fn lengths(&self) -> Lengths<'_> {
        let is_single = self.kind == FieldType::Keyword { array: false };
        let present = self.present();
        Lengths { present, lengths: if is_single { present } else { self.lengths.lane() } }
    }

    pub fn stored(&self) -> Stored<'_> {
        let texts = self.stored.as_ref().map(GrowingStrings::strings).unwrap_or_default();
        Stored { texts, symbols: &[] }
    }

    pub(super) fn size_bytes(&self) -> usize {
        let numbers = self.low.size_bytes() + self.high.size_bytes();
        let codes = self.codes.size_bytes() + self.code_ends.size_bytes();
        let terms = self.terms.size_bytes() + self.lengths.size_bytes();
        let stored = self.stored.as_ref().map_or(0, GrowingStrings::size_bytes);
        self.present.size_bytes() + numbers + codes + terms + stored
    }
}

/// The keys, and a chain from each key's newest doc back through its older ones.
pub(crate) struct GrowingKeys {
    column: KeyColumn,
    hasher: RandomState,
    newest: HashTable<Doc>,
    older: Vec<Option<Doc>>,
}

enum KeyColumn {
    Int(GrowingLane<8>),
    Text(GrowingStrings),
}

impl KeyColumn {
    fn keys(&self) -> Keys<'_> {
        match self {
            KeyColumn::Int(ints) => Keys::ints(ints.lane(), None),
            KeyColumn::Text(texts) => Keys::texts(texts.strings()),
        }
    }
}

impl GrowingKeys {
    pub(super) fn new(kind: KeyType) -> Self {
        let column = match kind {
            KeyType::Int => KeyColumn::Int(GrowingLane::default()),
            KeyType::Text => KeyColumn::Text(GrowingStrings::default()),
        };
        let hasher = RandomState::default();
        GrowingKeys { column, hasher, newest: HashTable::new(), older: Vec::new() }
    }

    pub(super) fn push(&mut self, key: &Key) -> Doc {
        match (&mut self.column, key) {
            (KeyColumn::Int(ints), Key::Int(key)) => ints.push(*key),
            (KeyColumn::Text(texts), Key::Text(key)) => texts.push(key.as_bytes()),
            (KeyColumn::Int(ints), Key::Text(_)) => ints.push(0),
            (KeyColumn::Text(texts), Key::Int(_)) => texts.push(b""),
        }
        let (doc, keys) = (Doc(self.len()), self.column.keys());
        let hash = |doc: &Doc| self.hasher.hash_one(keys.get(*doc));
        let same = |other: &Doc| keys.get(*other) == keys.get(doc);
        self.older.push(match self.newest.entry(hash(&doc), same, hash) {
            Entry::Occupied(mut newest) => Some(std::mem::replace(newest.get_mut(), doc)),
            Entry::Vacant(place) => {
                place.insert(doc);
                None
            }
        });
        doc
    }

    pub fn len(&self) -> u32 {
        self.older.len() as u32
    }

    pub fn keys(&self) -> Keys<'_> {
        self.column.keys()
    }

    /// The docs with this key, newest first.
    pub fn find(&self, key: KeyRef<'_>) -> impl Iterator<Item = Doc> {
        let keys = self.keys();
        let newest = self.newest.find(self.hasher.hash_one(key), |doc| keys.get(*doc) == key);
        std::iter::successors(newest.copied(), |doc| self.older[doc.index()])
    }

    pub(super) fn size_bytes(&self) -> usize {
        let column = match &self.column {
            KeyColumn::Int(ints) => ints.size_bytes(),
            KeyColumn::Text(texts) => texts.size_bytes(),
        };
        column + self.newest.allocation_size() + self.older.capacity() * size_of::<Option<Doc>>()
    }
}
