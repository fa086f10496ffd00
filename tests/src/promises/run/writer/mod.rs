//! One transaction, from its first lock to its end, with the searches and tokens along its way.

mod postgres;

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;

use rand::RngExt;

use super::PROBE;
use super::client::{Client, Held};
use crate::promises::record::{
    Micros, Outcome, Refusal, Request, Snapshot, Span, Step, Token, Transaction, Via,
};
use crate::promises::table::{self, Change, Edit, Lane, Row, TITLES, ZONES, head_key};

const FILL_ROWS: u64 = 1000;

/// A manner of writing.
#[derive(Clone, Copy)]
pub struct Habit {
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
    habit: Habit,
    transaction: Transaction,
    /// The one snapshot of a REPEATABLE READ transaction.
    repeatable: Option<Snapshot>,
    /// How many steps there had been at each savepoint.
    savepoints: Vec<usize>,
    /// Its tokens that no rollback has reached, and how many steps each includes.
    tokens: Vec<(Held, usize)>,
    /// When the last statement that succeeded was sent. The transaction was open until then.
    open_until: Micros,
    serialisable: bool,
}

impl Client<'_> {
    /// Runs one transaction over `lanes`, which are in order, so that there is no deadlock.
    pub fn write(&mut self, lanes: &[Lane], habit: Habit) -> Outcome {
        self.transact(lanes, habit, |writer| writer.work(lanes))
    }

    /// Gives each of a lane's first `keys` keys a row, in one transaction.
    pub fn fill(&mut self, lane: Lane, keys: u64) -> Outcome {
        self.transact(&[lane], PROBE, |writer| {
            (0..keys / FILL_ROWS).try_for_each(|part| {
                let first = head_key(lane) + 1 + part * FILL_ROWS;
                let zone = (part % u64::from(ZONES)) as u8;
                let title = part as usize % TITLES.len();
                let change = Change::Put(1000 * part, Some(zone), title as u8);
                writer.apply(Edit { keys: first..=first + FILL_ROWS - 1, change })
            })
        })
    }

    fn transact(
        &mut self,
        lanes: &[Lane],
        habit: Habit,
        work: impl FnOnce(&mut Writer) -> Result<(), Refusal>,
    ) -> Outcome {
        if !self.connect() {
            return Outcome::Aborted;
        }
        let transaction = self.begin();
        let indexed = self.shared.indexed.load(Ordering::SeqCst);
        let ventures = habit.ventures && self.shared.plan.postgres;
        let serialisable = ventures && self.dice.random_bool(0.12);
        let habit = Habit {
            searches: if indexed && !serialisable { habit.searches } else { 0.0 },
            ventures,
            ..habit
        };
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
        };
        let worked = writer.lock(lanes).and_then(|()| work(&mut writer));
        writer.end(worked.is_ok())
    }

    /// Stamps a head in one statement outside any transaction block, which commits by its own path.
    pub fn write_alone(&mut self, lane: Lane) {
        let Some(answer) = self.connect().then(|| self.read_fresh(Via::Select).ok()).flatten()
        else {
            return;
        };
        let Some(parent) = answer.lanes.get(&lane).map(|sums| sums.head) else { return };
        let mut transaction = self.begin();
        let stamp = transaction.stamp;
        let key = head_key(lane);
        let update =
            format!("UPDATE items SET stamp = {stamp} WHERE id = {key} AND stamp = {parent}");
        transaction.outcome = match self.sql(Request::Commit, &update) {
            Ok(reply) if reply.rows_touched == 0 => Outcome::Aborted,
            Ok(_) => Outcome::Acknowledged,
            Err(refusal) => self.outcome_of(&refusal),
        };
        transaction.parents.insert(lane, parent);
        transaction.end = self.shared.since(transaction.began);
        self.shared.record().transactions.push(transaction);
    }

    /// What an error in reply to a commit means. PostgreSQL says why it closes a connection.
    fn outcome_of(&self, refusal: &Refusal) -> Outcome {
        let broken = self.session.as_ref().is_some_and(|session| session.is_broken);
        match refusal {
            _ if broken && self.shared.plan.postgres => Outcome::Unknown,
            Refusal::Sql(code, _) if code != "08007" => Outcome::Aborted,
            _ => Outcome::Unknown,
        }
    }

    fn begin(&self) -> Transaction {
        let stamp = self.shared.number();
        let began = self.shared.now();
        let parents = BTreeMap::new();
        let steps = Vec::new();
        let end = Span { from: began, until: began };
        Transaction {
            stamp,
            session: self.session_number,
            began,
            parents,
            steps,
            end,
            outcome: Outcome::Died,
        }
    }
}

impl Writer<'_, '_> {
    fn lock(&mut self, lanes: &[Lane]) -> Result<(), Refusal> {
        let repeatable = self.client.dice.random_bool(0.25);
        self.run(match (self.serialisable, repeatable) {
            (true, _) => "BEGIN ISOLATION LEVEL SERIALIZABLE",
            (_, true) => "BEGIN ISOLATION LEVEL REPEATABLE READ",
            _ => "BEGIN",
        })?;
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

    fn work(&mut self, lanes: &[Lane]) -> Result<(), Refusal> {
        for _ in 0..self.client.dice.random_range(1..=self.habit.steps) {
            let lane = lanes[self.client.dice.random_range(0..lanes.len())];
            match (self.client.dice.random_range(0..20), self.savepoints.last().copied()) {
                (0..3, _) => {
                    self.step(Step::Savepoint, "SAVEPOINT s")?;
                    self.savepoints.push(self.transaction.steps.len());
                    self.edit(lane)?;
                }
                (3..9, Some(steps)) => self.roll_back_to(steps)?,
                (9, Some(_)) => {
                    self.step(Step::Release, "RELEASE s")?;
                    self.savepoints.pop();
                }
                (10, _) => self.clash(lane)?,
                _ => self.edit(lane)?,
            }
            if self.client.dice.random_bool(self.habit.searches) {
                self.search()?;
            }
            self.client.think(self.habit.think_ms);
        }
        Ok(())
    }

    fn edit(&mut self, lane: Lane) -> Result<(), Refusal> {
        let (Habit { keys, widest, .. }, dice) = (self.habit, &mut self.client.dice);
        let width = dice.random_range(1..=widest);
        let first = head_key(lane) + dice.random_range(1..=keys - width + 1);
        let amount = dice.random_range(1..1_000_000);
        let zone = dice.random_bool(0.9).then(|| dice.random_range(0..ZONES));
        let title = dice.random_range(0..TITLES.len() as u8);
        let change = match dice.random_range(0..10) {
            0..3 => Change::Put(amount, zone, title),
            3..5 => Change::Add(amount),
            5..7 => Change::Move(zone),
            7 => Change::Retitle(title),
            8 => Change::Rekey(head_key(lane) + dice.random_range(1..=keys)),
            _ => Change::Delete,
        };
        self.apply(Edit { keys: first..=first + width - 1, change })
    }

    fn apply(&mut self, edit: Edit) -> Result<(), Refusal> {
        let touched = self.run(&edit.sql())?.rows_touched;
        self.transaction.steps.push(Step::Edit(edit, touched));
        Ok(())
    }

    /// Runs an `INSERT` that fails after its first row, and goes on as if it had not.
    fn clash(&mut self, lane: Lane) -> Result<(), Refusal> {
        let head = Row::head(lane, 0);
        let rows = [Row { id: head.id + self.habit.keys + 1, ..head }, head];
        self.run("SAVEPOINT clash")?;
        match self.client.try_sql(&table::insert(rows.into_iter())) {
            Err(refusal) if refusal.is("23505") => {}
            Err(refusal) => {
                self.client.shared.note_error(Request::Statement, &refusal);
                return Err(refusal);
            }
            Ok(_) => return Err(self.malformed("a key was inserted twice".into())),
        }
        self.run("ROLLBACK TO clash; RELEASE clash").map(drop)
    }

    /// Goes back to the savepoint that was made after `steps` steps.
    fn roll_back_to(&mut self, steps: usize) -> Result<(), Refusal> {
        let reached: Vec<_> = self.tokens.extract_if(.., |(_, had)| *had >= steps).collect();
        let open_until = self.open_until;
        let rolled_back = self.step(Step::RollBack, "ROLLBACK TO s");
        for (token, had) in reached {
            // Only a token that includes a change which was undone just now is sure to be closed.
            let since_savepoint = self.transaction.steps[steps..had].iter().rev();
            let mut standing = since_savepoint.take_while(|step| !matches!(step, Step::RollBack));
            let closed = standing.any(|step| matches!(step, Step::Edit(_, 1..)));
            self.close(&token, open_until, closed && rolled_back.is_ok());
        }
        rolled_back
    }

    fn search(&mut self) -> Result<(), Refusal> {
        let shared = self.client.shared;
        let repeatable = self.repeatable;
        let steps = self.transaction.steps.len();
        let own = Some((self.transaction.stamp, steps));
        let at = |from| Snapshot { own, ..repeatable.unwrap_or(shared.snapshot_since(from)) };
        match self.client.dice.random_range(0..10) {
            0..4 => drop(self.client.read(Via::Search, None, at)?),
            4 => drop(self.client.read(Via::Select, None, at)?),
            _ => {
                let text = self.take_token(at)?;
                let token = Held { number: shared.number(), text, snapshot: at(self.open_until) };
                shared.offer(token.clone());
                self.tokens.push((token, steps));
                // An older token must still leave out the commands that came after it.
                let older = self.client.dice.random_range(0..self.tokens.len());
                for which in [older, self.tokens.len() - 1] {
                    let node = self.client.any_node();
                    _ = self.client.read_token(node, &self.tokens[which].0);
                }
            }
        }
        Ok(())
    }

    /// PostgreSQL may refuse a token as it would a search at the same snapshot.
    fn take_token(&mut self, at: impl Fn(Micros) -> Snapshot) -> Result<String, Refusal> {
        let shared = self.client.shared;
        let sent = self.client.shared.now();
        let reply = self.client.try_sql("SELECT snapdex.snapshot()");
        match &reply {
            Ok(_) => self.open_until = sent,
            Err(it) if shared.plan.postgres => {
                shared.note_read(Via::Select, sent, at(sent), None, Err(it.clone()))
            }
            Err(refusal) => shared.note_error(Request::Statement, refusal),
        }
        Ok(reply?.value()?.into())
    }

    fn end(mut self, worked: bool) -> Outcome {
        let dice = &mut self.client.dice;
        let mishap = dice.random_bool(self.habit.mishaps).then(|| dice.random_range(0..5));
        let mut from = self.client.shared.now();
        let (outcome, confirmed) = match mishap.filter(|_| worked) {
            None if worked && self.habit.ventures => self.venture(&mut from),
            None if worked => self.commit(from),
            None | Some(0..2) => (Outcome::Aborted, self.client.roll_back()),
            Some(2..4) => {
                self.client.session = None;
                (Outcome::Died, false)
            }
            Some(_) => {
                _ = self.client.session.take().map(|mut session| session.send("COMMIT"));
                (Outcome::Unknown, false)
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
    fn commit(&mut self, now: Micros) -> (Outcome, bool) {
        match self.client.sql(Request::Commit, "COMMIT") {
            Ok(reply) if reply.last_tag == "COMMIT" => {
                self.open_until = now;
                (Outcome::Acknowledged, true)
            }
            Ok(_) => (Outcome::Aborted, true),
            Err(refusal) => (self.client.outcome_of(&refusal), false),
        }
    }

    fn close(&self, token: &Held, open_until: Micros, closed: bool) {
        let closed_from = closed.then(|| self.client.shared.now());
        let life = Token { maker: Some(self.transaction.stamp), open_until, closed_from };
        self.client.shared.record().tokens.insert(token.number, life);
    }

    fn step(&mut self, step: Step, statement: &str) -> Result<(), Refusal> {
        self.run(statement)?;
        self.transaction.steps.push(step);
        Ok(())
    }

    fn run(&mut self, statements: &str) -> Result<super::wire::Reply, Refusal> {
        let sent = self.client.shared.now();
        let reply = self.client.sql(Request::Statement, statements)?;
        self.open_until = sent;
        Ok(reply)
    }

    fn malformed(&self, what: String) -> Refusal {
        let refusal = Refusal::Malformed(what);
        self.client.shared.note_error(Request::Statement, &refusal);
        refusal
    }
}
