"""`/metrics` tells anybody how many rows a table with row-level security has.

A table with row-level security has 37 rows and an index. A client with no key reads /metrics.
Expected: it does not learn that number.
Got: `snapdex_live_versions{index="patients",…} 37`, though the search key gets 403 for that count.
CONTROL=1 builds no index.
"""
import json
import re

import harness
from connector_support import await_upkeep
from operations_support import CONTROL, call, keywords


def check(c):
    db = c.connect()
    db.execute("""CREATE TABLE patients (id int PRIMARY KEY, doctor text); INSERT INTO patients SELECT generate_series(1, 37), 'a';
        ALTER TABLE patients ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON patients USING (doctor = current_user)""")
    if not CONTROL:
        call(db, "create_index", "patients", keywords("doctor"))
    await_upkeep()
    c.authorization = {"Authorization": "Bearer " + json.loads((c.dir / "cluster.json").read_text())["keys"]["search"]}
    with_key = c.http("GET", "/patients/_count")[0]
    c.authorization = {}
    lines = re.findall(r'snapdex_\w+\{[^}]*"patients"[^}]*\} 37\b', str(c.http("GET", "/metrics")[1]))
    assert not lines, f"the search key gets {with_key} for the count, and with no key /metrics has {lines[0]}"


harness.run(check, "--postgres", "--nodes", "1")
