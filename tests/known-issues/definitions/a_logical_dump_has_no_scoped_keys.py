"""A restore of pg_dumpall on a new server, with empty nodes, loses every scoped key.

Steps: make a scoped key, and dump the server. Empty the nodes' folders, run initdb with the same settings, and restore.
Expected: the index is rebuilt, and the key still works.
Got: the key gets 401. The keys are in the database's folder, and in none of its tables.
CONTROL=1 restores a base backup instead.
"""
import shutil
import time

from harness import run, wait_for
from operations_support import CONTROL, data_folder, first_count, restore_postgres, shell


def make_empty_server(c, folder):
    """Runs initdb, and gives the result the settings and the password of the present server."""
    owner = data_folder(c).owner()
    shell(c, f"""install -d -m 700 -o {owner} {folder}; printenv PGPASSWORD > password; chmod 644 password
        runuser -u {owner} -- initdb --no-sync -U postgres -E UTF8 --no-locale --pwfile password {folder}
        cp -p {data_folder(c)}/*.conf {folder}""")


def check(c):
    c.create_indexed_table(replicas=2)
    c.execute("INSERT INTO t SELECT generate_series(1, 10)")
    key = {"Authorization": f"Bearer {c.http('PUT', '/_keys/shop', {'indexes': ['t']})[1]['key']}"}
    if first_count(c, "t", headers=key) != 10:
        raise RuntimeError("the key does not work")
    time.sleep(5)  # The database gets its copy of the keys.
    shell(c, "pg_dumpall -f all.sql")
    if CONTROL:
        shell(c, "pg_basebackup --checkpoint=fast --no-sync --pgdata new")
    else:
        make_empty_server(c, "new")

    with c.stopped(*c.nodes):
        for node in c.nodes:
            shutil.rmtree(node["dir"])
        restore_postgres(c, "new")
    if not CONTROL:
        shell(c, "psql -X -f all.sql")
    wait_for("a rebuild", lambda: c.cli("rebuild", "t").returncode == 0)
    if first_count(c, "t") != 10:
        raise RuntimeError("the index was not rebuilt")
    count = first_count(c, "t", 5, headers=key)
    assert count == 10, f"the key gets {count}"


run(check, "--postgres")
