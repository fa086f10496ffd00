//! Checks a server's settings and the role's privileges, and says what to change.

use std::time::Duration;

use anyhow::{Result, bail};

use crate::hosts::{Hosts, Sighting};
use crate::installation::SLOT_NAME;
use crate::login::{Login, Server, Session};
use crate::replication::Connection;

/// One thing that was checked.
pub struct Finding {
    /// What should hold.
    pub requirement: String,
    /// What to change, unless it holds.
    pub remedy: Option<String>,
    /// Whether the connector refuses to run without it.
    pub is_essential: bool,
}

/// How many standbys stream from the server.
pub(crate) const STANDBYS: &str = "(SELECT count(*) FROM pg_stat_replication JOIN pg_stat_activity USING (pid) WHERE datid IS NULL)";

/// A requirement, its SQL condition, and the remedy.
type Check = (&'static str, &'static str, &'static str);

/// These can differ between a primary and its standby.
const SERVER: [Check; 5] = [
    (
        "PostgreSQL 15.6, 16.2 or later",
        "current_setting('server_version_num')::integer >= 150006
            AND current_setting('server_version_num')::integer NOT IN (160000, 160001)",
        "upgrade the server. Earlier releases decode NULL for a column that was added with a default",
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
];

const DATABASE: [Check; 3] = [
    (
        "the database is in UTF-8",
        "current_setting('server_encoding') = 'UTF8'",
        "only a database in UTF-8 can be indexed",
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
];

/// Nothing in the schema may be used unless these hold.
const OWNERSHIP: [Check; 2] = [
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
        "$standbys < $hosts",
        "a promoted standby takes no write to an indexed table until the connector reaches it, so name \
         every server as a host in --database, unless one name follows the primary",
    ),
    (
        "the slot survives a failover",
        "$standbys = 0 OR concat(current_setting('synchronized_standby_slots', true)) <> ''",
        "a failover will rebuild every index, unless the server is 17 or later, names its standbys' \
         slots in synchronized_standby_slots, and they have sync_replication_slots = on",
    ),
];

/// Checks the database's primary and its other hosts, and changes nothing.
pub async fn check(login: &Login) -> Result<Vec<Finding>> {
    let hosts = Hosts::watch(login);
    hosts.first_attempts().await;
    let primary = hosts.primary(0, Duration::ZERO).await?;
    let session = primary.server.connect().await?;
    let mut findings = essential_findings(&primary.server, &session).await?;
    findings.extend(evaluate(&session, &OWNERSHIP, &[]).await?);
    let host_count = [("$hosts", login.servers().len().to_string())];
    let optional = evaluate(&session, &OPTIONAL, &host_count).await?;
    findings.extend(optional.into_iter().map(|it| Finding { is_essential: false, ..it }));

    for (server, sighting) in hosts.sightings() {
        match sighting {
            Sighting::Answered(identity, session) if !identity.is_primary() => {
                let mut own = vec![replication(server, &session).await?];
                own.extend(evaluate(&session, &SERVER, &[]).await?);
                findings.push(of_standby(server, own));
            }
            Sighting::Failed(error) => findings.push(Finding {
                requirement: format!("the host {} answers", server.address()),
                remedy: Some(format!(
                    "{error}. If it is promoted, it takes no write to an indexed table until the \
                     connector reaches it"
                )),
                is_essential: false,
            }),
            Sighting::Answered(..) | Sighting::FirstAttempt => {}
        }
    }
    Ok(findings)
}

/// Fails unless the connector may use the schema `snapdex`.
pub(crate) async fn expect_own_schema(session: &Session) -> Result<()> {
    expect(evaluate(session, &OWNERSHIP, &[]).await?)
}

/// Fails unless the server has all else that the connector requires.
pub(crate) async fn expect_searchable(server: &Server, session: &Session) -> Result<()> {
    expect(essential_findings(server, session).await?)
}

/// What is wrong with a standby's settings, if anything is.
pub(crate) async fn standby_fault(server: &Server, session: &Session) -> Result<Option<String>> {
    Ok(of_standby(server, evaluate(session, &SERVER, &[]).await?).remedy)
}

fn expect(findings: Vec<Finding>) -> Result<()> {
    for Finding { requirement, remedy, .. } in findings {
        if let Some(remedy) = remedy {
            bail!("the connector requires that {requirement}: {remedy}");
        }
    }
    Ok(())
}

/// Sums a standby's findings up. The connector can run without them.
fn of_standby(server: &Server, findings: Vec<Finding>) -> Finding {
    let address = server.address();
    let remedies = Vec::from_iter(findings.into_iter().filter_map(|it| it.remedy));
    Finding {
        requirement: format!("the standby {address} could be searched after a failover"),
        remedy: (!remedies.is_empty()).then(|| {
            format!(
                "searches would stop if {address} were promoted. There, {}",
                remedies.join(". Also ")
            )
        }),
        is_essential: false,
    }
}

async fn essential_findings(server: &Server, session: &Session) -> Result<Vec<Finding>> {
    let mut findings = vec![replication(server, session).await?];
    findings.extend(evaluate(session, &SERVER, &[]).await?);
    findings.extend(evaluate(session, &DATABASE, &[]).await?);
    Ok(findings)
}

async fn replication(server: &Server, session: &Session) -> Result<Finding> {
    let role: String = session.query_one("SELECT quote_ident(current_user)", &[]).await?.get(0);
    Ok(Finding {
        requirement: "the role may replicate".into(),
        remedy: Connection::open(server).await.err().map(|error| {
            format!(
                "{error:#}. Run ALTER ROLE {role} REPLICATION, or on RDS and Aurora GRANT \
                 rds_replication TO {role}, and see that max_wal_senders has room"
            )
        }),
        is_essential: true,
    })
}

/// Runs the checks in one statement, with these `variables` replaced. It takes all for essential.
async fn evaluate(
    session: &Session,
    checks: &[Check],
    variables: &[(&str, String)],
) -> Result<Vec<Finding>> {
    let conditions = Vec::from_iter(checks.iter().map(|&(_, condition, _)| condition)).join(", ");
    let query =
        format!("SELECT quote_ident(current_user), quote_ident(current_database()), {conditions}");
    let query = query.replace("$slot", SLOT_NAME).replace("$standbys", STANDBYS);
    let query = variables.iter().fold(query, |query, (name, value)| query.replace(name, value));
    let row = session.query_typed_one(&query, &[]).await?;
    let finding = |(at, &(requirement, _, remedy)): (usize, &Check)| {
        let holds: bool = row.try_get(2 + at)?;
        let remedy = remedy.replace("$role", row.get(0)).replace("$database", row.get(1));
        Ok(Finding {
            requirement: requirement.into(),
            remedy: (!holds).then_some(remedy),
            is_essential: true,
        })
    };
    checks.iter().enumerate().map(finding).collect()
}
