\echo Use "CREATE EXTENSION snapdex" to load this file. \quit

-- Nothing here may find an object that another role has put in the extension's schema.
SET LOCAL search_path = pg_catalog, pg_temp;

-- CREATE EXTENSION uses a schema that exists already. A role that owns it, may create in it or has
-- objects in it could overload the extension's functions, and so run code as whoever calls them.
DO $$
DECLARE
    schema oid := 'snapdex'::regnamespace;
    grantee oid;
BEGIN
    -- Default privileges apply to a schema that this transaction has made, but nobody has used them yet.
    FOR grantee IN
        SELECT a.grantee FROM pg_namespace n, aclexplode(n.nspacl) a
        WHERE n.oid = schema AND a.privilege_type = 'CREATE' AND a.grantee <> n.nspowner
            AND n.xmin IN (SELECT transactionid FROM pg_locks WHERE pid = pg_backend_pid())
    LOOP
        EXECUTE 'REVOKE CREATE ON SCHEMA snapdex FROM '
            || CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END;
    END LOOP;
    IF EXISTS (
        SELECT FROM pg_namespace n JOIN pg_roles r ON r.oid = n.nspowner
        WHERE n.oid = schema AND NOT r.rolsuper
    ) OR EXISTS (
        SELECT FROM pg_namespace n, aclexplode(n.nspacl) a LEFT JOIN pg_roles r ON r.oid = a.grantee
        WHERE n.oid = schema AND a.privilege_type = 'CREATE' AND r.rolsuper IS NOT TRUE
    ) OR EXISTS (
        SELECT FROM (
            SELECT proowner FROM pg_proc WHERE pronamespace = schema
            UNION SELECT oprowner FROM pg_operator WHERE oprnamespace = schema
            UNION SELECT typowner FROM pg_type WHERE typnamespace = schema
            UNION SELECT relowner FROM pg_class WHERE relnamespace = schema
        ) owners (id) JOIN pg_roles r ON r.oid = owners.id
        WHERE NOT r.rolsuper
    ) THEN
        RAISE insufficient_privilege USING
            MESSAGE = 'a role that is not a superuser owns the schema "snapdex", may create in it, or has objects in it',
            HINT = 'Drop or rename that schema, and create the extension again.';
    END IF;
END $$;

-- Each function checks the caller's rights to the table that it is given.
GRANT USAGE ON SCHEMA snapdex TO PUBLIC;

-- One row for each index. A dump carries them, so that a restored database can rebuild its indexes.
-- VACUUM does not shorten it, because a reader may have locked only its TOAST table.
CREATE TABLE snapdex.indexes (
    relation regclass NOT NULL,
    body text NOT NULL,
    descriptor bytea NOT NULL,
    name text NOT NULL
) USING heap WITH (vacuum_truncate = off);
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

-- A trigger needs no privilege to call its function. A trigger's condition does, so every role may
-- execute snapdex.capture, which checks its caller itself.
GRANT EXECUTE ON FUNCTION snapdex.capture(oid, tid, tid) TO PUBLIC;
REVOKE ALL ON FUNCTION snapdex.truncated(), snapdex.rewriting(), snapdex.altered() FROM PUBLIC;

CREATE EVENT TRIGGER snapdex_rewriting ON table_rewrite EXECUTE FUNCTION snapdex.rewriting();
CREATE EVENT TRIGGER snapdex_altered ON ddl_command_end EXECUTE FUNCTION snapdex.altered();
ALTER EVENT TRIGGER snapdex_rewriting ENABLE ALWAYS;
ALTER EVENT TRIGGER snapdex_altered ENABLE ALWAYS;
