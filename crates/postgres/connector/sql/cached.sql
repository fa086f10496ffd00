-- A table's partitions, its schema's name and the labels of its enums, which change without a lock that its readers would meet.
--
-- A backend caches these, and need not refresh them until its transaction ends. Its SQL may thus have the former
-- ones while its snapshot sees the new. So a transaction that may have begun before such a change cannot search.

CREATE OR REPLACE FUNCTION snapdex.cached_version(root oid, label oid) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT CASE label
        WHEN 0 THEN (SELECT prepared FROM snapdex.indexes WHERE relation = root)
        -- The xmin shows even a renaming that has been undone.
        WHEN 1 THEN (
            SELECT string_agg(concat_ws(' ', n.oid, n.xmin, relname), ' ') COLLATE "default"
            FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = root)
        ELSE (SELECT string_agg(xmin::text, ' ') FROM pg_enum WHERE oid = label) END
$$;

-- The other sessions' transactions in this database, including those that have written nothing.
CREATE OR REPLACE FUNCTION snapdex.open_transactions() RETURNS TABLE (pid integer, virtual_id text) LANGUAGE sql AS $$
    SELECT pg_stat_clear_snapshot();
    SELECT pid, virtualxid FROM pg_locks JOIN pg_stat_activity USING (pid)
    WHERE locktype = 'virtualxid' AND mode = 'ExclusiveLock' AND granted AND datname = current_database() AND pid <> pg_backend_pid()
$$;

CREATE OR REPLACE FUNCTION snapdex.follow_cached() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    changed snapdex.cached[];
BEGIN
    DELETE FROM snapdex.cached WHERE (relation, label) IN (
        SELECT relation, label FROM snapdex.cached
        WHERE NOT EXISTS (SELECT FROM pg_class WHERE oid = relation) FOR UPDATE SKIP LOCKED);
    DELETE FROM snapdex.earlier_transactions WHERE ctid IN (
        SELECT ctid FROM snapdex.earlier_transactions
        WHERE (pid, virtual_id) NOT IN (SELECT * FROM snapdex.open_transactions()) FOR UPDATE SKIP LOCKED);

    WITH updated AS (
        UPDATE snapdex.cached c SET version = snapdex.cached_version(relation, label), changed_before = clock_timestamp(),
            earlier_writers = ARRAY(SELECT snapdex.full_id(unnest(snapdex.open_writers())))
        WHERE (relation, label) IN (
            SELECT relation, label FROM snapdex.cached WHERE version <> snapdex.cached_version(relation, label)
            ORDER BY relation, label FOR UPDATE)
        RETURNING c
    )
    SELECT array_agg(c) INTO changed FROM updated;
    IF changed IS NOT NULL THEN
        INSERT INTO snapdex.earlier_transactions SELECT relation, label, pid, virtual_id FROM unnest(changed), snapdex.open_transactions();
    END IF;
END $$;

-- Takes every open transaction for earlier than every change. Those of a standby that has been promoted have
-- not been recorded, and nor have those that an earlier release knew by the clock.
CREATE OR REPLACE FUNCTION snapdex.doubt_open_transactions() RETURNS void LANGUAGE sql AS $$
    INSERT INTO snapdex.earlier_transactions
    SELECT relation, label, pid, virtual_id FROM snapdex.cached, snapdex.open_transactions() WHERE changed_before IS NOT NULL
$$;
SELECT snapdex.doubt_open_transactions();

-- The rows of snapdex.cached that were last seen to change after this transaction had begun.
CREATE OR REPLACE FUNCTION snapdex.changed_meanwhile() RETURNS TABLE (relation oid, label oid) LANGUAGE sql STABLE AS $$
    SELECT relation, label FROM snapdex.earlier_transactions WHERE CASE WHEN pid = pg_backend_pid()
        THEN virtual_id = (SELECT virtualtransaction FROM pg_locks WHERE pid = pg_backend_pid() LIMIT 1) END
$$;

-- Records what is cached of a table, and returns the labels of these declared types. `labels.rs` uses those.
CREATE OR REPLACE FUNCTION snapdex.record_cached(root oid, types oid[])
RETURNS TABLE (type_id oid, name text, earlier_writers bigint[], is_renamed boolean) LANGUAGE sql AS $$
    SELECT snapdex.follow_cached();

    -- No writer was open when snapdex.prepare took its digest of the labels.
    INSERT INTO snapdex.cached (relation, label, version, earlier_writers)
    SELECT root, label, version, ARRAY(
        SELECT snapdex.full_id(unnest(snapdex.open_writers()))
        WHERE NOT EXISTS (SELECT FROM snapdex.requests() WHERE relation = root AND labels = snapdex.labels(root)))
    FROM (
        SELECT e.oid FROM unnest(types) declared, snapdex.base_type(declared, -1) b JOIN pg_enum e ON enumtypid = b.id
        UNION SELECT 0 FROM pg_class WHERE oid = root AND relkind = 'p'
        UNION SELECT 1
    ) wanted (label), snapdex.cached_version(root, label) version
    WHERE version IS NOT NULL
    ON CONFLICT DO NOTHING;

    SELECT declared, enumlabel::text, earlier_writers, changed_before IS NOT NULL
    FROM unnest(types) declared, snapdex.base_type(declared, -1) b, pg_enum e, snapdex.cached
    WHERE enumtypid = b.id AND relation = root AND label = e.oid AND version = e.xmin::text
$$;

-- The tables of which this transaction may have cached something that has changed since.
-- It has no plan for partitions unless it has locked their table.
CREATE OR REPLACE FUNCTION snapdex.outdated_tables() RETURNS bigint[] LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN ARRAY(
        SELECT DISTINCT relation::bigint FROM snapdex.cached c
        WHERE CASE WHEN label = 1 THEN false
            WHEN changed_before IS NOT NULL AND (relation, label) IN (SELECT * FROM snapdex.changed_meanwhile())
                OR version <> snapdex.cached_version(relation, label)
            THEN label <> 0 OR EXISTS (SELECT FROM pg_locks WHERE pid = pg_backend_pid() AND relation = c.relation) END);
END $$;

-- A table's schema and name as this backend would look them up, whatever its snapshot.
CREATE OR REPLACE FUNCTION snapdex.cached_name(id oid) RETURNS text[] LANGUAGE sql STABLE AS $$
    SELECT (pg_identify_object_as_address('pg_class'::regclass, id, 0)).object_names
$$;

-- Whether a row that this transaction sees, and that has this `xmin`, is its own. A very old one must not be looked up.
CREATE OR REPLACE FUNCTION snapdex.is_own(id xid) RETURNS boolean LANGUAGE sql AS $$
    SELECT CASE WHEN snapdex.full_id(id) - pg_current_xact_id_if_assigned()::text::bigint BETWEEN 0 AND 1e6
        THEN snapdex.status_of(id) = 'in progress' ELSE false END
$$;

-- Whether a cursor may be running this search. PostgreSQL does not show which one is running, so any counts,
-- unless an earlier transaction has held it, and so run it to its end.
CREATE OR REPLACE FUNCTION snapdex.has_searching_cursor() RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN EXISTS (
        SELECT FROM pg_catalog.pg_cursors WHERE name <> ''
            AND (NOT is_holdable OR creation_time >= least(pg_catalog.transaction_timestamp(), pg_catalog.statement_timestamp())));
END $$;

-- The table that a search names. A cursor's plan outlasts a change of the search path, and keeps its tables locked.
CREATE OR REPLACE FUNCTION snapdex.find_searched("table" text) RETURNS regclass LANGUAGE plpgsql STABLE STRICT AS $$
DECLARE
    root pg_catalog.regclass := snapdex.find("table");
BEGIN
    IF NOT snapdex.has_searching_cursor() THEN
        RETURN root;
    ELSIF EXISTS (
        SELECT FROM pg_catalog.pg_locks JOIN pg_catalog.pg_class c ON c.oid = relation
        WHERE pid = pg_catalog.pg_backend_pid() AND c.oid <> root AND c.relnamespace <> 'snapdex'::pg_catalog.regnamespace
            AND "table" IN (c.relname::pg_catalog.text, '"' || pg_catalog.replace(c.relname, '"', '""') || '"')
    ) THEN
        RAISE SQLSTATE '72000' USING HINT = 'Give the search the name of the schema too.',
            MESSAGE = pg_catalog.format('the name %s may have meant another table when a cursor was opened', "table");
    END IF;
    RETURN root;
END $$;

-- Returns `root`, which the name means now, unless it meant another table at the caller's snapshot. That snapshot
-- would show the table as it was before it took the name, such as a successor that had yet to be filled.
CREATE OR REPLACE FUNCTION snapdex.expect_same_table("table" text, root regclass) RETURNS regclass
LANGUAGE plpgsql STABLE STRICT AS $$
DECLARE
    present pg_catalog.text[] := snapdex.cached_name(root);
    schemas pg_catalog.name[] := CASE WHEN "table" IN (present[2], '"' || pg_catalog.replace(present[2], '"', '""') || '"')
        THEN pg_catalog.current_schemas(true) ELSE present[1:1]::pg_catalog.name[] END;
    meant pg_catalog.oid := (
        SELECT c.oid FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
        WHERE relname = present[2]::pg_catalog.name AND nspname = ANY (schemas)
        ORDER BY pg_catalog.array_position(schemas, nspname), c.oid <> root LIMIT 1);
BEGIN
    IF meant = root THEN
        RETURN root;
    -- A report's SQL also reads a table that has merely been renamed at the report's snapshot.
    ELSIF meant IS NOT NULL OR pg_catalog.current_setting('transaction_isolation') = 'read committed'
        AND EXISTS (SELECT FROM pg_catalog.pg_class WHERE oid = root)
    THEN
        RAISE SQLSTATE '72000' USING MESSAGE =
            pg_catalog.format('the name %s meant another table, or none, when this snapshot was taken; try again', "table");
    END IF;
    RETURN root;
END $$;

-- A plan has its tables' OIDs, but a search looks its name up at each call. If the two differ under one search path, the
-- transaction has locked a table of that name in another schema, and one of the two has had another full name since it began.
CREATE OR REPLACE FUNCTION snapdex.expect_settled_name(root regclass) RETURNS void LANGUAGE plpgsql STABLE AS $$
DECLARE
    table_name name := (snapdex.cached_name(root))[2];
    namesakes oid[] := ARRAY(SELECT oid FROM pg_class WHERE relname = table_name AND oid <> root AND relpersistence <> 't');
BEGIN
    IF namesakes = '{}' THEN
        RETURN;
    END IF;
    namesakes := ARRAY(SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() INTERSECT SELECT unnest(namesakes));
    IF namesakes <> '{}' AND EXISTS (
        SELECT FROM pg_class t JOIN pg_namespace n ON n.oid = relnamespace
            LEFT JOIN snapdex.cached ON relation = t.oid AND label = 1
        WHERE t.oid = ANY (namesakes || root::oid) AND (
            ARRAY[nspname, relname]::text[] <> snapdex.cached_name(t.oid) OR (relation, label) IN (SELECT * FROM snapdex.changed_meanwhile())
            -- A transaction's own renaming has made it plan again, except for its cursors.
            OR version <> snapdex.cached_version(t.oid, 1)
                AND (snapdex.has_searching_cursor() OR NOT (snapdex.is_own(n.xmin) OR snapdex.is_own(t.xmin))))
    ) THEN
        RAISE SQLSTATE '72000' USING MESSAGE =
            format('the name %s may have meant another table earlier in this transaction; begin it again', root);
    END IF;
END $$;
