-- The marks by which a restored table's columns are known. `column_marks.rs` in the relay's crate describes them.

-- The option that holds the marks of this table's columns. ANALYZE never reads it for such a table.
CREATE OR REPLACE FUNCTION snapdex.mark_option(root oid) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT CASE relkind WHEN 'p' THEN 'n_distinct' ELSE 'n_distinct_inherited' END FROM pg_class WHERE oid = root
$$;

-- The table's columns, with the marks that only one of them has.
CREATE OR REPLACE FUNCTION snapdex.marked_columns(root oid) RETURNS TABLE (number smallint, name name, is_dropped boolean, mark text)
LANGUAGE sql STABLE AS $$
    SELECT attnum, attname, attisdropped, CASE count(*) OVER (PARTITION BY mark) WHEN 1 THEN mark END
    FROM snapdex.mark_option(root) option, pg_attribute, LATERAL (
        SELECT min(option_value) FROM pg_options_to_table(attoptions)
        WHERE NOT attisdropped AND option_name = option AND option_value ~ '^[1-9][0123456789]{14}$'
    ) it (mark)
    WHERE attrelid = root AND attnum > 0
$$;

-- What a definition records of each column, by its number. The prefix tells these from the names that earlier
-- releases recorded, and stands alone for a column that has no mark.
CREATE OR REPLACE FUNCTION snapdex.column_marks(root oid) RETURNS text[] LANGUAGE sql STABLE AS $$
    SELECT ARRAY(
        SELECT CASE WHEN is_dropped THEN name::text ELSE concat('........snapdex.mark.', mark) END COLLATE "default"
        FROM snapdex.marked_columns(root) ORDER BY number)
$$;

-- Those that a request has recorded, given its `asked`. It is NULL for one of an earlier release.
CREATE OR REPLACE FUNCTION snapdex.asked_marks(asked jsonb) RETURNS text[] LANGUAGE sql STABLE AS $$
    SELECT array_agg(mark #>> '{}' ORDER BY place)
    FROM jsonb_path_query(asked, '$.marks[*] ? (@.type() == "string")') WITH ORDINALITY it (mark, place)
$$;

-- Marks the columns that have no mark, unless the table is busy. The connector then does that later.
CREATE OR REPLACE FUNCTION snapdex.mark_columns(root regclass) RETURNS void LANGUAGE plpgsql SET lock_timeout = '100ms' AS $$
DECLARE
    unmarked smallint[] := ARRAY(SELECT number FROM snapdex.marked_columns(root) WHERE mark IS NULL AND NOT is_dropped);
    table_name text;
    former_versions text[];
    commands text;
BEGIN
    IF unmarked = '{}' THEN
        RETURN;
    END IF;
    -- This block has a transaction id of its own, which no other change to a column shares.
    BEGIN
        table_name := snapdex.held_name(root, 'SHARE UPDATE EXCLUSIVE');
        -- An old snapshot misses the marks that have been given since, and a mark must never be replaced.
        IF EXISTS (SELECT FROM pg_attribute WHERE attrelid = root AND snapdex.has_committed(xmax)) THEN
            RAISE object_in_use;
        END IF;
        former_versions := ARRAY(SELECT xmin::text FROM pg_attribute WHERE attrelid = root AND attnum > 0 ORDER BY attnum);
        SELECT array_agg(number), string_agg(format('ALTER %I SET (%s = %s)', name, snapdex.mark_option(root),
            100000000000000 + abs(hashtextextended(gen_random_uuid()::text, 0) % 900000000000000)), ', ')
        INTO unmarked, commands FROM snapdex.marked_columns(root) WHERE mark IS NULL AND NOT is_dropped;
        IF commands IS NOT NULL THEN
            EXECUTE format('ALTER TABLE ONLY %s %s', table_name, commands);
            -- A table that lacks our triggers has no generation to keep.
            INSERT INTO snapdex.markings SELECT root, xmin::text, former_versions FROM pg_attribute
            WHERE attrelid = root AND attnum = unmarked[1] AND snapdex.is_marked(root) ON CONFLICT DO NOTHING;
        END IF;
    EXCEPTION WHEN lock_not_available OR object_in_use OR deadlock_detected OR serialization_failure THEN
    END;
END $$;

-- Marks the columns that indexed tables have gained, and those of an earlier release's indexes.
CREATE OR REPLACE FUNCTION snapdex.mark_new_columns() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    root regclass;
BEGIN
    FOR root IN
        SELECT relation FROM snapdex.current_indexes()
        WHERE EXISTS (SELECT FROM snapdex.marked_columns(relation) WHERE mark IS NULL AND NOT is_dropped)
    LOOP
        BEGIN
            PERFORM snapdex.mark_columns(root);
        -- The table may be gone or a stranger's, which must not stop the connector.
        EXCEPTION WHEN OTHERS THEN
        END;
    END LOOP;
    DELETE FROM snapdex.markings WHERE NOT EXISTS (SELECT FROM pg_attribute a WHERE attrelid = relation AND a.xmin::text = version);
END $$;
