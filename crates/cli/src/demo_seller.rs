//! The seller in the console's demo: one SQL transaction, driven over HTTP.
//!
//! A node has these routes only if `snapdex dev --demo` started it, and it finds the database through
//! that `dev`'s `cluster.json`. A request chooses one of a few fixed statements and gives its
//! parameters. The reply has a token, with which the console searches as the transaction would.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use axum::Json;
use axum::extract::State;
use axum::extract::rejection::JsonRejection;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodRouter, get};
use clap::Args;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::sync::Mutex;
use tokio_postgres::Client;
use tokio_postgres::types::ToSql;

use crate::cluster_http_client::ClusterHttpClient;
use crate::cluster_manifest::Manifest;

/// Each statement holds a snapshot until the transaction ends.
const MAX_STATEMENTS: usize = 100;

#[derive(Args)]
pub struct DemoSellerArguments {
    /// Let the console edit the demo of the `snapdex dev` that runs in this folder
    // It is off because a node must not change rows. Only `dev` turns it on. See journal/console.md.
    #[arg(long, hide = true)]
    demo_of: Option<PathBuf>,
    /// The database rolls the console's transaction back once it has been idle for this long
    #[arg(long, hide = true, env = "SNAPDEX_DEMO_IDLE_SECONDS", default_value_t = 120)]
    demo_idle_seconds: u32,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Command {
    Write(Write),
    Commit,
    Rollback,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
enum Write {
    // What is left out is not written, since another transaction may have changed it.
    Edit { id: i64, title: Option<String>, price: Option<i64> },
    Delete { id: i64 },
    HalvePrices { ids: Vec<i64> },
    CloseShop { seller_id: i64 },
}

struct Seller {
    dev_folder: PathBuf,
    idle_seconds: u32,
    state: Mutex<SellerState>,
}

#[derive(Default)]
struct SellerState {
    transaction: Option<Transaction>,
    /// How the last transaction ended.
    last_end: Option<TransactionEnd>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
enum TransactionEnd {
    Committed,
    RolledBack,
    /// The database closed its session, as it does with an idle one.
    Abandoned,
    /// `COMMIT` was sent, and was not seen to succeed.
    InDoubt,
}

/// Dropping it closes its session, which rolls it back.
struct Transaction {
    session: Client,
    /// For the snapshot after its last statement.
    token: Option<String>,
    /// The text of each statement, and how many rows it changed.
    statements: Vec<Value>,
    /// The listings that it has updated, which the console marks as uncommitted.
    updated_ids: BTreeSet<i64>,
}

impl DemoSellerArguments {
    /// `GET` describes the transaction, and `POST` takes a [`Command`].
    pub fn handlers(&self) -> Option<MethodRouter> {
        let seller = Seller {
            dev_folder: self.demo_of.clone()?,
            idle_seconds: self.demo_idle_seconds,
            state: Mutex::default(),
        };
        Some(get(describe).post(obey).with_state(Arc::new(seller)))
    }
}

async fn describe(State(seller): State<Arc<Seller>>) -> Response {
    let mut state = seller.state.lock().await;
    state.notice_closed_session();
    let open = state.transaction.as_ref().map(
        |it| json!({"token": it.token, "statements": it.statements, "updated_ids": it.updated_ids}),
    );
    Json(json!({"transaction": open, "last_end": state.last_end, "idle_seconds": seller.idle_seconds})).into_response()
}

async fn obey(
    State(seller): State<Arc<Seller>>,
    command: Result<Json<Command>, JsonRejection>,
) -> Response {
    let command = match command {
        Ok(Json(command)) => command,
        Err(rejection) => return failure(StatusCode::BAD_REQUEST, rejection.body_text()),
    };
    match seller.run(command).await {
        Ok(()) => describe(State(seller)).await,
        Err(error) => failure(StatusCode::CONFLICT, format!("{error:#}")),
    }
}

fn failure(status: StatusCode, reason: String) -> Response {
    let error = json!({"type": "demo_exception", "reason": reason});
    (status, Json(json!({"error": error, "status": status.as_u16()}))).into_response()
}

impl SellerState {
    fn notice_closed_session(&mut self) {
        if self.transaction.take_if(|it| it.session.is_closed()).is_some() {
            self.last_end = Some(TransactionEnd::Abandoned);
        }
    }
}

impl Seller {
    async fn run(&self, command: Command) -> Result<()> {
        let mut state = self.state.lock().await;
        state.notice_closed_session();
        // It is put back only after a successful write. So an error, or a client that hangs up
        // halfway, never leaves a transaction whose token lacks some of its edits.
        match (command, state.transaction.take()) {
            (Command::Write(write), open) => {
                let mut transaction = match open {
                    Some(transaction) => transaction,
                    None => self.begin().await?,
                };
                state.last_end = Some(TransactionEnd::RolledBack);
                transaction.write(&write).await.context("the transaction was rolled back")?;
                *state = SellerState { transaction: Some(transaction), last_end: None };
            }
            (Command::Commit, Some(open)) => {
                state.last_end = Some(TransactionEnd::InDoubt);
                open.session.batch_execute("COMMIT").await?;
                state.last_end = Some(TransactionEnd::Committed);
            }
            (Command::Rollback, Some(open)) => {
                state.last_end = Some(TransactionEnd::RolledBack);
                open.session.batch_execute("ROLLBACK").await?;
            }
            (command, None) => match (command, state.last_end) {
                (_, Some(TransactionEnd::InDoubt)) => bail!("the last commit may have succeeded"),
                (Command::Commit, Some(TransactionEnd::Committed)) => {}
                (_, Some(TransactionEnd::Committed)) => bail!("the transaction has been committed"),
                (Command::Commit, _) => {
                    bail!("nothing was committed, because no transaction is open")
                }
                _ => {}
            },
        }
        Ok(())
    }

    async fn begin(&self) -> Result<Transaction> {
        let session = ClusterHttpClient::of(&Manifest::read(&self.dev_folder)?)?.session().await?;
        // The database keeps the time, so its locks are freed even if this process is paused.
        let idle = format!("SET idle_in_transaction_session_timeout = '{}s'", self.idle_seconds);
        session.batch_execute(&format!("{idle}; SET lock_timeout = '3s'; BEGIN")).await?;
        Ok(Transaction {
            session,
            token: None,
            statements: Vec::new(),
            updated_ids: BTreeSet::new(),
        })
    }
}

impl Transaction {
    async fn write(&mut self, write: &Write) -> Result<()> {
        ensure!(self.statements.len() < MAX_STATEMENTS, "it may have {MAX_STATEMENTS} statements");
        let (sql, parameters): (_, &[&(dyn ToSql + Sync)]) = match write {
            Write::Edit { id, title, price } => {
                self.updated_ids.insert(*id);
                match (title, price) {
                    (Some(_), Some(_)) => (
                        "UPDATE listings SET title = $1, price = $2 WHERE id = $3",
                        &[title, price, id],
                    ),
                    (Some(_), None) => {
                        ("UPDATE listings SET title = $1 WHERE id = $2", &[title, id])
                    }
                    (None, Some(_)) => {
                        ("UPDATE listings SET price = $1 WHERE id = $2", &[price, id])
                    }
                    (None, None) => bail!("an edit needs a title or a price"),
                }
            }
            Write::Delete { id } => ("DELETE FROM listings WHERE id = $1", &[id]),
            Write::HalvePrices { ids } => {
                self.updated_ids.extend(ids);
                ("UPDATE listings SET price = price / 2 WHERE id = ANY($1)", &[ids])
            }
            Write::CloseShop { seller_id } => {
                ("UPDATE sellers SET is_open = false WHERE id = $1", &[seller_id])
            }
        };
        let rows = self.session.execute(sql, parameters).await?;
        self.statements.push(json!({"sql": sql, "rows": rows}));
        self.token = self.session.query_one("SELECT snapdex.snapshot()", &[]).await?.try_get(0)?;
        Ok(())
    }
}
