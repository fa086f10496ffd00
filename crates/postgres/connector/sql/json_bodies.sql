-- A body may be json or jsonb too. One that has no type is still taken as text, which is a preferred type.
--
-- A search's jsonb is marked, as `sql_bodies.rs` describes. What is no object stays none, and is refused.

DO $$
DECLARE
    body_type text;
BEGIN
    FOREACH body_type IN ARRAY ARRAY['json', 'jsonb'] LOOP
        EXECUTE format($functions$
            CREATE OR REPLACE FUNCTION snapdex.create_index("table" text, body %1$s) RETURNS void
            LANGUAGE sql AS 'SELECT snapdex.create_index("table", body::pg_catalog.text)';

            CREATE OR REPLACE FUNCTION snapdex.rebuild_index("table" text, body %1$s) RETURNS void
            LANGUAGE sql AS 'SELECT snapdex.rebuild_index("table", body::pg_catalog.text)';

            CREATE OR REPLACE FUNCTION snapdex.alter_index("table" text, body %1$s) RETURNS void
            LANGUAGE sql AS 'SELECT snapdex.alter_index("table", body::pg_catalog.text)';

            CREATE OR REPLACE FUNCTION snapdex.search("table" text, body %1$s) RETURNS json
            LANGUAGE sql STABLE AS $sql$ SELECT snapdex.search("table", (body %2$s)::pg_catalog.text) $sql$;

            CREATE OR REPLACE FUNCTION snapdex.hits("table" text, body %1$s) RETURNS TABLE (key text, score double precision)
            LANGUAGE sql STABLE AS $sql$ SELECT * FROM snapdex.hits("table", (body %2$s)::pg_catalog.text) $sql$;
        $functions$, body_type, CASE body_type WHEN 'jsonb' THEN $mark$OPERATOR(pg_catalog.||) '{"from_jsonb": true}'$mark$ END);
    END LOOP;
END $$;
