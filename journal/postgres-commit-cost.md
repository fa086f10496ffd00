# What an index costs a PostgreSQL commit

All of this was measured on a shared virtual machine with a load of 70 to 380 on its 32 cores, so only the
proportions mean much. `bench/pgbench` is the real measurement.

**The work itself is small.** One backend updating 300,000 listings in a loop, with warm caches, used 12.3 µs of CPU a
row without the index and 20.6 µs with it. Of the difference, 3.0 µs is the relay's, and about 2.3 µs is in PostgreSQL
itself, mostly parsing and preparing the trigger's condition anew for each statement.

**The wait is not.** Under the write mix with 128 clients a transaction took 137 µs of CPU without the index and 309 µs
with it, and 3.7 context switches became 7.1. A commit must sleep once more, for the shards, and it wakes to cold caches;
the relay must wake to hear it and again to answer.

- We expected two more switches, and found 3.4. A process that is blocked in `recv` on a Unix socket is also woken when
  its peer *reads* what it sent. Waiting in `poll` first brought the switches to 6.1, and the relay's time in the kernel
  from 31 µs to 22.
- One relay thread in place of four: 18 µs in the kernel for 22, and 13 outside it for 17. It has two, so that one long
  statement does not take them all.
- Mailboxes in shared memory would save the sockets' system calls, which the profile puts at under 20 µs, and not the
  sleep. We did not build them.

**On a quiet machine** with 13 cores for the database and 256 clients, `bench/pgbench` then gave 38,486 transactions a
second without the index and 25,519 with it, or 66% (a84e0e8; 263 and 414 µs of CPU each). Three more things were tried,
back on the shared one, where two runs of the same build could differ by 40%:

- *Kept:* handing the executor a ready-made condition for the triggers (`pg/shortcut.rs`), which also takes the rows from
  its slots. The loop above went from 20.6 µs a row to 16.5, against 11.8 without the index.
- *Dropped:* not watching the relay's sockets for room, since each read by a backend reports some. The relay's switches
  stayed at about 0.5 a transaction either way.
- *Left to the operator:* `commit_delay`. A backend that waits for the WAL usually sleeps twice, once for the flush that
  has missed it. With 300 µs, a flush carried 18 to 21 commits in place of 11, and a backend's switches went from 5.1 and 5.4
  to 4.7 and 5.3; with 1 ms, to 4.6 and 4.8. Its effect on the rate was lost in the noise.

**Fresh snapshots.** With one client searching in a loop, a round cost the relay 171 and 175 µs of CPU in two runs. It cost
the stand-in's leader 319 µs, and each follower 105 more, since the leader must confirm that it still leads.
