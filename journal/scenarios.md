# Can the scenarios fail?

The expected output of the 82 scripts in `tests/scenarios/` was written before a cluster could run,
from PostgreSQL's rules and the BM25 formula. On the first run 81 passed, and the other had a syntax
error. That is good news or a blunt test, so four bugs were put in on purpose, one at a time. Each
count is from one run, on a machine that was shared and busy.

| bug | scripts that failed |
|---|---|
| a replica answers without checking that its feed has reached the snapshot | 3 |
| a replica waits for a writer's first change, not for its mark | 44 |
| the link forgets which commands were rolled back | 6 |
| a rollback to a savepoint closes no token | 1 |

The first is the one to watch. A stale answer shows only if a search wins a race with the feed,
which on one machine it seldom does. The script that was meant to catch it waited for green health
before searching, and so could not; it now searches the moment the node is back. It is still a race.
Only a test that can hold the feed back makes that check certain.

## A statement that waits

Hermitage's scripts need one session to be blocked before another commits. A sleep would make the
order likely, not sure, and some outcomes depend on it. So the cluster's status reports how many
transactions wait for a lock, and the runner waits for that number.
