-- Literals, and the names and types of columns.
SELECT 1, -1, 2147483648, -2147483648, -9223372036854775808, 9223372036854775808, 1.50, 1e3, 1.5e-3, .5, 5.
SELECT 'a', NULL, true, E'a\tb\\', $$it's$$, $x$ $$ $x$, 'it''s', 'é', 'back\slash'
SELECT 1 AS a, 2 b, 3 AS "Mixed Case", 4 AS Folded, 1 + 1, (1), -(1), 1::bigint, 1::text::int, lower('A')::text
SELECT CASE WHEN true THEN 1 END, coalesce(1), ARRAY[1], nullif(1, 2), greatest(1), timestamptz '2020-01-01', (SELECT 1 AS x), EXISTS (SELECT 1)
SELECT /* a /* nested */ comment */ 1 -- and another
SELECT
SELECT 1;;
SELEC 1
SELECT 1 +
SELECT 'unfinished
SELECT 1 1
SELECT nothing
SELECT nothing()
SELECT *
SELECT 1::nothing

-- Integers.
SELECT 7 / 2, -7 / 2, 7 % 3, -7 % 3, mod(7, -3), 2 + 3 * 4, (2 + 3) * 4, 2 - -2, +2, abs(-3)
SELECT 1::int2 + 1::int2, 1::int2 + 1, 1 + 1::int8, 1 + '2', '2' * 3::int8, 1 + NULL
SELECT 2147483647 + 1
SELECT 32767::int2 + 1::int2
SELECT 9223372036854775807 + 1
SELECT (-9223372036854775808) / -1
SELECT (-9223372036854775808) % -1
SELECT abs(-2147483648)
SELECT 1 / 0
SELECT 1 % 0
SELECT ' 12 '::int, '+5'::int, '-0'::bigint
SELECT '1.5'::int
SELECT ''::int
SELECT '2147483648'::int
SELECT '99999999999999999999'::bigint
SELECT 1 + 'a'
SELECT 1 + true
SELECT 1 = 'a'::text

-- Decimals.
SELECT 1.10 + 2.2, 1.10 * 2.20, 1.0 - 1.00, 10.0 / 3, 1 / 3.0, 100000 / 3.0, 0.0001 / 7, 0 / 3.0, 5.5 % 2, -5.5 % 2, 0.00 * 5
SELECT 123456789012345678901234567890.123 * 1000000, 1e-20, 1e20, 0.00, -0.0, 0.000012345, 10000.0001, 1e-7 * 1e-7
SELECT round(2.5), round(-2.5), round(2.345, 2), round(1234.5, -2), round(2, 3), round(0.004, 2), trunc(-2.99), floor(-2.1), ceil(2.1), ceiling(-0.1), round(5)
SELECT 1.005::numeric(5,2), 12::numeric(5,2), 0::numeric(2,2), 2.5::int, 3.5::int, -2.5::int8, 0.4::decimal(3), ' 1e2 '::numeric
SELECT 999.995::numeric(5,2)
SELECT 1::numeric(0)
SELECT 1.0 / 0
SELECT 1e19::bigint
SELECT 'x'::numeric
SELECT '1e'::numeric
SELECT '.'::numeric
SELECT 1.0 = 1.00, 1.5 > 1, 1 IN (1.0, 2), 0.1 + 0.2 = 0.3

-- Floats.
SELECT 0.1::float8 + 0.2, 1e15::float8, 1e14::float8, 123456789012345678::float8, 0.0001::float8, 0.00001::float8, 1.5e300::float8, '-0'::float8, 5e-324::float8
SELECT 'NaN'::float8, 'inf'::float8, '-Infinity'::float8, 'NaN'::float8 = 'NaN', 'NaN'::float8 > 'inf', '-0'::float8 = 0
SELECT 0.1::real, 1e6::real, 123456::real, 0.1::real + 0.2::real, 0.1::real * 2, 0.1::real::float8, 0.1::real = 0.1, 0.1::real::numeric
SELECT 2.5::float8::int, 3.5::float8::int, round(2.5::float8), floor(-0.5::float8), (1 / 3::float8)::numeric, 1e20::float8::numeric, 0::float8::numeric, sqrt(2), power(2, 3)
SELECT 1e308::float8 * 10
SELECT 1e-308::float8 * 1e-308::float8
SELECT '1e999'::float8
SELECT 1e300::float8::real
SELECT 1::float8 / 0
SELECT 'NaN'::float8::int
SELECT 1e19::float8::int8
SELECT 5::float8 % 2
SELECT round(1.5::float8, 1)
SELECT sqrt(-1)

-- Truth.
SELECT true AND NULL, false AND NULL, true OR NULL, false OR NULL, NOT NULL, NULL = NULL, NULL IS NULL, 1 IS NOT NULL, NOT 1 = 2
SELECT NULL IS TRUE, NULL IS NOT FALSE, true IS TRUE, NULL::bool IS UNKNOWN, 1 IS DISTINCT FROM NULL, NULL IS NOT DISTINCT FROM NULL, 1 != 2, false < true
SELECT 1 IS DISTINCT FROM 2 AND false, 1 = 1 IS TRUE, 1 BETWEEN 0 AND 2 AND false, true OR false AND false
SELECT 't'::bool, 'YES'::bool, ' off '::bool, '0'::bool, 'fa'::bool, true::text, true::int, 2::bool
SELECT 'o'::bool
SELECT 1 AND true
SELECT 1 WHERE 1
SELECT 1::bigint::bool
SELECT 1 IN (1, NULL), 2 IN (1, NULL), 2 NOT IN (1, NULL), NULL IN (1), 2 NOT IN (1, 3), '1' IN (1), 'a' IN ('a'), 3 NOT BETWEEN 1 AND 2
SELECT CASE 2 WHEN 1 THEN 'one' WHEN 2 THEN 'two' END, CASE WHEN false THEN 1 ELSE 2.5 END, CASE WHEN NULL THEN 1 END, CASE WHEN true THEN 1 ELSE 1 / 0 END
SELECT CASE WHEN true THEN 1 ELSE 'a'::text END
SELECT coalesce(NULL, 2, 3.0), coalesce(NULL, NULL), nullif(1, 1), nullif('a', 'b'), greatest(1, NULL, 3), least('b', 'a')

-- Text.
SELECT 'a' || 'b', 'a' || 1, 1.50 || 'a', 'a' || NULL, 'a' || true, 'B' < 'a', 'é' > 'z', 'a' = 'a ', 'abc'::varchar(2), 'a'::varchar, 'a' COLLATE "C" < 'b'
SELECT lower('ÀB'), upper('àb'), length('é€'), char_length('ab'), octet_length('é'), strpos('héllo', 'l'), position('z' IN 'a'), starts_with('ab', 'a')
SELECT substr('héllo', 2), substr('hello', 0, 3), substring('hello' FROM 2 FOR 2), substring('hello' FOR 2), left('hello', -1), left('hello', 2), right('hello', 2), right('hello', -2)
SELECT trim('  a '), trim(LEADING FROM ' a '), ltrim(' a '), rtrim(' a '), repeat('ab', 3), repeat('a', -1), replace('aXbX', 'X', '--'), replace('a', '', 'b')
SELECT substr('a', 1, -1)
SELECT 'abc' LIKE 'a%', 'abc' LIKE '_b_', 'abc' NOT LIKE '%d', 'a%' LIKE 'a\%', 'é' LIKE '_', 'ABC' ILIKE 'a%c', '' LIKE '%', 'aXbXc' LIKE '%X%X_', 'a_' LIKE 'a!_' ESCAPE '!', NULL LIKE 'a'
SELECT 'ab' LIKE 'a\'
SELECT 1 LIKE '1'
SELECT 1 || 2

-- Arrays.
SELECT ARRAY['a', 'b c', '', 'NULL', NULL, 'q"\', '{,}'], ARRAY[1, 2.5], ARRAY[]::text[], ARRAY[1, 2]::text[], '{}'::text[], '{1, 2}'::bigint[], ARRAY[NULL]
SELECT ' { a , "b,c" ,NULL,"NULL", d e ,f\,g, "h\"" } '::text[], '{t,f}'::bool[], '{1.5}'::float8[], '{"2020-01-01 00:00Z"}'::timestamptz[], ARRAY['a']::text
SELECT '{a'::text[]
SELECT '{a,,b}'::text[]
SELECT '{a,}'::text[]
SELECT '{"a"b}'::text[]
SELECT 'a'::text[]
SELECT ARRAY[]
SELECT 1 = ANY('{1,2}'), 3 = ANY(ARRAY[1, NULL]), NULL = ANY('{}'::int[]), 1 = ANY(NULL::int[]), 1 <> ALL(ARRAY[2, 3]), 1 < ALL(ARRAY[2, NULL]), 2 > ANY(ARRAY[1.5]), 1 = ALL('{}')
SELECT 1 = ANY(1)
SELECT cardinality(ARRAY['a']), cardinality('{}'::text[]), array_length('{}'::text[], 1), array_length(ARRAY[1, 2], 1), (ARRAY['a', 'b'])[2], (ARRAY['a'])[0]
SELECT ARRAY['a', 'b'] @> ARRAY['a'], ARRAY['a'] <@ '{b}', ARRAY['a', NULL] && ARRAY[NULL, 'c'], ARRAY['a'] = '{a}', ARRAY['a'] < ARRAY['a', 'b'], ARRAY['a', NULL] > ARRAY['a', 'z']
SELECT ARRAY['a'] || ARRAY['b'], ARRAY['a'] || 'b'::text, ARRAY['a'] || '{c}', NULL::text[] || ARRAY['a'], array_append(NULL::text[], 'a'), array_remove(ARRAY['a', NULL, 'b'], NULL)

-- JSON.
SELECT '{"b": [1, {"c": "x"}],  "a":null}'::json, '{"bb": 1.50, "c": [1,2], "a": "é\n"}'::jsonb, '1'::jsonb::int
SELECT '{"a": {"b": [1, "x"]}}'::json -> 'a' -> 'b' ->> 1, '[1, 2]'::json -> -1, '{"a": null}'::json ->> 'a', '{"a": 1}'::jsonb -> 'z', '{"a": [{"b": 2}]}'::json #>> '{a,0,b}'
SELECT '{'::json
SELECT '1'::json = '1'::json

-- Spelling.
SELECT 1=-1, 1<-1, 1>=-1, 1<=-1, 1>-1, 2*-1, 2/-1, 2+-1, 1<>-1, 1=+1, 3-+1, 1::int-1
SELECT 5%-2
SELECT-1,(2)+3,'a'||'b',ARRAY[-1,2],1.e1,- -1
SELECT - 2 * 3, NOT false AND false, NOT true = false, 1 + 2 IN (3), 1 + 1 BETWEEN 1 AND 1 + 1, 'a' || 'b' LIKE 'a%', 'a' || 1 + 1, 1 + 1 IS NULL, 1 < 2 IS NOT NULL
SELECT 1 ISNULL, 1 NOTNULL
SELECT E'\u00e9\x41\101\'', e'\q', U&'\00e9', int8 '1', numeric '1.5', text 'a', bool 't', CAST('1' AS DOUBLE PRECISION), '{a}'::text ARRAY
SELECT '1'::pg_catalog.int8, 'a'::pg_catalog.text, '1'::"int4"
SELECT 1 AS "a""b", 2 AS é, 3 AS a$b, 4 AS _c, 5 AS select
SELECT 1 WHERE 1 IN ()
SELECT 1,
SELECT top, directory, name, value, key FROM (VALUES (1, 2, 3, 4, 5)) AS v (top, directory, name, value, key)

-- Brackets do not hide a column's number or name.
SELECT x FROM (VALUES (1), (2)) v(x) ORDER BY (1) DESC
SELECT -x AS x FROM (VALUES (1), (2)) v(x) ORDER BY ((x))
SELECT x / 2 AS x, count(*) FROM (VALUES (2), (3)) v(x) GROUP BY (1)
SELECT x / 2 AS x, count(*) FROM (VALUES (2), (3)) v(x) GROUP BY (x)

SELECT nullif(1, 2.5) / 2, nullif(1, 2::bigint) / 2, nullif(1, 2::real) / 2, nullif(1.0, 2::float8), nullif(1::real, 2), nullif('a'::varchar, 'b')
SELECT '{a\b  , c\  , d\ e }'::text[], substr('abc123', '2'), substring('abc123', '2', 1), substring('abc' FOR 2)
CREATE TABLE constants (id int PRIMARY KEY, a text DEFAULT 'a' || E'\\n\n''', b bigint DEFAULT 1.5, c numeric DEFAULT -1.50, d float8 DEFAULT 0.1, e text[] DEFAULT ARRAY['"', NULL], f boolean DEFAULT 1 < 2, g text DEFAULT NULL, h text DEFAULT 1 < 2)
INSERT INTO constants VALUES (1, DEFAULT), (2, DEFAULT) RETURNING *

SELECT x FROM (VALUES (1), (2)) v(x) ORDER BY -(-1) DESC
SELECT x FROM (VALUES (1), (2)) v(x) ORDER BY -1
SELECT x FROM (VALUES (1), (2)) v(x) ORDER BY 'x'
SELECT 0.1::real IN (0.1, 0.2), 0.1::real IN (0.1), 0.1 IN (0.1::real, 2), 0.1::real IN (0.1::float8, 2)
SELECT '{"a": 1e2, "b": -0, "c": 1.0E-2, "d": [-1.50, {}, []]}'::jsonb
SELECT '"a"'::jsonb -> 0, '1'::jsonb ->> -1, '1'::jsonb -> 1, '{}'::jsonb -> 0, '1'::json -> 0, '{"": 1}'::jsonb #> '{NULL}'
SELECT x + 1.0, x + 1.00, x * interval '1 day', x * interval '24 hours' FROM (VALUES (1)) v(x) GROUP BY 1, 2, 3, 4
SELECT -interval '2501999:47:34.740993', interval '0' - interval '2501999:47:34.740993'
SELECT 1 IS UNKNOWN
SELECT NULL IS UNKNOWN, true IS NOT UNKNOWN
SELECT 1 == 1
SELECT 10L
SELECT CASE '1' WHEN 1 THEN 'a' END
SELECT '1'::jsonb::bool
SELECT other.constants.id FROM constants
SELECT public.constants.id FROM constants WHERE id = 1
CREATE TABLE contradiction (id int PRIMARY KEY, a int NULL NOT NULL)

-- The edges of numbers, JSON and syntax.
SELECT 1152921573326323713::real, 1.00000005960464477539062500001::real, power('-0'::float8, 0.5)
SELECT -(2147483648), - - 2147483648, -(9223372036854775808) / 3
SELECT 1e-400::float8
SELECT sqrt('-Infinity'::float8)
SELECT power(0.1::float8, 9999)
SELECT '"\u0000"'::jsonb
SELECT '{"a": "\u0000"}'::json ->> 'a'
SELECT '["\ud83d"]'::json ->> 0
SELECT '["\\u0000", "\ud83d\ude00"]'::jsonb, '"\u0000"'::json, '[7]'::json #> '{" 0"}'
SELECT E'{\013a\013}'::text[]
SELECT 1 COLLATE "C"
SELECT 1x
SELECT 1 ORDER BY NULL
