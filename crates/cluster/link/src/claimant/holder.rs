//! What the holder of the epoch does in the background: it raises the floors, enrols standbys and
//! reports their absence. No commit and no search waits for any of it.

use std::collections::HashMap;
use std::time::Duration;

use snapdex_protocol::Member;
use snapdex_protocol::discovery::NodeAddresses;
use snapdex_protocol::map::ClusterMap;
use snapdex_protocol::record::{
    ApplyForEnrolment, ChangeEnrolment, Epoch, Floor, FolderId, HolderAnnouncement, RaiseFloors,
    Standing,
};
use snapdex_schema::{ErrorKind, Result};
use tokio::time::{Instant, sleep, timeout};

use super::{Claimant, Server, Tenure, until_known};
use crate::node_client::PROGRESS_TIMEOUT;

/// A restore to within this long of the last commit may go unnoticed by the map.
const FLOOR_INTERVAL: Duration = Duration::from_millis(100);
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(250);
const ENROLMENT_INTERVAL: Duration = Duration::from_millis(250);
/// A standby applies twice a second, so one that has not for this long has stopped.
const APPLICATION_TIMEOUT: Duration = Duration::from_secs(3);

impl Claimant {
    /// Holds `epoch` until it is lost.
    pub(super) async fn hold(&self, tenure: Tenure, server: &dyn Server, epoch: Epoch) {
        self.stand(tenure, Standing::Holds(epoch));
        let is_lost = |map: &ClusterMap, is_confirmed| {
            let record = &map.record;
            let holder = record.holder_in(self.cluster().identity.id());
            let is_ours = record.epoch == epoch
                && holder.is_some_and(|holder| holder.has(&self.0.process.member));
            // A hint with an earlier epoch may have come from an old disk.
            !is_ours && (is_confirmed || record.epoch.number >= epoch.number)
        };
        let working = async {
            let folder = until_known(|| server.folder()).await;
            if *self.0.checked.borrow() == Some(epoch)
                || self.has_floor(server, epoch, folder).await
            {
                self.0.checked.send_replace(Some(epoch));
                tokio::select! {
                    () = self.keep_raising_floors(server, epoch, folder) => {}
                    () = self.keep_standbys(epoch) => {}
                    () = self.keep_announcing() => {}
                }
            }
        };
        tokio::select! {
            _ = self.0.discovery.map.wait_for(is_lost) => {}
            () = working => {}
        }
    }

    /// Offers this server to the voters as a witness. It never returns.
    async fn keep_announcing(&self) {
        loop {
            let map = self.0.discovery.map.get();
            if let Some(holder) = &map.record.holder {
                let announcement = HolderAnnouncement(holder.seats.clone());
                for voter in map.map_voters.iter().filter_map(|&it| self.0.nodes.network.peer(it)) {
                    voter.send(&announcement);
                }
            }
            sleep(ANNOUNCEMENT_INTERVAL).await;
        }
    }

    /// Whether the log has the floor that the map has now. Most of the stores may have been rolled back
    /// while another kept the grant.
    async fn has_floor(&self, server: &dyn Server, epoch: Epoch, folder: FolderId) -> bool {
        let ask = self.ask_terms(server, folder);
        let (terms, map) = loop {
            match self.0.nodes.call_map(&ask).await {
                Ok(answer) => break answer,
                Err(Standing::Unreached) => sleep(FLOOR_INTERVAL).await,
                Err(_) => return false,
            }
        };
        match terms.floor.filter(|_| map.record.epoch == epoch) {
            Some(floor) => until_known(|| server.contains(floor)).await,
            None => false,
        }
    }

    /// Returns when the map has another epoch.
    async fn keep_raising_floors(&self, server: &dyn Server, epoch: Epoch, folder: FolderId) {
        let mut raised = (Vec::new(), 0);
        loop {
            sleep(FLOOR_INTERVAL).await;
            let own = server.floor().await.map_or(Vec::new(), |it| self.own_floors(folder, it));
            let floors = [own, self.standbys_floors()].concat();
            // A map that was founded again has floors from some server's copy, which lag.
            let due = (floors.clone(), self.0.discovery.map.get().group_nonce);
            if due == raised {
                continue;
            }
            if self.0.nodes.call_map(&RaiseFloors { epoch, floors }).await != epoch {
                return;
            }
            raised = due;
        }
    }

    /// Returns once the map has the floor that the database had when this was called.
    pub async fn raise_floor(&self) -> Result<()> {
        let raising = async {
            let (epoch, server) = self.serving_epoch().zip(self.0.server.get())?;
            let own =
                (self.0.process.member.clone(), server.folder().await?, server.floor().await?);
            let current = self.0.nodes.call_map(&RaiseFloors { epoch, floors: vec![own] }).await;
            (current == epoch).then_some(())
        };
        timeout(PROGRESS_TIMEOUT, raising).await.ok().flatten().ok_or_else(|| {
            let reason = self.advice().unwrap_or("the search cluster's map does not answer".into());
            ErrorKind::Unavailable.because(reason)
        })
    }

    /// An enrolled standby with this very folder, as a second connector has, shares this log. Its floor
    /// must rise while it is silent too, or it could claim the epoch for a restored copy.
    fn own_floors(&self, folder: FolderId, floor: Floor) -> Vec<(Member, FolderId, Floor)> {
        let map = self.0.discovery.map.get();
        let sharing =
            map.record.standbys.iter().filter(|it| it.folder == folder && it.floor().is_some());
        let members = sharing.flat_map(|it| &it.seats).map(|seat| &seat.member);
        members.chain([&self.0.process.member]).map(|it| (it.clone(), folder, floor)).collect()
    }

    /// A standby's first floor lets it claim the epoch. So it gets one only once this server has saved
    /// a map that names it, and will tell any voter that it must be asked.
    fn standbys_floors(&self) -> Vec<(Member, FolderId, Floor)> {
        let saved = self.0.discovery.saved.get();
        let applications = self.0.applications.lock();
        let floors = saved.record.standbys.iter().filter_map(|standby| {
            let (application, _) = applications.get(&standby.seats.first()?.member.address)?;
            let ApplyForEnrolment { process, folder, floor } = application;
            (*folder == standby.folder).then(|| (process.member.clone(), *folder, *floor))
        });
        floors.collect()
    }

    /// Notes a standby's application, if its log is a part of this server's, and tells it where the
    /// nodes are.
    pub(super) async fn consider(&self, application: ApplyForEnrolment) -> Option<NodeAddresses> {
        let server = self.0.server.get().filter(|_| self.serving_epoch().is_some())?;
        if !server.contains(application.floor).await? {
            return None;
        }
        let address = application.process.member.address.clone();
        self.0.applications.lock().insert(address, (application, Instant::now()));
        Some(NodeAddresses::of(&self.0.discovery.map.get()))
    }

    /// Enrols the standbys that apply, and has those that are silent marked as absent. It never returns.
    async fn keep_standbys(&self, epoch: Epoch) {
        self.0.applications.lock().clear();
        let mut witnesses = HashMap::new();
        let mut refusals = HashMap::new();
        loop {
            sleep(ENROLMENT_INTERVAL).await;
            for (address, change) in self.enrolment_changes(epoch, &mut witnesses) {
                match self.0.nodes.call_map(&change).await {
                    Ok(map) => _ = self.0.discovery.map.offer_hint(map),
                    Err(error) if refusals.get(&address) == Some(&error) => {}
                    Err(error) => {
                        tracing::warn!("the standby at {address} cannot be enrolled: {error}");
                        refusals.insert(address, error);
                    }
                }
            }
        }
    }

    /// `witnesses` says since when each standby has been one, by address.
    fn enrolment_changes(
        &self,
        epoch: Epoch,
        witnesses: &mut HashMap<String, Instant>,
    ) -> Vec<(String, ChangeEnrolment)> {
        let map = self.0.discovery.map.get();
        let limit =
            Duration::from_secs(map.settings.replace_after_seconds).max(APPLICATION_TIMEOUT);
        let mut applications = self.0.applications.lock();
        let standbys = map.record.standbys.iter().filter(|it| it.is_witness());
        witnesses.retain(|address, _| standbys.clone().any(|it| it.is_at(address)));
        let mut changes = Vec::new();
        for member in standbys.flat_map(|standby| &standby.seats).map(|seat| &seat.member) {
            let since = *witnesses.entry(member.address.clone()).or_insert_with(Instant::now);
            let heard = applications.get(&member.address).map_or(since, |&(_, at)| at.max(since));
            if heard.elapsed() >= limit {
                let change = ChangeEnrolment::MarkAbsent(epoch, member.clone());
                changes.push((member.address.clone(), change));
            }
        }

        applications.retain(|_, (_, at)| at.elapsed() < limit);
        for (address, (ApplyForEnrolment { process, folder, .. }, at)) in &*applications {
            let is_enrolled = map
                .record
                .standby(&process.member, *folder)
                .is_some_and(|it| it.may_claim() || it.floor().is_none());
            if !is_enrolled && at.elapsed() < APPLICATION_TIMEOUT {
                let add = ChangeEnrolment::AddStandby(epoch, process.clone(), *folder);
                changes.push((address.clone(), add));
            }
        }
        changes
    }
}
