//! Asking all of a database's servers for their reports.
//!
//! Those are the hosts in the connection string, and the ones that these stream from. Connections are
//! made in the background, so that a host which is gone for good delays no search.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::join_all;
use tokio::time::{Instant, timeout, timeout_at};
use tokio_util::task::AbortOnDropHandle;

use super::report::{Report, Reporter};
use crate::login::{Login, Server, Session};

const REPORT_TIMEOUT: Duration = Duration::from_secs(5);
const CONNECTION_PATIENCE: Duration = Duration::from_millis(700);
const RETRY_PAUSE: Duration = Duration::from_millis(200);

pub struct Hosts {
    pub primary: Reporter,
    primary_address: String,
    watch: String,
    listed: Vec<String>,
    others: BTreeMap<String, Host>,
}

struct Host {
    server: Server,
    reporter: Option<Reporter>,
    connecting: Option<AbortOnDropHandle<Result<Reporter>>>,
    next_attempt: Instant,
    failure: String,
}

/// What the servers said at about one moment.
pub struct Survey {
    pub primary: Report,
    pub primary_address: String,
    /// It is the same for all the surveys of one tenure, which follow each other without a gap.
    pub watch: String,
    /// The hosts that the connection string or a standby names, and whether each has answered.
    pub named: Vec<(String, bool)>,
    /// The other servers that follow the primary or have succeeded it. Each is here once, with the
    /// run that it streams from if that is known.
    pub others: Vec<(Report, Option<String>)>,
}

impl Hosts {
    /// `session` is on the `primary`.
    pub async fn new(session: Session, primary: &Server, login: &Login) -> Result<Hosts> {
        let mut hosts = Hosts {
            primary: Reporter::new(session).await?,
            primary_address: primary.address(),
            watch: format!("{:x}", rand::random::<u64>()),
            listed: login.servers().iter().map(Server::address).collect(),
            others: BTreeMap::new(),
        };
        login.servers().iter().for_each(|server| hosts.add(server.clone()));
        Ok(hosts)
    }

    fn add(&mut self, server: Server) {
        if server.address() != self.primary_address {
            self.others.entry(server.address()).or_insert_with(|| Host::new(server));
        }
    }

    pub fn is_alone(&self) -> bool {
        self.others.is_empty()
    }

    /// Why each silent host is so.
    pub fn failures(&self) -> Vec<String> {
        let silent = self.others.iter().filter(|(_, host)| host.reporter.is_none());
        silent.map(|(address, host)| format!("{address}: {}", host.failure)).collect()
    }

    /// Gives the silent hosts a moment to be connected to, unless their attempts have had that.
    pub async fn await_connections(&mut self) {
        join_all(self.others.values_mut().map(|host| {
            host.begin_connecting();
            timeout_at(host.next_attempt + CONNECTION_PATIENCE, host.finish_connecting())
        }))
        .await;
    }

    /// It fails only if the primary does not answer.
    pub async fn survey(&mut self) -> Result<Survey> {
        let primary = self.primary.report().await?;
        let reports = join_all(self.others.values_mut().map(|it| it.report(primary.system))).await;
        let servers = self.others.values().map(|host| host.server.clone());
        let answers =
            Vec::from_iter(servers.zip(reports).filter_map(|(server, it)| Some((server, it?))));

        let all = answers.iter().map(|(server, report)| (server.address(), report));
        let all = all.chain([(self.primary_address.clone(), &primary)]);
        let reached =
            BTreeMap::from_iter(all.clone().map(|(address, it)| (address, it.run.clone())));
        let bound = BTreeMap::from_iter(all.map(|(_, it)| (it.address.clone(), it.run.clone())));
        let mut named =
            Vec::from_iter(self.listed.iter().map(|it| (it.clone(), reached.contains_key(it))));
        let mut others = BTreeMap::new();
        for (server, report) in answers {
            let is_deposed = !report.is_standby && report.timeline < primary.timeline;
            if report.system != primary.system || report.run == primary.run || is_deposed {
                continue;
            }
            let mut upstream = None;
            if let Some(receiver) = &report.receiver {
                let sender = server.neighbour(&receiver.host, receiver.port);
                upstream = reached.get(&sender.address()).or(bound.get(&sender.address())).cloned();
                named.push((sender.address(), upstream.is_some()));
                if upstream.is_none() {
                    self.add(sender);
                }
            }
            others.insert(report.run.clone(), (report, upstream));
        }
        Ok(Survey {
            primary,
            primary_address: self.primary_address.clone(),
            watch: self.watch.clone(),
            named,
            others: others.into_values().collect(),
        })
    }
}

impl Host {
    fn new(server: Server) -> Host {
        let failure = "it has yet to answer".into();
        Host { server, reporter: None, connecting: None, next_attempt: Instant::now(), failure }
    }

    fn begin_connecting(&mut self) {
        if self.reporter.is_none() && self.connecting.is_none() {
            let server = self.server.clone();
            let connecting = async move { Reporter::new(server.connect().await?).await };
            self.connecting = Some(AbortOnDropHandle::new(tokio::spawn(connecting)));
            self.next_attempt = Instant::now() + RETRY_PAUSE;
        }
    }

    async fn finish_connecting(&mut self) {
        let Some(connecting) = &mut self.connecting else { return };
        match connecting.await.expect("connecting does not panic") {
            Ok(reporter) => self.reporter = Some(reporter),
            Err(error) => self.failure = format!("{error:#}"),
        }
        self.connecting = None;
    }

    /// Its report, if it answers. A standby of this `system` is marked.
    async fn report(&mut self, system: i64) -> Option<Report> {
        if self.connecting.as_ref().is_some_and(AbortOnDropHandle::is_finished) {
            self.finish_connecting().await;
        }
        if self.next_attempt <= Instant::now() {
            self.begin_connecting();
        }
        let reporter = self.reporter.as_mut()?;
        let asking = async {
            let mut report = reporter.report().await?;
            if report.is_standby && report.system == system {
                reporter.mark(&mut report).await;
            }
            Ok(report)
        };
        let report = timeout(REPORT_TIMEOUT, asking).await.context("it does not answer").flatten();
        if let Err(error) = &report {
            self.failure = format!("{error:#}");
            self.reporter = None;
        }
        report.ok()
    }
}
