"""The values of `snapdex settings` are in no table, so no dump has them, nor does the connector's database.

Steps: change a setting. Restart the nodes and the connector with empty folders.
Expected: the setting stands, as scoped keys do. Got: its default.
CONTROL=1 keeps the connector's folder.
"""
import shutil

from connector_support import CONTROL, answer, connector, create_index, run
from harness import wait_for


def check(c):
    c.cli("settings", "--replace-after", "1h").check_returncode()
    db = c.connect()
    db.execute("CREATE TABLE t (id bigint PRIMARY KEY)")
    create_index(db, "t")
    # This is acknowledged only once the connector has saved the map.
    c.cli("keys", "create", "shop", "--indexes", "t").check_returncode()
    with c.stopped(*c.nodes, connector(c)):
        for process in c.nodes if CONTROL else [*c.nodes, connector(c)]:
            shutil.rmtree(process["dir"])
    wait_for("the rebuild", lambda: answer(c, "t"))
    settings = c.http("GET", "/_placement")[1]
    assert settings["replace_after_seconds"] == 3600, f"the settings are {settings}"


run(check)
