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
    IF NOT EXISTS (SELECT FROM snapdex.indexes WHERE relation = root) THEN
        RAISE undefined_table USING MESSAGE = format('no such index [%s]; create it with snapdex.create_index', root);
    END IF;
END $$;

-- Asks for a build. Without a body, the index keeps the one that it has.
CREATE OR REPLACE FUNCTION snapdex.request_build(root regclass, new_body text, is_new boolean) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    settings json;
    new_name text;
    new_aliases text[];
BEGIN
    PERFORM snapdex.expect_owner(root);
    IF NOT is_new THEN
        PERFORM snapdex.expect_index(root);
    END IF;
    BEGIN
        settings := new_body::json -> 'settings';
        new_aliases := ARRAY(SELECT json_object_keys(new_body::json -> 'aliases'));
    EXCEPTION WHEN data_exception THEN
        RAISE invalid_parameter_value USING MESSAGE = 'the body is not valid JSON';
    END;
    new_name := coalesce(settings ->> 'index_name', settings ->> 'index.index_name', settings #>> '{index,index_name}');
    IF new_body IS NULL THEN
        UPDATE snapdex.indexes SET request = DEFAULT WHERE relation = root;
    ELSIF EXISTS (
        SELECT FROM snapdex.indexes i JOIN pg_class c ON c.oid = i.relation, pg_class own
        WHERE own.oid = root AND CASE WHEN c.oid = root THEN is_new
            ELSE coalesce(i.name, c.relname::text) = coalesce(new_name, own.relname::text) END
    ) THEN
        RAISE duplicate_table USING MESSAGE = format(
            '%s already has an index, or another index has its name; see settings.index_name', root);
    ELSE
        DELETE FROM snapdex.indexes WHERE relation = root;
        INSERT INTO snapdex.indexes (relation, body, name, aliases, columns, origin)
        SELECT root, new_body, new_name, new_aliases, coalesce(array_agg(attname ORDER BY attnum), '{}'), snapdex.origin(root)
        FROM pg_attribute WHERE attrelid = root AND attnum > 0;
    END IF;
    PERFORM snapdex.prepare(root);
END $$;

CREATE OR REPLACE FUNCTION snapdex.request_drop(root regclass) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM snapdex.expect_owner(root), snapdex.expect_index(root);
    EXECUTE format(
        'DROP TRIGGER IF EXISTS snapdex_insert ON %1$s;
         DROP TRIGGER IF EXISTS snapdex_update ON %1$s;
         DROP TRIGGER IF EXISTS snapdex_delete ON %1$s', root);
    DELETE FROM snapdex.indexes WHERE relation = root;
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
        SELECT b.error INTO failure FROM snapdex.indexes i JOIN snapdex.builds b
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
