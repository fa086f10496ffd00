//! Short transactions, as an application sends them: prepared statements on a pool of sessions.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::Result;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use snapdex_larkspur::{Catalogue, Random};
use tokio::sync::Semaphore;
use tokio_postgres::{Client, Statement};

use super::commit_ledger::RowEdit;
use super::row_chooser::{LoadDriverNumber, RowChooser, RowClaim, RowClaimMode};
use crate::system::SystemUnderTest;

/// Enough for 40,000 transactions a second that each take as long as a commit may. The last to be
/// freed is used first, so the rest cost nothing until they are needed.
const SESSIONS: usize = 1_000;
/// PostgreSQL has a process for each, and pays for those that are idle.
const SESSIONS_OF_POSTGRES: usize = 500;
const ROLLBACK_PERCENT: u64 = 2;
/// Stock wraps round at ten.
const ONE_LESS: i32 = 9;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum WriteKind {
    Stock,
    Price,
    Checkout,
    Insert,
    Delete,
    Title,
}

/// One short transaction.
pub struct ShortWrite {
    kind: WriteKind,
    rolls_back: bool,
    claims: Vec<RowClaim>,
    /// The id of the row to insert, or of the listing to take new values from.
    source_id: i64,
    stock_change: i32,
}

/// How a transaction ended.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum WriteOutcome {
    Changed,
    /// It rolled back, or its rows had gone.
    Unchanged,
}

impl ShortWrite {
    /// The next transaction of the mix. Its rows are claimed until [`Self::finish`].
    pub fn draw(catalogue: &Catalogue, ranks: &mut RowChooser, random: &mut Random) -> ShortWrite {
        let (kind, rows, wanted) = match random.below(100) {
            0..35 => (WriteKind::Stock, 1, RowClaimMode::Shared),
            35..70 => (WriteKind::Price, 1, RowClaimMode::Shared),
            70..85 => (WriteKind::Checkout, random.within(2..=4), RowClaimMode::Shared),
            85..92 => (WriteKind::Insert, 0, RowClaimMode::Shared),
            92..99 => (WriteKind::Delete, 1, RowClaimMode::Sole),
            _ => (WriteKind::Title, 1, RowClaimMode::Shared),
        };
        ShortWrite {
            kind,
            rolls_back: random.percent(ROLLBACK_PERCENT),
            claims: ranks.claim(rows, wanted, random),
            source_id: match kind {
                WriteKind::Insert => ranks.new_id(),
                _ => random.within(1..=catalogue.rows()) as i64,
            },
            stock_change: random.within(1..=9) as i32,
        }
    }

    /// What it does to each of its rows, if it commits.
    pub fn edits(&self, catalogue: &Catalogue) -> Vec<(i64, RowEdit)> {
        let edit = match self.kind {
            WriteKind::Insert => return vec![(self.source_id, RowEdit::Inserted)],
            WriteKind::Stock => RowEdit::Restocked(self.stock_change as u8),
            WriteKind::Checkout => RowEdit::Restocked(ONE_LESS as u8),
            WriteKind::Price => RowEdit::Priced(catalogue.listing(self.source_id).price_cents),
            WriteKind::Title => RowEdit::Retitled(self.source_id),
            WriteKind::Delete => RowEdit::Deleted,
        };
        self.claims.iter().map(|claim| (claim.id, edit.clone())).collect()
    }

    /// How it ends if it finds its rows and nothing fails.
    pub fn intended_outcome(&self) -> WriteOutcome {
        if self.rolls_back { WriteOutcome::Unchanged } else { WriteOutcome::Changed }
    }

    /// Tells `ranks` what became of the rows. A transaction that failed counts as unchanged.
    pub fn finish(&self, ranks: &mut RowChooser, outcome: WriteOutcome) {
        match (self.kind, outcome) {
            (WriteKind::Insert, WriteOutcome::Changed) => ranks.take_over(self.source_id),
            (WriteKind::Delete, WriteOutcome::Changed) => ranks.vacate(self.claims[0]),
            _ => ranks.release(&self.claims),
        }
    }
}

/// The pool.
pub struct SessionPool {
    system: Arc<dyn SystemUnderTest>,
    idle: Mutex<Vec<WriteSession>>,
    places: Semaphore,
    /// Whether a block's statements are sent together, without waiting for each reply.
    pub is_pipelined: AtomicBool,
}

impl SessionPool {
    pub async fn open(
        system: Arc<dyn SystemUnderTest>,
        seat: LoadDriverNumber,
    ) -> Result<SessionPool> {
        let count =
            if system.has_postgres() { SESSIONS_OF_POSTGRES } else { SESSIONS } / seat.of as usize;
        let opening = stream::iter(0..count).map(|_| WriteSession::open(&*system));
        let idle = Mutex::new(opening.buffer_unordered(16).try_collect().await?);
        Ok(SessionPool { system, idle, places: Semaphore::new(count), is_pipelined: false.into() })
    }

    /// Runs a transaction as soon as a session is free. A session that fails is not used again.
    pub async fn run(&self, write: &ShortWrite, catalogue: &Catalogue) -> Result<WriteOutcome> {
        let _place = self.places.acquire().await?;
        let idle = std::iter::from_fn(|| self.idle.lock().pop()).find(|it| !it.client.is_closed());
        let session = match idle {
            Some(session) => session,
            None => WriteSession::open(&*self.system).await?,
        };
        let outcome = session.run(write, catalogue, self.is_pipelined.load(Relaxed)).await?;
        self.idle.lock().push(session);
        Ok(outcome)
    }
}

/// A session with the statements of the mix prepared.
pub struct WriteSession {
    client: Client,
    stock: Statement,
    price: Statement,
    title: Statement,
    delete: Statement,
}

impl WriteSession {
    pub async fn open(system: &dyn SystemUnderTest) -> Result<WriteSession> {
        let client = system.session().await?;
        let (stock, price, title, delete) = tokio::try_join!(
            // Stock wraps round, so that it stays spread from 0 to 9 however long the run.
            client.prepare("UPDATE listings SET stock = (stock + $2) % 10 WHERE id = $1"),
            client.prepare("UPDATE listings SET price = $2 WHERE id = $1"),
            client.prepare("UPDATE listings SET title = $2 WHERE id = $1"),
            client.prepare("DELETE FROM listings WHERE id = $1"),
        )?;
        Ok(WriteSession { client, stock, price, title, delete })
    }

    /// Ends the transaction that a failed write may have left open.
    pub async fn roll_back(&self) -> Result<()> {
        Ok(self.client.batch_execute("ROLLBACK").await?)
    }

    pub async fn run(
        &self,
        write: &ShortWrite,
        catalogue: &Catalogue,
        is_pipelined: bool,
    ) -> Result<WriteOutcome> {
        // Nothing is sent until one of these is polled.
        let begin = self.client.batch_execute("BEGIN");
        let end = self.client.batch_execute(if write.rolls_back { "ROLLBACK" } else { "COMMIT" });
        let ids = write.claims.iter().map(|claim| claim.id);
        let ids = ids.chain((write.kind == WriteKind::Insert).then_some(write.source_id));
        let statements = ids.map(|id| self.change(write, id, catalogue));

        let needs_block = write.rolls_back || write.kind == WriteKind::Checkout;
        let mut changed = 0;
        if needs_block && is_pipelined {
            let ((), counts, ()) = tokio::try_join!(biased; begin, try_join_all(statements), end)?;
            changed = counts.into_iter().sum();
        } else {
            if needs_block {
                begin.await?;
            }
            for statement in statements {
                changed += statement.await?;
            }
            if needs_block {
                end.await?;
            }
        }
        Ok(if changed > 0 && !write.rolls_back {
            WriteOutcome::Changed
        } else {
            WriteOutcome::Unchanged
        })
    }

    /// Runs the statement for one row, and returns how many it changed.
    async fn change(
        &self,
        write: &ShortWrite,
        id: i64,
        catalogue: &Catalogue,
    ) -> Result<u64, tokio_postgres::Error> {
        let WriteSession { client, stock, price, title, delete } = self;
        let source = || catalogue.listing(write.source_id);
        match write.kind {
            WriteKind::Stock => client.execute(stock, &[&id, &write.stock_change]).await,
            WriteKind::Checkout => client.execute(stock, &[&id, &ONE_LESS]).await,
            WriteKind::Price => client.execute(price, &[&id, &source().price_cents]).await,
            WriteKind::Title => client.execute(title, &[&id, &source().title()]).await,
            WriteKind::Delete => client.execute(delete, &[&id]).await,
            WriteKind::Insert => {
                let insert = format!("INSERT INTO listings VALUES {}", source().sql_values());
                client.batch_execute(&insert).await.map(|()| 1)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_mix_has_its_shares() {
        let catalogue = Catalogue::new(1, 1_000_000);
        let random = &mut Random::new(1);
        let ranks = &mut RowChooser::new(catalogue.clone());
        let writes: Vec<_> =
            (0..100_000).map(|_| ShortWrite::draw(&catalogue, ranks, random)).collect();
        let assert_share = |percent: f64, test: &dyn Fn(&ShortWrite) -> bool| {
            let found = writes.iter().filter(|write| test(write)).count() as f64 / 1000.0;
            assert!((found - percent).abs() < 0.4, "{found}% instead of {percent}%");
        };
        assert_share(70.0, &|write| matches!(write.kind, WriteKind::Stock | WriteKind::Price));
        assert_share(15.0, &|write| (2..=4).contains(&write.claims.len()));
        assert_share(7.0, &|write| write.kind == WriteKind::Insert);
        assert_share(7.0, &|write| write.kind == WriteKind::Delete);
        assert_share(1.0, &|write| write.kind == WriteKind::Title);
        assert_share(2.0, &|write| write.rolls_back);
    }
}
