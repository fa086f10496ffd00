-- The connector's tables. A column that some released schema lacks is added by ALTER TABLE.

-- One row. `secret` marks the messages that only the connector's own functions can have written.
-- `standbys` counts those that could be promoted, and `standby_names` says which they are.
-- The last two columns tell the primary that they follow from a successor.
CREATE TABLE IF NOT EXISTS snapdex.installation (
    cluster text PRIMARY KEY,
    id bigint NOT NULL DEFAULT hashtextextended(gen_random_uuid()::text, 0),
    secret text NOT NULL DEFAULT 'snapdex ' || gen_random_uuid(),
    search_address text,
    standbys integer NOT NULL DEFAULT 0
);
ALTER TABLE snapdex.installation
    ADD IF NOT EXISTS standby_names text[] NOT NULL DEFAULT '{}',
    ADD IF NOT EXISTS primary_address text,
    ADD IF NOT EXISTS primary_timeline bigint;

-- The feed and the connector's state. `head` is the feed's position after the entry.
CREATE TABLE IF NOT EXISTS snapdex.log (
    sequence bigint PRIMARY KEY,
    head bigint NOT NULL,
    entry bytea NOT NULL,
    checkpoint bytea
) WITH (vacuum_truncate = off);

-- The indexes that have been asked for. `columns` has the table's column names, by their numbers,
-- as they were when the body was given. `origin` shows whether those numbers still hold.
CREATE TABLE IF NOT EXISTS snapdex.indexes (
    relation regclass PRIMARY KEY,
    body text NOT NULL,
    name text,
    aliases text[] NOT NULL,
    columns text[] NOT NULL,
    origin text NOT NULL,
    request uuid NOT NULL DEFAULT gen_random_uuid(),
    prepared text
);
-- No open transaction has written to the table with other labels in its enums than these.
ALTER TABLE snapdex.indexes ADD IF NOT EXISTS labels text;

-- How each table's last build ended, and the columns that its index has read since.
CREATE TABLE IF NOT EXISTS snapdex.builds (relation oid PRIMARY KEY, request text NOT NULL, error text, columns text[]);
