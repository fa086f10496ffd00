# Default privileges on schemas made CREATE EXTENSION fail

Harm: other
State: fixed
Found by: an independent tester of everyday use (a model)

**How it showed.** After `ALTER DEFAULT PRIVILEGES GRANT ALL ON SCHEMAS`, the command failed with the advice to drop a schema that did not exist.

**Cause.** The script refuses a schema in which others may create, and PostgreSQL had just made one.

**Fix.** The script first revokes that right, if the schema is its own uncommitted work.

**Test.** `postgres::default_privileges::they_let_nobody_create_in_the_extensions_schema`.

**Cost.** None.
