"""A rebuild keeps `_source` unless the body gives it, also for an index that cb9dfb1e built.

On cb9dfb1e's stand-in, an index excludes `private_*`. After the upgrade, a rebuild makes `private_cost` searchable, and gives no `_source`.
Expected: it stays out of the hits, or the rebuild asks for `_source`.
Got: every hit shows it.
CONTROL=1 creates the index after the upgrade.
"""
import json

import harness
from operations_support import CONTROL, keywords, run_released, shown, upgrade


def check(c):
    c.execute("CREATE TABLE t (id bigint PRIMARY KEY, note text, private_email text, private_cost text)")
    c.execute("INSERT INTO t VALUES (1, 'public', 'PRIVATE', 'PRIVATE')")
    body = keywords("note", "private_email")
    body["mappings"]["_source"] = {"excludes": ["private_*"]}
    if CONTROL:
        upgrade(c)
    c.execute(f"SELECT snapdex.create_index('t', '{json.dumps(body)}')")
    if not CONTROL:
        upgrade(c)
    c.execute(f"SELECT snapdex.rebuild_index('t', '{json.dumps(keywords('note', 'private_email', 'private_cost'))}')")
    found = shown(c, "t")
    assert "PRIVATE" not in str(found), f"the hits are {found}"


harness.RELEASED = harness.RELEASED.with_name("cb9dfb1e")
run_released(check, "--nodes", "1", "--stores", "1")
