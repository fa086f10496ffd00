//! Order-preserving keys: values encoded so that comparing the bytes gives the requested order.
//! MyRocks and TiKV call this a memcomparable format.
//!
//! A hit's sort values and a bucket's key are both short lists of numbers, texts and NULLs, each
//! ascending or descending. As an [`OrderedKey`], such a list can be hashed, compared and sent
//! without knowing the request. Each value starts with a tag:
//!
//! | value | tag | then |
//! |---|---|---|
//! | NULL | the lowest or the highest | |
//! | number | its sign and length | as few bytes as it needs, the highest first |
//! | text | | each byte plus one, which UTF-8 leaves room for, and a zero |
//!
//! A descending value is inverted. No value's bytes are a prefix of another's, so lists compare
//! value by value.

use std::cmp::Ordering;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;
use snapdex_query::{Nulls, Scalar};
use snapdex_segment::double_to_number;

const NULL_FIRST: u8 = 0x00;
/// The tag of 0. Longer numbers count up from it, and negative ones down from just below.
const ZERO: u8 = 0x20;
const ZERO_DESCENDING: u8 = 0x60;
const TEXT: u8 = 0x80;
const TEXT_DESCENDING: u8 = 0x81;
const NULL_LAST: u8 = 0xff;

/// A list of values, encoded so that the order of the bytes is the sort order.
#[derive(Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct OrderedKey(SmallVec<[u8; 24]>);

/// One value of an ordered key. A number is what a column holds, so it may stand for a double.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum DecodedValue {
    Null,
    Number(i128),
    Text(String),
}

impl OrderedKey {
    pub fn of_number(number: i128, descending: bool) -> OrderedKey {
        let mut ordered_key = OrderedKey::default();
        ordered_key.push_number(number, descending);
        ordered_key
    }

    #[inline]
    pub fn of_text(text: &[u8], descending: bool) -> OrderedKey {
        let mut ordered_key = OrderedKey::default();
        ordered_key.push_text(text, descending);
        ordered_key
    }

    pub fn from_bytes(bytes: &[u8]) -> OrderedKey {
        OrderedKey(SmallVec::from_slice(bytes))
    }

    pub fn reserve(&mut self, size_bytes: usize) {
        self.0.reserve(size_bytes);
    }

    pub fn push_null(&mut self, nulls: Nulls) {
        self.0.push(if nulls == Nulls::First { NULL_FIRST } else { NULL_LAST });
    }

    #[inline]
    pub fn push_number(&mut self, number: i128, descending: bool) {
        let (zero, number) = if descending { (ZERO_DESCENDING, !number) } else { (ZERO, number) };
        let magnitude = if number < 0 { !number } else { number };
        let length = 16 - magnitude.leading_zeros() as u8 / 8;
        self.0.push(if number < 0 { zero - 1 - length } else { zero + length });
        self.0.extend_from_slice(&number.to_be_bytes()[16 - usize::from(length)..]);
    }

    #[inline]
    pub fn push_text(&mut self, text: &[u8], descending: bool) {
        let (tag, mask) = if descending { (TEXT_DESCENDING, 0xff) } else { (TEXT, 0) };
        self.0.push(tag);
        let start = self.0.len();
        self.0.extend_from_slice(text);
        self.0[start..].iter_mut().for_each(|byte| *byte = byte.wrapping_add(1) ^ mask);
        self.0.push(mask);
    }

    /// Adds a value of a request, where `None` is NULL.
    pub fn push_scalar(&mut self, scalar: Option<&Scalar>, descending: bool, nulls: Nulls) {
        match scalar {
            None => self.push_null(nulls),
            Some(Scalar::Text(text)) => self.push_text(text.as_bytes(), descending),
            Some(number) => self.push_number(number_of(number), descending),
        }
    }

    pub fn append(&mut self, other: &OrderedKey) {
        self.0.extend_from_slice(&other.0);
    }

    #[inline]
    pub fn bytes(&self) -> &[u8] {
        &self.0
    }

    /// The values, as far as they can be read.
    pub fn values(&self) -> impl Iterator<Item = DecodedValue> {
        let mut rest = self.bytes();
        std::iter::from_fn(move || read(&mut rest))
    }

    /// The first value, if it is text. `buffer` saves an allocation.
    pub fn first_text<'b>(&self, buffer: &'b mut Vec<u8>) -> Option<&'b str> {
        let (mask, text) = match self.bytes() {
            [TEXT, text @ ..] => (0, text),
            [TEXT_DESCENDING, text @ ..] => (0xff, text),
            _ => return None,
        };
        buffer.clear();
        buffer.extend(text.iter().take_while(|&&byte| byte != mask).map(|byte| (byte ^ mask) - 1));
        str::from_utf8(buffer).ok()
    }

    /// The first eight bytes as a number. It orders as the key does, except that it may tie.
    #[inline]
    pub fn head(&self) -> u64 {
        let bytes = self.bytes();
        u64::from_be_bytes(
            bytes
                .first_chunk()
                .copied()
                .unwrap_or_else(|| std::array::from_fn(|at| bytes.get(at).copied().unwrap_or(0))),
        )
    }

    /// The first value, if it is a number.
    pub fn first_number(&self) -> Option<i128> {
        if let DecodedValue::Number(number) = self.values().next()? { Some(number) } else { None }
    }

    /// Whether the key decodes to exactly `count` values. A key from a peer may not.
    pub fn has_values(&self, count: usize) -> bool {
        let mut rest = self.bytes();
        if let ([TEXT, text @ .., 0], 1) = (rest, count)
            && text.iter().all(|byte| (1..=0x80).contains(byte))
        {
            // The usual ordered key is one text of ASCII, which need not be decoded.
            return true;
        }
        (0..count).all(|_| read(&mut rest).is_some()) && rest.is_empty()
    }
}

// A derived `Clone` would copy the bytes one at a time.

impl Clone for OrderedKey {
    #[inline]
    fn clone(&self) -> Self {
        OrderedKey(SmallVec::from_slice(&self.0))
    }
}

impl Ord for OrderedKey {
    /// Most keys differ in their first eight bytes, which need no call of `memcmp`.
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        match (self.0.first_chunk::<8>(), other.0.first_chunk::<8>()) {
            (Some(&ours), Some(&theirs)) if ours != theirs => {
                u64::from_be_bytes(ours).cmp(&u64::from_be_bytes(theirs))
            }
            _ => self.bytes().cmp(other.bytes()),
        }
    }
}

impl PartialOrd for OrderedKey {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Serialize for OrderedKey {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0)
    }
}

impl<'de> Deserialize<'de> for OrderedKey {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <&[u8]>::deserialize(deserializer).map(|bytes| OrderedKey(SmallVec::from_slice(bytes)))
    }
}

impl From<&OrderedKey> for OrderedKey {
    #[inline]
    fn from(ordered_key: &OrderedKey) -> Self {
        ordered_key.clone()
    }
}

/// The number that a column would hold for a value that is not text.
pub(crate) fn number_of(scalar: &Scalar) -> i128 {
    match *scalar {
        Scalar::Int(number) => number,
        Scalar::Double(double) => number_of_double(double),
        Scalar::Text(_) => 0,
    }
}

/// The number that stands for a double, with both zeros as one.
#[inline]
pub(crate) fn number_of_double(double: f64) -> i128 {
    double_to_number(double + 0.0).into()
}

fn read(rest: &mut &[u8]) -> Option<DecodedValue> {
    Some(match *rest.split_off_first()? {
        NULL_FIRST | NULL_LAST => DecodedValue::Null,
        TEXT => DecodedValue::Text(read_text(rest, 0)?),
        TEXT_DESCENDING => DecodedValue::Text(read_text(rest, 0xff)?),
        tag if tag < ZERO.midpoint(ZERO_DESCENDING) => {
            DecodedValue::Number(read_number(rest, tag, ZERO)?)
        }
        tag => DecodedValue::Number(!read_number(rest, tag, ZERO_DESCENDING)?),
    })
}

fn read_text(rest: &mut &[u8], mask: u8) -> Option<String> {
    let length = rest.iter().position(|&byte| byte == mask)?;
    let text = rest[..length].iter().map(|byte| (byte ^ mask) - 1).collect();
    *rest = &rest[length + 1..];
    String::from_utf8(text).ok()
}

fn read_number(rest: &mut &[u8], tag: u8, zero: u8) -> Option<i128> {
    let (sign, length) = if tag < zero { (-1, zero - 1 - tag) } else { (0, tag - zero) };
    let bytes = rest.split_off(..usize::from(length)).filter(|bytes| bytes.len() <= 16)?;
    Some(bytes.iter().fold(sign, |number, &byte| number << 8 | i128::from(byte)))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn number() -> impl Strategy<Value = i128> {
        (any::<i128>(), 0..128u32).prop_map(|(number, shift)| number >> shift)
    }

    proptest! {
        #[test]
        fn keys_order_as_their_values_and_read_back(
            pairs in [("[\0ab\u{10ffff}]{0,2}", number()), ("[\0ab\u{10ffff}]{0,2}", number())],
            descending: [bool; 2],
        ) {
            let [a, b] = pairs.clone().map(|(text, number)| {
                let mut ordered_key = OrderedKey::default();
                ordered_key.push_text(text.as_bytes(), descending[0]);
                ordered_key.push_number(number, descending[1]);
                assert!(ordered_key.values().eq([DecodedValue::Text(text), DecodedValue::Number(number)]));
                ordered_key
            });
            let turn = |order: std::cmp::Ordering, turn| if turn { order.reverse() } else { order };
            let by_text = turn(pairs[0].0.cmp(&pairs[1].0), descending[0]);
            let by_number = turn(pairs[0].1.cmp(&pairs[1].1), descending[1]);
            prop_assert_eq!(a.cmp(&b), by_text.then(by_number));
        }

        #[test]
        fn any_bytes_can_be_read(bytes: Vec<u8>) {
            let ordered_key = OrderedKey(bytes.into());
            prop_assert!(!ordered_key.has_values(ordered_key.values().count() + 1));
        }
    }
}
