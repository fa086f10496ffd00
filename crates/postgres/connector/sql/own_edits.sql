-- A transaction's own edits, which decoding does not show.
--
-- Advisory locks of the class 1936613476 mark a transaction that has noted keys.

-- Whether this is within REFRESH MATERIALIZED VIEW or the like, after which PostgreSQL undoes all settings.
-- Nothing says so but the refusal of some commands. They must succeed otherwise, since each rollback walks
-- all the transaction's deferred triggers.
CREATE OR REPLACE FUNCTION snapdex.is_security_restricted() RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE 'PREPARE "probe of Snapdex" AS SELECT; DEALLOCATE "probe of Snapdex"';
    RETURN false;
EXCEPTION
    -- An earlier call was cancelled between the two.
    WHEN duplicate_prepared_statement THEN
        DEALLOCATE "probe of Snapdex";
        RETURN false;
    WHEN insufficient_privilege THEN RETURN true;
END $$;

-- Adds a changed row's keys to a setting, which ends with the transaction and which savepoints undo.
-- It is the condition of a trigger, because that is evaluated at once and queues nothing.
--
-- The setting begins with the number of full chunks, which are in settings of their own so that no
-- long text is copied for each row. RESET ALL empties them all, but leaves the lock as evidence.
--
-- A cascade runs it as the table's owner, with another role's search path. So every name has its schema,
-- which costs a writer less than a SET clause would.
--
-- The writer may lack the use of our schema, as on a copy that was restored without privileges. It then cannot call
-- our other functions by name, so this returns true, and the trigger's own function does the fencing.
CREATE OR REPLACE FUNCTION snapdex.note(root regclass, old_key anyelement, new_key anyelement) RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
    notes pg_catalog.text := pg_catalog.current_setting('snapdex_edits.keys', true);
    chunks integer;
    callers pg_catalog.text;
    is_fence_left_to_trigger boolean := false;
    is_restricted boolean := false;
    is_nested boolean := pg_catalog.current_setting('snapdex_edits.has_long_callers', true) OPERATOR(pg_catalog.=) 'on';
BEGIN
    -- A transaction's first row has no notes, and no transaction that writes outlasts a promotion.
    IF (notes OPERATOR(pg_catalog.<>) '') IS NOT TRUE THEN
        IF NOT pg_catalog.has_schema_privilege('snapdex', 'USAGE') THEN
            is_fence_left_to_trigger := true;
        ELSIF NOT snapdex.is_timeline_accepted() THEN
            PERFORM snapdex.await_acceptance();
        END IF;
    END IF;
    -- The context has the whole text of each calling statement, so a long one must not be read for every row.
    IF is_nested IS NOT TRUE THEN
        GET DIAGNOSTICS callers = PG_CONTEXT;
        is_nested := pg_catalog.strpos(callers, E'\n') OPERATOR(pg_catalog.>) 0;
        IF pg_catalog.octet_length(callers) OPERATOR(pg_catalog.>) 8192 THEN
            PERFORM pg_catalog.set_config('snapdex_edits.has_long_callers', 'on', true);
        END IF;
    END IF;
    IF is_nested THEN
        is_restricted := true;
        IF pg_catalog.has_schema_privilege('snapdex', 'USAGE') THEN
            is_restricted := snapdex.is_security_restricted();
        END IF;
    END IF;
    -- Where the setting would be lost, two marks make any search of the edits fail. A subscription's worker,
    -- which has no query, loses it after each row. A restricted operation can write only through a function.
    IF (notes OPERATOR(pg_catalog.<>) '') IS NOT TRUE AND pg_catalog.current_query() IS NULL
            AND pg_catalog.current_setting('session_replication_role') OPERATOR(pg_catalog.=) 'replica'
        OR is_restricted
    THEN
        PERFORM pg_catalog.pg_advisory_xact_lock_shared(1936613476, 0), pg_catalog.pg_advisory_xact_lock_shared(1936613476, 1);
        RETURN is_fence_left_to_trigger;
    ELSIF (notes OPERATOR(pg_catalog.<>) '') IS NOT TRUE THEN
        -- The lock's function returns an empty text.
        notes := pg_catalog.set_config('snapdex_edits.keys', pg_catalog.concat(
            pg_catalog.pg_advisory_xact_lock_shared(1936613476, pg_catalog.date_part('us', pg_catalog.clock_timestamp())::integer),
            '0,', pg_catalog.json_build_array(root::pg_catalog.oid, old_key, new_key)), true);
        RETURN is_fence_left_to_trigger;
    ELSIF notes OPERATOR(pg_catalog.=) 'full' THEN
        RETURN false;
    ELSIF pg_catalog.octet_length(notes) OPERATOR(pg_catalog.>) 8192 THEN
        chunks := pg_catalog.split_part(notes, ',', 1)::integer OPERATOR(pg_catalog.+) 1;
        -- That is 4 MiB of keys, each of which is noted twice, and the JSON around them.
        IF chunks OPERATOR(pg_catalog.>) 1280 THEN
            RETURN pg_catalog.set_config('snapdex_edits.keys', 'full', true) IS NULL;
        END IF;
        PERFORM pg_catalog.set_config(pg_catalog.concat('snapdex_edits.keys_', chunks), notes, true);
        notes := chunks;
    END IF;
    RETURN pg_catalog.set_config('snapdex_edits.keys', notes OPERATOR(pg_catalog.||)
        pg_catalog.concat(',', pg_catalog.json_build_array(root::pg_catalog.oid, old_key, new_key)), true) IS NULL;
END $$;

-- The row triggers' function. It is called only for such a writer, but every dump has this name.
CREATE OR REPLACE FUNCTION snapdex.never_called() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF NOT snapdex.is_timeline_accepted() THEN
        PERFORM snapdex.await_acceptance();
    END IF;
    RETURN NULL;
END $$;

CREATE OR REPLACE FUNCTION snapdex.may_read(reader name, root regclass) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (has_table_privilege(reader, root, 'SELECT')
        AND NOT EXISTS (SELECT FROM pg_class WHERE oid = root AND NOT has_schema_privilege(reader, relnamespace, 'USAGE'))) IS TRUE;
END $$;

-- These keys, and the rows that the caller's snapshot sees under them, as texts.
CREATE OR REPLACE FUNCTION snapdex.rows_with_keys(root regclass, keys jsonb[]) RETURNS json
LANGUAGE plpgsql STABLE SET DateStyle = ISO SET TimeZone = 'UTC' SET extra_float_digits = 3 AS $$
DECLARE
    key record;
    every record;
    wanted text[] := (
        SELECT d.columns FROM snapdex.requests() i JOIN snapdex.definitions d USING (id)
        WHERE i.relation = root AND split_part(d.origin, ' ', 2) = root::oid::text);
    edits json;
BEGIN
    -- A key that has been deleted need not pass its domain's checks, so it is cast to the base type.
    SELECT array_agg(attname ORDER BY place) AS names,
        string_agg(format('t.%I::%s OPERATOR(%s.=) keys.k%s', attname, format_type(b.id, -1),
            CASE typtype WHEN 'b' THEN typnamespace::regnamespace ELSE 'pg_catalog' END, place), ' AND ') AS equality,
        string_agg(format('(k #>> %L)::%s AS k%s', CASE WHEN cardinality(conkey) = 1 THEN '{}' ELSE '{f' || place || '}' END,
            format_type(b.id, -1), place), ', ' ORDER BY place) AS casts,
        string_agg(format('concat(k%s)', place), ', ' ORDER BY place) AS texts
    INTO key
    FROM pg_constraint, unnest(conkey) WITH ORDINALITY k (number, place), pg_attribute,
        snapdex.base_type(atttypid, -1) b JOIN pg_type ON pg_type.oid = b.id
    WHERE conrelid = root AND contype = 'p' AND attrelid = root AND attnum = number;
    SELECT array_agg(attname ORDER BY attnum) AS names,
        string_agg(format('CASE WHEN num_nulls(t.%1$I) = 0 THEN concat(t.%1$I) COLLATE "C" END', attname), ', ' ORDER BY attnum) AS texts
    INTO every FROM pg_attribute WHERE attrelid = root AND attnum > 0 AND NOT attisdropped AND atttypid <> 'bytea'::regtype
        -- A rebuild since the snapshot may have given a mapped name to another column.
        AND (wanted IS NULL OR wanted[attnum] IS NOT NULL OR attname = ANY (wanted) OR attname = ANY (key.names));
    -- A plain join would stop at a key's first row, but a REPEATABLE READ snapshot can see two.
    EXECUTE format(
        'WITH keys AS (SELECT %s FROM unnest($1) k)
         SELECT json_build_object(
             ''keys'', json_build_object(''columns'', $2, ''rows'', (SELECT json_agg(ARRAY[%s]) FROM keys)),
             ''rows'', json_build_object(''columns'', $3, ''rows'', (
                 SELECT coalesce(json_agg(texts), ''[]'') FROM (
                     SELECT DISTINCT ON (leaf, place) texts
                     FROM keys, LATERAL (SELECT tableoid, ctid, ARRAY[%s] FROM %s t WHERE %s OFFSET 0) t (leaf, place, texts)
                 ) visible)))',
        key.casts, key.texts, every.texts, root, key.equality)
    INTO edits USING keys, key.names, every.names;
    RETURN CASE WHEN octet_length(edits::text) > 64 << 20 THEN '"too_large"' ELSE json_build_object('rows', edits) END;
END $$;

-- For each indexed table that the transaction has changed, its edits or why they are not known.
--
-- It has the writer's own rights. Planning a query runs functions that the table's owner has chosen,
-- as writing to the table does, so no function that has the connector's rights may call this one.
CREATE OR REPLACE FUNCTION snapdex.own_edits() RETURNS json LANGUAGE plpgsql STABLE
SET search_path = pg_catalog, pg_temp SET jit = off SET plan_cache_mode = force_generic_plan SET row_security = off AS $$
DECLARE
    notes text := nullif(current_setting('snapdex_edits.keys', true), '');
    locks record;
BEGIN
    IF pg_current_xact_id_if_assigned() IS NULL THEN
        RETURN NULL;
    END IF;
    SELECT count(*) FILTER (WHERE locktype = 'advisory' AND classid = 1936613476 AND objsubid = 2) AS marks,
        array_agg(relation) FILTER (WHERE mode = 'RowExclusiveLock') AS written,
        array_agg(relation) FILTER (WHERE mode IN ('ShareRowExclusiveLock', 'AccessExclusiveLock'))
            -- A cursor's snapshot does not see a partition that the transaction has attached since.
            || array_agg(pg_partition_root(relation)::oid) FILTER (WHERE mode = 'AccessExclusiveLock') AS altered
    INTO locks FROM pg_locks WHERE pid = pg_backend_pid();
    IF notes <> 'full' THEN
        SELECT concat_ws(',', notes, string_agg(current_setting('snapdex_edits.keys_' || chunk), ','))
        INTO notes FROM generate_series(1, split_part(notes, ',', 1)::integer) chunk;
    END IF;
    RETURN (
        WITH noted AS (
            SELECT (note ->> 0)::oid AS root, array_agg(DISTINCT key) AS keys,
                greatest(count(DISTINCT key) FILTER (WHERE is_old), count(DISTINCT key) FILTER (WHERE NOT is_old)) AS row_count
            FROM jsonb_array_elements(('[' || nullif(notes, 'full') || ']')::jsonb) note,
                LATERAL (VALUES (note -> 1, true), (note -> 2, false)) versions (key, is_old)
            WHERE jsonb_typeof(note) = 'array' AND key <> 'null' GROUP BY 1
        ), tables AS MATERIALIZED (
            SELECT i.relation::oid, CASE
                WHEN m.is_altered THEN '"altered"'
                -- A cursor that fails releases its locks, although its earlier writes stay.
                WHEN m.is_written IS NOT TRUE AND keys IS NULL THEN NULL
                WHEN m.is_written IS NOT TRUE THEN '"unlocked"'
                WHEN m.lacks_triggers THEN '"untracked"'
                WHEN m.is_changed THEN '"outdated"'
                WHEN locks.marks <> num_nonnulls(notes) THEN '"reset"'
                WHEN notes = 'full' OR row_count > 20000 THEN '"too_large"'
                WHEN keys IS NULL THEN NULL
                WHEN NOT snapdex.may_read(current_user, i.relation) THEN '"unreadable"'
                ELSE snapdex.rows_with_keys(i.relation, keys)
            END AS edits
            FROM snapdex.indexes i LEFT JOIN noted ON root = i.relation, LATERAL (
                SELECT bool_or(member = ANY (locks.altered)) AS is_altered,
                    bool_or(member = ANY (locks.written)) AS is_written,
                    bool_or(row_security AND member = i.relation)
                        OR md5(string_agg(membership, ',' ORDER BY member)) <> i.prepared AS is_changed,
                    bool_or((
                        SELECT count(*) < 3 FROM pg_trigger
                        WHERE tgrelid = member AND tgfoid = 'snapdex.never_called'::regproc AND tgnargs = 0 AND tgenabled = 'A'
                            AND NOT snapdex.has_committed(xmax)
                    )) AS lacks_triggers
                FROM snapdex.members(i.relation)
            ) m
        )
        SELECT json_object_agg(relation, edits) FROM tables WHERE edits IS NOT NULL
    );
END $$;

-- Whether the transaction has locked each table that these edits name, or a partition, as a writer.
-- One that says it has lost its lock is only refused that table.
CREATE OR REPLACE FUNCTION snapdex.has_written(edits json) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
DECLARE
    locked oid[] := ARRAY(SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND mode LIKE '%Exclusive%');
BEGIN
    RETURN NOT EXISTS (
        SELECT FROM json_each(edits) it (root, edits)
        WHERE it.edits::text <> '"unlocked"' AND NOT ARRAY(SELECT member FROM snapdex.members(root::oid)) && locked);
END $$;
