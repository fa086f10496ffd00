# Small `regexp` searches stopped a node

Harm: hang
State: fixed
Found by: an independent tester of searches (a model)

**How it showed.** Two searches of 15 KB, with a `timeout` of 1 s, kept a node from answering for 22 s.

**Cause.** Patterns were compiled on the threads that serve requests, where nothing checks a deadline. Folding the case of a class visits each of its characters, and one pattern had 200 million.

**Fix.** The parser calls a check before each clause, text and pattern. On the request thread that check gives up at the first pattern, or after 10 ms, and the body is then parsed by a search thread, like any other work. Leaves check too. One pattern cannot be interrupted, so its classes have a limit.

**Test.** `compiling_patterns_stops_at_the_deadline` and `what_multiplies_a_requests_size_has_a_limit` in `tests/suite/costly_requests.rs`.

**Cost.** A search with a pattern queues for a core once more. Every search reads the clock for each clause.
