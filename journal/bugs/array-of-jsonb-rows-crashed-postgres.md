# A view with `array_agg(to_jsonb(t))` let a write crash PostgreSQL

Harm: crash
State: fixed
Found by: an independent tester of views (a model)

**How it showed.** The view was accepted, and an `INSERT` into the table of its subquery ended every session with SIGSEGV, or failed with XX000.

**Cause.** The reader put `json_build_object(…)` in the place of `to_jsonb(t)`, and then read the `json` that this returns as a `jsonb`.

**Fix.** The replacement keeps the type. Every expression is also checked, when the view is read, to be stored like the type that it will be read as, so another such slip is a refusal.

**Test.** `rows_of_a_subquery_may_be_gathered_in_an_array_of_json`.

**Cost.** A cast from `oid` or `xml` around a subquery is refused. It works within the subquery.
