\echo Use "ALTER EXTENSION snapdex UPDATE" to load this file. \quit

SET LOCAL search_path = pg_catalog, pg_temp;

-- The estimate for a call whose table is not a constant. snapdex.planning makes the others.
ALTER FUNCTION snapdex.hits(text, text) ROWS 1000;

CREATE FUNCTION snapdex.alter_index("table" text, body text) RETURNS void
    STRICT LANGUAGE c AS 'MODULE_PATHNAME', 'alter_index_wrapper';

-- A body may be json or jsonb too. One that has no type is still taken as text, which is a preferred type.
-- These are in C, because a VOLATILE function in SQL would search at a snapshot of its own.
DO $$
DECLARE
    body_type text;
BEGIN
    FOREACH body_type IN ARRAY ARRAY['json', 'jsonb'] LOOP
        EXECUTE format($functions$
            CREATE FUNCTION snapdex.create_index("table" text, body %1$s) RETURNS void
                STRICT LANGUAGE c AS 'MODULE_PATHNAME', 'create_index_wrapper';
            CREATE FUNCTION snapdex.rebuild_index("table" text, body %1$s) RETURNS void
                STRICT LANGUAGE c AS 'MODULE_PATHNAME', 'redefine_index_wrapper';
            CREATE FUNCTION snapdex.alter_index("table" text, body %1$s) RETURNS void
                STRICT LANGUAGE c AS 'MODULE_PATHNAME', 'alter_index_wrapper';
            CREATE FUNCTION snapdex.search("table" text, body %1$s) RETURNS json
                STRICT SUPPORT snapdex.planning LANGUAGE c AS 'MODULE_PATHNAME', 'search_wrapper';
            CREATE FUNCTION snapdex.hits("table" text, body %1$s) RETURNS TABLE (key text, score double precision)
                STRICT SUPPORT snapdex.planning LANGUAGE c AS 'MODULE_PATHNAME', 'hits_wrapper';
        $functions$, body_type);
    END LOOP;
END $$;
