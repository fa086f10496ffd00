# A retried `COMMIT PREPARED` lost rows from the index beside a short disk

Harm: loss
State: fixed
Found by: an independent tester of the core (a model)

**How it showed.** After a restart of the relay, one `COMMIT PREPARED` of 400,000 rows was refused, and the next succeeded. One disk was short of space. Two replicas kept under a fifth of the rows, and health was green.

**Cause.** Each attempt sends the changes again as the same writer, and a failed one ends with an abort. While a disk is short, the link [announces aborts outside the stream](rolled-back-load-kept-the-disks-full.md) until every replica has applied them. The announcement named only the writer, so it also discarded the second attempt. No release had this.

**Fix.** The announcement has the abort's serial, and a replica that has reached it ignores it. So it discards only what the stream would.

**Test.** The script `abort_ahead_of_the_stream_spares_a_second_attempt` in `engine/index`.

**Cost.** None.
