//! Reading maps of folder format 7, which end before `voters_since`.
//!
//! Their record is vacant, so the first epoch goes to the database that the nodes were configured with.

use std::io;
use std::path::Path;

use serde::de::DeserializeOwned;

use super::keys::ScopedKeys;
use crate::record::DatabaseRecord;
use crate::{read_checksummed, state_file};

/// Decodes a value of format 7 that ends with a map.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let added =
        postcard::to_stdvec(&(0_u64, DatabaseRecord::default(), 0_u16, ScopedKeys::new())).ok()?;
    postcard::from_bytes(&[bytes, &added].concat()).ok()
}

/// As [`state_file::read`], for a value of either format that ends with a map.
pub fn read<T: DeserializeOwned>(path: &Path) -> io::Result<Option<T>> {
    state_file::read(path).or_else(|error| {
        read_checksummed(path).ok().and_then(|bytes| decode(&bytes)).map(Some).ok_or(error)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemberId;
    use crate::map::ClusterMap;

    #[test]
    fn a_map_of_format_7_is_read_with_a_vacant_record() {
        let mut map = ClusterMap { version: 9, group_nonce: 77, ..ClusterMap::default() };
        map.map_voters.push(MemberId(5));
        map.begin_term(3);
        let ClusterMap { version, bootstrap_id, terms, latest, routings, roster, .. } = &map;
        let ClusterMap { moved, map_voters, moves, memberships, settings, group_nonce, .. } = &map;
        let old = (
            (version, bootstrap_id, terms, latest, routings, roster),
            (moved, map_voters, moves, memberships, settings, group_nonce),
        );
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("known-map");
        state_file::write(&path, &old).unwrap();
        assert_eq!(read(&path).unwrap(), Some(map));
    }
}
