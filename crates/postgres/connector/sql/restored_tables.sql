-- Which table has been restored in place of an index's own.
--
-- It may have been renamed before we see it, so it is known by the argument of its trigger snapdex_body, which
-- `dumped_bodies.sql` makes unique. A copy that was restored beside the original has that too, and must not get
-- the index and its aliases when the original is dropped. So we note the copies.

CREATE OR REPLACE FUNCTION snapdex.body_triggers() RETURNS TABLE (root oid, argument bytea) LANGUAGE plpgsql STABLE ROWS 10 AS $$
BEGIN
    -- This spares a scan of all the database's triggers.
    RETURN QUERY SELECT tgrelid, tgargs FROM pg_depend JOIN pg_trigger t ON t.oid = objid
    WHERE refclassid = 'pg_proc'::regclass AND refobjid = 'snapdex.never_called'::regproc
        AND classid = 'pg_trigger'::regclass AND tgname = 'snapdex_body';
END $$;

-- For an index that lacks its table, the one that has its trigger. Or else the one that has its table's name,
-- since a restore creates the triggers last, and the dump may be from before we knew this one.
CREATE OR REPLACE FUNCTION snapdex.restored_table(index_id uuid, former_name name[]) RETURNS oid LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (
        WITH restored AS (
            SELECT DISTINCT ON (id) id, root
            FROM snapdex.body_triggers() JOIN snapdex.body_owners USING (argument) JOIN snapdex.definitions d USING (id),
                snapdex.schema_and_table(root) place
            WHERE id NOT IN (SELECT i.id FROM snapdex.requests() i JOIN pg_class c ON c.oid = relation)
                AND root NOT IN (SELECT relation FROM snapdex.indexes)
                AND (place = d.schema_and_table
                    OR NOT EXISTS (SELECT FROM snapdex.copies it WHERE relation = root OR it.schema_and_table = place))
            ORDER BY id, place IS DISTINCT FROM d.schema_and_table, root DESC
        )
        SELECT coalesce((SELECT root FROM restored WHERE id = index_id), (
            SELECT c.oid FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
            WHERE nspname = former_name[1] AND relname = former_name[2] AND c.oid NOT IN (SELECT root FROM restored) LIMIT 1)));
END $$;

-- Records whose trigger each table has.
CREATE OR REPLACE FUNCTION snapdex.follow_body_triggers() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    WITH marked AS (
        SELECT root, snapdex.schema_and_table(root) AS place, argument, id
        FROM snapdex.body_triggers() LEFT JOIN snapdex.current_indexes() ON relation = root WHERE snapdex.is_marked(root)
    ), new_owners AS (
        INSERT INTO snapdex.body_owners SELECT argument, id FROM marked WHERE id IS NOT NULL ON CONFLICT DO NOTHING
    ), new_copies AS (
        INSERT INTO snapdex.copies SELECT root, place FROM marked WHERE id IS NULL ON CONFLICT DO NOTHING
    )
    -- While an original is being restored, its copy may be too.
    DELETE FROM snapdex.copies WHERE (relation, schema_and_table) NOT IN (SELECT root, place FROM marked WHERE id IS NULL)
        AND (relation IN (SELECT relation FROM snapdex.indexes) OR NOT EXISTS (SELECT FROM snapdex.awaiting_definitions()));

    DELETE FROM snapdex.body_owners WHERE id NOT IN (SELECT id FROM snapdex.requests() UNION SELECT id FROM snapdex.request_details);
END $$;
