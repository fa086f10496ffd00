//! PostgreSQL's wire protocol, version 3.0, as bytes and messages. `pgwire` encodes and decodes the
//! messages; what they mean is up to the session.

mod client;
mod connection;
mod password;
mod reply;
mod startup;
mod stream;

pub(crate) use client::Client;
pub(crate) use connection::{Connection, ReceivedMessage};
pub use password::Password;
pub(crate) use reply::{Severity, data_row};
pub(crate) use startup::StartupRequest;
