-- A table's partitions and the labels of its enums, which change without a lock that its readers would meet.
--
-- A backend caches both, and need not refresh them until its transaction ends. Its SQL may thus have the former
-- ones while its snapshot sees the new. So a transaction that may have begun before such a change cannot search.

CREATE OR REPLACE FUNCTION snapdex.cached_version(root oid, label oid) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT CASE label
        WHEN 0 THEN (SELECT prepared FROM snapdex.indexes WHERE relation = root)
        ELSE (SELECT xmin::text FROM pg_enum WHERE oid = label) END
$$;

CREATE OR REPLACE FUNCTION snapdex.follow_cached() RETURNS void LANGUAGE sql AS $$
    DELETE FROM snapdex.cached WHERE (relation, label) IN (
        SELECT relation, label FROM snapdex.cached
        WHERE NOT EXISTS (SELECT FROM pg_class WHERE oid = relation) FOR UPDATE SKIP LOCKED);

    UPDATE snapdex.cached SET version = snapdex.cached_version(relation, label), changed_before = clock_timestamp(),
        earlier_writers = ARRAY(SELECT snapdex.full_id(unnest(snapdex.open_writers())))
    WHERE (relation, label) IN (
        SELECT relation, label FROM snapdex.cached WHERE version <> snapdex.cached_version(relation, label)
        ORDER BY relation, label FOR UPDATE)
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
        WHERE CASE WHEN changed_before > transaction_timestamp() OR version <> snapdex.cached_version(relation, label)
            THEN label <> 0 OR EXISTS (SELECT FROM pg_locks WHERE pid = pg_backend_pid() AND relation = c.relation) END);
END $$;
