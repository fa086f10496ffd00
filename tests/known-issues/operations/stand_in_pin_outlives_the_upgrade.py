"""On the stand-in, a pin from before the upgrade from 86db9f1a cannot be searched, but goes on holding cleanup back.

Expected: "Pins from before the upgrade end" (CHANGELOG.md), so cleanup removes what only they saw.
Got: `snapdex pins` lists it until it expires, up to 24 hours later, and the stores keep its versions.
CONTROL=1 makes no pin.
"""
from operations_support import CONTROL, first_count, run_released, upgrade


def check(c):
    c.create_indexed_table(replicas=2)
    c.execute("INSERT INTO t VALUES (1), (2), (3)")
    if not CONTROL:
        c.http("POST", "/t/_search/point_in_time?keep_alive=24h")
    upgrade(c)
    assert first_count(c, "t") == 3, "the upgrade did not rebuild the index"
    c.execute("DELETE FROM t")
    c.cli("cleanup")
    pins = c.http("GET", "/_pins")[1]["pins"]
    assert not pins, f"{pins} is open, and a store has the versions {c.http('GET', '/_status')[1]['stores'][0]['versions']}"


run_released(check)
