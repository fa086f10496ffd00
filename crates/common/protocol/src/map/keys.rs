//! Scoped keys: the HTTP keys that operators issue and revoke. The map holds only their hashes.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use hmac::{Hmac, KeyInit, Mac};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::secret::random_bytes;

/// Tells these keys from other credentials, for nodes and for scanners of leaked secrets.
const PREFIX: &str = "sdx_";

/// All of a cluster's scoped keys.
pub type ScopedKeys = BTreeMap<KeyHash, Arc<ScopedKey>>;

/// The SHA-256 of a key's text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyHash([u8; 32]);

/// What the holder of a key may do.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ScopedKey {
    /// What operators call it. No two keys have the same.
    pub name: String,
    /// The names, aliases and patterns of the indexes that it opens.
    pub indexes: Vec<String>,
    /// What it may do with those.
    pub rights: BTreeSet<KeyRight>,
    /// A query, as JSON. To the holder, the rows that fail it do not exist.
    pub filter: Option<String>,
    /// When it stops working, in microseconds since 1970.
    pub expires_at_micros: Option<i64>,
    /// Random bytes that the holder never learns.
    pub signing_secret: [u8; 16],
}

/// Something that a scoped key may be allowed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum KeyRight {
    /// Searching, counting and reading rows.
    Search,
    /// Reading mappings, settings and aliases, and trying analysers.
    Describe,
    /// Pinning snapshots and scrolling, which hold back cleanup in the whole database.
    Pin,
    /// Using an index although its table has row-level security, which HTTP cannot obey.
    BypassRowSecurity,
}

impl KeyHash {
    /// The text of a new key, and its hash.
    pub fn draw() -> io::Result<(String, KeyHash)> {
        let text = format!("{PREFIX}{}", hex::encode(random_bytes::<24>()?));
        let hash = KeyHash::of(text.as_bytes()).expect("it has the prefix");
        Ok((text, hash))
    }

    /// It is `None` unless `text` has the form of a scoped key.
    pub fn of(text: &[u8]) -> Option<KeyHash> {
        text.starts_with(PREFIX.as_bytes()).then(|| KeyHash(Sha256::digest(text).into()))
    }
}

impl ScopedKey {
    /// What takes the place of a key that is revoked.
    pub fn tombstone() -> ScopedKey {
        ScopedKey { expires_at_micros: Some(i64::MIN), ..ScopedKey::default() }
    }

    /// Whether it stands for a key that was revoked.
    pub fn is_tombstone(&self) -> bool {
        self.has_expired(i64::MIN)
    }

    /// Whether it no longer works at that time.
    pub fn has_expired(&self, now_micros: i64) -> bool {
        self.expires_at_micros.is_some_and(|end| now_micros >= end)
    }

    /// Signs something that the holder is to bring back unchanged.
    pub fn sign(&self, message: &[u8]) -> [u8; 32] {
        self.mac(message).finalize().into_bytes().into()
    }

    /// Checks a signature, in constant time.
    pub fn has_signed(&self, message: &[u8], signature: &[u8; 32]) -> bool {
        self.mac(message).verify_slice(signature).is_ok()
    }

    fn mac(&self, message: &[u8]) -> Hmac<Sha256> {
        Hmac::new_from_slice(&self.signing_secret)
            .expect("HMAC takes any key")
            .chain_update(message)
    }
}
