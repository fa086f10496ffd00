# A comment could swallow a query

Harm: loss
State: fixed
Found by: an independent tester (a model)

**How it showed.** A file that began with a `//` line, sent without its line breaks, matched every row. A lone carriage return did not end a comment, so the member after it was lost. `_count?q=` dropped the body's query, and a blank line of `_msearch` was a search of every row.

**Cause.** What was left of the text was blank, and a blank body is `{}`. The library that strips comments ends one only at a line feed.

**Fix.** A body that is blank only once its comments are gone is refused, and so are the last two requests. Carriage returns become line feeds before comments are stripped.

**Test.** `tests/suite/sql_bodies.rs`, with the extension, the connector and the stand-in.
