\echo Use "ALTER EXTENSION snapdex UPDATE" to load this file. \quit

SET LOCAL search_path = pg_catalog, pg_temp;

-- The cluster's scoped keys, so that a dump carries them. Each is sealed with the cluster's secret,
-- and pg_dump fails unless its role may read them.
CREATE TABLE snapdex.keys (hash bytea NOT NULL, sealed bytea NOT NULL)
    USING heap WITH (vacuum_truncate = off);
ALTER TABLE snapdex.keys REPLICA IDENTITY FULL;
GRANT SELECT ON snapdex.keys TO PUBLIC;
SELECT pg_extension_config_dump('snapdex.keys', '');
-- Any write has the relay look at the table, and fill it.
DELETE FROM snapdex.keys WHERE false;
