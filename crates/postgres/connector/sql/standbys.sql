-- The standbys that could be promoted. `standbys/mod.rs` says why they matter.

-- How many have been seen and not forgotten.
CREATE OR REPLACE FUNCTION snapdex.standbys() RETURNS integer LANGUAGE sql AS $$
    SELECT standbys FROM snapdex.installation
$$;

-- The operator's word that the standbys which are not here now will never be promoted.
CREATE OR REPLACE FUNCTION snapdex.forget_standbys() RETURNS void
LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    UPDATE snapdex.installation SET standbys = 0;
    DELETE FROM snapdex.roster WHERE kind IN ('standby', 'receiver') OR kind = 'primary' AND description <> ''
        OR kind = 'sender' AND split_part(name, ' ', 1) NOT IN (SELECT pid::text FROM pg_stat_replication);
    UPDATE snapdex.roster SET is_explained = kind <> 'sender'
$$;
