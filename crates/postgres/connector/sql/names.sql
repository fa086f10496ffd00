-- An index's name over HTTP, if it has that from its table.
--
-- A name hides an alias that is given later. But a table can also be renamed to an alias, which we cannot refuse.
-- That alias keeps its meaning, and the index is called SCHEMA.TABLE. So each request records, in the `hidden_aliases`
-- of its `asked`, which index had each of its aliases as a name then. Those stay hidden, even by that table's
-- successor, until they have been seen to come to light.

CREATE OR REPLACE FUNCTION snapdex.default_name(root oid) RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE
    place text[] := snapdex.schema_and_table(root);
BEGIN
    RETURN CASE WHEN EXISTS (
        SELECT FROM snapdex.current_indexes() other WHERE relation <> root AND place[2] = ANY (aliases) AND NOT EXISTS (
            SELECT FROM snapdex.request_details WHERE id = other.id AND asked -> 'hidden_aliases' ? place[2])
    ) THEN array_to_string(place, '.') ELSE place[2] END;
END $$;

-- Every index's id, by its present name.
CREATE OR REPLACE FUNCTION snapdex.ids_by_name() RETURNS jsonb LANGUAGE sql STABLE AS $$
    SELECT jsonb_object_agg(CASE WHEN relname::text IN (SELECT unnest(aliases) FROM snapdex.current_indexes())
        THEN coalesce(name, snapdex.default_name(relation)) ELSE coalesce(name, relname::text COLLATE "default") END, id)
    FROM snapdex.current_indexes() JOIN pg_class c ON c.oid = relation
$$;

CREATE OR REPLACE FUNCTION snapdex.hidden_aliases(aliases text[], ids_by_name jsonb) RETURNS jsonb LANGUAGE sql STABLE AS $$
    SELECT jsonb_build_object('hidden_aliases', jsonb_object_agg(key, value)) FROM jsonb_each(ids_by_name) WHERE key = ANY (aliases)
$$;

-- Forgets that an alias was hidden once no index has that name, unless the one that had it is being restored.
CREATE OR REPLACE FUNCTION snapdex.follow_hidden_aliases() RETURNS void LANGUAGE sql AS $$
    UPDATE snapdex.request_details r SET asked = asked #- ARRAY['hidden_aliases', alias]
    FROM (
        SELECT request, alias FROM snapdex.request_details,
            jsonb_each_text(nullif(asked -> 'hidden_aliases', 'null')) it (alias, hider)
        WHERE CASE WHEN snapdex.ids_by_name() ? alias THEN false
            ELSE hider NOT IN (SELECT id::text FROM snapdex.request_details EXCEPT SELECT id::text FROM snapdex.current_indexes()) END
        FOR UPDATE OF request_details SKIP LOCKED
    ) seen WHERE seen.request = r.request
$$;

-- Under earlier releases, every name hid an alias.
UPDATE snapdex.request_details r SET asked = asked || snapdex.hidden_aliases(i.aliases || r.former_aliases, (
    SELECT jsonb_object_agg(relname, id) FROM snapdex.requests() JOIN pg_class c ON c.oid = relation))
FROM snapdex.indexes i WHERE i.request = r.request AND r.request IN (
    SELECT request FROM snapdex.request_details WHERE NOT asked ? 'hidden_aliases' FOR UPDATE SKIP LOCKED);
