-- A promoted server takes no write to an indexed table until its timeline has been accepted. `timeline.rs` says why.

-- The low half is the accepted timeline, and the high half is snapdex.lineage. It is a sequence so that a
-- writer which waits for it sees it change, whatever its snapshot.
CREATE SEQUENCE IF NOT EXISTS snapdex.accepted_timeline AS bigint MINVALUE -9223372036854775808;

-- Each promotion, and each recovery to a point in time, begins a timeline with a higher number.
CREATE OR REPLACE FUNCTION snapdex.timeline() RETURNS integer LANGUAGE sql AS $$
    SELECT ('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::integer
$$;

-- It is the same on every physical copy of this database, and differs after pg_upgrade or the restore of a dump.
CREATE OR REPLACE FUNCTION snapdex.lineage() RETURNS integer LANGUAGE sql AS $$
    SELECT hashtext(snapdex.origin('snapdex.accepted_timeline'::regclass))
$$;

CREATE OR REPLACE FUNCTION snapdex.is_timeline_accepted() RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    accepted bigint := pg_sequence_last_value('snapdex.accepted_timeline');
BEGIN
    -- The lineage costs the reading of a file, which an ordinary write does not get to.
    RETURN accepted IS NULL OR accepted::bit(32)::integer = snapdex.timeline() OR accepted >> 32 <> snapdex.lineage();
END $$;

-- The word of a connector, or of an operator, that no cluster searches the server of which this is a copy in its place.
CREATE OR REPLACE FUNCTION snapdex.accept_timeline() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    present bigint := snapdex.lineage()::bigint << 32 | snapdex.timeline();
BEGIN
    IF pg_sequence_last_value('snapdex.accepted_timeline') IS DISTINCT FROM present THEN
        PERFORM setval('snapdex.accepted_timeline', present);
    END IF;
END $$;

-- In an ordinary failover the connector arrives within this wait.
CREATE OR REPLACE FUNCTION snapdex.await_acceptance() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    FOR attempt IN 1..100 LOOP
        PERFORM pg_sleep(0.05);
        IF snapdex.is_timeline_accepted() THEN
            RETURN;
        END IF;
    END LOOP;
    RAISE query_canceled USING
        MESSAGE = 'this server has been promoted or restored, and takes no write to a table with a Snapdex index until a '
            'connector has accepted it. If it is a copy that no cluster is to follow, run SELECT snapdex.accept_timeline()',
        HINT = format('Run that as %s. After a failover, see that the connector''s --database names this server, and try again.',
            (SELECT nspowner::regrole FROM pg_namespace WHERE nspname = 'snapdex'));
END $$;

-- TRUNCATE fires no row's trigger, so each leaf has this one. It may outlast the index on a partition that was detached.
-- It has our rights, since the caller may lack the use of our schema.
CREATE OR REPLACE FUNCTION snapdex.fence_truncate() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF NOT snapdex.is_timeline_accepted()
        AND EXISTS (SELECT FROM pg_trigger WHERE tgrelid = TG_RELID AND tgfoid = 'snapdex.never_called'::regproc)
    THEN
        PERFORM snapdex.await_acceptance();
    END IF;
    RETURN NULL;
END $$;

-- The leaves of a table that lack that trigger, or have it switched off.
CREATE OR REPLACE FUNCTION snapdex.unfenced_leaves(root oid) RETURNS SETOF oid LANGUAGE sql STABLE AS $$
    SELECT member FROM snapdex.members(root) WHERE class_kind = 'r' AND NOT EXISTS (
        SELECT FROM pg_trigger WHERE tgrelid = member AND tgname = 'snapdex_truncate' AND tgenabled = 'A')
$$;

CREATE OR REPLACE FUNCTION snapdex.fence_leaf(leaf regclass) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE format(
        'CREATE OR REPLACE TRIGGER snapdex_truncate BEFORE TRUNCATE ON %1$s EXECUTE FUNCTION snapdex.fence_truncate();
         ALTER TABLE %1$s ENABLE ALWAYS TRIGGER snapdex_truncate', snapdex.held_name(leaf, 'SHARE ROW EXCLUSIVE'));
END $$;

-- Takes the trigger from a table that has left its index, unless somebody is using the table.
CREATE OR REPLACE FUNCTION snapdex.unfence_leaf(leaf regclass) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF EXISTS (SELECT FROM pg_trigger WHERE tgrelid = leaf AND tgname = 'snapdex_truncate') THEN
        EXECUTE format('LOCK TABLE %s NOWAIT', leaf);
        EXECUTE format('DROP TRIGGER IF EXISTS snapdex_truncate ON %s', snapdex.held_name(leaf, 'ACCESS EXCLUSIVE'));
    END IF;
EXCEPTION WHEN lock_not_available OR insufficient_privilege THEN
END $$;

-- The function of an event trigger, which few roles may create. It fences the commands that have locked an indexed
-- table or one of its partitions against writers, and those that may have renamed a label.
CREATE OR REPLACE FUNCTION snapdex.fence_ddl() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF snapdex.is_timeline_accepted() THEN
        RETURN;
    ELSIF EXISTS (
        SELECT FROM snapdex.indexes i WHERE TG_TAG = 'ALTER TYPE' AND snapdex.labels(i.relation) IS NOT NULL OR EXISTS (
            SELECT FROM pg_locks WHERE pid = pg_backend_pid() AND mode IN ('ShareRowExclusiveLock', 'AccessExclusiveLock')
                AND (relation = i.relation OR relation IN (SELECT member FROM snapdex.members(i.relation))))
    ) THEN
        PERFORM snapdex.await_acceptance();
    END IF;
-- Our schema is being dropped piece by piece, as by pg_restore --clean.
EXCEPTION WHEN undefined_function OR undefined_table THEN
END $$;

-- Creates or drops that trigger, if the role may.
CREATE OR REPLACE FUNCTION snapdex.set_ddl_fence(is_wanted boolean) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF is_wanted = EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'snapdex_fence') THEN
        RETURN;
    ELSIF is_wanted THEN
        CREATE EVENT TRIGGER snapdex_fence ON ddl_command_end EXECUTE FUNCTION snapdex.fence_ddl();
        ALTER EVENT TRIGGER snapdex_fence ENABLE ALWAYS;
    ELSE
        DROP EVENT TRIGGER snapdex_fence;
    END IF;
EXCEPTION WHEN insufficient_privilege THEN
END $$;
