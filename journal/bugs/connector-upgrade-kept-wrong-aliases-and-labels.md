# The connector's upgrade took a failed body's aliases, and kept a former label

Harm: wrong answer
State: fixed
Found by: an independent tester of the operator's tools (a model)

**How it showed.** An alias lost an index whose last rebuild had failed. And an index in which 0a4003d0 had missed the renaming of a label stayed wrong.

**Cause.** That release went by the generation's aliases, and this one by the request's. Nothing distrusted its generations.

**Fix.** The migration records the generation's aliases as the former ones. It makes an index stale if an enum that it reads has ever been altered.

**Test.** `upgrade::connector_schema::an_upgrade_takes_no_alias_from_a_failed_body_and_mends_a_missed_label`.

**Cost.** One rebuild of those indexes.
