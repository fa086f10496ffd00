"""With TLS on the nodes but not on PostgreSQL, `snapdex verify --config` fails without saying what to do.

1. The nodes have a certificate, and the cluster's file has `tls_ca`, as the packaged one has. PostgreSQL has `ssl = off`.
2. The operator runs `snapdex verify t --config FILE`.

Expected: it compares the index, or its error names `PGSSLMODE`.
Got: exit status 2, with no such advice.
CONTROL=1 sets `PGSSLMODE=disable`.
"""
import json
import os
import subprocess
from pathlib import Path

from harness import BINARY, run, wait_for
from known_support import CONTROL
from standbys_support import address, configure, create_table


def check(c):
    [server], [node] = c.stores, c.nodes
    create_table(c, server)
    rules = Path(server["dir"], "pg_hba.conf")
    rules.write_text(rules.read_text().replace("hostssl", "host"))
    configure(c, server, "ssl", "off")
    wait_for("TLS to be off", lambda: c.execute("SHOW ssl") == [("off",)])
    manifest, flag = json.loads((c.dir / "cluster.json").read_text()), lambda name: node["command"][node["command"].index(name) + 1]
    (c.dir / "snapdex.toml").write_text(f"""
        cluster = "{flag('--cluster')}"
        secret_file = "{manifest['secret_file']}"
        tls_ca = "{c.dir}/ca.pem"
        nodes.node-1 = {{ address = "127.0.0.1:9400", http = "{node['http']}", dir = "{node['dir']}" }}
        stores.store-1 = {{ address = "{address(server)}", sql = "{server['sql']}" }}""")
    result = subprocess.run([BINARY, "verify", "t", "--config", c.dir / "snapdex.toml"], check=False, capture_output=True, text=True,
                            env={**os.environ, "PGUSER": "postgres", **({"PGSSLMODE": "disable"} if CONTROL else {})}, timeout=120)
    assert result.returncode == 0 or "sslmode" in result.stderr.lower(), f"it exits with {result.returncode}: {result.stderr.strip()}"


run(check, "--postgres", "--secure", "--nodes", "1")
