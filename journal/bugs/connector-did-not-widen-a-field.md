# With the connector, `integer` to `bigint` left the index stale

Harm: outage
State: partly fixed
Found by: an independent tester of the operator's tools (a model)

**How it showed.** A column that was mapped as `integer` became a `bigint`. Every automatic rebuild failed, until somebody gave another body.

**Cause.** [A field widened with its column](wider-type-or-new-key-was-refused.md) only in the extension.

**Fix.** Each of the connector's builds widens an accepted body by the same function. A new body must fit as it is.
Another tester showed that a body is still new if the column changes before its first build, or under the last release. The connector has no record of the types that it was written for. No fix has been tried.

**Test.** `managed::unreported_changes::a_field_widens_with_its_column`. `a_field_is_not_widened_before_its_first_build_or_across_the_upgrade` in `tests/known-issues` is expected to fail.

**Cost.** None.
