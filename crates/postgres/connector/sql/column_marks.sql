-- The marks by which a restored table's columns are known. `column_marks.rs` in the relay's crate describes them.

-- The option that holds the marks of this table's columns. ANALYZE never reads it for such a table.
CREATE OR REPLACE FUNCTION snapdex.mark_option(root oid) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT CASE relkind WHEN 'p' THEN 'n_distinct' ELSE 'n_distinct_inherited' END FROM pg_class WHERE oid = root
$$;

-- The table's columns, with the marks that a dump would have now. Any command may have changed those.
CREATE OR REPLACE FUNCTION snapdex.marked_columns(root oid) RETURNS TABLE (number smallint, name name, is_dropped boolean, mark text)
LANGUAGE sql STABLE AS $$
    SELECT attnum, attname, attisdropped, mark
    FROM snapdex.mark_option(root) option, pg_attribute, LATERAL (
        SELECT min(option_value) FROM pg_options_to_table(attoptions)
        WHERE NOT attisdropped AND option_name = option AND option_value ~ '^[1-9][0123456789]{14}$'
    ) it (mark)
    WHERE attrelid = root AND attnum > 0
$$;

-- The marks that belong to the table's columns, by their numbers. The table itself is believed only at first sight,
-- and then not at all if two columns share a mark, since the others may have been moved along with that one.
CREATE OR REPLACE FUNCTION snapdex.own_marks(root oid) RETURNS text[] LANGUAGE sql STABLE AS $$
    SELECT coalesce(
        (SELECT marks FROM snapdex.table_marks WHERE origin = table_origin),
        -- An earlier release recorded them only there.
        (SELECT array_agg(mark ORDER BY number)
         FROM snapdex.definitions, unnest(present_columns) WITH ORDINALITY it (recorded, number),
            substring(recorded, '^[.]{8}snapdex[.]mark[.]([0-9]+)') mark
         WHERE origin = table_origin GROUP BY id HAVING count(mark) > 0 LIMIT 1),
        (SELECT array_agg(mark ORDER BY number) FROM snapdex.marked_columns(root) HAVING count(mark) = count(DISTINCT mark)),
        '{}')
    FROM snapdex.origin(root) table_origin
$$;

-- What a definition records of each column, by its number: a prefix, its mark if it has one, whether it is in the
-- key, and its name. Earlier releases recorded only the name, and then only the prefix and the mark.
CREATE OR REPLACE FUNCTION snapdex.column_marks(root oid) RETURNS text[] LANGUAGE sql STABLE AS $$
    SELECT ARRAY(
        SELECT CASE WHEN is_dropped THEN name::text ELSE
            concat('........snapdex.mark.', marks[number], CASE WHEN number = ANY (conkey) THEN ' key ' ELSE ' column ' END, name)
        END COLLATE "default"
        FROM snapdex.own_marks(root) marks, snapdex.marked_columns(root)
            LEFT JOIN (SELECT conkey FROM pg_constraint WHERE conrelid = root AND contype = 'p' LIMIT 1) k ON true
        ORDER BY number)
$$;

-- Those that a request has recorded, given its `asked`. It is NULL for one of an earlier release.
CREATE OR REPLACE FUNCTION snapdex.asked_marks(asked jsonb) RETURNS text[] LANGUAGE sql STABLE AS $$
    SELECT array_agg(mark #>> '{}' ORDER BY place)
    FROM jsonb_path_query(asked, '$.marks[*] ? (@.type() == "string")') WITH ORDINALITY it (mark, place)
$$;

-- The columns that lack their own marks. `own_mark` is NULL for one that has yet to be given any.
CREATE OR REPLACE FUNCTION snapdex.mismarked_columns(root oid) RETURNS TABLE (number smallint, name name, own_mark text)
LANGUAGE sql STABLE AS $$
    SELECT number, name, marks[number] FROM snapdex.own_marks(root) marks, snapdex.marked_columns(root)
    WHERE NOT is_dropped AND (mark = marks[number]) IS NOT TRUE
$$;

CREATE OR REPLACE FUNCTION snapdex.has_recorded_marks(root oid) RETURNS boolean LANGUAGE sql STABLE AS $$
    SELECT EXISTS (SELECT FROM snapdex.table_marks WHERE origin = snapdex.origin(root))
$$;

-- Gives each column its own mark back, or a new one, unless the table is busy. The connector then does that later.
CREATE OR REPLACE FUNCTION snapdex.mark_columns(root regclass) RETURNS void LANGUAGE plpgsql SET lock_timeout = '100ms' AS $$
DECLARE
    table_name text;
    former_versions text[];
    all_marks text[];
    it record;
    commands text[];
    marked smallint;
    put_back name[];
BEGIN
    IF snapdex.has_recorded_marks(root) AND NOT EXISTS (SELECT FROM snapdex.mismarked_columns(root)) THEN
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
        all_marks := snapdex.own_marks(root);
        all_marks := ARRAY(SELECT all_marks[number] FROM generate_series(1, cardinality(former_versions)) number);
        FOR it IN SELECT * FROM snapdex.mismarked_columns(root) LOOP
            marked := it.number;
            all_marks[marked] := coalesce(it.own_mark,
                (100000000000000 + abs(hashtextextended(gen_random_uuid()::text, 0) % 900000000000000))::text);
            commands := commands || format('ALTER %I SET (%s = %L)', it.name, snapdex.mark_option(root), all_marks[marked]);
            put_back := put_back || CASE WHEN it.own_mark IS NOT NULL THEN ARRAY[it.name] END;
        END LOOP;
        INSERT INTO snapdex.table_marks VALUES (snapdex.origin(root), root, all_marks)
        ON CONFLICT (origin) DO UPDATE SET marks = excluded.marks;
        IF commands IS NOT NULL THEN
            EXECUTE format('ALTER TABLE ONLY %s %s', table_name, array_to_string(commands, ', '));
            -- A table that lacks our triggers has no generation to keep.
            INSERT INTO snapdex.markings SELECT root, xmin::text, former_versions FROM pg_attribute
            WHERE attrelid = root AND attnum = marked AND snapdex.is_marked(root) ON CONFLICT DO NOTHING;
        END IF;
        IF put_back IS NOT NULL THEN
            RAISE WARNING '% of the columns % of % is as it was, because Snapdex keeps their marks there, and ANALYZE does not read it',
                snapdex.mark_option(root), put_back, root;
        END IF;
    -- The last is raised if a GRANT, which locks no table, has updated a column's row first.
    EXCEPTION WHEN lock_not_available OR object_in_use OR deadlock_detected OR serialization_failure OR internal_error THEN
    END;
END $$;

-- Does that for the indexed tables. A new column is marked only once it has stayed as it is since the session's last
-- call, because a GRANT often follows ADD COLUMN, and fails if we are updating that column's row.
CREATE OR REPLACE FUNCTION snapdex.mark_new_columns() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    seen_before text[] := nullif(current_setting('snapdex.unmarked_columns', true), '');
    seen text[] := '{}';
    it record;
BEGIN
    FOR it IN
        SELECT relation, versions, has_changed_mark OR NOT snapdex.has_recorded_marks(relation) AS is_due
        FROM snapdex.current_indexes(), LATERAL (
            SELECT array_agg(concat_ws(' ', attrelid, attnum, a.xmin)), bool_or(own_mark IS NOT NULL)
            FROM snapdex.mismarked_columns(relation) JOIN pg_attribute a ON attrelid = relation AND attnum = number
        ) m (versions, has_changed_mark)
    LOOP
        seen := seen || it.versions;
        CONTINUE WHEN (it.is_due OR it.versions && seen_before) IS NOT TRUE;
        BEGIN
            PERFORM snapdex.mark_columns(it.relation);
        -- The table may be gone or a stranger's, which must not stop the connector.
        EXCEPTION WHEN OTHERS THEN
        END;
    END LOOP;
    PERFORM set_config('snapdex.unmarked_columns', seen::text, false);
    DELETE FROM snapdex.markings WHERE NOT EXISTS (SELECT FROM pg_attribute a WHERE attrelid = relation AND a.xmin::text = version);
    DELETE FROM snapdex.table_marks WHERE origin IN (
        SELECT origin FROM snapdex.table_marks WHERE snapdex.schema_and_table(relation) IS NULL OR origin <> snapdex.origin(relation)
        FOR UPDATE SKIP LOCKED);
END $$;
