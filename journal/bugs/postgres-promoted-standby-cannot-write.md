# After a promotion on another host, indexed tables could not be written

Harm: hang
State: open, with no safe fix
Found by: the independent reviews of `160fd60`

**How it showed.** The standby had its primary's settings, so its relay could not bind its address and exited each
second. Every write to an indexed table failed (`promoted_standby_cannot_write`).

**Cause.** The relay needed its port before it would serve backends.

**Fix.** A server that does not own the cluster serves backends without the port, keeps trying to bind it, and refuses
builds with the reason meanwhile. One that owns the cluster still needs the port, since it may be a copy that runs
beside its original.

That let [two servers commit](unenrolled-standby-commits.md), so it was undone for writes to indexed tables. Such a server cannot be told from a staging copy beside a
primary that is briefly silent. It may neither end the epoch nor commit beside it, and waits for `snapdex.start_over()` with `snapdex.only_primary`.

**Test.** `postgres::standbys_and_copies::a_promoted_standby_that_lacks_its_primarys_address_takes_writes_on_an_operators_word`. The first script is kept as
`tests/known-issues/standbys/a_promoted_standby_without_its_address_cannot_write.py`.

**Cost.** A standby that has its primary's `snapdex.store` needs an operator after its promotion.
