"""An inferred mapping makes a bare `numeric` a `double`, so its ranges and sums differ from SQL's.

Two amounts differ in their 18th digit, and a `range` asks for those above the smaller.
Expected: one row, as in SQL.
Got: none. Only a notice at the build has said so.
CONTROL=1 declares the column `numeric(18, 2)`.
"""
from connector_support import CONTROL, search
from harness import run
from operations_support import call

SMALLER, LARGER = "1000000000000000.01", "1000000000000000.02"


def check(c):
    db = c.connect()
    db.execute(f"CREATE TABLE t (id int PRIMARY KEY, amount numeric{'(18, 2)' * CONTROL}); INSERT INTO t VALUES (1, {SMALLER}), (2, {LARGER})")
    call(db, "create_index", "t")
    found = search(db, "t", {"query": {"range": {"amount": {"gt": SMALLER}}}})["hits"]["total"]["value"]
    assert found == 1, f"SQL finds one row, and the search {found}"


run(check, "--postgres", "--nodes", "1")
