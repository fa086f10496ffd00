# A JSON column that became `text` showed its hidden members

Harm: leak
State: fixed
Found by: an independent tester (a model)

**How it showed.** The index was rebuilt by itself, and each hit had the whole text.

**Cause.** An exclusion of a member fitted nothing in a column of another type.

**Fix.** It then hides the whole column, unless it names a field or another column.

**Test.** `hidden_members::a_column_that_becomes_text_is_hidden_with_its_members`.
