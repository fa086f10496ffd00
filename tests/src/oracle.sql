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
        'key', (SELECT json_agg(attname ORDER BY place)
                FROM pg_index, unnest(indkey) WITH ORDINALITY k (number, place), pg_attribute
                WHERE indrelid = relation AND indisprimary AND place <= indnkeyatts
                    AND attrelid = relation AND attnum = number),
        -- Each step goes from a domain to its base type, or from an array to its elements.
        'columns', (WITH RECURSIVE steps (attname, id, modifier, brackets) AS (
                        SELECT attname, atttypid, atttypmod, '' FROM pg_attribute
                        WHERE attrelid = relation AND attnum > 0 AND NOT attisdropped
                        UNION ALL
                        SELECT attname, greatest(typbasetype, CASE typtype WHEN 'b' THEN typelem END),
                            greatest(modifier, typtypmod), CASE typtype WHEN 'b' THEN '[]' ELSE brackets END
                        FROM steps JOIN pg_type ON oid = id WHERE typtype = 'd' OR typcategory = 'A')
                    SELECT json_object_agg(attname,
                        CASE typtype WHEN 'e' THEN 'enum' ELSE format_type(id, modifier) END || brackets)
                    FROM steps JOIN pg_type ON oid = id WHERE typtype <> 'd' AND typcategory <> 'A'),
        'rows', rows);
END $$;
