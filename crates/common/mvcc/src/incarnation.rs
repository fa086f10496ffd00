//! Detects a database that was restored from an older copy of itself.
//!
//! A restored database reuses positions and incarnation numbers, so a replica that is ahead of it
//! would seem to be caught up. Each incarnation therefore generates a random nonce. Its first
//! record in the feed contains that nonce and the previous one, and all its snapshots carry the
//! nonce. A replica that has followed this chain to a nonce has the same history as that
//! incarnation.
//!
//! ```text
//!   a ──► b ──► c    what the replica followed
//!         └───► d    the restored database: d's record is behind the replica, or does not follow c
//! ```

use serde::{Deserialize, Serialize};

use crate::{Incarnation, Position};

/// Identifies an incarnation uniquely, even if another has the same number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IncarnationNonce {
    /// The position of the incarnation's record.
    pub since: Position,
    /// A random number, generated when the incarnation began.
    pub random: u64,
}

/// The feed record that begins an incarnation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IncarnationStart {
    /// Its number.
    pub incarnation: Incarnation,
    /// Its nonce.
    pub nonce: IncarnationNonce,
    /// The nonce of the previous incarnation.
    pub follows: IncarnationNonce,
}
