# A key for an empty name opened every tenant through a query string or a range

Harm: security
State: fixed
Found by: an independent tester of the clients (a model)

**How it showed.** Keys were issued for `tenant:"" AND state:live`, and for a range from the empty text to a run of `z`.

**Cause.** The parsers of query strings leave out a part that has no terms, before the filter is judged. The range was tried with a longer run of `z` than its end.

**Fix.** In a key's filter, such a part is refused where it would have been left out. A range with a lower end need not hold texts that begin with `z` to count as passing any value.

**Test.** `access::scoped_keys::a_filter_with_a_clause_that_has_no_condition_opens_no_row`.

**Cost.** A key's query string may not have a stop word as a part of its own.
