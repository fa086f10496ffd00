//! Scoped keys, which are kept in the cluster map and copied to the database.

mod gathering;
mod key_ring;

pub use self::gathering::KeyGatherer;
pub use self::key_ring::KeyRing;
