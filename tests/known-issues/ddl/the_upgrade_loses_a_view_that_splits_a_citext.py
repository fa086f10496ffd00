"""A view with no function of the user's own is stale for good after the upgrade, because citext's overloads have quoted bodies.

Steps: on 0a4003d0, index `split_part(email, '@', 2)` of a citext column (CONTROL=1: of a text). Upgrade.
Expected: the index is rebuilt, and answers.
Got: it cannot be rebuilt, and the advice is to rewrite split_part(), which is the extension's. So with replace().
"""
import harness
from operations_support import CONTROL, first_count, health, run_released, upgrade
from views_support import create_index


def check(c):
    c.execute(f"""CREATE EXTENSION citext; CREATE TABLE t (id int PRIMARY KEY, email {"text" if CONTROL else "citext"});
        INSERT INTO t VALUES (1, 'ann@shop.example'); CREATE VIEW v AS SELECT id, split_part(email, '@', 2) FROM t""")
    create_index(c.connect())
    upgrade(c)
    count = first_count(c, "v", 20)
    assert count == 1, f"a search gets {count[:3]}, and health is {health(c)}"


harness.RELEASED = harness.CHECKOUT / "target/released/0a4003d0"
run_released(check, "--postgres", "--nodes", "1")
