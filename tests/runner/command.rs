//! The commands of a script.

use serde_json::{Map, Value, json};

/// The table that a command means unless it names another.
pub const TABLE: &str = "items";

#[derive(goldenscript::Command)]
pub enum Command {
    Index {
        #[arg(key)]
        table: Option<String>,
        #[arg(key)]
        shards: Option<u16>,
        #[arg(key)]
        replicas: Option<u16>,
        #[arg(key)]
        routing: Option<String>,
        fields: Vec<(String, String)>,
    },
    Search {
        body: Option<String>,
        #[arg(key)]
        table: Option<String>,
        #[arg(key)]
        at: Option<String>,
    },
    Count,
    Verify(Option<String>),
    Status(String),
    Says(String),
    Logged(String),
    Cleanup,
    Export(String),
    Snapshot(String),
    Pin(String, #[arg(key = "keep_alive")] Option<String>),
    Release(String),
    Forge(String, #[arg(key = "from")] String),
    AwaitClosed(String),
    Await,
    Disconnect,
    KillBackend,
    /// SQL, which begins with a capital, or else a [`Fault`].
    #[command(other)]
    Other(goldenscript::Command),
}

#[derive(goldenscript::Command)]
pub enum Fault {
    Kill(String),
    Pause(String),
    Wipe(String),
    Save(String),
    Restore(String),
    StopRelay,
    Revive,
    Heal,
    Crash,
}

/// The create-index body that the arguments of [`Command::Index`] stand for.
pub fn index_body(
    shards: Option<u16>,
    replicas: Option<u16>,
    routing: Option<&str>,
    fields: &[(String, String)],
) -> Value {
    let shards = shards.unwrap_or(3);
    let replicas = replicas.unwrap_or(2);
    let mut settings = json!({"number_of_shards": shards, "number_of_replicas": replicas});
    if let Some(column) = routing {
        settings["routing_column"] = column.into();
    }
    let properties: Map<_, _> =
        fields.iter().map(|(name, kind)| (name.clone(), json!({"type": kind}))).collect();
    json!({"settings": settings, "mappings": {"properties": properties}})
}
