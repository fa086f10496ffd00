# Nested statements overflowed the leading store's stack

Harm: crash
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** `nested_statements_overflow_the_stack`: the word `DESCRIBE`, 150 times.

**Cause.** The parser reads statements within statements with large frames, and with no check on the stack.

**Fix.** Only the kinds of statement that the stand-in runs reach the parser, and none of those contains another. A stack that is grown for a deep tree also has 4 MiB more.

**Test.** `statements_within_statements_do_not_overflow_the_stack`.

**Cost.** None.
