\echo Use "ALTER EXTENSION snapdex UPDATE" to load this file. \quit

SET LOCAL search_path = pg_catalog, pg_temp;

-- Without a body, the mapping is inferred.
CREATE OR REPLACE FUNCTION snapdex.create_index("table" text, body text DEFAULT '{}') RETURNS void
    STRICT LANGUAGE c AS 'MODULE_PATHNAME', 'create_index_wrapper';

CREATE FUNCTION snapdex.suspend_index("table" text) RETURNS void
    STRICT LANGUAGE c AS 'MODULE_PATHNAME', 'suspend_index_wrapper';

-- A search locks its table while it is planned, as a query of that table does.
CREATE FUNCTION snapdex.planning(internal) RETURNS internal
    STRICT LANGUAGE c AS 'MODULE_PATHNAME', 'planning_wrapper';
ALTER FUNCTION snapdex.search(text, text) SUPPORT snapdex.planning;
ALTER FUNCTION snapdex.hits(text, text) SUPPORT snapdex.planning;
