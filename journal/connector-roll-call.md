# How the connector proves that its primary is still the primary

The [timeline fence](connector-timeline-fence.md) has replaced all of this. The code and its tests are in the commit 15ecc4aa.

## The problem

A search without a token must have every acknowledged commit, and a promoted standby takes commits that the old primary never hears of.
The connector's proof was a small commit that each standby had flushed, as the primary reported it. Testers (models) broke that three times, always because the primary knows too little.
It cannot see a standby's standby. And a standby that reconnects looks to it just like a second one, or like a replacement for one that was promoted.

## Options

| option | outcome |
|---|---|
| Demand a slot for each standby | Not built. It shows no cascade, and agents give a replacement its predecessor's slot. |
| Refuse every search without a token once there is a standby | Not built. It is safe, but would drive everybody to `--old-primary-is-fenced`. |
| Ask each standby itself | Chosen. It also needs no synchronous replication and no commit. |

## The rule

Every trace of a standby counts against the primary until a server that the connector can ask explains it, or an operator has it forgotten.
The traces are WAL senders and used slots on any server, and the hosts in the connection string. Each server that has ever answered must say that it is in recovery, after the search began.

- **Which server is this?** An address would let a replacement pass. The postmaster's start time would need an operator after each restart. So the connector creates an unused slot on the standby, which a restart keeps and a base backup leaves out.
- **Whose sender is this?** Neither end shows the other's port. But a receiver process connects once, so it explains one sender, on the server that it names. An old connection that lingers has been explained already. A plain count of both ends would take it for a second standby, and a count over all servers would miss an unlisted standby in the middle of a cascade.
- **An address that only the standby can reach.** The first version refused searches for good beside a network for replication, as a tester (a model) found. Such an address is now a trace like any silent host. Once it has been forgotten, its receivers may explain any server's senders. See `a_standby_may_stream_by_an_address_that_the_connector_cannot_reach`.
- **Races.** The servers are not asked at one instant, so a new sender is recorded as a stranger's only after three surveys.

## What no rule can notice

Take a standby that is not among the hosts, has no slot, and was fed from the WAL archive, or streamed only while no connector ran. All that the connector can read is then the same as if there had been only a backup.
To refuse in that run, it would have to refuse every search without a token on every server. The same goes for a copy of a standby's folder that never streams. `a_standby_that_left_no_trace_is_promoted_unnoticed` in `tests/known-issues` shows it. Naming the host cures it, with one exception.

A former primary can rejoin and be promoted while no connector runs. So it [may be silent only while a connector watches](bugs/former-primary-was-promoted-unnoticed.md), which leaves the time before one has met its successor.
The connector then reads just what it would after any failover from a dead primary. Refusing there would make each of those wait for an operator, so it answers. A slot for each standby closes that gap. Both refusals were [built and tried](connector-attempts.md#a-standby-that-left-no-trace).

## The cost

The connector must be able to log in to every standby, and needs `pg_monitor`. A standby that is down stops searches without a token, as it did before. One that is cloned or rewound again needs `snapdex.forget_standbys()`,
and so does one whose connection came and went while the connector could not reach it. Such a search makes three round trips in place of a replicated commit. A server with no other hosts pays nothing.
