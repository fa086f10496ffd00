# One role could use up every other role's tokens

Harm: broken promise
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** A role with no privileges took all the memory for tokens in a few idle sessions. Every other
transaction then got only 16 (`one_role_uses_up_tokens`).

**Cause.** There was one limit for all roles together.

**Fix.** A role is refused once it holds as much as is still free. The total is doubled, so that a role by itself can
hold as many as before.

**Test.** The scenario `postgres/searching/too_many_tokens`.

**Cost.** The relay may use 128 MiB for tokens instead of 64.
