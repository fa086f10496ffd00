//! Decoding a request or a message within a limit.
//!
//! A frame's size says little about the memory that decoding it takes: an empty string is one byte
//! in a frame, and 24 in a vector. Strings and byte arrays take only their own length, so the limit
//! is on all the other bytes. Each element of a collection has at least one of those.

use postcard::de_flavors::{Flavor, Slice};
use serde::de::DeserializeOwned;

/// The usual limit on a frame's bytes outside its strings and byte arrays.
pub const MAX_SCALAR_BYTES: usize = 4 << 20;
/// The limit for a search. Its client decides how many keys it has, and its snapshot lists the
/// commands that its transaction has rolled back.
pub const MAX_SEARCH_SCALAR_BYTES: usize = 32 << 20;

struct LimitedInput<'a> {
    input: Slice<'a>,
    scalar_bytes_left: usize,
}

pub fn decode<T: DeserializeOwned>(body: &[u8], max_scalar_bytes: usize) -> postcard::Result<T> {
    let input = LimitedInput { input: Slice::new(body), scalar_bytes_left: max_scalar_bytes };
    T::deserialize(&mut postcard::Deserializer::from_flavor(input))
}

impl<'a> Flavor<'a> for LimitedInput<'a> {
    type Remainder = &'a [u8];
    type Source = &'a [u8];

    #[inline]
    fn pop(&mut self) -> postcard::Result<u8> {
        let left = self.scalar_bytes_left.checked_sub(1);
        self.scalar_bytes_left = left.ok_or(postcard::Error::DeserializeUnexpectedEnd)?;
        self.input.pop()
    }

    #[inline]
    fn size_hint(&self) -> Option<usize> {
        self.input.size_hint()
    }

    #[inline]
    fn try_take_n(&mut self, count: usize) -> postcard::Result<&'a [u8]> {
        self.input.try_take_n(count)
    }

    fn finalize(self) -> postcard::Result<&'a [u8]> {
        self.input.finalize()
    }
}
