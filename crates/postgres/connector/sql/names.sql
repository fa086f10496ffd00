-- An index's name over HTTP, if it has that from its table.
--
-- A name hides an alias that is given later. But a table can also be renamed to an alias, which we cannot refuse.
-- That alias keeps its meaning, and the index is called SCHEMA.TABLE. So each request records, in the `hidden_aliases`
-- of its `asked`, which index had each of its aliases as a name then.

CREATE OR REPLACE FUNCTION snapdex.default_name(root oid) RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE
    place text[] := snapdex.schema_and_table(root);
    own text := (SELECT min(id::text) FROM snapdex.current_indexes() WHERE relation = root);
BEGIN
    RETURN CASE WHEN EXISTS (
        SELECT FROM snapdex.current_indexes() other WHERE relation <> root AND place[2] = ANY (aliases) AND NOT EXISTS (
            SELECT FROM snapdex.request_details WHERE id = other.id AND asked -> 'hidden_aliases' ->> place[2] = own)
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

-- Under earlier releases, every name hid an alias.
UPDATE snapdex.request_details r SET asked = asked || snapdex.hidden_aliases(i.aliases || r.former_aliases, (
    SELECT jsonb_object_agg(relname, id) FROM snapdex.requests() JOIN pg_class c ON c.oid = relation))
FROM snapdex.indexes i WHERE i.request = r.request AND r.request IN (
    SELECT request FROM snapdex.request_details WHERE NOT asked ? 'hidden_aliases' FOR UPDATE SKIP LOCKED);
