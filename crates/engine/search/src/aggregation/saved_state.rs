//! Collectors' states as bytes, for the cache.

use serde::Serialize;
use serde::de::DeserializeOwned;
use snapdex_schema::Result;

use super::row_block::BucketOrdinal;
use crate::deadline::Deadline;
use crate::messages::malformed;

/// Most of a state's numbers are small, and take a byte or two.
#[derive(Default)]
pub(super) struct CollectorStateWriter(pub Vec<u8>);

impl CollectorStateWriter {
    pub fn put<T: Serialize + ?Sized>(&mut self, value: &T) {
        let bytes = std::mem::take(&mut self.0);
        self.0 = postcard::to_extend(value, bytes).expect("a vector takes any bytes");
    }

    /// Writes a list of the values at some ascending places, as far as there are values.
    pub fn put_selected<T: Serialize>(&mut self, values: &[T], places: &[BucketOrdinal]) {
        self.put(&Vec::from_iter(places.iter().map_while(|&place| values.get(place as usize))));
    }
}

pub(super) struct CollectorStateReader<'a> {
    /// What has not been read yet.
    pub bytes: &'a [u8],
    pub deadline: &'a Deadline,
}

impl CollectorStateReader<'_> {
    pub fn take<T: DeserializeOwned>(&mut self) -> Result<T> {
        let (value, rest) = postcard::take_from_bytes(self.bytes).map_err(|_| malformed())?;
        self.bytes = rest;
        Ok(value)
    }

    pub fn take_into<T: DeserializeOwned>(&mut self, value: &mut T) -> Result<()> {
        self.take().map(|taken| *value = taken)
    }
}
