# Long runs of the checks before `86db9f1a`

## The simulation

On 2027-01-06, at commit `1b18cd80`, 1,999 of the seeds 200000 to 201999 passed. They had 68,656 faults, 615 restores and 412,069 answered searches.
With seed 200181 an index was [rebuilt after one node's old disk](bugs/attested-entry-was-overwritten.md). So it was with seed 100319 at `69cd1d7d`, where the run stopped after 353 seeds. No answer was wrong.

On 2027-01-05, at commit `83680a9c`, seeds 710000 to 711999 all passed. They had 68,236 faults, 593 restores and 406,535 answered searches.
Seeds 700000 to 700799 had passed at `8c4f9e72`.

Earlier that day, at commit `f70930a`, seeds 310000 to 310599 all passed. They had 15,248 faults, 56,262 commits and 89,454 judged searches.
Seeds 300000 to 300299 had passed at `54ca8be`.

On 2027-01-04, at commit `29c60af`, seeds 30000 to 31999 all passed, in 72 s on 32 busy cores. They had 49,475 faults, 131,207 commits
and 296,942 judged searches.

Earlier that day, at `e690601`, seeds 20000 to 29999 all passed, in 545 s on 32 busy cores. They had 250,098 faults,
642,462 commits and 1,467,068 judged searches. Two other ranges of 10,000 had passed just before the two fixes in that commit.
