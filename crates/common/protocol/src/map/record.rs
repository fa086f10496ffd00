//! What the map records about the database, and the rule for granting an epoch.
//!
//! **Only the server that holds the map's current epoch may change an index or supply a fresh
//! snapshot.** A *server* is one PostgreSQL, or all the stores of a stand-in. The map grants the next
//! epoch to a server that is *enrolled*, that answers at its recorded address with its recorded folder,
//! and whose log contains its *floor*. Anything else needs an operator to adopt it. A standby stays
//! enrolled until an operator forgets it or adopts another server, or another takes its address.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{ClusterId, Member};

/// One grant of the right to change the indexes. A server keeps it in memory only, so no copy of its
/// folder has one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epoch {
    /// Each grant has a higher number than the last. It is 0 before the first.
    pub number: u64,
    /// A random number, which tells it from a grant with the same number in another history.
    pub nonce: u64,
}

/// A place in a server's log. A log that lacks it has gone back in time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Floor {
    /// Where it is. Within an epoch, a floor is never replaced by one with a lower position.
    pub position: u64,
    /// A random number that the log has there.
    pub nonce: u64,
}

/// Tells a server's folder from others that have the same log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FolderId(pub u64);

/// One process of an enrolled server.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seat {
    /// Its name, and the address that it takes for its own.
    pub member: Member,
    /// Its first address, if the other members were not configured with the present one. Otherwise
    /// they keep to the address that they were given, which may be a tunnel.
    pub moved_from: Option<String>,
}

/// The holder or one of its standbys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EnrolledServer {
    /// Its processes.
    pub seats: Vec<Seat>,
    /// Its folder.
    pub folder: FolderId,
    /// Whether it may claim the epoch, and what its log must contain.
    pub enrolment: Enrolment,
}

/// A voter whose disk has gone back must find every server that may have been granted an epoch. So a
/// standby first becomes a witness, and may claim only once the map that says so has been saved by the
/// holder, or by every voter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Enrolment {
    /// It is new, and waits for that.
    Pending,
    /// It may claim the epoch.
    Complete(Floor),
    /// It has long been silent. It is no witness, so that no voter waits for it.
    Absent(Floor),
    /// It was absent, and waits as a new one does.
    Returning(Floor),
    /// An operator has ended its enrolment. It is listed only so that this folder cannot enrol again.
    Forgotten,
}

/// An operator's decision that the next epoch goes to the server with these seats.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Adoption {
    /// The server's processes.
    pub seats: Vec<Seat>,
    /// Whether its log may lack the holder's floor.
    pub accepts_loss: bool,
    /// Whether it is in force. No witness knows of it, so every voter must have saved it first.
    pub is_in_force: bool,
}

/// Which server the cluster follows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatabaseRecord {
    /// The id that the cluster had at the last grant.
    pub cluster: Option<ClusterId>,
    /// The current epoch.
    pub epoch: Epoch,
    /// The server that it was granted to.
    pub holder: Option<EnrolledServer>,
    /// Whether it lacked the floor of the holder before it, so that commits were given up.
    pub has_lost_commits: bool,
    /// The holder's standbys.
    pub standbys: Vec<EnrolledServer>,
    /// An adoption that is under way. The next grant ends it.
    pub adoption: Option<Adoption>,
}

/// The terms on which a server can be granted the next epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    /// The epoch that it would succeed.
    pub succeeds: Epoch,
    /// What its log must contain.
    pub floor: Option<Floor>,
    /// Its seats. There are none if the record is vacant.
    pub seats: Vec<Seat>,
    /// Whether it is the holder or a standby, so that the standbys stay enrolled.
    pub is_enrolled: bool,
}

impl Seat {
    /// The seat of a member that others find only through the map.
    pub fn unconfigured(member: Member) -> Seat {
        Seat { moved_from: Some(member.address.clone()), member }
    }
}

impl Enrolment {
    fn replace_floor(&mut self, new: Floor) {
        if let Enrolment::Complete(floor) | Enrolment::Absent(floor) | Enrolment::Returning(floor) =
            self
        {
            *floor = new;
        }
    }
}

impl EnrolledServer {
    /// Whether one of its processes is `member`, at that very address.
    pub fn has(&self, member: &Member) -> bool {
        has_seat(&self.seats, member)
    }

    /// Whether one of its processes has this address.
    pub fn is_at(&self, address: &str) -> bool {
        self.seats.iter().any(|seat| seat.member.address == address)
    }

    /// What its log must contain, unless it is new.
    pub fn floor(&self) -> Option<Floor> {
        match self.enrolment {
            Enrolment::Pending | Enrolment::Forgotten => None,
            Enrolment::Complete(floor) | Enrolment::Absent(floor) | Enrolment::Returning(floor) => {
                Some(floor)
            }
        }
    }

    /// Whether it may claim the epoch.
    pub fn may_claim(&self) -> bool {
        matches!(self.enrolment, Enrolment::Complete(_))
    }

    /// Whether a voter that needs witnesses must hear from it.
    pub fn is_witness(&self) -> bool {
        !matches!(self.enrolment, Enrolment::Absent(_) | Enrolment::Forgotten)
    }
}

fn has_seat(seats: &[Seat], member: &Member) -> bool {
    seats.iter().any(|seat| seat.member == *member)
}

impl DatabaseRecord {
    /// The holder, unless the record is *vacant*: no epoch has been granted yet, or the whole cluster
    /// has since moved and taken another id, so that the recorded addresses are not its own.
    pub fn holder_in(&self, cluster: Option<ClusterId>) -> Option<&EnrolledServer> {
        self.holder.as_ref().filter(|_| self.cluster == cluster)
    }

    /// Whether it has a later epoch than `earlier`, and another holder.
    pub fn has_replaced(&self, earlier: &DatabaseRecord) -> bool {
        let holders = self.holder.as_ref().zip(earlier.holder.as_ref());
        self.cluster == earlier.cluster
            && self.epoch.number > earlier.epoch.number
            && holders.is_some_and(|(new, old)| new.folder != old.folder || new.seats != old.seats)
    }

    /// Whether any standby is enrolled, or is about to be.
    pub fn has_standbys(&self) -> bool {
        self.standbys.iter().any(|it| it.enrolment != Enrolment::Forgotten)
    }

    /// The standby that is this process with this folder.
    pub fn standby(&self, member: &Member, folder: FolderId) -> Option<&EnrolledServer> {
        self.standbys.iter().find(|it| it.has(member) && it.folder == folder)
    }

    /// The seats of the holder, of each standby that is not absent, and of a server that is being adopted.
    pub fn witnesses_in(&self, cluster: Option<ClusterId>) -> impl Iterator<Item = &[Seat]> {
        let enrolled = self.holder.iter().chain(&self.standbys).filter(|it| it.is_witness());
        let enrolled = enrolled.filter(move |_| self.cluster == cluster).map(|it| &it.seats[..]);
        enrolled.chain(self.adoption.iter().map(|it| &it.seats[..]))
    }

    /// The terms for the process `member` with this folder, or `None` if it is not enrolled.
    pub fn terms(
        &self,
        cluster: Option<ClusterId>,
        member: &Member,
        folder: FolderId,
    ) -> Option<Terms> {
        let terms = |floor, seats: &[Seat], is_enrolled| {
            Some(Terms { succeeds: self.epoch, floor, seats: seats.into(), is_enrolled })
        };
        let holders_floor = self.holder.as_ref().and_then(EnrolledServer::floor);
        if let Some(Adoption { seats, accepts_loss, is_in_force: true }) = &self.adoption
            && has_seat(seats, member)
        {
            return terms(holders_floor.filter(|_| !accepts_loss), seats, false);
        }
        let Some(holder) = self.holder_in(cluster) else { return terms(holders_floor, &[], false) };
        let mut enrolled = [holder].into_iter().chain(&self.standbys);
        let server = enrolled.find(|it| it.has(member) && it.folder == folder)?;
        terms(server.floor(), &server.seats, true).filter(|_| server.may_claim())
    }

    /// Makes `holder` the holder of `epoch`. A deposed server is dropped, since it would claim the epoch
    /// again. One that shares the new holder's log, as a connector does, stays as an absent standby.
    pub fn grant(
        &mut self,
        cluster: Option<ClusterId>,
        terms: &Terms,
        epoch: Epoch,
        holder: EnrolledServer,
        has_lost_commits: bool,
    ) {
        assert_eq!(terms.succeeds, self.epoch, "an epoch is granted by compare-and-swap");
        assert!(epoch.number > self.epoch.number && holder.may_claim());
        let floor = holder.floor().expect("it may claim");
        let mut standbys = std::mem::take(&mut self.standbys);
        let deposed = self.holder.take().filter(|it| it.folder == holder.folder);
        standbys
            .extend(deposed.map(|it| EnrolledServer { enrolment: Enrolment::Absent(floor), ..it }));
        // An adopted server's standbys enrol anew, which a forgotten one must not.
        let stays_forgotten = |it: &EnrolledServer| {
            it.enrolment == Enrolment::Forgotten && it.folder != holder.folder
        };
        standbys
            .retain(|it| (terms.is_enrolled || stays_forgotten(it)) && it.seats != holder.seats);
        // Another connector must not claim the epoch for the server that the database has just left.
        for sharing in standbys.iter_mut().filter(|it| it.folder == holder.folder) {
            sharing.enrolment.replace_floor(floor);
        }
        *self = DatabaseRecord {
            cluster,
            epoch,
            holder: Some(holder),
            has_lost_commits,
            standbys,
            adoption: None,
        };
    }

    /// Raises the floors of the servers that have these members, if `epoch` is the current one. It gives
    /// no standby its first floor, because only the map's voters hear of this.
    pub fn raise_floors(&mut self, epoch: Epoch, floors: &[(Member, FolderId, Floor)]) {
        self.set_floors(epoch, floors, |server, new| {
            if server.floor().is_some_and(|old| new.position >= old.position) {
                server.enrolment.replace_floor(new);
            }
        });
    }

    /// Gives these floors to the standbys that have none, which completes their enrolment.
    pub fn give_first_floors(&mut self, epoch: Epoch, floors: &[(Member, FolderId, Floor)]) {
        self.set_floors(epoch, floors, |server, first| {
            if server.enrolment == Enrolment::Pending {
                server.enrolment = Enrolment::Complete(first);
            }
        });
    }

    fn set_floors(
        &mut self,
        epoch: Epoch,
        floors: &[(Member, FolderId, Floor)],
        set: impl Fn(&mut EnrolledServer, Floor),
    ) {
        if epoch != self.epoch {
            return;
        }
        for server in self.holder.iter_mut().chain(&mut self.standbys) {
            for (member, folder, floor) in floors {
                if server.has(member) && server.folder == *folder {
                    set(server, *floor);
                }
            }
        }
    }
}

impl fmt::Display for Epoch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.number.fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLUSTER: Option<ClusterId> = Some(ClusterId([1; 16]));

    fn member(address: &str) -> Member {
        Member { name: "store".into(), address: address.into() }
    }

    fn floor(position: u64) -> Floor {
        Floor { position, nonce: position }
    }

    fn server(address: &str, folder: u64, floor: Option<Floor>) -> EnrolledServer {
        let seats = vec![Seat::unconfigured(member(address))];
        let enrolment = floor.map_or(Enrolment::Pending, Enrolment::Complete);
        EnrolledServer { seats, folder: FolderId(folder), enrolment }
    }

    fn record() -> DatabaseRecord {
        DatabaseRecord {
            cluster: CLUSTER,
            epoch: Epoch { number: 1, nonce: 7 },
            holder: Some(server("primary", 1, Some(floor(10)))),
            standbys: vec![server("standby", 2, Some(floor(8))), server("new", 3, None)],
            ..DatabaseRecord::default()
        }
    }

    fn grant(record: &mut DatabaseRecord, address: &str, folder: u64) {
        let terms = record.terms(CLUSTER, &member(address), FolderId(folder)).unwrap();
        let epoch = Epoch { number: record.epoch.number + 1, nonce: 0 };
        record.grant(CLUSTER, &terms, epoch, server(address, folder, Some(floor(20))), false);
    }

    #[test]
    fn a_server_needs_its_address_its_folder_and_its_floor() {
        let terms = |address, folder| record().terms(CLUSTER, &member(address), FolderId(folder));
        assert_eq!(terms("primary", 1).unwrap().floor, Some(floor(10)));
        assert_eq!(terms("standby", 2).unwrap().floor, Some(floor(8)));
        for (address, folder) in [("elsewhere", 1), ("standby", 1), ("primary", 9), ("new", 3)] {
            assert_eq!(terms(address, folder), None, "{address}");
        }
    }

    #[test]
    fn a_grant_keeps_the_standbys_and_drops_a_deposed_server() {
        let mut record = record();
        grant(&mut record, "primary", 1);
        assert_eq!(record.standbys.len(), 2);
        grant(&mut record, "standby", 2);
        assert_eq!(record.standbys, [server("new", 3, None)]);
        assert_eq!(record.terms(CLUSTER, &member("primary"), FolderId(1)), None);
    }

    #[test]
    fn a_forgotten_standby_stays_so_through_any_adoption_but_its_own() {
        let forgotten =
            EnrolledServer { enrolment: Enrolment::Forgotten, ..server("staging", 4, None) };
        let mut record = record();
        record.standbys.push(forgotten.clone());
        for (address, folder, kept) in [("moved", 1, vec![forgotten]), ("staging", 4, vec![])] {
            let seats = vec![Seat::unconfigured(member(address))];
            record.adoption = Some(Adoption { seats, accepts_loss: false, is_in_force: true });
            grant(&mut record, address, folder);
            assert_eq!(record.standbys, kept);
        }
    }

    #[test]
    fn an_optional_floor_of_earlier_formats_reads_as_an_enrolment() {
        for old in [None, Some(floor(300))] {
            let read: Enrolment =
                postcard::from_bytes(&postcard::to_stdvec(&old).unwrap()).unwrap();
            assert_eq!(read, old.map_or(Enrolment::Pending, Enrolment::Complete));
        }
    }

    #[test]
    fn an_adopted_server_needs_the_holders_floor_unless_the_loss_is_accepted() {
        let required = |accepts_loss, is_in_force| {
            let seats = vec![Seat::unconfigured(member("elsewhere"))];
            let adoption = Some(Adoption { seats, accepts_loss, is_in_force });
            let record = DatabaseRecord { adoption, ..record() };
            record.terms(CLUSTER, &member("elsewhere"), FolderId(9)).map(|terms| terms.floor)
        };
        assert_eq!(required(true, false), None);
        assert_eq!(required(false, true), Some(Some(floor(10))));
        assert_eq!(required(true, true), Some(None));
    }

    #[test]
    fn a_cluster_that_has_moved_as_a_whole_still_requires_the_floor() {
        let terms = record().terms(Some(ClusterId([2; 16])), &member("elsewhere"), FolderId(9));
        assert_eq!(terms.map(|it| (it.floor, it.seats)), Some((Some(floor(10)), vec![])));
    }

    #[test]
    fn a_standbys_first_floor_does_not_come_with_a_rise_that_only_voters_hear_of() {
        let mut record = record();
        let floors = [(member("new"), FolderId(3), floor(9))];
        record.raise_floors(record.epoch, &floors);
        assert_eq!(record.standbys[1].floor(), None);
        record.give_first_floors(record.epoch, &floors);
        assert_eq!(record.standbys[1].floor(), Some(floor(9)));
    }

    #[test]
    fn a_floor_is_raised_only_in_the_current_epoch_and_never_lowered() {
        let mut record = record();
        let raise = |position| [(member("primary"), FolderId(1), floor(position))];
        record.raise_floors(record.epoch, &raise(12));
        record.raise_floors(record.epoch, &raise(11));
        record.raise_floors(Epoch { number: 1, nonce: 8 }, &raise(13));
        assert_eq!(record.holder.unwrap().floor(), Some(floor(12)));
    }
}
