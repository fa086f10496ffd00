# With the connector, `integer` to `bigint` left the index stale

Harm: outage
State: fixed
Found by: an independent tester of the operator's tools (a model)

**How it showed.** A column that was mapped as `integer` became a `bigint`. Every automatic rebuild failed, until somebody gave another body.

**Cause.** [A field widened with its column](wider-type-or-new-key-was-refused.md) only in the extension.

**Fix.** Each of the connector's builds widens an accepted body by the same function. A new body must fit as it is.

**Test.** `managed::unreported_changes::a_field_widens_with_its_column`.

**Cost.** None.
