//! The requests by which a server gets and keeps the epoch, and by which the map's voters question it.
//!
//! [`DatabaseRecord`] has the rule. The link's claimant is the server's side, and the map's leader
//! decides.

use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use snapdex_schema::Result;

use crate::discovery::NodeAddresses;
pub use crate::map::record::{
    Adoption, DatabaseRecord, EnrolledServer, Enrolment, Epoch, Floor, FolderId, Seat, Terms,
};
use crate::map::{BootId, ClusterMap, MapId};
use crate::to_node::NotLeader;
use crate::{Cluster, ClusterId, Member, Message, Network, Request, requests};

requests! {
    // To the map's leader.
    AskTerms = 80 => Result<Result<(Terms, Arc<ClusterMap>), Standing>, NotLeader>;
    ClaimEpoch = 81 => Result<Arc<ClusterMap>, NotLeader>;
    RaiseFloors = 82 => Result<Epoch, NotLeader>;
    ChangeEnrolment = 83 => Result<Result<Arc<ClusterMap>>, NotLeader>;
    Adopt = 84 => Result<Result<Epoch>, NotLeader>;
    // To any node.
    ReportStranded = 85 => ();
    GetRecord = 96 => Option<DatabaseRecord>;
    CallServer = 91 => Option<Testimony>;
    // To any voter.
    Forward<AskTerms> = 92 => <AskTerms as Request>::Reply;
    Forward<ClaimEpoch> = 93 => <ClaimEpoch as Request>::Reply;
    Forward<RaiseFloors> = 94 => <RaiseFloors as Request>::Reply;
    // To a server.
    Testify = 86 => Testimony;
    ApplyForEnrolment = 87 => Option<NodeAddresses>;
    JoinCluster = 88 => ();
    Detach = 89 => Result<()>;
    ShareGrant = 90 => Option<Epoch>;
    DetachOnlyPrimary = 95 => Result<()>;
}

/// Where a server's process stands with the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    /// It does not lead its database, and asks for nothing.
    Idle,
    /// It waits for the map to answer.
    Claiming,
    /// It may change indexes and supply fresh snapshots.
    Holds(Epoch),
    /// It streams from a primary.
    Standby {
        /// Whether it would get the epoch if it were promoted.
        is_enrolled: bool,
    },
    /// It has been deposed, has moved, or is another folder than the one that is enrolled.
    NotEnrolled,
    /// Its log has gone back in time.
    LacksFloor,
    /// The map does not reach this process at its address.
    Unreached,
    /// It has given up its indexes, and asks for nothing.
    Detached,
}

impl Standing {
    /// The epoch that it holds, if any.
    pub fn epoch(self) -> Option<Epoch> {
        if let Standing::Holds(epoch) = self { Some(epoch) } else { None }
    }

    /// Why the server at `address` has no epoch, and what an operator can do about it.
    pub fn advice(self, address: &str) -> Option<String> {
        let server = format!("the database at {address}");
        Some(match self {
            Standing::Holds(_) => return None,
            Standing::Idle => format!("{server} does not lead just now"),
            Standing::Claiming => format!(
                "{server} waits for the search cluster's map to grant it the epoch; run `snapdex \
                 status` to see which nodes are down"
            ),
            Standing::Standby { .. } => format!("{server} is a standby; promote it first"),
            Standing::NotEnrolled | Standing::Detached => format!(
                "{server} is not enrolled in the search cluster: it has been deposed, has moved, or \
                 is a copy. If the cluster should follow it, run `snapdex adopt {address}`"
            ),
            Standing::LacksFloor => format!(
                "{server} lacks commits that the search cluster has recorded, as after a restore. \
                 Put back its latest files, or GIVE UP THOSE COMMITS with `snapdex adopt {address} \
                 --accept-loss`"
            ),
            Standing::Unreached => format!(
                "the search cluster does not reach this database at {address}, which it takes for \
                 its own address. It may be a copy. Otherwise check that address and the firewall"
            ),
        })
    }
}

/// One run of one process of a server.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Process {
    /// Its name, and the address that it takes for its own.
    pub member: Member,
    /// Tells it from a copy that has the same.
    pub boot: BootId,
}

/// Asks on which terms a process can have the next epoch. The reply has the map that says so.
#[derive(Clone, Serialize, Deserialize)]
pub struct AskTerms {
    /// Who asks.
    pub process: Process,
    /// Its folder.
    pub folder: FolderId,
    /// Which holder it may succeed, unless it is adopted.
    pub succession: Succession,
}

/// Which holder an enrolled server may succeed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Succession {
    /// Whichever the map has. That is for servers which share one log.
    #[default]
    Any,
    /// Only itself, or the one with this folder, which held this epoch. A standby that was promoted
    /// before some other took over has been passed over, and lacks all that the other has committed.
    After(FolderId, Epoch),
    /// None, since it has heard that it was replaced. A map that says otherwise has gone back.
    Replaced,
}

impl AskTerms {
    /// Whether it is this server's turn to succeed the holder of `record`.
    pub fn is_in_turn(&self, record: &DatabaseRecord) -> bool {
        match self.succession {
            Succession::Any => true,
            Succession::After(folder, _) => {
                record.holder.iter().any(|it| [folder, self.folder].contains(&it.folder))
            }
            Succession::Replaced => false,
        }
    }
}

/// Asks for the next epoch. It is granted if the terms still hold, and then the reply's epoch has
/// this `nonce`.
#[derive(Clone, Serialize, Deserialize)]
pub struct ClaimEpoch {
    /// Who claims it.
    pub claimant: AskTerms,
    /// The terms, which it meets.
    pub terms: Terms,
    /// Its server's processes. Only a vacant record needs them.
    pub members: Vec<Member>,
    /// A nonce that it has just logged.
    pub floor: Floor,
    /// Whether its log lacks the floor of the holder that it succeeds.
    pub has_lost_commits: bool,
    /// The epoch's number must be higher than this.
    pub above: u64,
    /// The epoch's nonce.
    pub nonce: u64,
}

/// Raises floors, and always commits an entry of the map's log. The reply is the epoch as of that.
#[derive(Clone, Serialize, Deserialize)]
pub struct RaiseFloors {
    /// The caller's epoch.
    pub epoch: Epoch,
    /// For each server, a member of it, its folder and its new floor.
    pub floors: Vec<(Member, FolderId, Floor)>,
}

/// Changes which servers are enrolled, or where.
#[derive(Serialize, Deserialize)]
pub enum ChangeEnrolment {
    /// The holder of this epoch enrols a standby, in place of any at the same address.
    AddStandby(Epoch, Process, FolderId),
    /// It has long heard nothing from one.
    MarkAbsent(Epoch, Member),
    /// An operator drops the standby at this address.
    Forget(String),
    /// A store of the holder is at a new address, and was configured with these other stores.
    Move(Process, Vec<Member>),
}

/// Has the map grant the next epoch to the server at an address, and waits until it has.
#[derive(Serialize, Deserialize)]
pub struct Adopt {
    /// Where any of its processes is.
    pub address: String,
    /// Whether its log may lack commits that the map has recorded.
    pub accepts_loss: bool,
    /// The process, if it asks for itself. It must then be the one at the holder's address.
    pub asked_by: Option<Process>,
}

/// Tells a node that a server which is not enrolled runs at this address, so that the status can say so.
#[derive(Serialize, Deserialize)]
pub struct ReportStranded(pub String);

/// Asks a node for the record in its copy of the map, unless that is vacant.
#[derive(Serialize, Deserialize)]
pub struct GetRecord;

/// The holder tells a voter where it is, in case that voter's disk is from before it was enrolled.
#[derive(Serialize, Deserialize)]
pub struct HolderAnnouncement(pub Vec<Seat>);

impl Message for HolderAnnouncement {
    const METHOD: u16 = 110;
}

/// Has a voter pass a step of a claim to the map's leader, which the claimant may not reach.
#[derive(Serialize, Deserialize)]
pub struct Forward<R>(pub R);

/// Has a node question whatever answers at a seat, which the caller may not reach.
#[derive(Serialize, Deserialize)]
pub struct CallServer(pub Seat);

/// Asks whichever server is at an address who it is, and what it knows of the map.
#[derive(Serialize, Deserialize)]
pub struct Testify;

/// What a server's process says.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Testimony {
    /// Who it is.
    pub process: Process,
    /// The id of its cluster, if it has one.
    pub cluster: Option<ClusterId>,
    /// Where it stands.
    pub standing: Standing,
    /// The other processes of its server, where it looks for them.
    pub peers: Vec<Member>,
    /// Its copy of the map.
    pub map: MapId,
    /// The record in that copy.
    pub record: DatabaseRecord,
}

/// A standby asks the holder to enrol it, and to raise its floor.
#[derive(Clone, Serialize, Deserialize)]
pub struct ApplyForEnrolment {
    /// The standby.
    pub process: Process,
    /// Its folder.
    pub folder: FolderId,
    /// How far its log goes.
    pub floor: Floor,
}

/// Tells a process that is being adopted to take the cluster's id.
#[derive(Serialize, Deserialize)]
pub struct JoinCluster(pub BootId, pub ClusterId);

/// How a node's refusal begins if it cannot reach a server, and so has not sent it a [`Detach`].
pub const SERVER_UNREACHED: &str = "no database answers at";

/// An operator's decision that this process gives up its indexes, and takes writes without them.
#[derive(Serialize, Deserialize)]
pub struct Detach(pub BootId);

/// The same, with the operator's word that every other primary is fenced.
#[derive(Serialize, Deserialize)]
pub struct DetachOnlyPrimary(pub BootId);

/// Asks another store of the same server for the grant that it has in memory.
#[derive(Serialize, Deserialize)]
pub struct ShareGrant;

/// Questions whichever server is at `address` now, over a new connection.
pub async fn testimony_at(cluster: &Cluster, address: &str) -> io::Result<Testimony> {
    Network::call_as_client(cluster, address, None, &Testify).await
}
