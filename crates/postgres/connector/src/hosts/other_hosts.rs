//! Whether another host may have commits that the followed primary lacks.
//!
//! A silent host stops no search, with one exception. A promoted server can commit a transaction that
//! was prepared before, and no trigger can refuse that. So a search without a token that finds prepared
//! transactions goes on only once they have ended, or every host has said that it is no successor.
//!
//! Unless an event trigger fences DDL, each such search also asks the hosts that are answering.
//!
//! A copy that becomes a primary without a new timeline is not fenced at all. Such searches are refused
//! while one answers.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use snapdex_schema::{Error, ErrorKind};

use super::{Hosts, Identity, Primary, Promoted};
use crate::probe::Probe;

/// How long a host is given to answer somebody who is waiting.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// A rival that is overlooked would be deposed, so it is given longer.
const RIVAL_TIMEOUT: Duration = Duration::from_secs(4);

/// The hosts, as seen from one primary.
pub struct OtherHosts {
    hosts: Arc<Hosts>,
    primary: Primary,
    /// Whether a primary is known to stop before its standby is promoted.
    pub is_old_primary_fenced: bool,
    /// The prepared transactions for which a search was last refused.
    in_doubt: Mutex<Vec<String>>,
}

impl OtherHosts {
    pub fn new(hosts: Arc<Hosts>, primary: Primary, is_old_primary_fenced: bool) -> OtherHosts {
        OtherHosts { hosts, primary, is_old_primary_fenced, in_doubt: Mutex::default() }
    }

    /// Fails if a host says now that it has been promoted.
    pub async fn expect_no_successor(&self) -> Result<(), Promoted> {
        let is_successor = |it: Option<Identity>| it.is_some_and(|it| self.is_successor(it));
        self.ask_all(ANSWER_TIMEOUT, is_successor).await.map_or(Ok(()), |it| Err(Promoted(it)))
    }

    /// Whether a host says now that it is a primary, and has been promoted no earlier than ours.
    pub async fn has_rival(&self) -> bool {
        let is_rival = |it: Option<Identity>| it.is_some_and(|it| it.rivals(self.primary.identity));
        self.ask_all(RIVAL_TIMEOUT, is_rival).await.is_some()
    }

    /// A host that does not say now that it is no successor.
    pub async fn possible_successor(&self) -> Option<String> {
        self.ask_all(ANSWER_TIMEOUT, |it| it.is_none_or(|it| self.is_successor(it))).await
    }

    /// Whether one of the hosts that have been answering says now that it has been promoted.
    pub async fn reports_promotion(&self) -> bool {
        if !self.may_take_over_unnoticed() {
            return false;
        }
        let answers = self.places().map(|it| self.hosts.ask_unless_overdue(it, ANSWER_TIMEOUT));
        join_all(answers).await.into_iter().flatten().any(|it| self.is_successor(it))
    }

    /// Fails if another primary takes writes to the indexed tables.
    pub fn expect_one_primary(&self) -> Result<(), Error> {
        let rival = self.hosts.find(|it| it.rivals(self.primary.identity) && !it.is_fenced());
        let Some(rival) = rival else { return Ok(()) };
        Err(ErrorKind::Unavailable.because(format!(
            "searches need a token from snapdex.snapshot(), because {rival} has become a second \
             primary that takes writes, beside the one that the connector found at {}. Stop the one \
             that the application does not use, or take it out of --database",
            self.primary.server.address()
        )))
    }

    /// Why searches without a token are refused, if they are.
    pub fn outage(&self, latest: &Probe) -> Option<String> {
        if let Err(refusal) = self.expect_one_primary() {
            return Some(refusal.reason);
        }
        let in_doubt = self.in_doubt.lock();
        let transaction = in_doubt.iter().find(|it| latest.prepared.contains(it))?;
        let sightings = self.hosts.sightings();
        let silent = self.places().find(|&it| sightings[it].1.identity().is_none())?;
        Some(refusal(transaction, &self.hosts.servers[silent].address()))
    }

    /// Whether another host could take over while the primary still answers.
    pub fn may_take_over_unnoticed(&self) -> bool {
        self.hosts.servers.len() > 1 && !self.is_old_primary_fenced
    }

    /// Refuses a search because `host` may have committed these prepared transactions.
    pub fn refuse(&self, in_doubt: Vec<String>, host: &str) -> Error {
        let reason = refusal(&in_doubt[0], host);
        *self.in_doubt.lock() = in_doubt;
        ErrorKind::Unavailable.because(reason)
    }

    fn is_successor(&self, identity: Identity) -> bool {
        identity.succeeds(self.primary.identity)
    }

    fn places(&self) -> impl Iterator<Item = usize> {
        (0..self.hosts.servers.len()).filter(|&it| it != self.primary.place)
    }

    /// The address of a host whose answer, or whose silence, fits.
    async fn ask_all(
        &self,
        patience: Duration,
        fits: impl Fn(Option<Identity>) -> bool,
    ) -> Option<String> {
        let answers = join_all(self.places().map(|it| self.hosts.ask(it, patience))).await;
        let (place, _) = self.places().zip(answers).find(|&(_, answer)| fits(answer))?;
        Some(self.hosts.servers[place].address())
    }
}

fn refusal(transaction: &str, host: &str) -> String {
    format!(
        "searches need a token from snapdex.snapshot(), because the host {host} may have been \
         promoted, and have committed the prepared transaction {transaction}. End that \
         transaction, or bring the host back"
    )
}
