//! Ids and positions, each a type of its own so that one cannot be passed for another.

use std::fmt;

use serde::{Deserialize, Serialize};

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

number! {
    /// One run of the database, between two restarts or changes of leader: an epoch. The first is
    /// 1.
    Incarnation(u32)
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

number! {
    /// One build of an index. A later build, of any index, has a higher generation.
    Generation(u64)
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
