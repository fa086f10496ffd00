# A short valid statement was parsed for ever, and a few stopped all SQL

Harm: hang
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** `a_short_statement_is_parsed_for_ever`: nested calls of `pg_catalog.floor`.

**Cause.** After a full stop, the parser tried the keyword's own syntax and then a call, so each level doubled the work. Nothing limited its work.

**Fix.** A word after a full stop is never a keyword. The parser's dialect also counts the expressions that it begins, and stops it with 54001.

**Test.** `nested_calls_with_a_schema_are_parsed_once` and `the_parser_may_not_backtrack_for_long`.

**Cost.** The dialect must be compared with the parser's own at each upgrade.
