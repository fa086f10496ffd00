//! Creating the extension in a database whose new schemas are open to other roles.

use anyhow::Result;
use snapdex_tests::{Cluster, Sql};

use super::assert_fails;

#[test]
fn they_let_nobody_create_in_the_extensions_schema() -> Result<()> {
    let cluster = Cluster::options().nodes(1).postgres().start()?;
    cluster.sql()?.run("CREATE DATABASE shop TEMPLATE template0")?;
    let mut sql = Sql::connect(&format!("{} dbname=shop", cluster.connection_string()))?;
    sql.run(r#"CREATE ROLE "Migrator""#)?;
    sql.run(r#"ALTER DEFAULT PRIVILEGES GRANT ALL ON SCHEMAS TO "Migrator", PUBLIC"#)?;

    // Others may be using their rights to a schema that they can see.
    sql.run("CREATE SCHEMA snapdex")?;
    assert_fails(sql.run("CREATE EXTENSION snapdex"), "42501", "Drop or rename");
    sql.run("DROP SCHEMA snapdex")?;

    sql.run("BEGIN; SAVEPOINT migration; CREATE EXTENSION snapdex; COMMIT")?;
    assert_eq!(sql.value("SELECT has_schema_privilege('Migrator', 'snapdex', 'CREATE')")?, "f");
    Ok(())
}
