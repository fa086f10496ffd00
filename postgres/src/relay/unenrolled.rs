//! Naming the standbys that stream from this server and are not enrolled. A promotion of one of those
//! would not depose this server, so searches could go on without the new primary's commits.

use std::net::SocketAddr;

use snapdex_protocol::Member;

use crate::pg::replication::{self, StreamingStandby};

/// Call it in a transaction. A standby's connection does not say what its `snapdex.store` is, so the
/// two are matched by their hosts as far as that goes, and otherwise only counted.
pub fn warning(enrolled: &[Member]) -> Option<String> {
    let excess = replication::standby_senders().len().checked_sub(enrolled.len())?;
    if excess == 0 {
        return None;
    }
    let streaming = replication::streaming_standbys();
    let hosts = enrolled.iter().filter_map(|it| it.address.parse::<SocketAddr>().ok());
    let hosts: Vec<_> = hosts.map(|address| Some(address.ip())).collect();
    let may_be_one = |standby: &&StreamingStandby| {
        let on_its_host = streaming.iter().filter(|other| other.host == standby.host).count();
        on_its_host > hosts.iter().filter(|&&host| host == standby.host).count()
    };
    let describe = |StreamingStandby { pid, host }: &StreamingStandby| {
        let host = host.map_or("this machine".into(), |host| host.to_string());
        format!("{host} (pid {pid} in pg_stat_replication)")
    };
    let suspects: Vec<_> = streaming.iter().filter(may_be_one).map(describe).collect();
    let which = match (excess, suspects.join(", ")) {
        (1, only) if suspects.len() == 1 => format!("the standby at {only} is"),
        (1, some) => format!("one of the standbys at {some} is"),
        (_, all) if suspects.len() == excess => format!("the standbys at {all} are"),
        (_, some) => format!("{excess} of the standbys at {some} are"),
    };
    Some(format!(
        "{which} not enrolled, so searches would not follow a promotion; give each standby the \
         extension, the secret and its own address in snapdex.store, and restart it"
    ))
}
