//! A transaction that changes an account, searches its own changes, and then commits or aborts.

use std::cell::Cell;
use std::time::{Duration, Instant};

use rand::{random_bool, random_range};

use super::SharedClientState;
use super::requests::{AllowedError, ClientResult, Session};
use crate::event_log::{count, tell};
use crate::model::{ACCOUNTS, CommitCounts, KEYS_PER_ACCOUNT, RowValue, Rows, TransactionId, head};

const SHELVES: i64 = 8;
/// More than half of the changes that a store applies at once.
const LARGE_ROWS: i64 = 251;

struct Transaction<'a> {
    shop: &'a SharedClientState,
    session: &'a mut Session,
    account: usize,
    since: CommitCounts,
    parent: TransactionId,
    turn: TransactionId,
    /// The account, as the transaction should see it.
    rows: Rows,
}

impl SharedClientState {
    /// Runs one transaction, which usually commits.
    pub(super) async fn write(&self, session: &mut Session, account: usize) -> ClientResult<()> {
        let mut transaction = Transaction::begin(self, session, account).await?;
        for _ in 0..random_range(0..4) {
            match random_range(0..10) {
                0 => transaction.change_and_roll_back().await?,
                1 => transaction.look().await?,
                _ => transaction.change_any().await?,
            }
        }
        if random_bool(0.03) {
            transaction.make_large().await?;
        }
        match random_range(0..12) {
            0 => self.sql(session, "ROLLBACK").await.map(|_| count("rollbacks")),
            1 => transaction.commit_under_a_search().await,
            _ => transaction.commit().await,
        }
    }

    /// Commits a change to every row, so that every shard must take it.
    pub async fn write_everywhere(&self) {
        for account in 0..ACCOUNTS {
            self.rewrite(account).await;
        }
    }

    /// Commits a change to every row of one account, and returns how long the `COMMIT` took.
    pub async fn time_a_commit(&self) -> Duration {
        self.rewrite(random_range(0..ACCOUNTS)).await
    }

    async fn rewrite(&self, account: usize) -> Duration {
        let took = Cell::default();
        self.insist(async |session| {
            let mut transaction = Transaction::begin(self, session, account).await?;
            for key in head(account) + 1..head(account + 1) {
                transaction.change(key).await?;
            }
            let start = Instant::now();
            transaction.commit().await.map(|()| took.set(start.elapsed()))
        })
        .await;
        took.get()
    }
}

impl<'a> Transaction<'a> {
    /// Locks the head, which also waits out any earlier transaction whose outcome is unknown.
    async fn begin(
        shop: &'a SharedClientState,
        session: &'a mut Session,
        account: usize,
    ) -> ClientResult<Self> {
        let level = if random_bool(0.3) { "REPEATABLE READ" } else { "READ COMMITTED" };
        let (since, head) = (shop.model.borrow().known(), head(account));
        shop.sql(session, &format!("BEGIN ISOLATION LEVEL {level}")).await?;
        let lock = format!("UPDATE items SET turn = turn WHERE id = {head} RETURNING turn");
        let parent =
            TransactionId(shop.value(session, &lock).await?.parse().expect("it is a number"));
        let (turn, rows) = shop.model.borrow_mut().begin(parent, since);
        let mut transaction = Transaction { shop, session, account, since, parent, turn, rows };
        transaction.change(head).await?;
        Ok(transaction)
    }

    async fn change_any(&mut self) -> ClientResult<()> {
        self.change(head(self.account) + random_range(1..KEYS_PER_ACCOUNT)).await
    }

    /// Inserts, deletes or updates a row. An update may move it to another shard.
    async fn change(&mut self, key: i64) -> ClientResult<()> {
        let (shelf, TransactionId(turn)) = (random_range(0..SHELVES), self.turn);
        let statement = match self.rows.insert(key, RowValue { shelf, turn: self.turn }) {
            None => format!("INSERT INTO items VALUES ({key}, {shelf}, {turn}, 'item {turn}')"),
            Some(_) if key != head(self.account) && random_bool(0.3) => {
                self.rows.remove(&key);
                format!("DELETE FROM items WHERE id = {key}")
            }
            Some(_) => format!("UPDATE items SET shelf = {shelf}, turn = {turn} WHERE id = {key}"),
        };
        self.run(&statement).await
    }

    /// Inserts and deletes so many rows that the commit reserves a later position.
    async fn make_large(&mut self) -> ClientResult<()> {
        let first = head(ACCOUNTS) + self.account as i64 * LARGE_ROWS;
        let last = first + LARGE_ROWS - 1;
        let rows = format!("SELECT id, 0, 0, '' FROM generate_series({first}, {last}) AS id");
        self.run(&format!("INSERT INTO items {rows}")).await?;
        self.run(&format!("DELETE FROM items WHERE id BETWEEN {first} AND {last}")).await?;
        count("large transactions");
        Ok(())
    }

    async fn change_and_roll_back(&mut self) -> ClientResult<()> {
        let before = self.rows.clone();
        self.run("SAVEPOINT s").await?;
        self.change_any().await?;
        if random_bool(0.5) {
            self.look().await?;
        }
        self.rows = before;
        self.run("ROLLBACK TO s").await
    }

    async fn look(&mut self) -> ClientResult<()> {
        let found = self.shop.search_by_sql(self.session).await?;
        self.shop.model.borrow_mut().judge_own(&found, self.since, self.parent, &self.rows);
        count("searches of own writes");
        Ok(())
    }

    /// A search with the transaction's token races its end, and must be exact or be refused.
    async fn commit_under_a_search(mut self) -> ClientResult<()> {
        let Transaction { shop, since, parent, .. } = self;
        let token = shop.value(self.session, "SELECT snapdex.snapshot()").await?;
        let own = self.rows.clone();
        let search = async {
            if let Ok(found) = shop.search(shop.any_node(), Some(&token)).await {
                shop.model.borrow_mut().judge_own(&found, since, parent, &own);
                count("searches of own writes");
            }
        };
        let commit = async {
            self.change_any().await?;
            tokio::time::sleep(Duration::from_millis(random_range(0..8))).await;
            self.commit().await
        };
        tokio::join!(search, commit).1
    }

    async fn commit(mut self) -> ClientResult<()> {
        let Transaction { shop: SharedClientState { model, .. }, turn, parent, .. } = self;
        tell!("turn {} of account {} follows {}, and commits", turn.0, self.account, parent.0);
        model.borrow_mut().may_commit(turn, self.rows.clone());
        self.shop.committing.notify_waiters();
        let outcome = self.run("COMMIT").await;
        match outcome {
            Ok(()) => {
                tell!("turn {} is acknowledged", turn.0);
                count("commits");
                model.borrow_mut().acknowledged(turn);
            }
            Err(AllowedError::Silence(_)) => count("commits in doubt"),
            Err(_) => model.borrow_mut().refused(turn),
        }
        outcome
    }

    async fn run(&mut self, statement: &str) -> ClientResult<()> {
        self.shop.sql(self.session, statement).await.map(drop)
    }
}
