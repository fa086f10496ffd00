//! The simulated clients. They use only SQL and HTTP, and check every answer against the model.
//!
//! A client runs one operation after another, each with its own time limit. When the limit expires, the
//! operation and its connection are dropped at whatever point they have reached. That simulates a client
//! crash.

mod documents;
mod operator;
mod readers;
mod requests;
mod writer;

use std::cell::{Cell, RefCell};
use std::net::SocketAddrV4;
use std::rc::Rc;
use std::time::Duration;

use rand::random_range;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

pub use self::documents::DOCUMENT_BYTES;
use self::readers::PinnedSnapshot;
use self::requests::{AllowedError, ClientResult, Session};
use crate::cluster::{Role, Server};
use crate::event_log::{count, tell};
use crate::model::{ACCOUNTS, ReferenceModel, Rows};

const WRITERS: usize = 2;
const SHOPPERS: usize = 2;
const HASTE: Duration = Duration::from_millis(120);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// What all the clients share.
pub struct SharedClientState {
    /// The last store to have taken a session.
    pub leading_store: Cell<usize>,
    /// Rings when a `COMMIT` is sent.
    pub committing: Notify,
    /// Whether the database has been restored, and no operator has accepted that yet.
    pub may_lack_commits: Cell<bool>,
    stores: RefCell<Vec<SocketAddrV4>>,
    nodes: RefCell<Vec<SocketAddrV4>>,
    shards: u16,
    rest: Duration,
    http: reqwest::Client,
    model: RefCell<ReferenceModel>,
    first_rows: Rows,
    pins: RefCell<Vec<PinnedSnapshot>>,
    /// How many times `drop_index` has been sent, and its outcome has not been heard.
    unanswered_drops: Cell<u32>,
}

impl SharedClientState {
    pub fn new(servers: &[Server], shards: u16, rest: Duration) -> Rc<SharedClientState> {
        let of = |role| servers.iter().filter(|it| it.role == role).map(Server::address).collect();
        let (model, first_rows) = ReferenceModel::new();
        Rc::new(SharedClientState {
            leading_store: Cell::new(0),
            committing: Notify::new(),
            may_lack_commits: Cell::new(false),
            stores: RefCell::new(of(Role::Store)),
            nodes: RefCell::new(of(Role::Node)),
            shards,
            rest,
            http: reqwest::Client::builder()
                .tls_backend_preconfigured(snapdex_protocol::tls_client_config(Vec::new()))
                .no_proxy()
                .build()
                .expect("its settings are valid"),
            model: model.into(),
            first_rows,
            pins: RefCell::default(),
            unanswered_drops: Cell::new(0),
        })
    }

    /// Starts the clients.
    pub fn open(self: Rc<Self>, clients: &mut JoinSet<()>) {
        for _ in 0..WRITERS {
            self.employ(clients, "a writer", async |shop, session| {
                shop.write(session, random_range(0..ACCOUNTS)).await
            });
        }
        self.employ(clients, "a hasty seller", async |shop, session| {
            let write =
                async |session: &mut _| shop.write(session, random_range(0..ACCOUNTS)).await;
            while !matches!(timeout(HASTE, write(session)).await, Ok(Ok(()))) {
                *session = Session::default();
                sleep(RETRY_PAUSE).await;
            }
            shop.search_fresh(shop.any_node()).await
        });
        for _ in 0..SHOPPERS {
            self.employ(clients, "a shopper", async |shop, _| {
                shop.search_fresh(shop.any_node()).await
            });
        }
        self.employ(clients, "a reader", async |shop, session| shop.read(session).await);
        self.employ(clients, "a report", async |shop, session| shop.report(session).await);
        self.employ(clients, "a pin", async |shop, _| shop.use_a_pin().await);
        self.employ(clients, "the operator", async |shop, session| shop.tend(session).await);
    }

    pub fn model(&self) -> ReferenceModel {
        self.model.borrow().clone()
    }

    /// Tells the clients that the database has been restored.
    pub fn go_back_to(&self, at_backup: &ReferenceModel) {
        self.model.borrow_mut().go_back_to(at_backup);
        self.pins.borrow_mut().clear();
        self.may_lack_commits.set(true);
    }

    pub fn use_stores(&self, stores: Vec<SocketAddrV4>) {
        self.stores.replace(stores);
    }

    pub fn add_node(&self, node: SocketAddrV4) {
        self.nodes.borrow_mut().push(node);
    }

    fn employ(
        self: &Rc<Self>,
        clients: &mut JoinSet<()>,
        who: &'static str,
        operation: impl AsyncFn(&SharedClientState, &mut Session) -> ClientResult<()> + 'static,
    ) {
        let shop = self.clone();
        let mut session = Session::default();
        clients.spawn_local(async move {
            loop {
                sleep(shop.rest.mul_f64(random_range(0.0..1.0))).await;
                let most_ms = [20, 2000, 12_000, 12_000, 12_000, 12_000][random_range(0..6)];
                let time_limit = Duration::from_micros(random_range(0..most_ms * 1000));
                match timeout(time_limit, operation(&shop, &mut session)).await {
                    Ok(Ok(())) => continue,
                    Ok(Err(refusal)) => tell!("{who} is refused: {refusal}"),
                    Err(_) => count("clients died"),
                }
                session = Session::default();
            }
        });
    }

    /// Repeats an operation until it succeeds.
    async fn insist(&self, operation: impl AsyncFn(&mut Session) -> ClientResult<()>) {
        let time_limit = Duration::from_secs(15);
        loop {
            let outcome = timeout(time_limit, operation(&mut Session::default())).await;
            match outcome.unwrap_or_else(|_| Err(AllowedError::Silence("it took too long".into())))
            {
                Ok(()) => return,
                Err(refusal) => tell!("not yet: {refusal}"),
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    fn any_node(&self) -> SocketAddrV4 {
        let nodes = self.nodes.borrow();
        nodes[random_range(0..nodes.len())]
    }
}
