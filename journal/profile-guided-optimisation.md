# Profile-guided optimisation

A search's profile is flat, and much of it is branchy code outside the engine's loops. The compiler lays such code out better if it knows
which branches are taken. `packaging/build-program` builds an instrumented program, trains it, and builds again. The Debian package has that
program. `cargo build --release`, the container image and the extension do not.

The training is the case `varied` of `bench/pair`, on one node and on three, with writes. It has none of Larkspur's tables or requests.

## What it gains

These are ratios to a plain release of the same commit, on Larkspur, by `bench/pair` on 32 cores of an AMD EPYC. The five runs were short, and ran at the same time on separate cores.

| case | runs | CPU |
|---|---|---|
| `shard`, 1 million rows, cold | 3 | 0.89, 0.90, 0.97 |
| the same, warm | 3 | 0.84, 0.85, 0.87 |
| the same, caches off | 3 | 0.86, 0.89, 0.89 |
| `fan-out`, 280,000 rows: cold, warm, caches off | 1 | 0.74, 0.78, 0.74 |
| `commit-stand-in`, all processes: 1 and 16 clients | 1 | 0.85, 0.82 |

The build took 380 s. Larger shards, commits beside PostgreSQL, and processors without AVX-512 have not been measured with it.

## What failed

The first build was slower than a plain one: by 11 to 14% warm, and by up to 36% on the very requests that it was trained on. A member
ends by unblocking the signal that stopped it, which skips the exit handler that writes the profile. So the nodes left none, and LLVM optimises
code that never ran for size. A member now exits normally if `LLVM_PROFILE_FILE` is set, and the script fails if the engine is missing from the profile's
hottest functions.

LLVM's continuous mode would survive any signal, but it does not record the targets of indirect calls. It was not tried.
