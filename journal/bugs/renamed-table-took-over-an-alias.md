# Under the connector, a renamed table took over another index's alias

Harm: wrong answer
State: fixed
Found by: an independent tester (a model)

**How it showed.** After `ALTER TABLE drafts RENAME TO shop`, the alias `shop` of `listings` gave the drafts, with green health.

**Cause.** An index has its table's present name, and a name hides an alias. The connector cannot refuse a renaming.

**Fix.** Such an index is called `SCHEMA.TABLE`, as with the extension. Letting every alias win would have the same fault the other way round, so each request records which of its aliases were hidden when it gave them, and those stay hidden until the connector sees that no index has the name. The first fix let only the same index hide them, and a tester found that a swap of tables then handed their name to the alias. The upgrade records that for the existing indexes.

**Test.** `managed::names`, and `upgrade::connector_schema::an_upgrade_from_format_10_fails_no_write_and_rebuilds_nothing`.

**Cost.** A new member, `hidden_aliases`, in `snapdex.request_details.asked`.
