# What a function's quoted body used could not be followed

Harm: wrong answer, and security
State: fixed
Found by: an independent tester of views (a model)

**How it showed.** A view's index differed from `SELECT` after functions or schemas were swapped by renaming, a type or a collation was created again, or a better overload was added. A body compared `citext` by case. A role with no privilege made an index stale by dropping a function of its own.

**Cause.** The names in such a body are looked up at each call, by the caller's search path, and the extension guessed them from the text.

**Fix.** Such a function is refused, and the error gives the rewrite. See [the design](../dependencies-of-an-index.md).

**Test.** `what_cannot_be_followed_is_refused_by_name`, `functions_that_are_called_through_others_or_without_their_names_are_followed`, and `indexes_that_missed_a_command_are_rebuilt_and_a_refused_view_stops_no_write`.

**Cost.** An existing index of such a view is stale after the upgrade, until its functions are rewritten.
