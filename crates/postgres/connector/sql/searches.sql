-- Tokens, and searches in SQL.
--
-- Advisory locks of the class 1936613477 keep tokens open. The connector's own are of the next two
-- classes, and those of the third show which connectors a transaction has called.

-- Only bit strings have an exclusive or. Their binary form begins with their length.
CREATE OR REPLACE FUNCTION snapdex.xor(one bytea, other bytea) RETURNS bytea LANGUAGE sql STABLE AS $$
    SELECT substring(varbit_send(('x' || encode(one, 'hex'))::varbit # ('x' || encode(other, 'hex'))::varbit) FROM 5)
$$;

-- RFC 2104, for a key of 32 bytes.
CREATE OR REPLACE FUNCTION snapdex.hmac_sha256(key bytea, message bytea) RETURNS bytea LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
    key := key || decode(repeat('00', 32), 'hex');
    RETURN sha256(snapdex.xor(key, decode(repeat('5c', 64), 'hex'))
        || sha256(snapdex.xor(key, decode(repeat('36', 64), 'hex')) || message));
END $$;

-- Any reader of the WAL gets every logical message. `token_cipher.rs` describes the scheme.
CREATE OR REPLACE FUNCTION snapdex.encrypt(message text) RETURNS bytea LANGUAGE plpgsql STABLE AS $$
DECLARE
    plain bytea := convert_to(message, 'UTF8');
    nonce bytea := uuid_send(gen_random_uuid());
    secret bytea := (TABLE snapdex.token_key);
    derived bytea := (
        SELECT string_agg(sha256(secret || int4send(block) || nonce), '' ORDER BY block)
        FROM generate_series(1, 2 + length(plain) / 32) block);
    ciphertext bytea := snapdex.xor(plain, substring(derived FROM 33 FOR length(plain)));
BEGIN
    RETURN nonce || snapdex.hmac_sha256(substring(derived FOR 32), ciphertext) || ciphertext;
END $$;

-- Whether a transaction with this many tokens' locks may take another. A full lock table fails everybody's SQL.
CREATE OR REPLACE FUNCTION snapdex.has_room_for_lock(own_locks integer) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
DECLARE
    share bigint := current_setting('max_locks_per_transaction');
    holders bigint := current_setting('max_connections')::bigint + current_setting('max_prepared_transactions')::bigint;
BEGIN
    IF own_locks < share / 4 THEN
        RETURN true;
    END IF;
    RETURN (SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND classid = 1936613477) < share * holders / 2;
END $$;

CREATE OR REPLACE FUNCTION snapdex.expect_primary() RETURNS void LANGUAGE plpgsql STABLE AS $$
BEGIN
    -- A standby's snapshot lists no running transactions.
    IF pg_is_in_recovery() THEN
        RAISE feature_not_supported USING MESSAGE = 'without the extension, only the primary can give a snapshot to search at';
    END IF;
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
    notes text := hashtextextended(coalesce(current_setting('snapdex_edits.keys', true), ''), 0);
    last text[] := string_to_array(current_setting('snapdex_edits.token', true), ' ');
    lock text := last[1];
    locks integer := coalesce(last[3]::integer, 0);
    token text;
    -- No other search has used this snapshot, and no other will use this token.
    is_single_use boolean := searched IS NOT NULL AND lock IS NULL AND edits IS NULL
        AND current_setting('transaction_isolation') = 'read committed';
BEGIN
    PERFORM snapdex.expect_primary();
    -- A connector that has reconnected has written that row again, and needs the edits again.
    digest := encode(sha256(convert_to(
        coalesce(own || edits::text || (SELECT xmin::text FROM snapdex.installation), ''), 'UTF8')), 'hex');
    -- Any role can change the setting, and the token goes into a connection string.
    -- Edits may have come back to the same rows since a savepoint, which must end a token that outlasts this call.
    IF digest = last[2] AND (searched IS NOT NULL OR notes = last[5]) AND lock ~ '^[0-9a-f]{8}$' THEN
        edits := NULL;
    ELSIF locks >= 1000 THEN
        RAISE insufficient_resources USING MESSAGE =
            'a transaction can search after at most 1000 separate edits; split it into several';
    ELSIF NOT snapdex.has_room_for_lock(locks) THEN
        RAISE insufficient_resources USING HINT = 'Try again, or raise max_locks_per_transaction.',
            MESSAGE = 'too many open transactions have searched after many separate edits';
    ELSIF edits IS NOT NULL AND NOT snapdex.has_written(edits) THEN
        RAISE insufficient_privilege USING MESSAGE = 'these are not the edits of this transaction';
    ELSE
        lock := left(gen_random_uuid()::text, 8);
        PERFORM pg_advisory_xact_lock_shared(1936613477, ('x' || lock)::bit(32)::integer),
            set_config('snapdex_edits.token', concat_ws(' ', lock, digest, locks + 1, edits IS NOT NULL, notes), true);
        last[4] := edits IS NOT NULL;
    END IF;
    token := lock || left(encode(sha256(uuid_send(gen_random_uuid())), 'hex'), 24);
    PERFORM pg_logical_emit_message(false, secret, snapdex.encrypt(json_build_object(
        'token', token,
        'pid', pg_backend_pid(),
        'role', quote_ident(session_user)::regrole::bigint,
        'snapshot', pg_current_snapshot(),
        'own', own::text::bigint,
        'searched', searched::bigint,
        'is_single_use', is_single_use,
        'catalogue', snapdex.catalogue(),
        -- A rewrite by ALTER TABLE makes a table look empty to an earlier snapshot. It also drops the TOAST table,
        -- which VACUUM FULL and CLUSTER keep. So does TRUNCATE, but that is decoded.
        -- The connector also knows a rewrite by the column that it changes, but a change of access method has none.
        'rewritten', CASE WHEN current_setting('transaction_isolation') = 'read committed'
            AND NOT EXISTS (SELECT FROM pg_am WHERE amtype = 't' AND amname <> 'heap') THEN '{}' ELSE ARRAY(
            SELECT relation::bigint FROM snapdex.indexes, snapdex.members(relation)
            WHERE class_kind = 'r' AND file IS DISTINCT FROM pg_relation_filenode(member)
                AND EXISTS (SELECT FROM pg_class WHERE oid = member AND pg_relation_filenode(reltoastrelid) IS NULL)
        ) END,
        'outdated', snapdex.outdated_tables(),
        'migrations', ARRAY(
            SELECT snapdex.full_id(parts[2]::xid)
            FROM regexp_matches(current_setting('snapdex_edits.migrations', true), '([0-9]+):([0-9]{1,10})', 'g') parts
            WHERE parts[1] = searched::text),
        'edits_id', CASE WHEN last[4]::boolean THEN lock || digest END,
        'edits', edits
    )::text)) FROM snapdex.installation;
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

-- A search's own timeout. A body that cannot be read here is refused by the connector.
CREATE OR REPLACE FUNCTION snapdex.timeout_of(body text) RETURNS interval LANGUAGE plpgsql STABLE AS $$
DECLARE
    given pg_catalog.text;
BEGIN
    given := nullif(pg_catalog.lower(body::pg_catalog.json ->> 'timeout'), '-1');
    -- An interval has all the other units.
    RETURN coalesce(CASE WHEN given LIKE '%nanos' THEN (pg_catalog.left(given, -5) || 'us')::interval / 1000
        ELSE pg_catalog.replace(given, 'micros', 'us')::interval END, '10s');
EXCEPTION WHEN data_exception THEN
    RETURN '10s';
END $$;

-- Locks a table and its partitions as a SELECT would. Each wait ends after this long, or at the caller's lock_timeout.
CREATE OR REPLACE FUNCTION snapdex.await_read_lock(root regclass, timeout interval) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    callers_timeout pg_catalog.text := pg_catalog.current_setting('lock_timeout');
    is_ours_shorter boolean := callers_timeout = '0' OR timeout < callers_timeout::interval;
BEGIN
    IF is_ours_shorter THEN
        PERFORM pg_catalog.set_config('lock_timeout',
            least(greatest(pg_catalog.date_part('epoch', timeout) * 1000, 1), 2147483647)::integer::pg_catalog.text, true);
    END IF;
    EXECUTE pg_catalog.format('LOCK TABLE %s IN ACCESS SHARE MODE', root);
    PERFORM pg_catalog.set_config('lock_timeout', callers_timeout, true);
EXCEPTION WHEN lock_not_available THEN
    IF NOT is_ours_shorter THEN
        RAISE;
    END IF;
    RAISE query_canceled USING HINT = 'See pg_locks for the transaction that is altering it.',
        MESSAGE = pg_catalog.format('the search has timed out waiting for a lock on %s', root);
END $$;

-- Notes the transactions for which a search of this table is about to wait. A SELECT would take its snapshot after
-- that wait, and see their rows. A search cannot, so the connector refuses it if they have changed any.
-- Whoever asks for such a lock has a transaction id.
CREATE OR REPLACE FUNCTION snapdex.note_migrations(root regclass) RETURNS void LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF current_setting('transaction_isolation') = 'read committed' THEN
        PERFORM set_config('snapdex_edits.migrations', concat_ws(' ', current_setting('snapdex_edits.migrations', true), (
            WITH locks AS MATERIALIZED (TABLE pg_locks)
            SELECT string_agg(DISTINCT root::oid || ':' || own.transactionid, ' ')
            FROM locks blocking JOIN locks own USING (virtualtransaction)
            WHERE blocking.mode = 'AccessExclusiveLock' AND blocking.relation IN (SELECT member FROM snapdex.members(root))
                AND blocking.database = (SELECT oid FROM pg_database WHERE datname = current_database())
                AND own.locktype = 'transactionid' AND own.mode = 'ExclusiveLock')), true);
    END IF;
END $$;

-- Locks the table that a search names. Otherwise it could be truncated, rewritten or replaced before the rest of
-- the statement reads it. If that happens while we wait, the search is refused, since its snapshot is from before.
--
-- Only a VOLATILE function may lock. The search keeps its statement's snapshot all the same.
CREATE OR REPLACE FUNCTION snapdex.lock_searched("table" text, body text) RETURNS regclass LANGUAGE plpgsql STRICT AS $$
DECLARE
    began timestamptz := pg_catalog.clock_timestamp();
    root pg_catalog.regclass := snapdex.find_searched("table");
    locked pg_catalog.regclass;
BEGIN
    FOR attempt IN 1..100 LOOP
        locked := NULL;
        BEGIN
            -- The lock is nearly always free, and the body need not be parsed for its timeout then.
            BEGIN
                EXECUTE pg_catalog.format('LOCK TABLE %s IN ACCESS SHARE MODE NOWAIT', root);
            EXCEPTION WHEN lock_not_available THEN
                PERFORM snapdex.note_migrations(root);
                PERFORM snapdex.await_read_lock(root, snapdex.timeout_of(body) - (pg_catalog.clock_timestamp() - began));
            END;
            locked := root;
        EXCEPTION
            -- It is no table, and the search will say that it has no index.
            WHEN wrong_object_type THEN RETURN root;
            -- The name has just gone. A table that has been dropped prints as a number.
            WHEN undefined_table OR invalid_schema_name OR syntax_error THEN
        END;
        -- LOCK goes by the name, which may have passed to another table meanwhile.
        root := snapdex.find("table");
        IF root = locked THEN
            RETURN root;
        END IF;
        root := snapdex.find_searched("table");
    END LOOP;
    RAISE object_in_use USING MESSAGE = pg_catalog.format('the name %s keeps passing to another table; try again', "table");
END $$;

-- Options that shorten dblink's timeouts to what is left of statement_timeout. No cancellation interrupts
-- the sending of a search or, on PostgreSQL 15, the login.
CREATE OR REPLACE FUNCTION snapdex.shorter_timeouts() RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    allowed float := date_part('epoch', current_setting('statement_timeout')::interval);
    used float := date_part('epoch', clock_timestamp() - statement_timestamp());
    -- The statements of one message share a timestamp, but each has its own time. libpq can be a second early.
    seconds integer := ceil(CASE WHEN used < allowed THEN allowed - used ELSE allowed END) + 1;
BEGIN
    RETURN CASE WHEN allowed > 0 AND seconds < 10
        THEN format(' connect_timeout=%s tcp_user_timeout=%s', seconds, seconds * 1000) ELSE '' END;
END $$;

-- It polls, because dblink's own wait has no timeout, and goes on even after the statement is cancelled.
CREATE OR REPLACE FUNCTION snapdex.call_connector(dblink regnamespace, address text, body text) RETURNS json
LANGUAGE plpgsql STABLE AS $$
DECLARE
    connection text := 'snapdex ' || gen_random_uuid();
    disconnect text := format('SELECT %1$s.dblink_disconnect($1) WHERE $1 = ANY (%1$s.dblink_get_connections())', dblink);
    began timestamptz := clock_timestamp();
    -- The connector may take 10 s to catch up before the search's own time begins.
    allowance interval := '12s';
    timeout interval;
    waited interval;
    is_busy boolean;
    response json;
    cause text;
BEGIN
    EXECUTE format('SELECT %1$s.dblink_connect($1, $2), %1$s.dblink_send_query($1, $3)', dblink)
    USING connection, address || snapdex.shorter_timeouts(), body;
    LOOP
        waited := clock_timestamp() - began;
        PERFORM pg_sleep(least(date_part('epoch', waited) / 20, 0.01));
        -- Each call reads no more than libpq's buffer holds, and only then enlarges that.
        EXECUTE format('SELECT %1$s.dblink_is_busy($1) = 1 AND %1$s.dblink_is_busy($1) = 1', dblink) INTO is_busy USING connection;
        EXIT WHEN NOT is_busy;
        CONTINUE WHEN waited < allowance;
        timeout := coalesce(timeout, snapdex.timeout_of(body));
        IF waited > allowance + timeout THEN
            RAISE connection_failure USING MESSAGE = 'the search has timed out';
        END IF;
    END LOOP;
    EXECUTE format('SELECT response FROM %s.dblink_get_result($1) AS reply (response json)', dblink) INTO response USING connection;
    EXECUTE disconnect USING connection;
    RETURN response;
EXCEPTION
    WHEN connection_exception THEN
        GET STACKED DIAGNOSTICS cause = PG_EXCEPTION_DETAIL;
        EXECUTE disconnect USING connection;
        RAISE query_canceled USING DETAIL = concat_ws(': ', SQLERRM, nullif(cause, '')),
            MESSAGE = 'the Snapdex connector does not answer at its --dblink address';
    WHEN query_canceled OR OTHERS THEN
        EXECUTE disconnect USING connection;
        RAISE;
END $$;

-- The token is the password, so the connector searches only what the caller may read.
-- `search_port/login.rs` says why it is in the user's name too.
CREATE OR REPLACE FUNCTION snapdex.search_table(root regclass, body text, edits json) RETURNS json
LANGUAGE plpgsql STABLE SECURITY DEFINER
SET search_path = pg_catalog, pg_temp SET jit = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
    dblink regnamespace := (SELECT extnamespace FROM pg_extension WHERE extname = 'dblink');
    address text := (SELECT search_address FROM snapdex.installation);
    token text;
BEGIN
    IF NOT snapdex.may_read(snapdex.caller(), root) THEN
        RAISE insufficient_privilege USING MESSAGE = format('permission denied for table %s', root);
    END IF;
    PERFORM snapdex.expect_index(root), snapdex.expect_primary(), snapdex.expect_settled_name(root);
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
    PERFORM pg_try_advisory_xact_lock_shared(1936613480, hashtext(address));
    token := snapdex.issue_token(root, edits);
    RETURN snapdex.call_connector(dblink, format('%s user=%s password=%s', address, encode(snapdex.encrypt(token), 'hex'), token), body);
END $$;

CREATE OR REPLACE FUNCTION snapdex.search("table" text, body text) RETURNS json
LANGUAGE sql STABLE STRICT AS $$
    SELECT snapdex.search_table(snapdex.expect_same_table("table", snapdex.lock_searched("table", body)), body, snapdex.own_edits())
$$;

-- It asks for a page at a time, as `hit_pages.rs` describes. Being STABLE, it gives each the statement's snapshot.
-- Only a superuser could give it a support function, so the planner expects the same of every call.
CREATE OR REPLACE FUNCTION snapdex.hits("table" text, body text) RETURNS TABLE (key text, score double precision)
LANGUAGE plpgsql STABLE STRICT ROWS 1000 AS $$
DECLARE
    root pg_catalog.regclass := snapdex.expect_same_table("table", snapdex.lock_searched("table", body));
    edits pg_catalog.json := snapdex.own_edits();
    spaces constant pg_catalog.text := E' \t\r\n';
    -- The body is not parsed here, so that it gets the same errors as any other search.
    rest pg_catalog.text := pg_catalog.ltrim(body, spaces);
    place pg_catalog.text := '';
    keys pg_catalog.text[];
    scores double precision[];
BEGIN
    IF NOT pg_catalog.starts_with(rest, '{') THEN
        RAISE invalid_parameter_value USING MESSAGE = 'the body must be a JSON object';
    END IF;
    rest := pg_catalog.ltrim(pg_catalog.substr(rest, 2), spaces);
    IF NOT pg_catalog.starts_with(rest, '}') THEN
        rest := pg_catalog.concat(',', rest);
    END IF;
    WHILE place IS NOT NULL LOOP
        SELECT page.keys, page.scores, page.next INTO keys, scores, place
        FROM pg_catalog.json_to_record(snapdex.search_table(root, pg_catalog.concat('{"hit_page":"', place, '"', rest), edits))
            AS page (keys pg_catalog.text[], scores double precision[], next pg_catalog.text);
        RETURN QUERY SELECT pg_catalog.unnest(keys), pg_catalog.unnest(scores);
    END LOOP;
END $$;
