# One watcher says who the primary is

## The problem

Since [the fence](connector-timeline-fence.md), a promoted server takes no indexed write until the connector finds it. That search was a side job of following the *old* primary. It lived only as long as a tenure, skipped the primary's own name, and was heeded in three places.
An independent tester (a model) found four ordinary failovers in which the successor refused writes: for 10 to 22 s in one, and without end in three.

## The rule

One watcher for each host lasts as long as the process. All the work on a primary is one future, which is dropped when a later primary is seen. On a server that refuses writes, nothing that only searches need comes before the timeline is accepted.

## Choices

These were reasoned, and only the chosen ones were built.

| question | chosen | rejected |
|---|---|---|
| How is a name watched? | A session is polled four times a second, and replaced by a new login once a second. Dials overlap. | Only a session: it stays on the old primary when the name moves. Only logins: waiting writers can take all of a successor's connections. One dial at a time: a silent machine takes 10 s. |
| Is the old primary asked before the claim? | No. A primary's session can never say anything else. | Asking every host, which costs 1 s when the old primary is silent, and 4 s more before a deposition. |
| What about a successor that fails a check? | It is claimed and accepted, and then checked. | Deposing the holder, after which a failover that lost nothing would need `adopt --accept-loss`. Checking late on every server, which would install the schema on one that cannot be searched. |
| Which second primary stops searches? | One that takes writes. | Any on the same timeline. A standby that was promoted after another has the same number, but is fenced. |
| Is an unfit standby an error in `check-database`? | It is a warning, since the connector can run and writes go on. | An exit code of 1, which would break the scripts that deploy it. |

## Measured

`cargo test -p snapdex-tests --test suite managed::failovers -- --show-output` promotes a standby at eight of the connector's waits, with the old primary dead, frozen or alive. It prints the time from the promotion to the first write's commit.
One run of a debug build on PostgreSQL 15, on 32 cores with a load of about 150:

| the successor is | failovers | least | most |
|---|---:|---:|---:|
| listed | 24 | 0.11 s | 0.41 s |
| behind the primary's name | 24 | 0.26 s | 1.08 s |
| listed after 15 silent hosts, with a connector that has just started | 1 | 1.03 s | 1.03 s |

## What it costs, and what is left

Each connector logs in to each host once a second, which shows in a server's log if `log_connections` is on.
The first version's [logins piled up behind a lock](bugs/watchers-logins-piled-up.md).
Behind one name, `COMMIT PREPARED` and DDL on the successor can be missed for that second.
