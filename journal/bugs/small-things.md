# Small faults and suspicions that had no reproduction

Harm: broken promise
State: fixed

**How it showed.** The reviews listed these as seen in passing, or as suspected from the code. Those of the extension have [their own page](postgres-small-things.md).

| what | verdict |
|---|---|
| `_count` ignored the `timeout` in its body. | [Fixed.](msearch-outlasted-its-timeout.md) |
| `#.##` printed 0.5 as `.5`. | [Fixed.](number-format-without-a-zero.md) |
| `9999-12-31\|\|/d` was refused. | [Fixed.](bounds-of-days-and-seconds.md) |
| `snapdex.scan` refused a small page of a `composite`. | [Fixed.](scan-refused-a-small-page-of-a-composite.md) |
| Tables called `_pins` or `_nodes` could not be verified. | [Fixed.](table-named-like-an-endpoint.md) |
| `status` printed terminal escapes. | [Fixed.](terminal-escapes-in-names.md) |
| `verify` passed an index without `_source`. | [Fixed.](verify-passed-without-values.md) |
| `snapdex.capture(NULL, NULL, NULL)` gave XX000. | Fixed, as below. |
| A lone store on a mistyped, empty folder deleted the indexes. Two clusters of one name could delete each other's. | [Fixed.](cluster-has-no-identity.md) |
| Nothing watched the background tasks. | [Fixed.](unwatched-background-tasks.md) |
| Anybody at a peer port could vouch, or fetch a checkpoint. | [Fixed.](peer-ports-trusted-anybody.md) |
| The scrubber never found a page that was misread once. | [Fixed.](wrong-bytes-from-a-disk.md) |
| EIO in the newest log file restarted its process for ever. | [Fixed.](unreadable-file-restart-loop.md) |
| Chosen keys shared a bucket. | [Fixed.](chosen-keys-shared-a-bucket.md) |
| Every replica copied a transaction's tokens. | [Fixed.](tokens-filled-the-horizon.md) |
| The stand-in had no limit on rolled-back ranges. | [Fixed.](stand-in-rolled-back-ranges.md) |
| The feed grew behind cut-off followers, and behind an index that could never answer. | Fixed: [the first](feed-grew-behind-cut-off-followers.md) and [the second](dead-index-is-yellow.md). |
| A retiring replica with a higher term kept its move from ending. | [Fixed.](failed-candidate-never-leaves.md) |
| Generation numbers repeated after a restore. | [Fixed.](generation-number-used-again.md) |
| A JSON path, many `DEFAULT`s or a build stopped other work. | Fixed: [the path](stand-in-json-path.md), [the defaults](stand-in-many-defaults.md) and [the build](stand-in-build-beside-large-commit.md). |
| Binding a wide `VALUES` might be quadratic. | Refuted: 320,000 columns took 1.2 s. |
| RUSTSEC-2024-0437 was said to be reachable from the network. | It is not, and docs/limits.md now says so. |
| A number `format` rounds a double's shortest digits, unlike Java. `now` is the node's clock, and not the transaction's. | Left, since the index and `snapdex.scan` follow the same rule. docs/search.md says both. |
| `unmapped_type`, `include`, `exclude` and a `multi_match` pattern that matches nothing were accepted though unlisted. A very long URL gets an error with no body. | Left, and now listed in docs/search.md. |
| An idle leader kept its log for a member that was away. | Left, since that member needs it. docs/operations.md gives the bound. |
| Health is green with one store, or one copy of an index, although no disk can then be spared. | Left, since such a cluster could otherwise never be green. docs/operations.md now says what green means for it. |

**Cause.** pgrx panics when it is given NULL for an argument that is not an `Option`.

**Fix.** `capture` checks who called it before it looks at its arguments, so that call gets 42501 like any other.

**Test.** The scenario `postgres/refusals/forged_changes`, which gets XX000 without the fix.

**Cost.** None.
