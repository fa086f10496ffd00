-- What other roles may do with the schema.

-- The functions that every role may call. Those that run with the connector's rights check the caller's.
CREATE OR REPLACE FUNCTION snapdex.public_functions() RETURNS regproc[] LANGUAGE sql STABLE AS $$
    SELECT array_agg(oid::regproc) FROM pg_proc
    WHERE pronamespace = 'snapdex'::regnamespace AND pg_has_role(proowner, 'USAGE') AND 'snapdex.' || proname = ANY ('{
        snapdex.create_index, snapdex.rebuild_index, snapdex.drop_index, snapdex.wait_for_index, snapdex.snapshot,
        snapdex.alter_index, snapdex.request_alteration,
        snapdex.search, snapdex.hits, snapdex.find, snapdex.request_build, snapdex.request_drop, snapdex.await_build,
        snapdex.search_table, snapdex.token_for_http, snapdex.note, snapdex.never_called, snapdex.own_edits,
        snapdex.is_timeline_accepted, snapdex.await_acceptance, snapdex.fence_truncate,
        snapdex.rows_with_keys, snapdex.may_read, snapdex.status_of, snapdex.has_committed, snapdex.members,
        snapdex.base_type, snapdex.is_security_restricted, snapdex.requests, snapdex.full_id, snapdex.find_searched,
        snapdex.lock_searched, snapdex.await_read_lock, snapdex.timeout_of,
        snapdex.expect_same_table, snapdex.cached_name, snapdex.note_migrations, snapdex.has_searching_cursor}')
$$;

-- Takes from other roles whatever goes beyond the grants below. Default privileges give them more
-- when the schema is installed, and again when a dump of it is restored.
CREATE OR REPLACE FUNCTION snapdex.revoke_excess() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    excess record;
BEGIN
    FOR excess IN
        WITH objects (object, columns, acl, allowed) AS (
            SELECT 'SCHEMA snapdex', '', nspacl, 'USAGE' FROM pg_namespace WHERE nspname = 'snapdex'
            UNION ALL
            SELECT 'TABLE ' || oid::regclass, columns, acl, CASE WHEN relname IN ('indexes', 'request_details') OR relname = 'definitions'
                AND columns IN ('(id)', '(origin)', '(columns)') THEN 'SELECT' END
            FROM pg_class c, LATERAL (
                SELECT '', relacl UNION ALL
                SELECT format('(%I)', attname), attacl FROM pg_attribute WHERE attrelid = c.oid AND NOT attisdropped
            ) parts (columns, acl)
            WHERE relnamespace = 'snapdex'::regnamespace
            UNION ALL
            SELECT 'ROUTINE ' || oid::regprocedure, '', coalesce(proacl, acldefault('f', proowner)), NULL FROM pg_proc
            WHERE pronamespace = 'snapdex'::regnamespace AND pg_has_role(proowner, 'USAGE')
                AND oid <> ALL (snapdex.public_functions())
        )
        SELECT object, columns, privilege_type, grantor::regrole,
            CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END AS grantee
        FROM objects, aclexplode(acl)
        WHERE grantee <> quote_ident(current_user)::regrole AND privilege_type IS DISTINCT FROM allowed
    LOOP
        EXECUTE format('REVOKE %s %s ON %s FROM %s CASCADE', excess.privilege_type, excess.columns, excess.object, excess.grantee);
        -- A column's privilege outlives the grant option on the table with which it was passed on.
        IF excess.grantor <> quote_ident(current_user)::regrole THEN
            EXECUTE format('GRANT %s %s ON %s TO %s WITH GRANT OPTION; REVOKE %1$s %s ON %s FROM %s CASCADE',
                excess.privilege_type, excess.columns, excess.object, excess.grantor);
        END IF;
        -- Another role may have read these.
        UPDATE snapdex.installation SET secret = DEFAULT WHERE excess.object = 'TABLE snapdex.installation';
        IF excess.object = 'TABLE snapdex.token_key' THEN
            REFRESH MATERIALIZED VIEW snapdex.token_key;
        END IF;
    END LOOP;
END $$;

SELECT snapdex.revoke_excess();
GRANT USAGE ON SCHEMA snapdex TO PUBLIC;
GRANT SELECT ON snapdex.indexes, snapdex.request_details TO PUBLIC;
GRANT SELECT (id, origin, columns) ON snapdex.definitions TO PUBLIC;
DO $$ BEGIN
    EXECUTE format('GRANT EXECUTE ON FUNCTION %s TO PUBLIC', (
        SELECT string_agg(it::regprocedure::text, ', ') FROM unnest(snapdex.public_functions()::oid[]) it
        WHERE it <> ALL (current_setting('snapdex_edits.revoked')::oid[])));
END $$;
