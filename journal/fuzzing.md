# Fuzzing

Tests sent noise to the ports and flipped bits in files, but nothing was guided by coverage.

`cargo fuzz` wants a workspace of its own and a nightly compiler, so its targets would break unnoticed. The targets are plain functions in the main workspace instead. One test, of well under a second, checks that each still accepts its seeds.
`tests/fuzz/run` builds them with stable Rust's coverage flags and libFuzzer. That has overflow checks and debug assertions, but no address sanitizer.

What the targets do not reach:

- A mutated segment nearly always fails a checksum, so that target tries the container, and not the decoders behind it. Those trust bytes whose checksum is right.
- Raft's messages and the frames around messages are private to their crates. The consensus simulation and `bad_input` send nonsense there, without coverage.

In ten minutes each, `request` ran 2.0 million inputs, `query-string` 0.4, `token` 19.9 and `segment-file` 5.8, with no failure. `peer-message` failed in two ways within a minute:

- A leaf panicked if it was asked for provisional hits of a `function_score`. It now refuses that.
- A leaf's printed hit could make the response invalid JSON. The root splices hits in without parsing them, and a member could as well send wrong rows. So the check was wrong, and now applies only to clients' input.

It then ran 0.4 million inputs in ten minutes with no failure.

An input also fails if it overruns its deadline by 5 s, parsing included, or if the process takes a gigabyte. With those limits `request` ran 1.7 million inputs in ten minutes with no failure. Its inputs are at most a few kilobytes, so it would hardly have found [the slow patterns](bugs/small-regexps-stopped-a-node.md).
