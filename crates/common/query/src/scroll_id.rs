//! The id of a scroll. It holds all that the next page depends on.

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use serde::{Deserialize, Serialize};
use snapdex_schema::Result;

/// What a scroll's id stands for. A client can make one up.
#[derive(Serialize, Deserialize)]
pub struct ScrollId {
    /// The pin's token.
    pub token: String,
    /// The search, whose sort ends with `_id`.
    pub body: String,
    /// Whether the client gave a sort, and so expects hits to have its values.
    pub has_own_sort: bool,
    /// `now` is the same for every page, or rows could move from one to another.
    pub now_micros: i64,
    /// Each index, in order, with the sort values of the last hit that came from it.
    pub places: Vec<(String, Option<String>)>,
    /// Which page it asks for.
    pub kind: ScrollIdKind,
    /// If a scoped key began it, that key's signature of [`ScrollId::origin`].
    pub signature: Option<[u8; 32]>,
}

/// What sending a [`ScrollId`] means.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum ScrollIdKind {
    /// It came with the first page, and fetches the second only once.
    First,
    /// It fetches the same page however often it is sent.
    Later,
}

impl ScrollId {
    /// Reads the text that [`ScrollId::encode`] makes.
    pub fn decode(text: &str) -> Result<ScrollId> {
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(text).ok();
        match bytes.and_then(|bytes| postcard::from_bytes::<ScrollId>(&bytes).ok()) {
            Some(id) if id.places.is_sorted_by(|a, b| a.0 < b.0) => Ok(id),
            _ => refuse!("[scroll_id] is not the id of a scroll"),
        }
    }

    /// Text that is safe in a URL.
    pub fn encode(&self) -> String {
        BASE64_URL_SAFE_NO_PAD.encode(postcard::to_stdvec(self).expect("plain data always encodes"))
    }

    /// The time and the snapshot.
    pub fn origin(&self) -> Vec<u8> {
        [&self.now_micros.to_le_bytes(), self.token.as_bytes()].concat()
    }
}
