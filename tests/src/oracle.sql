-- PostgreSQL has no snapdex.scan, so the tests add this half of one. oracle.rs is the other half.
-- Being STABLE, it reads at the snapshot of the statement that calls it.
CREATE OR REPLACE FUNCTION snapdex.scan(name text, body text) RETURNS json
LANGUAGE plpgsql STABLE SECURITY DEFINER SET timezone = 'UTC' SET extra_float_digits = 1 AS $$
DECLARE
    relation regclass;
    definition text;
    rows json;
BEGIN
    SELECT i.relation, i.body INTO relation, definition
    FROM snapdex.indexes i WHERE i.name = scan.name;
    IF NOT FOUND THEN
        RAISE undefined_table USING MESSAGE = 'no index to scan for';
    END IF;
    EXECUTE format('SELECT coalesce(json_agg(t.*), ''[]'') FROM %s t', relation) INTO rows;
    RETURN json_build_object(
        'to_scan', name,
        'body', body,
        'definition', definition,
        'key', (SELECT attname FROM pg_index JOIN pg_attribute
                ON attrelid = indrelid AND attnum = indkey[0]
                WHERE indrelid = relation AND indisprimary),
        'columns', (SELECT json_object_agg(attname, CASE typtype
                        WHEN 'd' THEN format_type(typbasetype, typtypmod)
                        ELSE format_type(atttypid, atttypmod) END)
                    FROM pg_attribute JOIN pg_type ON pg_type.oid = atttypid
                    WHERE attrelid = relation AND attnum > 0 AND NOT attisdropped),
        'rows', rows);
END $$;
