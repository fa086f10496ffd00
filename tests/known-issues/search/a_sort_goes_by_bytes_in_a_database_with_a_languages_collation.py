"""In a database with a language's collation, a sorted page has other rows than `ORDER BY` gives, with no error.

The database's collation is English. The first row by a keyword is asked for, of "apple" and "Banana".
Expected: "apple", or a refusal such as a `range` gets.
Got: "Banana".
CONTROL=1 gives the database the collation "C".
"""
from connector_support import CONTROL, search, value
from harness import run
from operations_support import call, keywords


def check(c):
    collation = "LOCALE 'C'" if CONTROL else "LOCALE_PROVIDER icu ICU_LOCALE 'en-US'"
    c.execute(f"CREATE DATABASE shop TEMPLATE template0 {collation}")
    db = c.connect(database="shop")
    db.execute("CREATE EXTENSION snapdex; CREATE TABLE t (id int PRIMARY KEY, name text); INSERT INTO t VALUES (1, 'apple'), (2, 'Banana')")
    call(db, "create_index", "t", keywords("name"))
    try:
        found = search(db, "t", {"size": 1, "sort": ["name"]})["hits"]["hits"][0]["_source"]["name"]
    except db.DataError:
        return
    first = value(db, "SELECT name FROM t ORDER BY name LIMIT 1")
    assert found == first, f"ORDER BY begins with {first}, and the search with {found}"


run(check, "--postgres", "--nodes", "1")
