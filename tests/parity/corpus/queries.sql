CREATE TABLE items (id bigint PRIMARY KEY, name text, kind text, price numeric(8,2), stock integer, weight double precision, sold boolean, tags text[])
INSERT INTO items VALUES
  (1, 'lamp', 'home', 19.99, 3, 1.5, false, '{light,brass}'), (2, 'Desk', 'home', 120, 0, 30, true, '{}'),
  (3, 'pen', 'office', 0.5, 100, 0.25, false, '{ink,NULL}'), (4, NULL, NULL, NULL, NULL, NULL, NULL, NULL),
  (5, 'ink', 'office', 0.5, 7, 0.125, true, '{ink}'), (-6, 'rug', 'home', 45.1, 1, 4, false, '{wool,light}')
CREATE INDEX ON items (kind)
CREATE INDEX by_price ON items (price)

SELECT * FROM items ORDER BY id
SELECT i.*, i.id FROM public.items AS i WHERE i.id = 3
SELECT items.name, ITEMS.Id, "name" FROM items WHERE id = '3'
SELECT items.id FROM items i
SELECT i.nothing FROM items i
SELECT * FROM nothing
SELECT * FROM "Items"
SELECT FROM items WHERE id = 1

-- Filters, on the key and on indexes.
SELECT id FROM items WHERE id IN (5, 1, 1, 99, NULL) ORDER BY id DESC
SELECT id FROM items WHERE id = ANY('{2,3}') OR id = 5 ORDER BY id
SELECT id FROM items WHERE id > 1 AND id <= 4 AND 2 <> id ORDER BY id
SELECT id FROM items WHERE id < 3 AND id > 3
SELECT id FROM items WHERE id = 1.5 OR id = 2.0
SELECT id FROM items WHERE id = NULL
SELECT id FROM items WHERE id = 9999999999999999999999
SELECT id FROM items WHERE kind = 'home' AND price >= 45.1 ORDER BY id
SELECT id FROM items WHERE price IN (0.5, 0.50, 120) ORDER BY id
SELECT id FROM items WHERE kind > 'i' OR kind IS NULL ORDER BY id
SELECT id FROM items WHERE 'light' = ANY(tags) OR tags @> '{ink}' ORDER BY id
SELECT id, 'ink' <> ALL(tags), tags[1], cardinality(tags) FROM items ORDER BY id
SELECT id FROM items WHERE sold ORDER BY 1
SELECT id FROM items WHERE NOT sold AND stock * price > 50 ORDER BY 1
SELECT id FROM items WHERE id IN (stock, stock - 2) ORDER BY 1
SELECT id FROM items WHERE name = 1
SELECT id FROM items WHERE id = 'one'
SELECT 10 / stock FROM items

-- Order and windows.
SELECT name FROM items ORDER BY name
SELECT name FROM items ORDER BY name DESC
SELECT name FROM items ORDER BY price DESC NULLS LAST, stock ASC
SELECT name AS id FROM items ORDER BY id NULLS FIRST
SELECT name, stock + 1 AS more FROM items ORDER BY more DESC, 1
SELECT id FROM items ORDER BY -id LIMIT 2
SELECT id FROM items ORDER BY tags, id
SELECT id FROM items ORDER BY id LIMIT 2 OFFSET 1
SELECT id FROM items ORDER BY id DESC OFFSET 4
SELECT id FROM items ORDER BY id OFFSET 1 LIMIT ALL
SELECT id FROM items ORDER BY id LIMIT NULL OFFSET NULL
SELECT id FROM items ORDER BY id OFFSET 1 ROWS FETCH FIRST 2 ROWS ONLY
SELECT id FROM items ORDER BY id FETCH FIRST ROW ONLY
SELECT id FROM items LIMIT -1
SELECT id FROM items OFFSET -1
SELECT id FROM items ORDER BY 2
SELECT id AS a, name AS a FROM items ORDER BY a
SELECT DISTINCT kind, sold FROM items ORDER BY 1, 2
SELECT DISTINCT kind FROM items ORDER BY id
SELECT id FROM items WHERE stock > 0 ORDER BY stock DESC LIMIT 2 FOR UPDATE
SELECT count(*) FROM items FOR UPDATE

-- Aggregates.
SELECT count(*), count(name), count(DISTINCT price), sum(id), sum(stock), sum(price), sum(weight), avg(id), avg(stock), avg(price), avg(weight) FROM items
SELECT min(name), max(name), min(price), max(weight), max(tags), bool_and(sold), bool_or(sold), sum(DISTINCT price), count(1), count(NULL) FROM items
SELECT count(*), sum(id), avg(price), min(name), bool_or(sold) FROM items WHERE false
SELECT count(*) FROM items WHERE false GROUP BY kind
SELECT count(*), sum(1), max('a')
SELECT kind, count(*), sum(price * stock), round(avg(price), 1) FROM items GROUP BY kind ORDER BY count(*) DESC, kind
SELECT kind AS k, sold, count(*) AS n FROM items GROUP BY k, 2 HAVING count(*) > 0 AND min(id) < 5 ORDER BY n, 1, 2
SELECT stock / 5 * 5, count(*) FROM items GROUP BY stock / 5 ORDER BY 1
SELECT upper(kind) || '!', stock + 1.5 FROM items GROUP BY kind, stock ORDER BY 1, 2
SELECT id, name, count(*) FROM items GROUP BY id ORDER BY id
SELECT tags, count(*) FROM items GROUP BY tags ORDER BY tags
SELECT count(*) FILTER (WHERE sold), sum(stock) FILTER (WHERE kind = 'nothing'), sum(CASE WHEN sold THEN 1 ELSE 0 END) FROM items
SELECT 1 FROM items HAVING count(*) > 100
SELECT kind FROM items GROUP BY kind ORDER BY sum(stock) DESC LIMIT 2
SELECT sum(9223372036854775807), avg(9223372036854775807) FROM items
SELECT name, count(*) FROM items
SELECT kind FROM items GROUP BY kind ORDER BY name
SELECT id FROM items WHERE count(*) > 1
SELECT sum(count(*)) FROM items
SELECT count(*) FROM items GROUP BY 1
SELECT count(*) FROM items GROUP BY 5
SELECT sum(name) FROM items
SELECT max(sold) FROM items
SELECT lower(DISTINCT name) FROM items

-- Other sources, and subqueries.
SELECT * FROM generate_series(1, 3)
SELECT g * 2 FROM generate_series(10, 1, -4) g
SELECT sum(n), count(*) FROM generate_series(1, 10000::bigint) AS s (n)
SELECT * FROM generate_series(9223372036854775806, 9223372036854775807)
SELECT * FROM generate_series(1, NULL)
SELECT * FROM generate_series(1, 2, 0)
SELECT n FROM generate_series(1, 20000) n ORDER BY n % 977 DESC, n LIMIT 5 OFFSET 5000
SELECT tag FROM unnest(ARRAY['b', NULL, 'a']) AS tag ORDER BY 1
VALUES (1, 'a'), (2.5, NULL) ORDER BY 1 DESC
SELECT b FROM (VALUES (1, 'a'), (2, 'b')) AS v (a, b) WHERE a = 2
SELECT max(n) FROM (SELECT kind, count(*) AS n FROM items GROUP BY kind) AS kinds
(SELECT id FROM items) ORDER BY 1 DESC
SELECT id FROM items WHERE price = (SELECT min(price) FROM items) ORDER BY 1
SELECT id FROM items WHERE id NOT IN (SELECT stock FROM items WHERE stock > 0) ORDER BY 1
SELECT (SELECT id FROM items WHERE false), NOT EXISTS (SELECT FROM items), ARRAY(SELECT id FROM items ORDER BY id), 3 = ANY (SELECT id FROM items)
SELECT (SELECT id FROM items)
SELECT (SELECT 1, 2)
DROP TABLE items
