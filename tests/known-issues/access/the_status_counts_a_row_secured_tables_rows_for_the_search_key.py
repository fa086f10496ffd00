"""`/_status` tells the search key how many rows a table with row-level security has.

A table with row-level security has 37 rows and an index. A client with the search key reads /_status.
Expected: it does not learn that number.
Got: a replica's `live_versions` is 37, though that key gets 403 for the count.
CONTROL=1 builds no index.
"""
import json

from connector_support import await_upkeep
from harness import run
from operations_support import CONTROL, call, keywords


def check(c):
    db = c.connect()
    db.execute("""CREATE TABLE patients (id int PRIMARY KEY, doctor text); INSERT INTO patients SELECT generate_series(1, 37), 'a';
        ALTER TABLE patients ENABLE ROW LEVEL SECURITY""")
    if not CONTROL:
        call(db, "create_index", "patients", keywords("doctor"))
    await_upkeep()
    c.authorization = {"Authorization": "Bearer " + json.loads((c.dir / "cluster.json").read_text())["keys"]["search"]}
    assert '"live_versions": 37' not in json.dumps(c.http("GET", "/_status")[1]), "the status has the number of rows"


run(check, "--postgres", "--nodes", "1")
