# The connector went to another server than `psql`

Harm: broken promise
State: fixed
Found by: an independent tester (a model)

**How it showed.** With `postgresql://user@host/db?port=9699`, it logged in on 5432. Of two `host` options it used the first. `sslrootcert=system sslmode=disable` connected in the clear.

**Cause.** The driver appends each host and port, where libpq replaces them, and we passed the text through. No other Rust driver that we depend on reads it as libpq does.

**Fix.** Both forms are read into one value for each option, which the driver then gets. Lists of different lengths are refused. So are that pair of options, and a string that leaves its port or database to a variable that is set.

**Test.** The unit tests of `crates/cli/src/connection_string.rs`.

**Cost.** A string that relied on the first value, or listed hosts by repeating `host=`, must be written again.
