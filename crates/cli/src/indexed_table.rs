//! Finds the table that an index is of, and connects to its database. On the stand-in it has the index's
//! name. PostgreSQL's may be in any database and schema, and have any name.

use anyhow::{Context, Result, ensure};
use snapdex_protocol::status::{ClusterStatus, IndexedTable};
use snapdex_query::index_name_setting;
use tokio_postgres::Client;
use tokio_postgres::types::Type;

use crate::cluster_http_client::ClusterHttpClient;
use crate::sql_session::SqlSession;

/// A server that does not load the extension may have its settings all the same, but does not list them.
const SETTING: &str = "SELECT setting FROM pg_settings WHERE name = $1";

pub struct TableFinder<'a> {
    client: &'a ClusterHttpClient,
    /// The nodes know these only while a database holds the epoch.
    tables: Vec<IndexedTable>,
    /// The addresses of the server that holds it, if that is serving.
    holder: Vec<String>,
}

/// A session in a table's database.
pub struct FoundTable {
    pub session: SqlSession,
    /// The name by which that session knows the table.
    pub relation: String,
}

impl<'a> TableFinder<'a> {
    pub async fn new(client: &'a ClusterHttpClient) -> Result<Self> {
        let mut finder = TableFinder { client, tables: Vec::new(), holder: Vec::new() };
        if let Ok(status) = client.get("/_status").await {
            let status: ClusterStatus = serde_json::from_value(status)?;
            finder.tables = status.tables;
            if status.position.is_some() {
                finder.holder = status.database.holder;
            }
        }
        Ok(finder)
    }

    /// Finds an index by its name over HTTP. If the nodes cannot say, the name is taken for a table's.
    pub async fn by_index_name(&self, index: &str) -> Result<FoundTable> {
        match self.listed(index) {
            Some(table) => self.open_listed(table).await,
            None => self.by_any_name(index).await,
        }
    }

    /// Finds an index by its table's name, or else by its own. That table may be in the database that
    /// we log in to, or in `snapdex.database`.
    pub async fn by_any_name(&self, name: &str) -> Result<FoundTable> {
        let first = self.any_session(name).await?;
        if !first.is_postgres() {
            return Ok(FoundTable { session: first, relation: name.into() });
        }
        let default = first.text(SETTING, &["snapdex.database"]).await?;
        // A connector has no such setting, and only one database.
        let default = default.or(self.tables.first().map(|it| it.database.clone()));
        let homes = [self.client.chosen_database(), default.as_deref(), Some("postgres")];
        let mut home = None;
        for database in homes.into_iter().flatten().take(2) {
            let Some(session) = self.session_with_catalogue(database).await? else { continue };
            if let Some(relation) = table_named(&session, name).await? {
                let found = FoundTable { session, relation };
                return self.resolve_prefix(name, found).await;
            }
            home.get_or_insert(session);
        }
        if let Some(table) = self.listed(name) {
            return self.open_listed(table).await;
        }
        if self.tables.is_empty()
            && let Some(found) = self.search_catalogues(&first, default.as_deref(), name).await?
        {
            return Ok(found);
        }
        Ok(FoundTable { session: home.context("there is no such index")?, relation: name.into() })
    }

    /// The name over HTTP of the index that has this name, or else whose table has.
    pub async fn index_name(&self, name: &str) -> Result<String> {
        if self.tables.is_empty() || self.listed(name).is_some() {
            return Ok(name.into());
        }
        let listed = self.listing_of(&self.by_any_name(name).await?).await?;
        Ok(listed.context("there is no such index")?.index.clone())
    }

    async fn listing_of(&self, table: &FoundTable) -> Result<Option<&IndexedTable>> {
        let query = "SELECT current_database()::text, coalesce(to_regclass($1)::oid, 0)";
        let row = table.session.run(query, &[&table.relation]).await?.remove(0);
        let found: (&str, u32) = (row.try_get(0)?, row.try_get(1)?);
        Ok(self.tables.iter().find(|it| (it.database.as_str(), it.oid) == found))
    }

    /// The first part of a name may be both a schema's, in which it has been `found`, and a database's.
    async fn resolve_prefix(&self, name: &str, found: FoundTable) -> Result<FoundTable> {
        let has_prefix = |it: &&IndexedTable| name.starts_with(&format!("{}.", it.database));
        let Some(index) = self.listed(name).filter(has_prefix) else { return Ok(found) };
        let listed = self.open_listed(index).await?;
        if let Some(other) = self.listing_of(&found).await? {
            ensure!(
                other.index == name,
                "that is both an index's name and the table of the index {}; give that name for the second, \
                 or for the first set PGDATABASE={} and give its table's name with its schema",
                other.index,
                index.database
            );
        }
        Ok(listed)
    }

    /// Where the nodes say that an index's table is.
    pub fn listed(&self, index: &str) -> Option<&IndexedTable> {
        self.tables.iter().find(|it| it.index == index)
    }

    async fn open_listed(&self, table: &IndexedTable) -> Result<FoundTable> {
        let session = self.session_in(&table.database).await?;
        let oid = table.oid.to_string();
        let relation = session.text("SELECT $1::oid::regclass::text", &[&oid]).await?;
        Ok(FoundTable { session, relation: relation.context("its table has no name")? })
    }

    /// Looks for a name over HTTP in every database.
    async fn search_catalogues(
        &self,
        any: &SqlSession,
        default_database: Option<&str>,
        index: &str,
    ) -> Result<Option<FoundTable>> {
        let mut found = Vec::new();
        for row in any.run("SELECT datname::text FROM pg_database WHERE datallowconn", &[]).await? {
            let database: &str = row.try_get(0)?;
            let Some(session) = self.session_with_catalogue(database).await? else { continue };
            let is_default = Some(database) == default_database;
            let prefix = if is_default { String::new() } else { format!("{database}.") };
            let query = "SELECT relation::text, $2 || name = $1, body FROM snapdex.indexes
                         JOIN pg_class ON pg_class.oid = relation WHERE $1 IN (name, $2 || name)";
            for row in session.run(query, &[index, &prefix]).await? {
                if row.try_get(1)? || index_name_setting(row.try_get(2)?)?.is_some() {
                    found.push(FoundTable { session, relation: row.try_get(0)? });
                    break;
                }
            }
        }
        ensure!(
            found.len() <= 1,
            "several databases have such an index; set PGDATABASE, and give its table's name with \
             its schema"
        );
        Ok(found.pop())
    }

    /// A session in a database, unless that has no indexes' catalogue, or does not let us in.
    async fn session_with_catalogue(&self, database: &str) -> Result<Option<SqlSession>> {
        let Ok(session) = self.session_in(database).await else { return Ok(None) };
        let catalogue = session.text("SELECT to_regclass('snapdex.indexes')::text", &[]).await?;
        Ok(catalogue.map(|_| session))
    }

    /// The database `postgres` may be gone, or closed to our role.
    async fn any_session(&self, name: &str) -> Result<SqlSession> {
        if let Some(database) = self.client.chosen_database() {
            return self.connect(database).await;
        }
        let listed = self.listed(name).or(self.tables.first()).map(|it| it.database.as_str());
        let others = [listed, name.split_once('.').map(|it| it.0), Some("template1")];
        let mut session = self.connect("postgres").await;
        for database in others.into_iter().flatten() {
            if session.is_err() {
                session = self.connect(database).await.or(session);
            }
        }
        session
    }

    /// A pooler may know the database by another name, which is then in `PGDATABASE`.
    async fn session_in(&self, database: &str) -> Result<SqlSession> {
        if let Some(chosen) = self.client.chosen_database()
            && let Ok(session) = self.connect(chosen).await
            && session.text("SELECT current_database()::text", &[]).await?.as_deref()
                == Some(database)
        {
            return Ok(session);
        }
        self.connect(database).await
    }

    async fn connect(&self, database: &str) -> Result<SqlSession> {
        self.client.session_in(database, |client| self.expect_primary(client)).await
    }

    /// Refuses a standby, and a primary that another has replaced.
    async fn expect_primary(&self, client: Client) -> Result<SqlSession> {
        let session = SqlSession::new(client).await?;
        if session.is_postgres() {
            let query = format!("SELECT pg_is_in_recovery(), ({SETTING})");
            let server =
                session.client.query_typed_one(&query, &[(&"snapdex.store", Type::TEXT)]).await?;
            ensure!(!server.try_get::<_, bool>(0)?, "it is a standby; give the primary's address");
            let store = server.try_get::<_, Option<&str>>(1)?.filter(|it| !it.is_empty());
            if let Some((store, holder)) = store.zip(self.holder.first()) {
                ensure!(
                    store.split(['=', ',']).any(|part| part.trim() == holder),
                    "the cluster follows another server, whose snapdex.store is {holder}; give \
                     that one's address with --sql, or in the cluster's file"
                );
            }
        }
        Ok(session)
    }
}

/// The name by which the session knows a table, if its database can have an index of that.
async fn table_named(session: &SqlSession, name: &str) -> Result<Option<String>> {
    let query = match name.contains(['.', '"']) {
        // This is left to SQL, so that no table called `shop.items` can stand in for the one in `shop`.
        true => {
            r#"SELECT $1 FROM pg_namespace
               WHERE $1 LIKE '%"%' OR nspname = lower(split_part($1, '.', 1) COLLATE "C")"#
        }
        // A table that was renamed after a restore from a dump keeps its row under its former name.
        false => {
            "SELECT relation::text FROM snapdex.indexes JOIN pg_class ON pg_class.oid = relation
             WHERE name = $1 AND relname::text = name::text"
        }
    };
    session.text(query, &[name]).await
}
