# One role could use up the replicas, and so stop `TRUNCATE` for everybody

Harm: hang
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** A role indexed four empty tables with about 1,024 shards each. A superuser's `TRUNCATE` and `rebuild_index` of another table were then refused (`one_role_uses_up_replicas`).

**Cause.** There was one limit for all roles, and it counted a generation together with the one that it replaces.

**Fix.** Of those two, only the larger counts. A role that is no superuser cannot give one owner's indexes more replicas than then stay free.

**Test.** The tests in `replica_quota` of the link.

**Cost.** During rebuilds the nodes may hold up to twice the limit. Without a superuser, one owner gets half of it.
