//! The ways to end a transaction that only PostgreSQL has.
//!
//! | way | what it is for |
//! |---|---|
//! | with a rival | It fails to serialise inside `COMMIT`, when the shards already have its changes. |
//! | in two phases | It outlives its session, and perhaps the relay and the server. |
//! | with `synchronous_commit` off | It must be durable all the same. |
//! | with it on | It waits for a standby that never comes, logged and unseen, while others overtake it. |

use std::sync::atomic::Ordering;

use anyhow::{bail, ensure};
use rand::RngExt;

use super::Writer;
use crate::promises::history::{Micros, RequestError, RequestKind, RunHistory, TransactionOutcome};
use crate::promises::run::PATIENT;
use crate::promises::run::client::Client;
use crate::promises::statistics::RunStatistics;
use crate::wait_for;

impl Writer<'_, '_> {
    /// Commits in one of those ways. `sent` becomes the time before which it cannot have committed.
    pub(super) fn venture(&mut self, sent: &mut Micros) -> (TransactionOutcome, bool) {
        let shared = self.client.shared;
        let rng = &mut self.client.rng;
        let doomed = self.serialisable && rng.random_bool(0.6);
        let two_phase = shared.doubting.load(Ordering::SeqCst) || rng.random_bool(0.15);
        let Ok(note) = self.arrange(doomed, two_phase) else {
            return (TransactionOutcome::Aborted, self.client.roll_back());
        };
        *sent = shared.now();
        let ending = if two_phase { "PREPARE TRANSACTION '{}'" } else { "COMMIT" };
        let ending = ending.replace("{}", &self.transaction.stamp.to_string());
        match self.client.sql(RequestKind::Commit, &ending) {
            Ok(reply) if reply.last_tag == "ROLLBACK" => (TransactionOutcome::Aborted, true),
            Ok(_) => {
                self.open_until = *sent;
                if two_phase {
                    self.resolve(sent)
                } else {
                    (TransactionOutcome::Acknowledged, true)
                }
            }
            Err(refusal) => {
                // If it was prepared after all, the maintenance client will roll it back.
                let outcome = self.client.outcome_of(&refusal);
                if self.client.roll_back() && refusal.is("40001") {
                    note.inspect(|query| self.look_for_note(query));
                }
                (if two_phase { TransactionOutcome::Aborted } else { outcome }, false)
            }
        }
    }

    /// Prepares the conflict. For a transaction that must fail, it returns a query that counts its WAL records.
    fn arrange(&mut self, doomed: bool, two_phase: bool) -> Result<Option<String>, RequestError> {
        let shared = self.client.shared;
        let stamp = self.transaction.stamp;
        match self.client.rng.random_range(0..20) {
            // Only the extension makes such a commit durable.
            0..8 if shared.plan.is_managed() => {}
            // It has locked the table, so an index that is there now stays until it ends.
            0..8 if !shared.unindexed.load(Ordering::SeqCst) => {
                self.run("SET LOCAL synchronous_commit = off")?;
                shared.postgres(|it| it.unsynced.insert(stamp));
            }
            8 if !two_phase => {
                let name = format!("SET LOCAL application_name = '{stamp}'");
                let level =
                    if shared.plan.has_synchronous_standby() { "remote_apply" } else { "on" };
                self.run(&format!("{name}; SET LOCAL synchronous_commit = {level}"))?;
            }
            _ => {}
        }
        doomed.then(|| self.meet_a_rival()).transpose()
    }

    /// Each reads a row that the other writes, and the rival commits first.
    fn meet_a_rival(&mut self) -> Result<String, RequestError> {
        let lane = self.transaction.parents.keys().next().copied().unwrap_or(0);
        let skew = |read, written| {
            format!(
                "SELECT n FROM skew WHERE id = {read}; UPDATE skew SET n = 0 WHERE id = {written}"
            )
        };
        let records = match crate::postgres_version() {
            15 => "pg_get_wal_records_info_till_end_of_wal(%L)",
            _ => "pg_get_wal_records_info(%L, ''FFFFFFFF/FFFFFFFF'')",
        };
        let query = format!(
            "SELECT format('SELECT count(*) FROM {records} WHERE xid = %L AND record_type = ''NOOP''', \
             pg_current_wal_flush_lsn(), pg_current_xact_id()::xid)"
        );
        let query = self.run(&query)?.value()?.to_string();
        self.run(&skew(2 * lane, 2 * lane + 1))?;
        let mut rival = Client::new(self.client.shared, 0, PATIENT);
        rival.connect();
        let skewed = skew(2 * lane + 1, 2 * lane);
        rival.sql(
            RequestKind::Commit,
            &format!("BEGIN ISOLATION LEVEL SERIALIZABLE; {skewed}; COMMIT"),
        )?;
        Ok(query)
    }

    /// A writer writes its WAL record once its shards have its changes, so that shows how far it got.
    fn look_for_note(&mut self, query: &str) {
        _ = self.client.try_sql("INSERT INTO flushes DEFAULT VALUES");
        if self.client.try_sql(query).is_ok_and(|it| it.value().is_ok_and(|notes| notes != "0")) {
            self.client.shared.postgres(|it| it.failed_late.insert(self.transaction.stamp));
        }
    }

    /// Commits or rolls back what was prepared, by any session, however many tries it takes. Nobody
    /// else touches it, so once it is gone it has done as it was told.
    fn resolve(&mut self, sent: &mut Micros) -> (TransactionOutcome, bool) {
        let shared = self.client.shared;
        let stamp = self.transaction.stamp;
        let prepared = shared.now();
        shared.postgres(|it| it.prepared.insert(stamp, prepared));
        self.client.think(self.habit.think_ms + 20);
        while shared.doubting.load(Ordering::SeqCst) && !shared.stopping.load(Ordering::SeqCst) {
            self.client.think(50);
        }
        // Only a few outlive a restart, and a run should see one of those commit.
        let is_needed = |record: &RunHistory| {
            record.postgres.iter().any(|it| it.has_restarted_between(prepared, shared.now()))
                && RunStatistics::of(record).get("prepared commits across a restart") == 0
        };
        let commits = self.client.rng.random_bool(0.8) || is_needed(&shared.record());
        let (verb, outcome) = match commits {
            true => ("COMMIT", TransactionOutcome::Acknowledged),
            false => ("ROLLBACK", TransactionOutcome::Aborted),
        };
        let order = format!("{verb} PREPARED '{stamp}'");
        *sent = shared.now();
        let mut other = Client::new(shared, 0, PATIENT);
        let mut mine = self.client.rng.random::<bool>().then_some(&mut *self.client);
        let resolved = wait_for(&format!("{order} to succeed"), || {
            let client = mine.take().unwrap_or(&mut other);
            ensure!(client.connect(), "there is no session");
            match client.try_sql(&order) {
                Err(refusal) if !refusal.is("42704") => {
                    // 55000 says that an earlier try is still at it.
                    if !refusal.is("55000") {
                        shared.note_error(RequestKind::Commit, &refusal);
                    }
                    bail!("{refusal:?}")
                }
                _ => Ok(()),
            }
        });
        // The order may have gone to a successor, while the connector follows the server that has it prepared.
        let is_left_behind = |record: &RunHistory| {
            record.has_connector() && record.home_of(&self.transaction) < record.restores.len()
        };
        let Err(failure) = resolved else { return (outcome, !is_left_behind(&shared.record())) };
        shared.record().failures.push(format!("{failure:#}"));
        (
            if outcome == TransactionOutcome::Aborted {
                outcome
            } else {
                TransactionOutcome::Unknown
            },
            false,
        )
    }
}
