//! Checks a server's settings and the role's privileges, and says what to change.

use anyhow::Result;

use crate::installation::SLOT_NAME;
use crate::login::{Login, Server, Session};
use crate::replication::Connection;

/// One thing that was checked.
pub struct Finding {
    /// What should hold.
    pub requirement: &'static str,
    /// What to change, unless it holds.
    pub remedy: Option<String>,
    /// Whether the connector refuses to run without it.
    pub is_essential: bool,
}

/// A requirement, its SQL condition, and the remedy.
type Check = (&'static str, &'static str, &'static str);

const ESSENTIAL: [Check; 10] = [
    (
        "PostgreSQL 15.6, 16.2 or later",
        "current_setting('server_version_num')::integer >= 150006
            AND current_setting('server_version_num')::integer NOT IN (160000, 160001)",
        "upgrade the server. Earlier releases decode NULL for a column that was added with a default",
    ),
    (
        "the database is in UTF-8",
        "current_setting('server_encoding') = 'UTF8'",
        "only a database in UTF-8 can be indexed",
    ),
    (
        "wal_level is logical",
        "current_setting('wal_level') = 'logical'",
        "set wal_level = logical, and restart the server. On RDS and Aurora that is \
         rds.logical_replication = 1, and on Cloud SQL cloudsql.logical_decoding = on",
    ),
    (
        "a connector that is down cannot fill the disk",
        "current_setting('max_slot_wal_keep_size') <> '-1'",
        "set max_slot_wal_keep_size to what the disk can spare, such as 20GB. A connector that falls \
         further behind rebuilds its indexes",
    ),
    (
        "no commit can wait for the connector",
        "current_setting('synchronous_standby_names') !~* '[*]|snapdex connector'",
        "name the standbys in synchronous_standby_names, where * would match the connector too",
    ),
    (
        "there is room for a replication slot",
        "(SELECT count(*) FROM pg_replication_slots WHERE slot_name <> $slot)
            < current_setting('max_replication_slots')::integer",
        "raise max_replication_slots, and restart the server",
    ),
    (
        "the role may create a schema and a publication",
        "has_database_privilege(current_database(), 'CREATE')",
        "GRANT CREATE ON DATABASE $database TO $role",
    ),
    (
        "the role may emit logical messages",
        "(SELECT bool_and(has_function_privilege(oid, 'EXECUTE')) FROM pg_proc
            WHERE proname = 'pg_logical_emit_message')",
        "grant $role EXECUTE on both functions called pg_logical_emit_message",
    ),
    (
        "the schema and the publication called snapdex are the role's own, if they exist",
        "NOT EXISTS (
            SELECT FROM pg_namespace WHERE nspname = 'snapdex' AND pg_get_userbyid(nspowner) <> current_user
            UNION ALL SELECT FROM pg_extension WHERE extname = 'snapdex'
            UNION ALL SELECT FROM pg_publication
                WHERE pubname = 'snapdex' AND (puballtables OR pg_get_userbyid(pubowner) <> current_user))",
        "log in as their owner, or drop them. A database with the extension needs no connector",
    ),
    (
        "no other role has put anything in the schema snapdex",
        "NOT EXISTS (SELECT FROM (
            SELECT pronamespace, proowner FROM pg_proc
            UNION ALL SELECT relnamespace, relowner FROM pg_class
            UNION ALL SELECT relnamespace, proowner
                FROM pg_trigger JOIN pg_class c ON c.oid = tgrelid JOIN pg_proc p ON p.oid = tgfoid
        ) objects (schema, owner)
        WHERE schema = to_regnamespace('snapdex') AND NOT pg_has_role(owner, current_user, 'MEMBER'))",
        "drop other roles' functions and tables from it, and their triggers from its tables, since \
         those could run with the rights of $role",
    ),
];

const OPTIONAL: [Check; 4] = [
    (
        "the connector adds no table that a subscriber would lack",
        "to_regclass('snapdex.definitions') IS NOT NULL OR NOT EXISTS (SELECT FROM pg_publication WHERE puballtables)",
        "a publication FOR ALL TABLES will include the connector's new tables. Once it has started, copy the \
         schema snapdex to each subscriber, which stops until then",
    ),
    (
        "dblink is installed",
        "EXISTS (SELECT FROM pg_extension WHERE extname = 'dblink')",
        "for snapdex.search and snapdex.hits, have an administrator run CREATE EXTENSION dblink",
    ),
    (
        "the connector would find a standby that is promoted",
        "(SELECT count(*) FROM pg_stat_replication JOIN pg_stat_activity USING (pid) WHERE datid IS NULL) < $hosts",
        "a promoted standby takes no write to an indexed table until the connector reaches it, so name \
         every server as a host in --database, unless one name follows the primary",
    ),
    (
        "the slot survives a failover",
        "NOT EXISTS (SELECT FROM pg_stat_replication JOIN pg_stat_activity USING (pid) WHERE datid IS NULL)
            OR concat(current_setting('synchronized_standby_slots', true)) <> ''",
        "a failover will rebuild every index, unless the server is 17 or later, names its standbys' \
         slots in synchronized_standby_slots, and they have sync_replication_slots = on",
    ),
];

/// Checks the database's primary, and changes nothing.
pub async fn check(login: &Login) -> Result<Vec<Finding>> {
    let (server, session) = login.find_primary().await?;
    findings(login, &server, &session).await
}

pub(crate) async fn findings(
    login: &Login,
    server: &Server,
    session: &Session,
) -> Result<Vec<Finding>> {
    let names = "SELECT quote_ident(current_user), quote_ident(current_database())";
    let names = session.query_one(names, &[]).await?;
    let role: &str = names.get(0);
    let refusal = Connection::open(server).await.err();
    let mut findings = vec![Finding {
        requirement: "the role may replicate",
        remedy: refusal.map(|error| {
            format!(
                "{error:#}. Run ALTER ROLE {role} REPLICATION, or on RDS and Aurora GRANT \
                 rds_replication TO {role}, and see that max_wal_senders has room"
            )
        }),
        is_essential: true,
    }];
    for (checks, is_essential) in [(&ESSENTIAL[..], true), (&OPTIONAL, false)] {
        for &(requirement, condition, remedy) in checks {
            let condition = condition.replace("$hosts", &login.servers().len().to_string());
            let query = format!("SELECT {}", condition.replace("$slot", SLOT_NAME));
            let holds: bool = session.query_one(&query, &[]).await?.try_get(0)?;
            let remedy = remedy.replace("$role", role).replace("$database", names.get(1));
            findings.push(Finding {
                requirement,
                remedy: (!holds).then_some(remedy),
                is_essential,
            });
        }
    }
    Ok(findings)
}
