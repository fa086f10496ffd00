//! A script's SQL session. It has a thread of its own, so that the script can go on while a
//! statement waits for a lock, and can fail if one never ends.

use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;

use anyhow::{Context, Result, ensure};
use snapdex_tests::{Sql, TIMEOUT};

/// Work for a session's thread.
pub trait SessionJob<T>: FnOnce(&mut Sql) -> Result<T> + Send + 'static {}

impl<T, F: FnOnce(&mut Sql) -> Result<T> + Send + 'static> SessionJob<T> for F {}

/// Dropping it closes the connection, whatever transaction is open.
pub struct Session {
    /// The pid of the process that serves it, in PostgreSQL.
    pub backend: Option<i32>,
    jobs: Sender<Box<dyn SessionJob<()>>>,
    unfinished: Option<Receiver<Result<String>>>,
}

impl Session {
    pub fn new(mut sql: Sql, backend: Option<i32>) -> Session {
        let (jobs, inbox) = mpsc::channel::<Box<dyn SessionJob<()>>>();
        thread::spawn(move || inbox.iter().try_for_each(|job| job(&mut sql)));
        Session { backend, jobs, unfinished: None }
    }

    pub fn run<T: Send + 'static>(&self, job: impl SessionJob<T>) -> Result<T> {
        outcome(self.send(job)?)
    }

    pub fn start(&mut self, job: impl SessionJob<String>) -> Result<()> {
        self.unfinished = Some(self.send(job)?);
        Ok(())
    }

    pub fn is_busy(&self) -> bool {
        self.unfinished.is_some()
    }

    pub fn finish(&mut self) -> Result<String> {
        outcome(self.unfinished.take().context("the session has no statement to await")?)
    }

    fn send<T: Send + 'static>(&self, job: impl SessionJob<T>) -> Result<Receiver<Result<T>>> {
        ensure!(!self.is_busy(), "the session's last statement has not been awaited");
        let (sender, receiver) = mpsc::channel();
        let job = move |sql: &mut Sql| sender.send(job(sql)).ok().context("nobody is waiting");
        self.jobs.send(Box::new(job)).ok().context("the session's thread has ended")?;
        Ok(receiver)
    }
}

fn outcome<T>(receiver: Receiver<Result<T>>) -> Result<T> {
    receiver.recv_timeout(TIMEOUT).context("the statement did not finish")?
}
