"""A revoked key's pin lasts for up to a day, and holds back `VACUUM`. `snapdex pins` does not say whose it is.

The manual admits this. CONTROL=1 takes no pin.
"""
from harness import run
from known_support import CONTROL, eventually


def check(c):
    c.create_indexed_table(replicas=2)
    c.execute("CREATE TABLE other AS SELECT generate_series(1, 1000) id")
    key = c.cli("keys", "create", "leaked", "--indexes", "t", "--rights", "search,pin").stdout.strip()
    if not CONTROL:
        c.http("POST", "/t/_search/point_in_time?keep_alive=24h", headers={"Authorization": f"Bearer {key}"})
    c.cli("keys", "revoke", "leaked").check_returncode()
    c.execute("DELETE FROM other")
    assert eventually(lambda: c.execute("VACUUM other") or c.execute("SELECT pg_relation_size('other')") == [(0,)], 8), (
        f"VACUUM of another table frees nothing, and the pins are {c.http('GET', '/_pins')[1]}")


run(check, "--postgres")
