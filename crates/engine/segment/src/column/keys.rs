//! The column of primary keys, which break all ties in a sort.

use snapdex_schema::Key;

use super::packed_ints::PackedInts;
use super::strings::StringArray;
use super::zone_map::{ZoneMap, abbreviate};
use crate::ids::Doc;

/// The keys of one part.
#[derive(Clone, Copy, Debug)]
pub struct KeyColumn<'a> {
    kind: KeyStorage<'a>,
    /// The least and the greatest [sort key](Self::sort_key) of each zone. Only a segment has them.
    zones: Option<ZoneMap<'a>>,
}

#[derive(Clone, Copy, Debug)]
enum KeyStorage<'a> {
    Int(PackedInts<'a>),
    /// With a prefix that all the keys share.
    Text(StringArray<'a>, &'a [u8]),
}

impl<'a> KeyColumn<'a> {
    pub(crate) fn ints(ints: PackedInts<'a>, zones: Option<ZoneMap<'a>>) -> Self {
        KeyColumn { kind: KeyStorage::Int(ints), zones }
    }

    pub(crate) fn texts(strings: StringArray<'a>) -> Self {
        KeyColumn { kind: KeyStorage::Text(strings, &[]), zones: None }
    }

    pub(crate) fn sealed_texts(
        strings: StringArray<'a>,
        prefix: &'a [u8],
        zones: ZoneMap<'a>,
    ) -> Self {
        KeyColumn { kind: KeyStorage::Text(strings, prefix), zones: Some(zones) }
    }

    /// Whether the keys are texts.
    pub fn are_texts(&self) -> bool {
        matches!(self.kind, KeyStorage::Text(..))
    }

    /// An integer that orders as the key does among this part's keys, except for ties.
    ///
    /// A text is [abbreviated](abbreviate) after the prefix that all of the part's keys share, so
    /// that keys such as `product-000123` still differ.
    pub fn sort_key(&self, key: KeyRef) -> i64 {
        let prefix = if let KeyStorage::Text(_, prefix) = self.kind { prefix } else { &[] };
        match key {
            KeyRef::Int(key) => key,
            KeyRef::Text(key) => match key.strip_prefix(prefix) {
                Some(rest) => abbreviate(rest),
                None if key < prefix => i64::MIN,
                None => i64::MAX,
            },
        }
    }

    /// Replaces `keys` with the [sort key](Self::sort_key) of each doc.
    pub fn gather_sort_keys(&self, docs: &[Doc], keys: &mut Vec<i64>) {
        keys.resize(docs.len(), 0);
        match &self.kind {
            KeyStorage::Int(ints) => ints.gather(bytemuck::cast_slice(docs), keys),
            KeyStorage::Text(strings, prefix) => {
                for (key, doc) in keys.iter_mut().zip(docs) {
                    let text = strings.get(doc.index());
                    *key = abbreviate(text.get(prefix.len()..).unwrap_or_default());
                }
            }
        }
    }

    /// The bounds of the [sort keys](Self::sort_key) in each zone, if the part keeps them.
    pub fn zone_map(&self) -> Option<ZoneMap<'a>> {
        self.zones
    }

    /// The doc's key.
    #[inline]
    pub fn get(&self, doc: Doc) -> KeyRef<'a> {
        match &self.kind {
            KeyStorage::Int(ints) => KeyRef::Int(ints.get(doc.index())),
            KeyStorage::Text(strings, _) => KeyRef::Text(strings.get(doc.index())),
        }
    }
}

/// A borrowed [`Key`], which orders as one does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum KeyRef<'a> {
    /// A `bigint` key.
    Int(i64),
    /// Any other key's bytes.
    Text(&'a [u8]),
}

impl KeyRef<'_> {
    /// An owned copy.
    pub fn to_key(self) -> Key {
        match self {
            KeyRef::Int(key) => Key::Int(key),
            KeyRef::Text(key) => Key::Text(String::from_utf8_lossy(key).into_owned()),
        }
    }
}

impl<'a> From<&'a Key> for KeyRef<'a> {
    fn from(key: &'a Key) -> Self {
        match key {
            Key::Int(key) => KeyRef::Int(*key),
            Key::Text(key) => KeyRef::Text(key.as_bytes()),
        }
    }
}
