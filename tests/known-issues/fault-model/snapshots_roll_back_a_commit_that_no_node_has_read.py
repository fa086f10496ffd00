"""Two stores' file systems are rolled back to snapshots. The third store and the node were down during a commit, which is lost silently."""
from harness import replace_folder, run, take_snapshot


def check(c):
    c.execute("CREATE TABLE t (id bigint PRIMARY KEY)")
    c.wait_green()
    with c.stopped(*c.nodes):
        with c.stopped(*c.stores):
            for store in c.stores[:2]:
                take_snapshot(store["dir"], c.dir / f"{store['name']}.snapshot")
        c.execute("SELECT id FROM t")
        with c.stopped(c.stores[2]):
            c.execute("INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING")
            with c.stopped(*c.stores[:2]):
                for store in c.stores[:2]:
                    replace_folder(store, c.dir / f"{store['name']}.snapshot")
    c.expect_row_or_report()


run(check, "--nodes", "1")
