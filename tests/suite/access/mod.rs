//! Who may do what: strangers, clients with a credential, and other users of the machine.

mod clients;
mod hidden_rows;
mod key_copies;
mod locked_tables;
mod machine;
mod members;
mod restored_keys;
mod scoped_keys;
mod tls;

use anyhow::Result;
use snapdex_tests::Cluster;

use crate::sample_table;

/// One node and one store that ask for credentials, with the table `shop`.
fn closed_cluster() -> Result<Cluster> {
    let cluster = Cluster::options().nodes(1).stores(1).start()?.requiring_credentials()?;
    sample_table::create(&cluster, 1)?;
    Ok(cluster)
}
