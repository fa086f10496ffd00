//! `dev --secure`, as `curl` and `psql` see it, and replacing its certificate and its secret.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::mpsc::{self, TryRecvError};

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use snapdex_protocol::{Credential, Secret, write_privately};
use snapdex_tests::{Cluster, Options, Sql, secret, sqlstate, wait_for};

use crate::command_line::{printed, try_everything};

/// A client of the table `notes`.
struct Client<'a> {
    cluster: &'a Cluster,
    authority: PathBuf,
    secret: Secret,
}

impl Client<'_> {
    fn of(cluster: &Cluster) -> Result<Client<'_>> {
        let manifest: Value =
            serde_json::from_slice(&fs::read(cluster.dir().join("cluster.json"))?)?;
        let authority = manifest["ca"].as_str().context("cluster.json has no ca")?.into();
        Ok(Client { cluster, authority, secret: secret().clone() })
    }

    fn count(&self, node: &str) -> Result<u64> {
        let mut curl = Command::new("curl");
        curl.args(["-sS", "--noproxy", "*", "--cacert"]).arg(&self.authority);
        curl.args(["--oauth2-bearer", &self.secret.derive(Credential::SearchKey)]);
        let reply =
            printed(curl.arg(format!("https://{node}/notes/_count?timeout=60s")).output()?)?;
        serde_json::from_str::<Value>(&reply)?["count"].as_u64().context(reply)
    }

    fn sql(&self, statement: &str) -> Result<String> {
        let connection = format!(
            "{} password={} sslmode=verify-full sslrootcert={}",
            self.cluster.connection_string(),
            self.secret.derive(Credential::SqlPassword),
            self.authority.display()
        );
        printed(Command::new("psql").args(["-XAtc", statement, &connection]).output()?)
    }

    /// Waits until every port serves this client, or until none does.
    fn wait_until_served(&self, expected: bool) -> Result<()> {
        wait_for("every port to notice", || {
            let nodes = self.cluster.nodes().into_iter();
            let counts = nodes.map(|node| self.count(&node.address).map(drop));
            for outcome in counts.chain([self.sql("SELECT 1").map(drop)]) {
                ensure!(outcome.is_ok() == expected, "{outcome:?}");
            }
            Ok(())
        })
    }

    /// Runs `change`, and fails if a write or a search goes wrong meanwhile.
    fn working_through(&self, change: impl FnOnce() -> Result<()>) -> Result<()> {
        let node = &self.cluster.nodes()[0].address;
        let (changing, changed) = mpsc::channel::<()>();
        std::thread::scope(|scope| {
            let work = scope.spawn(move || {
                let mut rows = self.count(node)?;
                while changed.try_recv() == Err(TryRecvError::Empty) {
                    rows += 1;
                    self.sql(&format!("INSERT INTO notes VALUES ({rows}, 'more')"))?;
                    ensure!(self.count(node)? == rows);
                }
                Ok(())
            });
            let outcome = change();
            drop(changing);
            outcome.and(work.join().unwrap())
        })
    }
}

/// Runs the welcome's commands too, which make the table.
fn start_secure(options: Options) -> Result<Cluster> {
    let cluster = options.flag("--secure").start()?;
    let [sql, http, _, verify] = &try_everything(&cluster)?[..] else { panic!() };
    assert!(sql.contains("Feed the unicorn") && http.contains("Feed the unicorn"), "{sql}{http}");
    assert!(verify.contains("equal: 1 row"), "{verify}");
    Ok(cluster)
}

fn expect_tls_and_credentials(cluster: &Cluster) -> Result<()> {
    for path in ["/", "/notes/_count"] {
        let refusal = cluster.http(0).get(path)?;
        assert!(refusal.status == 400 && refusal.text.contains("https://"), "{refusal:?}");
    }
    let refusal = Sql::connect(&cluster.connection_string()).err().context("it took plain text")?;
    assert_eq!(sqlstate(&refusal), Some("28000"));

    let stranger = Client { secret: [0; 32].into(), ..Client::of(cluster)? };
    assert!(stranger.count(&cluster.nodes()[0].address).unwrap_err().to_string().contains("401"));
    assert!(stranger.sql("SELECT 1").unwrap_err().to_string().contains("authentication failed"));
    Ok(())
}

#[test]
fn postgres_and_its_standby_need_tls_and_credentials() -> Result<()> {
    let options = Cluster::options().nodes(1).postgres().standbys(1);
    let cluster = start_secure(options.env("PGPASSWORD", "that of another server"))?;
    expect_tls_and_credentials(&cluster)?;
    expect_check_to_verify_the_server(&cluster)
}

fn expect_check_to_verify_the_server(cluster: &Cluster) -> Result<()> {
    let Client { authority, secret, .. } = Client::of(cluster)?;
    let password = secret.derive(Credential::SqlPassword);
    let authority = format!("sslrootcert={}", authority.display());
    for (options, logs_in) in [
        (format!("sslmode=verify-full {authority}"), true),
        (format!("sslmode=verify-ca {authority} gssencmode=disable"), true),
        ("sslmode=verify-full sslrootcert=system".into(), false),
        ("sslmode=verify-ca".into(), false),
    ] {
        let database = format!("{} password={password} {options}", cluster.connection_string());
        let mut check = Command::new(snapdex_tests::binary());
        let output = check.arg("check-database").env("SNAPDEX_DATABASE", database).output()?;
        assert_eq!(output.status.code() != Some(2), logs_in, "{options}: {output:?}");
    }
    Ok(())
}

#[test]
fn a_connector_and_its_database_use_tls_both_ways() -> Result<()> {
    let cluster = start_secure(Cluster::options().nodes(1).managed())?;
    let dblink = &cluster.connector().context("there is no connector")?.address;
    assert!(Sql::connect(&format!("postgresql://snapdex:token@{dblink}")).is_err());
    expect_tls_and_credentials(&cluster)
}

#[test]
fn a_search_in_sql_gives_no_token_to_an_impostor_at_the_connectors_address() -> Result<()> {
    let cluster = start_secure(Cluster::options().nodes(1).managed())?;
    let client = Client::of(&cluster)?;
    // The impostor is the database itself, which has a certificate and asks for the password.
    let server = cluster.process("store-1")?;
    fs::write(server.dir.join("pg_hba.conf"), "hostssl all all all password\n")?;
    nix::sys::signal::kill(nix::unistd::Pid::from_raw(server.pid()?), nix::sys::signal::SIGHUP)?;
    let search = "UPDATE snapdex.installation SET search_address = search_address || ' port=' || inet_server_port();
        SELECT snapdex.search('notes', '{}')";
    wait_for("the database to withhold its password", || {
        let refusal = format!("{:?}", client.sql(search).expect_err("it is no connector"));
        ensure!(refusal.contains("channel binding required"), "{refusal}");
        Ok(())
    })
}

#[test]
fn a_search_in_sql_says_that_the_connectors_certificate_cannot_be_bound() -> Result<()> {
    let cluster = start_secure(Cluster::options().nodes(1).managed())?;
    let issue = "req -x509 -newkey rsa:2048 -sha384 -sigopt rsa_padding_mode:pss -nodes -keyout tls.key \
                 -out tls.crt -subj /CN=new";
    printed(Command::new("openssl").args(issue.split(' ')).current_dir(cluster.dir()).output()?)?;
    wait_for("the reason", || {
        let outcome =
            format!("{:?}", Client::of(&cluster)?.sql("SELECT snapdex.search('notes', '{}')"));
        ensure!(outcome.contains("certificate must be signed with"), "{outcome}");
        Ok(())
    })
}

#[test]
fn clients_need_tls_and_its_certificate_is_replaced_without_a_restart() -> Result<()> {
    let cluster = start_secure(Cluster::options().nodes(1).stores(1))?;
    expect_tls_and_credentials(&cluster)?;
    let mut injected = TcpStream::connect(&cluster.stores()[0].address)?;
    injected.write_all(b"\0\0\0\x08\x04\xd2\x16\x2f\0\0\0\x10\0\x03\0\0user\0u\0\0")?;
    let mut reply = Vec::new();
    injected.read_to_end(&mut reply)?;
    assert!(String::from_utf8_lossy(&reply).contains("unencrypted data"));

    let at = |name: &str| cluster.dir().join(name);
    let issue = "req -x509 -newkey rsa:2048 -nodes -keyout new.key -out new.crt -subj /CN=new \
                 -addext subjectAltName=IP:127.0.0.1";
    printed(Command::new("openssl").args(issue.split(' ')).current_dir(cluster.dir()).output()?)?;
    let new = Client { authority: at("new.crt"), ..Client::of(&cluster)? };
    // A certificate may arrive before its key does.
    write_privately(&at("tls.crt"), &fs::read(at("new.crt"))?)?;
    wait_for("a complaint", || {
        ensure!(fs::read_to_string(at("logs/node-1.log"))?.contains("not the certificate's key"));
        Ok(())
    })?;
    Client::of(&cluster)?.count(&cluster.nodes()[0].address)?;
    fs::rename(at("new.key"), at("tls.key"))?;
    new.wait_until_served(true)
}

#[test]
fn the_secret_is_replaced_while_clients_work() -> Result<()> {
    let cluster = start_secure(Cluster::options())?;
    let next: &Path = &cluster.dir().join("secret.next");
    let old = Client::of(&cluster)?;
    let new = Client { secret: [b'n'; 32].into(), ..Client::of(&cluster)? };
    old.working_through(|| {
        new.secret.save(next)?;
        new.wait_until_served(true)?;
        cluster.processes().iter().try_for_each(|it| wait_for_line(&cluster, &it.name, "the next"))
    })?;
    new.working_through(|| {
        fs::rename(next, cluster.secret_file())?;
        cluster.processes().iter().try_for_each(|it| wait_for_line(&cluster, &it.name, "only"))?;
        old.wait_until_served(false)
    })?;
    cluster.kill("node-1")?;
    cluster.restart("node-1")?;
    new.wait_until_served(true)
}

fn wait_for_line(cluster: &Cluster, member: &str, accepted: &str) -> Result<()> {
    wait_for("a member to read its secret", || {
        let log = fs::read_to_string(cluster.dir().join(format!("logs/{member}.log")))?;
        ensure!(log.contains(&format!("now accepting {accepted}")), "{member} has not");
        Ok(())
    })
}
