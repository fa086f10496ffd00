# Fuzzing

Tests sent noise to the ports and flipped bits in files, but nothing was guided by coverage.

`cargo fuzz` wants a workspace of its own and a nightly compiler, so its targets would break unnoticed. The targets are plain functions in the main workspace instead. One test, of well under a second, checks that each still accepts its seeds.
`tests/fuzz/run` builds them with stable Rust's coverage flags and libFuzzer. That has overflow checks and debug assertions, but no address sanitizer.

What the targets do not reach:

- A mutated segment nearly always fails a checksum, so that target tries the container, and not the decoders behind it. Those trust bytes whose checksum is right.
- Raft's messages and the frames around messages are private to their crates. The consensus simulation and `bad_input` send nonsense there, without coverage.
