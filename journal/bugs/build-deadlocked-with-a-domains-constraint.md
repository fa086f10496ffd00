# Replacing a domain's constraint deadlocked with a build

Harm: broken promise
State: fixed
Found by: an independent tester of the clients and the connector (a model)

**How it showed.** `rebuild_index` or `TRUNCATE` began between `DROP CONSTRAINT` and `ADD CONSTRAINT`, and one of the two failed with 40P01. No release had this.

**Cause.** The build locked its table, and then waited for the domain.

**Fix.** It takes both together, and a table's index locks only enums. See [the design](../locks-of-a-build.md).

**Test.** `a_build_holds_no_table_while_it_waits_for_a_redefinition`.

**Cost.** None.
