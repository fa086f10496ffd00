CREATE TABLE stock (sku text PRIMARY KEY, count integer NOT NULL DEFAULT 1 + 1, price numeric(5,2), note text DEFAULT 'it''s new', seen timestamptz, tags text[] DEFAULT '{}')
CREATE TABLE stock (a bigint PRIMARY KEY)
CREATE TABLE IF NOT EXISTS stock (a bigint PRIMARY KEY)
CREATE TABLE bad (a bigint PRIMARY KEY, a text)
CREATE TABLE bad (a bigint PRIMARY KEY, b bigint PRIMARY KEY)
CREATE TABLE bad (a bigint, PRIMARY KEY (b))
CREATE TABLE bad (a bigint PRIMARY KEY, b nothing)
CREATE TABLE bad (a bigint PRIMARY KEY, b integer DEFAULT 'x')
CREATE TABLE nowhere.bad (a bigint PRIMARY KEY)
CREATE TABLE "Odd Name" ("Key" int8, value float8 NULL, "select" bool, d decimal, key int, CONSTRAINT k PRIMARY KEY ("Key"))
INSERT INTO "Odd Name" VALUES (1, 2, true, 1.500, 3) RETURNING *, value, key
CREATE INDEX ON stock (count)
CREATE INDEX ON stock (count)
CREATE INDEX stock_count_idx1 ON stock (price)
CREATE INDEX IF NOT EXISTS stock_count_idx ON stock USING btree (price DESC)
CREATE INDEX ON stock (nothing)
CREATE INDEX ON nothing (count)

INSERT INTO stock VALUES ('a') RETURNING *
INSERT INTO stock (price, sku) VALUES (1.005, 'b'), ('2', 'c'), (3::float8, 4) RETURNING sku, price, price * 2 AS double
INSERT INTO stock VALUES ('d', DEFAULT, NULL, DEFAULT, '2024-01-01', ARRAY['x']), ('e', 2.5, 1, 5, date '2024-01-02', NULL) RETURNING stock.*
INSERT INTO stock VALUES ('a')
INSERT INTO stock VALUES ('f'), ('f')
INSERT INTO stock VALUES (NULL)
INSERT INTO stock DEFAULT VALUES
INSERT INTO stock VALUES ('f', NULL)
INSERT INTO stock VALUES ('f', 3000000000)
INSERT INTO stock VALUES ('f', 1, 1000)
INSERT INTO stock VALUES ('f', 'many')
INSERT INTO stock VALUES ('f', '1'::text)
INSERT INTO stock VALUES ('f', true)
INSERT INTO stock VALUES ('f', 1), ('g')
INSERT INTO stock (sku) VALUES ('f', 1)
INSERT INTO stock (sku, count) VALUES ('f')
INSERT INTO stock (sku, sku) VALUES ('f', 'g')
INSERT INTO stock (nothing) VALUES (1)
INSERT INTO stock VALUES (sku)
INSERT INTO stock (sku, count, seen) SELECT 's' || n, n, '2020-01-01' FROM generate_series(1, 3000) n
INSERT INTO stock (sku, count) SELECT sku || '+', count + 1 FROM stock WHERE count > 2997
DELETE FROM stock WHERE sku LIKE 's%' AND count < 3000

INSERT INTO stock VALUES ('a', 5), ('g', 5), ('g', 6) ON CONFLICT DO NOTHING RETURNING sku, count
INSERT INTO stock VALUES ('a', 5), ('h', 5) ON CONFLICT (sku) DO UPDATE SET count = stock.count + EXCLUDED.count, note = DEFAULT RETURNING sku, count
INSERT INTO stock AS s VALUES ('a', 1) ON CONFLICT ON CONSTRAINT stock_pkey DO UPDATE SET count = 0 WHERE s.count < excluded.count RETURNING s.count
INSERT INTO stock VALUES ('a') ON CONFLICT (sku) DO UPDATE SET sku = 'b'
INSERT INTO stock VALUES ('a'), ('a') ON CONFLICT (sku) DO UPDATE SET count = 0
INSERT INTO stock VALUES ('z'), ('z') ON CONFLICT (sku) DO UPDATE SET count = 0
INSERT INTO stock VALUES ('a') ON CONFLICT (sku) DO UPDATE SET count = count + 1
INSERT INTO stock VALUES ('a') ON CONFLICT (count) DO NOTHING
INSERT INTO stock VALUES ('a') ON CONFLICT DO UPDATE SET count = 0

UPDATE stock SET count = count + 1
UPDATE stock s SET count = price, price = s.count WHERE sku = 'b' RETURNING count, price
UPDATE stock SET (count, note) = (0, DEFAULT), tags = tags || 'y'::text WHERE sku = 'd' RETURNING *
UPDATE stock SET sku = sku || sku WHERE sku IN ('a', 'b')
UPDATE stock SET count = (SELECT max(count) FROM stock) + 1 WHERE sku >= 's'
UPDATE stock SET count = 0 WHERE false RETURNING sku
UPDATE stock SET sku = 'c' WHERE sku = 'd'
UPDATE stock SET sku = NULL
UPDATE stock SET price = price * 1000
UPDATE stock SET count = 1, count = 2
UPDATE stock SET nothing = 1
UPDATE stock SET count = max(count)
UPDATE stock SET count = note
UPDATE nothing SET a = 1
DELETE FROM stock AS s WHERE s.sku = 'c' RETURNING s.sku, 1
DELETE FROM stock WHERE 1 / (count - count) = 1
DELETE FROM stock RETURNING count(*)
SELECT * FROM stock ORDER BY sku
DELETE FROM stock
ANALYZE stock
VACUUM stock

DROP TABLE stock, nothing
DROP TABLE IF EXISTS nothing, stock, "Odd Name" CASCADE
SELECT * FROM stock

CREATE TABLE numbers (id bigint PRIMARY KEY, v bigint)
INSERT INTO numbers SELECT n, n FROM generate_series(1, 3) n ON CONFLICT DO NOTHING
INSERT INTO numbers SELECT * FROM numbers ON CONFLICT (id) DO UPDATE SET v = excluded.v * 2 RETURNING *
INSERT INTO numbers (SELECT 4, 4) RETURNING *
UPDATE numbers SET id = id - 1 WHERE id > 0
UPDATE numbers SET id = id + 1 WHERE id >= 0
DROP TABLE numbers

-- Brackets do not give a list of values a common type.
BEGIN; CREATE TABLE bracketed (id int PRIMARY KEY, i int)
INSERT INTO bracketed (id, i) (VALUES (1, 2.5), (2, 2.5::float8)) RETURNING *
ROLLBACK
