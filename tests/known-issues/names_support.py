"""The connector's upgrade from the last release."""
import json

import harness
from harness import wait_for
from operations_support import stop

PRESENT = harness.BINARY
RELEASED = harness.RELEASED.with_name("0a4003d0")


def run(check, *flags, released=False):
    env = {"SNAPDEX_MEMORY": "1024"}
    if released:
        harness.BINARY = str(RELEASED / "snapdex")
        env["SNAPDEX_EXTENSION"] = str(RELEASED / "extension")

    def with_connectors(c):
        c.connectors = [p for p in json.loads((c.dir / "cluster.json").read_text())["processes"] if p["role"] == "connector"]
        check(c)
    harness.run(with_connectors, "--nodes", "1", *flags, env=env)


def upgrade_connector(c):
    """Restarts the connector and the nodes with the present release. The database keeps running."""
    harness.BINARY = PRESENT
    for process in c.connectors + c.nodes:
        stop(c, process)
        process["command"][0] = harness.BINARY
    for process in c.connectors + c.nodes:
        child = c.start(process)
        wait_for("a process to start", lambda process=process, child=child: c.pid(process) == child.pid)
