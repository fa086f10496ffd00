# One database at a time: epochs in the map

**The problem.** About 25 mechanisms inferred which database was real, from addresses, seeds, votes and records of moves
([the old rules](histories-before-epochs.md)). Each fix brought another wrong answer or stall. The worst needed no exotic fault: a PostgreSQL standby was promoted and deleted 40 of 100 rows, a
supervisor restarted the old primary, and every node went on counting 100 under green health.

**The decision.** The map records one holder, and grants epochs by compare-and-swap. [The manual](../docs/epochs.md) has the rule. We began from a design whose core
had been model-checked with three voters and one shard. These are the places where we built something else, and why. [The model](model-check.md#epochs) checks claims, witnesses and confirmation as built. The rest is argued, unless a test is named.

## Choices

**An epoch owns a range of incarnation numbers,** from `epoch << 20`. The alternative was a third field in every writer's name and batch. With ranges, the shards' existing fence orders by epoch
first, and no stored byte changes. The cost is a new incarnation at each grant, and large numbers in the status.

**A server's testimony is its saved map.** The design had each server log "names" before a change, and abandon a claim whenever it testified. That needs a counter on each of the stand-in's stores, and
a voter that keeps asking could starve a claim. Instead every step has two phases:

- A claimant saves the map, claims, saves the result, and commits one more entry before it serves. A voter that took its testimony earlier has restarted since, and cannot undo that entry.
- A standby is enrolled without a floor, and so cannot claim. It gets one only when the holder has saved a map that names it.
- A build waits until most stores have saved the map with its generation. So the map's witness needs no fresh snapshot, which would need a grant, which would need the map.

A first draft let a voter ask only the servers in its own candidate map. It fails when the candidate is an uncommitted entry that drops a standby which has since been granted the epoch. So the
names in the witnesses' own maps are asked too, and so are those in a majority of the voters' copies, which is how a forgotten `adopt` is found
(`a_voter_that_has_forgotten_an_adoption_does_not_revive_the_deposed_database`).

**Floors have entries of their own.** Each entry of the map's log was a whole map, which every member then saves with two fsyncs. Ten of those a second would also have kept every copy out of date. A floor's entry is
about 50 bytes, makes no new version, and reaches only the voters.

**Confirming the epoch.** We considered three ways:

| way | for | against |
|---|---|---|
| the map leader's ReadIndex | simplest | two round trips through Raft's thread; every search stalls for an election when that one node dies |
| voters report their cached map | no access to the log | two voters that were replaced while cut off can confirm an old epoch for ever |
| voters report the end of their log | no leader, no disk | must not count during a change of voters |

We built the third, with the first as its fallback. A voter rereads its log only when a counter of synced writes has moved. Half of the voters, rounded up, meet every majority, so of two voters one is enough, and a node that is
one of three asks one other. The round begins with the search and is awaited after it.

We also thought of skipping the round while no standby is enrolled, which would have kept fresh searches going with most voters down. A copy that displaces a live holder at its address breaks that, and it makes two rules of one.

**The database still draws the cluster's id.** The design had the map draw it. But a new stand-in could then not start before all its nodes, and `adopt` must cross ids anyway. What is left of the old table is three
rules in `identity/choice.rs`, and none of them gives a database any right. A record with another id than the cluster's is *vacant*: that is how `dev` starts on new ports, and how a map of format 7 is enrolled, with no command. The floor still applies.

**Seats in the handshake.** A store says which name and address it takes for its own, and its peers refuse it unless the record has that. This replaces the search for twins, the records of moves and `superseded`.

## Wrong guesses

- We expected to give up the rule by which a node's folder from before a reload catches up. Three tests showed that it is an ordinary "old disk", and it came back in a few lines.
- Ties between shards were broken by turns of 5 s, whether or not the database was up. A shard's witness now needs the map, whose own tie takes as long, so the sound replica lost
  (`shards_that_only_lack_the_live_commits_lose_a_tie`). No turn now passes until the database testifies, which also closed [an older bug](bugs/tie-between-shards-decided-by-id.md).
- An adoption that was interrupted stayed in force, and a staging server that was later refreshed at that address took the cluster. Any change of the map now ends an adoption that no operator is waiting for.
- A standby that lacked the holder's floor took over in silence. The claim now says so, in the log and in the status.

## What it costs

We guessed that sharing a round among waiting searches would make it free. But a round trip on one machine is shorter than a search, so few shared it. A node now holds a round back for up to 2 ms
while it has more searches at work than cores. We measured the nodes' CPU per uncached search of 20,000 rows, with three nodes of four cores and 96 connections, in a debug build with optimisation, eight times each in turn:

| | mean, µs | range | against none |
|---|---|---|---|
| no confirmation | 280 | 234 to 333 | |
| a round whenever one is wanted | 303 | 244 to 381 | 23 µs |
| held back while busy | 288 | 233 to 351 | 8 µs |

A search of `slice` takes about 500 µs. The machine's load average was above 400, so these figures are rough. With one connection to each node, every search has its own round, which cost 80 to 280 µs of CPU beside it, mostly in waking threads by our guess.

Fresh searches need the map's voters. With two of three nodes dead, the survivor used to answer, and now answers only tokens and SQL.
