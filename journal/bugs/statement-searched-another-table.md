# After a swap of schemas, a statement read one table and searched another

Harm: wrong answer
State: fixed
Found by: an independent tester of the clients (a model)

**How it showed.** A cursor counted `live.t` and searched it. `ALTER SCHEMA … RENAME` committed before the `FETCH`, and the counts were of two tables.

**Cause.** The plan has the table's OID, but a search looks its name up at each call. Renaming a schema locks no table.

**Fix.** With the extension, a plan notes which table each constant name meant. If the statement also reads an indexed table, a search that finds another is refused with 42P01, and can be tried again. A [later fix](search-in-a-function-followed-a-swap-or-grant.md) covers functions and computed names.

**Test.** `postgres::plans::a_search_is_refused_if_its_name_has_moved_since_its_statement_was_planned`.

**Cost.** None.
