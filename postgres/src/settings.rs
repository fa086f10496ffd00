//! The `snapdex.*` settings.

use std::ffi::CString;
use std::path::Path;
use std::time::Duration;

use pgrx::{GucContext, GucFlags, GucRegistry, GucSetting};
use snapdex_protocol::{Cluster, Member, Secret, SecretError};

type StringSetting = GucSetting<Option<CString>>;

static DATABASE: StringSetting = StringSetting::new(Some(c"postgres"));
static CLUSTER: StringSetting = StringSetting::new(Some(c"snapdex"));
static SECRET_FILE: StringSetting = StringSetting::new(None);
static NODES: StringSetting = StringSetting::new(None);
static STORE: StringSetting = StringSetting::new(None);
static LISTEN: StringSetting = StringSetting::new(None);
static TIMEOUT_MS: GucSetting<i32> = GucSetting::<i32>::new(15_000);
static TAKEOVER_WAIT_MS: GucSetting<i32> = GucSetting::<i32>::new(-1);
static ONLY_PRIMARY: GucSetting<bool> = GucSetting::<bool>::new(false);
static RELAY_MEMORY_MIB: GucSetting<i32> = GucSetting::<i32>::new(0);

/// Why this server cannot take part in a cluster.
#[derive(Debug, thiserror::Error)]
pub enum SettingsError {
    /// Only a restart can cure this.
    #[error("{0}")]
    Invalid(String),
    #[error(transparent)]
    SecretFile(#[from] SecretError),
}

/// Registers the settings. Call it only while the library is being preloaded.
pub fn define() {
    for (name, about, setting) in [
        (c"snapdex.database", c"The database whose name is no part of index names.", &DATABASE),
        (c"snapdex.cluster", c"The search cluster's name.", &CLUSTER),
        (c"snapdex.secret_file", c"The file that holds its secret.", &SECRET_FILE),
        (c"snapdex.nodes", c"Some of its nodes, as NAME=HOST:PORT with commas between.", &NODES),
        (c"snapdex.store", c"This server, as the nodes know it: NAME=HOST:PORT.", &STORE),
        (c"snapdex.listen", c"Where to listen for the nodes, if not at that address.", &LISTEN),
    ] {
        let context = GucContext::Postmaster;
        let flags = GucFlags::default();
        GucRegistry::define_string_guc(name, about, c"", setting, context, flags);
    }
    GucRegistry::define_int_guc(
        c"snapdex.timeout",
        c"The longest that a statement or a commit waits for one answer from the cluster.",
        c"",
        &TIMEOUT_MS,
        1,
        i32::MAX,
        GucContext::Userset,
        GucFlags::UNIT_MS,
    );
    GucRegistry::define_int_guc(
        c"snapdex.relay_memory",
        c"How much the relay's memory may grow before it restarts.",
        c"0 means a quarter of the machine's memory.",
        &RELAY_MEMORY_MIB,
        0,
        i32::MAX,
        GucContext::Sighup,
        GucFlags::UNIT_MB,
    );
    GucRegistry::define_bool_guc(
        c"snapdex.only_primary",
        c"States that every other primary is stopped or fenced.",
        c"Only takeover_wait, start_over and suspend_index act on it.",
        &ONLY_PRIMARY,
        GucContext::Suset,
        GucFlags::default(),
    );
    // With `only_primary`, this lets a promoted standby take writes although the cluster's map cannot
    // be reached. It is off because it costs a rebuild of every index. Set both where the failover
    // manager fences the old primary, and writes matter more than searches. See
    // journal/one-primary.md.
    GucRegistry::define_int_guc(
        c"snapdex.takeover_wait",
        c"How long a promoted standby waits for the cluster before it takes writes without it.",
        c"-1 means for ever. It needs snapdex.only_primary.",
        &TAKEOVER_WAIT_MS,
        -1,
        i32::MAX,
        GucContext::Sighup,
        GucFlags::UNIT_MS,
    );
    crate::pg::reserve_settings(c"snapdex");
}

pub fn database() -> String {
    text(&DATABASE).unwrap_or_default()
}

pub fn listen() -> Option<String> {
    text(&LISTEN)
}

/// The address in `snapdex.store`, which is empty if that is not valid.
pub fn address() -> String {
    let store = members("snapdex.store", &STORE).ok().and_then(|mut stores| stores.pop());
    store.map_or(String::new(), |store| store.address)
}

pub fn is_only_primary() -> bool {
    ONLY_PRIMARY.get()
}

pub fn takeover_wait() -> Option<Duration> {
    u64::try_from(TAKEOVER_WAIT_MS.get()).ok().map(Duration::from_millis)
}

pub fn timeout() -> Duration {
    Duration::from_millis(TIMEOUT_MS.get().unsigned_abs().into())
}

/// `snapdex.relay_memory`, unless it is left to the size of the machine.
pub fn relay_memory_bytes() -> Option<u64> {
    Some(u64::from(RELAY_MEMORY_MIB.get().unsigned_abs()) << 20).filter(|&bytes| bytes > 0)
}

/// The cluster, whose one store is this server; or what is wrong with the settings.
pub fn cluster() -> Result<Cluster, SettingsError> {
    let nodes = members("snapdex.nodes", &NODES).map_err(SettingsError::Invalid)?;
    let stores = members("snapdex.store", &STORE).map_err(SettingsError::Invalid)?;
    if stores.len() > 1 {
        return Err(SettingsError::Invalid("snapdex.store must name this server alone".into()));
    }
    let Some(secret_file) = text(&SECRET_FILE) else {
        let remedy = "set snapdex.secret_file to the file that holds the cluster's secret in \
                      postgresql.conf, and restart";
        return Err(SettingsError::Invalid(remedy.into()));
    };
    let secret = Secret::read(Path::new(&secret_file))?;
    let cluster = Cluster {
        name: text(&CLUSTER).unwrap_or_default(),
        secret,
        identity: Default::default(),
        nodes,
        stores,
    };
    cluster.check().map(|()| cluster).map_err(SettingsError::Invalid)
}

fn members(name: &str, setting: &StringSetting) -> Result<Vec<Member>, String> {
    let member = |text: &str| {
        let (name, address) = text.trim().split_once('=')?;
        Some(Member { name: name.into(), address: address.into() })
    };
    let members = text(setting).and_then(|list| list.split(',').map(member).collect());
    members.ok_or_else(|| format!("set {name} to NAME=HOST:PORT in postgresql.conf, and restart"))
}

fn text(setting: &StringSetting) -> Option<String> {
    Some(setting.get()?.to_string_lossy().into_owned()).filter(|text| !text.is_empty())
}
