//! Which database a node uses, if it has joined through seeds.
//!
//! Such a node is not told where the stores are, so it goes by the members that are. It asks its seeds
//! every second which cluster they belong to. A seed that has joined too may only be slow to follow a
//! move, so it has no vote for staying, and its own seeds are asked in its place.
//!
//! | the votes | the node |
//! |---|---|
//! | more stay than have left | uses its database |
//! | none stays, and most of the seeds, silent ones included, have left for one database | follows them |
//! | some have left, but neither of these holds | uses no database, and says why |
//! | all the seeds are silent | goes on as before |
//!
//! A seed is a member, wherever that goes (`seed_members.rs`). While it is down, its address may pass
//! to a member of another cluster. That has no vote if its cluster has nothing to do with this node, or
//! if it has the name of a node that was removed. Nor has a seed that is still with the database that
//! this node has left, unless that one runs and this node's own does not.
//!
//! The seeds alone cannot take a node from a database that runs. While any founding node is still with
//! that database, even one that is no seed, the node uses neither.
//!
//! One member that has left may be a copy's namesake at a recycled address. Until a second one has, the
//! node follows it only if no founding node stays, and if it hears enough of the nodes to know that:
//! all of them while its database runs, and otherwise a majority.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use snapdex_protocol::discovery::{ClusterDescription, NodeDiscovery};
use snapdex_protocol::map::ClusterMap;
use snapdex_protocol::{Cluster, ClusterId, Member, MemberId, Network};
use tokio::time::timeout;

use super::joining::ask_for_description;
use super::seed_members::{Answer, SeedMembers, Witnesses};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// What the seeds have said.
#[derive(Default)]
struct Votes {
    /// How many are in this node's cluster.
    staying: usize,
    /// Where those say that its stores are.
    own_stores: Vec<Member>,
    /// How many gave no answer that counts.
    silent: usize,
    departures: Vec<Departure>,
    /// They are asked only if the seeds alone would be followed.
    witnesses: Witnesses,
}

/// A seed that belongs to another database.
struct Departure {
    address: String,
    id: ClusterId,
    stores: Vec<Member>,
    /// Whether this node knows that seed as a member, and the other cluster knows this node.
    may_be_followed: bool,
}

#[derive(Debug, PartialEq)]
enum Verdict {
    Stay,
    Follow,
    Refuse,
    Unchanged,
}

impl Votes {
    fn verdict(&self) -> Verdict {
        let left = self.departures.len();
        if self.staying > left || left + self.silent == 0 {
            return Verdict::Stay;
        }
        let Some(first) = self.departures.first() else { return Verdict::Unchanged };
        let is_unanimous = self.staying == 0 && self.departures.iter().all(|it| it.id == first.id);
        let leaders = self.departures.iter().filter(|it| it.may_be_followed).count();
        if is_unanimous && 2 * leaders > left + self.silent && self.witnesses_allow(leaders) {
            Verdict::Follow
        } else {
            Verdict::Refuse
        }
    }

    /// Whether the rest of the cluster lets the node follow this many seeds.
    fn witnesses_allow(&self, leaders: usize) -> bool {
        let Witnesses { is_database_running, staying, left, joined, silent } = self.witnesses;
        let is_confirmed = leaders.max(left) > 1;
        if is_database_running {
            staying == 0 && (is_confirmed || silent == 0)
        } else {
            // With this node, those that answer are then a majority.
            is_confirmed || (staying == 0 && silent <= left + joined)
        }
    }

    fn objection(&self) -> String {
        let addresses: Vec<_> = self.departures.iter().map(|it| it.address.as_str()).collect();
        format!(
            "this node uses no database, because its seeds at {} belong to another one. Of the other \
             members that it asks, {} are still with its own and {} do not say. It goes on once they \
             agree. If they will not, restart it with the addresses of the live stores in --join",
            addresses.join(", "),
            self.staying + self.witnesses.staying,
            self.silent.max(self.witnesses.silent)
        )
    }
}

/// Keeps a node that has joined with the database of its seeds. It returns only if it has none.
pub async fn follow_seeds(dir: &Path, discovery: &NodeDiscovery, me: &Member) {
    let cluster = discovery.network.cluster();
    let identity = &cluster.identity;
    let mut last_id = identity.id();
    let mut former_id = None;
    // The id that this node had when it last turned to the stores of another database.
    let mut turned_from = None;
    let mut seeds = SeedMembers::open(dir, discovery);
    while !identity.seeds().is_empty() {
        let id = identity.id();
        if id != last_id {
            former_id = std::mem::replace(&mut last_id, id);
        }
        match id {
            Some(id) => {
                let map = discovery.map.get();
                let votes = ask_seeds(&mut seeds, cluster, &map, me, id, former_id).await;
                act_on(&votes, id, &mut turned_from, &discovery.network);
            }
            None => learn_stores(&discovery.network).await,
        }
        let _ = timeout(CHECK_INTERVAL, identity.clone().changed_from(id)).await;
    }
}

/// A node that has no id yet keeps asking where the stores are, since those that have moved cannot
/// call it.
async fn learn_stores(network: &Network) {
    let cluster = network.cluster();
    let seeds = cluster.identity.seeds().iter().cloned().collect();
    let Ok(described) = ask_for_description(cluster, &seeds).await else { return };
    let is_known = |store: &&Member| cluster.stores.iter().any(|known| known.name == store.name);
    described.stores.iter().filter(is_known).for_each(|store| network.learn(store));
}

fn act_on(votes: &Votes, id: ClusterId, turned_from: &mut Option<ClusterId>, network: &Network) {
    let identity = &network.cluster().identity;
    let earlier = identity.seed_objection();
    let verdict = votes.verdict();
    let objection = match verdict {
        Verdict::Stay => None,
        Verdict::Follow | Verdict::Refuse => Some(votes.objection()),
        Verdict::Unchanged => earlier.clone(),
    };
    match &objection {
        _ if objection == earlier => {}
        Some(objection) => tracing::warn!("{objection}"),
        None => tracing::info!("the seeds are with this node's database again"),
    }
    identity.note_seed_check(id, objection);
    if verdict == Verdict::Follow {
        // The node takes the other id once it has seen it at these addresses (`identity/choice.rs`).
        let leaders = votes.departures.iter().filter(|it| it.may_be_followed);
        let described: Vec<_> = leaders.flat_map(|it| &it.stores).cloned().collect();
        redirect_stores(network, &described);
        *turned_from = Some(id);
    } else if verdict == Verdict::Stay && turned_from.take() == Some(id) {
        // The move was undone before the node had reached the other database.
        redirect_stores(network, &votes.own_stores);
    }
}

/// Looks for the stores only where they are `described`.
fn redirect_stores(network: &Network, described: &[Member]) {
    for store in &network.cluster().stores {
        let places = described.iter().filter(|it| it.name == store.name);
        network.redirect(store.id(), places.map(|it| it.address.clone()).collect());
    }
}

/// Collects the votes for a node that has the id `own`, and had `former` before that.
async fn ask_seeds(
    seeds: &mut SeedMembers<'_>,
    cluster: &Cluster,
    map: &ClusterMap,
    me: &Member,
    own: ClusterId,
    former: Option<ClusterId>,
) -> Votes {
    let is_member = |member: MemberId| {
        map.is_placeholder()
            || map.roster.contains_key(&member)
            || cluster.stores.iter().any(|store| store.id() == member)
    };
    let mut votes = Votes::default();
    let mut asked = BTreeSet::from([me.address.clone()]);
    // One member may answer at several addresses.
    let mut heard = BTreeSet::from([(me.id(), Some(own))]);
    let mut addresses = cluster.identity.seeds().to_vec();
    let mut unknown = 0;
    let mut silent = BTreeSet::new();
    while !addresses.is_empty() {
        addresses.retain(|address| asked.insert(address.clone()));
        for answer in seeds.ask(std::mem::take(&mut addresses), own).await {
            let (address, reply) = match answer {
                Answer::Given { address, reply, .. } => (address, *reply),
                Answer::Silent(member) => {
                    silent.insert(member);
                    continue;
                }
                Answer::Unknown => {
                    unknown += 1;
                    continue;
                }
                Answer::Removed => continue,
            };
            let Some(member) = reply.member else {
                votes.silent += 1;
                continue;
            };
            let was_removed = !is_member(member) && map.moved.contains(&member);
            if !heard.insert((member, reply.id)) || (was_removed && reply.id != Some(own)) {
                continue;
            }
            let may_lag = reply.id.is_some_and(|id| own.continues(id) || Some(id) == former);
            match reply.id {
                _ if may_lag && !reply.seeds.is_empty() => addresses.extend(reply.seeds),
                Some(id) if id == own => {
                    votes.staying += 1;
                    votes.own_stores.extend(reply.stores);
                }
                Some(id) if may_lag && !seeds.has_gone_back(own, id, &reply.stores).await => {}
                Some(id) if is_related(cluster, me, &reply) => {
                    let may_be_followed = is_member(member) && knows(cluster, me, &reply);
                    let stores = reply.stores;
                    votes.departures.push(Departure { address, id, stores, may_be_followed });
                }
                _ => votes.silent += 1,
            }
        }
    }
    let heard: Vec<_> = heard.into_iter().map(|(member, _)| member).collect();
    votes.silent += count_silent(&silent, &heard, &cluster.stores);
    // These were probably retired before this node joined. But if it knows no seed, it cannot tell.
    if !seeds.has_member() {
        votes.silent += unknown;
    }
    if votes.verdict() == Verdict::Follow {
        votes.witnesses = seeds.ask_witnesses(me, own, votes.departures[0].id).await;
    }
    votes
}

/// How many of the `silent` seeds count as such, given the names that were `heard` at other addresses.
/// A store may be a seed at its old and its new address. A node's namesake may be a copy's.
fn count_silent(silent: &BTreeSet<MemberId>, heard: &[MemberId], stores: &[Member]) -> usize {
    let is_store = |seed: MemberId| stores.iter().any(|store| store.id() == seed);
    silent.iter().filter(|&&seed| !(is_store(seed) && heard.contains(&seed))).count()
}

/// Whether the `other` cluster may be this node's own before or after a move, or a copy of it.
pub(super) fn is_related(cluster: &Cluster, me: &Member, other: &ClusterDescription) -> bool {
    let ids = cluster.identity.id().zip(other.id);
    ids.is_some_and(|(own, other)| own.continues(other) || other.continues(own))
        || knows(cluster, me, other)
}

/// Whether the `other` cluster lists this node, or its database has called it by name.
fn knows(cluster: &Cluster, me: &Member, other: &ClusterDescription) -> bool {
    other.nodes.contains(me) || cluster.identity.claimant().is_some_and(|id| other.id == Some(id))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each seed is a letter: `=` if it stays, `?` if it is silent, and otherwise the id that it has left
    /// for, in lower case if it may not be followed.
    fn votes(seeds: &str) -> Votes {
        let departure = |letter: u8| Departure {
            address: String::new(),
            id: postcard::from_bytes(&[letter.to_ascii_uppercase(); 16]).unwrap(),
            stores: Vec::new(),
            may_be_followed: letter.is_ascii_uppercase(),
        };
        let departures = seeds.bytes().filter(u8::is_ascii_alphabetic).map(departure).collect();
        let staying = seeds.matches('=').count();
        let silent = seeds.matches('?').count();
        Votes { staying, silent, departures, ..Votes::default() }
    }

    #[test]
    fn a_node_follows_most_of_its_seeds_only_if_none_contradicts_them() {
        for (expected, cases) in [
            (Verdict::Stay, &["", "=", "=??", "==Y"][..]),
            (Verdict::Follow, &["Y", "YY?", "YYy"]),
            (Verdict::Refuse, &["Y?", "Y??", "=Y?", "=YY", "YYZ", "y", "Yy?"]),
            (Verdict::Unchanged, &["???"]),
        ] {
            cases.iter().for_each(|seeds| assert_eq!(votes(seeds).verdict(), expected, "{seeds}"));
        }
    }

    /// Each other node is a letter, as a seed is, or `j` if it has joined too.
    #[test]
    fn a_node_follows_a_lone_seed_only_if_enough_nodes_answer_and_no_founding_node_stays() {
        use Verdict::{Follow, Refuse};
        for (seeds, nodes, while_database_runs, while_it_is_down) in [
            ("Y", "Y", Follow, Follow),
            ("Y", "Yjj", Follow, Follow),
            ("Y", "YY?", Follow, Follow),
            ("Y", "YY????", Follow, Follow),
            ("YY", "Y???", Follow, Follow),
            ("Y", "YY=", Refuse, Follow),
            ("Y", "Y?", Refuse, Follow),
            ("Y", "Yj??", Refuse, Follow),
            ("Y", "Y??", Refuse, Refuse),
            ("Y", "Y=", Refuse, Refuse),
            ("Y", "Y=?", Refuse, Refuse),
            ("Y", "===", Refuse, Refuse),
        ] {
            let [staying, left, joined, silent] =
                ['=', 'Y', 'j', '?'].map(|letter| nodes.matches(letter).count());
            let verdicts = [true, false].map(|is_database_running| {
                let witnesses = Witnesses { is_database_running, staying, left, joined, silent };
                Votes { witnesses, ..votes(seeds) }.verdict()
            });
            assert_eq!(verdicts, [while_database_runs, while_it_is_down], "{seeds} {nodes}");
        }
    }

    #[test]
    fn a_namesake_at_another_address_answers_for_a_silent_store_but_not_for_a_silent_node() {
        let stores = [Member { name: "store-1".into(), address: String::new() }];
        let count = |silent, heard| {
            count_silent(&[MemberId::of(silent)].into(), &[MemberId::of(heard)], &stores)
        };
        assert_eq!(count("store-1", "store-1"), 0);
        assert_eq!(count("store-1", "node-1"), 1);
        assert_eq!(count("node-1", "node-1"), 1);
    }
}
