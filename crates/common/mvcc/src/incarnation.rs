//! Telling a database from an older copy of itself.
//!
//! A database that is restored from a backup uses its positions and incarnations a second time, so
//! a replica that is ahead of it would seem to be caught up. Each incarnation therefore draws a
//! signature, which its record in the feed links to the one before, and which all its snapshots
//! bear. A replica that has followed the chain to a signature has the signer's history.
//!
//! ```text
//!   a ──► b ──► c    what the replica followed
//!         └───► d    the restored database: d's record is behind the replica, or does not follow c
//! ```

use serde::{Deserialize, Serialize};

use crate::{Incarnation, Position};

/// What no other incarnation has, even one with the same number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IncarnationNonce {
    /// The position of the incarnation's record.
    pub since: Position,
    /// Drawn as it began.
    pub random: u64,
}

/// The beginning of an incarnation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IncarnationStart {
    /// Its number.
    pub incarnation: Incarnation,
    /// Its signature.
    pub nonce: IncarnationNonce,
    /// That of the incarnation before it.
    pub follows: IncarnationNonce,
}
