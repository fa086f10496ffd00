//! The read-only clients. They read at fresh snapshots, at other clients' tokens, and at their own pins.

use anyhow::ensure;
use rand::RngExt;
use rand::seq::IndexedRandom;
use serde_json::json;

use super::client::{Client, HeldToken};
use super::read_query;
use crate::promises::history::{
    Micros, ReadChannel, RequestError, RequestKind, Snapshot, TimeSpan, TokenLifetime,
};
use crate::wait_for;

/// More pins than a node caches the views of.
const MANY_PINS: usize = 100;

impl Client<'_> {
    /// Reads in SQL: one statement, or several at one REPEATABLE READ snapshot.
    pub fn read_by_sql(&mut self) {
        if !self.connect() {
            return;
        }
        let via = if self.rng.random_bool(0.7) { ReadChannel::Search } else { ReadChannel::Select };
        if self.rng.random_bool(0.9) {
            return drop(self.read_fresh(via));
        }
        if let Some(snapshot) = self.begin_repeatable() {
            self.think(500);
            self.read_both_ways(snapshot);
        }
        self.roll_back();
    }

    /// Keeps reading at one snapshot that nothing else holds open: its own, or one that it imported
    /// from a token which has closed since.
    pub fn linger(&mut self) {
        let offered = self.shared.offered().front().cloned();
        if !self.connect() {
            return;
        }
        let snapshot = match (self.rng.random_range(0..3), offered) {
            (0, Some(token)) => self.import(&token),
            (1, _) => self.pin().and_then(|pin| {
                let snapshot = self.import(&pin);
                self.release(&pin);
                snapshot
            }),
            _ => self.begin_repeatable(),
        };
        for _ in 0..self.rng.random_range(1..8) {
            let Some(snapshot) = snapshot else { break };
            self.think(1000);
            if !self.read_both_ways(snapshot) {
                break;
            }
        }
        self.roll_back();
    }

    /// Asks a few times at a pin that is only just made, which is how an extra search gets a fresh snapshot.
    pub fn browse(&mut self) {
        let Some(pin) = self.pin() else { return };
        let node = self.any_node();
        (0..4).for_each(|_| _ = self.read_token(node, &pin));
        self.release(&pin);
    }

    /// Has every process remove all that it can, now.
    pub fn clean(&mut self) {
        let from = self.shared.now();
        if self.shared.command(&["cleanup"]).is_ok() {
            self.shared.record().cleanups.push(self.shared.since(from));
        }
    }

    /// Holds a pin and a transaction until a whole cleanup has passed, and a vacuum if there are any, and then
    /// reads at both. On a slow machine, a cleanup takes longer than the other clients hold theirs.
    pub fn read_across_a_cleanup(&mut self) {
        let Some(pin) = self.pin() else { return };
        let snapshot = self.connect().then(|| self.begin_repeatable()).flatten();
        let taken = self.shared.now();
        let has_passed = |spans: &[TimeSpan]| spans.last().is_some_and(|it| taken < it.from);
        _ = wait_for("a cleanup", || {
            let record = self.shared.record();
            ensure!(has_passed(&record.cleanups));
            ensure!(record.postgres.iter().all(|it| has_passed(&it.vacuums)));
            Ok(())
        });
        for _ in 0..3 {
            snapshot.inspect(|snapshot| _ = self.read_both_ways(*snapshot));
        }
        self.roll_back();
        (0..10).for_each(|_| self.read_somehow(&pin));
        self.release(&pin);
    }

    /// Uses the token of some writer, which may be open, ending or long gone.
    pub fn read_offered(&mut self) {
        let offered = Vec::from(self.shared.offered().clone());
        if let Some(token) = offered.choose(&mut self.rng) {
            self.read_somehow(token);
        }
    }

    /// Reads one of `pins` again, and now and then makes or releases one. Of the `most` that it
    /// keeps, the first is held to the end if `keep_first`.
    pub fn tend_pins(&mut self, pins: &mut Vec<HeldToken>, most: usize, keep_first: bool) {
        // Pins end with PostgreSQL's relay, and with a restore. They are asked a few more times, and then forgotten.
        if let Some(ended) = pins.iter().position(|pin| self.may_have_ended(pin))
            && self.rng.random_bool(0.15)
        {
            self.release(&pins.remove(ended));
        }
        if pins.is_empty() || self.rng.random_bool(0.03) {
            pins.extend(self.pin());
        }
        if pins.len() > most {
            let released = pins.remove(usize::from(keep_first));
            self.release(&released);
            self.read_somehow(&released);
        }
        if let Some(pin) = pins.choose(&mut self.rng) {
            self.read_somehow(pin);
        }
    }

    /// Keeps many pins open. It reads and releases them in no order, so that cleanup has to keep
    /// scattered snapshots, and each search has to move between distant ones.
    pub fn tend_many_pins(&mut self, pins: &mut Vec<HeldToken>) {
        pins.extend(self.pin());
        if pins.len() > MANY_PINS {
            let released = pins.swap_remove(self.rng.random_range(0..pins.len()));
            self.release(&released);
        }
        for _ in 0..3 {
            if let Some(pin) = pins.choose(&mut self.rng) {
                self.read_somehow(pin);
            }
        }
    }

    /// Ends the session's transaction, if it has one, or else the session.
    pub fn roll_back(&mut self) -> bool {
        if self.sql(RequestKind::Statement, "ROLLBACK").is_err() {
            self.session = None;
        }
        self.session.is_some()
    }

    fn may_have_ended(&self, pin: &HeldToken) -> bool {
        let made = pin.snapshot.taken.from;
        let is_restored = self.shared.record().restores.iter().any(|restore| made < restore.at);
        let is_of_either = self.shared.record().is_failing_over(made);
        is_restored
            || is_of_either
            || self.shared.postgres(|it| it.restarts.iter().any(|restart| made < restart.gone))
                == Some(true)
    }

    fn read_somehow(&mut self, token: &HeldToken) {
        if self.rng.random_bool(0.75) {
            let node = self.any_node();
            _ = self.read_token(node, token);
        } else if self.connect() {
            if let Some(snapshot) = self.import(token) {
                self.read_both_ways(snapshot);
            }
            self.roll_back();
        }
    }

    fn begin_repeatable(&mut self) -> Option<Snapshot> {
        let from = self.shared.now();
        let deferrable = self.shared.plan.postgres && self.rng.random_bool(0.15);
        let level =
            if deferrable { "SERIALIZABLE READ ONLY DEFERRABLE" } else { "REPEATABLE READ" };
        let begin = format!("BEGIN ISOLATION LEVEL {level}; SELECT id FROM items WHERE id = 0");
        self.sql(RequestKind::Statement, &begin).ok().map(|_| self.shared.snapshot_since(from))
    }

    /// Begins at a token's snapshot, which leaves out its maker's writes. The snapshot then
    /// belongs to this transaction, and must stay whole even if the token closes.
    fn import(&mut self, token: &HeldToken) -> Option<Snapshot> {
        // Only the extension can import a token.
        if self.shared.plan.is_managed() {
            return self.begin_repeatable();
        }
        let from = self.shared.now();
        let snapshot = Snapshot { own: None, ..token.snapshot };
        let begin = "BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT";
        let reply = self.try_sql(&format!("{begin} '{}'; {}", token.text, read_query::SELECT));
        let reply = reply.and_then(|reply| read_query::selected(&reply));
        let imported = reply.is_ok();
        self.shared.note_read(ReadChannel::Select, from, snapshot, Some(token.number), reply);
        imported.then_some(snapshot)
    }

    fn read_both_ways(&mut self, snapshot: Snapshot) -> bool {
        [ReadChannel::Search, ReadChannel::Select]
            .into_iter()
            .all(|via| self.read(via, None, |_| snapshot).is_ok())
    }

    fn pin(&mut self) -> Option<HeldToken> {
        let node = self.any_node();
        let from = self.shared.now();
        let response = self.nodes[node].post("/items/_search/point_in_time?keep_alive=12h", "");
        let text = read_query::body(response).and_then(|body| match body["pit_id"].as_str() {
            Some(text) => Ok(text.to_string()),
            None => Err(RequestError::Malformed(body.to_string())),
        });
        let number = self.shared.number();
        let snapshot = self.shared.snapshot_since(from);
        // Whether the index may be missing depends on when it was asked for, as with a fresh search.
        let text = text.inspect_err(|it| match it.is_not_found() {
            true => self.shared.note_read(
                ReadChannel::Http(node),
                from,
                snapshot,
                None,
                Err(it.clone()),
            ),
            false => self.shared.note_error(RequestKind::Pin, it),
        });
        let text = text.ok()?;
        let token = TokenLifetime { maker: None, open_until: Micros::MAX, closed_from: None };
        self.shared.record().tokens.insert(number, token);
        Some(HeldToken { number, text, snapshot })
    }

    /// Releases a pin. A release that fails is tried again, or the pin would hold cleanup back.
    fn release(&mut self, pin: &HeldToken) {
        let body = json!({"pit_id": [pin.text]}).to_string();
        let open_until = self.shared.now();
        let mut token = TokenLifetime { maker: None, open_until, closed_from: None };
        for attempt in 0..20 {
            let node = self.any_node();
            let response = self.nodes[node].request("DELETE", "/_search/point_in_time", &body);
            let reply = read_query::body(response);
            if reply.as_ref().is_err_and(RequestError::is_not_found) {
                _ = self.shared.note_incarnation_restarts();
            }
            match reply {
                Ok(_) => token.closed_from = Some(self.shared.now()),
                Err(refusal)
                    if refusal.is_not_found() && (attempt > 0 || self.may_have_ended(pin)) => {}
                Err(refusal) => {
                    self.shared.note_error(RequestKind::Pin, &refusal);
                    self.think(300);
                    continue;
                }
            }
            break;
        }
        self.shared.record().tokens.insert(pin.number, token);
    }
}
