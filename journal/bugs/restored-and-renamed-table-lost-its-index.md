# A table that was restored and renamed in one transaction lost the connector's index

Harm: loss of a definition
State: fixed
Found by: an independent review of the known issues (a model)

**How it showed.** Its searches got 404, under green health.

**Cause.** A dropped table's definition waited for a table of the same name, and the connector never saw one. If two restored tables swapped names, each would have got the other's definition.

**Fix.** The connector records the argument of each index's trigger `snapdex_body`, and looks for that first. The trigger's comment would not do: it has the name that the table had when it got its body, and two tables can have the same body.
A copy that was restored beside its original has the same trigger, and would have joined the original's aliases when that was dropped. So the connector records those too. One that is made, and whose original is dropped, while no connector runs cannot be told from a renamed restore, and gets the index.

**Test.** The tests in `managed::renamed_restores`.

**Cost.** Two small tables, which upkeep compares with the triggers twice a second.

**Undone,** since [a copy could inherit the index](copy-inherited-a-dropped-tables-index.md). Such a table now needs `create_index`, or its former name back within a minute.
