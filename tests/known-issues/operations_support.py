"""What the cases in `operations` share: PostgreSQL's own tools, and the upgrade from the last release."""
import os
import shutil
import signal
import subprocess
import time
from contextlib import suppress
from pathlib import Path

import harness
from harness import wait_for

CONTROL = bool(os.environ.get("CONTROL"))
PROGRAMS = "/usr/lib/postgresql/15/bin"
PRESENT = harness.BINARY


def shell(c, commands, check=True, timeout=300):
    """Runs commands in the cluster's folder, with PostgreSQL's tools pointed at its server."""
    host, port = c.stores[0]["sql"].split(":")
    env = {**os.environ, "PATH": f"{PROGRAMS}:{os.environ['PATH']}", "PGHOST": host, "PGPORT": port, "PGUSER": "postgres"}
    done = subprocess.run(["bash", "-eo", "pipefail", "-c", commands], cwd=c.dir, env=env, check=False, capture_output=True, text=True, timeout=timeout)
    if check and done.returncode:
        raise RuntimeError(f"{commands}: {done.stderr}")
    return done


def first_count(c, index, seconds=40, **options):
    """The first count that the index gives over HTTP, or else the last refusal."""
    end = time.monotonic() + seconds
    status, reply = 0, "no answer"
    while status != 200 and time.monotonic() < end:
        with suppress(OSError):
            status, reply = c.http("GET", f"/{index}/_count?timeout=2s", **options)
        time.sleep(.1)
    return reply["count"] if status == 200 else f"{status} {str(reply)[:300]}"


def health(c, node=0):
    reply = c.http("GET", "/_cluster/health", node=node)[1]
    return reply.get("status"), reply.get("reasons")


def data_folder(c):
    return Path(c.stores[0]["dir"]) / "data"


def stop(c, process, how=signal.SIGINT):
    c.signal(process, how)
    wait_for("a process to stop", lambda: not c.is_alive(process))


def start_postgres(c):
    c.start(c.stores[0])
    return wait_for("PostgreSQL to start", c.connect)


def restore_postgres(c, backup):
    """Steps 1 to 3 of "Restoring PostgreSQL" in docs/backup.md."""
    stop(c, c.stores[0])
    shutil.rmtree(data_folder(c))
    harness.copy_folder(c.dir / backup, data_folder(c))
    return start_postgres(c)


def run_released(check, *flags):
    """As `harness.run`, on a cluster of the last release."""
    harness.BINARY = str(harness.RELEASED / "snapdex")
    harness.run(check, *flags, env={"SNAPDEX_EXTENSION": str(harness.RELEASED / "extension")})


def upgrade(c, how=signal.SIGINT):
    """Stops every member, and starts it again with the present release."""
    harness.BINARY = PRESENT
    for process in c.stores + c.nodes:
        if c.is_alive(process):
            stop(c, process, how)
        process["command"][0] = PRESENT
    for process in c.stores + c.nodes:
        c.start(process)
    return wait_for("the database to start", c.connect)
