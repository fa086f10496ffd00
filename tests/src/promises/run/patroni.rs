//! Real Patroni, with one etcd, in charge of the PostgreSQL of each site.
//!
//! Patroni starts each postmaster through a script that locks the site's folder and writes its pid there,
//! as `snapdex store` does. So the rest of the harness can treat it as any other store.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::{Pid, Uid, User};
use serde_json::{Value, json};

use super::network::ProxyNetwork;
use super::{RunPlan, sites};
use crate::{Cluster, FaultShim, Http, Process, pg_config, sql_password, wait_for};

/// The name by which links to etcd are cut.
pub const ETCD: &str = "etcd";

/// The servers that Patroni manages.
pub fn members(cluster: &Cluster) -> Vec<&Process> {
    (0..sites::HOMES).flat_map(|site| sites::stores(cluster, site)).collect()
}

/// Hands the first site's stopped server to Patroni, which makes the others its standbys.
pub fn take_charge(
    cluster: &Cluster,
    plan: &RunPlan,
    network: &mut ProxyNetwork,
    machines: &FaultShim,
) -> Result<()> {
    let members = members(cluster);
    let etcd_port = etcd_port(cluster)?;
    for from in &members {
        network.route(&from.name, ETCD, etcd_port, machines)?;
        for to in members.iter().filter(|to| to.name != from.name) {
            for port in [to.port()?, api_port(to)?] {
                network.route(&from.name, &to.name, port, machines)?;
            }
        }
    }
    let [clients, peers] =
        [etcd_port, etcd_port + 1].map(|port| format!("http://127.0.0.1:{port}"));
    let mut etcd = Command::new(program("etcd"));
    etcd.args(["--listen-client-urls", &clients, "--advertise-client-urls", &clients]);
    etcd.args(["--listen-peer-urls", &peers, "--initial-advertise-peer-urls", &peers]);
    etcd.args([
        "--initial-cluster",
        &format!("default={peers}"),
        "--unsafe-no-fsync",
        "--data-dir",
    ]);
    cluster.spawn(ETCD, etcd.arg(cluster.dir().join(ETCD))).context("run tests/patroni/install")?;

    for dir in [cluster.dir(), &cluster.dir().join("logs")] {
        fs::set_permissions(dir, Permissions::from_mode(0o755))?;
    }
    members.iter().rev().try_for_each(|member| prepare(cluster, plan, members[0], member))?;
    start(cluster, members[0])?;
    wait_for("Patroni to take the first server over", || ask(members[0], "GET", "/primary", ""))?;
    members[1..].iter().try_for_each(|member| start(cluster, member))
}

/// Starts the Patroni of one server.
pub fn start(cluster: &Cluster, member: &Process) -> Result<()> {
    // The fault shim must first attach as root, which opens the machine's files to other users.
    let mut patroni = Command::new("setpriv");
    if let Some(User { uid, gid, .. }) = server_user()? {
        patroni.args([&format!("--reuid={uid}"), &format!("--regid={gid}"), "--clear-groups"]);
    }
    patroni.arg(program("patroni")).arg("patroni.yml");
    patroni.current_dir(&member.dir).env("HOME", &member.dir);
    cluster.spawn(&daemon_name(member), patroni.env("SNAPDEX_MACHINE", &member.name))
}

/// Signals the Patroni of one server, and not the server.
pub fn signal(cluster: &Cluster, member: &Process, signal: Signal) -> Result<()> {
    let mut running = cluster.running();
    let child = running.children.get_mut(&daemon_name(member)).context("it was never started")?;
    kill(Pid::from_raw(child.id() as i32), signal)?;
    if signal == Signal::SIGKILL {
        child.wait()?;
    }
    Ok(())
}

/// Makes a request of one Patroni's REST API, which must succeed, and returns the reply.
pub fn ask(member: &Process, method: &str, path: &str, body: &str) -> Result<String> {
    let response =
        Http::new(&format!("127.0.0.1:{}", api_port(member)?)).request(method, path, body)?;
    ensure!(response.status == 200, "{} says: {}", daemon_name(member), response.text);
    Ok(response.text)
}

/// What Patroni calls the server.
pub fn daemon_name(member: &Process) -> String {
    format!("patroni{}", sites::of(member))
}

/// Gives a site its settings, and the extension and the secret that `dev` gave the `founder`.
fn prepare(cluster: &Cluster, plan: &RunPlan, founder: &Process, member: &Process) -> Result<()> {
    let dir = &member.dir;
    if member.name != founder.name {
        fs::create_dir_all(dir)?;
        let originals = ["extension", "secret"].map(|name| founder.dir.join(name));
        ensure!(Command::new("cp").arg("-a").args(originals).arg(dir).status()?.success());
    }
    let settings = fs::read_to_string(founder.dir.join("store.conf"))?;
    let secret = settings.lines().find_map(|line| line.strip_prefix("snapdex.secret_file = '"));
    let own_dir =
        secret.and_then(|it| it.strip_suffix("/secret'")).context("there is no secret")?;
    let settings = settings.replace(own_dir, &dir.to_string_lossy());
    fs::write(
        dir.join("store.conf"),
        settings.replace(founder.flag("--stores")?, member.flag("--stores")?),
    )?;

    let bin_dir = &pg_config("--bindir");
    let log = cluster.dir().join(format!("logs/{}.log", member.name));
    fs::File::options().create(true).append(true).open(&log)?;
    let script = format!(
        "#!/bin/sh
         case \"$*\" in *' -C '*) ;; *--config-file=*)
           exec 9<{dir:?} >>{log:?} 2>&1; flock 9; echo $$ >{dir:?}/pid
         esac
         exec {bin_dir:?}/postgres \"$@\"\n"
    );
    fs::write(dir.join("postgres"), script)?;
    fs::set_permissions(dir.join("postgres"), Permissions::from_mode(0o755))?;
    fs::write(dir.join("patroni.yml"), configuration(cluster, plan, member, bin_dir)?.to_string())?;
    if let Some(User { uid, gid, .. }) = server_user()? {
        let mut chown = Command::new("chown");
        ensure!(chown.args(["-R", &format!("{uid}:{gid}")]).args([dir, &log]).status()?.success());
    }
    Ok(())
}

/// Its timeouts are the shortest that Patroni allows.
fn configuration(
    cluster: &Cluster,
    plan: &RunPlan,
    member: &Process,
    bin_dir: &str,
) -> Result<Value> {
    let api = format!("127.0.0.1:{}", api_port(member)?);
    let login = json!({"username": "postgres", "password": sql_password()});
    let apply_delay_ms = if plan.has_synchronous_standby() { 3000 } else { 0 };
    Ok(json!({
        "scope": "snapdex",
        "name": daemon_name(member),
        "restapi": {"listen": api, "connect_address": api},
        "etcd3": {"host": format!("127.0.0.1:{}", etcd_port(cluster)?)},
        "watchdog": {"mode": "off"},
        "bootstrap": {"dcs": {
            "ttl": 20,
            "loop_wait": 1,
            "retry_timeout": 9,
            "primary_start_timeout": 0,
            "maximum_lag_on_failover": 1 << 30,
            "synchronous_mode": plan.has_synchronous_standby(),
            "synchronous_node_count": sites::HOMES - 1,
            "ignore_slots": [{"name": "snapdex", "type": "physical"}],
            "postgresql": {
                "use_pg_rewind": true,
                "parameters": {"max_connections": 600, "max_prepared_transactions": 100},
            },
        }},
        "postgresql": {
            "listen": member.address,
            "connect_address": member.address,
            "data_dir": member.dir.join("data"),
            "bin_dir": bin_dir,
            "bin_name": {"postgres": member.dir.join("postgres")},
            "pgpass": member.dir.join("pgpass"),
            "authentication": {"superuser": login, "replication": login},
            "recovery_conf": {"recovery_min_apply_delay": apply_delay_ms},
            "basebackup": [{"checkpoint": "fast"}, "no-sync"],
            "remove_data_directory_on_rewind_failure": true,
        },
    }))
}

fn program(name: &str) -> PathBuf {
    Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../target/patroni/bin")).join(name)
}

/// The user who runs PostgreSQL, if we are root.
fn server_user() -> Result<Option<User>> {
    Ok(if Uid::effective().is_root() { User::from_name("nobody")? } else { None })
}

/// A site has ports for several stores, and PostgreSQL takes only the first.
fn api_port(member: &Process) -> Result<u16> {
    Ok(member.port()? + 1)
}

fn etcd_port(cluster: &Cluster) -> Result<u16> {
    Ok(members(cluster)[0].port()? + 2)
}
