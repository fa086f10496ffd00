"""A pin of a dropped index can answer nothing, but keeps its snapshot. Beside PostgreSQL it lets go after 30 s."""
from harness import run, wait_for


def check(c):
    c.create_indexed_table()
    without_pins = c.cli("pins").stdout
    wait_for("a pin", lambda: c.http("POST", "/t/_search/point_in_time?keep_alive=30m")[0] == 200)
    c.execute("SELECT snapdex.drop_index('t')")
    try:
        wait_for("the pin to end", lambda: c.cli("pins").stdout == without_pins, 35)
    except TimeoutError:
        raise AssertionError("the pin still holds back cleanup") from None


run(check, "--nodes", "1", "--stores", "1")
