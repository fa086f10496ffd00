"""No mapping can show one member of a JSON column and hide another.

The mapping names only `attrs.colour`. The column also has a private `cost`. The mapping's `_source` excludes `attrs.cost`, if that is accepted.
Expected: some mapping searches the colour and shows it, and keeps the cost from the search key.
Got: the exclusion is refused ("must show all of [attrs] or none"). Without it every hit has the cost, and the build gives no notice.
CONTROL=1 keeps the cost in a column of its own.
"""
import psycopg

from harness import run
from operations_support import CONTROL, call, keywords, shown


def check(c):
    db, notices, body = c.connect(), [], keywords("attrs.colour")
    db.execute("CREATE TABLE t (id int PRIMARY KEY, attrs jsonb, cost text)")
    db.execute("INSERT INTO t VALUES (1, %s, 'PRIVATE')", ['{"colour": "red"}' if CONTROL else '{"colour": "red", "cost": "PRIVATE"}'])
    db.add_notice_handler(lambda it: notices.append(it.message_primary))
    call(db, "create_index", "t", body)
    refusal = None
    try:
        call(db, "rebuild_index", "t", {"mappings": {"_source": {"excludes": ["attrs.cost"]}}})
    except psycopg.errors.InvalidParameterValue as error:
        refusal = error.diag.message_primary
    found = shown(c, "t")
    assert "PRIVATE" not in str(found), f"hits have {found}; the notices were {notices}, and the exclusion gets: {refusal}"


run(check, "--postgres", "--nodes", "1")
