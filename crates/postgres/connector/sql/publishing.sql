-- All the DDL that the connector's role runs on the application's tables.
--
-- DDL finds a table by its name, and on another table it could run that one's owner's functions with our
-- rights. So every statement here takes its name from snapdex.held_name.

-- Keeps a schema from being renamed until the transaction ends, unless only a role with our rights can.
--
-- No command locks a schema, but a renaming must wait for whoever has updated its row of pg_namespace.
-- The REVOKE does that for any user of the schema, and changes nothing, as PUBLIC has no grant options.
CREATE OR REPLACE FUNCTION snapdex.hold_schema(held regnamespace) RETURNS void
LANGUAGE plpgsql SET client_min_messages = error AS $$
BEGIN
    FOR attempt IN 1..1000 LOOP
        IF EXISTS (
            SELECT FROM pg_namespace n, pg_database d WHERE n.oid = held AND datname = current_database() AND (
                pg_has_role(CASE nspowner WHEN 'pg_database_owner'::regrole THEN datdba ELSE nspowner END, current_user, 'USAGE')
                    AND NOT snapdex.has_committed(n.xmax)
                -- Of the running transactions' rows, we see only our own.
                OR CASE WHEN attempt > 1 THEN snapdex.status_of(n.xmin) = 'in progress' END)
        ) THEN
            RETURN;
        END IF;
        BEGIN
            EXECUTE format('REVOKE GRANT OPTION FOR USAGE ON SCHEMA %s FROM PUBLIC', held);
        -- The first is raised once another transaction's update of that row has committed.
        EXCEPTION WHEN internal_error OR invalid_schema_name THEN
        END;
    END LOOP;
    RAISE object_in_use USING MESSAGE = format('the schema %s has just been renamed or altered; try again', held);
END $$;

CREATE OR REPLACE FUNCTION snapdex.lock_table(held regclass, lock_mode text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    -- This may lock another table, but runs nobody's code.
    EXECUTE format('LOCK TABLE %s IN %s MODE', held, lock_mode);
    IF NOT EXISTS (
        SELECT FROM pg_locks
        WHERE pid = pg_backend_pid() AND relation = held AND upper(mode) = replace(lock_mode, ' ', '') || 'LOCK'
    ) THEN
        RAISE object_in_use USING MESSAGE = format('%s has just been renamed or dropped; try again', held);
    END IF;
END $$;

-- Locks a table, and returns a name that means just that table until the transaction ends.
CREATE OR REPLACE FUNCTION snapdex.held_name(held regclass, lock_mode text) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    PERFORM snapdex.lock_table(held, lock_mode);
    -- An old snapshot may see the table in a schema that it has left.
    IF snapdex.has_committed((
        SELECT xmax FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = held AND refclassid = 'pg_namespace'::regclass
    )) THEN
        RAISE serialization_failure USING MESSAGE = format('%s has just been moved to another schema; try again', held);
    END IF;
    PERFORM snapdex.hold_schema((SELECT relnamespace FROM pg_class WHERE oid = held));
    RETURN held;
END $$;

CREATE OR REPLACE FUNCTION snapdex.expect_indexable(root regclass) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    obstacle text := snapdex.obstacle(root);
BEGIN
    IF obstacle IS NOT NULL THEN
        RAISE feature_not_supported USING MESSAGE = format('cannot index %s, because %s', root, obstacle);
    END IF;
END $$;

CREATE OR REPLACE FUNCTION snapdex.prepare_publication() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    it jsonb := (SELECT to_jsonb(p) FROM pg_publication p WHERE pubname = 'snapdex');
    -- From 18 on, a table with REPLICA IDENTITY FULL cannot be updated unless these are published.
    generated text := CASE WHEN current_setting('server_version_num')::integer >= 180000
        THEN ', publish_generated_columns = stored' ELSE '' END;
    options text := 'publish = ''insert, update, delete, truncate'', publish_via_partition_root = off' || generated;
BEGIN
    IF it IS NULL THEN
        EXECUTE format('CREATE PUBLICATION snapdex WITH (%s)', options);
    ELSIF NOT it @> '{"pubinsert": true, "pubupdate": true, "pubdelete": true, "pubtruncate": true, "pubviaroot": false}'
        OR it @> '{"pubgencols": "n"}'
    THEN
        EXECUTE format('ALTER PUBLICATION snapdex SET (%s)', options);
    END IF;
END $$;

-- Stops publishing the tables that no index has.
CREATE OR REPLACE FUNCTION snapdex.tidy() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    unwanted regclass;
BEGIN
    FOR unwanted IN
        SELECT prrelid FROM pg_publication_rel r JOIN pg_publication p ON p.oid = r.prpubid WHERE p.pubname = 'snapdex'
        EXCEPT SELECT member FROM snapdex.indexes, snapdex.members(relation)
    LOOP
        -- One that has been given to a stranger cannot be locked, and the decoder ignores its changes.
        CONTINUE WHEN NOT snapdex.may_read(current_user, unwanted);
        EXECUTE format('ALTER PUBLICATION snapdex DROP TABLE ONLY %s', snapdex.held_name(unwanted, 'ACCESS SHARE'));
        PERFORM snapdex.unfence_leaf(unwanted);
    END LOOP;
END $$;

-- Whether the table and all its partitions have this trigger, switched on and noting the present key.
CREATE OR REPLACE FUNCTION snapdex.has_trigger(root oid, event text) RETURNS boolean LANGUAGE sql STABLE AS $$
    SELECT bool_and(EXISTS (
        SELECT FROM pg_trigger t JOIN pg_constraint ON conrelid = tgrelid AND contype = 'p'
        WHERE tgrelid = member AND tgname = 'snapdex_' || event AND tgfoid = to_regproc('snapdex.never_called')
            AND tgenabled = 'A' AND NOT snapdex.has_committed(t.xmax)
            AND conkey || conkey = ARRAY(SELECT (regexp_matches(tgqual::text, ':varattno ([0-9]+)', 'g'))[1]::smallint)
    )) FROM snapdex.members(root)
$$;

-- The other transactions that have written in this database.
CREATE OR REPLACE FUNCTION snapdex.open_writers() RETURNS xid[] LANGUAGE sql AS $$
    SELECT pg_stat_clear_snapshot();
    SELECT ARRAY(
        SELECT backend_xid FROM pg_stat_activity
        WHERE datname = current_database() AND backend_xid IS NOT NULL AND usesysid IS NOT NULL AND pid <> pg_backend_pid()
        UNION ALL SELECT transaction FROM pg_prepared_xacts WHERE database = current_database())
$$;

-- To avoid deadlocks, a table is always locked before its row of snapdex.indexes.
CREATE OR REPLACE FUNCTION snapdex.lock_to_prepare(root regclass) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM snapdex.expect_indexable(root);
    -- A partition that has joined an indexed table concerns only its own readers. It is locked when it is altered.
    PERFORM snapdex.lock_table(root, CASE WHEN EXISTS (
        SELECT FROM snapdex.members(root) WHERE class_kind = 'r' AND replica_identity <> 'f'
            AND (member = root OR NOT snapdex.is_marked(root))
    ) THEN 'ACCESS EXCLUSIVE' ELSE 'SHARE ROW EXCLUSIVE' END);
END $$;

-- Publishes a table's leaves with their old rows. The lock ensures that no transaction has changes
-- from before that, which it would commit afterwards. But a cursor that fails releases its locks and keeps
-- its earlier writes, so unless a new leaf is empty, the build must rule out that an open writer has any there.
CREATE OR REPLACE FUNCTION snapdex.prepare(root regclass) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    leaf record;
    leaf_name text;
    filled_leaves oid[];
    writers xid[];
    key text;
    event text;
BEGIN
    PERFORM snapdex.lock_to_prepare(root);
    -- The table may have changed while we waited. Adding a trigger evaluates the expressions of
    -- partition keys, which only a table without a primary key can have.
    PERFORM snapdex.expect_indexable(root), snapdex.prepare_publication();
    FOR leaf IN
        SELECT member::regclass, replica_identity, r.oid IS NULL AS is_missing, num_nonnulls(r.prqual, r.prattrs) > 0 AS is_partial
        FROM snapdex.members(root) LEFT JOIN pg_publication_rel r
            ON r.prrelid = member AND r.prpubid = (SELECT oid FROM pg_publication WHERE pubname = 'snapdex')
        WHERE class_kind = 'r'
    LOOP
        CONTINUE WHEN leaf.replica_identity = 'f' AND NOT leaf.is_partial AND NOT leaf.is_missing;
        leaf_name := snapdex.held_name(leaf.member, 'SHARE UPDATE EXCLUSIVE');
        IF leaf.replica_identity <> 'f' THEN
            EXECUTE format('ALTER TABLE %s REPLICA IDENTITY FULL', leaf_name);
        END IF;
        IF leaf.is_partial THEN
            EXECUTE format('ALTER PUBLICATION snapdex DROP TABLE ONLY %s', leaf_name);
        END IF;
        IF leaf.is_partial OR leaf.is_missing THEN
            EXECUTE format('ALTER PUBLICATION snapdex ADD TABLE ONLY %s', leaf_name);
        END IF;
        IF pg_relation_size(leaf.member) > 0 THEN
            filled_leaves := filled_leaves || leaf.member::oid;
        END IF;
    END LOOP;

    FOREACH event IN ARRAY '{insert, update, delete}'::text[] LOOP
        -- An older snapshot takes a trigger that has been replaced for one that is missing.
        CONTINUE WHEN snapdex.has_trigger(root, event);
        -- A lone key is given twice, since its domain may forbid NULL.
        SELECT string_agg((
            SELECT '(' || string_agg(format('%s.%I', version, attname), ', ' ORDER BY place) || ')'
            FROM pg_constraint, unnest(conkey) WITH ORDINALITY k (number, place), pg_attribute
            WHERE conrelid = root AND contype = 'p' AND attrelid = root AND attnum = number
        ), ', ') INTO key
        FROM unnest(CASE event WHEN 'insert' THEN '{NEW, NEW}' WHEN 'update' THEN '{OLD, NEW}' ELSE '{OLD, OLD}' END::text[]) version;
        EXECUTE format(
            'CREATE OR REPLACE TRIGGER snapdex_%1$s AFTER %1$s ON %2$s FOR EACH ROW
                 WHEN (snapdex.note(%4$L::regclass, %3$s)) EXECUTE FUNCTION snapdex.never_called();
             ALTER TABLE %2$s ENABLE ALWAYS TRIGGER snapdex_%1$s',
            event, snapdex.held_name(root, 'SHARE ROW EXCLUSIVE'), key, root::oid);
    END LOOP;
    PERFORM snapdex.fence_leaf(it) FROM unnest(ARRAY(SELECT snapdex.unfenced_leaves(root))) it;
    UPDATE snapdex.indexes SET prepared = (SELECT md5(string_agg(membership, ',' ORDER BY member)) FROM snapdex.members(root))
    WHERE relation = root;
    IF filled_leaves IS NOT NULL THEN
        writers := snapdex.open_writers();
        INSERT INTO snapdex.new_leaves (leaves, earlier_writers) SELECT filled_leaves, writers WHERE cardinality(writers) > 0;
    END IF;
    INSERT INTO snapdex.request_details AS r (request, id, labels, earlier_writers)
    SELECT request, request, snapdex.labels(root), writers
    FROM snapdex.indexes WHERE relation = root
    ON CONFLICT (request) DO UPDATE SET labels = excluded.labels, earlier_writers = coalesce(excluded.earlier_writers, r.earlier_writers);
    PERFORM snapdex.tidy();
END $$;

-- Fails if an open transaction has changed one of the leaf's rows. It holds up the leaf's writers meanwhile.
--
-- No query shows an uncommitted row, but the build of a unique index waits for the writer of each that it meets.
CREATE OR REPLACE FUNCTION snapdex.expect_no_open_writes(leaf regclass) RETURNS void
LANGUAGE plpgsql SET lock_timeout = '200ms' SET max_parallel_maintenance_workers = 0 AS $$
BEGIN
    EXECUTE format('CREATE UNIQUE INDEX %I ON %s ((true)) WHERE false', gen_random_uuid(), snapdex.held_name(leaf, 'SHARE'));
    -- This takes the index away again, without the stronger lock that dropping it would need.
    RAISE SQLSTATE 'SX000';
EXCEPTION WHEN SQLSTATE 'SX000' THEN
END $$;

-- Gives up the old rows of a table whose updates PostgreSQL has begun to refuse. Its index is then stale.
CREATE OR REPLACE FUNCTION snapdex.unblock_updates() RETURNS void LANGUAGE plpgsql SET lock_timeout = '100ms' AS $$
DECLARE
    leaf regclass;
BEGIN
    FOR leaf IN
        SELECT member FROM snapdex.current_indexes(), snapdex.members(relation)
        WHERE replica_identity = 'f' AND snapdex.conflict_with_old_rows(member) IS NOT NULL
    LOOP
        BEGIN
            EXECUTE format('ALTER TABLE %s REPLICA IDENTITY DEFAULT', snapdex.held_name(leaf, 'ACCESS EXCLUSIVE'));
        -- The table may be busy or gone, which must not stop the connector. The next call tries again.
        EXCEPTION WHEN OTHERS THEN
        END;
    END LOOP;
END $$;
