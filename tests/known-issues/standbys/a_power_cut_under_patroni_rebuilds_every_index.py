"""Under Patroni, a power cut of the primary's machine has every index rebuilt.

Patroni runs the primary, with the manual's settings and the usual `use_pg_rewind`. Patroni and PostgreSQL are killed together, and Patroni is started again,
as after a reboot. It recovers the server in single-user mode, starts it as a standby, and promotes it.
Expected: the index is kept. Nothing is lost or copied, and none of the causes in docs/failover.md applies.
Got: "this is a copy of a server that had not been shut down", and searches fail until every index has been rebuilt.
With CONTROL=1 only PostgreSQL is killed, and Patroni restarts it.
"""
import json
import os
import shutil
import subprocess
import time
from pathlib import Path

from harness import CHECKOUT, wait_for
from standbys_support import CONTROL, crash, create_table, run_with_standbys, shut_down, status

PROGRAMS = CHECKOUT / "target/patroni/bin"


def check(c):
    [server] = c.stores
    home = Path(server["dir"])
    create_table(c, server)
    binaries = Path(os.readlink(f"/proc/{c.pid(server)}/exe")).parent
    shut_down(c, server)

    settings = home / "store.conf"
    settings.write_text(settings.read_text().replace("/proc/self/fd/9", str(home)))
    user = (home / "data").owner()
    shutil.chown(home, user)
    login = {"username": "postgres", "password": c.password}
    (home / "patroni.yml").write_text(json.dumps({
        "scope": "shop", "name": "one", "restapi": {"listen": "127.0.0.1:8008", "connect_address": "127.0.0.1:8008"},
        "etcd3": {"hosts": "127.0.0.1:2379"},
        "bootstrap": {"dcs": {"loop_wait": 1, "ignore_slots": [{"name": "snapdex", "type": "physical"}],
                              "postgresql": {"use_pg_rewind": True, "parameters": {"max_connections": 600, "max_prepared_transactions": 100}}}},
        "watchdog": {"mode": "off"},
        "postgresql": {"listen": server["sql"], "connect_address": server["sql"], "data_dir": f"{home}/data", "bin_dir": str(binaries),
                       "pgpass": f"{home}/pgpass", "authentication": {"superuser": login, "replication": login}}}))
    log = (c.dir / "logs" / f"{server['name']}.log").open("ab")
    subprocess.Popen([PROGRAMS / "etcd", "--data-dir", c.dir / "etcd", "--listen-client-urls", "http://127.0.0.1:2379",
                      "--advertise-client-urls", "http://127.0.0.1:2379"], stderr=subprocess.DEVNULL)

    def start_patroni():
        return subprocess.Popen([PROGRAMS / "patroni", "patroni.yml"], cwd=home, user=user, stdout=log, stderr=log)

    def generations():
        wait_for("an answer", lambda: c.http("GET", "/t/_count?timeout=2s")[0] == 200, 90)
        return [it["generation"] for it in status(c)["indexes"]]

    patroni = start_patroni()
    before = generations()
    time.sleep(5)
    if not CONTROL:
        patroni.kill()
    pid_file = home / "data/postmaster.pid"
    (home / "pid").write_text(pid_file.read_text().split()[0])
    crash(c, server)
    if not CONTROL:
        start_patroni()
    after = generations()
    reasons = [line for line in c.log(server).splitlines() if "rebuilt" in line or "single user" in line]
    assert after == before, f"the index was rebuilt: {reasons}"


run_with_standbys(check, 0)
