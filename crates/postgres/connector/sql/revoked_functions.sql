-- Notes which of the users' functions an operator has revoked from PUBLIC, so that `privileges.sql` leaves them so.
-- A schema that was restored without its privileges has no such choice in it.
SELECT set_config('snapdex_edits.revoked', ARRAY(
    SELECT oid FROM pg_proc
    WHERE pronamespace = 'snapdex'::regnamespace AND NOT has_function_privilege('public', oid, 'EXECUTE')
        AND has_table_privilege('public', to_regclass('snapdex.indexes'), 'SELECT') AND proname = ANY ('{
            create_index, rebuild_index, alter_index, drop_index, request_build, request_alteration, request_drop,
            search, hits, search_table, snapshot, token_for_http}')
)::text, true);
