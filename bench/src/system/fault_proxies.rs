//! TCP proxies that can cut one process off from the others, or delay it, while its clients still reach it.
//!
//! Each process is given its own addresses for its peers, at which a proxy forwards the bytes. A cut holds
//! the bytes back and closes no connection, like a network that loses every packet.

use std::collections::VecDeque;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::OptionFuture;
use snapdex_tests::{Cluster, Http, Process, Role, wait_for};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

const THREADS: usize = 2;
const BUFFER_BYTES: usize = 64 << 10;

/// The relays of one cluster. They run on the cores of the thread that makes them.
pub struct FaultProxies {
    trouble: watch::Sender<NetworkFault>,
    runtime: Option<Runtime>,
}

/// What is wrong with the network.
#[derive(Default)]
pub enum NetworkFault {
    #[default]
    None,
    /// Nothing passes between this process and any of those.
    Cut(String, Vec<String>),
    /// All that this process sends is late by so much.
    Delay(String, Duration),
    /// All that any process sends is late by so much.
    DelayAll(Duration),
}

/// The link between two processes.
#[derive(Clone)]
struct ProxiedLink {
    ends: [String; 2],
    target: String,
    trouble: watch::Receiver<NetworkFault>,
}

impl FaultProxies {
    pub fn new() -> Result<FaultProxies> {
        let runtime = Builder::new_multi_thread().worker_threads(THREADS).enable_all().build()?;
        Ok(FaultProxies { trouble: watch::Sender::default(), runtime: Some(runtime) })
    }

    /// Replaces whatever was wrong with the network.
    pub fn set(&self, trouble: NetworkFault) {
        self.trouble.send_replace(trouble);
    }

    /// Starts a cluster's processes again, with relays between them.
    pub fn insert_in_all(&self, cluster: &mut Cluster) -> Result<()> {
        cluster.kill_all()?;
        cluster.processes_mut().iter_mut().try_for_each(|process| self.insert_in(process))?;
        // A store whose nodes all have new addresses founds another cluster unless one of them answers.
        for node in cluster.nodes() {
            cluster.restart(&node.name)?;
            wait_for("a node to answer", || Http::new(&node.address).get("/"))?;
        }
        let mut others = cluster.processes().iter().filter(|process| process.role != Role::Node);
        others.try_for_each(|process| cluster.restart(&process.name))?;
        cluster.wait_for_green()
    }

    /// Changes a process's command, so that it reaches its peers through relays.
    fn insert_in(&self, process: &mut Process) -> Result<()> {
        let mut words = process.command.iter().map(String::as_str);
        let mut command = Vec::new();
        while let Some(word) = words.next() {
            let (flag, list) = word.split_once('=').map_or((word, None), |(f, l)| (f, Some(l)));
            if !matches!(flag, "--nodes" | "--stores") {
                command.push(word.into());
                continue;
            }
            let members = list.or_else(|| words.next()).unwrap_or_default().split(',');
            let members: Result<Vec<_>> = members.map(|to| self.relay(&process.name, to)).collect();
            command.push(format!("{flag}={}", members?.join(",")));
        }
        process.command = command;
        Ok(())
    }

    /// The `NAME=ADDRESS` that `from` must be given for `member`.
    fn relay(&self, from: &str, member: &str) -> Result<String> {
        let (name, target) = member.split_once('=').context("a member has no address")?;
        if name == from {
            return Ok(member.into());
        }
        let runtime = self.runtime.as_ref().context("the relays have stopped")?;
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0"))?;
        let address = listener.local_addr()?;
        let ends = [from.into(), name.into()];
        let way = ProxiedLink { ends, target: target.into(), trouble: self.trouble.subscribe() };
        runtime.spawn(async move {
            while let Ok((caller, _)) = listener.accept().await {
                tokio::spawn(way.clone().connect(caller));
            }
        });
        Ok(format!("{name}={address}"))
    }
}

impl Drop for FaultProxies {
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

impl ProxiedLink {
    async fn connect(self, mut caller: TcpStream) -> Result<()> {
        let mut callee = TcpStream::connect(&self.target).await?;
        caller.set_nodelay(true).and(callee.set_nodelay(true))?;
        let caller = caller.split();
        let callee = callee.split();
        tokio::select! {
            ended = self.pass_on(&self.ends[0], caller.0, callee.1) => ended,
            ended = self.pass_on(&self.ends[1], callee.0, caller.1) => ended,
        }
    }

    async fn pass_on(
        &self,
        sender: &str,
        mut from: ReadHalf<'_>,
        mut to: WriteHalf<'_>,
    ) -> Result<()> {
        let mut buffer = vec![0; BUFFER_BYTES];
        let mut trouble = self.trouble.clone();
        // Reading goes on while these wait, so that a delay does not limit the throughput.
        let mut delayed = VecDeque::<(Instant, Vec<u8>)>::new();
        loop {
            let next_due = delayed.front().map(|(due, _)| *due);
            tokio::select! {
                Some(()) = OptionFuture::from(next_due.map(sleep_until)) => {
                    to.write_all(&delayed.pop_front().context("nothing was due")?.1).await?;
                }
                read = from.read(&mut buffer) => {
                    let bytes = &buffer[..read.unwrap_or(0)];
                    let delay = trouble.wait_for(|it| !it.cuts(&self.ends)).await?.delay_of(sender);
                    if bytes.is_empty() {
                        return Ok(());
                    } else if delay.is_zero() && delayed.is_empty() {
                        to.write_all(bytes).await?;
                    } else {
                        delayed.push_back((Instant::now() + delay, bytes.into()));
                    }
                }
            }
        }
    }
}

impl NetworkFault {
    fn cuts(&self, ends: &[String; 2]) -> bool {
        let NetworkFault::Cut(one, others) = self else { return false };
        ends.contains(one) && ends.iter().any(|end| end != one && others.contains(end))
    }

    fn delay_of(&self, sender: &str) -> Duration {
        match self {
            NetworkFault::Delay(name, delay) if name == sender => *delay,
            NetworkFault::DelayAll(delay) => *delay,
            _ => Duration::ZERO,
        }
    }
}
