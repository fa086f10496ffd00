# The connector's upgrade stopped the subscribers of a publication of all tables

Harm: outage
State: fixed
Found by: an independent tester of the operator's tools (a model)

**How it showed.** After the changelog's upgrade, a subscriber failed on `snapdex.definitions` every five seconds, and its slot kept all WAL.

**Cause.** The connector adds tables and writes them. `FOR ALL TABLES` cannot leave any out, and the procedure had a step for subscribers only with the extension.

**Fix.** The changelog and the manual have the step, and `check-database` names it before an installation or an upgrade. The subscriber still stops until that step is done, and loses nothing.
Unlogged tables are not published, but a crash or a failover would empty them. To refuse the upgrade would stop searches beside consumers that need no step, and the tables can be copied only once they exist.

**Test.** `managed::setup::the_check_says_what_to_change`. The tester's script passes with the step added.

**Cost.** None.
