"""With the connector, one insert on low disks holds up the deletions that would make room for it.

Steps: an index of about 25 MiB. Another program's file leaves the node low, by 2 MiB. The application inserts one row.
The operator does as the status says, and deletes nearly all the rows.
Expected (docs/disk-space.md): "Deletions go on", they free space, and the cluster recovers by itself.
Got: the deletions are behind the insert in the stream, which waits for room for ever. No search of any index is answered.
CONTROL=1 leaves out the insert. REMEDY=drop or truncate frees the space in that way instead.
"""
import os
import shutil
import subprocess
import time

from connector_support import CONTROL, answer, body, create_index, run
from core_support import give_small_disk, health

TEXT = "(SELECT string_agg(md5(random() || '.' || id || j), '') FROM generate_series(1, 20) j)"
REMEDIES = {"delete": "DELETE FROM t WHERE id > 10", "drop": "SELECT snapdex.drop_index('t')", "truncate": "TRUNCATE t"}


def check(c):
    [node] = c.nodes
    give_small_disk(c, node, 300)
    db = c.connect()
    db.execute("CREATE TABLE t (id bigint PRIMARY KEY, v text); CREATE TABLE other (id bigint PRIMARY KEY)")
    db.execute(f"INSERT INTO t SELECT id, {TEXT} FROM generate_series(1, 30000) id")
    create_index(db, "t", body(v="keyword"))
    create_index(db, "other")
    c.cli("cleanup")
    time.sleep(3)
    size = shutil.disk_usage(node["dir"]).free - (11 << 20)
    subprocess.run(["fallocate", "-l", str(size), f"{node['dir']}/filler"], check=True)
    time.sleep(3)
    if not CONTROL:
        db.execute("INSERT INTO other VALUES (1)")
    time.sleep(1)
    db.execute("SET statement_timeout = '30s'")
    db.execute(REMEDIES[os.environ.get("REMEDY", "delete")])
    end = time.monotonic() + 40
    while (free := shutil.disk_usage(node["dir"]).free >> 20) < 20 and time.monotonic() < end:
        time.sleep(1)
    reply = answer(c, "other", seconds=8)
    assert reply and free >= 20, f"{free} MiB are free, a search {'works' if reply else 'fails'}, and health says {health(c)['reasons']}"


run(check, "--nodes", "1")
