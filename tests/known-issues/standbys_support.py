"""What the cases about standbys share. A *server* is one of `Cluster.stores` under `dev --postgres --standbys N`."""
import os
import signal
from contextlib import suppress
from pathlib import Path

import psycopg

from harness import postgres_version, run, wait_for

CONTROL = os.environ.get("CONTROL") == "1"
COUNT = """SELECT (snapdex.search('t', '{"size": 0, "track_total_hits": true}') #>> '{hits,total,value}')::int, (SELECT count(*) FROM t)"""


def run_with_standbys(check, standbys, *flags):
    """POSTGRES=18 chooses that version."""
    major = int(os.environ.get("POSTGRES", "15"))
    os.environ.update(postgres_version(major) if major != 15 else {})
    run(check, "--postgres", "--standbys", str(standbys), *flags)


def session(c, server, database="postgres"):
    host, port = server["sql"].split(":")
    return psycopg.connect(host=host, port=port, user="postgres", password=c.password, dbname=database,
                           connect_timeout=5, autocommit=True, prepare_threshold=None)


def query(c, server, statement, database="postgres"):
    with wait_for("a session", lambda: session(c, server, database)) as db:
        result = db.execute(statement)
        return result.fetchall() if result.description else None


def configure(c, server, name, value):
    """`None` resets the setting."""
    query(c, server, f"ALTER SYSTEM RESET {name}" if value is None else f"ALTER SYSTEM SET {name} = '{value}'")
    query(c, server, "SELECT pg_reload_conf()")


def stop_streaming(c, standby):
    configure(c, standby, "primary_conninfo", "")
    wait_for("streaming to stop", lambda: not query(c, standby, "SELECT 1 FROM pg_stat_wal_receiver"))


def catch_up(c, primary, standby):
    [[end]] = query(c, primary, "SELECT pg_current_wal_flush_lsn()")
    wait_for("the standby to catch up", lambda: query(c, standby, f"SELECT pg_last_wal_replay_lsn() >= '{end}'")[0][0])


def address(server):
    return server["command"][server["command"].index("--stores") + 1].split("=")[1]


def status(c, node=0):
    return c.http("GET", "/_status", node=node)[1]


def wait_until_ready(c, *standbys, seconds=60):
    """Until the status says that each could take over without a rebuild."""
    def ready():
        return {it["address"] for it in (status(c).get("replication") or {}).get("standbys", []) if it["can_take_over"]}
    wait_for("the standbys to be ready", lambda: ready() >= set(map(address, standbys)), seconds)


def crash(c, server):
    kill_postgres(Path(server["dir"], "data"))


def kill_postgres(data):
    """Kills all the processes of the server that has this data folder."""
    postmaster = int((data / "postmaster.pid").read_text().split()[0])
    os.kill(postmaster, signal.SIGSTOP)
    pids = [*map(int, Path(f"/proc/{postmaster}/task/{postmaster}/children").read_text().split()), postmaster]
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
    wait_for("the server to die", lambda: not any(Path(f"/proc/{pid}/cwd").exists() for pid in pids))
    (data / "postmaster.pid").unlink()


def shut_down(c, server):
    c.signal(server, signal.SIGINT)
    wait_for("the server to stop", lambda: not c.is_alive(server))


def start(c, server):
    child = c.start(server)
    wait_for("the server to start", lambda: c.pid(server) == child.pid)
    query(c, server, "SELECT 1")


def promote(c, standby):
    query(c, standby, "SELECT pg_promote(false)")
    wait_for("the promotion", lambda: query(c, standby, "SELECT NOT pg_is_in_recovery()")[0][0], 120)


def create_table(c, primary, rows=100):
    query(c, primary, f"CREATE TABLE t (id bigint PRIMARY KEY, n int); INSERT INTO t SELECT g, 0 FROM generate_series(1, {rows}) g")
    query(c, primary, "SELECT snapdex.create_index('t')")


def cut_off(server):
    """Rules for `drop_packets` that keep a stopped server from every member once it starts. The other server keeps its open connections."""
    return [f"tcp dport {address(server).split(':')[1]}", "meta skuid nobody tcp dport { 9400-9409, 9650-9659 } tcp flags & (syn | ack) == syn"]
