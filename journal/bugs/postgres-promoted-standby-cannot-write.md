# After a promotion on another host, indexed tables could not be written

Harm: hang
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** The standby had its primary's settings, so its relay could not bind its address and exited each
second. Every write to an indexed table failed (`promoted_standby_cannot_write`).

**Cause.** The relay needed its port before it would serve backends.

**Fix.** A server that does not own the cluster serves backends without the port, keeps trying to bind it, and refuses
builds with the reason meanwhile. One that owns the cluster still needs the port, since it may be a copy that runs
beside its original.

**Test.** `postgres::standbys_and_copies::a_promoted_standby_that_lacks_its_primarys_address_takes_writes`.

**Cost.** None.
