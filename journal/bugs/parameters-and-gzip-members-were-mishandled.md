# `routing` was refused, while `expand_wildcards` and part of a gzip body were ignored

Harm: wrong answer
State: fixed
Found by: two independent testers of the clients (models)

**How it showed.** `routing` was a 400, although the manual says that it is ignored. `expand_wildcards=none` searched every index that fitted. An `_msearch` of two gzip members answered only the first.

**Cause.** The first two were on the wrong lists. `tower-http`'s decoder stops after one member.

**Fix.** `routing` is ignored. `expand_wildcards` must include the open indexes. Bodies are decoded by `async-compression` itself, with all their members.

**Test.** Both tests of `tests/suite/request_options.rs`.

**Cost.** An unknown `Content-Encoding` is now a 400 with a reason, and not a bare 415.

**Afterwards.** A tester of the fix (a model) found that the header with no body had become a 400. It is accepted again.
