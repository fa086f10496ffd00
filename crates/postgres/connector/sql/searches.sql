-- Tokens, a transaction's own edits, and searches in SQL.
--
-- Advisory locks of the class 1936613476 mark a transaction that has noted keys, and those of the
-- class 1936613477 keep tokens open. The connector's own are of the next two classes.

-- Adds a changed row's keys to a setting, which ends with the transaction and which savepoints undo.
-- It is the condition of a trigger, because that is evaluated at once and queues nothing.
--
-- The setting begins with the number of full chunks, which are in settings of their own so that no
-- long text is copied for each row. RESET ALL empties them all, but leaves the lock as evidence.
--
-- A cascade runs it as the table's owner, with another role's search path. So every name has its schema,
-- which costs a writer less than a SET clause would.
CREATE OR REPLACE FUNCTION snapdex.note(root regclass, old_key anyelement, new_key anyelement) RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
    notes pg_catalog.text := pg_catalog.current_setting('snapdex_edits.keys', true);
    chunks integer;
BEGIN
    IF (notes OPERATOR(pg_catalog.<>) '') IS NOT TRUE THEN
        -- A subscription's worker may lose the setting after each row, and would fill the lock table.
        -- No worker without a query notes keys, and two marks make any search of its edits fail.
        IF pg_catalog.current_query() IS NULL THEN
            PERFORM pg_catalog.pg_advisory_xact_lock_shared(1936613476, 0), pg_catalog.pg_advisory_xact_lock_shared(1936613476, 1);
            RETURN false;
        END IF;
        -- The lock's function returns an empty text.
        RETURN pg_catalog.set_config('snapdex_edits.keys', pg_catalog.concat(
            pg_catalog.pg_advisory_xact_lock_shared(1936613476, pg_catalog.date_part('us', pg_catalog.clock_timestamp())::integer),
            '0,', pg_catalog.json_build_array(root::pg_catalog.oid, old_key, new_key)), true) IS NULL;
    ELSIF notes OPERATOR(pg_catalog.=) 'full' THEN
        RETURN false;
    ELSIF pg_catalog.octet_length(notes) OPERATOR(pg_catalog.>) 8192 THEN
        chunks := pg_catalog.split_part(notes, ',', 1)::integer OPERATOR(pg_catalog.+) 1;
        IF chunks OPERATOR(pg_catalog.>) 512 THEN
            RETURN pg_catalog.set_config('snapdex_edits.keys', 'full', true) IS NULL;
        END IF;
        PERFORM pg_catalog.set_config(pg_catalog.concat('snapdex_edits.keys_', chunks), notes, true);
        notes := chunks;
    END IF;
    RETURN pg_catalog.set_config('snapdex_edits.keys', notes OPERATOR(pg_catalog.||)
        pg_catalog.concat(',', pg_catalog.json_build_array(root::pg_catalog.oid, old_key, new_key)), true) IS NULL;
END $$;

CREATE OR REPLACE FUNCTION snapdex.never_called() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    RETURN NULL;
END $$;

CREATE OR REPLACE FUNCTION snapdex.may_read(reader name, root regclass) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (has_table_privilege(reader, root, 'SELECT')
        AND has_schema_privilege(reader, (SELECT relnamespace FROM pg_class WHERE oid = root), 'USAGE') IS NOT FALSE) IS TRUE;
END $$;

-- These keys, and the rows that the caller's snapshot sees under them, as texts.
CREATE OR REPLACE FUNCTION snapdex.rows_with_keys(root regclass, keys jsonb[]) RETURNS json
LANGUAGE plpgsql STABLE SET DateStyle = ISO SET TimeZone = 'UTC' SET extra_float_digits = 3 AS $$
DECLARE
    key record;
    every record;
    wanted text[] := (
        SELECT d.columns FROM snapdex.indexes i JOIN snapdex.definitions d USING (id)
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
        AND (wanted IS NULL OR wanted[attnum] IS NOT NULL OR attname = ANY (key.names));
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
        array_agg(relation) FILTER (WHERE mode IN ('ShareRowExclusiveLock', 'AccessExclusiveLock')) AS altered
    INTO locks FROM pg_locks WHERE pid = pg_backend_pid();
    IF notes <> 'full' THEN
        SELECT concat_ws(',', notes, string_agg(current_setting('snapdex_edits.keys_' || chunk), ','))
        INTO notes FROM generate_series(1, split_part(notes, ',', 1)::integer) chunk;
    END IF;
    RETURN (
        WITH noted AS (
            SELECT (note ->> 0)::oid AS root, array_agg(DISTINCT key) AS keys
            FROM jsonb_array_elements(('[' || nullif(notes, 'full') || ']')::jsonb) note,
                LATERAL (VALUES (note -> 1), (note -> 2)) versions (key)
            WHERE jsonb_typeof(note) = 'array' AND key <> 'null' GROUP BY 1
        ), tables AS MATERIALIZED (
            SELECT i.relation::oid, CASE
                WHEN m.is_altered THEN '"altered"'
                WHEN m.is_written IS NOT TRUE THEN NULL
                WHEN m.lacks_triggers THEN '"untracked"'
                WHEN m.is_changed THEN '"altered"'
                WHEN locks.marks <> num_nonnulls(notes) THEN '"reset"'
                WHEN notes = 'full' OR cardinality(keys) > 20000 THEN '"too_large"'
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
                        WHERE tgrelid = member AND tgfoid = 'snapdex.never_called'::regproc AND tgenabled = 'A'
                            AND NOT snapdex.has_committed(xmax)
                    )) AS lacks_triggers
                FROM snapdex.members(i.relation)
            ) m
        )
        SELECT json_object_agg(relation, edits) FROM tables WHERE edits IS NOT NULL
    );
END $$;

-- Whether the transaction has locked each table that these edits name, or a partition, as a writer.
CREATE OR REPLACE FUNCTION snapdex.has_written(edits json) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
DECLARE
    locked oid[] := ARRAY(SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND mode LIKE '%Exclusive%');
BEGIN
    RETURN NOT EXISTS (
        SELECT FROM json_object_keys(edits) root WHERE NOT ARRAY(SELECT member FROM snapdex.members(root::oid)) && locked);
END $$;

-- Tells the connector, through the WAL, what a new token stands for. It is STABLE so that it has the
-- calling statement's snapshot. `searched` is the table that the token may search through dblink.
-- A writer can make `edits` up, which changes only what its own token sees.
--
-- The token begins with the key of a lock, which is released when the transaction ends or rolls back
-- past this call. Tokens share a lock while the edits are the same, and only the first carries them.
CREATE OR REPLACE FUNCTION snapdex.issue_token(searched oid, edits json) RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE
    own xid8 := pg_current_xact_id_if_assigned();
    digest text;
    last text[] := string_to_array(current_setting('snapdex_edits.token', true), ' ');
    lock text := last[1];
    locks integer := coalesce(last[3]::integer, 0);
    token text;
    -- No other search has used this snapshot, and no other will use this token.
    is_single_use boolean := searched IS NOT NULL AND lock IS NULL AND edits IS NULL
        AND current_setting('transaction_isolation') = 'read committed';
BEGIN
    -- There the snapshot lists no running transactions.
    IF pg_is_in_recovery() THEN
        RAISE feature_not_supported USING MESSAGE = 'without the extension, only the primary can give a snapshot to search at';
    END IF;
    -- A connector that has reconnected has written that row again, and needs the edits again.
    digest := encode(sha256(convert_to(
        coalesce(own || edits::text || (SELECT xmin::text FROM snapdex.installation), ''), 'UTF8')), 'hex');
    -- Any role can change the setting, and the token goes into a connection string.
    IF digest = last[2] AND lock ~ '^[0-9a-f]{8}$' THEN
        edits := NULL;
    ELSIF locks >= 1000 THEN
        RAISE insufficient_resources USING MESSAGE =
            'a transaction can search after at most 1000 separate edits; split it into several';
    ELSIF edits IS NOT NULL AND NOT snapdex.has_written(edits) THEN
        RAISE insufficient_privilege USING MESSAGE = 'these are not the edits of this transaction';
    ELSE
        lock := left(gen_random_uuid()::text, 8);
        PERFORM pg_advisory_xact_lock_shared(1936613477, ('x' || lock)::bit(32)::integer),
            set_config('snapdex_edits.token', concat_ws(' ', lock, digest, locks + 1, edits IS NOT NULL), true);
        last[4] := edits IS NOT NULL;
    END IF;
    token := lock || left(encode(sha256(uuid_send(gen_random_uuid())), 'hex'), 24);
    PERFORM pg_logical_emit_message(false, secret, json_build_object(
        'token', token,
        'pid', pg_backend_pid(),
        'role', quote_ident(session_user)::regrole::bigint,
        'snapshot', pg_current_snapshot(),
        'own', own::text::bigint,
        'searched', searched::bigint,
        'is_single_use', is_single_use,
        'catalogue', snapdex.catalogue(),
        -- A rewrite can make a table look empty to an earlier snapshot.
        'rewritten', CASE WHEN current_setting('transaction_isolation') = 'read committed' THEN '{}' ELSE ARRAY(
            SELECT relation::bigint FROM snapdex.indexes, snapdex.members(relation)
            WHERE class_kind = 'r' AND file IS DISTINCT FROM pg_relation_filenode(member)
        ) END,
        'edits_id', CASE WHEN last[4]::boolean THEN lock || digest END,
        'edits', edits
    )::text) FROM snapdex.installation;
    RETURN token;
END $$;

CREATE OR REPLACE FUNCTION snapdex.token_for_http(edits json) RETURNS text
LANGUAGE plpgsql STABLE SECURITY DEFINER
SET search_path = pg_catalog, pg_temp SET jit = off SET plan_cache_mode = force_generic_plan AS $$
BEGIN
    RETURN snapdex.issue_token(NULL, edits);
END $$;

CREATE OR REPLACE FUNCTION snapdex.snapshot() RETURNS text
LANGUAGE sql STABLE AS $$ SELECT snapdex.token_for_http(snapdex.own_edits()) $$;

-- The token is the password, so the connector searches only what the caller may read.
CREATE OR REPLACE FUNCTION snapdex.search_table(root regclass, body text, edits json) RETURNS json
LANGUAGE plpgsql STABLE SECURITY DEFINER
SET search_path = pg_catalog, pg_temp SET jit = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
    dblink regnamespace := (SELECT extnamespace FROM pg_extension WHERE extname = 'dblink');
    address text := (SELECT search_address FROM snapdex.installation);
    response json;
    cause text;
BEGIN
    IF NOT snapdex.may_read(snapdex.caller(), root) THEN
        RAISE insufficient_privilege USING MESSAGE = format('permission denied for table %s', root);
    END IF;
    PERFORM snapdex.expect_index(root);
    IF current_setting('transaction_isolation') = 'serializable'
        AND 'off' IN (current_setting('transaction_read_only'), current_setting('transaction_deferrable'))
    THEN
        RAISE feature_not_supported USING
            MESSAGE = 'a search cannot be SERIALIZABLE, since PostgreSQL would not know what it read',
            HINT = 'Use REPEATABLE READ, or SERIALIZABLE READ ONLY DEFERRABLE.';
    END IF;
    IF dblink IS NULL OR address IS NULL THEN
        RAISE feature_not_supported USING
            MESSAGE = 'a search in SQL needs CREATE EXTENSION dblink, and a connector that was started with --dblink',
            HINT = 'Or search over HTTP, with a token from snapdex.snapshot().';
    END IF;
    address := address || ' password=' || snapdex.issue_token(root, edits);
    BEGIN
        EXECUTE format('SELECT response FROM %s.dblink($1, $2) AS reply (response json)', dblink)
        INTO response USING address, body;
    EXCEPTION WHEN connection_exception THEN
        GET STACKED DIAGNOSTICS cause = PG_EXCEPTION_DETAIL;
        RAISE query_canceled USING DETAIL = concat_ws(': ', SQLERRM, nullif(cause, '')),
            MESSAGE = 'the Snapdex connector does not answer at its --dblink address';
    END;
    RETURN response;
END $$;

CREATE OR REPLACE FUNCTION snapdex.search("table" text, body text) RETURNS json
LANGUAGE sql STABLE STRICT AS $$ SELECT snapdex.search_table(snapdex.find("table"), body, snapdex.own_edits()) $$;

CREATE OR REPLACE FUNCTION snapdex.hits("table" text, body text) RETURNS TABLE (key text, score double precision)
LANGUAGE plpgsql STABLE STRICT ROWS 10 AS $$
BEGIN
    FOR key, score IN
        SELECT hit ->> '_id', hit ->> '_score'
        FROM pg_catalog.json_array_elements(snapdex.search("table", body) #> '{hits,hits}') hit
    LOOP
        IF key IS NULL THEN
            RAISE invalid_parameter_value USING MESSAGE = '[stored_fields] cannot be [_none_] in snapdex.hits';
        END IF;
        RETURN NEXT;
    END LOOP;
END $$;
