# The parameter types of prepared commands filled a store's memory

Harm: crash
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** `parameter_types_exhaust_memory`.

**Cause.** A prepared statement's lists of parameters and columns were not charged.

**Fix.** They are charged to the session.

**Test.** `the_declared_types_of_parameters_are_charged`.

**Cost.** None.
