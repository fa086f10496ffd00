"""psycopg 3 against the stores that $SNAPDEX_SQL names."""

import json
import os
import threading
import unittest
from datetime import datetime, timedelta, timezone
from decimal import Decimal

import psycopg
from psycopg import IsolationLevel, errors, sql
from psycopg.types.json import Json

COLUMNS = {
    "title": ("text", "text"),
    "tags": ("text[]", "keyword"),
    "stock": ("integer", "integer"),
    "weight": ("double precision", "double"),
    "price": ("numeric(30,4)", "scaled_float"),
    "sold": ("boolean", "boolean"),
    "added": ("timestamptz", "date"),
}
NOON = datetime(2026, 7, 1, 12, 0, 0, 250, timezone(timedelta(hours=5, minutes=30)))
ROWS = [
    (-(2**63), "it's \"é\" \\ \t\n👍", ["a,b", None, "", "NULL", '"{}\\'], 2**31 - 1, 1e-300,
     Decimal("-12345678901234567890123456.0001"), True, NOON),
    (1, "", [], 0, float("-inf"), Decimal("0.0000"), False, NOON.replace(year=1969)),
    (2, "red coat", ["new"], -7, 0.1, Decimal("10000.5000"), True, NOON.replace(microsecond=0)),
    (2**40, None, None, None, None, None, None, None),
]


def connect(**options):
    return psycopg.connect(os.environ["SNAPDEX_SQL"], **options)


class Psycopg(unittest.TestCase):
    def setUp(self):
        self.db = self.enterContext(connect(autocommit=True))
        columns = ", ".join(f"{name} {kind}" for name, (kind, _) in COLUMNS.items())
        fields = {name: {"type": kind} for name, (_, kind) in COLUMNS.items()}
        self.db.execute("DROP TABLE IF EXISTS goods")
        self.db.execute(f"CREATE TABLE goods (id bigint PRIMARY KEY, {columns})")
        body = json.dumps({"mappings": {"properties": fields}})
        self.db.execute("SELECT snapdex.create_index(%s, %s)", ["goods", body])

    def rows(self, **options):
        return self.db.execute("SELECT * FROM goods ORDER BY id", **options).fetchall()

    def found(self, db=None):
        """The keys that a search finds, provided that the scan agrees."""
        body = json.dumps({"sort": ["_id"], "size": 1000})
        both = "SELECT snapdex.search('goods', %(body)s), snapdex.scan('goods', %(body)s)"
        search, scan = (db or self.db).execute(both, {"body": body}).fetchone()
        self.assertEqual(search["hits"], scan["hits"])
        return [int(hit["_id"]) for hit in search["hits"]["hits"]]

    def insert(self, db, key):
        db.execute("INSERT INTO goods (id) VALUES (%s)", [key])

    def test_every_type_comes_back_as_it_went(self):
        for placeholder in ["%s", "%t", "%b"]:
            self.db.execute("DELETE FROM goods")
            insert = f"INSERT INTO goods VALUES ({', '.join([placeholder] * 8)})"
            self.db.cursor().executemany(insert, ROWS)
            self.assertEqual(self.rows(binary=False), ROWS)
            self.assertEqual(self.rows(binary=True), ROWS)
            self.assertEqual(self.found(), [row[0] for row in ROWS])

    def test_values_written_into_the_statement(self):
        insert = f"INSERT INTO goods VALUES ({', '.join(['%s'] * 8)})"
        psycopg.ClientCursor(self.db).executemany(insert, ROWS)
        self.assertEqual(self.rows(), ROWS)
        query = sql.SQL("SELECT {} FROM goods WHERE added = {}").format(sql.Identifier("id"), NOON)
        self.assertEqual(self.db.execute(query).fetchall(), [(ROWS[0][0],)])

    def test_parameters_in_conditions(self):
        self.db.cursor().executemany(f"INSERT INTO goods VALUES ({', '.join(['%s'] * 8)})", ROWS)
        for condition, values in [
            ("id = ANY(%s)", [[2, 3, 2**41]]),
            ("title = ANY(%s)", [["red coat", "hat"]]),
            ("%s = ANY(tags)", ["new"]),
            ("price BETWEEN %s AND %s", [1, 10000.75]),
            ("price = %s AND weight < %s", [Decimal("10000.5"), 1]),
            ("added < %s AND added > %s", [NOON, "2026-01-01"]),
            ("stock + %s < 0 AND sold = %s", [-1, True]),
        ]:
            for prepare in [False, True]:
                query = f"SELECT id FROM goods WHERE {condition} LIMIT %s"
                found = self.db.execute(query, [*values, 5], prepare=prepare).fetchall()
                self.assertEqual(found, [(2,)], condition)
        cursor = self.db.execute("SELECT count(*), sum(stock), sum(id), avg(stock) FROM goods")
        self.assertEqual([column.type_display for column in cursor.description],
                         ["int8", "int8", "numeric", "numeric"])

    def test_nested_transactions(self):
        with connect() as db:
            self.insert(db, 1)
            with self.assertRaises(errors.UniqueViolation), db.transaction():
                self.insert(db, 2)
                self.assertEqual(self.found(db), [1, 2])
                self.insert(db, 1)
            with db.transaction():
                self.insert(db, 3)
            self.assertEqual((self.found(db), self.found()), ([1, 3], []))
        self.assertEqual(self.found(), [1, 3])

    def test_repeatable_read_and_its_token(self):
        self.insert(self.db, 1)
        with connect() as db, connect() as importer:
            db.isolation_level = importer.isolation_level = IsolationLevel.REPEATABLE_READ
            (token,) = db.execute("SELECT snapdex.snapshot()").fetchone()
            self.db.execute("UPDATE goods SET id = 2")
            importer.execute(sql.SQL("SET TRANSACTION SNAPSHOT {}").format(token))
            self.assertEqual((self.found(db), self.found(importer)), ([1], [1]))
            self.assertRaises(errors.SerializationFailure, db.execute, "DELETE FROM goods")
            self.assertRaises(errors.InFailedSqlTransaction, db.execute, "SELECT 1")
            db.rollback()
            self.assertEqual(self.found(db), [2])

    def test_copy(self):
        with self.db.cursor().copy("COPY goods FROM STDIN") as copy:
            for row in ROWS:
                copy.write_row(row)
        self.assertEqual(self.rows(), ROWS)
        with self.assertRaises(ZeroDivisionError):
            with self.db.cursor().copy("COPY goods (id) FROM STDIN") as copy:
                copy.write_row([7])
                copy.write_row([1 // 0])
        with self.db.cursor().copy("COPY goods (id, title) FROM STDIN (FORMAT csv)") as copy:
            for piece in ['8,"split', '\n""line"""\n9', ",\n"]:
                copy.write(piece)
        titles = self.db.execute("SELECT title FROM goods WHERE id IN (7, 8, 9) ORDER BY id")
        self.assertEqual(titles.fetchall(), [('split\n"line"',), (None,)])
        self.assertEqual(len(self.found()), len(ROWS) + 2)

    def test_a_pipeline_stands_or_falls_together(self):
        with self.db.pipeline():
            for key in range(500):
                self.insert(self.db, key)
        with self.assertRaises(errors.UniqueViolation), self.db.pipeline():
            for key in [600, 0]:
                self.insert(self.db, key)
        self.assertEqual(self.found(), list(range(500)))

    def test_prepared_statements_are_evicted_and_replanned(self):
        self.db.prepared_max = 2
        for n in range(10):
            self.assertEqual(self.db.execute(f"SELECT {n} + %s", [1], prepare=True).fetchone(), (n + 1,))
        self.assertEqual(self.rows(prepare=True), [])
        self.setUp()
        self.insert(self.db, 1)
        self.assertEqual(len(self.rows(prepare=True)), 1)

    def test_rows_as_they_come(self):
        self.db.cursor().executemany("INSERT INTO goods (id) VALUES (%s)", [[n] for n in range(250)])
        query, expected = "SELECT id FROM goods ORDER BY id", [(n,) for n in range(250)]
        self.assertEqual(list(self.db.cursor().stream(query)), expected)

    def test_cancelling_a_statement_that_waits_for_a_lock(self):
        self.insert(self.db, 1)
        with connect() as holder:
            holder.execute("DELETE FROM goods")
            done = threading.Event()

            def cancel_until_done():
                while not done.wait(0.05):
                    self.db.cancel_safe()

            canceller = threading.Thread(target=cancel_until_done)
            canceller.start()
            self.addCleanup(done.set)
            self.assertRaises(errors.QueryCanceled, self.db.execute, "DELETE FROM goods")
            done.set()
            canceller.join()

    def test_errors_of_the_functions(self):
        search = "SELECT snapdex.search(%s, %s::text)"
        self.assertRaises(errors.UndefinedTable, self.db.execute, search, ["nothing", "{}"])
        with self.assertRaisesRegex(errors.InvalidParameterValue, "colour"):
            self.db.execute(search, ["goods", Json({"query": {"term": {"colour": "red"}}})])
        self.db.execute("SELECT snapdex.drop_index(%s)", ["goods"])
        self.assertRaises(errors.UndefinedTable, self.db.execute, search, ["goods", "{}"])

    def test_the_leader_is_found_in_any_order(self):
        for _ in range(10):
            with connect(load_balance_hosts="random", target_session_attrs="read-write") as db:
                self.assertEqual(db.info.port, self.db.info.port)


unittest.main()
