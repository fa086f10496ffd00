//! The stand-in against real PostgreSQL 15.
//!
//! Both get the same messages, and must send back the same: rows, names and types of columns, tags,
//! SQLSTATEs and transaction status. Only the wording of errors may differ. So no expected output
//! is written down anywhere: PostgreSQL is the specification.
//!
//! `SNAPDEX_STAND_IN=127.0.0.1:5433` tests a stand-in that is already running, in place of a new
//! cluster, and `SNAPDEX_SEEDS=17..18` picks the seeds of the random tests.

mod corpus;
mod expressions;
mod raw_pg_client;
mod servers;
mod transactions;

use snapdex_tests::seeds;
