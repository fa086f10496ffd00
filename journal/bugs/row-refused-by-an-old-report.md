# A row was refused for want of disk space after health had turned green

Harm: other
State: fixed
Found by: a rerun of the script of an independent tester of the core (a model)

**How it showed.** A rollback freed the disks, and the next insert still got 53000 (`a_rolled_back_load_keeps_the_disks_full`).

**Cause.** The link asks for the disks' state twice a second, and refused rows at once by the last answer.

**Fix.** A row is refused only by reports that were asked for after it arrived.

**Test.** `a_row_is_refused_only_by_reports_from_after_it_arrived` in `cluster/link`.

**Cost.** A refusal takes up to half a second, or about two while a node is silent.
