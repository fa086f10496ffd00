\echo Use "ALTER EXTENSION snapdex UPDATE" to load this file. \quit

SET LOCAL search_path = pg_catalog, pg_temp;

-- Each of these checks the right to call the form for text, so default privileges must not withhold them.
GRANT EXECUTE ON FUNCTION
    snapdex.create_index(text, json), snapdex.create_index(text, jsonb),
    snapdex.rebuild_index(text, json), snapdex.rebuild_index(text, jsonb),
    snapdex.alter_index(text, json), snapdex.alter_index(text, jsonb),
    snapdex.search(text, json), snapdex.search(text, jsonb),
    snapdex.hits(text, json), snapdex.hits(text, jsonb)
TO PUBLIC;
