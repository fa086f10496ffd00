"""The connector's `wait_for_index` repeats an old error after a later build has succeeded.

With the connector, a body with a typo is refused, and the index keeps its definition. Later the table is truncated, and the index is rebuilt by itself.
Expected: `wait_for_index` returns once that build has succeeded.
Got: it raises the typo's error, even after the new index has answered.
CONTROL=1 gives no such body.
"""
from connector_support import await_upkeep, build, run
from operations_support import CONTROL, attempt, call, keywords, shown

WAIT = "SELECT snapdex.wait_for_index('t')"


def check(c):
    db = c.connect()
    db.execute("CREATE TABLE t (id int PRIMARY KEY, note text); INSERT INTO t VALUES (1, 'old')")
    build(db, "create_index", "t", keywords("note"))
    if not CONTROL:
        call(db, "rebuild_index", "t", {"mappings": {"properties": {"note": {"type": "kyeword"}}}})
        attempt(db, WAIT)
    db.execute("TRUNCATE t; INSERT INTO t VALUES (1, 'new')")
    await_upkeep()
    if shown(c, "t") != [{"note": "new"}]:
        raise TimeoutError("the index was not rebuilt")
    outcome = attempt(db, WAIT)
    assert not isinstance(outcome, str), f"the last build has succeeded, and wait_for_index raises {outcome}"


run(check, "--nodes", "1")
