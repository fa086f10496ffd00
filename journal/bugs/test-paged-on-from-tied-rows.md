# The comparison with the scan took a documented refusal for a failure

Harm: test fault
State: fixed
Found by: `differential::postgres_one_shard`, in a rare run

**How it showed.** A writer asked for its next page, and was told that `search_after` could skip one of two rows.

**Cause.** That refusal is [the design](paging-past-a-key-seen-twice.md) if a transaction sees a key twice and both rows tie. The test's writers can get there, and it expected an answer.

**Fix.** The test asks the scan whether two rows have the last hit's key and sort values. If so it requires the refusal, and otherwise the scan's answer.

**How it was checked.** Dozens of ordinary runs had not repeated it. A temporary change made a tenth of the transactions see 30 keys twice and search 40 times. In 11,600 such searches the scan predicted all 24 refusals.
Those runs also found [two more ties](tied-rows-without-source-had-no-order.md) on which the index and the oracle differed.
