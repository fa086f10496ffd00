-- Changing an index without a rebuild. That is a request like any other, which the connector meets with the
-- generation that it has. But its aliases take effect at the commit, so its body is checked here, as in `altering.rs`.

-- A body's settings, by their dotted names.
CREATE OR REPLACE FUNCTION snapdex.settings_of(body json) RETURNS TABLE (name text, value text) LANGUAGE sql STABLE AS $$
    WITH RECURSIVE nested (path, member) AS (
        SELECT '', body -> 'settings'
        UNION ALL
        SELECT path || '.' || key, value FROM nested, json_each(CASE json_typeof(member) WHEN 'object' THEN member END)
    )
    SELECT regexp_replace(path, '^[.](index[.])?', ''), member #>> '{}' FROM nested WHERE path <> '' AND json_typeof(member) <> 'object'
$$;

-- Why alter_index cannot give this body to an index that was built from `former`, if so.
CREATE OR REPLACE FUNCTION snapdex.alteration_fault(former json, body json) RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE
    it record;
    replicas numeric := coalesce((SELECT value FROM snapdex.settings_of(former) WHERE name = 'number_of_replicas'), '2');
BEGIN
    IF json_typeof(body) <> 'object' THEN
        RETURN 'the body must be a JSON object';
    END IF;
    FOR it IN SELECT key, json_typeof(value) AS kind, count(*) OVER (PARTITION BY key) AS times FROM json_each(body) LOOP
        IF it.key NOT IN ('settings', 'mappings', 'aliases') THEN
            RETURN format('[alter_index] does not support [%s]', it.key);
        ELSIF it.times > 1 OR it.kind NOT IN ('object', 'null') THEN
            RETURN format('[%s] must be one object', it.key);
        ELSIF it.key = 'mappings' AND it.kind = 'object' THEN
            RETURN 'snapdex.alter_index cannot change [mappings]; call snapdex.rebuild_index';
        END IF;
    END LOOP;
    FOR it IN SELECT name, coalesce(value, '2') AS value, count(*) OVER (PARTITION BY name) AS times FROM snapdex.settings_of(body) LOOP
        IF it.name <> 'number_of_replicas' THEN
            RETURN format('snapdex.alter_index cannot change [%s]; call snapdex.rebuild_index', it.name);
        ELSIF it.times > 1 THEN
            RETURN 'the setting [number_of_replicas] is given twice';
        ELSIF it.value !~ '^([1-5]?[0-9]|6[0-2])([.]0+)?$' THEN
            RETURN format('[number_of_replicas] must be from 0 to 62, not %s', it.value);
        ELSIF it.value::numeric < replicas THEN
            RETURN format('snapdex.alter_index cannot lower [number_of_replicas] from %s; call snapdex.rebuild_index', replicas);
        END IF;
    END LOOP;
    FOR it IN
        SELECT key, value, count(*) OVER () AS aliases, count(*) OVER (PARTITION BY key) AS times
        FROM json_each(CASE json_typeof(body -> 'aliases') WHEN 'object' THEN body -> 'aliases' END)
    LOOP
        IF it.aliases > 64 THEN
            RETURN 'the index has too many aliases: the limit is 64';
        ELSIF it.key ~ E'^([.]{0,2}$|[_+-])|[[:space:][:cntrl:][:upper:]\\\\/*?"<>|,#:]' OR octet_length(it.key) > 255 THEN
            RETURN E'[aliases] must have 1 to 255 bytes, no capital letter, no space and none of \\/*?"<>|,#: '
                'and must not be . or .. or begin with _, - or +';
        ELSIF it.times > 1 OR json_typeof(it.value) <> 'object' THEN
            RETURN format('the alias [%s] must be one object', it.key);
        ELSIF EXISTS (SELECT FROM json_object_keys(it.value) option WHERE option <> 'is_write_index') THEN
            RETURN '[aliases] supports no option but [is_write_index]';
        END IF;
    END LOOP;
    RETURN NULL;
END $$;

CREATE OR REPLACE FUNCTION snapdex.request_alteration(root regclass, new_body text) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    former_body text;
    needs_no_build boolean;
    fault text;
BEGIN
    -- This can do nothing that rebuild_index cannot, so a REVOKE of that covers both.
    IF NOT has_function_privilege(snapdex.caller(), 'snapdex.rebuild_index(text, text)', 'EXECUTE') THEN
        RAISE insufficient_privilege USING MESSAGE = 'permission denied for function rebuild_index, which alter_index requires';
    END IF;
    PERFORM snapdex.expect_owner(root), snapdex.expect_index(root), snapdex.lock_to_prepare(root);
    -- A rebuild that has been asked for must still be made, and then takes this body in.
    SELECT nullif(btrim(d.body, E' \t\r\n'), ''), i.request = accepted_request OR asked ? 'is_alteration'
    INTO former_body, needs_no_build
    FROM snapdex.current_indexes() i LEFT JOIN snapdex.definitions d ON d.id = i.id
        LEFT JOIN snapdex.request_details r ON r.request = i.request
    WHERE relation = root;
    BEGIN
        fault := snapdex.alteration_fault(
            CASE WHEN needs_no_build THEN former_body::json ELSE '{"settings": {"number_of_replicas": 0}}' END, new_body::json);
    EXCEPTION WHEN data_exception THEN
        fault := 'the body is not valid JSON';
    END;
    IF fault IS NOT NULL THEN
        RAISE invalid_parameter_value USING MESSAGE = fault;
    END IF;
    PERFORM snapdex.request_build(root, new_body, false);
    UPDATE snapdex.request_details
    SET asked = asked || CASE WHEN needs_no_build THEN '{"is_alteration": true}' ELSE '{}' END::jsonb,
        former_aliases = CASE WHEN json_typeof(new_body::json -> 'aliases') = 'object' OR needs_no_build THEN NULL ELSE former_aliases END
    WHERE request = (SELECT request FROM snapdex.indexes WHERE relation = root);
END $$;

CREATE OR REPLACE FUNCTION snapdex.alter_index("table" text, body text) RETURNS void
LANGUAGE sql STRICT AS $$ SELECT snapdex.request_alteration(snapdex.find("table"), body) $$;
