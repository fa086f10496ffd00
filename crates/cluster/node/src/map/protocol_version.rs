//! Raising the cluster's version of the protocol, at the end of a rolling upgrade.
//!
//! Two members agree on a version for each connection. But a log entry is also read by members that
//! were down when it was written, so what is new in one must wait for the map's version. That rises only
//! when every node and every witness has answered with a later one.

use std::time::Duration;

use futures::future::join_all;
use snapdex_protocol::map::ClusterMap;
use snapdex_protocol::{Member, MemberId, Network, PROTOCOL_VERSIONS};
use tokio::time::sleep;

use super::MapGroupMember;

const CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// Raises the version whenever this member leads and can. It never returns.
pub async fn keep_raising(member: &MapGroupMember, me: MemberId) {
    let cluster = member.network.cluster();
    loop {
        sleep(CHECK_INTERVAL).await;
        let polled = member.copy.get();
        let is_leading = member.group.status().borrow().leader == Some(me);
        if !is_leading || polled.protocol_version() >= *PROTOCOL_VERSIONS.end() {
            continue;
        }
        let ask = |peer: Member| async move { Network::version_with(cluster, &peer).await };
        let Some(version) = spoken_by_all(&polled, ask).await else { continue };
        let raised = member.edit(|map| {
            let may_raise = version > map.protocol_version() && members(map) == members(&polled);
            if may_raise {
                map.raised_protocol_version = version;
            }
            may_raise
        });
        if let Ok((true, _)) = raised.await {
            tracing::info!("the cluster now needs version {version} of the protocol");
        }
    }
}

/// The newest version that every member speaks, unless some member is silent or is not known yet.
async fn spoken_by_all<F: Future<Output = Option<u16>>>(
    map: &ClusterMap,
    ask: impl Fn(Member) -> F,
) -> Option<u16> {
    map.record.holder.as_ref()?;
    join_all(members(map).into_iter().map(ask)).await.into_iter().min()?
}

fn members(map: &ClusterMap) -> Vec<Member> {
    let seats = map.record.witnesses_in(map.record.cluster).flatten();
    map.nodes().into_iter().chain(seats.map(|seat| seat.member.clone())).collect()
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use snapdex_protocol::record::{EnrolledServer, Enrolment, Seat};

    use super::*;

    #[tokio::test]
    async fn a_standby_that_is_old_or_silent_holds_the_version_back() {
        let server = |address: &str| EnrolledServer {
            seats: vec![Seat::unconfigured(Member { name: "db".into(), address: address.into() })],
            folder: Default::default(),
            enrolment: Enrolment::Pending,
        };
        let answers =
            |standby| move |it: Member| ready(if it.address == "b:1" { standby } else { Some(21) });
        let mut map = ClusterMap::default();
        map.record.holder = Some(server("a:1"));
        assert_eq!(spoken_by_all(&map, answers(None)).await, Some(21));
        map.record.standbys.push(server("b:1"));
        for standby in [None, Some(20), Some(21)] {
            assert_eq!(spoken_by_all(&map, answers(standby)).await, standby);
        }
    }
}
