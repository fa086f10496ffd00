//! The databases that a test can be run against.

use std::fmt;

use anyhow::Result;

use crate::{Cluster, Options};

/// A database, and how it is set up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Database {
    /// The stand-in.
    StandIn,
    /// PostgreSQL with the extension.
    Postgres {
        /// The isolation level of a transaction that names none.
        level: &'static str,
        /// `synchronous_commit`.
        synchronous_commit: &'static str,
    },
}

impl Database {
    /// PostgreSQL as it comes, then with the opposite of both settings, and then of each.
    pub const POSTGRES: [Database; 4] = [
        Database::Postgres { level: "read committed", synchronous_commit: "on" },
        Database::Postgres { level: "repeatable read", synchronous_commit: "off" },
        Database::Postgres { level: "repeatable read", synchronous_commit: "on" },
        Database::Postgres { level: "read committed", synchronous_commit: "off" },
    ];

    /// Starts a cluster of this shape beside it.
    pub fn start(self, options: Options) -> Result<Cluster> {
        let Database::Postgres { level, synchronous_commit } = self else { return options.start() };
        let cluster = options.postgres().start()?;
        cluster.sql()?.run(&format!(
            "ALTER DATABASE postgres SET default_transaction_isolation = '{level}';
             ALTER DATABASE postgres SET synchronous_commit = {synchronous_commit};
             ALTER DATABASE postgres SET deadlock_timeout = '20ms'"
        ))?;
        Ok(cluster)
    }
}

impl fmt::Display for Database {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Database::StandIn => f.write_str("stand-in"),
            Database::Postgres { level, synchronous_commit } => {
                write!(f, "postgres,{},sync-{synchronous_commit}", level.replace(' ', "-"))
            }
        }
    }
}
