# A misspelt name in `_source.excludes` was accepted

Harm: security
State: fixed
Found by: an independent tester (a model)

**How it showed.** The column that was meant was shown in every hit.

**Cause.** A name was only a pattern that no column fitted.

**Fix.** A new body is refused if it excludes a name without `*` that is neither a column nor one of its `properties`. Stored bodies are not checked.

**Test.** `keeps_what_is_left_out` in `tests/suite/rebuild_bodies.rs`.
