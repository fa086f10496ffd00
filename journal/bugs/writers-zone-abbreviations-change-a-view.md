# A writer's `timezone_abbreviations` changed a view's values

Harm: wrong answer
State: fixed
Found by: an independent tester of the fixes to views (a model)

**How it showed.** `AT TIME ZONE 'IST'` was indexed as India's time for one writer's rows, and as Israel's for the rest.

**Cause.** PostgreSQL marks those functions immutable, although they read that setting.

**Fix.** A view is computed with `Default`. A session with another setting cannot index a view whose zone may be an abbreviation, since its own `SELECT` would differ.

**Test.** `a_zones_abbreviation_has_one_meaning` in `tests/suite/postgres/views/dependencies.rs`.

**Cost.** A writer with another setting reads the file of abbreviations for each row of a view that has expressions.
