"""A standby that has its primary's address among its settings is never enrolled, and cannot listen once it is promoted.

Expected: it takes writes. Got: writes to an indexed table fail until an operator says that it is the only primary.
"""
import os
import re
import shutil
import signal
import subprocess
from pathlib import Path

import psycopg

from harness import run, wait_for

PROGRAMS = "/usr/lib/postgresql/15/bin"
PRIMARYS_ADDRESS = "192.0.2.9"


def check(c):
    # The primary has an address of its own, as in the documents' example.
    subprocess.run(["ip", "address", "add", f"{PRIMARYS_ADDRESS}/32", "dev", "lo"], check=True)
    db = c.connect()
    db.execute("CREATE TABLE t (id bigint PRIMARY KEY, a text); INSERT INTO t VALUES (1, 'x')")
    db.execute("""SELECT snapdex.create_index('t', '{"mappings": {"properties": {"a": {"type": "keyword"}}}}')""")
    db.execute(f"ALTER SYSTEM SET snapdex.store = 'store-1={PRIMARYS_ADDRESS}:9650'")

    # The primary reaches its folder through a descriptor, which the standby lacks.
    [libraries] = db.execute("SHOW dynamic_library_path").fetchone()
    libraries = re.sub(r"/proc/self/fd/\d+", c.stores[0]["dir"], libraries)
    host, port = c.stores[0]["sql"].split(":")
    data = Path(c.stores[0]["dir"]) / "data"
    standby = data.with_name("standby")
    standby.mkdir(0o700)
    shutil.chown(standby, data.owner())

    def program(name, *words):
        subprocess.run([f"{PROGRAMS}/{name}", *words], user=data.owner(), cwd="/", check=True, stdout=subprocess.DEVNULL)

    program("pg_basebackup", "-h", host, "-p", port, "-U", "postgres", "-D", standby, "-R", "--checkpoint=fast", "--no-sync")
    shutil.chown(shutil.copy(os.environ["SNAPDEX_SECRET_FILE"], standby / "secret"), data.owner())
    program("pg_ctl", "start", "-D", standby, "-o", f"-p 9699 -c snapdex.secret_file={standby}/secret -c dynamic_library_path='{libraries}'", "-l", standby / "log")

    # The primary's machine dies, and its address goes with it.
    c.signal(c.stores[0], signal.SIGQUIT)
    wait_for("the primary to stop", lambda: not c.is_alive(c.stores[0]))
    subprocess.run(["ip", "address", "del", f"{PRIMARYS_ADDRESS}/32", "dev", "lo"], check=True)
    promoted = psycopg.connect(host=host, port=9699, user="postgres", autocommit=True)
    promoted.execute("SELECT pg_promote()")
    try:
        promoted.execute("SET snapdex.timeout = '20s'; INSERT INTO t VALUES (2, 'x')")
    except psycopg.Error as error:
        reasons = [line for line in (standby / "log").read_text().splitlines() if "relay cannot" in line]
        raise AssertionError(f"{str(error).splitlines()[0]}: {reasons[:1]}") from None


run(check, "--postgres")
