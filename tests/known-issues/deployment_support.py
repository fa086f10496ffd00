"""A cluster as docs/deploy.md and docs/failover.md set it up: nodes from snapdex.toml, and PostgreSQL by `initdb` and `pg_ctl`.

Every host is an address of 10.0.0.0/24 on the loopback of the case's network namespace. It needs `postgres/install`.
"""
import base64
import os
import signal
import subprocess
import time

import psycopg

import harness
from harness import BINARY, wait_for
from operations_support import PROGRAMS
from standbys_support import kill_postgres

CONTROL = os.environ.get("CONTROL") == "1"
NOBODY = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]


class Site:
    def __init__(self, folder):
        self.dir, self.children, self.nodes = folder, {}, [1, 2, 3]
        secret = base64.b64encode(os.urandom(32)) + b"\n"
        for name in "secret", "pg-secret":
            (folder / name).write_bytes(secret)
            (folder / name).chmod(0o600)
        os.chown(folder / "pg-secret", 65534, 65534)
        self.write_config()
        self.admin = self.cli("keys", "admin").stdout.strip()

    def write_config(self, primary=11):
        nodes = "".join(f'node-{n} = {{ address = "10.0.0.{n}:9400", http = "10.0.0.{n}:9200", dir = "node-{n}" }}\n' for n in self.nodes)
        (self.dir / "snapdex.toml").write_text(
            f'cluster = "shop"\nsecret_file = "secret"\n[nodes]\n{nodes}[stores]\n'
            f'db = {{ address = "10.0.0.{primary}:9650", sql = "10.0.0.{primary}:5432" }}\n')

    def env(self):
        return {**os.environ, "PATH": f"{PROGRAMS}:{os.environ['PATH']}", "PGUSER": "postgres", "PGPASSWORD": "pw", "HOME": str(self.dir), "LC_ALL": "C"}

    def spawn(self, name, *command):
        with open(self.dir / f"{name}.log", "ab") as log:
            self.children[name] = subprocess.Popen(command, stdout=log, stderr=log, cwd=self.dir, env=self.env())

    def stop(self, name, how=signal.SIGTERM):
        self.children[name].send_signal(how)
        self.children[name].wait()

    def shell(self, commands, user=True, check=True):
        done = subprocess.run([*(NOBODY if user else []), "bash", "-eo", "pipefail", "-c", commands], cwd=self.dir, env=self.env(), capture_output=True, text=True, check=False)
        if check and done.returncode:
            raise RuntimeError(f"{commands}: {done.stdout} {done.stderr}")
        return done.stdout + done.stderr

    def cli(self, *words, timeout=120):
        return subprocess.run([BINARY, *words, "--config", "snapdex.toml"], cwd=self.dir, env=self.env(), capture_output=True, text=True, timeout=timeout, check=False)

    def tell(self, *words, timeout=120):
        began = time.monotonic()
        try:
            done = self.cli(*words, timeout=timeout)
        except subprocess.TimeoutExpired as late:
            print("snapdex", *words, "-> STILL RUNNING", late.stderr)
            return None
        print("snapdex", *words, f"-> {done.returncode} in {time.monotonic() - began:.1f} s:", (done.stdout + done.stderr).strip())
        return done.returncode

    def start_node(self, n, *flags):
        self.spawn(f"node-{n}", BINARY, "node", "--config", "snapdex.toml", "--name", f"node-{n}", "--memory", "512", "--cores", "2", *flags)

    def settings(self, host):
        return {"shared_preload_libraries": "snapdex", "snapdex.cluster": "shop", "snapdex.secret_file": f"{self.dir}/pg-secret",
                "snapdex.nodes": ",".join(f"node-{n}=10.0.0.{n}:9400" for n in (1, 2, 3)), "snapdex.store": f"db=10.0.0.{host}:9650",
                "unix_socket_directories": "", "dynamic_shared_memory_type": "mmap", "shared_buffers": "32MB", "max_wal_size": "128MB"}

    def configure(self, host, data=None, **more):
        settings = {**self.settings(host), "listen_addresses": f"10.0.0.{host}", **more}
        with open(self.dir / (data or f"pg{host}") / "postgresql.conf", "a") as file:
            file.writelines(f"{name} = '{value}'\n" for name, value in settings.items())

    def initdb(self, host, data=None, flags="", **more):
        data = data or f"pg{host}"
        self.shell(f"initdb -N -U postgres -E UTF8 -A trust {flags} -D {data}; printf 'host all all all trust\\nhost replication all all trust\\n' >> {data}/pg_hba.conf")
        self.configure(host, data, **more)

    def pg_start(self, host, data=None):
        self.shell(f"pg_ctl -w -D {data or f'pg{host}'} -l pg{host}.log start")

    def pg_stop(self, host, mode="fast", data=None):
        self.shell(f"pg_ctl -w -D {data or f'pg{host}'} -m {mode} stop")

    def clone(self, host, primary=11, **more):
        self.shell(f"pg_basebackup -h 10.0.0.{primary} -R -c fast -D pg{host}")
        self.configure(host, **more)
        self.pg_start(host)

    def power_cut(self, host):
        """Kills all of a server's processes."""
        kill_postgres(self.dir / f"pg{host}")

    def connect(self, host=None, database="postgres"):
        hosts = [host] if host else [11, 12, 13]
        return psycopg.connect(host=",".join(f"10.0.0.{it}" for it in hosts), user="postgres", password="pw", dbname=database, connect_timeout=3,
                               autocommit=True, prepare_threshold=None, target_session_attrs="any" if host else "primary")

    def sql(self, statement, host=None, database="postgres"):
        with wait_for("a session", lambda: self.connect(host, database)) as db:
            result = db.execute(statement)
            return result.fetchall() if result.description else None

    def attempt(self, statement, host=None, database="postgres"):
        try:
            return self.sql(statement, host, database)
        except psycopg.Error as error:
            return f"{error.sqlstate}: {error}"

    def http(self, method, path):
        return harness.request(f"10.0.0.{self.nodes[0]}:9200", method, path, headers={"Authorization": f"Bearer {self.admin}"})

    def status(self):
        return self.http("GET", "/_status")[1]

    def health(self):
        reply = self.http("GET", "/_cluster/health")[1]
        return reply.get("status"), reply.get("reasons")

    def wait_green(self, seconds=60):
        wait_for("green health", lambda: self.health()[0] == "green", seconds)

    def wait_standbys(self, *hosts, seconds=60):
        def ready():
            return {it["address"] for it in (self.status().get("replication") or {}).get("standbys", []) if it["can_take_over"]}
        wait_for("the standbys", lambda: ready() >= {f"10.0.0.{it}:9650" for it in hosts}, seconds)

    def set_up(self, rows=2000, **settings):
        """Starts the nodes and a primary on host 11, and indexes the table `t`."""
        for n in self.nodes:
            self.start_node(n)
        self.initdb(11, **settings)
        self.pg_start(11)
        self.wait_green()
        self.sql("CREATE EXTENSION IF NOT EXISTS snapdex")
        self.sql(f"CREATE TABLE t (id bigint PRIMARY KEY, w int, n int, v bigint); INSERT INTO t SELECT g, -1, 0, 100 FROM generate_series(1, {rows}) g")
        self.sql("SELECT snapdex.create_index('t')")


def run(check):
    """As `harness.run`, without `snapdex dev`."""
    folder = harness.isolate()
    folder.chmod(0o777)
    subprocess.run(["ip", "address", "add", "10.0.0.254/24", "dev", "lo"], check=True)
    harness.judge(lambda: check(Site(folder)), folder)
