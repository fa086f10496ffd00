//! A session's client, and everything that can interrupt a session.
//!
//! Work is interrupted by dropping its future, or within a row by failing where it is counted. A
//! cancel request or a timeout ends only the statement. A lost connection or the loss of leadership
//! ends the session. Such a fatal error is remembered, and every later wait fails with it at once.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use tokio::sync::{mpsc, watch};
use tokio::time::Instant;

use super::connection::ReceivedMessage;
use super::{Connection, Severity};
use crate::error::{Error, Result, SqlState};
use crate::interrupts::Interrupts;
use crate::{Leadership, NoticeSender, scheduling};

const MAX_WAITING_NOTICES: usize = 64;
/// Each message counts as at least this much work, so that a long pipeline is split over many time
/// slices.
const WORK_BYTES_PER_MESSAGE: usize = 4 << 10;
/// Replies are buffered up to this size, unless the client asks for a flush.
const FLUSH_BYTES: usize = 64 << 10;
/// A client may shut down its sending half and still read, so short statements get time to finish.
const CLOSE_GRACE: Duration = Duration::from_millis(50);

pub(crate) struct Client<'a> {
    pub connection: &'a mut Connection,
    leadership_ended: BoxFuture<'static, Error>,
    interrupts: Interrupts,
    notices: mpsc::Receiver<Error>,
    /// When the client was first found to have stopped sending.
    closed_at: Option<Instant>,
    fatal: Option<Error>,
    /// Whether replies or notices are buffered, and must be sent as soon as the session waits.
    has_deferred_replies: bool,
}

impl<'a> Client<'a> {
    pub fn new(
        connection: &'a mut Connection,
        leadership: Arc<dyn Leadership>,
        cancellations: watch::Receiver<()>,
    ) -> (Client<'a>, NoticeSender) {
        let (sender, notices) = mpsc::channel(MAX_WAITING_NOTICES);
        let client = Client {
            connection,
            leadership_ended: Box::pin(async move { leadership.ended().await }),
            interrupts: Interrupts { cancellations, deadline: None },
            notices,
            closed_at: None,
            fatal: None,
            has_deferred_replies: false,
        };
        (client, NoticeSender(sender))
    }

    /// Fails if the session must end.
    pub fn check(&self) -> Result<()> {
        self.fatal.clone().map_or(Ok(()), Err)
    }

    fn end(&mut self, error: Error) -> Error {
        self.fatal.get_or_insert(error).clone()
    }

    /// Waits for the next message. Any error ends the session.
    pub async fn receive(&mut self, idle_timeout: Option<Duration>) -> Result<ReceivedMessage> {
        self.check()?;
        loop {
            if let Some(size) = self.connection.next_message_bytes() {
                scheduling::prepare_for(WORK_BYTES_PER_MESSAGE + size).await;
            }
            if let Some(received) = self.connection.take().map_err(|error| self.end(error))? {
                return Ok(received);
            }
            if self.has_deferred_replies {
                self.flush().await?;
            }
            let read = tokio::select! {
                biased;
                error = &mut self.leadership_ended => Err(error),
                read = scheduling::idle(self.connection.read()) => read,
                () = until(idle_timeout.map(|timeout| Instant::now() + timeout)) => {
                    Err(SqlState::IDLE_IN_TRANSACTION_SESSION_TIMEOUT
                        .because("terminating connection due to idle-in-transaction timeout"))
                }
            };
            read.map_err(|error| self.end(error))?;
        }
    }

    pub async fn flush(&mut self) -> Result<()> {
        self.check()?;
        self.has_deferred_replies = false;
        let flushed = tokio::select! {
            biased;
            flushed = self.connection.flush() => flushed,
            error = &mut self.leadership_ended => Err(error),
        };
        flushed.map_err(|error| self.end(error))
    }

    /// Sends the replies, unless the client has already sent more without waiting for them. Then they
    /// share a packet with the next ones. They still go out before the session waits for the client,
    /// and as soon as a statement has to wait, since it may be waiting for that client.
    pub async fn flush_unless_pipelined(&mut self) -> Result<()> {
        self.has_deferred_replies = !self.connection.input.is_empty();
        if self.has_deferred_replies { self.flush_if_full().await } else { self.flush().await }
    }

    pub async fn flush_if_full(&mut self) -> Result<()> {
        if self.connection.output.len() < FLUSH_BYTES { Ok(()) } else { self.flush().await }
    }

    /// Discards the cancel requests so far. They were meant for an earlier exchange.
    pub fn discard_cancel_requests(&mut self) {
        self.interrupts.cancellations.mark_unchanged();
    }

    /// Starts the statement's timeout. It fails if an earlier statement of the same script or
    /// pipeline finished without seeing a cancel request.
    pub fn begin_statement(&mut self, timeout: Option<Duration>) -> Result<()> {
        self.interrupts.deadline = timeout.map(|timeout| Instant::now() + timeout);
        self.interrupts.check_not_cancelled()
    }

    /// Runs part of a statement, and forwards its notices. It stops early on a cancel request, a
    /// timeout or a fatal error.
    pub async fn run_interruptibly<T>(
        &mut self,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        self.check()?;
        let mut work = pin!(self.interrupts.clone().watch(work));
        loop {
            self.interrupts.check()?;
            tokio::select! {
                biased;
                result = &mut work => {
                    self.pass_on_notices(None);
                    return result;
                }
                error = &mut self.leadership_ended => return Err(self.end(error)),
                Ok(()) = self.interrupts.cancellations.changed() => self.interrupts.cancellations.mark_changed(),
                () = until(self.interrupts.deadline) => {}
                // Notices wait in their bounded channel while the client does not read.
                notice = self.notices.recv(), if !self.has_deferred_replies => {
                    self.pass_on_notices(notice);
                    self.has_deferred_replies = true;
                }
                // The work must go on even if the client does not read, since others may wait for it.
                sent = async {
                    if self.has_deferred_replies {
                        self.connection.flush().await
                    } else {
                        Err(disconnection(self.connection, &mut self.closed_at).await)
                    }
                } => {
                    sent.map_err(|error| self.end(error))?;
                    self.has_deferred_replies = false;
                }
            }
        }
    }

    fn pass_on_notices(&mut self, mut first: Option<Error>) {
        while let Some(notice) = first.take().or_else(|| self.notices.try_recv().ok()) {
            self.connection.report(Severity::Notice, &notice);
        }
    }
}

async fn until(deadline: Option<Instant>) {
    match deadline {
        Some(deadline) => tokio::time::sleep_until(deadline).await,
        None => std::future::pending().await,
    }
}

async fn disconnection(connection: &mut Connection, closed_at: &mut Option<Instant>) -> Error {
    let error = connection.closed().await;
    tokio::time::sleep_until(*closed_at.get_or_insert_with(Instant::now) + CLOSE_GRACE).await;
    error
}

#[cfg(test)]
mod tests {
    use tokio::net::{TcpListener, TcpStream};

    use super::*;

    #[tokio::test]
    async fn a_statement_goes_on_while_its_client_does_not_read() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let _peer = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let mut connection = Connection::new(listener.accept().await.unwrap().0);
        // This is more than the sockets' buffers take.
        connection.output.resize(64 << 20, 0);
        let (_cancel, cancellations) = watch::channel(());
        let (sender, notices) = mpsc::channel(1);
        let mut client = Client {
            connection: &mut connection,
            leadership_ended: Box::pin(std::future::pending()),
            interrupts: Interrupts { cancellations, deadline: None },
            notices,
            closed_at: None,
            fatal: None,
            has_deferred_replies: true,
        };
        let statement = async {
            NoticeSender(sender.clone()).send("working");
            for _ in 0..10 {
                tokio::task::yield_now().await;
            }
            Ok(())
        };
        let attending =
            tokio::time::timeout(Duration::from_secs(120), client.run_interruptibly(statement));
        attending.await.expect("the statement was suspended").unwrap();
    }
}
