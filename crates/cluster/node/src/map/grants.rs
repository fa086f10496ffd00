//! The map's leader as the judge of which database the cluster follows: it grants epochs,
//! raises floors and records the moves of stores.
//!
//! A process may take any address for its own. So the leader believes it only after that address has
//! been dialled, and that very process has answered.

use std::sync::Arc;

use futures::future::join_all;
use snapdex_protocol::Member;
use snapdex_protocol::map::ClusterMap;
use snapdex_protocol::record::{
    AskTerms, ChangeEnrolment, ClaimEpoch, EnrolledServer, Enrolment, Epoch, Process, RaiseFloors,
    Seat, Standing, Terms, Testimony, testimony_at,
};
use snapdex_protocol::to_node::NotLeader;
use snapdex_schema::Result;

use super::MapGroupMember;
use super::changes::refusal;
use super::standbys::{forget, mark_absent};
use super::witnesses::reach;

impl MapGroupMember {
    /// The terms on which a process can have the next epoch, or else why it cannot.
    pub async fn terms(
        &self,
        ask: &AskTerms,
    ) -> Result<Result<(Terms, Arc<ClusterMap>), Standing>, NotLeader> {
        let AskTerms { process, folder, .. } = ask;
        let mut map = self.confirm().await?;
        let terms_in = |map: &ClusterMap| map.record.terms(self.cluster, &process.member, *folder);
        if terms_in(&map).is_none() && ask.is_in_turn(&map.record) {
            map = match self.readmit(map, process, *folder).await? {
                Ok(map) => map,
                Err(standing) => return Ok(Err(standing)),
            };
        }
        let is_in_turn = ask.is_in_turn(&map.record);
        let Some(terms) = terms_in(&map).filter(|it| is_in_turn || !it.is_enrolled) else {
            return Ok(Err(Standing::NotEnrolled));
        };
        let refusal = match terms.seats.iter().find(|seat| seat.member == process.member) {
            Some(seat) => (!self.reaches(seat, process).await).then_some(Standing::Unreached),
            None => self.refusal_of_first_holder(process).await,
        };
        Ok(refusal.map_or(Ok((terms, map)), Err))
    }

    /// A vacant record goes to the database that this node was configured with. Stores that have moved
    /// one at a time need not be at those addresses.
    pub(super) async fn refusal_of_first_holder(&self, process: &Process) -> Option<Standing> {
        let cluster = self.network.cluster();
        let seeds = cluster.seed_stores();
        let told = seeds.iter().find(|store| store.name == process.member.name);
        let Some(told) = told else { return Some(Standing::NotEnrolled) };
        let is_at = async |address| {
            testimony_at(cluster, address).await.is_ok_and(|it| it.process == *process)
        };
        if is_at(&told.address).await || (seeds.len() > 1 && is_at(&process.member.address).await) {
            return None;
        }
        Some(if *told == process.member { Standing::Unreached } else { Standing::NotEnrolled })
    }

    /// Grants the next epoch, if the claim's terms still hold. Returns the map either way.
    pub async fn grant(&self, claim: ClaimEpoch) -> Result<Arc<ClusterMap>, NotLeader> {
        let ClaimEpoch { claimant, terms, members, floor, has_lost_commits, above, nonce } = claim;
        if self.terms(&claimant).await?.is_err() {
            return self.confirm().await;
        }
        let seats = match terms.seats.is_empty() {
            true => join_all(members.into_iter().map(|member| self.first_seat(member))).await,
            false => terms.seats.clone(),
        };
        let AskTerms { process: Process { member, .. }, folder, .. } = claimant;
        let holder = EnrolledServer { seats, folder, enrolment: Enrolment::Complete(floor) };
        let cluster = self.cluster;
        let granting = self.edit(|ClusterMap { record, .. }| {
            let is_granted = holder.has(&member)
                && record.terms(cluster, &member, folder).as_ref() == Some(&terms);
            if is_granted {
                let epoch = Epoch { number: record.epoch.number.max(above) + 1, nonce };
                record.grant(cluster, &terms, epoch, holder, has_lost_commits);
            }
            is_granted
        });
        let (is_granted, map) = granting.await?;
        if is_granted {
            tracing::info!("epoch {} goes to the database at {}", map.record.epoch, member.address);
        }
        Ok(map)
    }

    /// The seat of a first holder's process. It has moved if it answers, but not where it was told to be.
    async fn first_seat(&self, member: Member) -> Seat {
        let cluster = self.network.cluster();
        let is_at = async |address| {
            testimony_at(cluster, address).await.is_ok_and(|it| it.process.member == member)
        };
        let told = cluster.stores.iter().find(|it| it.name == member.name && **it != member);
        let moved_from = match told {
            Some(told) if !is_at(&told.address).await && is_at(&member.address).await => {
                Some(told.address.clone())
            }
            _ => None,
        };
        Seat { member, moved_from }
    }

    /// Raises floors, and returns the epoch as of an entry that it has committed.
    pub async fn raise_floors(&self, raise: RaiseFloors) -> Result<Epoch, NotLeader> {
        let RaiseFloors { epoch, floors } = raise;
        let map = self.log_floors(RaiseFloors { epoch, floors: floors.clone() }).await?;
        // Every member must hear that a standby is enrolled, so its first floor makes a new version.
        let is_first = |standby: &EnrolledServer| {
            standby.enrolment == Enrolment::Pending
                && floors.iter().any(|(member, ..)| standby.has(member))
        };
        if map.record.standbys.iter().any(is_first) {
            self.edit(|map| map.record.give_first_floors(epoch, &floors)).await?;
        }
        Ok(map.record.epoch)
    }

    /// Changes the enrolment of a standby, or records the move of a store.
    pub async fn change_enrolment(
        &self,
        change: ChangeEnrolment,
    ) -> Result<Result<Arc<ClusterMap>>, NotLeader> {
        let before = self.confirm().await?;
        let (outcome, map) = match change {
            ChangeEnrolment::AddStandby(epoch, process, folder) => {
                return self.enrol(before, epoch, &process, folder).await;
            }
            ChangeEnrolment::MarkAbsent(epoch, member) => {
                (Ok(()), self.edit(|map| mark_absent(&mut map.record, epoch, &member)).await?.1)
            }
            ChangeEnrolment::Forget(address) => {
                self.edit(|map| forget(&mut map.record, &address)).await?
            }
            ChangeEnrolment::Move(process, peers) => {
                let Some(holder) = before.record.holder_in(self.cluster) else {
                    return Ok(Ok(before));
                };
                let seats = match self.seats_after_move(&holder.seats, &process, &peers).await {
                    Ok(seats) => seats,
                    Err(error) => return Ok(Err(error)),
                };
                let record_move = |map: &mut ClusterMap| {
                    let unchanged =
                        map.record.holder.as_mut().filter(|it| it.seats == holder.seats);
                    unchanged.into_iter().for_each(|holder| holder.seats.clone_from(&seats));
                    Ok(())
                };
                self.edit(record_move).await?
            }
        };
        Ok(outcome.map(|()| map))
    }

    /// A store may take another address if nothing of this database answers at its old one, and if
    /// another store has stayed. It must also have been configured with some store of this database,
    /// or it may belong to a copy of all of them.
    async fn seats_after_move(
        &self,
        seats: &[Seat],
        process: &Process,
        told_peers: &[Member],
    ) -> Result<Vec<Seat>> {
        let Member { name, address } = &process.member;
        let is_old = |seat: &Seat| seat.member.name == *name;
        if seats.iter().any(|seat| seat.member == process.member) {
            return Ok(seats.into());
        }
        let is_occupied = async |seat: &Seat| {
            let is_ours =
                |it: Testimony| it.cluster == self.cluster && it.process.member == seat.member;
            reach(&self.network, seat).await.is_some_and(|(_, it)| is_ours(it))
        };
        let answers = join_all(seats.iter().map(is_occupied)).await;
        let mut running =
            seats.iter().zip(answers).filter(|(_, is_up)| *is_up).map(|(seat, _)| seat);
        if let Some(original) = running.clone().find(|seat| is_old(seat)) {
            return Err(refusal(format!(
                "{name} is running at {}, so the one at {address} is taken for a copy, and the other \
                 stores refuse it. Stop one of the two",
                original.member.address
            )));
        }
        let is_told = |seat: &Seat| {
            let is_its =
                |it: &String| *it == seat.member.address || seat.moved_from.as_ref() == Some(it);
            told_peers.iter().any(|peer| peer.name == seat.member.name && is_its(&peer.address))
        };
        if running.next().is_none() || !seats.iter().any(is_told) || !seats.iter().any(is_old) {
            return Err(refusal(format!(
                "{name} is at {address}, where the search cluster does not have it, and no store that \
                 it knows is running at its recorded address. If the whole database has moved, run \
                 `snapdex adopt {address}`"
            )));
        }
        let mut seats = seats.to_vec();
        for seat in seats.iter_mut().filter(|seat| is_old(seat)) {
            let old = std::mem::replace(&mut seat.member, process.member.clone());
            seat.moved_from.get_or_insert(old.address);
            if !self.reaches(seat, process).await {
                return Err(refusal(Standing::Unreached.advice(address).unwrap_or_default()));
            }
        }
        Ok(seats)
    }
}
