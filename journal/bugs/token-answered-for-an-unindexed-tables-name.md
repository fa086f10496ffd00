# A token answered under a name that a table without an index had taken

Harm: wrong answer
State: fixed
Found by: an independent tester of the clients and the connector (a model)

**How it showed.** After a swap of names, a report's SQL read the new table, and its token answered from the old one.

**Cause.** A name was refused only if another index had it. The relay knows no other tables.

**Fix.** A token refuses any name that its table has lost, even in its own transaction. The present name, aliases and patterns go on working, and so do pins.

**Test.** `a_token_answers_to_no_name_that_its_table_has_lost`.

**Cost.** The former name gets 404 even if no table has taken it, as SQL gets 42P01. A snapshot's message has one more field.
