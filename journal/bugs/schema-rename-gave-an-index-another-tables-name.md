# Renaming a schema gave an index another table's name

Harm: broken promise
State: fixed

**Found by** an independent tester of tables (a model).

**How it showed.** Once `public.t`'s index had been dropped, renaming the schema of `acme.t` made that index `t`.

**Cause.** The former name was compared with the candidates by its text alone.

**Fix.** A name of the form `SCHEMA.TABLE` keeps that form when its schema is renamed.

**Test.** `a_renamed_schema_does_not_give_an_index_the_name_that_another_had`.

**Cost.** None.
