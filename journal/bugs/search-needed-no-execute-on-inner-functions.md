# A search of a view needed no `EXECUTE` on a function that another one calls

Harm: security
State: fixed
Found by: an independent tester of views (a model)

**How it showed.** `SELECT` failed with 42501, and a search returned that function's results.

**Cause.** Only the functions in the view's own query were checked.

**Fix.** Their bodies are checked too, as the owner where a function is `SECURITY DEFINER`.

**Test.** `a_search_needs_what_a_select_does`.

**Cost.** Each search from SQL reads the bodies of the view's functions. That was not measured.
