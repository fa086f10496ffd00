-- Which definition each index has, and how that follows its table. `definition.rs` has the other half.

-- Whether the table itself has our triggers, which go with it in a dump.
CREATE OR REPLACE FUNCTION snapdex.is_marked(root oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN EXISTS (
        SELECT FROM pg_trigger WHERE tgrelid = root AND tgparentid = 0 AND tgnargs = 0 AND tgfoid = 'snapdex.never_called'::regproc);
END $$;

-- The rows of snapdex.indexes, with their details.
CREATE OR REPLACE FUNCTION snapdex.requests() RETURNS TABLE (
    relation regclass, body text, name text, aliases text[], columns text[], origin text, request uuid, prepared text,
    id uuid, has_new_body boolean, former_name text, former_aliases text[], labels text, earlier_writers xid[]
) LANGUAGE sql STABLE AS $$
    SELECT i.*, coalesce(id, i.request), has_new_body IS NOT FALSE, former_name, former_aliases, labels, earlier_writers
    FROM snapdex.indexes i LEFT JOIN snapdex.request_details r ON r.request = i.request
$$;

CREATE OR REPLACE FUNCTION snapdex.column_names(root oid) RETURNS text[] LANGUAGE sql STABLE AS $$
    SELECT ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = root AND attnum > 0 ORDER BY attnum) COLLATE "default"
$$;

CREATE OR REPLACE FUNCTION snapdex.schema_and_table(root oid) RETURNS name[] LANGUAGE sql STABLE AS $$
    SELECT ARRAY[nspname, relname] FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = root
$$;

DROP FUNCTION IF EXISTS snapdex.renames_to;

-- The other indexes that have one of these names or aliases, or have asked for it.
CREATE OR REPLACE FUNCTION snapdex.namesakes(own uuid, names text[]) RETURNS uuid[] LANGUAGE sql STABLE AS $$
    SELECT ARRAY(
        SELECT id FROM snapdex.requests() i JOIN pg_class c ON c.oid = relation
        WHERE id <> own AND ((aliases || coalesce(name, relname::text COLLATE "default")) && names COLLATE "default"
            OR former_aliases IS NOT NULL AND (former_aliases || coalesce(former_name, relname::text COLLATE "default")) && names COLLATE "default"
                AND NOT EXISTS (SELECT FROM snapdex.definitions d WHERE d.id = i.id AND d.request = i.request))
        ORDER BY id)
$$;

-- The definitions that no table's row of snapdex.indexes has, although their indexes were never dropped.
-- Only a table with the recorded schema and name can take one over.
-- One `is_displaced` once another index has taken its name or an alias.
CREATE OR REPLACE FUNCTION snapdex.awaiting_definitions()
RETURNS TABLE (id uuid, request uuid, namesake_table oid, is_displaced boolean) LANGUAGE sql STABLE AS $$
    SELECT id, request,
        (SELECT c.oid FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
         WHERE nspname = awaiting.schema_and_table[1] AND relname = awaiting.schema_and_table[2] LIMIT 1),
        NOT coalesce(namesakes, '{}') @> (
            SELECT snapdex.namesakes(awaiting.id, aliases || coalesce(name, awaiting.schema_and_table[2]::text))
            FROM jsonb_populate_record(NULL::snapdex.indexes, asked))
    FROM (
        SELECT id, r.request, asked, namesakes, d.schema_and_table
        FROM snapdex.request_details r JOIN snapdex.definitions d USING (id)
        WHERE asked IS NOT NULL AND id NOT IN (SELECT id FROM snapdex.requests() JOIN pg_class c ON c.oid = relation)
        OFFSET 0
    ) awaiting
    OFFSET 0
$$;

-- Such an index is back from the commit that gives its restored table our triggers, as `pg_restore --clean` does.
CREATE OR REPLACE FUNCTION snapdex.returned_requests() RETURNS TABLE (
    relation regclass, body text, name text, aliases text[], columns text[], origin text, request uuid, prepared text,
    id uuid, has_new_body boolean, former_name text, former_aliases text[], labels text, earlier_writers xid[]
) LANGUAGE plpgsql STABLE ROWS 1 AS $$
BEGIN
    RETURN QUERY
    SELECT DISTINCT ON (namesake_table) namesake_table::regclass, i.body, i.name, i.aliases, i.columns, i.origin, r.request, NULL::text,
        r.id, r.has_new_body, r.former_name, r.former_aliases, r.labels, r.earlier_writers
    FROM snapdex.awaiting_definitions() a JOIN snapdex.request_details r ON r.request = a.request,
        jsonb_populate_record(NULL::snapdex.indexes, asked) i
    WHERE snapdex.is_marked(namesake_table) AND NOT is_displaced
        AND NOT EXISTS (SELECT FROM snapdex.indexes own WHERE own.relation = namesake_table);
END $$;

-- Gives the table's returned index, if it has one, its row of snapdex.indexes. Its columns are compared as they are now.
CREATE OR REPLACE FUNCTION snapdex.reinstate(root regclass) RETURNS void LANGUAGE sql AS $$
    WITH returned AS (
        SELECT * FROM snapdex.returned_requests() WHERE relation = root
    ), reinstated AS (
        INSERT INTO snapdex.indexes SELECT relation, body, name, aliases, columns, origin, request FROM returned
        ON CONFLICT DO NOTHING RETURNING relation
    )
    INSERT INTO snapdex.takeovers SELECT id, snapdex.origin(root), snapdex.column_marks(root) FROM returned JOIN reinstated USING (relation)
    ON CONFLICT (id) DO UPDATE SET origin = excluded.origin, columns = excluded.columns
$$;

-- An earlier release kept no record of a takeover. One that it has refused must not pass for a part of a full dump.
INSERT INTO snapdex.takeovers
SELECT id, snapdex.origin(i.relation), '{}' FROM snapdex.requests() i JOIN snapdex.definitions d USING (id)
WHERE d.origin <> snapdex.origin(i.relation) AND EXISTS (
    SELECT FROM snapdex.builds b WHERE b.request IN (i.request::text, d.request::text) AND error ~ 'not certain which column')
    AND id NOT IN (SELECT id FROM snapdex.takeovers)
ON CONFLICT DO NOTHING;

-- Each index, with the names that it answers to and the request that it should be built for.
-- `is_accepted` says whether that build goes by snapdex.definitions or by the body in snapdex.indexes.
--
-- A dump has a dropped table as a bare OID, which after a restore may be any table's. Such a row is left out.
CREATE OR REPLACE FUNCTION snapdex.current_indexes() RETURNS TABLE (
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
    FROM (SELECT * FROM snapdex.requests() UNION ALL SELECT * FROM snapdex.returned_requests()) i
        LEFT JOIN snapdex.definitions d USING (id),
        LATERAL (SELECT i.former_aliases IS NULL OR i.request = d.request) it (is_renamed)
    WHERE snapdex.is_marked(i.relation) OR snapdex.origin(i.relation) IN (i.origin, d.origin)
$$;

-- Records the tables' names and their columns' names and marks, and gives up the definitions whose tables are not coming
-- back. A restore creates a table again at once. An archive that is loaded later must not rejoin the live ones.
CREATE OR REPLACE FUNCTION snapdex.follow_tables() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    awaiting uuid[] := ARRAY(SELECT id FROM snapdex.awaiting_definitions());
BEGIN
    UPDATE snapdex.definitions d SET present_columns = marks, schema_and_table = place
    FROM snapdex.requests() i JOIN snapdex.definitions former USING (id), snapdex.schema_and_table(i.relation) place, LATERAL (
        -- An earlier release's record stays while its table is too busy to be marked.
        SELECT CASE WHEN count(mark) > 0 THEN snapdex.column_marks(i.relation) ELSE former.present_columns END
        FROM unnest(snapdex.own_marks(i.relation)) mark
    ) it (marks)
    WHERE i.id = d.id AND place IS NOT NULL AND CASE
        WHEN (d.present_columns, d.schema_and_table) IS DISTINCT FROM (marks, place) THEN d.origin = snapdex.origin(i.relation) END;

    UPDATE snapdex.definitions d SET namesakes = sharing
    FROM snapdex.requests() i JOIN snapdex.definitions former USING (id), LATERAL (SELECT ARRAY(
        SELECT unnest(snapdex.namesakes(i.id, i.aliases || coalesce(i.name, former.schema_and_table[2]::text)
            || CASE WHEN i.request <> former.request THEN i.former_aliases END))
        UNION SELECT it FROM unnest(former.namesakes) it WHERE it IN (SELECT id FROM snapdex.awaiting_definitions())
        ORDER BY 1
    ) OFFSET 0) it (sharing)
    WHERE i.id = d.id AND d.namesakes IS DISTINCT FROM sharing AND snapdex.schema_and_table(i.relation) IS NOT NULL
        AND (i.aliases <> '{}' OR coalesce(i.name, former.schema_and_table[2]::text COLLATE "default")
            IN (SELECT unnest(aliases) FROM snapdex.indexes));

    INSERT INTO snapdex.request_details (request, id, asked) (
        SELECT request, request, to_jsonb(i) - 'relation' FROM snapdex.indexes i
        WHERE request NOT IN (SELECT request FROM snapdex.request_details WHERE asked IS NOT NULL)
            -- A restore loads the details before it creates the triggers.
            AND snapdex.is_marked(relation)
        FOR UPDATE SKIP LOCKED
    ) ON CONFLICT (request) DO UPDATE SET asked = excluded.asked;
    DELETE FROM snapdex.indexes WHERE relation IN (
        SELECT relation FROM snapdex.indexes WHERE snapdex.schema_and_table(relation) IS NULL FOR UPDATE SKIP LOCKED);
    -- A `--data-only` dump brings back the details of earlier requests.
    DELETE FROM snapdex.request_details
    WHERE request NOT IN (SELECT request FROM snapdex.indexes) AND id IN (SELECT id FROM snapdex.requests());

    UPDATE snapdex.definitions SET missing_since = CASE WHEN id = ANY (awaiting) THEN now() END
    WHERE (id = ANY (awaiting)) = (missing_since IS NULL);
    WITH abandoned AS (
        DELETE FROM snapdex.definitions d USING snapdex.awaiting_definitions() a
        WHERE d.id = a.id AND (is_displaced OR namesake_table IN (SELECT relation FROM snapdex.indexes)
            OR namesake_table IS NULL AND missing_since < now() - interval '1 minute')
        RETURNING d.id
    )
    DELETE FROM snapdex.request_details WHERE id IN (TABLE abandoned);
    DELETE FROM snapdex.takeovers WHERE id IN (
        SELECT id FROM snapdex.takeovers WHERE id NOT IN (
            SELECT id FROM snapdex.definitions d WHERE NOT EXISTS (
                SELECT FROM snapdex.requests() i JOIN pg_class c ON c.oid = relation WHERE i.id = d.id AND d.origin = snapdex.origin(relation)))
        FOR UPDATE SKIP LOCKED);
END $$;
