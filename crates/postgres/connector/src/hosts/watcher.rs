//! Keeps finding out which server one host's name leads to, and what that server is.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::StreamExt;
use futures::future::Either;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, timeout};

use super::{Identity, Sighting};
use crate::login::{CONNECT_TIMEOUT, SERVER_TIMEOUT, Server, Session};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A name can pass to another server while the sessions on the former one stay open.
const REDIAL_INTERVAL: Duration = Duration::from_secs(1);

/// It never returns.
///
/// No dial waits for an earlier one, which may have gone to a silent machine. A session is kept until
/// another has replaced it, since waiting writers can take all the connections of a promoted server.
pub async fn watch(server: Server, publish: impl Fn(Sighting)) {
    let no_session = || Either::Left(std::future::pending());
    let mut polling = pin!(no_session());
    // When the dial began that gave the session.
    let mut session_dialled = None;
    let mut dials = FuturesUnordered::new();
    let mut next_dial = Instant::now();
    let mut ticks = interval(POLL_INTERVAL);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            now = ticks.tick() => {
                if now >= next_dial || (session_dialled.is_none() && dials.is_empty()) {
                    next_dial = now + REDIAL_INTERVAL;
                    let server = &server;
                    dials.push(async move { (now, dial(server).await) });
                }
            }
            Some((began, outcome)) = dials.next() => match outcome {
                Ok((identity, session)) if session_dialled < Some(began) => {
                    session_dialled = Some(began);
                    polling.set(Either::Right(poll(identity, session, &publish)));
                }
                Err(error) if session_dialled.is_none() => publish(Sighting::failed(&error)),
                Ok(_) | Err(_) => {}
            },
            error = &mut polling => {
                session_dialled = None;
                polling.set(no_session());
                publish(Sighting::failed(&error));
            }
        }
    }
}

async fn dial(server: &Server) -> Result<(Identity, Arc<Session>)> {
    let session = server.connect().await?.logging_out();
    // A backend that waits for a lock outlasts its connection, and there would be one more each second.
    let limiting = session.batch_execute("SET lock_timeout = '200ms'");
    timeout(CONNECT_TIMEOUT, limiting).await.context("it does not answer")??;
    Ok((identify(&session, CONNECT_TIMEOUT).await?, Arc::new(session)))
}

/// Publishes what the session says until it fails.
async fn poll(
    mut identity: Identity,
    session: Arc<Session>,
    publish: &impl Fn(Sighting),
) -> anyhow::Error {
    loop {
        publish(Sighting::Answered(identity, session.clone()));
        sleep(POLL_INTERVAL).await;
        match identify(&session, SERVER_TIMEOUT).await {
            Ok(answer) => identity = answer,
            Err(error) => return error,
        }
    }
}

async fn identify(session: &Session, patience: Duration) -> Result<Identity> {
    timeout(patience, Identity::read(session)).await.context("it does not answer")?
}
