//! Adoption: an operator's decision that the cluster follows the server at some address.
//!
//! The leader enrols that server, which then claims the epoch as any other does. No witness knows of
//! the enrolment, so a voter with an old disk would not ask the new holder. Every voter therefore saves
//! it before it comes into force: any majority then has one that names the server. A voter that an operator
//! has removed is excused, since it cannot leave the group until there is a holder again.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use snapdex_protocol::discovery::SaveMap;
use snapdex_protocol::map::{ClusterMap, DesiredNodeState, ReplicaGroup};
use snapdex_protocol::record::{
    Adopt, Adoption, Epoch, JoinCluster, Process, Seat, Standing, Testimony, testimony_at,
};
use snapdex_protocol::to_node::NotLeader;
use snapdex_protocol::{Member, Network};
use snapdex_schema::{Error, ErrorKind, Result};
use tokio::time::{Instant, sleep};

use super::MapGroupMember;
use super::changes::refusal;
use super::witnesses::{maps_of, reach};

const SAVE_TIMEOUT: Duration = Duration::from_secs(2);
/// Stores that have only now met must first elect a leader.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(20);
/// A server asks for its terms again within a second, so an older refusal is gone after this.
const VERDICT_DELAY: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A process that is to be adopted, and the address at which it answered.
type Candidate = (String, Testimony);

impl MapGroupMember {
    /// Has the next epoch granted to the server that `adopt` names, and waits until it holds that.
    pub async fn adopt(&self, adopt: Adopt) -> Result<Result<Epoch>, NotLeader> {
        // This ends any adoption that an earlier leader has left.
        self.edit(|_| ()).await?;
        let (_turn, has_waited) = match self.adopting.try_lock() {
            Ok(turn) => (turn, false),
            Err(_) => (self.adopting.lock().await, true),
        };
        let map = self.confirm().await?;
        let (candidates, seats) = match self.find_server(&adopt, &map).await {
            Ok(found) => found,
            Err(error) => return Ok(Err(error)),
        };
        if candidates.iter().any(|(_, it)| it.standing == Standing::Holds(map.record.epoch)) {
            return Ok(Ok(map.record.epoch));
        }
        // The operator may have heard that the other one failed, and have chosen another server since.
        if has_waited {
            return Ok(Err(refusal(
                "another adoption was under way; see `snapdex status`, and try again if need be"
                    .into(),
            )));
        }
        let is_witness = map.record.holder_in(self.cluster).is_some_and(|it| it.seats == seats);
        let adoption = Adoption { seats, accepts_loss: adopt.accepts_loss, is_in_force: false };
        let ((), enrolled) = self.edit(|map| map.record.adoption = Some(adoption.clone())).await?;

        let saved = if is_witness { Ok(()) } else { self.save_on_every_voter(&enrolled).await };
        let outcome = match saved {
            Err(silent) => Err(refusal(format!(
                "every voter of the map must store an adoption, and {0} does not answer. Start it, or \
                 run `snapdex remove {0} --no-wait` if it is gone for good",
                silent.name
            ))),
            Ok(()) => self.bring_into_force(&adopt, &adoption, &candidates).await?,
        };
        self.edit(|map| map.record.adoption = None).await?;
        Ok(outcome)
    }

    /// Has every voter that has not been removed save `map`. The error is one that has not done so.
    pub(super) async fn save_on_every_voter(&self, map: &Arc<ClusterMap>) -> Result<(), Member> {
        let voters = map.member_nodes(ReplicaGroup::Map);
        let voters: Vec<_> = voters
            .iter()
            .filter_map(|voter| map.roster.get(voter))
            .filter(|voter| voter.desired_state != DesiredNodeState::Removing)
            .map(|voter| voter.info.member.clone())
            .collect();
        let saved = self.network.call_all(&voters, &SaveMap(map.clone()), SAVE_TIMEOUT).await;
        voters.into_iter().find(|voter| saved.get(&voter.id()) != Some(&true)).map_or(Ok(()), Err)
    }

    /// The server's processes that answer, and the seats of all of them.
    async fn find_server(
        &self,
        Adopt { address, accepts_loss, asked_by }: &Adopt,
        map: &ClusterMap,
    ) -> Result<(Vec<Candidate>, Vec<Seat>)> {
        let cluster = self.network.cluster();
        let holder = map.record.holder_in(self.cluster);
        let seat_of = |member| {
            let known = holder.into_iter().flat_map(|it| &it.seats).find(|it| it.member == member);
            let is_told = holder.is_none() && cluster.stores.contains(&member);
            match known {
                Some(seat) => seat.clone(),
                None if is_told => Seat { member, moved_from: None },
                None => Seat::unconfigured(member),
            }
        };
        if let Some(process) = asked_by {
            self.check_is_at_holders_address(process, map).await?;
        }
        let seat =
            holder.into_iter().flat_map(|it| &it.seats).find(|it| it.member.address == *address);
        let first = match seat {
            Some(seat) => reach(&self.network, seat).await,
            None => testimony_at(cluster, address).await.ok().map(|it| (address.clone(), it)),
        };
        let first = first.ok_or_else(|| {
            refusal(format!(
                "no database of this cluster's name and secret answers at {address}; give the address \
                 that it has in --stores or snapdex.store, and not that of its SQL port"
            ))
        })?;
        let Testimony { process, standing, cluster: its_id, peers, .. } = first.1.clone();
        if matches!(standing, Standing::Standby { .. }) {
            return Err(advice(standing, address));
        }
        // Its own nodes would lose it as soon as it took this cluster's id.
        let is_stranger = its_id.zip(self.cluster).is_some_and(|(its, ours)| !its.continues(ours));
        if is_stranger && !accepts_loss && map.record.holder.is_some() {
            return Err(advice(Standing::LacksFloor, address));
        }

        let answers = join_all(peers.iter().map(|peer| testimony_at(cluster, &peer.address))).await;
        let mut seats = vec![seat_of(process.member)];
        let mut candidates = vec![first];
        for (peer, answer) in peers.into_iter().zip(answers) {
            let answer = answer.ok().filter(|it| it.process.member.name == peer.name);
            seats.push(seat_of(answer.as_ref().map_or(&peer, |it| &it.process.member).clone()));
            candidates.extend(answer.map(|it| (peer.address, it)));
        }
        seats.sort_by(|a, b| a.member.name.cmp(&b.member.name));
        if let Some(holder) = holder.filter(|_| asked_by.is_some()) {
            return Ok((candidates, holder.seats.clone()));
        }
        if 2 * candidates.len() <= seats.len() {
            return Err(refusal(format!("most stores of the database at {address} do not answer")));
        }
        Ok((candidates, seats))
    }

    /// A server may have itself adopted only in the holder's place. A copy elsewhere must not.
    async fn check_is_at_holders_address(&self, process: &Process, map: &ClusterMap) -> Result<()> {
        let refused = match map.record.holder_in(self.cluster) {
            None => self.refusal_of_first_holder(process).await,
            Some(holder) => match holder.seats.iter().find(|seat| seat.member == process.member) {
                Some(seat) => (!self.reaches(seat, process).await).then_some(Standing::Unreached),
                None => Some(Standing::NotEnrolled),
            },
        };
        refused.map_or(Ok(()), |standing| Err(advice(standing, &process.member.address)))
    }

    async fn bring_into_force(
        &self,
        adopt: &Adopt,
        adoption: &Adoption,
        candidates: &[Candidate],
    ) -> Result<Result<Epoch>, NotLeader> {
        let cluster = self.network.cluster();
        let id = self.cluster.ok_or_else(NotLeader::default)?;
        let in_force = Some(Adoption { is_in_force: true, ..adoption.clone() });
        // A backup of another cluster is about to have its copy of the map replaced by this one.
        let stranger =
            candidates.iter().find(|(_, it)| it.cluster.is_some_and(|its| !its.continues(id)));
        let Some(theirs) = maps_of(&self.network, Vec::from_iter(stranger)).await else {
            return Ok(Err(advice(Standing::Idle, &adopt.address)));
        };
        let enforcing = self.edit(|map| {
            map.record.adoption = in_force;
            theirs.iter().for_each(|(_, theirs)| map.inherit(theirs));
        });
        let ((), before) = enforcing.await?;
        for (address, Testimony { process, .. }) in candidates {
            let join = JoinCluster(process.boot, id);
            let _ =
                Network::call_as_client(cluster, address, Some(process.member.id()), &join).await;
        }
        let start = Instant::now();
        loop {
            sleep(POLL_INTERVAL).await;
            let answers =
                join_all(candidates.iter().map(|(at, _)| testimony_at(cluster, at))).await;
            let standings = answers.into_iter().flatten().map(|it| it.standing);
            let standing =
                standings.filter(|&it| it != Standing::Idle).last().unwrap_or(Standing::Idle);
            let epoch = self.confirm().await?.record.epoch;
            if epoch != before.record.epoch && standing == Standing::Holds(epoch) {
                return Ok(Ok(epoch));
            }
            let is_refused = standing == Standing::LacksFloor && !adopt.accepts_loss;
            if start.elapsed() >= if is_refused { VERDICT_DELAY } else { CLAIM_TIMEOUT } {
                return Ok(Err(advice(standing, &adopt.address)));
            }
        }
    }
}

fn advice(standing: Standing, address: &str) -> Error {
    let other = || format!("the database at {address} has not claimed the epoch; try again");
    ErrorKind::Invalid.because(standing.advice(address).unwrap_or_else(other))
}
