# A writer's `timezone_abbreviations` changed a view's values

Harm: wrong answer
State: fixed
Found by: an independent tester of the fixes to views (a model)

**How it showed.** `AT TIME ZONE 'IST'` was indexed as India's time for one writer's rows, and as Israel's for the rest.

**Cause.** PostgreSQL marks those functions immutable, although they read that setting.

**Fix.** A view may not name an abbreviation, and one that comes from a column is read with `Default`. The first attempt only fixed that setting. Another tester then showed that `SELECT` differs once a database's setting changes, and that PostgreSQL 18 also consults the session's zone.

**Test.** `a_zones_abbreviation_has_one_meaning` in `tests/suite/postgres/views/dependencies.rs`.

**Cost.** A writer with another setting reads the file of abbreviations for each row of a view that has expressions.
