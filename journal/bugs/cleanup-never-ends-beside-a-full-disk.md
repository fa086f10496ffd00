# `snapdex cleanup` never ends beside a full disk

Harm: hang
State: open
Found by: an independent tester of the operator's tools (a model)

**How it showed.** It had not returned after 40 s, though that node was drained and health was green.

**Cause.** A round is done only when every member that answers is.

**Fix.** None yet.

**Test.** `cleanup_never_ends_beside_a_full_disk` in `tests/known-issues` is expected to fail.
