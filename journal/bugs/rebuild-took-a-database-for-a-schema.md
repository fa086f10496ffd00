# `snapdex rebuild DATABASE.TABLE` rebuilt another index

Harm: broken promise
State: fixed
Found by: an independent tester of the operator's tools (a model)

**How it showed.** A schema had a database's name. `snapdex rebuild shop.items --body` gave the body to the table in that schema, or failed if there was none.

**Cause.** A name with a dot was taken for a table's as soon as such a schema existed.

**Fix.** If the nodes list an index of that name with its database's prefix, that one is meant. If the name is also another index's table, the command refuses, and says how to name each.

**Test.** `postgres::finding_tables::a_databases_name_is_not_taken_for_a_schemas`.

**Cost.** None.
