-- What a dump of the schema alone says about each index's body. `spare_definitions.rs` says why.
--
-- The trigger snapdex_body never fires. Its argument identifies the last body that the table was given, and
-- its comment has that body. Neither has a time or an id of the request, since applications check their schemas in.

CREATE OR REPLACE FUNCTION snapdex.body_digest(body text) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT encode(sha256(convert_to(body, 'UTF8')), 'hex')
$$;

-- The table's last body, with the columns that it could mean.
CREATE OR REPLACE FUNCTION snapdex.described_body(root regclass) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT (jsonb_build_object('table', snapdex.schema_and_table(root), 'body', body, 'name', name, 'columns',
        ARRAY(SELECT it FROM unnest(columns) it WHERE NOT starts_with(it, '........pg.dropped.')),
        'marks', jsonb_path_query_array(asked, '$.marks[*] ? (!(@ starts with "........pg.dropped.") && @ != null)'))
        || CASE WHEN asked ? 'is_partial' THEN jsonb_build_object('is_partial', true, 'aliases', aliases) ELSE '{}' END)::text
    FROM snapdex.indexes LEFT JOIN snapdex.request_details USING (request) WHERE relation = root
$$;

CREATE OR REPLACE FUNCTION snapdex.record_body(root regclass) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    described text := snapdex.described_body(root);
    argument text;
BEGIN
    INSERT INTO snapdex.given_bodies AS given VALUES (snapdex.body_digest(described), 1)
    ON CONFLICT (digest) DO UPDATE SET times = given.times + 1 RETURNING digest || ' ' || times INTO argument;
    EXECUTE format(
        'CREATE OR REPLACE TRIGGER snapdex_body BEFORE TRUNCATE ON %1$s WHEN (false) EXECUTE FUNCTION snapdex.never_called(%2$L);
         COMMENT ON TRIGGER snapdex_body ON %1$s IS %3$L', snapdex.held_name(root, 'SHARE ROW EXCLUSIVE'), argument, described);
END $$;

CREATE OR REPLACE FUNCTION snapdex.recorded_bodies() RETURNS TABLE (root oid, digest text, times integer, described text)
LANGUAGE sql STABLE AS $$
    SELECT tgrelid, parts[1], parts[2]::integer, obj_description(oid, 'pg_trigger')
    FROM pg_trigger, regexp_match(encode(tgargs, 'escape'), '^([0-9a-f]{64}) ([0-9]{1,9})') parts
    WHERE tgname = 'snapdex_body' AND parts IS NOT NULL
$$;

-- Asks again for each body that is newer than the definitions which a new installation has been given.
CREATE OR REPLACE FUNCTION snapdex.recover_bodies() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    newer record;
    it jsonb;
BEGIN
    FOR newer IN
        SELECT id, name, aliases, digest, described FROM snapdex.recorded_bodies() r JOIN snapdex.current_indexes() ON relation = root
        WHERE NOT EXISTS (SELECT FROM snapdex.given_bodies given WHERE given.digest = r.digest AND given.times >= r.times)
            AND root NOT IN (SELECT relation FROM snapdex.indexes)
    LOOP
        BEGIN
            IF snapdex.body_digest(newer.described) IS DISTINCT FROM newer.digest THEN
                RAISE data_exception;
            END IF;
            it := newer.described;
            UPDATE snapdex.request_details
            SET request = gen_random_uuid(), has_new_body = true, former_name = newer.name, former_aliases = newer.aliases,
                asked = jsonb_build_object('body', concat(it ->> 'body'), 'name', it ->> 'name', 'origin', '', 'marks', it -> 'marks',
                    'aliases', CASE WHEN it ? 'is_partial'
                        THEN array_remove(ARRAY(SELECT jsonb_array_elements_text(it -> 'aliases')), NULL)
                        ELSE ARRAY(SELECT json_object_keys((it ->> 'body')::json -> 'aliases')) END,
                    'columns', array_remove(ARRAY(SELECT jsonb_array_elements_text(it -> 'columns')), NULL))
                    || CASE WHEN it ? 'is_partial' THEN jsonb_build_object('is_partial', true) ELSE '{}' END
            WHERE id = newer.id;
            -- An earlier body, which the dump lacks, may have taken fields out. So only the settings can be kept.
            UPDATE snapdex.definitions SET columns = '{}'
            WHERE id = newer.id AND it ? 'is_partial' AND (it ->> 'body')::json #>> '{mappings,properties}' IS NULL;
            -- It may share an alias with any of the others, and must not displace them.
            UPDATE snapdex.definitions SET namesakes = CASE id
                WHEN newer.id THEN ARRAY(SELECT id FROM snapdex.definitions) ELSE namesakes || newer.id END;
        -- The dump has no comments, or the table's owner has changed this one. The index keeps only its names.
        EXCEPTION WHEN data_exception OR program_limit_exceeded THEN
            UPDATE snapdex.definitions SET body = '' WHERE id = newer.id;
            UPDATE snapdex.request_details SET has_new_body = false WHERE id = newer.id;
        END;
    END LOOP;
    INSERT INTO snapdex.given_bodies AS given SELECT digest, max(times) FROM snapdex.recorded_bodies() GROUP BY 1
    ON CONFLICT (digest) DO UPDATE SET times = greatest(given.times, excluded.times);
END $$;
