//! `snapdex store --postgres`: a PostgreSQL to try the extension on, as a cluster's store.
//!
//! ```text
//!   DIR/pid          the postmaster's
//!   DIR/data/        PostgreSQL's own folder, made by initdb if there is none
//!   DIR/store.conf   settings, written at each start; ALTER SYSTEM overrules them
//!   DIR/secret       a copy of the cluster's secret, which the server's user can read
//!   DIR/tls.*        with TLS, copies of the certificate and its key; DIR/pg_hba.conf then applies
//!   DIR/pgpass       the password with which a standby reaches its primary
//!   DIR/extension/   a copy of a checkout's build, if that is what it loads
//! ```
//!
//! This process prepares the folder and then becomes the postmaster, so a signal to its pid is a
//! signal to PostgreSQL. The folder stays open and locked in every process of the server, for two
//! reasons. First, a new server can wait for the last backend of one that was killed. Second, root,
//! who must run PostgreSQL as another user, can give it the folder through `/proc/self/fd` even
//! where that user may not pass through the folders above it.

mod installation;
mod managed;
mod standby;
mod tls;

use std::convert::Infallible;
use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, Seek, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::DirBuilderExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use nix::fcntl::{FcntlArg, FdFlag, fcntl};
use nix::sys::stat::{Mode, umask};
use nix::unistd::{Uid, User};
use snapdex_protocol::{
    Cluster, Credential, Member, Secret, ServerCertificate, write_atomically, write_privately,
};

pub use self::installation::Installation;
use self::installation::LIBRARY;
use crate::cluster_http_client::split_address;
use crate::retry::retry;

/// The backends of a killed postmaster exit only when they next wait for something.
const LOCK_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_CONCURRENT_SYNCS: usize = 64;

const SETTINGS: [(&str, &str); 7] = [
    ("max_connections", "600"),
    ("max_prepared_transactions", "100"),
    ("unix_socket_directories", ""),
    ("timezone", "UTC"),
    // The other kinds are left behind by a server that is killed.
    ("dynamic_shared_memory_type", "mmap"),
    ("log_checkpoints", "off"),
    ("log_line_prefix", "%m [%p] %b: "),
];

const CLIENT_AUTHENTICATION: &str = "\
local all all scram-sha-256
host all all all scram-sha-256
host replication all all scram-sha-256
";

/// The server's settings.
pub struct Config {
    pub cluster: Cluster,
    pub dir: PathBuf,
    /// Where it takes sessions.
    pub sql: String,
    /// With a certificate, sessions must use TLS.
    pub certificate: Option<ServerCertificate>,
    /// What it binds for the nodes, if not the address that they are given.
    pub listen: Option<String>,
    /// Where the servers that it may follow take sessions, if it begins as a standby.
    pub standby_of: Vec<String>,
    /// Whether it is to be [`managed`].
    pub is_managed: bool,
}

struct PostgresServer {
    installation: Installation,
    dir: PathBuf,
    /// The same folder, locked.
    handle: File,
    /// The user that runs the server, if we are root.
    user: Option<User>,
    is_managed: bool,
}

/// Prepares the folder, and replaces this process with the postmaster.
pub async fn run(config: Config) -> Result<Infallible> {
    ensure!(config.cluster.stores.len() == 1, "PostgreSQL must be its cluster's only store");
    let server = PostgresServer::claim(&config.dir, config.is_managed).await;
    let server = server.with_context(|| format!("cannot use {}", config.dir.display()))?;
    // The settings come first, because they mark the folder as ours.
    server.write_settings(&config)?;
    server.copy_extension().context("cannot copy the extension")?;
    server.copy_secret(&config.cluster.secret).context("cannot copy the secret")?;
    if let Some(certificate) = &config.certificate {
        server.write_tls_files(certificate).context("cannot copy the certificate")?;
    }
    if !config.standby_of.is_empty() {
        server.prepare_standby(&config).await?;
    } else if !server.dir.join("data/PG_VERSION").exists() {
        server.initialise()?;
    }
    server.chown_to_server("data")?;
    // We hold the lock, so this file is stale, even if some process now has its pid.
    _ = fs::remove_file(server.dir.join("data/postmaster.pid"));
    server.require_password(&config.cluster.secret).context("cannot set the password")?;
    let mut postmaster = server.command("postgres", "data");
    Err(postmaster.arg(label(&config.cluster.name, &config.dir)).exec())
        .context("cannot start PostgreSQL")
}

/// The last argument of the postmaster's command line, by which `dev` recognises it.
pub fn label(cluster: &str, dir: &Path) -> OsString {
    format!("--dev.store={cluster}:{}", dir.display()).into()
}

impl PostgresServer {
    async fn claim(dir: &Path, is_managed: bool) -> Result<PostgresServer> {
        let installation = Installation::find(!is_managed)?;
        let user = unprivileged_user()?;
        // The server's user must be able to read what we write.
        umask(Mode::from_bits_truncate(0o022));
        fs::create_dir_all(dir)?;
        let handle = File::open(dir)?;
        retry(LOCK_TIMEOUT, || handle.try_lock()).await.map_err(|_| {
            anyhow!("another process is using it; stop that one, or give another --dir")
        })?;
        expect_own_or_empty(dir)?;
        // Another user's server must pass through the folder. Its data and secret are private.
        let mode = if user.is_some() { 0o755 } else { 0o700 };
        nix::sys::stat::fchmod(&handle, Mode::from_bits_truncate(mode))?;
        fcntl(&handle, FcntlArg::F_SETFD(FdFlag::empty()))?;
        write_atomically(&dir.join("pid"), format!("{}\n", std::process::id()).as_bytes())?;
        Ok(PostgresServer { installation, dir: dir.into(), handle, user, is_managed })
    }

    /// Copies the extension into the server's folder. The server's user may be unable to read the
    /// build, and the build may be replaced while the server runs.
    fn copy_extension(&self) -> Result<()> {
        let Installation { libraries, scripts, build, .. } = &self.installation;
        _ = fs::remove_dir_all(self.dir.join("extension"));
        let Some(build) = build else { return Ok(()) };
        for file in fs::read_dir(build)? {
            let name = file?.file_name();
            let usual = if name == LIBRARY { libraries } else { scripts };
            let folder = self.dir.join("extension").join(usual.strip_prefix("/")?);
            fs::create_dir_all(&folder)?;
            fs::copy(build.join(&name), folder.join(&name))?;
        }
        Ok(())
    }

    fn copy_secret(&self, secret: &Secret) -> Result<()> {
        secret.save(&self.dir.join("secret"))?;
        self.chown_to_server("secret")
    }

    fn write_settings(&self, config: &Config) -> Result<()> {
        let Config { cluster, sql, listen, standby_of, .. } = config;
        let (host, port) = split_address(sql)?;
        let member = |member: &Member| format!("{}={}", member.name, member.address);
        let nodes: Vec<_> = cluster.nodes.iter().map(member).collect();
        let mut settings = vec![
            ("listen_addresses", host.to_owned()),
            ("port", port.to_string()),
            ("snapdex.cluster", cluster.name.clone()),
            ("snapdex.secret_file", self.path("secret")),
            ("snapdex.nodes", nodes.join(",")),
            ("snapdex.store", member(&cluster.stores[0])),
        ];
        settings.extend(listen.clone().map(|listen| ("snapdex.listen", listen)));
        settings.extend(config.certificate.iter().flat_map(|_| self.tls_settings()));
        if !standby_of.is_empty() {
            settings.push(("primary_conninfo", self.primary_conninfo(standby_of)?));
            settings.push(("wal_receiver_create_temp_slot", "on".into()));
        }
        settings.extend(SETTINGS.map(|(name, value)| (name, value.into())));
        match self.is_managed {
            true => settings.extend(managed::SETTINGS.map(|(name, value)| (name, value.into()))),
            false => settings.push(("shared_preload_libraries", "snapdex".into())),
        }
        if self.installation.build.is_some() {
            let root = self.path("extension");
            let libraries = format!("{root}{}:$libdir", self.installation.libraries.display());
            settings.extend(self.installation.scripts_setting(&root));
            settings.push(("dynamic_library_path", libraries));
        }
        let line =
            |(name, value): &(_, String)| format!("{name} = '{}'\n", value.replace('\'', "''"));
        let text: String = settings.iter().map(line).collect();
        write_atomically(&self.dir.join("store.conf"), text.as_bytes())
            .context("cannot write store.conf")
    }

    /// Initialises the database under a temporary name, so that a partly initialised one is never
    /// started.
    fn initialise(&self) -> Result<()> {
        let draft = self.make_draft()?;
        let superuser = if self.is_managed { managed::ADMINISTRATOR } else { "postgres" };
        let options = ["--username", superuser, "--auth=reject", "--encoding=UTF8", "--locale=C"];
        finish(self.command("initdb", "data.new").args(options).arg("--no-sync"))?;
        let mut settings = File::options().append(true).open(draft.join("postgresql.conf"))?;
        settings.write_all(b"include '../store.conf'\n")?;

        // In single-user mode the extension would get an OID in the built-in range, and be left out
        // of dumps.
        let mut renumber = self.command("pg_resetwal", "data.new");
        finish(renumber.args(["--next-oid=16384", &self.path("data.new")]))?;
        match self.is_managed {
            true => self.hand_over_to_customer("data.new")?,
            false => self.run_alone("data.new", &["-F", "postgres"], "CREATE EXTENSION snapdex")?,
        }
        self.keep_draft(&draft)
    }

    /// Makes the empty folder `data.new`.
    fn make_draft(&self) -> Result<PathBuf> {
        let draft = self.dir.join("data.new");
        _ = fs::remove_dir_all(&draft);
        fs::DirBuilder::new().mode(0o700).create(&draft)?;
        self.chown_to_server("data.new")?;
        Ok(draft)
    }

    /// Makes it the data folder.
    fn keep_draft(&self, draft: &Path) -> Result<()> {
        sync_everything(draft)?;
        fs::rename(draft, self.dir.join("data"))?;
        Ok(self.handle.sync_all()?)
    }

    /// Gives the superuser the password that is derived from `secret`, and has every client prove
    /// one. That is done only once for each secret, so the user's later changes stay.
    fn require_password(&self, secret: &Secret) -> Result<()> {
        let password = secret.derive(Credential::SqlPassword);
        // The record is inside `data`, so that it stays true of a copy.
        let record = "data/snapdex-password";
        if fs::read(self.dir.join(record)).is_ok_and(|recorded| recorded == password.as_bytes()) {
            return Ok(());
        }
        if self.dir.join("data/standby.signal").exists() {
            // It cannot be written, and gets the password from its primary.
            return Ok(());
        }
        // A statement may be logged, so it has only the password's hash.
        let hash = postgres_protocol::password::scram_sha_256(password.as_bytes());
        let set = |role| format!("ALTER ROLE {role} PASSWORD '{hash}';");
        self.run_alone("data", &["template1"], &(set("postgres") + &set("CURRENT_USER")))?;
        for (file, text) in [("data/pg_hba.conf", CLIENT_AUTHENTICATION), (record, &password)] {
            write_privately(&self.dir.join(file), text.as_bytes())?;
            self.chown_to_server(file)?;
        }
        Ok(())
    }

    /// Runs one statement in single-user mode. The last of `arguments` is the database.
    fn run_alone(&self, data: &str, arguments: &[&str], statement: &str) -> Result<()> {
        let mut input = tempfile::tempfile_in(&self.dir)?;
        writeln!(input, "{statement}")?;
        input.rewind()?;
        let mut alone = self.command("postgres", data);
        finish(alone.args(["--single", "--exit_on_error=on"]).args(arguments).stdin(input))
    }

    /// Makes the server's user the owner of a folder. A folder that was restored from a copy may
    /// belong to root.
    fn chown_to_server(&self, folder: &str) -> Result<()> {
        let Some(User { uid, gid, .. }) = &self.user else { return Ok(()) };
        finish(
            Command::new("chown").arg("-hR").arg(format!("{uid}:{gid}")).arg(self.dir.join(folder)),
        )
    }

    /// One of PostgreSQL's programs, to work on the folder `data`.
    fn command(&self, program: &str, data: &str) -> Command {
        let mut command = Command::new(self.installation.program(program));
        command.current_dir("/").env("PGDATA", self.path(data)).env("LC_ALL", "C");
        // A standby would try it in place of the password in its own file.
        command.env_remove("PGPASSWORD");
        if let Some(user) = &self.user {
            // libpq fails if it may not look for a client's certificate in the home folder.
            command.uid(user.uid.as_raw()).gid(user.gid.as_raw()).env("HOME", &user.dir);
        }
        command
    }

    /// The path by which the server reaches a file in its folder.
    fn path(&self, name: &str) -> String {
        format!("/proc/self/fd/{}/{name}", self.handle.as_raw_fd())
    }
}

/// Refuses a folder that has any files, unless this command has written its settings there.
fn expect_own_or_empty(dir: &Path) -> Result<()> {
    let settings = fs::read_to_string(dir.join("store.conf")).unwrap_or_default();
    if settings.lines().any(|line| line.starts_with("snapdex.store = ")) {
        return Ok(());
    }
    for entry in fs::read_dir(dir)? {
        let name = entry?.file_name();
        let harmless = ["pid", "pid.new", "store.conf.new", "lost+found"];
        ensure!(
            harmless.iter().any(|harmless| name == *harmless),
            "it holds {}, and is not PostgreSQL's as `snapdex store --postgres` makes it; \
             give an empty folder",
            name.display()
        );
    }
    Ok(())
}

/// The user that runs PostgreSQL if we are root. The database's superuser can run programs, so
/// this is `nobody`, and not the user who owns the machine's real databases.
fn unprivileged_user() -> Result<Option<User>> {
    if !Uid::effective().is_root() {
        return Ok(None);
    }
    let user = User::from_name("nobody")?;
    user.map(Some).context("PostgreSQL cannot run as root, and there is no user called nobody")
}

/// Syncs a folder and everything in it, in parallel. `initdb` would sync its thousand files one
/// after another, which took over half a minute on a busy disk.
fn sync_everything(folder: &Path) -> io::Result<()> {
    let mut paths = vec![folder.to_owned()];
    let mut listed = 0;
    while let Some(path) = paths.get(listed) {
        if path.is_dir() {
            for entry in fs::read_dir(path)? {
                paths.push(entry?.path());
            }
        }
        listed += 1;
    }
    let sync = |some: &[PathBuf]| some.iter().try_for_each(|path| File::open(path)?.sync_all());
    thread::scope(|scope| {
        let shares = paths.chunks(paths.len().div_ceil(MAX_CONCURRENT_SYNCS));
        let threads: Vec<_> = shares.map(|some| scope.spawn(move || sync(some))).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("a sync does not panic"))
    })
}

/// Runs a command. If it fails, the error includes its standard error.
fn finish(command: &mut Command) -> Result<()> {
    let program = command.get_program().display().to_string();
    let output = command.output().with_context(|| format!("cannot run {program}"))?;
    let said = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{program} failed: {}", said.trim());
    Ok(())
}
