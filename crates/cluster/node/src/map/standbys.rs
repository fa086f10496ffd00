//! The map's leader takes each standby through the stages of its [`Enrolment`].

use std::sync::Arc;

use snapdex_protocol::Member;
use snapdex_protocol::map::ClusterMap;
use snapdex_protocol::record::{
    DatabaseRecord, EnrolledServer, Enrolment, Epoch, Floor, FolderId, Process, Seat, Standing,
};
use snapdex_protocol::to_node::NotLeader;
use snapdex_schema::Result;

use super::MapGroupMember;
use super::changes::refusal;

/// Every standby may be a witness, and be asked whenever the map needs one.
const MAX_STANDBYS: usize = 64;

impl MapGroupMember {
    /// Enrols a standby that has applied to the holder of `epoch`.
    pub(super) async fn enrol(
        &self,
        map: Arc<ClusterMap>,
        epoch: Epoch,
        process: &Process,
        folder: FolderId,
    ) -> Result<Result<Arc<ClusterMap>>, NotLeader> {
        let seat = Seat::unconfigured(process.member.clone());
        if !self.reaches(&seat, process).await {
            return Ok(Err(refusal(
                "the nodes do not reach it at that address; give it one of its own".into(),
            )));
        }
        if map.record.standby(&process.member, folder).is_some() {
            let explain =
                |it: Standing| refusal(it.advice(&seat.member.address).unwrap_or_default());
            return Ok(self.readmit(map, process, folder).await?.map_err(explain));
        }
        let standby = EnrolledServer { seats: vec![seat], folder, enrolment: Enrolment::Pending };
        let (outcome, map) = self.edit(|map| add(&mut map.record, epoch, standby)).await?;
        Ok(outcome.map(|()| map))
    }

    /// Lets `process` claim the epoch again, if `map` has it as a standby that has been absent.
    pub(super) async fn readmit(
        &self,
        map: Arc<ClusterMap>,
        process: &Process,
        folder: FolderId,
    ) -> Result<Result<Arc<ClusterMap>, Standing>, NotLeader> {
        let standby = map.record.standby(&process.member, folder);
        let Some(standby) = standby.filter(|it| it.floor().is_some() && !it.may_claim()) else {
            return Ok(Ok(map));
        };
        if !self.reaches(&standby.seats[0], process).await {
            return Ok(Err(Standing::Unreached));
        }
        let is_it = |it: &EnrolledServer| it.has(&process.member) && it.folder == folder;
        let is_away = |it: &EnrolledServer| is_it(it) && !it.may_claim();
        let begin =
            |map: &mut ClusterMap| set_stage(&mut map.record, is_away, Enrolment::Returning);
        let ((), named) = self.edit(begin).await?;
        let is_saved = tokio::select! {
            true = self.save_on_holder(&named) => true,
            Ok(()) = self.save_on_every_voter(&named) => true,
            else => false,
        };
        if !is_saved {
            return Ok(Err(Standing::Claiming));
        }
        let end = |map: &mut ClusterMap| {
            // A map in between may have had it as absent again, or have had another holder.
            let is_next = map.version == named.version + 1;
            set_stage(&mut map.record, |it| is_next && is_it(it), Enrolment::Complete);
            !map.record.standbys.iter().any(is_away)
        };
        let (has_returned, map) = self.edit(end).await?;
        Ok(if has_returned { Ok(map) } else { Err(Standing::Claiming) })
    }
}

fn set_stage(
    record: &mut DatabaseRecord,
    is_meant: impl Fn(&EnrolledServer) -> bool,
    stage: fn(Floor) -> Enrolment,
) {
    for standby in record.standbys.iter_mut().filter(|it| is_meant(it)) {
        standby.enrolment = standby.floor().map_or(Enrolment::Pending, stage);
    }
}

fn add(record: &mut DatabaseRecord, epoch: Epoch, standby: EnrolledServer) -> Result<()> {
    let member = &standby.seats[0].member;
    let is_there = |it: &EnrolledServer| it.is_at(&member.address);
    if record.epoch != epoch {
        return Err(refusal("its primary does not hold the epoch".into()));
    }
    if record.holder.iter().any(is_there) {
        return Err(refusal("it has its primary's address; give it one of its own".into()));
    }
    if record.standby(member, standby.folder).is_some() {
        return Ok(());
    }
    if record.standbys.iter().filter(|it| !is_there(it)).count() >= MAX_STANDBYS {
        // Standbys that come and go under new addresses must not keep a running one out.
        let Some(oldest) = record.standbys.iter().position(|it| !it.is_witness()) else {
            return Err(refusal(format!("{MAX_STANDBYS} standbys are enrolled already")));
        };
        record.standbys.remove(oldest);
    }
    record.standbys.retain(|other| !is_there(other));
    record.standbys.push(standby);
    Ok(())
}

/// A standby whose enrolment was never complete is dropped.
pub fn mark_absent(record: &mut DatabaseRecord, epoch: Epoch, member: &Member) {
    if record.epoch == epoch {
        record.standbys.retain(|it| !it.has(member) || it.floor().is_some());
        set_stage(record, |it| it.has(member), Enrolment::Absent);
    }
}

pub fn forget(record: &mut DatabaseRecord, address: &str) -> Result<()> {
    let is_meant = |it: &EnrolledServer| it.is_at(address) && it.enrolment != Enrolment::Forgotten;
    let Some(at) = record.standbys.iter().position(is_meant) else {
        return Err(refusal(format!(
            "no standby is enrolled at {address}; `snapdex status` lists them"
        )));
    };
    // Every connector of a database has the same folder, so a later one could not be told from this.
    if record.holder.iter().any(|holder| holder.folder == record.standbys[at].folder) {
        record.standbys.remove(at);
    } else {
        record.standbys[at].enrolment = Enrolment::Forgotten;
    }
    Ok(())
}
