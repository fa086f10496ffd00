//! Why this server does not hold the cluster's epoch, in a form that fits in shared memory.

use std::path::Path;

use snapdex_protocol::discovery::NodeDiscovery;
use snapdex_protocol::record::Standing;
use snapdex_schema::{Error, ErrorKind};

use crate::{folder, settings};

#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(u8)]
pub enum EpochObstacle {
    /// It cannot listen at its address.
    NoPort = 1,
    Claiming,
    Unreached,
    NotEnrolled,
    LacksFloor,
    Detached,
    /// It has heard that another server has taken over from it.
    Replaced,
}

use EpochObstacle::*;

impl EpochObstacle {
    pub const ALL: [EpochObstacle; 7] =
        [NoPort, Claiming, Unreached, NotEnrolled, LacksFloor, Detached, Replaced];

    pub fn of(standing: Standing) -> Option<EpochObstacle> {
        match standing {
            Standing::Holds(_) => None,
            Standing::Idle | Standing::Claiming | Standing::Standby { .. } => Some(Claiming),
            Standing::Unreached => Some(Unreached),
            Standing::NotEnrolled => Some(NotEnrolled),
            Standing::LacksFloor => Some(LacksFloor),
            Standing::Detached => Some(Detached),
        }
    }

    /// Whether waiting will not help.
    pub fn needs_operator(self) -> bool {
        matches!(self, NotEnrolled | LacksFloor | Detached | Replaced)
    }

    /// It says what to do.
    pub fn error(self) -> Error {
        self.error_at(&settings::address())
    }

    /// The same for any thread, since only the main one may read a setting.
    pub fn error_at(self, address: &str) -> Error {
        let standing = match self {
            NoPort => {
                return ErrorKind::Unavailable.because(
                    "the Snapdex relay cannot listen at its address, so it cannot join the search \
                     cluster; give this server that address, or change snapdex.store or \
                     snapdex.listen and restart",
                );
            }
            Replaced => {
                let holder = NodeDiscovery::known_map(Path::new(folder::DIR)).record.holder;
                let seat = holder.into_iter().flat_map(|it| it.seats).next();
                let other = seat.map(|it| it.member.address).filter(|it| it != address);
                let other = other.map_or("another".into(), |it| format!("the one at {it}"));
                return ErrorKind::Unavailable.because(format!(
                    "the database at {address} is not enrolled in the search cluster: it has been \
                     deposed, and the cluster follows {other}. Use that one, and make this one its \
                     standby. `snapdex adopt {address} --accept-loss` would GIVE UP all that the other \
                     has committed since"
                ));
            }
            Claiming => Standing::Claiming,
            Unreached => Standing::Unreached,
            NotEnrolled => Standing::NotEnrolled,
            LacksFloor => Standing::LacksFloor,
            Detached => Standing::Detached,
        };
        let mut advice = standing.advice(address).expect("each of these has a remedy");
        if self == LacksFloor {
            advice += ", or with a superuser's snapdex.rebuild_index";
        }
        ErrorKind::Unavailable.because(match self {
            Detached => advice,
            _ => format!(
                "{advice}. To write this server's tables without the cluster, with their indexes \
                 stale, run `snapdex detach {address}`, or call snapdex.start_over(), which needs \
                 no node"
            ),
        })
    }
}
