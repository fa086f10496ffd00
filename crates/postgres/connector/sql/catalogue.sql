-- What the connector reads from PostgreSQL's catalogues.
--
-- A REPEATABLE READ transaction sees two versions of a row that it has changed after another did. So a search
-- cannot take a subquery by a key to give one row.

-- The 64-bit id of a recent transaction.
CREATE OR REPLACE FUNCTION snapdex.full_id(id xid) RETURNS bigint LANGUAGE sql STABLE AS $$
    SELECT recent + (id::text::bigint - recent)::bit(32)::integer
    FROM CAST(pg_snapshot_xmax(pg_current_snapshot())::text AS bigint) recent
$$;

-- Whether a recent transaction is 'in progress', 'committed' or 'aborted'.
CREATE OR REPLACE FUNCTION snapdex.status_of(id xid) RETURNS text LANGUAGE sql AS $$
    SELECT pg_xact_status(snapdex.full_id(id)::text::xid8)
$$;

-- Given the `xmax` of a row that the snapshot sees, whether another transaction has replaced it since.
CREATE OR REPLACE FUNCTION snapdex.has_committed(id xid) RETURNS boolean LANGUAGE sql AS $$
    SELECT CASE WHEN id = 0 THEN false ELSE snapdex.status_of(id) IS NOT DISTINCT FROM 'committed' END
$$;

-- A table and its partitions. `membership` differs after any change that could have kept some of
-- a member's rows out of the publication, even if that change has been undone. It also differs while a leaf
-- has another access method than heap, whose OID is 2.
CREATE OR REPLACE FUNCTION snapdex.members(root oid)
RETURNS TABLE (member oid, class_kind "char", replica_identity "char", row_security boolean, file oid, membership text)
LANGUAGE sql STABLE AS $$
    WITH RECURSIVE tree (member, link) AS (
        SELECT root, NULL::text
        UNION ALL
        SELECT i.inhrelid, i.xmin::text FROM tree JOIN pg_catalog.pg_inherits i ON i.inhparent = member
    )
    SELECT member, c.relkind, c.relreplident, c.relrowsecurity, c.relfilenode, concat_ws(' ', member, link,
        CASE c.relkind WHEN 'r' THEN nullif(c.relam, 2) END,
        (SELECT string_agg(r.oid || ' ' || p.xmin::text, ' ')
         FROM pg_catalog.pg_publication_rel r JOIN pg_catalog.pg_publication p ON p.oid = r.prpubid
         WHERE r.prrelid = member AND p.pubname = 'snapdex'),
        (SELECT string_agg(k.oid::text, ' ') FROM pg_catalog.pg_constraint k WHERE k.conrelid = member AND k.contype = 'p'))
    FROM tree, LATERAL (SELECT * FROM pg_catalog.pg_class WHERE oid = member OFFSET 0) c
$$;

-- The type under all domains and at most one array.
CREATE OR REPLACE FUNCTION snapdex.base_type(INOUT id oid, INOUT modifier integer, OUT is_array boolean)
LANGUAGE plpgsql STABLE AS $$
DECLARE
    it pg_catalog.pg_type;
BEGIN
    is_array := false;
    LOOP
        SELECT * INTO it FROM pg_catalog.pg_type WHERE oid = id;
        IF it.typtype = 'd' THEN
            id := it.typbasetype;
            modifier := it.typtypmod;
        ELSIF it.typelem <> 0 AND it.typlen = -1 AND it.typstorage <> 'p' AND NOT is_array THEN
            id := it.typelem;
            is_array := true;
        ELSE
            RETURN;
        END IF;
    END LOOP;
END $$;

-- A digest of the labels of a table's enums, which is NULL if it has none.
CREATE OR REPLACE FUNCTION snapdex.labels(root oid) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT md5(string_agg(e.oid || ' ' || e.xmin::text, ' ' ORDER BY e.oid))
    FROM pg_attribute, snapdex.base_type(atttypid, -1) b JOIN pg_enum e ON e.enumtypid = b.id
    WHERE attrelid = root AND atttypid >= 16384
$$;

-- A text for each constraint of a table's members on which the planner relies, whatever the snapshot. The primary key,
-- and the root's own NOT NULL, are in the fingerprint. A unique index keeps its text through REINDEX and CLUSTER.
CREATE OR REPLACE FUNCTION snapdex.trusted_constraints(root oid, members oid[]) RETURNS SETOF text LANGUAGE sql STABLE AS $$
    SELECT xmin::text FROM pg_constraint WHERE conrelid = ANY (members) AND contype = 'c' AND convalidated
    UNION
    SELECT md5(concat_ws(' ', keys, array_agg(DISTINCT indrelid)))
    FROM pg_index, regexp_replace(indexprs, ':location [-0-9]+', '', 'g') expressions,
        concat_ws(' ', indkey, indclass, indcollation, indnullsnotdistinct, expressions) keys
    WHERE indrelid = ANY (members) AND indisunique AND indisvalid AND indimmediate AND NOT indisprimary AND indpred IS NULL
    GROUP BY keys
    UNION
    SELECT 'not null ' || xmin::text FROM pg_attribute
    WHERE attrelid = ANY (array_remove(members, root)) AND attnum > 0 AND attnotnull
        AND attname NOT IN (SELECT attname FROM pg_attribute WHERE attrelid = root AND attnotnull)
$$;

-- A text that differs once one of these tables has passed through another access method, whose writes may not be
-- decoded. That gives it a new TOAST table, which VACUUM FULL and CLUSTER do not. Without one, only its file shows it.
CREATE OR REPLACE FUNCTION snapdex.rewrites(members oid[]) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT string_agg(coalesce(nullif(reltoastrelid, 0), relfilenode)::text, ',' ORDER BY oid) FROM pg_class WHERE oid = ANY (members)
$$;

-- Each indexed table as the caller's snapshot sees it, with a fingerprint of all that can change its
-- rows without a word from logical decoding. The connector compares only the columns that it maps.
CREATE OR REPLACE FUNCTION snapdex.catalogue() RETURNS json
LANGUAGE plpgsql STABLE SET jit = off SET enable_hashjoin = off SET enable_mergejoin = off AS $$
BEGIN
    RETURN (
        WITH indexes AS MATERIALIZED (SELECT * FROM snapdex.current_indexes())
        SELECT coalesce(json_agg(json_build_object(
            'table', c.oid::bigint,
            'name', coalesce(i.name,
                CASE WHEN c.relname::text IN (SELECT unnest(aliases) FROM indexes) THEN snapdex.default_name(c.oid) END,
                c.relname::text COLLATE "default"),
            'aliases', i.aliases,
            'request', i.request,
            'accepted_request', i.accepted_request,
            'accepted_mapping', i.accepted_mapping,
            'is_prepared', coalesce(m.membership = i.prepared AND m.has_old_rows, false),
            'structure', md5(concat_ws(' ', m.membership, i.prepared, m.has_old_rows, c.relrowsecurity, CASE
                WHEN EXISTS (SELECT FROM pg_am WHERE amtype = 't' AND amhandler <> 'pg_catalog.heap_tableam_handler'::regproc)
                THEN snapdex.rewrites(m.members) END)),
            'table_name', c.relname,
            'files', m.files,
            'checks', ARRAY(SELECT it FROM snapdex.trusted_constraints(c.oid, m.members) it ORDER BY 1),
            'unvalidated', ARRAY(
                SELECT oid::bigint FROM pg_constraint
                WHERE conrelid = ANY (m.members) AND contype = 'n' AND NOT convalidated ORDER BY 1),
            'default_collation', (
                SELECT json_build_array(datlocprovider, datcollate) FROM pg_database WHERE datname = current_database()),
            'declaring_columns', ARRAY(
                SELECT attname FROM pg_attribute
                WHERE attrelid = c.oid AND attnum > 0 AND attcollation NOT IN (0, 100) ORDER BY attnum),
            'columns', (
                SELECT json_agg(coalesce(markings -> a.xmin::text ->> (a.attnum - 1), a.xmin::text) || CASE WHEN a.atttypid < 16384 THEN '' ELSE (
                    SELECT coalesce(md5(string_agg(e.oid || ' ' || e.xmin::text, ' ' ORDER BY e.oid)), '')
                    FROM snapdex.base_type(a.atttypid, -1) b JOIN pg_enum e ON e.enumtypid = b.id
                ) END ORDER BY a.attnum)
                FROM pg_attribute a WHERE a.attrelid = c.oid AND a.attnum > 0
            )
        ) ORDER BY c.oid), '[]')
        FROM indexes i,
            LATERAL (SELECT * FROM pg_class WHERE oid = i.relation OFFSET 0) c,
            LATERAL (SELECT jsonb_object_agg(version, former_versions) AS markings FROM snapdex.markings k WHERE k.relation = c.oid) k,
            LATERAL (
                SELECT md5(string_agg(membership, ',' ORDER BY member)) AS membership,
                    bool_and(class_kind = 'p' OR replica_identity = 'f') AS has_old_rows,
                    md5(string_agg(file::text, ',' ORDER BY member)) AS files, array_agg(member) AS members
                FROM snapdex.members(c.oid)
            ) m
    );
END $$;

-- Why REPLICA IDENTITY FULL would make the application's own updates of a table fail, if it would.
-- It avoids pg_publication_tables, which would wait for a lock on any published table.
CREATE OR REPLACE FUNCTION snapdex.conflict_with_old_rows(member oid) RETURNS text LANGUAGE sql STABLE AS $$
    WITH lineage (id) AS (SELECT member UNION SELECT pg_partition_ancestors(member)::oid)
    SELECT CASE
        WHEN EXISTS (SELECT FROM pg_attribute WHERE attrelid = member AND attgenerated = 'v' AND NOT attisdropped)
            THEN 'has a virtual generated column, which rules out REPLICA IDENTITY FULL'
        WHEN EXISTS (
            SELECT FROM pg_publication_rel r JOIN pg_publication p ON p.oid = r.prpubid JOIN lineage ON id = r.prrelid
            WHERE (id = member OR pubviaroot) AND r.prattrs IS NOT NULL AND (pubupdate OR pubdelete) AND p.pubname <> 'snapdex'
        ) THEN 'is published with a column list, which rules out REPLICA IDENTITY FULL'
        WHEN EXISTS (SELECT FROM pg_attribute WHERE attrelid = member AND attgenerated = 's' AND NOT attisdropped) AND EXISTS (
            SELECT FROM pg_publication p, lineage JOIN pg_class t ON t.oid = id
            WHERE (pubupdate OR pubdelete) AND to_jsonb(p) ->> 'pubgencols' = 'n' AND pubname <> 'snapdex' AND (puballtables
                OR EXISTS (SELECT FROM pg_publication_rel WHERE prpubid = p.oid AND prrelid = id)
                OR EXISTS (SELECT FROM pg_publication_namespace WHERE pnpubid = p.oid AND pnnspid = t.relnamespace))
        ) THEN 'is published without its generated columns, which rules out REPLICA IDENTITY FULL; see publish_generated_columns'
    END
$$;

-- Why the connector cannot index a table, if so.
CREATE OR REPLACE FUNCTION snapdex.obstacle(root oid) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT format('%s %s', member::regclass, reason)
    FROM snapdex.members(root) JOIN pg_class c ON c.oid = member, LATERAL (SELECT CASE
        WHEN c.relkind IN ('v', 'm') THEN 'is a view, which only the extension can index'
        WHEN c.relkind NOT IN ('r', 'p') OR c.oid < 16384 OR c.relnamespace = 'snapdex'::regnamespace
            THEN 'is not an ordinary table'
        WHEN c.relpersistence <> 'p' THEN 'is unlogged or temporary'
        WHEN c.relkind = 'r' AND c.relam <> (SELECT oid FROM pg_am WHERE amname = 'heap')
            THEN 'has another access method than heap'
        WHEN member = root AND c.relrowsecurity THEN 'has row-level security, which only the extension obeys'
        WHEN member = root AND c.relispartition
            THEN 'is a partition, and only the whole partitioned table can have an index'
        WHEN NOT c.relispartition AND EXISTS (SELECT FROM pg_inherits WHERE inhrelid = member)
            THEN 'inherits from another table'
        WHEN EXISTS (SELECT FROM pg_inherits WHERE inhrelid = member AND inhdetachpending)
            THEN 'is being detached'
        WHEN NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = member AND contype = 'p' AND NOT condeferrable)
            THEN 'has no primary key that is not DEFERRABLE'
        WHEN snapdex.conflict_with_old_rows(member) IS NOT NULL THEN snapdex.conflict_with_old_rows(member)
        WHEN NOT pg_has_role(c.relowner, 'USAGE')
            THEN format('does not belong to the connector''s role; run GRANT %s TO %I', c.relowner::regrole, current_user)
    END) found (reason)
    WHERE reason IS NOT NULL LIMIT 1
$$;

-- A dump that is restored gives a table another origin, and may renumber its columns.
CREATE OR REPLACE FUNCTION snapdex.origin(root oid) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT system_identifier || ' ' || root FROM pg_control_system()
$$;
