-- What a person does at psql. psql.out is what they must see.
CREATE TABLE books (id bigint PRIMARY KEY, title text, price numeric(8,2), tags text[],
                    weight double precision, sold boolean, added timestamptz);
\set VERBOSITY sqlstate
\pset null ∅
SET TIME ZONE 'Europe/London';
INSERT INTO books VALUES (1, 'Red wool', 12.5, '{new,"half price"}', 0.25, true, '2026-07-01 12:00Z'),
                         (2, 'It''s red', 0.1, ARRAY['new'], 1e-7, false, '2026-12-01 12:00:00.5Z');
COPY books FROM STDIN;
3	Tab\there	7	{}	\N	\N	\N
\.
\copy books (id, title, price) FROM pstdin WITH (FORMAT csv, HEADER)
SELECT * FROM books ORDER BY id;
SELECT sold, count(*), sum(price), max(added) FROM books GROUP BY sold ORDER BY sold;

-- A failed statement spoils its transaction, unless psql wraps each in a savepoint.
BEGIN;
INSERT INTO books (id) VALUES (1);
SELECT 1;
COMMIT;
\set ON_ERROR_ROLLBACK on
BEGIN;
UPDATE books SET price = price + 1 WHERE 'new' = ANY (tags) AND id = 2 RETURNING id, price;
INSERT INTO books (id) VALUES (1);
COMMIT;
\set ON_ERROR_ROLLBACK off

\set wanted 'It''s red'
SELECT id AS found FROM books WHERE title = :'wanted' \gset
SELECT title, price FROM books WHERE id = :found \gx

\pset tuples_only
\pset format unaligned
\set body '{"size": 0, "query": {"match": {"title": "red"}}, "aggs": {"sum": {"sum": {"field": "price"}}}}'
SELECT snapdex.search('books', :'body');
SELECT snapdex.create_index('books', '{"mappings": {"properties": {
  "title": {"type": "text"}, "price": {"type": "scaled_float", "scaling_factor": 100}}}}');
BEGIN;
DELETE FROM books WHERE id = 1;
SELECT snapdex.search('books', :'body') -> 'aggregations';
ROLLBACK;
SELECT snapdex.search('books', :'body') -> 'aggregations';
DROP TABLE books;
