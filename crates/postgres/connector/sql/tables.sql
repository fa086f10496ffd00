-- The connector's tables. A released one is never altered, which would wait for every open transaction that has searched.

-- One row. `secret` marks the messages that only the connector's own functions can have written.
-- `standbys` is unused, and is there for earlier releases' dumps.
CREATE TABLE IF NOT EXISTS snapdex.installation (
    cluster text PRIMARY KEY,
    id bigint NOT NULL DEFAULT hashtextextended(gen_random_uuid()::text, 0),
    secret text NOT NULL DEFAULT 'snapdex ' || gen_random_uuid(),
    search_address text,
    standbys integer NOT NULL DEFAULT 0
);

-- Earlier releases kept a roster of standbys.
DROP FUNCTION IF EXISTS snapdex.standbys, snapdex.forget_standbys;
DROP TABLE IF EXISTS snapdex.roster;

-- The key of the tokens' messages. No publication can have a materialized view, and a refresh is not decoded.
CREATE MATERIALIZED VIEW IF NOT EXISTS snapdex.token_key AS
    SELECT uuid_send(gen_random_uuid()) || uuid_send(gen_random_uuid()) AS key;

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

-- The rest of each of those requests. One that the first release took has no row at first.
-- `id` lasts from create_index to drop_index.
-- `has_new_body` is false if the request is for the definition that has been accepted.
-- Until the request's build succeeds, the index keeps the former name and aliases, unless those aliases are NULL.
-- No open transaction has written to the table with other labels in its enums than `labels`.
-- Only `earlier_writers` can have written to it before it was published, and only to its snapdex.new_leaves.
-- `asked` is a copy of the row of snapdex.indexes, which goes with its table, and which a restore may fail to load.
-- For a body of rebuild_index it also has `is_partial`, and in `unbuilt` the `asked` of each earlier request that had yet to be built.
-- `names.sql` describes its `hidden_aliases`.
-- Its `marks` are those of that row's columns. With `is_alteration`, the generation that serves may go on doing so.
CREATE TABLE IF NOT EXISTS snapdex.request_details (
    request uuid PRIMARY KEY,
    id uuid NOT NULL,
    has_new_body boolean NOT NULL DEFAULT true,
    former_name text,
    former_aliases text[],
    labels text,
    earlier_writers xid[],
    asked jsonb
);

-- The leaves that were published while these transactions were writing.
CREATE TABLE IF NOT EXISTS snapdex.new_leaves (
    id uuid PRIMARY KEY DEFAULT gen_random_uuid(),
    leaves oid[] NOT NULL,
    earlier_writers xid[] NOT NULL
);

-- The labels that each table's index reads, its partitions, whose `label` is 0, and its name, whose `label` is 1. See `cached.sql`.
-- `earlier_writers` were open when `version` was first seen, and `changed_before` is that time if it replaced another.
-- No clock is compared with it, since a clock can be set.
CREATE TABLE IF NOT EXISTS snapdex.cached (
    relation oid,
    label oid,
    version text NOT NULL,
    earlier_writers bigint[] NOT NULL,
    changed_before timestamptz,
    PRIMARY KEY (relation, label)
);

-- The transactions that were open when a row of snapdex.cached was seen to have changed, until they end.
-- None of them outlasts the server, so this is unlogged, and no publication has it.
CREATE UNLOGGED TABLE IF NOT EXISTS snapdex.earlier_transactions (
    relation oid NOT NULL,
    label oid NOT NULL,
    pid integer NOT NULL,
    virtual_id text NOT NULL
);

-- What each index was last built from. It is written with the log, which must never wait for the
-- application, so only the connector's own sessions may write it.
--
-- Both arrays go by the columns' numbers at `origin`. `columns` has the names that the body uses, and NULL
-- for those that the index does not read. `present_columns` has the table's snapdex.column_marks, for the sake
-- of dumps. Earlier releases kept the columns' names there.
-- `columns` is empty if the definition is from the connector's folder, and its fields may not be built.
-- `mapping` is a digest of the mapping. `refused` is a later request that failed, and `refusal` says why, until
-- a build begins that is no outcome of that request.
-- `missing_since` is when the definition was found to lack its table, which a restore may bring back.
-- `namesakes` are the other indexes with which it last shared an alias.
CREATE TABLE IF NOT EXISTS snapdex.definitions (
    id uuid PRIMARY KEY,
    request uuid NOT NULL,
    body text NOT NULL,
    origin text NOT NULL,
    columns text[] NOT NULL,
    present_columns text[] NOT NULL,
    schema_and_table name[],
    mapping bigint NOT NULL,
    refused uuid,
    refusal text,
    missing_since timestamptz,
    namesakes uuid[]
);
-- `renames` is unused, and is there for earlier releases' dumps.
DO $$ BEGIN
    IF NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = 'snapdex.definitions'::regclass AND attname = 'renames') THEN
        ALTER TABLE snapdex.definitions ADD renames text[];
    END IF;
END $$;

-- Marking a column gives its row of pg_attribute a new `version`, which must not make an index stale. These are
-- the `xmin`s that the table's columns had until then, by their numbers.
CREATE TABLE IF NOT EXISTS snapdex.markings (
    relation oid,
    version text,
    former_versions text[] NOT NULL,
    PRIMARY KEY (relation, version)
);

-- The marks that each table's columns were first given, or were first seen with, by their numbers. Only whoever has
-- locked the table writes its row, which outlives the index.
CREATE TABLE IF NOT EXISTS snapdex.table_marks (origin text PRIMARY KEY, relation oid NOT NULL, marks text[] NOT NULL);

-- The snapdex.column_marks that a restored table had when it took an index over, until that has been built.
CREATE TABLE IF NOT EXISTS snapdex.takeovers (id uuid PRIMARY KEY, origin text NOT NULL, columns text[] NOT NULL);

-- Earlier releases looked for a restored table under other names too, and for its last body in its dump.
DROP FUNCTION IF EXISTS snapdex.restored_table, snapdex.follow_body_triggers, snapdex.body_triggers,
    snapdex.recover_bodies, snapdex.recorded_bodies, snapdex.record_body, snapdex.described_body, snapdex.body_digest;
DROP TABLE IF EXISTS snapdex.body_owners, snapdex.copies, snapdex.given_bodies;

-- How each table's last build ended. Only the first release's dumps fill `columns`.
CREATE TABLE IF NOT EXISTS snapdex.builds (relation oid PRIMARY KEY, request text NOT NULL, error text, columns text[]);
