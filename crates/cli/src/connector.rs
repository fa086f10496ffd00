//! `snapdex connector` and `snapdex check-database`, for a PostgreSQL that cannot load the extension.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, bail};
use clap::Args;
use snapdex_connector::{Config, Finding, Login};

use crate::connection_string::ConnectionString;
use crate::database_tls;
use crate::serve::{MemberArguments, parse_address, raise_open_file_limit};
use crate::terminal::say;
use crate::tls::Trust;

/// Follow a PostgreSQL that cannot load the extension, such as a managed one
///
/// It reads one replication slot, and installs only SQL, in two schemas of its own. To the nodes it is the
/// cluster's one store. A second connector for the same database stands by, and takes over when the
/// first dies. It may be killed at any moment. See docs/managed.md.
#[derive(Args)]
#[command(after_help = "Example:
  snapdex connector --name c --dir data/c --secret-file secret \\
      --cluster shop --nodes a=10.0.0.1:9400 --stores c=10.0.0.9:9650 \\
      --database 'host=db.example user=shop dbname=shop' --password-file password")]
#[command(mut_arg("open_on_loopback", |flag| flag.hide(true).exclusive(true)))]
pub struct ConnectorArguments {
    #[command(flatten)]
    database: DatabaseArguments,
    /// Serve snapdex.search and snapdex.hits here. The database must be able to reach this address
    // This gains searches in SQL, and so joins. It is off because it opens a port, at an address that only
    // the operator knows. Turn it on if the application searches in SQL. See journal/connector.md.
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    dblink: Option<String>,
    /// The address to bind for that, if it differs
    #[arg(long, value_name = "HOST:PORT", requires = "dblink")]
    dblink_listen: Option<String>,
    /// Trust that the service stops a primary before it promotes a standby, so that searches without a
    /// token need no word from the other hosts, and DDL needs no event trigger
    // This saves such a search a round trip to each host, and a wait for the prepared transactions while
    // one is silent. It is off because it would miss a new primary's DDL and COMMIT PREPARED if the old one lived
    // on. Turn it on if the service promises that, or if no standby is ever promoted. See
    // journal/connector-timeline-fence.md.
    #[arg(long)]
    old_primary_is_fenced: bool,
    #[command(flatten)]
    member: MemberArguments,
}

/// Check whether a PostgreSQL is ready for `snapdex connector`, and say what to change
///
/// It changes nothing. The exit code is 0 if a connector can run, and 1 if it cannot.
#[derive(Args)]
pub struct CheckArguments {
    #[command(flatten)]
    database: DatabaseArguments,
}

#[derive(Args)]
struct DatabaseArguments {
    /// A connection string or URL. Of several hosts, the primary is used
    #[arg(long, value_name = "CONNECTION", env = "SNAPDEX_DATABASE", hide_env_values = true)]
    database: String,
    /// A file with the role's password. It is read again for each connection
    #[arg(long, value_name = "PATH")]
    password_file: Option<PathBuf>,
    /// A PEM file with the authorities of the server's certificate [default: sslrootcert, or the system's]
    #[arg(long, value_name = "PATH")]
    database_ca: Option<PathBuf>,
}

impl DatabaseArguments {
    fn login(self) -> Result<Login> {
        let ConnectionString { for_driver, trust, accepts_any_name } =
            ConnectionString::parse(&self.database).context("cannot read the connection string")?;
        let trust = self.database_ca.map(Trust::File).or(trust);
        let is_tls_expected = trust.is_some();
        let tls = match trust {
            Some(Trust::File(path)) => database_tls::client_config(&path, accepts_any_name)?,
            // A public authority gives a certificate to anybody.
            _ if accepts_any_name => {
                bail!("sslmode=verify-ca needs the server's own authority in sslrootcert")
            }
            _ => Trust::System.client_config()?,
        };
        Login::new(&for_driver, self.password_file, tls, is_tls_expected)
    }
}

pub async fn run(arguments: ConnectorArguments) -> Result<()> {
    let ConnectorArguments { database, dblink, dblink_listen, old_primary_is_fenced, member } =
        arguments;
    let (cluster, dir, listen, certificate) = member.resolve_connector()?;
    raise_open_file_limit();
    let config = Config {
        cluster,
        dir,
        listen,
        certificate,
        login: database.login()?,
        dblink: dblink.map(|address| (address.clone(), dblink_listen.unwrap_or(address))),
        is_old_primary_fenced: old_primary_is_fenced,
    };
    snapdex_connector::run(config).await
}

pub async fn check(CheckArguments { database }: CheckArguments) -> Result<ExitCode> {
    let mut code = ExitCode::SUCCESS;
    for Finding { requirement, remedy, is_essential } in
        snapdex_connector::check(&database.login()?).await?
    {
        match remedy {
            None => say(format_args!("ok        {requirement}")),
            Some(remedy) if is_essential => {
                say(format_args!("REQUIRED  {requirement}: {remedy}"));
                code = ExitCode::FAILURE;
            }
            Some(remedy) => say(format_args!("optional  {requirement}: {remedy}")),
        }
    }
    Ok(code)
}
