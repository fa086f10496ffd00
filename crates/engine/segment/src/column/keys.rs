//! The column of primary keys, which break all ties in a sort.

use snapdex_schema::Key;

use super::packed_ints::PackedInts;
use super::strings::StringArray;
use super::zone_map::{ZoneMap, abbreviate};
use crate::block_cache::BlockSet;
use crate::error::ReadError;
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
    pub fn gather_sort_keys(&self, docs: &[Doc], keys: &mut Vec<i64>) -> Result<(), ReadError> {
        keys.resize(docs.len(), 0);
        match &self.kind {
            KeyStorage::Int(ints) => ints.gather(bytemuck::cast_slice(docs), keys),
            KeyStorage::Text(strings, prefix) => {
                let sort_key =
                    |text: &[u8]| abbreviate(text.get(prefix.len()..).unwrap_or_default());
                keys.clear();
                strings.with_each(bytemuck::cast_slice(docs), |text| keys.push(sort_key(text)))
            }
        }
    }

    /// The bounds of the [sort keys](Self::sort_key) in each zone, if the part keeps them.
    pub fn zone_map(&self) -> Option<ZoneMap<'a>> {
        self.zones
    }

    /// The doc's key. A text stays pinned for as long as the part's reader lives.
    #[inline]
    pub fn get(&self, doc: Doc) -> Result<KeyRef<'a>, ReadError> {
        match &self.kind {
            KeyStorage::Int(ints) => ints.get(doc.index()).map(KeyRef::Int),
            KeyStorage::Text(strings, _) => strings.get(doc.index()).map(KeyRef::Text),
        }
    }

    /// Lends the key of each of some docs to `read` in turn.
    #[inline]
    pub fn with_each(&self, docs: &[Doc], mut read: impl FnMut(KeyRef)) -> Result<(), ReadError> {
        let places = bytemuck::cast_slice(docs);
        match &self.kind {
            KeyStorage::Int(ints) => {
                let mut keys = vec![0; docs.len()];
                ints.gather(places, &mut keys)?;
                keys.into_iter().map(KeyRef::Int).for_each(read);
                Ok(())
            }
            KeyStorage::Text(strings, _) => {
                strings.with_each(places, |key| read(KeyRef::Text(key)))
            }
        }
    }

    /// Lends the doc's key to `read`. This is the way to read many keys.
    #[inline]
    pub fn with<T>(&self, doc: Doc, read: impl FnOnce(KeyRef) -> T) -> Result<T, ReadError> {
        match &self.kind {
            KeyStorage::Int(ints) => Ok(read(KeyRef::Int(ints.get(doc.index())?))),
            KeyStorage::Text(strings, _) => {
                strings.with(doc.index(), |key| read(KeyRef::Text(key)))
            }
        }
    }

    /// The doc's key, owned.
    pub fn key(&self, doc: Doc) -> Result<Key, ReadError> {
        self.with(doc, |key| key.to_key())
    }

    /// Announces that the doc's key will be read.
    pub(crate) fn prefetch(&self, doc: Doc, blocks: &mut BlockSet<'a>) {
        match &self.kind {
            KeyStorage::Int(ints) => ints.prefetch(doc.index(), blocks),
            KeyStorage::Text(strings, _) => strings.spans.prefetch(doc.index(), blocks),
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
