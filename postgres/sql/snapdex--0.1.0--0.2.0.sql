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

-- A regclass that takes the name of a missing table as none. Otherwise a dump that leaves out one
-- indexed table could restore no row of snapdex.indexes.
CREATE TYPE snapdex.relation;
CREATE FUNCTION snapdex.relation_in(cstring) RETURNS snapdex.relation
    STABLE STRICT LANGUAGE c AS 'MODULE_PATHNAME', 'relation_in_wrapper';
CREATE FUNCTION snapdex.relation_out(snapdex.relation) RETURNS cstring
    STABLE STRICT LANGUAGE internal AS 'regclassout';
CREATE FUNCTION snapdex.relation_recv(internal) RETURNS snapdex.relation
    IMMUTABLE STRICT LANGUAGE internal AS 'regclassrecv';
CREATE FUNCTION snapdex.relation_send(snapdex.relation) RETURNS bytea
    IMMUTABLE STRICT LANGUAGE internal AS 'regclasssend';
CREATE TYPE snapdex.relation (
    LIKE = regclass, CATEGORY = 'N',
    INPUT = snapdex.relation_in, OUTPUT = snapdex.relation_out,
    RECEIVE = snapdex.relation_recv, SEND = snapdex.relation_send
);
CREATE CAST (snapdex.relation AS oid) WITHOUT FUNCTION AS IMPLICIT;
CREATE CAST (snapdex.relation AS regclass) WITHOUT FUNCTION AS IMPLICIT;
CREATE CAST (regclass AS snapdex.relation) WITHOUT FUNCTION AS ASSIGNMENT;
-- That cast changes no bytes, so the rows keep the xmins that make them valid.
ALTER TABLE snapdex.indexes ALTER relation TYPE snapdex.relation;
SELECT pg_extension_config_dump('snapdex.indexes', 'WHERE relation <> 0');
