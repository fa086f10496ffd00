//! Tells apart the histories of a database that was restored from an older copy of itself.
//!
//! A restored database reuses positions, so a position alone does not say which records lie before
//! it. Each incarnation therefore generates a random nonce, which is *in force* from the first
//! position that the incarnation assigns until the next incarnation takes over. Only one process
//! ever assigns positions under a nonce, so a [`FeedCursor`], which is a position and the nonce in
//! force there, identifies the whole feed up to that position.
//!
//! ```text
//!   a a a b b b c c    what a replica has followed
//!   a a a b d d d      the restored database, whose feed has no position under c, and only one under b
//! ```

use serde::{Deserialize, Serialize};

use crate::{Incarnation, Position};

/// Identifies an incarnation's part of the feed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IncarnationNonce {
    /// The position after the last one that earlier incarnations had reached. The incarnation's
    /// record is there, unless reserved commits had to take effect first, or it follows a [fork](crate::Fork).
    pub since: Position,
    /// A random number, generated when the incarnation began.
    pub random: u64,
}

/// A place in the feed of one history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedCursor {
    /// The position.
    pub position: Position,
    /// The nonce that is in force there.
    pub nonce: IncarnationNonce,
}

impl FeedCursor {
    /// The same history at another position, which must be under the same nonce.
    pub fn at(self, position: Position) -> FeedCursor {
        FeedCursor { position, ..self }
    }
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
