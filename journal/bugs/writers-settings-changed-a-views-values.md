# A writer's settings changed the values in a view's index

Harm: wrong answer
State: fixed
Found by: an independent tester of views (a model)

**How it showed.** With `quote_all_identifiers` or another `IntervalStyle`, a writer put other texts from `format('%I')` and `xmlelement` in the index than `SELECT` gave.

**Cause.** The first setting was not among those that an evaluation fixes. Nodes of unknown kinds were taken if PostgreSQL called them immutable.

**Fix.** That setting is fixed too. Only listed kinds of nodes are taken, in functions' bodies as well, and XML is not among them.

**Test.** `a_writers_settings_change_no_value` and `what_cannot_be_followed_is_refused_by_name`.

**Cost.** A view that builds XML is refused.
