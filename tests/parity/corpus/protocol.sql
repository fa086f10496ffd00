CREATE TABLE wide (id bigint PRIMARY KEY, i integer, d double precision, n numeric(10,2), t text, b boolean, z timestamptz, a text[])

-- The types of parameters are inferred.
\parse |INSERT INTO wide VALUES ($1, $2, $3, $4, $5, $6, $7, $8) RETURNING * \describe S \bind ||1|2|3.5|4.567|five|t|2024-01-01 00:00+01|{a,b} \execute |0 \bind ||2|NULL|NULL|NULL|NULL|NULL|NULL|NULL \execute |0 \sync
\parse |SELECT $1, $2::int, $3 + 1, $4 = $5, lower($6), coalesce($7, 1.5), CASE WHEN $8 THEN $9 END \describe S \sync
\parse |SELECT id FROM wide WHERE id = ANY($1) AND t IN ($2, $3) AND n BETWEEN $4 AND $5 AND $6 = ANY(a) AND t LIKE $7 AND z > $8 AND a && $9 LIMIT $10 OFFSET $11 \describe S \sync
\parse |UPDATE wide SET i = i + $2, d = d * $3, n = $4 WHERE id = $1 AND i <> $2 \describe S \sync
\parse |INSERT INTO wide (id, t) SELECT $1, $2 WHERE true ON CONFLICT (id) DO UPDATE SET i = $3 \describe S \sync
\parse |SELECT $1::int + $2, $3|0|20|1043 \describe S \bind ||1|2|x \describe P \execute |0 \sync
\query SELECT $1

-- Declared types, in text and in binary.
\parse |INSERT INTO wide VALUES ($1, $2, $3, $4, $5, $6, $7, $8) RETURNING *|21|20|700|701|1043|16|1114|1015 \bind ||3|4|0.1|2.675|x|off|2024-01-01 10:00|{x} \execute |0 \sync
\parse |INSERT INTO wide VALUES ($1, $2, $3, $4, $5, $6, $7, $8) RETURNING * \binary ||<0000000000000004>|<fffffffe>|<3ff8000000000000>|<0002000040000002000c1388>|é|<01>|<0002b0d5d4e94001>|<000000010000000100000019000000020000000100000001>a<ffffffff> \execute |0 \sync
\parse |SELECT $1, $2, $3, $4, $5, $6, $7|21|700|1082|1186|114|3802|1016 \binary ||<fffe>|<3fc00000>|<00000001>|<00000000000f42400000000200000003>|{"a":1}|<01>{"a":1}|<000000000000000000000014> \describe P \execute |0 \sync
\parse |SELECT id FROM wide WHERE id = ANY($1) OR id = $2 OR n = $3 ORDER BY id|1005|1700|23 \bind ||{1,NULL}|3.0|5 \execute |0 \sync
\parse |SELECT id FROM wide WHERE id = $1|25 \sync
\parse |SELECT $1|23 \bind ||x \execute |0 \sync
\parse |SELECT $1|23 \binary ||<0001> \execute |0 \sync
\parse |SELECT $1|23 \binary ||<0000000000000001> \execute |0 \sync
\parse |SELECT $1|25 \bind ||<ff> \execute |0 \sync
\parse |SELECT $1|25 \binary ||a<00>b \execute |0 \sync
\parse |SELECT $1|25 \bind | \execute |0 \sync

-- Names.
\parse one|SELECT 1 \parse one|SELECT 2 \sync
\bind p|one \bind p|one \sync
\bind |one \execute |0 \close Sone \close Sone \close Pnothing \bind |one \sync
\execute nothing|0 \sync
\describe Snothing \sync
\describe Pnothing \sync
\parse |SELECT 1; SELECT 2 \sync
\parse | \describe S \bind | \describe P \execute |0 \sync
\parse two|SELECT 2 \sync
DEALLOCATE two
DEALLOCATE two

-- A portal gives its rows a few at a time, from its own snapshot, and ends with its transaction.
\parse ids|SELECT id FROM wide ORDER BY id \bind p|ids \execute p|3 \execute p|1 \execute p|1 \execute p|1 \sync
\execute p|1 \sync
BEGIN
\bind p|ids \execute p|1 \sync
DELETE FROM wide WHERE id = 3
INSERT INTO wide VALUES (9)
SAVEPOINT a
\bind q|ids \execute q|1 \execute p|1 \sync
ROLLBACK TO a
\execute p|0 \sync
\execute q|0 \sync
\bind |ids \sync
\parse |SELECT 1 \sync
\describe Sids \sync
\parse |ROLLBACK \bind | \execute |0 \bind |ids \execute |0 \sync
\parse |UPDATE wide SET i = 0 WHERE id < 3 RETURNING i \bind | \execute |1 \execute |0 \sync
\parse |UPDATE wide SET i = 1 \bind | \execute |1 \execute |0 \sync

-- A query takes that snapshot when it is bound, and a write when it is executed.
BEGIN
\bind p|ids \describe Pp \sync
\parse locked|SELECT id FROM wide ORDER BY id FOR UPDATE \bind q|locked \sync
\parse counted|UPDATE wide SET i = i RETURNING 1 \bind r|counted \bind s|ids \sync
SAVEPOINT a
INSERT INTO wide VALUES (9)
\execute p|1 \execute q|0 \execute r|0 \sync
ROLLBACK TO a
\execute p|0 \execute s|0 \sync
\bind |ids \parse insert|INSERT INTO wide VALUES (9) \bind t|insert \execute t|0 \execute |0 \sync
\parse failing|SELECT (SELECT id FROM wide) \bind u|failing \sync
SELECT count(*) FROM wide
\execute u|0 \sync
ROLLBACK

-- All up to a Sync is one transaction, and an error skips the rest.
\parse add|INSERT INTO wide (id) VALUES ($1) \bind |add|20 \execute |0 \bind |add|20 \execute |0 \bind |add|21 \execute |0 \sync
\bind |add|22 \execute |0 \parse |BEGIN \bind | \execute |0 \bind |add|23 \execute |0 \sync
ROLLBACK
\bind |add|24 \execute |0 \parse |COMMIT \bind | \execute |0 \bind |add|24 \execute |0 \sync
SELECT id, i FROM wide ORDER BY id

-- A prepared statement follows its table's name.
DROP TABLE wide
CREATE TABLE wide (t text, id bigint PRIMARY KEY)
\bind |add|30 \execute |0 \bind |ids \execute |0 \sync
DEALLOCATE ALL
DROP TABLE wide
