//! A way to cut one process off from the others, while its clients still reach it.
//!
//! Each process is given its own addresses for its peers, at which a relay passes the bytes on. A
//! cut holds them back, as a network that lost every packet would, and closes nothing.

use anyhow::{Context, Result};
use snapdex_tests::Process;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::watch;

const THREADS: usize = 2;
const BUFFER_BYTES: usize = 64 << 10;

/// The relays of one cluster. They run on the cores of the thread that makes them.
pub struct Relays {
    cut_off: watch::Sender<Option<String>>,
    runtime: Option<Runtime>,
}

/// The way between two processes.
#[derive(Clone)]
struct Way {
    ends: [String; 2],
    target: String,
    cut_off: watch::Receiver<Option<String>>,
}

impl Relays {
    pub fn new() -> Result<Relays> {
        let runtime = Builder::new_multi_thread().worker_threads(THREADS).enable_io().build()?;
        Ok(Relays { cut_off: watch::Sender::default(), runtime: Some(runtime) })
    }

    /// Cuts off the process with this name, and no other.
    pub fn cut_off(&self, name: Option<&str>) {
        self.cut_off.send_replace(name.map(String::from));
    }

    /// Changes a process's command, so that it reaches its peers through relays.
    pub fn insert_in(&self, process: &mut Process) -> Result<()> {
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
        let (ends, cut_off) = ([from.into(), name.into()], self.cut_off.subscribe());
        let way = Way { ends, target: target.into(), cut_off };
        runtime.spawn(async move {
            while let Ok((caller, _)) = listener.accept().await {
                tokio::spawn(way.clone().connect(caller));
            }
        });
        Ok(format!("{name}={address}"))
    }
}

impl Drop for Relays {
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

impl Way {
    async fn connect(self, mut caller: TcpStream) -> Result<()> {
        let mut callee = TcpStream::connect(&self.target).await?;
        caller.set_nodelay(true).and(callee.set_nodelay(true))?;
        let (caller, callee) = (caller.split(), callee.split());
        tokio::select! {
            ended = self.pass_on(caller.0, callee.1) => ended,
            ended = self.pass_on(callee.0, caller.1) => ended,
        }
    }

    async fn pass_on(&self, mut from: ReadHalf<'_>, mut to: WriteHalf<'_>) -> Result<()> {
        let (mut buffer, mut cut_off) = (vec![0; BUFFER_BYTES], self.cut_off.clone());
        loop {
            let length = from.read(&mut buffer).await.unwrap_or(0);
            cut_off.wait_for(|name| name.as_ref().is_none_or(|n| !self.ends.contains(n))).await?;
            if length == 0 {
                return Ok(());
            }
            to.write_all(&buffer[..length]).await?;
        }
    }
}
