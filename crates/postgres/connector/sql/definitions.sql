-- Which definition each index has, and how that follows its table. `definition.rs` has the other half.

-- Whether the table itself has our triggers, which go with it in a dump.
CREATE OR REPLACE FUNCTION snapdex_v2.is_marked(root oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN EXISTS (SELECT FROM pg_trigger WHERE tgrelid = root AND tgparentid = 0 AND tgfoid = 'snapdex.never_called'::regproc);
END $$;

-- The rows of snapdex.indexes, with their details.
CREATE OR REPLACE FUNCTION snapdex_v2.requests() RETURNS TABLE (
    relation regclass, body text, name text, aliases text[], columns text[], origin text, request uuid, prepared text,
    id uuid, has_new_body boolean, former_name text, former_aliases text[], labels text, earlier_writers xid[]
) LANGUAGE sql STABLE AS $$
    SELECT i.*, coalesce(id, i.request), has_new_body IS NOT FALSE, former_name, former_aliases, labels, earlier_writers
    FROM snapdex.indexes i LEFT JOIN snapdex_v2.request_details r ON r.request = i.request
$$;

-- Each index, with the names that it answers to and the request that it should be built for.
-- `is_accepted` says whether that build goes by snapdex_v2.definitions or by the body in snapdex.indexes.
--
-- A dump has a dropped table as a bare OID, which after a restore may be any table's. Such a row is left out.
CREATE OR REPLACE FUNCTION snapdex_v2.current_indexes() RETURNS TABLE (
    relation regclass, id uuid, name text, aliases text[], request uuid, prepared text,
    is_accepted boolean, accepted_request uuid, accepted_mapping bigint
) LANGUAGE sql STABLE AS $$
    SELECT i.relation, i.id,
        CASE WHEN is_renamed THEN i.name ELSE i.former_name END,
        CASE WHEN is_renamed THEN i.aliases ELSE i.former_aliases END,
        CASE WHEN i.request = d.refused THEN d.request ELSE i.request END,
        i.prepared,
        d.id IS NOT NULL AND (i.request IN (d.request, d.refused) OR NOT i.has_new_body) IS TRUE,
        d.request, d.mapping
    FROM snapdex_v2.requests() i LEFT JOIN snapdex_v2.definitions d USING (id),
        LATERAL (SELECT i.former_aliases IS NULL OR i.request = d.request) it (is_renamed)
    WHERE snapdex_v2.is_marked(i.relation) OR snapdex.origin(i.relation) IN (i.origin, d.origin)
$$;

CREATE OR REPLACE FUNCTION snapdex_v2.column_names(root oid) RETURNS text[] LANGUAGE sql STABLE AS $$
    SELECT ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = root AND attnum > 0 ORDER BY attnum) COLLATE "default"
$$;

CREATE OR REPLACE FUNCTION snapdex_v2.schema_and_table(root oid) RETURNS name[] LANGUAGE sql STABLE AS $$
    SELECT ARRAY[nspname, relname] FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = root
$$;

-- The other indexes that have one of these names or aliases.
CREATE OR REPLACE FUNCTION snapdex_v2.namesakes(own uuid, names text[]) RETURNS uuid[] LANGUAGE sql STABLE AS $$
    SELECT ARRAY(
        SELECT id FROM snapdex_v2.requests() JOIN pg_class c ON c.oid = relation
        WHERE id <> own AND (aliases || coalesce(name, relname::text COLLATE "default")) && names COLLATE "default" ORDER BY id)
$$;

-- Records the names of the tables and their columns. The index of a dropped table is put aside, and comes
-- back if a table of that name appears with our triggers, as it does in `pg_restore --clean`.
-- That creates the table again at once. An archive that is loaded later, or after another index has taken
-- its name or an alias, must not rejoin the live ones.
CREATE OR REPLACE FUNCTION snapdex_v2.follow_tables() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    UPDATE snapdex_v2.definitions d SET present_columns = names, schema_and_table = place
    FROM snapdex_v2.requests() i, snapdex_v2.column_names(i.relation) names, snapdex_v2.schema_and_table(i.relation) place
    WHERE i.id = d.id AND place IS NOT NULL AND CASE
        WHEN (d.present_columns, d.schema_and_table) IS DISTINCT FROM (names, place) THEN d.origin = snapdex.origin(i.relation) END;

    UPDATE snapdex_v2.definitions d SET namesakes = sharing FROM snapdex_v2.requests() i, snapdex_v2.namesakes(i.id, i.aliases) sharing
    WHERE i.id = d.id AND i.aliases <> '{}' AND d.namesakes IS DISTINCT FROM sharing AND snapdex_v2.schema_and_table(i.relation) IS NOT NULL;

    WITH gone AS (
        DELETE FROM snapdex.indexes i WHERE relation IN (
            SELECT relation FROM snapdex.indexes WHERE snapdex_v2.schema_and_table(relation) IS NULL FOR UPDATE SKIP LOCKED)
        RETURNING request, to_jsonb(i) || jsonb_build_object('dropped_at', now()) AS dropped
    )
    UPDATE snapdex_v2.definitions d SET dropped = gone.dropped FROM gone JOIN snapdex_v2.requests() i USING (request) WHERE d.id = i.id;

    DELETE FROM snapdex_v2.definitions d WHERE dropped IS NOT NULL AND (
        schema_and_table IN (SELECT snapdex_v2.schema_and_table(relation) FROM snapdex_v2.current_indexes())
        OR (dropped ->> 'dropped_at')::timestamptz < now() - interval '1 minute' AND NOT EXISTS (
            SELECT FROM pg_class WHERE relname = d.schema_and_table[2] AND snapdex_v2.schema_and_table(oid) = d.schema_and_table)
        OR NOT coalesce(namesakes, '{}') @> (
            SELECT snapdex_v2.namesakes(d.id, aliases || coalesce(name, d.schema_and_table[2]::text))
            FROM jsonb_populate_record(NULL::snapdex.indexes, dropped)));
    WITH restored AS (
        INSERT INTO snapdex.indexes
        SELECT request.* FROM snapdex_v2.definitions d
            JOIN pg_namespace n ON nspname = d.schema_and_table[1]
            JOIN pg_class c ON relnamespace = n.oid AND relname = d.schema_and_table[2],
            jsonb_populate_record(NULL::snapdex.indexes, dropped || jsonb_build_object('relation', c.oid)) request
        WHERE CASE WHEN dropped IS NOT NULL THEN snapdex_v2.is_marked(c.oid) END
        ON CONFLICT DO NOTHING RETURNING request::text
    )
    UPDATE snapdex_v2.definitions SET dropped = NULL WHERE dropped ->> 'request' IN (TABLE restored);
END $$;
