//! One transaction, from its first lock to its end, with the searches and tokens along its way.

mod postgres;

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;

use rand::RngExt;

use super::PROBE;
use super::client::{Client, HeldToken};
use crate::promises::history::{
    Micros, ReadChannel, RequestError, RequestKind, Snapshot, TimeSpan, TokenLifetime, Transaction,
    TransactionOutcome, TransactionStep,
};
use crate::promises::table::{self, EditKind, Row, RowEdit, RowPartition, TITLES, ZONES, head_key};

const FILL_ROWS: u64 = 1000;

/// The parameters of one writer's transactions.
#[derive(Clone, Copy)]
pub struct WriterProfile {
    /// How many keys each of its lanes has.
    pub keys: u64,
    /// The most keys in one edit.
    pub widest: u64,
    /// The most steps in one transaction.
    pub steps: usize,
    /// The longest pause between steps.
    pub think_ms: u64,
    /// The chance that a step is followed by a search.
    pub searches: f64,
    /// The chance that it ends with anything but a plain `COMMIT`.
    pub mishaps: f64,
    /// Whether it takes the further ways to begin and to commit that PostgreSQL has.
    pub ventures: bool,
}

struct Writer<'a, 'b> {
    client: &'a mut Client<'b>,
    habit: WriterProfile,
    transaction: Transaction,
    /// The one snapshot of a REPEATABLE READ transaction.
    repeatable: Option<Snapshot>,
    /// How many steps there had been at each savepoint.
    savepoints: Vec<usize>,
    /// Its tokens that no rollback has reached, and how many steps each includes.
    tokens: Vec<(HeldToken, usize)>,
    /// When the last statement that succeeded was sent. The transaction was open until then.
    open_until: Micros,
    serialisable: bool,
    /// Whether a statement whose reply is foreseeable is sent along with the next one.
    pipelines: bool,
}

impl Client<'_> {
    /// Runs one transaction over `lanes`, which are in order, so that there is no deadlock.
    pub fn write(&mut self, lanes: &[RowPartition], habit: WriterProfile) -> TransactionOutcome {
        self.transact(lanes, habit, |writer| writer.work(lanes))
    }

    /// Gives each of a lane's first `keys` keys a row, in one transaction.
    pub fn fill(&mut self, lane: RowPartition, keys: u64) -> TransactionOutcome {
        self.transact(&[lane], PROBE, |writer| {
            (0..keys / FILL_ROWS).try_for_each(|part| {
                let first = head_key(lane) + 1 + part * FILL_ROWS;
                let zone = (part % u64::from(ZONES)) as u8;
                let title = part as usize % TITLES.len();
                let change = EditKind::Put(1000 * part, Some(zone), title as u8);
                writer.apply(RowEdit { keys: first..=first + FILL_ROWS - 1, change })
            })
        })
    }

    /// Rewrites a lane again and again, partly in savepoints, and stays open `meanwhile`. It then
    /// goes on as any transaction does, and so may roll some of that back.
    pub fn write_with_a_break(
        &mut self,
        lane: RowPartition,
        habit: WriterProfile,
        meanwhile: impl FnOnce(),
    ) {
        self.transact(&[lane], habit, |writer| {
            for round in 1..=habit.steps as u64 {
                if round % 3 == 0 {
                    writer.save()?;
                }
                let keys = head_key(lane) + 1..=head_key(lane) + habit.keys;
                writer.apply(RowEdit { keys, change: EditKind::Put(round, None, 0) })?;
            }
            meanwhile();
            writer.work(&[lane])
        });
    }

    fn transact(
        &mut self,
        lanes: &[RowPartition],
        habit: WriterProfile,
        work: impl FnOnce(&mut Writer) -> Result<(), RequestError>,
    ) -> TransactionOutcome {
        if !self.connect() {
            return TransactionOutcome::Aborted;
        }
        let transaction = self.begin();
        let indexed = self.shared.indexed.load(Ordering::SeqCst);
        let ventures = habit.ventures && self.shared.plan.postgres;
        let serialisable = ventures && self.rng.random_bool(0.12);
        let habit = WriterProfile {
            searches: if indexed && !serialisable { habit.searches } else { 0.0 },
            ventures,
            ..habit
        };
        let pipelines = self.shared.plan.has_pipelines() && self.rng.random();
        let (repeatable, savepoints, tokens, open_until) = Default::default();
        let mut writer = Writer {
            client: self,
            habit,
            transaction,
            repeatable,
            savepoints,
            tokens,
            open_until,
            serialisable,
            pipelines,
        };
        let worked = writer.lock(lanes).and_then(|()| work(&mut writer));
        writer.end(worked.is_ok())
    }

    /// Stamps a head in one statement outside any transaction block, which commits by its own path.
    pub fn write_alone(&mut self, lane: RowPartition) {
        let Some(answer) =
            self.connect().then(|| self.read_fresh(ReadChannel::Select).ok()).flatten()
        else {
            return;
        };
        let Some(parent) = answer.lanes.get(&lane).map(|sums| sums.head) else { return };
        let mut transaction = self.begin();
        let stamp = transaction.stamp;
        let key = head_key(lane);
        let update =
            format!("UPDATE items SET stamp = {stamp} WHERE id = {key} AND stamp = {parent}");
        transaction.outcome = match self.sql(RequestKind::Commit, &update) {
            Ok(reply) if reply.rows_touched == 0 => TransactionOutcome::Aborted,
            Ok(_) => TransactionOutcome::Acknowledged,
            Err(refusal) => self.outcome_of(&refusal),
        };
        transaction.parents.insert(lane, parent);
        transaction.end = self.shared.since(transaction.began);
        self.shared.record().transactions.push(transaction);
    }

    /// What an error in reply to a commit means. PostgreSQL says why it closes a connection.
    fn outcome_of(&self, refusal: &RequestError) -> TransactionOutcome {
        let broken = self.session.as_ref().is_some_and(|session| session.is_broken);
        match refusal {
            _ if broken && self.shared.plan.postgres => TransactionOutcome::Unknown,
            RequestError::Sql(code, _) if code != "08007" => TransactionOutcome::Aborted,
            _ => TransactionOutcome::Unknown,
        }
    }

    fn begin(&self) -> Transaction {
        let stamp = self.shared.number();
        let began = self.shared.now();
        self.note_if_deposed(stamp);
        let parents = BTreeMap::new();
        let steps = Vec::new();
        let end = TimeSpan { from: began, until: began };
        Transaction {
            stamp,
            session: self.session_number,
            began,
            parents,
            steps,
            end,
            outcome: TransactionOutcome::Died,
        }
    }
}

impl Writer<'_, '_> {
    fn lock(&mut self, lanes: &[RowPartition]) -> Result<(), RequestError> {
        let repeatable = self.client.rng.random_bool(0.25);
        let begin = match (self.serialisable, repeatable) {
            (true, _) => "BEGIN ISOLATION LEVEL SERIALIZABLE",
            (_, true) => "BEGIN ISOLATION LEVEL REPEATABLE READ",
            _ => "BEGIN",
        };
        if !self.queue(begin, 0) {
            self.run(begin)?;
        }
        for &lane in lanes {
            let stamp = self.transaction.stamp;
            let key = head_key(lane);
            let reply = self.run(&format!(
                "UPDATE items SET parent = stamp, stamp = {stamp} WHERE id = {key} RETURNING parent"
            ))?;
            let parent = reply.value().ok().and_then(|parent| parent.parse().ok());
            let parent =
                parent.ok_or_else(|| self.malformed(format!("lane {lane} has no head")))?;
            self.transaction.parents.insert(lane, parent);
            if repeatable {
                self.repeatable.get_or_insert(self.client.shared.snapshot_since(self.open_until));
            }
        }
        Ok(())
    }

    fn work(&mut self, lanes: &[RowPartition]) -> Result<(), RequestError> {
        for _ in 0..self.client.rng.random_range(1..=self.habit.steps) {
            let lane = lanes[self.client.rng.random_range(0..lanes.len())];
            match (self.client.rng.random_range(0..20), self.savepoints.last().copied()) {
                (0..3, _) => {
                    self.save()?;
                    self.edit(lane)?;
                }
                (3..9, Some(steps)) => self.roll_back_to(steps)?,
                (9, Some(_)) => {
                    self.step(TransactionStep::Release, "RELEASE s")?;
                    self.savepoints.pop();
                }
                (10, _) => self.clash(lane)?,
                _ => self.edit(lane)?,
            }
            if self.client.rng.random_bool(self.habit.searches) {
                self.search()?;
            }
            self.client.think(self.habit.think_ms);
        }
        Ok(())
    }

    fn save(&mut self) -> Result<(), RequestError> {
        self.step(TransactionStep::Savepoint, "SAVEPOINT s")?;
        self.savepoints.push(self.transaction.steps.len());
        Ok(())
    }

    fn edit(&mut self, lane: RowPartition) -> Result<(), RequestError> {
        let (WriterProfile { keys, widest, .. }, rng) = (self.habit, &mut self.client.rng);
        let width = rng.random_range(1..=widest);
        let first = head_key(lane) + rng.random_range(1..=keys - width + 1);
        let amount = rng.random_range(1..1_000_000);
        let zone = rng.random_bool(0.9).then(|| rng.random_range(0..ZONES));
        let title = rng.random_range(0..TITLES.len() as u8);
        let change = match rng.random_range(0..10) {
            0..3 => EditKind::Put(amount, zone, title),
            3..5 => EditKind::Add(amount),
            5..7 => EditKind::Move(zone),
            7 => EditKind::Retitle(title),
            8 => EditKind::Rekey(head_key(lane) + rng.random_range(1..=keys)),
            _ => EditKind::Delete,
        };
        self.apply(RowEdit { keys: first..=first + width - 1, change })
    }

    fn apply(&mut self, edit: RowEdit) -> Result<(), RequestError> {
        let width = edit.keys.clone().count() as u64;
        let is_queued = matches!(edit.change, EditKind::Put(..)) && self.queue(&edit.sql(), width);
        let touched = if is_queued { width } else { self.run(&edit.sql())?.rows_touched };
        self.transaction.steps.push(TransactionStep::Edit(edit, touched));
        Ok(())
    }

    /// Runs an `INSERT` that fails after its first row, and goes on as if it had not.
    fn clash(&mut self, lane: RowPartition) -> Result<(), RequestError> {
        let head = Row::head(lane, 0);
        let rows = [Row { id: head.id + self.habit.keys + 1, ..head }, head];
        self.run("SAVEPOINT clash")?;
        match self.client.try_sql(&table::insert(rows.into_iter())) {
            Err(refusal) if refusal.is("23505") => {}
            Err(refusal) => {
                self.client.shared.note_error(RequestKind::Statement, &refusal);
                return Err(refusal);
            }
            Ok(_) => return Err(self.malformed("a key was inserted twice".into())),
        }
        self.run("ROLLBACK TO clash; RELEASE clash").map(drop)
    }

    /// Goes back to the savepoint that was made after `steps` steps.
    fn roll_back_to(&mut self, steps: usize) -> Result<(), RequestError> {
        let reached: Vec<_> = self.tokens.extract_if(.., |(_, had)| *had >= steps).collect();
        let open_until = self.open_until;
        let rolled_back = self.step(TransactionStep::RollBack, "ROLLBACK TO s");
        for (token, had) in reached {
            // Only a token that includes a change which was undone just now is sure to be closed.
            let since_savepoint = self.transaction.steps[steps..had].iter().rev();
            let mut standing =
                since_savepoint.take_while(|step| !matches!(step, TransactionStep::RollBack));
            let closed = standing.any(|step| matches!(step, TransactionStep::Edit(_, 1..)));
            self.close(&token, open_until, closed && rolled_back.is_ok());
        }
        rolled_back
    }

    fn search(&mut self) -> Result<(), RequestError> {
        let shared = self.client.shared;
        let repeatable = self.repeatable;
        let steps = self.transaction.steps.len();
        let own = Some((self.transaction.stamp, steps));
        let at = |from| Snapshot { own, ..repeatable.unwrap_or(shared.snapshot_since(from)) };
        match self.client.rng.random_range(0..10) {
            0..4 => drop(self.client.read(ReadChannel::Search, None, at)?),
            4 => drop(self.client.read(ReadChannel::Select, None, at)?),
            _ => {
                let text = self.take_token(at)?;
                let token =
                    HeldToken { number: shared.number(), text, snapshot: at(self.open_until) };
                self.client.note_if_deposed(token.snapshot.number);
                shared.offer(token.clone());
                self.tokens.push((token, steps));
                // An older token must still leave out the commands that came after it.
                let older = self.client.rng.random_range(0..self.tokens.len());
                for which in [older, self.tokens.len() - 1] {
                    let node = self.client.any_node();
                    _ = self.client.read_token(node, &self.tokens[which].0);
                }
            }
        }
        Ok(())
    }

    /// PostgreSQL may refuse a token as it would a search at the same snapshot.
    fn take_token(&mut self, at: impl Fn(Micros) -> Snapshot) -> Result<String, RequestError> {
        let shared = self.client.shared;
        let sent = self.client.shared.now();
        let reply = self.client.try_sql("SELECT snapdex.snapshot()");
        match &reply {
            Ok(_) => self.open_until = sent,
            Err(it) if shared.plan.postgres => {
                let snapshot = at(sent);
                self.client.note_if_deposed(snapshot.number);
                shared.note_read(ReadChannel::Select, sent, snapshot, None, Err(it.clone()))
            }
            Err(refusal) => shared.note_error(RequestKind::Statement, refusal),
        }
        Ok(reply?.value()?.into())
    }

    fn end(mut self, worked: bool) -> TransactionOutcome {
        let rng = &mut self.client.rng;
        let mishap = rng.random_bool(self.habit.mishaps).then(|| rng.random_range(0..5));
        let mut from = self.client.shared.now();
        let (outcome, confirmed) = match mishap.filter(|_| worked) {
            None if worked && self.habit.ventures => self.venture(&mut from),
            None if worked => self.commit(from),
            None | Some(0..2) => (TransactionOutcome::Aborted, self.client.roll_back()),
            Some(2..4) => {
                self.client.session = None;
                (TransactionOutcome::Died, false)
            }
            Some(_) => {
                _ = self.client.session.take().map(|mut session| session.send("COMMIT"));
                (TransactionOutcome::Unknown, false)
            }
        };
        let end = self.client.shared.since(from);
        self.tokens.iter().for_each(|(token, _)| self.close(token, self.open_until, confirmed));
        let transaction = Transaction { end, outcome, ..self.transaction };
        self.client.shared.record().transactions.push(transaction);
        if let Some((token, _)) = self.tokens.last() {
            let node = self.client.any_node();
            _ = self.client.read_token(node, token);
        }
        outcome
    }

    /// The outcome, and whether the database confirmed that the transaction is over.
    fn commit(&mut self, now: Micros) -> (TransactionOutcome, bool) {
        match self.client.sql(RequestKind::Commit, "COMMIT") {
            Ok(reply) if reply.last_tag == "COMMIT" => {
                self.open_until = now;
                (TransactionOutcome::Acknowledged, true)
            }
            Ok(_) => (TransactionOutcome::Aborted, true),
            Err(refusal) => (self.client.outcome_of(&refusal), false),
        }
    }

    fn close(&self, token: &HeldToken, open_until: Micros, closed: bool) {
        let closed_from = closed.then(|| self.client.shared.now());
        let life = TokenLifetime { maker: Some(self.transaction.stamp), open_until, closed_from };
        self.client.shared.record().tokens.insert(token.number, life);
    }

    fn step(&mut self, step: TransactionStep, statement: &str) -> Result<(), RequestError> {
        // A rollback closes tokens, so the time of its reply matters.
        if matches!(step, TransactionStep::RollBack) || !self.queue(statement, 0) {
            self.run(statement)?;
        }
        self.transaction.steps.push(step);
        Ok(())
    }

    /// Leaves a statement to be sent with the next one, if this writer pipelines, and says whether it did.
    fn queue(&mut self, statement: &str, rows: u64) -> bool {
        let Some(session) = self.client.session.as_mut().filter(|_| self.pipelines) else {
            return false;
        };
        session.queue(statement, rows, self.client.rng.random());
        self.client.shared.record().pipelined_statements += 1;
        true
    }

    fn run(&mut self, statements: &str) -> Result<super::raw_pg_client::Reply, RequestError> {
        let sent = self.client.shared.now();
        let reply = self.client.sql(RequestKind::Statement, statements)?;
        self.open_until = sent;
        Ok(reply)
    }

    fn malformed(&self, what: String) -> RequestError {
        let refusal = RequestError::Malformed(what);
        self.client.shared.note_error(RequestKind::Statement, &refusal);
        refusal
    }
}
