# Nested `boosting` took gigabytes

Harm: crash
State: fixed
Found by: an independent tester of searches (a model)

**How it showed.** Eight `boosting` queries around one `terms` of 3.5 MB took a node with `--memory 512` to 1,615 MiB.

**Cause.** Each level parses its `positive` twice, and a `terms` counts as one clause whatever its size.

**Fix.** The copies may add up to 4 MiB. A slow parse is also [charged to the memory budget](small-regexps-stopped-a-node.md) as it goes.

**Test.** `what_multiplies_a_requests_size_has_a_limit` in `tests/suite/costly_requests.rs`.

**Cost.** That limit.
