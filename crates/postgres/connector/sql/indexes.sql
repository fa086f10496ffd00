-- Asking for indexes. The connector builds one once the transaction that asked has committed.

-- The role whose rights count within a SECURITY DEFINER function.
CREATE OR REPLACE FUNCTION snapdex.caller() RETURNS name LANGUAGE sql STABLE AS $$
    SELECT coalesce(nullif(current_setting('role'), 'none'), session_user)::name
$$;

-- The table with this very name on the caller's search path, or else the one that SQL would mean.
CREATE OR REPLACE FUNCTION snapdex.find("table" text) RETURNS regclass LANGUAGE sql STABLE STRICT AS $$
    SELECT CASE
        WHEN "table" LIKE '%"%' THEN "table"
        WHEN "table" LIKE '%.%' AND pg_catalog.to_regnamespace(
            pg_catalog.quote_ident(pg_catalog.lower(pg_catalog.split_part("table", '.', 1)))
        ) IS NOT NULL THEN "table"
        ELSE pg_catalog.quote_ident("table")
    END::pg_catalog.regclass
$$;

CREATE OR REPLACE FUNCTION snapdex.expect_owner(root regclass) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF pg_has_role(snapdex.caller(), (SELECT relowner FROM pg_class WHERE oid = root), 'USAGE') IS NOT TRUE THEN
        RAISE insufficient_privilege USING MESSAGE = format('must be owner of table %s', root);
    END IF;
END $$;

CREATE OR REPLACE FUNCTION snapdex.expect_index(root regclass) RETURNS void LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF NOT EXISTS (SELECT FROM snapdex.current_indexes() WHERE relation = root) THEN
        RAISE undefined_table USING MESSAGE = format('no such index [%s]; create it with snapdex.create_index', root);
    END IF;
END $$;

-- Notes that the transaction wants these names and aliases for an index, and returns whether it thereby moves
-- one to or from another index. Two builds do not end together, so both then get their names at its commit.
CREATE OR REPLACE FUNCTION snapdex.moves_names(root regclass, wanted text[]) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    present text[] := (
        SELECT aliases || coalesce(name, (snapdex.schema_and_table(root))[2]) FROM snapdex.current_indexes() WHERE relation = root);
    changed text[] := ARRAY(
        SELECT it FROM unnest(present || wanted) it WHERE (it = ANY (present) AND it = ANY (wanted)) IS NOT TRUE);
    earlier jsonb := coalesce(nullif(current_setting('snapdex_edits.names', true), ''), '{}');
BEGIN
    PERFORM set_config('snapdex_edits.names', (earlier || jsonb_build_object(root::oid, changed))::text, true);
    -- Any role can change the setting, so it counts only for rows that this transaction has written.
    UPDATE snapdex.request_details r SET former_aliases = NULL FROM snapdex.indexes i WHERE i.request = r.request AND relation <> root
        AND CASE WHEN earlier -> relation::oid::text ?| changed THEN snapdex.status_of(i.xmin) = 'in progress' END;
    RETURN EXISTS (SELECT FROM jsonb_each(earlier - root::oid::text) WHERE value ?| changed);
END $$;

-- A name that is new to an index must not be an alias either, whose clients would get another table's rows.
CREATE OR REPLACE FUNCTION snapdex.expect_free_name(root regclass, wanted text, is_new boolean) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    IF EXISTS (
        SELECT FROM snapdex.current_indexes() present JOIN snapdex.indexes asked USING (relation) JOIN pg_class c ON c.oid = relation,
            LATERAL (
                SELECT present.name, present.aliases UNION ALL
                SELECT asked.name, asked.aliases WHERE asked.request = present.request
            ) it
        WHERE relation <> root AND (wanted = coalesce(it.name, c.relname::text) OR is_new AND wanted = ANY (it.aliases))
    ) THEN
        RAISE duplicate_table USING MESSAGE = format('another index has the name or alias [%s]; see settings.index_name', wanted);
    END IF;
END $$;

-- Asks for a build. The index keeps whatever the body leaves out. The connector merges the bodies, but
-- the name and the aliases are needed at the commit.
CREATE OR REPLACE FUNCTION snapdex.request_build(root regclass, new_body text, is_new boolean) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    settings json;
    given_name json;
    new_name text;
    new_aliases text[];
    table_name text := (snapdex.schema_and_table(root))[2];
    present record;
    details snapdex.request_details;
    merging jsonb;
    marks jsonb;
    ids_by_name jsonb;
BEGIN
    PERFORM snapdex.expect_owner(root);
    IF NOT is_new THEN
        PERFORM snapdex.expect_index(root);
    END IF;
    BEGIN
        settings := new_body::json -> 'settings';
        IF json_typeof(new_body::json -> 'aliases') <> 'null' THEN
            new_aliases := ARRAY(SELECT json_object_keys(new_body::json -> 'aliases'));
        END IF;
    EXCEPTION WHEN data_exception THEN
        RAISE invalid_parameter_value USING MESSAGE = 'the body is not valid JSON';
    END;
    given_name := coalesce(settings -> 'index_name', settings -> 'index.index_name', settings #> '{index,index_name}');
    new_name := given_name #>> '{}';
    -- A second create_index is refused below, and need not hold up the table's writers for that.
    IF NOT is_new OR NOT EXISTS (SELECT FROM snapdex.current_indexes() WHERE relation = root) THEN
        PERFORM snapdex.lock_to_prepare(root);
    END IF;
    PERFORM snapdex.reinstate(root);
    PERFORM FROM snapdex.indexes WHERE relation = root FOR UPDATE;
    ids_by_name := snapdex.ids_by_name();
    SELECT * INTO present FROM snapdex.current_indexes() WHERE relation = root;
    IF FOUND AND is_new THEN
        RAISE duplicate_table USING MESSAGE = format('%s already has an index', root);
    END IF;
    DELETE FROM snapdex.request_details WHERE request = (SELECT request FROM snapdex.indexes WHERE relation = root)
    RETURNING * INTO details;
    marks := details.asked -> 'marks';
    details.request := gen_random_uuid();
    details.id := coalesce(present.id, details.request);
    details.has_new_body := new_body IS NOT NULL OR NOT present.is_accepted;
    IF NOT details.has_new_body THEN
        UPDATE snapdex.indexes SET request = details.request, name = present.name, aliases = present.aliases WHERE relation = root;
        details.former_aliases := NULL;
    ELSIF new_body IS NULL THEN
        UPDATE snapdex.indexes SET request = details.request WHERE relation = root;
        merging := (SELECT jsonb_object_agg(key, value) FROM jsonb_each(details.asked) WHERE key IN ('is_partial', 'unbuilt'));
    ELSE
        IF NOT is_new THEN
            SELECT
                CASE WHEN given_name IS NOT NULL THEN new_name WHEN present.is_accepted THEN present.name ELSE name END,
                coalesce(new_aliases, CASE WHEN present.is_accepted THEN present.aliases ELSE aliases END),
                jsonb_build_object('is_partial', true, 'unbuilt', CASE WHEN present.is_accepted THEN '[]' ELSE
                    coalesce(details.asked -> 'unbuilt', '[]') || (coalesce(details.asked, to_jsonb(i) - 'relation') - 'unbuilt') END)
            INTO new_name, new_aliases, merging FROM snapdex.indexes i WHERE relation = root;
        END IF;
        new_aliases := coalesce(new_aliases, '{}');
        IF snapdex.moves_names(root, new_aliases || coalesce(new_name, table_name)) THEN
            present.aliases := NULL;
        END IF;
        PERFORM snapdex.expect_free_name(root, coalesce(new_name, table_name),
            is_new OR coalesce(new_name, table_name) <> coalesce(present.name, table_name));
        PERFORM snapdex.mark_columns(root);
        marks := to_jsonb(snapdex.column_marks(root));
        DELETE FROM snapdex.indexes WHERE relation = root;
        INSERT INTO snapdex.indexes
        VALUES (root, new_body, new_name, new_aliases, snapdex.column_names(root), snapdex.origin(root), details.request);
        details.former_name := present.name;
        details.former_aliases := present.aliases;
    END IF;
    details.asked := (SELECT to_jsonb(i) - 'relation' FROM snapdex.indexes i WHERE relation = root) || coalesce(merging, '{}')
        || jsonb_build_object('marks', marks);
    details.asked := details.asked || snapdex.hidden_aliases(
        (SELECT aliases FROM snapdex.indexes WHERE relation = root) || details.former_aliases, ids_by_name);
    INSERT INTO snapdex.request_details VALUES (details.*);
    PERFORM snapdex.prepare(root);
END $$;

CREATE OR REPLACE FUNCTION snapdex.request_drop(root regclass) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM snapdex.expect_owner(root), snapdex.expect_index(root), snapdex.reinstate(root);
    -- Only earlier releases made the first.
    EXECUTE format(
        'DROP TRIGGER IF EXISTS snapdex_body ON %1$s;
         DROP TRIGGER IF EXISTS snapdex_insert ON %1$s;
         DROP TRIGGER IF EXISTS snapdex_update ON %1$s;
         DROP TRIGGER IF EXISTS snapdex_delete ON %1$s', snapdex.held_name(root, 'ACCESS EXCLUSIVE'));
    PERFORM snapdex.moves_names(root, '{}');
    WITH gone AS (DELETE FROM snapdex.indexes WHERE relation = root RETURNING request)
    DELETE FROM snapdex.request_details WHERE request IN (TABLE gone);
    PERFORM snapdex.tidy();
END $$;

CREATE OR REPLACE FUNCTION snapdex.await_build(root regclass) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    failure text;
BEGIN
    PERFORM snapdex.expect_owner(root);
    IF pg_current_xact_id_if_assigned() IS NOT NULL OR current_setting('transaction_isolation') <> 'read committed' THEN
        RAISE active_sql_transaction USING MESSAGE =
            'a build begins at a commit, so wait for it in a READ COMMITTED transaction that has written nothing';
    END IF;
    LOOP
        PERFORM snapdex.expect_index(root);
        SELECT refusal INTO failure FROM snapdex.requests() i JOIN snapdex.definitions d
            ON d.id = i.id AND d.refused = i.request WHERE i.relation = root AND refusal IS NOT NULL;
        EXIT WHEN FOUND;
        SELECT b.error INTO failure FROM snapdex.current_indexes() i JOIN snapdex.builds b
            ON b.relation = i.relation AND b.request = i.request::text WHERE i.relation = root;
        EXIT WHEN FOUND;
        PERFORM pg_sleep(0.02);
    END LOOP;
    IF failure IS NOT NULL THEN
        RAISE invalid_parameter_value USING MESSAGE = failure;
    END IF;
END $$;

CREATE OR REPLACE FUNCTION snapdex.create_index("table" text, body text DEFAULT '{}') RETURNS void
LANGUAGE sql STRICT AS $$ SELECT snapdex.request_build(snapdex.find("table"), body, true) $$;

CREATE OR REPLACE FUNCTION snapdex.rebuild_index("table" text, body text DEFAULT NULL) RETURNS void
LANGUAGE sql AS $$ SELECT snapdex.request_build(snapdex.find("table"), body, false) $$;

CREATE OR REPLACE FUNCTION snapdex.drop_index("table" text) RETURNS void
LANGUAGE sql STRICT AS $$ SELECT snapdex.request_drop(snapdex.find("table")) $$;

CREATE OR REPLACE FUNCTION snapdex.wait_for_index("table" text) RETURNS void
LANGUAGE sql STRICT AS $$ SELECT snapdex.await_build(snapdex.find("table")) $$;
