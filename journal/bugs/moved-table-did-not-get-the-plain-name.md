# A table that was moved into place did not get the plain name

Harm: broken promise
State: fixed

**Found by** the independent tester of the fixes to names (a model).

**How it showed.** After `DROP TABLE products; ALTER TABLE staging.products SET SCHEMA public`, the index was `public.products`, and `/products` a 404. No release had this.

**Cause.** [The fix for renamed schemas](schema-rename-gave-an-index-another-tables-name.md) took `SET SCHEMA` for one.

**Fix.** `SET SCHEMA` chooses the name anew, as a rename of the table does.

**Test.** `a_table_that_is_moved_into_place_gets_the_plain_name`.

**Cost.** None.
