# A table called "shop.listings" answered for `shop.listings`

Harm: security
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** A role that could create a table on another's search path made one with a dot in its name. Even a
superuser's search of the qualified name then returned its rows (`qualified_name_is_hijacked`).

**Cause.** The text was tried as a table's own name first, and as an SQL name second.

**Fix.** A quoted name, or a name in a schema that exists, has only SQL's meaning, even if there is no such table.

**Test.** The scenario `postgres/tables/named_like_a_qualified_name`.

**Cost.** A table whose name begins with a schema's name and a dot must be quoted.
