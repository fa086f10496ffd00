//! The table `keys`: the copy of the scoped keys that a dump carries.
//!
//! Privileges cannot protect that table. `pg_dump` fails unless its role may read it, a publication
//! of all tables includes it, and anybody can write a dump. So each row is sealed with the cluster's
//! secret, and nobody else can read a key's scope or make one up.
//!
//! The table has no primary key, so a restore can add rows to it at any time. They are merged like any
//! other copy of the keys.
//!
//! One more row has the settings of placement, unless those are the defaults. It names the map that they
//! are of, so a new map takes them over, and one whose settings have been reset does not.

use std::collections::BTreeSet;
use std::sync::Arc;

use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ring::rand::{SystemRandom, generate};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use snapdex_protocol::discovery::NodeDiscovery;
use snapdex_protocol::map::{KeyHash, PlacementSettings, ScopedKey, ScopedKeys, merge_keys};

/// What the row of settings has in place of a key's hash.
const SETTINGS: &[u8] = b"settings";

/// A map's `bootstrap_id`, and its settings.
type MapSettings = (u32, PlacementSettings);

/// A row of the table.
#[derive(Clone, Serialize, Deserialize)]
pub struct KeyRow {
    /// The key's hash. It is in the clear, so that the row can be replaced after the secret has been.
    pub hash: Vec<u8>,
    /// A nonce, and then the key or its tombstone under ChaCha20-Poly1305.
    pub sealed: Vec<u8>,
}

/// What brings a table up to date, in one transaction.
#[derive(Default, Serialize, Deserialize)]
pub struct KeyTableEdit {
    /// The places of the rows to delete, among those that were read.
    pub deleted: Vec<usize>,
    /// The rows to add.
    pub inserted: Vec<KeyRow>,
}

/// What a table should hold. One that has held this needs no edit, unless somebody else writes it.
#[derive(Clone)]
pub struct KeyTableContents {
    keys: Arc<ScopedKeys>,
    /// There are none until the member has a map.
    settings: Option<MapSettings>,
    has_reset_settings: bool,
    /// The newest is first, and seals every row.
    sealing_keys: Vec<[u8; 32]>,
}

/// Has `member` learn the keys in a table's rows, and returns what that table needs in turn.
pub fn merge_rows(rows: &[KeyRow], member: &NodeDiscovery) -> KeyTableEdit {
    member.keys.learn(&KeyTableContents::of(member).keys_in(rows));
    let contents = KeyTableContents::of(member);
    let mut edit = contents.edit(rows);
    if let Some((bootstrap_id, settings)) = contents.edit_settings(rows, &mut edit) {
        member.keys.offer_settings(bootstrap_id, settings);
    }
    edit
}

impl KeyTableContents {
    /// By what `member` knows now.
    pub fn of(member: &NodeDiscovery) -> KeyTableContents {
        let sealing_keys = member.network.cluster().secret.sealing_keys();
        let map = member.map.get();
        let settings = (!map.is_placeholder()).then_some((map.bootstrap_id, map.settings));
        KeyTableContents {
            keys: member.keys.get(),
            settings,
            has_reset_settings: map.has_reset_settings(),
            sealing_keys,
        }
    }

    /// Adds what the rows of settings need to `edit`. Returns what the map should have instead of its defaults.
    fn edit_settings(&self, rows: &[KeyRow], edit: &mut KeyTableEdit) -> Option<MapSettings> {
        let own @ (bootstrap_id, settings) = self.settings?;
        let rows = rows.iter().enumerate().filter(|(_, row)| row.hash == SETTINGS);
        if settings != PlacementSettings::default() {
            let newest = &self.sealing_keys[0];
            let kept = rows.clone().find(|(_, row)| row.unseal(newest) == Some(own)).map(|it| it.0);
            edit.deleted.extend(rows.map(|it| it.0).filter(|&at| Some(at) != kept));
            edit.inserted.extend(kept.is_none().then(|| KeyRow::sealing(SETTINGS, &own, newest)));
            return None;
        }
        let mut earlier = None;
        for (at, row) in rows {
            match self.sealing_keys.iter().find_map(|it| row.unseal::<MapSettings>(it)) {
                Some((id, _)) if id == bootstrap_id || self.has_reset_settings => {
                    edit.deleted.push(at)
                }
                Some((_, settings)) => earlier = Some((bootstrap_id, settings)),
                None => {}
            }
        }
        earlier
    }

    fn open(&self, row: &KeyRow) -> Option<(KeyHash, Arc<ScopedKey>)> {
        self.sealing_keys.iter().find_map(|sealing_key| row.open(sealing_key))
    }

    fn keys_in(&self, rows: &[KeyRow]) -> Arc<ScopedKeys> {
        let opened = rows.iter().filter_map(|row| self.open(row));
        let (tombstones, keys): (ScopedKeys, _) = opened.partition(|(_, key)| key.is_tombstone());
        let mut keys = Arc::new(keys);
        merge_keys(&mut keys, &tombstones, i64::MIN);
        keys
    }

    /// The keys in `rows` must have been learned, so any that is not known has expired. A row of another
    /// secret stays, since it may be the only copy of its key.
    fn edit(&self, rows: &[KeyRow]) -> KeyTableEdit {
        let sealing_key = &self.sealing_keys[0];
        let mut present = BTreeSet::new();
        let mut deleted = Vec::new();
        let mut foreign = 0;
        for (at, row) in rows.iter().enumerate().filter(|(_, row)| row.hash != SETTINGS) {
            let current =
                row.open(sealing_key).filter(|(hash, key)| self.keys.get(hash) == Some(key));
            if current.is_some_and(|(hash, _)| present.insert(hash)) {
                continue;
            }
            if row.key_hash().is_some_and(|it| self.keys.contains_key(&it))
                || self.open(row).is_some()
            {
                deleted.push(at);
            } else {
                foreign += 1;
            }
        }
        if foreign > 0 {
            tracing::warn!(
                "{foreign} rows of the table of keys are ignored, because another secret has sealed them"
            );
        }
        let absent = self.keys.iter().filter(|(hash, _)| !present.contains(hash));
        let inserted = absent.map(|(&hash, key)| KeyRow::seal(hash, key, sealing_key)).collect();
        KeyTableEdit { deleted, inserted }
    }
}

impl PartialEq for KeyTableContents {
    fn eq(&self, other: &KeyTableContents) -> bool {
        Arc::ptr_eq(&self.keys, &other.keys)
            && self.settings == other.settings
            && self.has_reset_settings == other.has_reset_settings
            && self.sealing_keys == other.sealing_keys
    }
}

impl KeyRow {
    fn seal(hash: KeyHash, key: &ScopedKey, sealing_key: &[u8; 32]) -> KeyRow {
        KeyRow::sealing(&hash.0, key, sealing_key)
    }

    fn sealing(hash: &[u8], value: &impl Serialize, sealing_key: &[u8; 32]) -> KeyRow {
        let nonce: [u8; NONCE_LEN] =
            generate(&SystemRandom::new()).expect("the system has random numbers").expose();
        let mut text = postcard::to_stdvec(value).expect("plain data always encodes");
        cipher(sealing_key)
            .seal_in_place_append_tag(
                Nonce::assume_unique_for_key(nonce),
                Aad::from(hash),
                &mut text,
            )
            .expect("a key is short");
        KeyRow { hash: hash.into(), sealed: [&nonce, &text[..]].concat() }
    }

    fn open(&self, sealing_key: &[u8; 32]) -> Option<(KeyHash, Arc<ScopedKey>)> {
        Some((self.key_hash()?, self.unseal(sealing_key)?))
    }

    fn unseal<T: DeserializeOwned>(&self, sealing_key: &[u8; 32]) -> Option<T> {
        let (&nonce, text) = self.sealed.split_first_chunk()?;
        let nonce = Nonce::assume_unique_for_key(nonce);
        let mut text = text.to_vec();
        let text =
            cipher(sealing_key).open_in_place(nonce, Aad::from(&self.hash), &mut text).ok()?;
        postcard::from_bytes(text).ok()
    }

    fn key_hash(&self) -> Option<KeyHash> {
        self.hash[..].try_into().ok().map(KeyHash)
    }
}

fn cipher(sealing_key: &[u8; 32]) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, sealing_key).expect("that is its length"))
}

#[cfg(test)]
mod tests {
    use snapdex_protocol::map::KeyRight;

    use super::*;

    const OLD: [u8; 32] = [1; 32];
    const NEW: [u8; 32] = [2; 32];

    #[test]
    fn settings_go_only_to_another_map_that_has_the_defaults() {
        let default = PlacementSettings::default();
        let [earlier, later] =
            [7, 8].map(|it| PlacementSettings { replace_after_seconds: it, ..default });
        let rows = [
            KeyRow::sealing(SETTINGS, &(1_u32, earlier), &NEW),
            KeyRow::sealing(SETTINGS, &(3_u32, later), &OLD),
        ];
        for (settings, offered, deleted, inserted) in [
            (None, None, &[][..], 0),
            (Some((1, earlier)), None, &[1], 0),
            (Some((1, default)), None, &[0], 0),
            (Some((2, default)), Some((2, earlier)), &[], 0),
            (Some((2, later)), None, &[0, 1], 1),
        ] {
            let contents = KeyTableContents {
                keys: Arc::default(),
                settings,
                has_reset_settings: false,
                sealing_keys: vec![NEW],
            };
            let mut edit = contents.edit(&rows);
            assert_eq!(contents.edit_settings(&rows, &mut edit), offered, "{settings:?}");
            assert_eq!(
                (&edit.deleted[..], edit.inserted.len()),
                (deleted, inserted),
                "{settings:?}"
            );
        }
    }

    #[test]
    fn a_table_ends_with_one_row_for_each_key_and_no_forged_row_counts() {
        let key = ScopedKey { rights: [KeyRight::Search].into(), ..ScopedKey::default() };
        let row = |number, key: &ScopedKey, with| KeyRow::seal(KeyHash([number; 32]), key, with);
        let rows = [
            row(1, &key.tombstone(), &NEW),
            row(1, &key, &NEW),
            row(2, &key, &NEW),
            row(2, &key, &NEW),
            row(3, &key, &OLD),
            row(4, &key, &[3; 32]),
            KeyRow { hash: vec![5; 32], ..row(2, &key, &NEW) },
            KeyRow { hash: Vec::new(), sealed: Vec::new() },
        ];
        let mut contents = KeyTableContents {
            keys: Arc::default(),
            settings: None,
            has_reset_settings: false,
            sealing_keys: vec![NEW, OLD],
        };
        contents.keys = contents.keys_in(&rows);
        let states = contents.keys.iter().map(|(hash, key)| (hash.0[0], key.is_tombstone()));
        assert_eq!(Vec::from_iter(states), [(1, true), (2, false), (3, false)]);

        let KeyTableEdit { deleted, inserted } = contents.edit(&rows);
        assert_eq!(deleted, [1, 3, 4]);
        let inserted = Vec::from_iter(inserted.iter().map(|row| row.open(&NEW)));
        assert_eq!(inserted, [Some((KeyHash([3; 32]), key.into()))]);
    }
}
