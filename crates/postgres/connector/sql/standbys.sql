-- The standbys that could be promoted. `standbys.rs` says why they matter.

-- The server's physical standbys, connected or not, and how far each connected one has flushed the WAL.
-- One is known by its slot, or else by its application_name and address. Those that share a name are numbered,
-- the furthest first. Without a slot, both columns are NULL for a role that lacks pg_read_all_stats.
CREATE OR REPLACE FUNCTION snapdex.present_standbys() RETURNS TABLE (name text, flushed pg_lsn) LANGUAGE sql AS $$
    WITH senders AS (
        SELECT pid, r.application_name, r.state, flush_lsn,
            CASE WHEN r.state IS NOT NULL THEN concat(r.application_name, ' at ', host(r.client_addr)) END AS identity
        FROM pg_stat_replication r JOIN pg_stat_activity a USING (pid) WHERE a.datid IS NULL
    ), slots AS (
        SELECT slot_name, active_pid, restart_lsn FROM pg_replication_slots
        -- A slot has no status until it has been used.
        WHERE slot_type = 'physical' AND NOT temporary AND (active OR wal_status IS NOT NULL)
    ), standbys (name, flushed) AS (
        -- A slot that no sender serves may have been advanced by hand.
        SELECT coalesce('slot ' || slot_name, identity), CASE WHEN pid IS NOT NULL THEN coalesce(flush_lsn, restart_lsn) END
        FROM senders FULL JOIN slots ON active_pid = pid
        WHERE CASE
            WHEN pid IS NULL THEN slot_name NOT IN (SELECT unnest(archive_slots) FROM snapdex.installation)
            WHEN slot_name IS NOT NULL THEN application_name <> 'pg_receivewal'
            -- A sender that is starting has yet to take its slot.
            ELSE application_name NOT IN ('pg_basebackup', 'pg_receivewal') AND coalesce(state, '') NOT IN ('startup', 'backup')
        END
    )
    SELECT name || ' #' || row_number() OVER (PARTITION BY name ORDER BY flushed DESC NULLS LAST), flushed FROM standbys
$$;

CREATE OR REPLACE FUNCTION snapdex.standbys() RETURNS integer LANGUAGE sql AS $$
    SELECT count(*) FROM snapdex.present_standbys()
$$;

-- How far all of these standbys are known to have flushed the WAL.
CREATE OR REPLACE FUNCTION snapdex.flushed_by(names text[]) RETURNS pg_lsn LANGUAGE plpgsql AS $$
BEGIN
    RETURN (SELECT min(coalesce(flushed, '0/0')) FROM unnest(names) name LEFT JOIN snapdex.present_standbys() USING (name));
END $$;

CREATE OR REPLACE FUNCTION snapdex.record_standbys() RETURNS void LANGUAGE sql AS $$
    UPDATE snapdex.installation SET archive_slots = archive_slots || slot_name
    FROM pg_replication_slots JOIN pg_stat_replication ON pid = active_pid
    WHERE application_name = 'pg_receivewal' AND slot_name <> ALL (archive_slots);
    UPDATE snapdex.installation SET (standby_names, standbys) = (
        SELECT array_agg(DISTINCT name), greatest(count(DISTINCT name), standbys) FROM unnest(standby_names || present) name)
    FROM (SELECT array_agg(name) FROM snapdex.present_standbys() WHERE name IS NOT NULL) found (present)
    WHERE NOT present <@ standby_names;
    UPDATE snapdex.installation SET standbys = present FROM snapdex.standbys() present WHERE standbys < present
$$;

-- What its primary would call this server if it were a standby. Only a member of pg_read_all_settings
-- is shown primary_conninfo.
CREATE OR REPLACE FUNCTION snapdex.own_standby_name() RETURNS text LANGUAGE sql AS $$
    SELECT coalesce('slot ' || nullif(current_setting('primary_slot_name'), ''), (
        SELECT coalesce(btrim(substring(setting FROM 'application_name *= *(''[^'']*''|[^ &]+)'), ''''),
            nullif(current_setting('cluster_name'), ''), 'walreceiver') || ' at ' || host(inet_server_addr())
        FROM pg_settings WHERE name = 'primary_conninfo' AND setting <> ''))
$$;

-- Forgets the one standby that has become this primary. A new timeline alone does not show that one
-- has, since a primary may have restarted as a standby and been promoted again.
CREATE OR REPLACE FUNCTION snapdex.record_primary(timeline bigint) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    address text := inet_server_addr() || ' ' || inet_server_port();
    own text := snapdex.own_standby_name() || ' #';
    promoted text := (SELECT own || count(*) FROM snapdex.installation, unnest(standby_names) name WHERE name ^@ own);
BEGIN
    UPDATE snapdex.installation SET standby_names = array_remove(standby_names, promoted), standbys = standbys - 1
    WHERE promoted = ANY (standby_names) AND primary_timeline < timeline AND primary_address <> address;
    UPDATE snapdex.installation SET primary_timeline = timeline, primary_address = address;
    PERFORM snapdex.record_standbys();
END $$;

CREATE OR REPLACE FUNCTION snapdex.forget_standbys() RETURNS void
LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    UPDATE snapdex.installation SET standby_names = '{}', standbys = 0;
    SELECT snapdex.record_standbys()
$$;
