//! Scoped keys: the HTTP keys that operators issue and revoke. The map holds only their hashes.
//!
//! Nothing can compute a key or a revocation again, so there are many copies of them. A key never
//! changes, except into a tombstone, and that lasts for as long as the key would have. So copies of any
//! age can be [merged](merge_keys) in any order, and none loses a key or undoes a revocation.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use hmac::{Hmac, KeyInit, Mac};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::secret::random_bytes;

/// Tells these keys from other credentials, for nodes and for scanners of leaked secrets.
const PREFIX: &str = "sdx_";

/// All of a cluster's scoped keys, and the tombstones of those that were revoked.
pub type ScopedKeys = BTreeMap<KeyHash, Arc<ScopedKey>>;

/// The SHA-256 of a key's text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyHash(pub [u8; 32]);

/// What the holder of a key may do.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ScopedKey {
    /// What operators call it. Only a restore can bring in a second key with the same.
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

/// What `theirs` can add to `ours`: the keys that it lacks, and the revocations.
pub fn missing_keys(ours: &ScopedKeys, theirs: &ScopedKeys, now_micros: i64) -> ScopedKeys {
    let is_missing = |&(hash, key): &(&KeyHash, &Arc<ScopedKey>)| {
        !key.has_expired(now_micros)
            && ours.get(hash).is_none_or(|own| key.is_tombstone() && !own.is_tombstone())
    };
    theirs.iter().filter(is_missing).map(|(&hash, key)| (hash, key.clone())).collect()
}

/// Adds the [missing keys](missing_keys), and returns whether there were any. If so, it also drops
/// whatever has expired.
pub fn merge_keys(ours: &mut Arc<ScopedKeys>, theirs: &ScopedKeys, now_micros: i64) -> bool {
    let missing = missing_keys(ours, theirs, now_micros);
    if missing.is_empty() {
        return false;
    }
    let ours = Arc::make_mut(ours);
    ours.retain(|_, key| !key.has_expired(now_micros));
    ours.extend(missing);
    true
}

impl KeyHash {
    /// The text of a new key, and its hash.
    pub fn draw() -> io::Result<(String, KeyHash)> {
        let text = format!("{PREFIX}{}", hex::encode(random_bytes::<24>()?));
        let hash = KeyHash::of(text.as_bytes()).expect("it has the prefix");
        Ok((text, hash))
    }

    /// That of the tombstone which says that a map's settings were reset. No key has it.
    pub(super) fn of_reset_settings(bootstrap_id: u32) -> KeyHash {
        KeyHash(Sha256::digest(format!("reset settings of {bootstrap_id}")).into())
    }

    /// It is `None` unless `text` has the form of a scoped key.
    pub fn of(text: &[u8]) -> Option<KeyHash> {
        text.starts_with(PREFIX.as_bytes()).then(|| KeyHash(Sha256::digest(text).into()))
    }
}

impl ScopedKey {
    /// What takes this key's place when it is revoked.
    pub fn tombstone(&self) -> ScopedKey {
        ScopedKey { expires_at_micros: self.expires_at_micros, ..ScopedKey::default() }
    }

    /// Whether it stands for a key that was revoked. Every key is issued with some right.
    pub fn is_tombstone(&self) -> bool {
        self.rights.is_empty()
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Each digit of `states`, in base 3, says whether a key is absent, good or revoked.
    fn copy(states: u8) -> Arc<ScopedKeys> {
        let key = || ScopedKey { rights: [KeyRight::Search].into(), ..ScopedKey::default() };
        let entry = |(number, state)| match state {
            0 => None,
            1 => Some((KeyHash([number; 32]), key().into())),
            _ => Some((KeyHash([number; 32]), key().tombstone().into())),
        };
        Arc::new([(0, states % 3), (1, states / 3)].into_iter().filter_map(entry).collect())
    }

    #[test]
    fn a_merge_keeps_the_later_state_of_each_key() {
        for (ours, theirs) in (0..9).flat_map(|ours| (0..9).map(move |theirs| (ours, theirs))) {
            let later = u8::max(ours % 3, theirs % 3) + 3 * u8::max(ours / 3, theirs / 3);
            let mut merged = copy(ours);
            assert_eq!(merge_keys(&mut merged, &copy(theirs), 0), later != ours);
            assert_eq!(merged, copy(later));
        }
    }
}
