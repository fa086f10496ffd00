# Comparing two builds

## The problem

Three runs of `slice` with one commit and one seed gave 1,882, 1,603 and 1,540 searches per second per core. A gain of 10% could not be
seen, and a loss of 17% went unnoticed. `slice` searches for the rate at which p99 passes a limit, and p99 does not rise steadily with load.
It also has one shard, so it never runs the fan-out or the reduction, and its commits go to the stand-in.

## The design

`bench/pair` runs both builds at once, and gives them identical batches in turn. A round lasts about 100 ms, so other work on the machine
falls on both. It measures CPU, and not a peak rate.

| question | chosen | instead of |
|---|---|---|
| How to leave out the cost of writes | Both builds take writes all the time. One's CPU during the other's turn is its cost of writes. | Windows without searches, as in `varied`. They double the time, and are further from the window that they correct. |
| How to check many answers cheaply | Writes run in lanes that share no row, so both tables are equal in any pause, and each build checks the other. | A scan after each part. On a busy machine one scan of a million rows took longer than the part. One scan per case remains. |
| Which average | The ratio of sums, with an interval from ten blocks of rounds. | The median of the rounds' ratios, which would hide merges and other rare work. |
| Saved data | None: each build loads its own. | A saved folder, which a build with another format would have to convert. |
| Without AVX-512 | `SNAPDEX_NO_AVX512`, which `bench/pair` patches into earlier commits. It affects only our own loops. | A build flag, which doubles the builds. |

The first version sent four searches at a time. On a machine with a load of 90 each waited about 8 ms for a core, so idling was a large
share of a turn. It now sends twelve.

The examples `costs`, `dead` and `view_costs` of the index crate are gone, since `bench/pair`, `bench/run dead` and `bench/run views` measure the same
on a running cluster. 15ecc4aa has them.

## A build against itself

Parts of 2 to 5 s on a machine with a load of 90 gave ratios from 0.80 to 1.07, and some of their intervals did not include 1. Do not quote runs that short.
