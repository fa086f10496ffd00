//! Takes an incarnation above those that the nodes know from a history that this server lacks.
//!
//! An incarnation lasts as long as its relay. So the relay saves the number to exceed and exits, and
//! PostgreSQL starts the next. The number has a file of its own, because it must outlive the feed.

use std::path::Path;
use std::sync::Arc;

use snapdex_link::Link;
use snapdex_mvcc::Incarnation;
use snapdex_protocol::state_file;

use super::Relay;

const FILE: &str = "snapdex/incarnation-floor";

/// The incarnation that the next must be above. If the file is lost, the link finds it out again.
pub fn read() -> Incarnation {
    state_file::read(Path::new(FILE)).ok().flatten().unwrap_or_default()
}

/// Ends the relay if the nodes, whose database it is, turn out to know a later incarnation.
pub async fn restart_when_outranked(relay: Arc<Relay>, link: Link) {
    loop {
        let history = link.foreign_history().await;
        tracing::warn!("the nodes know a history that this server lacks: {history:?}");
        let Some(later) = history.later else { continue };
        let restart = move |_: &mut _| match state_file::write(Path::new(FILE), &later) {
            Ok(()) => pgrx::error!("the Snapdex relay starts again, above incarnation {later}"),
            Err(error) => pgrx::warning!("{error}"),
        };
        relay.ask(restart).await;
    }
}
