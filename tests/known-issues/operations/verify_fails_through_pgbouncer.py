"""`snapdex verify` and `rebuild` fail through PgBouncer in transaction mode, since they prepare and execute in separate transactions.

Expected: a right index is verified every time.
Got: exit 2, with `prepared statement "s0" does not exist`.
It needs `pgbouncer` on the path. CONTROL=1 pools sessions.
"""
import subprocess

from harness import BINARY, run, wait_for
from operations_support import CONTROL, shell


def check(c):
    c.create_indexed_table(replicas=2)
    settings = c.dir / "pgbouncer.ini"
    settings.write_text(f"""[databases]
postgres = host=127.0.0.1 port=9600 user=postgres password={c.password}
[pgbouncer]
listen_addr = 127.0.0.1
unix_socket_dir =
auth_type = any
server_round_robin = 1
pool_mode = {"session" if CONTROL else "transaction"}
""")
    subprocess.Popen(["pgbouncer", "--quiet", "--user=nobody", settings])
    wait_for("PgBouncer", lambda: shell(c, "pg_isready --port 6432", check=False).returncode == 0)
    shell(c, "for client in 1 2 3; do psql --port 6432 -c 'SELECT pg_sleep(1)' & done; wait")  # The pool gets three connections.
    for command in "verify", "verify", "rebuild":
        done = subprocess.run([BINARY, command, "t", "--http", c.nodes[0]["http"], "--sql", "127.0.0.1:6432"], capture_output=True, text=True, check=False)
        assert done.returncode == 0, done.stderr.strip()


run(check, "--postgres")
