\echo Use "CREATE EXTENSION snapdex" to load this file. \quit

-- Each function checks the caller's rights to the table that it is given.
GRANT USAGE ON SCHEMA snapdex TO PUBLIC;

-- One row for each index. A dump carries them, so that a restored database can rebuild its indexes.
CREATE TABLE snapdex.indexes (
    relation regclass NOT NULL,
    body text NOT NULL,
    descriptor bytea NOT NULL,
    name text NOT NULL
) USING heap;
GRANT SELECT ON snapdex.indexes TO PUBLIC;
SELECT pg_catalog.pg_extension_config_dump('snapdex.indexes', '');

CREATE FUNCTION snapdex.create_index("table" text, body text) RETURNS void
    STRICT LANGUAGE c AS 'MODULE_PATHNAME', 'create_index_wrapper';

CREATE FUNCTION snapdex.rebuild_index("table" text) RETURNS void
    STRICT LANGUAGE c AS 'MODULE_PATHNAME', 'rebuild_index_wrapper';

CREATE FUNCTION snapdex.rebuild_index("table" text, body text) RETURNS void
    STRICT LANGUAGE c AS 'MODULE_PATHNAME', 'redefine_index_wrapper';

CREATE FUNCTION snapdex.drop_index("table" text) RETURNS void
    STRICT LANGUAGE c AS 'MODULE_PATHNAME', 'drop_index_wrapper';

CREATE FUNCTION snapdex.start_over() RETURNS void
    LANGUAGE c AS 'MODULE_PATHNAME', 'start_over_wrapper';

CREATE FUNCTION snapdex.search("table" text, body text) RETURNS json
    STRICT LANGUAGE c AS 'MODULE_PATHNAME', 'search_wrapper';

CREATE FUNCTION snapdex.hits("table" text, body text) RETURNS TABLE (key text, score double precision)
    STRICT ROWS 10 LANGUAGE c AS 'MODULE_PATHNAME', 'hits_wrapper';

CREATE FUNCTION snapdex.snapshot() RETURNS text
    LANGUAGE c AS 'MODULE_PATHNAME', 'snapshot_wrapper';

-- The rest is for the triggers that create_index adds, and for those below.
CREATE FUNCTION snapdex.capture(relation oid, old tid, new tid) RETURNS boolean
    LANGUAGE c AS 'MODULE_PATHNAME', 'capture_wrapper';

CREATE FUNCTION snapdex.truncated() RETURNS trigger
    LANGUAGE c AS 'MODULE_PATHNAME', 'truncated_wrapper';

CREATE FUNCTION snapdex.rewriting() RETURNS event_trigger
    LANGUAGE c AS 'MODULE_PATHNAME', 'rewriting_wrapper';

CREATE FUNCTION snapdex.altered() RETURNS event_trigger
    LANGUAGE c AS 'MODULE_PATHNAME', 'altered_wrapper';

CREATE EVENT TRIGGER snapdex_rewriting ON table_rewrite EXECUTE FUNCTION snapdex.rewriting();
CREATE EVENT TRIGGER snapdex_altered ON ddl_command_end EXECUTE FUNCTION snapdex.altered();
ALTER EVENT TRIGGER snapdex_rewriting ENABLE ALWAYS;
ALTER EVENT TRIGGER snapdex_altered ENABLE ALWAYS;
