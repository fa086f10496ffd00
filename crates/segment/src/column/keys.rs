//! Each doc's primary key, which breaks every tie.

use snapdex_schema::Key;

use super::lane::Lane;
use super::strings::Strings;
use crate::ids::Doc;

/// The keys of one part.
#[derive(Clone, Copy, Debug)]
pub struct Keys<'a>(Kind<'a>);

#[derive(Clone, Copy, Debug)]
enum Kind<'a> {
    /// With each zone's least and greatest in turn, in a segment.
    Int(Lane<'a>, Option<Lane<'a>>),
    Text(Strings<'a>),
}

impl<'a> Keys<'a> {
    pub(crate) fn ints(lane: Lane<'a>, bounds: Option<Lane<'a>>) -> Self {
        Keys(Kind::Int(lane, bounds))
    }

    pub(crate) fn texts(strings: Strings<'a>) -> Self {
        Keys(Kind::Text(strings))
    }

    /// The least and the greatest key of a [zone](crate::Numbers::zone_bounds), if they are known.
    #[inline]
    pub fn zone_bounds(&self, zone: u32) -> Option<[i64; 2]> {
        let Kind::Int(_, Some(bounds)) = &self.0 else { return None };
        Some([0, 1].map(|end| bounds.get(2 * zone as usize + end)))
    }

    /// The doc's key.
    #[inline]
    pub fn get(&self, doc: Doc) -> KeyRef<'a> {
        match &self.0 {
            Kind::Int(lane, _) => KeyRef::Int(lane.get(doc.index())),
            Kind::Text(strings) => KeyRef::Text(strings.get(doc.index())),
        }
    }
}

/// A borrowed [`Key`], which orders as one does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum KeyRef<'a> {
    /// A `bigint` key.
    Int(i64),
    /// A `text` key's UTF-8.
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
