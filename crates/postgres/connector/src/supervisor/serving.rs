//! Starting the tasks of a tenure, and waiting for its end.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Result, anyhow, ensure};
use snapdex_link::{HorizonLeases, Link};
use snapdex_relay::commit_order::CommitOrder;
use snapdex_relay::xid::Xid;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinSet;

use super::Supervisor;
use super::claiming::Claimed;
use crate::committer::{self, MAX_STEPS};
use crate::decoder::Decoder;
use crate::generations::Generations;
use crate::hosts::OtherHosts;
use crate::installation::Slot;
use crate::log::Log;
use crate::probe::{self, MAX_WAITING, Probe, Prober};
use crate::tenure::{Ended, State, Tenure};
use crate::token_cipher::TokenKey;
use crate::tokens::Tokens;
use crate::{build, timeline, upkeep};

impl Supervisor {
    /// It may be cancelled at any wait, so the caller ends the tenure and its `tasks`.
    pub(super) async fn serve(
        &self,
        Claimed { server, installation, mut log, epoch }: Claimed,
        slot: Slot,
        other_hosts: OtherHosts,
        tasks: &mut JoinSet<Result<()>>,
    ) -> Result<Infallible> {
        let from = log.state.decoded.expect("there is a slot");
        let (stream, sender) =
            server.connect_for_replication().await?.start(&slot.name, from).await?;
        // The server would skip a gap without an error. Only now can nobody else move the slot.
        ensure!(
            Slot::read(&log.session).await?.continues(slot.server.0, Some(from)),
            "the slot has been moved"
        );
        let token_key = TokenKey::read(&log.session).await?;
        let mut prober = Prober::new(server.connect().await?).await?;
        let barrier_session = server.connect().await?;
        let shared_session = server.connect().await?;
        let state = first_state(&mut log, prober.probe(&[]).await?);
        // Earlier tokens may be too old, or from before the slot. This has later ones carry their edits again.
        log.session.batch_execute("UPDATE snapdex.installation SET cluster = cluster").await?;

        let (steps, step_queue) = mpsc::channel(MAX_STEPS);
        let (decoded, decoded_queue) = mpsc::channel(MAX_STEPS);
        let (probes, probe_queue) = mpsc::channel(MAX_WAITING);
        let (barriers, barrier_queue) = mpsc::channel(MAX_WAITING);
        let incarnation = log.state.incarnation_start.incarnation;
        let indexes =
            state.generations.captures().map(|(_, it)| (it.generation, it.definition.clone()));
        let horizon = state.horizon.position();
        let tenure = Arc::new(Tenure {
            server,
            token_key,
            link: Link::start(incarnation, self.connector.clone(), &self.claimant, indexes),
            feed: self.connector.feed.clone(),
            key_table: Default::default(),
            shared_session,
            leases: HorizonLeases::inherit(&self.network.nodes(), horizon, Instant::now()),
            state: state.into(),
            captures_version: Default::default(),
            builds_wanted: Default::default(),
            definitions_changed: Default::default(),
            backfills: Semaphore::new(build::MAX_BUILDS),
            other_hosts,
            received: Default::default(),
            applied: Default::default(),
            horizon_rounds: Default::default(),
            steps,
            probes,
            barriers,
            ended: Default::default(),
        });

        macro_rules! spawn {
            (|$tenure:ident| $task:expr) => {{
                let $tenure = tenure.clone();
                tasks.spawn(async move { $task.await });
            }};
        }
        let echo_prefix = log.echo_prefix.clone();
        let spare = self.spare.clone();
        let slot_name = slot.name.clone();
        spawn!(|it| Decoder::new(&it, decoded, installation.secret, echo_prefix).run(stream));
        spawn!(|it| committer::await_shards(&it, decoded_queue));
        spawn!(|it| committer::run(&it, log, step_queue));
        spawn!(|it| build::run(&it));
        spawn!(|it| upkeep::confirm(&it, sender));
        spawn!(|it| upkeep::sweep_tokens(&it));
        spawn!(|it| upkeep::advance_horizons(&it));
        spawn!(|it| upkeep::watch_server(&it, &slot_name, spare));
        spawn!(|it| upkeep::unblock_stream(&it));
        spawn!(|it| timeline::fence_prepared_tables(&it));
        spawn!(|it| timeline::fence_ddl(&it));
        tasks.spawn(prober.run(probe_queue));
        tasks.spawn(probe::run_barriers(barrier_session, barrier_queue));
        {
            let mut standing = self.connector.standing.lock();
            standing.tenure = Some(tenure.clone());
            standing.problem = None;
        }
        tracing::info!("the connector serves as incarnation {incarnation}");

        let mut standings = self.claimant.subscribe();
        let deposed = async { standings.wait_for(|it| it.epoch() != Some(epoch)).await.is_ok() };
        tokio::select! {
            error = first_failure(tasks) => Err(error),
            _ = deposed => Err(anyhow!("the connector has lost the cluster's epoch")),
        }
    }
}

/// Why the tenure is over. A task that fails closes its channels, so its peers may end before it does.
async fn first_failure(tasks: &mut JoinSet<Result<()>>) -> anyhow::Error {
    while let Some(ended) = tasks.join_next().await {
        match ended.expect("a task has panicked") {
            Err(error) if !error.is::<Ended>() => return error,
            _ => {}
        }
    }
    Ended.into()
}

fn first_state(log: &mut Log, latest: Arc<Probe>) -> State {
    log.state.record_visible(&latest.snapshot);
    let logged = &log.state;
    let inherited = logged.unseen_commits.clone();
    // Whether a transaction that is not known here has committed cannot be asked, so it may have.
    let order =
        CommitOrder::new(logged.incarnation_start, logged.highest_visible, inherited, |_| true);
    let mut order = order.starting_at(logged.head);
    order.forget(Xid(0), &latest.snapshot);
    State {
        order,
        latest,
        generations: Generations { serving: logged.serving.clone(), ..Generations::default() },
        streamed: Vec::new(),
        tokens: Tokens::new(),
        backends: Default::default(),
        horizon: logged.horizon.clone(),
        last_change: logged.last_change,
        is_cleanup_off: logged.is_cleanup_off,
        held_by: None,
        history: log.history(),
        echo: None,
        resting_place: Default::default(),
        last_checkpoint: log.last_checkpoint,
        trimmed: Default::default(),
        warning: None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_failure_is_reported_even_if_its_peers_end_first() {
        let mut tasks = JoinSet::new();
        let peers = [tasks.spawn(async { Ok(()) }), tasks.spawn(async { Err(Ended.into()) })];
        tasks.spawn(async move {
            while !peers.iter().all(|peer| peer.is_finished()) {
                tokio::task::yield_now().await;
            }
            anyhow::bail!("the connection was lost")
        });
        assert_eq!(first_failure(&mut tasks).await.to_string(), "the connection was lost");
    }
}
