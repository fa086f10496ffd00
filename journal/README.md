# The journal

One page for each key decision: the problem, what was tried and its numbers, what was chosen, and what
we guessed wrong. Pages are written at the time, so the code may have moved on. A design that lost is
in the history, at the commit that its page names. Many things have since been renamed: `git show 15ecc4aa:journal/old-names.md` prints the key.

**Visibility**

- [A feed and bitmaps, against copied sets](feed-against-copied-sets.md)
- [What a commit names, what a side record names, and where aborts go](marks-and-side-records.md)
- [Four ways of deciding visibility](deciding-visibility.md)
- [Building an index without waiting for writers](building-without-waiting.md)

**Cleanup**

- [Who holds the horizon, and how the stand-in cleans up](horizon.md)
- [What cleanup remembers, and when it rewrites](cleanup-policy.md)
- [What dead versions cost, and what a long report holds](dead-versions.md)
- [Views for many pins, and for a writer with many changes](cached-views.md)
- [Giving space back](giving-space-back.md)

**Replication**

- [Rolling restarts, and the version in the map](rolling-restarts.md)
- [The Raft library, and one log for all groups](raft-library.md)
- [The rejoin rule](rejoin-rule.md)
- [The stand-in as one server of the map](stand-in-and-the-epoch.md)
- [What no rule can notice](what-no-rule-can-notice.md)
- [Migrating a store's log of format 6](migrating-format-6.md)
- [Upgrading an index: convert or rebuild](upgrading-an-index.md)
- [Columns, fields and keys](columns-fields-and-keys.md)
- [Which replica to move, and where](placement.md)
- [A roster that changes, and commands that do not](roster.md)
- [Changing a group's members](changing-members.md)
- [When two of three members fail](two-of-three.md)
- [A member's fitness to lead](fitness-to-lead.md)
- [A database that comes back from a backup](restored-database.md)
- [One database at a time: epochs in the map](epochs.md), and [the rules that they replaced](histories-before-epochs.md)
- [Disks that fill, fail and change files](disks.md)
- [Many commits a second](many-commits.md)
- [Commits that wait less](commits-without-waiting.md)
- [Why commits stalled](commit-stalls.md)
- [Headroom for the leading store](leading-store.md)
- [Hedging, and failing over in a second](hedging-and-failover.md)
- [Overload and hostile clients](overload.md)
- [Large statements beside small ones](large-statements.md)
- [What grew with the number of nodes](many-nodes.md)
- [Signs of life never wait behind data](signs-of-life.md)
- [Bulk work waits for the replicas' debt](replica-debt.md)

**Storage and search**

- [Bodies that say nothing](bodies-that-say-nothing.md)
- [The segment format](segment-format.md)
- [The tail, and the bitmap of a view](tail.md)
- [What building and writing cost a replica](what-a-replica-costs.md)
- [What a write costs a node](what-a-write-costs.md)
- [Matching, and hits by bounds](matching-and-hits.md)
- [One top-k for every sort](sorting.md)
- [An index that is larger than memory](larger-than-memory.md)
- [One memory budget, merges that fit the disk, and idle indexes](one-memory-budget.md)
- [Verifying every read of a segment](verified-reads.md)
- [The block cache](block-cache.md)
- [Matching on bitmaps, and block-max MaxScore](bitmaps-and-max-score.md)
- [Counting matches without finding them](counting-matches.md)
- [One aggregation engine](one-aggregation-engine.md)
- [Making it cheaper for each row](aggregation-kernels.md)
- [Counting in slots](counting-in-slots.md), which the one engine replaced
- [Cached counts](cached-counts.md)
- [Notes from one search to the next](notes.md)
- [What a leaf request costs at full size](leaf-cost.md)
- [Summaries of heavy terms](summaries.md)
- [What a leaf costs with caches on, and the storefront's cliffs](storefront-cliffs.md)
- [Exact top terms](exact-top-terms.md)
- [Scores that are exact at a snapshot](exact-scores.md)
- [Score bounds that rest on an argument](score-bounds.md)
- [Sharing the cores, and what a search costs outside the engine](serving-a-search.md)
- [The overheads of a search, and small changes to them](search-overheads.md)
- [A search is mostly cache misses](cache-misses.md)
- [Waking fewer threads for a search](fewer-wake-ups.md)
- [What a search pays for writes, and what a seller waits for](searching-under-writes.md)
- [A search over many nodes](many-shares.md)
- [A scored search in one round](one-round.md)
- [What a search costs a cluster](cluster-cost.md)
- [Keeping the nodes equally busy](even-covers.md)
- [Fewer leaves, and starved nodes](starved-nodes.md)

**PostgreSQL**

- [Getting a feed out of PostgreSQL](postgres-feed.md)
- [Capturing PostgreSQL's changes](postgres-capture.md)
- [Failing closed beside PostgreSQL](postgres-identity.md)
- [Evaluating a view in PostgreSQL](views-in-postgres.md)
- [Partitioned tables](partitioned-tables.md)
- [Small transactions on a logical subscriber](subscriber-commits.md)
- [Writes while a shard is down](failing-fast.md)
- [Commits with 1 and 16 clients, and designs for faster writes](commits-of-few-clients.md)
- [Fewer wake-ups for a commit, groups that overlap, and unchanged text](borrowed-turns.md)
- [What a commit's confirmations and rounds cost](cost-of-confirmations.md)
- [What a commit still waits for, and when a store hands over](waits-of-a-commit.md)
- [Short commits beside bulk work](short-commits-first.md)
- [Parallel builds, and capture in bulk](parallel-builds.md)
- [PostgreSQL and the map's epoch](postgres-epochs.md)
- [A mark may forbid, but never redirect](marks-forbid-and-never-redirect.md)
- [A failover without a rebuild](failover.md)
- [One watcher says who the primary is](connector-host-watcher.md)
- [What an index costs a PostgreSQL commit](postgres-commit-cost.md)

**Checks and measurements**

- [One answer, from two implementations](one-answer.md)
- [Checking the stand-in's SQL against PostgreSQL](sql-against-postgres.md)
- [Can the scenarios fail?](scenarios.md)
- [Speed against the release 15ecc4aa, and against OpenSearch](speed-against-15ecc4aa.md)
- [One queue for all the tests](test-queue.md)
- [Testing beside PostgreSQL](testing-beside-postgres.md)
- [The model check](model-check.md)
- [Simulating the whole cluster](simulation.md)
- [Separate hosts, and cutting their power](power-loss.md)
- [The first time under load](first-benchmark.md)
- [Tracing every search](tracing-searches.md)
- [The baseline](baseline.md)
- [On the way to two billion rows](full-size.md)
- [Where searches and commits wait on forty machines](waits-at-full-size.md)
- [Two billion rows with default settings](full-size-with-defaults.md)
- [Where the time goes at full size](where-the-time-goes.md)
- Every run before `86db9f1a`: [the benchmarks](benchmark-runs.md), and [those on many machines](scaling-runs.md)
- [Bugs that fault checks found](bugs-found.md)
- [Long runs of the checks before `86db9f1a`](check-runs.md), and [a verdict on each promise](promise-verdicts.md)
- [Three independent checks of cb9dfb1e](check-of-cb9dfb1e.md), and [what the fixes cost](cost-of-fixes-after-cb9dfb1e.md)
- [An independent check of keys, restarts and the shorter commit path](check-of-keys-and-restarts.md)
- [What epochs, the block cache and the new types cost together](cost-of-epochs-and-blocks.md)
- [Independent checks of the fixes since `0a4003d0`](check-after-0a4003d0.md), and [what those fixes cost](cost-of-one-primary.md)
- [Bugs that reviews found, a page for each](bugs/README.md), and [what their fixes cost](cost-of-correctness.md)
- [Measuring the requests that we did not tune for](varied.md)
- [Comparing two builds](comparing-two-builds.md)
- [Profile-guided optimisation](profile-guided-optimisation.md)
- [The peers, and being fair to them](peers.md)
- [Exact histograms, boolean scores, and the comparison with OpenSearch](comparing-with-opensearch.md)
- [Names that a newcomer can guess](names.md)
- [Indexes in any database, renames and restores](postgres-databases.md)
- [Marks, by which a dump carries each column's identity](column-marks.md)
- [Comparing with real SQL](comparing-with-sql.md)
- [Analysers that give OpenSearch's terms](analysis.md)
- [Highlighting](highlighting.md)
- [Typos that no invisible row can steer](typos.md)
- [The cost of the many terms of prefixes and typos](many-terms.md)
- [PostgreSQL 15 to 18, and other extensions' hooks](postgres-versions.md)
- [Orders that differ from SQL's](orders-of-sql.md)
- [Row-level security](row-security.md)
- [Exact percentiles, hits by group, and functions of scores](ranking-and-grouping.md)
- [Scrolls, several indexes and other people's front ends](front-ends.md)
- [The demo and the console](console.md)
- [TLS from one secret](tls.md)
- [Keys with a scope](scoped-keys.md)
- [Fuzzing](fuzzing.md)
- [Where the documents of a view are joined](documents-of-views.md)
- [A connector for servers that cannot load the extension](connector.md)
- [Children that are numbered apart from rows](nested-documents.md)
- [Nearest neighbours without a graph](exact-neighbours.md)
- [One primary at a time](one-primary.md)
- [One stored definition for each index](stored-definitions.md)
- [Seeded tests of DDL and restores](seeded-migrations.md)
- [Where the connector keeps an index's definition](connector-definitions.md)
- [What an index depends on besides its tables](dependencies-of-an-index.md)
- [Names as they were at a snapshot](names-at-a-snapshot.md)
- [A check of the promises after the faster commit path, and 40 runs under Patroni](check-of-failovers.md)
- [Standbys stay enrolled](enrolment.md)
- [How the connector proves that its primary is still the primary](connector-roll-call.md)
- [A promoted server's writes are fenced, in place of that proof](connector-timeline-fence.md)
- [Attempts at the connector's remaining wrong answers](connector-attempts.md)
- [The connector's search locks its table](connector-search-locks.md)
- [Values inside JSON, and `_ignored`](values-inside-json.md)
- [Where scoped keys are kept](copies-of-the-keys.md)
- [The locks of builds, rebuilds and redefinitions](locks-of-a-build.md)
- [One budget for a node's disk](disk-budget.md)
- [A node's replicas share its memory](replicas-share-memory.md)
- [What a rebuild's body leaves out](partial-bodies.md)
- [An independent check of the fixes after 15ecc4aa](check-after-15ecc4aa.md)
- [An independent check of the promises, at protocol 16](check-of-protocol-16.md)
- [Every hit in SQL](every-hit-in-sql.md)
- [Altering an index without a rebuild](altering-an-index.md)
- [Rescore and hybrid as stages](rescore-and-hybrid.md)
