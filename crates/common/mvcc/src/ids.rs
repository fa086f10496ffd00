//! Ids and positions, each a type of its own so that one cannot be passed for another.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

macro_rules! number {
    ($(#[$doc:meta])* $name:ident($inner:ty)) => {
        $(#[$doc])*
        #[derive(
            Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
        )]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

/// Defines an id that is a counter in its upper half and a nonce in its lower half. A restore turns
/// the counter back, and the nonce then keeps the ids of the two histories apart.
///
/// It is stored as one integer, so an id from a release that had no nonces is still valid, and is
/// lower than every new one. People are shown only the counter, in messages and in JSON.
macro_rules! number_with_nonce {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub u128);

        impl $name {
            /// The id with this counter and this random number.
            pub const fn new(number: u64, nonce: u64) -> Self {
                $name((number as u128) << u64::BITS | nonce as u128)
            }

            /// The counter, which orders the ids of one history.
            pub const fn number(self) -> u64 {
                (self.0 >> u64::BITS) as u64
            }

            /// The random number, which no other id has.
            pub const fn nonce(self) -> u64 {
                self.0 as u64
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.number().fmt(f)
            }
        }

        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                match serializer.is_human_readable() {
                    true => self.number().serialize(serializer),
                    false => self.0.serialize(serializer),
                }
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                match deserializer.is_human_readable() {
                    true => u64::deserialize(deserializer).map(|number| $name::new(number, 0)),
                    false => u128::deserialize(deserializer).map($name),
                }
            }
        }
    };
}

number_with_nonce! {
    /// One run of the database, between two restarts or changes of leader. The upper bits of its
    /// number are the epoch in which it began, so incarnations are ordered by epoch first.
    Incarnation
}

number! {
    /// A command's number within its transaction. Numbers are not reused after a rollback.
    Command(u32)
}

number! {
    /// A place in the feed. Positions grow with each record, though not always by one.
    Position(u64)
}

number! {
    /// A change's sequence number in the stream from one incarnation to one shard. The first is 1.
    Serial(u64)
}

number_with_nonce! {
    /// One build of an index. A later build, of any index, has a higher generation.
    Generation
}

impl Incarnation {
    /// Each epoch has room for this many bits of incarnations.
    const COUNTER_BITS: u32 = 20;

    /// What comes just before the first incarnation of the epoch with this number.
    pub const fn before_epoch(epoch: u64) -> Incarnation {
        Incarnation::new(epoch << Self::COUNTER_BITS, 0)
    }

    /// The number of the epoch in which it began.
    pub const fn epoch(self) -> u64 {
        self.number() >> Self::COUNTER_BITS
    }

    /// An incarnation that comes after this one and after every other with the same number.
    pub fn next(self, nonce: u64) -> Incarnation {
        Incarnation::new(self.number().saturating_add(1), nonce)
    }
}

/// A transaction that writes. A database may reuse an id after a crash, but never the pair.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Writer {
    /// The incarnation in which the transaction ran.
    pub incarnation: Incarnation,
    /// The id of the top-level transaction.
    pub id: u64,
}

/// The writer and command that made a version or a side record, like PostgreSQL's `xmin` and
/// `cmin`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stamp {
    /// The transaction.
    pub writer: Writer,
    /// The command within it.
    pub command: Command,
}

/// One shard of one build of an index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShardId {
    /// The build.
    pub generation: Generation,
    /// The shard's number, from 0.
    pub number: u16,
}

impl fmt::Display for Writer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.incarnation, self.id)
    }
}

impl fmt::Display for ShardId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.generation, self.number)
    }
}
