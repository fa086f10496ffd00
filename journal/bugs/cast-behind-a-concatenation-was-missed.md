# A view's index missed the cast to `text` behind `||`

Harm: wrong answer
State: fixed
Found by: an independent tester of the clients and the connector (a model)

**How it showed.** A view had `title || state`, and the enum had a cast to `text`. After that cast's function was replaced, the index kept the former words.

**Cause.** PostgreSQL's own `textanycat` has a body that is a string, so `pg_depend` lacks the cast.

**Fix.** Casts to `text` are checked and followed like those to `json`, also from PostgreSQL's own types. In 15 and 18, `pg_catalog` has only four such bodies. The other two, of `quote_literal` and `quote_nullable`, are refused as not immutable.

**Test.** `the_casts_behind_a_concatenation_are_followed`.

**Cost.** A change to such a cast rebuilds every view that uses its type, or every view if the type is PostgreSQL's own. Reading a view's identity scans `pg_cast`.
