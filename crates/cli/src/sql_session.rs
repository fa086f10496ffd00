//! A command's SQL session, which must work whatever the database's settings, and through a pooler.
//!
//! A pooler may give each transaction another connection. So nothing is set or prepared outside one.

use anyhow::{Context, Result};
use tokio_postgres::types::{ToSql, Type};
use tokio_postgres::{Client, Row, SimpleQueryMessage};

pub struct SqlSession {
    pub client: Client,
    /// It is `None` on the stand-in.
    postgres_version: Option<u32>,
}

impl SqlSession {
    pub async fn new(client: Client) -> Result<SqlSession> {
        let shown = client.simple_query("SHOW server_version; SHOW server_version_num").await?;
        let mut values = shown.iter().filter_map(|message| match message {
            SimpleQueryMessage::Row(row) => row.get(0),
            _ => None,
        });
        let (name, number) = values.next().zip(values.next()).context("it has no version")?;
        let postgres_version = (!name.ends_with("(Snapdex)")).then_some(number.parse()?);
        Ok(SqlSession { client, postgres_version })
    }

    pub fn is_postgres(&self) -> bool {
        self.postgres_version.is_some()
    }

    /// Begins a transaction that the timeouts set for applications do not end. It has no snapshot yet.
    pub async fn begin(&self, isolation: &str) -> Result<()> {
        let mut begin = format!("BEGIN ISOLATION LEVEL {isolation};");
        if self.is_postgres() {
            begin += "SET LOCAL statement_timeout = 0; SET LOCAL lock_timeout = 0;
                      SET LOCAL idle_in_transaction_session_timeout = 0;";
        }
        if self.postgres_version >= Some(170_000) {
            begin += "SET LOCAL transaction_timeout = 0;";
        }
        Ok(self.client.batch_execute(&begin).await?)
    }

    /// Runs a statement on PostgreSQL, in a transaction of its own. If this command is interrupted
    /// meanwhile, that is rolled back.
    pub async fn run(&self, statement: &str, arguments: &[&str]) -> Result<Vec<Row>> {
        let typed = arguments.iter().map(|it| (it as &(dyn ToSql + Sync), Type::TEXT));
        self.begin("READ COMMITTED READ WRITE").await?;
        self.client.batch_execute("SET LOCAL client_connection_check_interval = '1s'").await?;
        let rows = self.client.query_typed(statement, &Vec::from_iter(typed)).await?;
        self.client.batch_execute("COMMIT").await?;
        Ok(rows)
    }

    /// The same for a query that gives one text, or none.
    pub async fn text(&self, query: &str, arguments: &[&str]) -> Result<Option<String>> {
        let rows = self.run(query, arguments).await?;
        Ok(rows.first().map(|row| row.try_get(0)).transpose()?.flatten())
    }
}
