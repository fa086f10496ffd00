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

These are longer runs of `shard`, with 2 million rows and parts of 30 s, on 32 cores at a load of 40 to 220. Most intervals were about ±0.02.

| run | cold | warm | caches off |
|---|---|---|---|
| against itself | 0.989 | 1.004 | 1.012 |
| against itself | 0.927 | 0.934 | 0.944 |
| against itself | 1.094 | 1.068 | 1.049 |
| against itself | 0.992 | 0.998 | 1.008 |
| against itself | 1.067 | 1.047 | 1.054 |
| `--handicap 5` | 1.030 | 1.046 | 1.047 |
| `--handicap 5` | 1.038 | 1.064 | 1.040 |
| `--handicap 5`, on an idle machine, 3 million rows, 12 s | 1.044 | 1.035 | 1.048 |

The aim was to stay within 3% in five runs of five, and only two did. In the other three, one cluster was dearer in every part, so the
difference belongs to a start, and the interval does not cover it. So on such a machine one run cannot tell 5% from nothing.

The cause is not known. It is not transparent huge pages: with those off, four runs gave 0.97 to 1.07 warm. The two loads may leave different
segments, or the processes' memory may be placed differently. On an idle machine, three starts of two different builds agreed better: 1.110 to 1.143 warm, and 1.164 to 1.171 with caches off.
The next step is to start both clusters several times in a run, and to take the interval over the starts.
