-- The shop that the front ends search.
CREATE TABLE products (
  id bigint PRIMARY KEY, name text, description text, brand text, price numeric(8, 2),
  rating double precision, in_stock boolean, listed timestamptz
);
INSERT INTO products VALUES
  (1, 'Leather boots', 'Waterproof boots for long walks.', 'Acme', 120, 4.5, true, '2027-01-04Z'),
  (2, 'Rubber boots', 'For the garden.', 'Birch', 35.50, 3.5, true, '2027-02-01 01:02:03.123456Z'),
  (3, 'Café table', 'A small round table.', 'Birch', 80, 4, false, '2027-02-10Z'),
  (4, 'Gift card', NULL, NULL, NULL, NULL, NULL, NULL);
INSERT INTO products
  SELECT n, 'Wool socks ' || n, 'Warm and soft.', 'Cobble', 5, 3, true, '2026-12-01Z'
  FROM generate_series(5, 2500) n;
SELECT snapdex.create_index('products', '{
  "settings": {
    "number_of_shards": 3,
    "analysis": {"analyzer": {"default": {
      "tokenizer": "standard", "filter": ["lowercase", "asciifolding", "porter_stem"]}}}},
  "mappings": {"properties": {
    "name": {"type": "text"}, "description": {"type": "text"}, "brand": {"type": "keyword"},
    "price": {"type": "scaled_float", "scaling_factor": 100}, "rating": {"type": "double"},
    "in_stock": {"type": "boolean"}, "listed": {"type": "date"}}}}');
