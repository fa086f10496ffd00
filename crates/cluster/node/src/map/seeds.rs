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
//!
//! An old database or a copy may run for long where the seeds once were, and shows whenever the node's
//! own is down. So a seed that has gone back confirms nothing. If no other member has left, all the
//! nodes must answer. A failback is not going back, since the standby has the successor of the node's id.
//!
//! Silence does not end a refusal either. If the seeds that stay might be outvoted by those that do not
//! answer, the node goes back to its database only once the other nodes show that it is still in use.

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
    /// How many more addresses are silent, at which no member has been seen or a standby may be.
    unknown: usize,
    departures: Vec<Departure>,
    /// Whether the node has been refusing to use its database.
    was_refusing: bool,
    /// They are asked only if the seeds alone would be followed, or cannot end a refusal.
    witnesses: Witnesses,
}

/// A seed that belongs to another database.
struct Departure {
    address: String,
    id: ClusterId,
    stores: Vec<Member>,
    /// Whether this node knows that seed as a member, and the other cluster knows this node.
    may_be_followed: bool,
    /// Whether it is with a database that this node has left, or at an address that its store has left.
    has_gone_back: bool,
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
            let may_stay = !self.is_refusal_in_doubt() || self.witnesses_stay();
            return if may_stay { Verdict::Stay } else { Verdict::Unchanged };
        }
        let Some(first) = self.departures.first() else { return Verdict::Unchanged };
        let is_unanimous = self.staying == 0 && self.departures.iter().all(|it| it.id == first.id);
        let leaders = self.departures.iter().filter(|it| it.may_be_followed).count();
        if is_unanimous && 2 * leaders > left + self.silent && self.witnesses_allow() {
            Verdict::Follow
        } else {
            Verdict::Refuse
        }
    }

    /// Whether the rest of the cluster lets the node follow its seeds.
    fn witnesses_allow(&self) -> bool {
        let Witnesses { is_database_running, staying, left, joined, silent } = self.witnesses;
        let leaders = self.departures.iter().filter(|it| it.may_be_followed && !it.has_gone_back);
        let confirmations = leaders.count().max(left);
        let is_confirmed = confirmations > 1;
        if is_database_running || confirmations == 0 {
            staying == 0 && (is_confirmed || silent == 0)
        } else {
            // With this node, those that answer are then a majority.
            is_confirmed || (staying == 0 && silent <= left + joined)
        }
    }

    /// Whether the seeds that made the node refuse may only have fallen silent.
    fn is_refusal_in_doubt(&self) -> bool {
        let unheard = self.silent + self.unknown;
        self.was_refusing && unheard > 0 && self.staying <= self.departures.len() + unheard
    }

    /// Whether more founding nodes stay than have left, and most nodes, with this one, have not left.
    fn witnesses_stay(&self) -> bool {
        let Witnesses { staying, left, joined, silent, .. } = self.witnesses;
        staying > left && staying + joined >= left + silent
    }

    fn objection(&self) -> String {
        let addresses: Vec<_> = self.departures.iter().map(|it| it.address.as_str()).collect();
        format!(
            "this node uses no database, because its seeds at {} belong to another one. Of the other \
             members that it asks, {} are still with its own and {} do not say. It goes on once they \
             agree. If they will not, restart it with the addresses of the live stores in --join, \
             and without its file cluster-id if it has one of them already",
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
            seeds.note_departure_from(former_id);
        }
        match id {
            Some(id) => {
                let map = discovery.map.get();
                let votes = ask_seeds(&mut seeds, cluster, &map, me, id, former_id).await;
                let replacement = seeds.find_replacement().await;
                act_on(&votes, id, replacement, &mut turned_from, &discovery.network);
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

fn act_on(
    votes: &Votes,
    id: ClusterId,
    replacement: Option<ClusterId>,
    turned_from: &mut Option<ClusterId>,
    network: &Network,
) {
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
    let destination = (verdict == Verdict::Follow).then(|| votes.departures[0].id).or(replacement);
    identity.note_seed_check(id, objection, destination);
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
    let was_refusing = cluster.identity.seed_objection().is_some();
    let mut votes = Votes { was_refusing, ..Votes::default() };
    let mut asked = BTreeSet::from([me.address.clone()]);
    // One member may answer at several addresses.
    let mut heard = BTreeSet::from([(me.id(), Some(own))]);
    let mut addresses = cluster.identity.seeds().to_vec();
    let mut silent = BTreeSet::new();
    while !addresses.is_empty() {
        addresses.retain(|address| asked.insert(address.clone()));
        let batch = std::mem::take(&mut addresses);
        for answer in seeds.ask(&batch, own).await {
            let (address, reply) = match answer {
                Answer::Given { address, reply, .. } => (address, *reply),
                Answer::Silent(member) => {
                    silent.insert(member);
                    continue;
                }
                Answer::Unknown => {
                    votes.unknown += 1;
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
                    let is_failback = id.continues(own) && seeds.is_standby(&address, &batch);
                    votes.departures.push(Departure {
                        may_be_followed: is_member(member) && knows(cluster, me, &reply),
                        has_gone_back: may_lag
                            || seeds.has_left(id)
                            || (!is_failback && seeds.has_store_left(member, &address)),
                        address,
                        id,
                        stores: reply.stores,
                    });
                }
                _ => votes.silent += 1,
            }
        }
    }
    let heard: Vec<_> = heard.into_iter().map(|(member, _)| member).collect();
    votes.silent += count_silent(&silent, &heard, &cluster.stores);
    // These were probably retired before this node joined. But if it knows no seed, it cannot tell.
    if !seeds.has_member() {
        votes.silent += std::mem::take(&mut votes.unknown);
    }
    let other = match votes.verdict() {
        Verdict::Follow => Some(votes.departures[0].id),
        Verdict::Unchanged if votes.is_refusal_in_doubt() => None,
        _ => return votes,
    };
    votes.witnesses = seeds.ask_witnesses(me, own, other).await;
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

    /// Each seed is a letter: `=` if it stays, `?` if it is silent, `-` if it is unknown too, and otherwise
    /// the id that it has left for, in lower case if it may not be followed. `B` has gone back.
    fn votes(seeds: &str) -> Votes {
        let departure = |letter: u8| Departure {
            address: String::new(),
            id: postcard::from_bytes(&[letter.to_ascii_uppercase(); 16]).unwrap(),
            stores: Vec::new(),
            may_be_followed: letter.is_ascii_uppercase(),
            has_gone_back: letter == b'B',
        };
        let departures = seeds.bytes().filter(u8::is_ascii_alphabetic).map(departure).collect();
        let staying = seeds.matches('=').count();
        let silent = seeds.matches('?').count();
        let unknown = seeds.matches('-').count();
        Votes { staying, silent, unknown, departures, ..Votes::default() }
    }

    /// Each other node is a letter, as a seed is, or `j` if it has joined too.
    fn witnesses(nodes: &str, is_database_running: bool) -> Witnesses {
        let [staying, left, joined, silent] =
            ['=', 'Y', 'j', '?'].map(|letter| nodes.matches(letter).count());
        Witnesses { is_database_running, staying, left, joined, silent }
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
            let verdicts = [true, false].map(|is_database_running| {
                let witnesses = witnesses(nodes, is_database_running);
                Votes { witnesses, ..votes(seeds) }.verdict()
            });
            assert_eq!(verdicts, [while_database_runs, while_it_is_down], "{seeds} {nodes}");
        }
    }

    #[test]
    fn seeds_that_have_gone_back_are_followed_only_if_the_nodes_bear_them_out() {
        use Verdict::{Follow, Refuse};
        for (seeds, nodes, expected) in [
            ("B", "Yj", Follow),
            ("B", "Yj?", Follow),
            ("B", "jj", Follow),
            ("BBB", "YY?", Follow),
            ("BBB", "YY=", Follow),
            ("Y", "j?", Follow),
            ("B", "j?", Refuse),
            ("B", "=j", Refuse),
            ("BBB", "===", Refuse),
            ("BBB", "Y==", Refuse),
            ("BBB", "???", Refuse),
        ] {
            let votes = Votes { witnesses: witnesses(nodes, false), ..votes(seeds) };
            assert_eq!(votes.verdict(), expected, "{seeds} {nodes}");
        }
    }

    #[test]
    fn a_refusal_does_not_end_because_a_seed_falls_silent() {
        use Verdict::{Stay, Unchanged};
        for (seeds, nodes, expected) in [
            ("", "???", Stay),
            ("=", "???", Stay),
            ("==?", "???", Stay),
            ("=?", "==?", Stay),
            ("=?", "=?", Stay),
            ("=-", "=j?", Stay),
            ("=?", "YY?", Unchanged),
            ("=-", "YYY", Unchanged),
            ("=?", "Y=jj", Unchanged),
            ("=?", "j?", Unchanged),
            ("=??", "=??", Unchanged),
            ("??", "===", Unchanged),
        ] {
            let witnesses = witnesses(nodes, true);
            let votes = Votes { was_refusing: true, witnesses, ..votes(seeds) };
            assert_eq!(votes.verdict(), expected, "{seeds} {nodes}");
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
