-- The cluster's scoped keys, sealed with its secret. A restore may add a second row for one.
CREATE TABLE IF NOT EXISTS snapdex.keys (hash bytea NOT NULL, sealed bytea NOT NULL)
    WITH (vacuum_truncate = off);
-- Otherwise a publication of all tables would forbid deleting a row.
ALTER TABLE snapdex.keys REPLICA IDENTITY FULL;
