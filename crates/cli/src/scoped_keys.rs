//! `snapdex keys create`, `list` and `revoke`.

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use reqwest::Method;
use serde_json::{Value, json};

use crate::cluster_http_client::LEADER_PROBE;
use crate::cluster_location::ClusterLocation;
use crate::status::table;
use crate::terminal::say;

#[derive(Subcommand)]
pub enum KeyCommand {
    Create(CreateArguments),
    /// List the scoped keys
    List {
        /// Print JSON, for scripts
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        location: ClusterLocation,
    },
    /// Revoke a scoped key. Once this has succeeded, no node accepts it
    Revoke {
        /// The name that it was made with
        name: String,
        #[command(flatten)]
        location: ClusterLocation,
    },
}

/// Make a scoped key, and print it. It cannot be shown again
#[derive(Args)]
#[command(after_help = r#"Example:
  snapdex keys create acme --indexes orders --filter '{"term": {"tenant": "acme"}}' --expires-in 90d"#)]
pub struct CreateArguments {
    /// A name by which to list and revoke it
    name: String,
    /// The indexes that it opens: names, aliases or patterns
    #[arg(long, value_name = "INDEX,…", value_delimiter = ',', required = true)]
    indexes: Vec<String>,
    /// What it may do with them: search, describe, pin, bypass_row_security
    #[arg(long, value_name = "RIGHT,…", value_delimiter = ',', default_value = "search")]
    rights: Vec<String>,
    /// A query. The key sees only the rows that match it
    #[arg(long, value_name = "JSON", value_parser = str::parse::<Value>)]
    filter: Option<Value>,
    /// How long it works, as in 12h or 90d [default: until it is revoked]
    #[arg(long, value_name = "TIME")]
    expires_in: Option<String>,
    #[command(flatten)]
    location: ClusterLocation,
}

pub async fn run(command: KeyCommand) -> Result<()> {
    match command {
        KeyCommand::Create(arguments) => say(create(arguments).await?),
        KeyCommand::List { json, location } => {
            let listed = location.client()?.get("/_keys").await?;
            let rows = listed["keys"].as_array().into_iter().flatten().map(|key| {
                ["name", "indexes", "rights", "expires_at", "filter"]
                    .map(|it| cell(&key[it]))
                    .into()
            });
            say(if json {
                format!("{listed:#}")
            } else {
                table("name,indexes,rights,expires,filter", rows)
            });
        }
        KeyCommand::Revoke { name, location } => {
            location.client()?.send_once(LEADER_PROBE, Method::DELETE, &path_of(&name), "").await?;
            say(format_args!("Revoked {name}."));
        }
    }
    Ok(())
}

async fn create(arguments: CreateArguments) -> Result<String> {
    let CreateArguments { name, indexes, rights, filter, expires_in, location } = arguments;
    let mut body = json!({"indexes": indexes, "rights": rights});
    if let Some(filter) = filter {
        body["filter"] = filter;
    }
    if let Some(expires_in) = expires_in {
        body["expires_in"] = expires_in.into();
    }
    let client = location.client()?;
    let made =
        client.send_once(LEADER_PROBE, Method::PUT, &path_of(&name), &body.to_string()).await?;
    Ok(made["key"].as_str().context("the answer has no key")?.into())
}

/// A change of keys waits for the database, which may be restarting.
fn path_of(name: &str) -> String {
    format!("/_keys/{}?timeout=60s", utf8_percent_encode(name, NON_ALPHANUMERIC))
}

fn cell(value: &Value) -> String {
    match value {
        Value::Null => "-".into(),
        Value::String(text) => text.clone(),
        Value::Array(items) => Vec::from_iter(items.iter().map(cell)).join(","),
        other => other.to_string(),
    }
}
