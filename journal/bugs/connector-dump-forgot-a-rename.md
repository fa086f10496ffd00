# The connector's dump forgot a renamed column

Harm: leak
State: fixed
Found by: an independent tester of operations (a model)

`name` was renamed to `nickname`, and a private `name` was added. The restored index showed the private one.

**Cause.** The renaming was known only through the columns' numbers, which a dump does not keep.

**Fix.** The [definition](../connector-definitions.md) follows the columns' present names. If those disagree with a restored table, the build fails and asks for a body.

**Test.** `managed::definitions::a_restored_dump_has_the_columns_that_the_index_had`.

**Cost.** A dump of the earlier release has no record of a renamed mapped column, so that index needs its body again.
