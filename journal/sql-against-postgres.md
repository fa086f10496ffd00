# Checking the stand-in's SQL against PostgreSQL

All figures are from a 32-core machine that was shared and very busy (load average 130 to 190). They
show shapes, not speeds.

## The problem

The stand-in is the oracle, so an error in it cannot be caught by comparing the index with it. Its
specification is "as PostgreSQL does", and expected outputs written by hand would only repeat our
beliefs about that. So `tests/parity` sends the same messages to both, and compares the replies.

## Making lock waits repeatable

`pg_blocking_pids` says when a statement is blocked, and the stand-in has it too. That is not enough:

- PostgreSQL looks for a deadlock once, `deadlock_timeout` after a wait begins, and the one who looks
  is the victim. With `log_lock_waits` on and `client_min_messages = log`, it tells the waiting
  client when it has looked. The test waits for that message.
- Two waiters that wake together race in PostgreSQL. The test cancels one of them, on both servers.
  So the order of a queue is not compared.

## What the comparison found

| found by | what | outcome |
|---|---|---|
| random transactions, seed 19 | `SKIP LOCKED` failed with 40P01 where waiting would have closed a circle. | Fixed. |
| random transactions, seed 26 | PostgreSQL leaves a waiter asleep after `ROLLBACK TO`, if the write was under a savepoint since released. | Kept as a difference. Scripts now release only their outermost savepoint. |
| random queries | PostgreSQL prints some very large doubles with more digits than they need. | Kept. Doubles that are computed are compared in binary. |
| the corpus | The tokenizer read `a>=-1` as an operator `>=-`, and the parser `x ISNULL` as an alias. | Fixed, on the tokens. |
| the corpus | The parser reads `-2^2` as -4, and PostgreSQL as 4. | `^` is left out. |
| every parser keyword as a name, once | Ten that PostgreSQL allows did not parse. | Two fixed, eight documented. |

The tokenizer's bug hid for a while: its line in the corpus had a second mistake, so it failed alike
on both servers, and passed. We found it by reading the list of statements that fail on both. Do
that after adding to the corpus.

After these, 400 seeds of transactions agreed (2,874 blocked statements, 451 of 40001, 155
deadlocks), and so did 300 seeds of queries (45,000 queries).

## Deep statements

We expected the parser's recursion limit to be enough. It is not: `1+1+…` is read in a loop into a
tree as deep as the chain, and dropping that tree recurses. The tokens are now measured before they
are parsed (`syntax/depth.rs`).

## Speed

Larkspur rows, with the in-memory host, a release build and mimalloc. The first version (`238fa13`)
read COPY's lines on the session's own thread, and unpacked each scanned row to its full width.
`5145fa2` reads lines ahead on other threads, and stops at the last column that is used. The two ran
side by side on 3 M rows, three times.

| | first version | now |
|---|---|---|
| COPY, with its commit | 14.9 to 17.5 s | 12.7 to 14.1 s |
| count and sum by category | 2.1 to 2.4 s | 1.2 to 1.8 s |

We expected reading ahead to halve COPY. But in one more run the statement took 8.9 s (335,000 rows a
second) and its commit 5.5 s, and the largest costs were fresh pages of memory and searches in
B-trees, which reading ahead does not touch.

On 10 M rows, one run: `count(*)` 1.6 s; count and sum by category 4.3 s; by category and month
7.5 s; the 20 dearest whole rows 13 s, because every row is unpacked before it is compared. A
one-row `UPDATE` from pgbench took 25 µs of the server's CPU when prepared and 37 µs when not, the
socket included.
