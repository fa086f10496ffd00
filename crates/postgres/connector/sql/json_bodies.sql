-- A body may be json or jsonb too. One that has no type is still taken as text, which is a preferred type.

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
            LANGUAGE sql STABLE AS 'SELECT snapdex.search("table", body::pg_catalog.text)';

            CREATE OR REPLACE FUNCTION snapdex.hits("table" text, body %1$s) RETURNS TABLE (key text, score double precision)
            LANGUAGE sql STABLE AS 'SELECT * FROM snapdex.hits("table", body::pg_catalog.text)';
        $functions$, body_type);
    END LOOP;
END $$;
