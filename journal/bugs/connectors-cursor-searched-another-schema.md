# Under the connector, a cursor read one schema's table and searched another's

Harm: wrong answer
State: fixed
Found by: an independent tester of the clients (a model)

**How it showed.** A function with its own `search_path` returned a cursor. `FETCH` counted 150 rows of `acme.t` in SQL, and 100 of `public.t` in its search.

**Cause.** The search looks its name up at `FETCH`. [The rule for namesakes](connector-searched-a-namesake-after-a-swap.md) expected a renaming. It also let a transaction's own renaming pass, though its cursors keep their plans.

**Fix.** While a cursor may be running the search, a name without a schema is refused if the transaction has locked another table of that name. Its own renaming is then no excuse either.
At first only a cursor whose text calls `search` or `hits` counted, and another tester hid the search in a view. Then any cursor counted during a `FETCH` or `MOVE`, and so did a new one `WITH HOLD`.
A `FOR` loop over such a view still escaped if its body changed the search path. In the end every open cursor and every locked namesake came to count: see [the decision](../connector-search-locks.md).

The tester also showed that the rule took a renaming in a released savepoint for another transaction's, and that it examined every namesake, which cost 60 ms with 3,000 schemas. It now asks for the writer's status, and examines only the namesakes that are locked.

**Test.** `managed::migrations::a_cursor_never_searches_what_its_tables_name_has_come_to_mean` and `nor_does_one_whose_search_is_in_a_view`. `nor_does_one_whose_table_has_no_index` has a namesake without an index.

**Cost.** A transaction that uses two schemas' tables of one name, and searches in a cursor or a `FOR` loop, must give the schema's name. Each search reads `pg_cursors`.
