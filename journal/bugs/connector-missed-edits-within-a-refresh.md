# Own edits within `REFRESH MATERIALIZED VIEW` were missed

Harm: wrong answer
State: fixed
Found by: an independent tester of the connector (a model)

A view's query called a function that deleted a row. The transaction's next search still had it.

**Cause.** Changed keys are noted in a setting, and PostgreSQL undoes all settings after a security-restricted operation.

**Fix.** A write from within a function tests for such an operation, by a command that is forbidden there. It then leaves locks that make the transaction's searches of its edits fail, as after `RESET ALL`.

**Test.** `managed::own_edits::edits_whose_notes_a_refresh_has_undone_are_refused`.

**Cost.** Each changed row reads its call stack. One that a function, trigger or cascade changes also raises and catches an error. In three runs on a busy machine, an update of 5,000 rows took 46 to 60 ms in place of 39 to 41, and from a function 61 to 66 in place of 48 to 52.
