//! Serves SQL from memory, with no cluster: for trying the SQL layer alone, and for profiling it.
//!
//! `cargo run --release -p snapdex-sql --example memory 127.0.0.1:5433`

use std::sync::Arc;

use snapdex_sql::{MemoryHost, SharedServerResources, serve};
use tokio::net::TcpListener;

#[tokio::main]
async fn main() -> std::io::Result<()> {
    let address = std::env::args().nth(1).unwrap_or_else(|| "127.0.0.1:0".into());
    let listener = TcpListener::bind(address).await?;
    println!("listening on {}", listener.local_addr()?);
    serve(listener, Arc::new(MemoryHost::default()), SharedServerResources::default()).await;
    Ok(())
}
