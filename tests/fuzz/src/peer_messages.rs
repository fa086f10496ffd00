//! What members send each other. The input's first byte says which kind of message follows.

use serde::Serialize;
use snapdex_index::Replica;
use snapdex_mvcc::{
    Change, ChangeBatch, FeedBatch, Generation, Incarnation, Serial, ShardId, Stamp, Writer,
};
use snapdex_protocol::map::{ClusterMap, IndexRouting, ReplicaGroup};
use snapdex_query::{Body, Request, check_definition};
use snapdex_search::{LeafSearch, RootSearch, RoundOutcome, RoundRequest, RoundResponse};
use snapdex_segment::Tail;

use crate::Target;
use crate::client_input::BODIES;
use crate::sample_index::{
    DEFINITION, MAPPING, VIEWS, deadline, print, row, temporary_path, with_cache,
};

const MAP: u8 = 0;
const CHANGES: u8 = 1;
/// These two are followed by the number of a search, and by that of the round to replace them in.
const ROUND_REQUEST: u8 = 2;
const ROUND_RESPONSE: u8 = 3;

pub const TARGET: Target = Target { name: "peer-message", seeds, run };

fn run(input: &[u8]) -> Option<()> {
    match *input {
        [MAP, ref message @ ..] => take_map(&postcard::from_bytes(message).ok()?),
        [CHANGES, ref message @ ..] => apply(postcard::from_bytes(message).ok()?),
        [ROUND_REQUEST, body, round, ref message @ ..] => {
            let forged: RoundRequest = postcard::from_bytes(message).ok()?;
            search(body, |at, it| if at == round { forged.clone() } else { it }, |_, it| it)
        }
        [ROUND_RESPONSE, body, round, ref message @ ..] => {
            let forged: RoundResponse = postcard::from_bytes(message).ok()?;
            search(body, |_, it| it, |at, it| if at == round { forged.clone() } else { it })
        }
        _ => None,
    }
}

fn seeds() -> Vec<Vec<u8>> {
    fn add<T: Serialize>(seeds: &mut Vec<Vec<u8>>, head: &[u8], message: T) -> T {
        seeds
            .push(postcard::to_extend(&message, head.to_vec()).expect("plain data always encodes"));
        message
    }
    let [mut seeds, mut responses] = [Vec::new(), Vec::new()];
    for body in 0..BODIES.lines().count() as u8 {
        search(
            body,
            |round, it| add(&mut seeds, &[ROUND_REQUEST, body, round], it),
            |round, it| add(&mut responses, &[ROUND_RESPONSE, body, round], it),
        );
    }
    let generation = Generation(1);
    let (start, shards, initial_boots) = Default::default();
    let routing =
        IndexRouting { generation, definition: DEFINITION.clone(), start, shards, initial_boots };
    add(
        &mut seeds,
        &[MAP],
        ClusterMap { routings: [(generation, routing.into())].into(), ..ClusterMap::default() },
    );

    let incarnation = Incarnation(1);
    let stamp = Stamp { writer: Writer { incarnation, id: 1 }, command: Default::default() };
    let changes = vec![
        Change::Backfill(row(1)),
        Change::SideRecord(stamp, row(1).key),
        Change::Version(stamp, row(2)),
        Change::Abort(stamp.writer),
    ];
    let batch = ChangeBatch { incarnation, first: Serial(1), changes };
    add(&mut seeds, &[CHANGES], (batch, FeedBatch::empty_at(start)));
    [seeds, responses].concat()
}

fn take_map(map: &ClusterMap) -> Option<()> {
    map.descends_from(map.id());
    map.member_nodes(ReplicaGroup::Map);
    for routing in map.routings.values() {
        check_definition(&routing.definition).ok()?;
        Tail::new(routing.definition.mapping.clone().into());
    }
    Some(())
}

fn apply((changes, feed): (ChangeBatch, FeedBatch)) -> Option<()> {
    let (_dir, path) = temporary_path();
    let shard = ShardId { generation: Generation(1), number: 0 };
    let mut replica =
        Replica::open(&path, shard, MAPPING.clone(), Default::default()).expect("cannot open");
    replica.apply(1, Some(changes));
    replica.feed(&feed).ok()?;
    replica.failure().is_none().then_some(())
}

/// Runs one of [`BODIES`], and passes each round's messages through `ask` and `answer`.
fn search(
    body: u8,
    mut ask: impl FnMut(u8, RoundRequest) -> RoundRequest,
    mut answer: impl FnMut(u8, RoundResponse) -> RoundResponse,
) -> Option<()> {
    let body = Body::parse(BODIES.lines().nth(body.into())?).ok()?;
    let request = Request::parse(&body, &MAPPING, 0).ok()?;
    let (mut root, mut round) = RootSearch::new(&request, &MAPPING, VIEWS.len());
    for number in 0..u8::MAX {
        let asked = ask(number, round);
        let reply = |&leaf: &usize| {
            with_cache(|cache| {
                LeafSearch::new(&request, &MAPPING, &VIEWS[leaf..=leaf], cache, deadline())
                    .reply(&asked)
                    .ok()
            })
        };
        let mut responses: Vec<_> =
            root.pending_leaves().iter().map(reply).collect::<Option<_>>()?;
        let last = responses.pop()?;
        responses.push(answer(number, last));
        match root.absorb(responses, deadline()).ok()? {
            RoundOutcome::NextRound(next) => round = next,
            RoundOutcome::Done(result) => return print(&result, &request).ok().map(drop),
        }
    }
    panic!("the rounds do not end");
}

#[test]
fn another_searchs_messages_cause_no_panic() {
    let mut refusals = 0;
    for mut seed in seeds().into_iter().filter(|seed| seed[0] >= ROUND_REQUEST) {
        for body in 0..BODIES.lines().count() as u8 {
            seed[1] = body;
            refusals += usize::from(run(&seed).is_none());
        }
    }
    assert!(refusals > 0);
}
