"""What an operator does: statements, first answers, PostgreSQL's own tools, and the upgrade from the last release."""
import json
import os
import shutil
import signal
import subprocess
import time
from contextlib import suppress
from pathlib import Path

import psycopg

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


def first_answer(c, path, body=None, seconds=40, **options):
    """The first reply with the status 200, or else the last refusal as a text."""
    end = time.monotonic() + seconds
    status, reply = 0, "no answer"
    while status != 200 and time.monotonic() < end:
        with suppress(OSError):
            status, reply = c.http("POST" if body else "GET", path + ("&" if "?" in path else "?") + "timeout=2s", body, **options)
        if status != 200:
            time.sleep(.1)
    return reply if status == 200 else f"{status} {str(reply)[:400]}"


def first_count(c, index, seconds=40, **options):
    reply = first_answer(c, f"/{index}/_count", seconds=seconds, **options)
    return reply if isinstance(reply, str) else reply["count"]


def shown(c, index, body=None, seconds=20):
    """The hits' sources in the first answer, or else the last refusal as a text."""
    reply = first_answer(c, f"/{index}/_search", body, seconds)
    return reply if isinstance(reply, str) else [hit.get("_source") for hit in reply["hits"]["hits"]]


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


def call(db, function, table, body=None):
    if body is None:
        return db.execute(f"SELECT snapdex.{function}(%s)", [table])
    return db.execute(f"SELECT snapdex.{function}(%s, %s)", [table, json.dumps(body)])


def attempt(db, statement, arguments=None):
    """The rows, or else the error as a text."""
    try:
        result = db.execute(statement, arguments)
        return result.fetchall() if result.description else None
    except psycopg.Error as error:
        return f"{error.sqlstate}: {str(error).splitlines()[0]}"


def error_of(c, statement):
    """Runs the statement once, in a new session."""
    try:
        with c.connect() as db:
            db.execute(statement)
    except psycopg.Error as error:
        return str(error).splitlines()[0]


def keywords(*names, **more):
    return {"mappings": {"properties": {name: {"type": "keyword"} for name in names}}, **more}
