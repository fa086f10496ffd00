# The connector told earlier transactions by the server's clock

Harm: wrong answer
State: fixed
Found by: an independent tester (a model)

**How it showed.** The clock was set back during a transaction, and a partition was attached. One statement then counted 1 row in SQL and 3 in its search. After a change under a clock that was an hour ahead, every search in SQL was refused for that hour.

**Cause.** The time at which a change was seen was compared with the transaction's start.

**Fix.** The connector records the virtual ids of the transactions that are open when it sees a change, until they end. After a promotion or an upgrade it takes all open transactions for earlier ones. Whether a cursor `WITH HOLD` is this transaction's own is still judged by the clock, since `pg_cursors` shows nothing else.

**Test.** `managed::clocks`.

**Cost.** A new unlogged table, `snapdex.earlier_transactions`.
