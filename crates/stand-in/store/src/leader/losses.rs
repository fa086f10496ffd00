//! Finds out that the stores have lost commits, as when their file systems have been rolled back.
//! The map's floor shows that, and the nodes' bookmarks and replicas show what is above the floor.
//! Commits are then refused until an operator accepts the loss.

use snapdex_link::Divergence;
use snapdex_mvcc::{Incarnation, Position};
use snapdex_protocol::ClusterId;
use snapdex_protocol::record::Standing;
use snapdex_protocol::status::RejoinObstacle;
use snapdex_protocol::to_database::FeedBookmark;
use snapdex_protocol::to_node::LONG_POLL;
use snapdex_rows::{self as rows, SqlState};
use tokio::time::{sleep, timeout};

use super::{Leader, LeadershipLost};
use crate::replica::LogOperation;

impl Leader {
    /// Looks for replicas that have read a feed which the database lacks. It never returns.
    pub(super) async fn watch_for_losses(&self) {
        if let Some(found) = self.link.survey().await {
            self.check_divergence(found).await;
        }
        self.surveyed.cancel();
        loop {
            self.check_divergence(self.link.divergence().await).await;
        }
    }

    /// Stops commits, since the log lacks the map's floor.
    pub async fn note_missing_floor(&self) -> Result<(), LeadershipLost> {
        self.note_loss(self.replica.state.loss().accepted_in_incarnation).await
    }

    /// Stops commits if `history` proves a loss that no operator has accepted.
    async fn check_divergence(&self, history: Divergence) {
        tracing::warn!("the nodes know a history that this database lacks: {history:?}");
        let state = &self.replica.state;
        let accepted_in = state.loss().accepted_in_incarnation;
        // One node's abandoned disk can show almost any history. But it cannot show that an
        // incarnation of ours went further than our log says.
        let cut_short = history.diverged_at.filter(|&at| state.ancestry.lock().has_cut_short(at));
        let in_indexes = history.diverged_since.map(Incarnation::number);
        if let Some(since) = cut_short.map(|_| accepted_in).max(in_indexes) {
            let _ = self.note_loss(since).await;
        }
    }

    /// Stops commits if a node's `bookmark`, which is of this cluster, proves such a loss.
    pub async fn check_bookmark(&self, bookmark: &FeedBookmark) -> Result<(), LeadershipLost> {
        let state = &self.replica.state;
        let accepted_in = state.loss().accepted_in_incarnation;
        let head = state.feed.head();
        if state.ancestry.lock().has_lost(bookmark, head) {
            // A deposed leader lacks the later part of its own history.
            self.confirm().await?;
            self.note_loss(accepted_in).await?;
        }
        Ok(())
    }

    /// A bookmark to replace one that has been checked. It waits a while for the feed to move on.
    pub async fn next_bookmark(
        &self,
        cluster: Option<ClusterId>,
        checked: Option<&FeedBookmark>,
    ) -> Result<Option<FeedBookmark>, LeadershipLost> {
        let state = &self.replica.state;
        // Without the epoch this may be a stray backup or a new database, whose bookmark would replace
        // the evidence about the live one, and stop it. So it only extends one of its own past.
        let is_own = |it: &FeedBookmark| it.accepted_losses == state.accepted_losses();
        let is_followed = self.claimant.standing().epoch().is_some() || checked.is_some_and(is_own);
        // After a loss the nodes keep their evidence, since the operator may yet find the right folders.
        if !is_followed || state.loss().are_commits_missing {
            self.ended.run_until_cancelled(sleep(LONG_POLL)).await;
            return Ok(None);
        }
        let present = || {
            let ancestry = state.ancestry.lock();
            let accepted_losses = ancestry.accepted_losses.clone();
            let abandoned_acceptances =
                checked.map(|it| ancestry.abandoned_since(it)).unwrap_or_default();
            drop(ancestry);
            FeedBookmark {
                cluster,
                accepted_losses,
                cursor: state.feed.end(),
                abandoned_acceptances,
            }
        };
        if let Some(checked) = checked.filter(|&checked| *checked == present()) {
            let next = Position(checked.cursor.position.0 + 1);
            let _ = timeout(LONG_POLL, state.reaches_position(next)).await;
        }
        // A deposed leader may apply its successor's entries sooner than the successor does, which
        // would take a bookmark from among them for a loss.
        let bookmark = present();
        if bookmark.cursor.nonce == self.nonce { Ok(Some(bookmark)) } else { Err(LeadershipLost) }
    }

    /// Logs that commits are missing since the incarnation with this number, if that is news.
    async fn note_loss(&self, since: u64) -> Result<(), LeadershipLost> {
        let loss = self.replica.state.loss();
        if loss.are_commits_missing || loss.explains(since) {
            return Ok(());
        }
        tracing::error!("{}", RejoinObstacle::CommitsMissing.advice_for_stores());
        self.queue.push(LogOperation::NoteLoss { since }).await
    }

    /// Lets commits go on without those that have been lost.
    pub async fn accept_loss(&self) -> Result<(), LeadershipLost> {
        self.queue.push(LogOperation::AcceptLoss { term: self.term }).await
    }

    /// Says that the nodes have had their chance to show a loss.
    pub fn end_roll_call(&self) {
        let _ = self.roll_call_ended.set(());
    }

    /// Fails if commits are refused until an operator accepts the loss of earlier ones. It first
    /// waits for [`Leader::end_roll_call`].
    pub async fn expect_no_loss(&self) -> rows::Result<()> {
        if !self.roll_call_ended.initialized() {
            let ended = self.ended.run_until_cancelled(self.roll_call_ended.wait());
            ended.await.ok_or(LeadershipLost)?;
        }
        let lacks_floor = self.claimant.standing() == Standing::LacksFloor;
        if lacks_floor || self.replica.state.loss().are_commits_missing {
            let advice = RejoinObstacle::CommitsMissing.advice_for_stores();
            return Err(SqlState("25006").because(advice));
        }
        Ok(())
    }
}
