# A policy with over 1,024 dates failed on a field with a format

Harm: other
State: fixed
Found by: an independent tester of the fix for policies with many dates (a model)

**How it showed.** With the policy `day IN (SELECT day FROM open_days)` and three years of days, every search failed with "too many clauses".

**Cause.** A `terms` reads dates in the field's format, which may be unable to name an instant. So each date became a `range`.

**Fix.** `terms` also takes `{"epoch_millis": […]}`, and the policy uses that. A `format` beside the field's name would have clashed with a column of that name.

**Test.** `postgres::policy_types::so_it_may_if_the_fields_format_names_no_instant`.

**Cost.** None.
