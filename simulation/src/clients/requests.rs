//! Sends SQL and HTTP requests to the cluster, and parses the answers into rows.

use std::collections::BTreeMap;
use std::fmt;
use std::net::SocketAddrV4;
use std::time::Duration;

use futures::future::select_ok;
use rand::{random_bool, random_range};
use reqwest::Method;
use serde_json::{Value, json};
use snapdex_protocol::Credential;
use tokio::time::timeout;
use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, Config, NoTls, SimpleQueryMessage};
use tokio_util::task::AbortOnDropHandle;

use super::SharedClientState;
use crate::cluster::secret;
use crate::event_log::{count, fail};
use crate::model::{RowValue, Rows, TransactionId};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// An operator may be refused at these, if the cluster is not in the right state.
const OPERATORS_PATHS: [&str; 3] = ["/_nodes", "/_database", "/_accept_loss"];

pub type ClientResult<T> = Result<T, AllowedError>;

/// An error that the interface allows. Any other error fails the seed.
pub enum AllowedError {
    /// Nothing says whether it took effect.
    Silence(String),
    /// The snapshot is said to be closed.
    Closed(String),
    NoIndex,
    Exists,
    /// It had no effect, and may work later.
    Later(String),
}

/// A connection to the database, made when it is first needed.
#[derive(Default)]
pub struct Session(Option<(Client, AbortOnDropHandle<()>)>);

impl SharedClientState {
    /// Runs a statement, and returns its rows as text.
    pub(super) async fn sql(
        &self,
        session: &mut Session,
        text: &str,
    ) -> ClientResult<Vec<Vec<String>>> {
        let (client, _) = match &mut session.0 {
            Some(connected) => connected,
            empty => {
                let stores = self.stores.borrow().clone();
                let (at, connected) = connect(&stores).await?;
                self.leading_store.set(at);
                empty.insert(connected)
            }
        };
        let row = |message| match message {
            SimpleQueryMessage::Row(row) => {
                Some((0..row.len()).map(|at| row.get(at).unwrap_or_default().into()).collect())
            }
            _ => None,
        };
        match client.simple_query(text).await {
            Err(error)
                if self.may_lack_commits.get()
                    && error.code() == Some(&SqlState::READ_ONLY_SQL_TRANSACTION) =>
            {
                Err(AllowedError::Later("the loss has yet to be accepted".into()))
            }
            messages => Ok(messages?.into_iter().filter_map(row).collect()),
        }
    }

    /// Runs a statement that gives one value.
    pub(super) async fn value(&self, session: &mut Session, text: &str) -> ClientResult<String> {
        let value = self.sql(session, text).await?.concat().pop();
        Ok(value.unwrap_or_else(|| fail(format!("promise 2: `{text}` found no row"))))
    }

    pub(super) async fn select(&self, session: &mut Session) -> ClientResult<Rows> {
        let rows = self.sql(session, "SELECT id, shelf, turn FROM items").await?;
        let number = |text: &String| text.parse().expect("the columns are numbers");
        Ok(collect(rows.iter().map(|row| [0, 1, 2].map(|at| number(&row[at])))))
    }

    pub(super) async fn search_by_sql(&self, session: &mut Session) -> ClientResult<Rows> {
        let search = format!("SELECT snapdex.search('items', '{}')", question());
        Ok(rows_in(&parse(&self.value(session, &search).await?)))
    }

    pub(super) async fn search(
        &self,
        node: SocketAddrV4,
        token: Option<&str>,
    ) -> ClientResult<Rows> {
        let mut body = question();
        token.inspect(|token| body["pit"] = json!({"id": token}));
        Ok(rows_in(&self.http(Method::POST, node, "/items/_search?timeout=3s", body).await?))
    }

    pub(super) async fn http(
        &self,
        method: Method,
        node: SocketAddrV4,
        path: &str,
        body: Value,
    ) -> ClientResult<Value> {
        let silence = |_| AllowedError::Silence(format!("{node} did not answer {path}"));
        let body = if body.is_null() { String::new() } else { body.to_string() };
        let request = self.http.request(method, format!("http://{node}{path}")).body(body);
        let request = request.bearer_auth(secret().derive(Credential::AdminKey));
        let response = request.header("content-type", "application/json").send().await;
        let response = response.map_err(silence)?;
        let status = response.status();
        let body = parse(&response.text().await.map_err(silence)?);
        let kind = &body["error"]["type"];
        let reason = body["error"]["reason"].to_string();
        match status.as_u16() {
            200 => Ok(body),
            404 if kind == "index_not_found_exception" => Err(AllowedError::NoIndex),
            404 => Err(AllowedError::Closed(reason)),
            400 if OPERATORS_PATHS.iter().any(|it| path.starts_with(it)) => {
                Err(AllowedError::Later(reason))
            }
            429 | 503 => Err(AllowedError::Later(reason)),
            _ => fail(format!("{node} answered {path} with {status}: {body}")),
        }
    }
}

/// Asks all the stores at once, so that a new leader is in use while the old one lingers. It also says
/// which has answered.
pub(super) async fn connect(
    stores: &[SocketAddrV4],
) -> ClientResult<(usize, (Client, AbortOnDropHandle<()>))> {
    let attempts = stores.iter().enumerate().map(|(at, store)| {
        Box::pin(async move {
            let mut config = Config::new();
            config.hostaddr((*store.ip()).into()).port(store.port()).user("shop");
            config.password(secret().derive(Credential::SqlPassword));
            config.connect(NoTls).await.map(|connected| (at, connected))
        })
    });
    let first = timeout(CONNECT_TIMEOUT, select_ok(attempts)).await;
    let Ok(Ok(((at, (client, connection)), _))) = first else {
        return Err(AllowedError::Later("no store takes sessions".into()));
    };
    Ok((at, (client, AbortOnDropHandle::new(tokio::spawn(async { drop(connection.await) })))))
}

/// A search for every row. Scoring, or a top term, makes it take several rounds.
fn question() -> Value {
    let all = if random_bool(0.5) {
        json!({"match": {"title": "item"}})
    } else {
        json!({"match_all": {}})
    };
    let turns = json!({"terms": {"field": "turn", "size": random_range(1..5)}});
    json!({"size": 100, "query": all, "aggs": {"turns": turns}})
}

/// The hits of an answer, which its counts must agree with.
fn rows_in(answer: &Value) -> Rows {
    count("searches answered");
    let list = |value: &Value| value.as_array().cloned().unwrap_or_default();
    let number = |value: &Value| value.to_string().trim_matches('"').parse().unwrap_or(-1);
    let fields =
        |hit: &Value| [&hit["_id"], &hit["_source"]["shelf"], &hit["_source"]["turn"]].map(number);
    let rows = collect(list(&answer["hits"]["hits"]).iter().map(fields));

    let mut counts = BTreeMap::<i64, i64>::new();
    rows.values().for_each(|item| *counts.entry(item.turn.0 as i64).or_default() += 1);
    let mut top: Vec<_> = counts.into_iter().collect();
    top.sort_by_key(|&(turn, count)| (-count, turn));
    let buckets = list(&answer["aggregations"]["turns"]["buckets"]);
    let bucket = |bucket: &Value| (number(&bucket["key"]), number(&bucket["doc_count"]));
    let buckets: Vec<_> = buckets.iter().map(bucket).collect();
    let total = number(&answer["hits"]["total"]["value"]);
    if total != rows.len() as i64 || !top.starts_with(&buckets) || buckets.is_empty() {
        fail(format!("promise 1: an answer counts {total} and {buckets:?}, but has {top:?}"));
    }
    rows
}

fn collect(rows: impl Iterator<Item = [i64; 3]>) -> Rows {
    let mut all = Rows::new();
    for [key, shelf, turn] in rows {
        if all.insert(key, RowValue { shelf, turn: TransactionId(turn as usize) }).is_some() {
            fail(format!("promise 1: an answer has row {key} twice"));
        }
    }
    all
}

fn parse(text: &str) -> Value {
    serde_json::from_str(text).unwrap_or_else(|_| fail(format!("an answer is not JSON: {text}")))
}

impl From<tokio_postgres::Error> for AllowedError {
    fn from(error: tokio_postgres::Error) -> AllowedError {
        let Some(error) = error.as_db_error() else {
            return AllowedError::Silence("the connection to the store is lost".into());
        };
        let code = error.code().code();
        let reason = error.message().to_string();
        match code {
            "08007" => AllowedError::Silence(reason),
            "72000" => AllowedError::Closed(reason),
            "42P01" => AllowedError::NoIndex,
            "42P07" | "42710" | "23505" => AllowedError::Exists,
            "40001" | "40P01" | "53000" | "53100" | "57014" | "57P01" | "57P03" => {
                AllowedError::Later(reason)
            }
            _ => fail(format!("the database answered with {code}: {reason}")),
        }
    }
}

impl fmt::Display for AllowedError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            AllowedError::Silence(reason)
            | AllowedError::Closed(reason)
            | AllowedError::Later(reason) => reason,
            AllowedError::NoIndex => "there is no index",
            AllowedError::Exists => "it exists already",
        })
    }
}
