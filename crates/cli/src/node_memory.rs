//! The flags that set a node's memory.

use clap::{Args, value_parser};
use snapdex_node::{MIN_MEMORY_BYTES, MemoryShares};
use snapdex_protocol::Member;

/// However many nodes share a machine, each may take this much of it. They are seldom all full.
const MIN_SHARED_BYTES: u64 = 1 << 30;

#[derive(Args)]
#[command(next_help_heading = "Memory")]
pub struct MemoryArguments {
    /// The most memory that the node takes. Segments get whatever the rest of it is not using
    /// [default: 7/8 of the machine's or the container's, divided among the nodes that are listed
    /// with this one's host]
    #[arg(long, value_name = "MIB", env = "SNAPDEX_MEMORY")]
    #[arg(value_parser = value_parser!(u32).range((MIN_MEMORY_BYTES >> 20) as i64..))]
    memory: Option<u32>,
    /// The most for the search caches [default: 512 per core, and at most 1/7 of --memory]
    #[arg(long, value_name = "MIB", env = "SNAPDEX_CACHE")]
    cache: Option<u32>,
    /// The most for segments. What does not fit is read and verified again whenever it is needed
    /// [default: no limit but --memory]
    #[arg(long, value_name = "MIB", env = "SNAPDEX_SEGMENT_MEMORY")]
    segment_memory: Option<u32>,
    /// The most for searches in progress, with their requests and unread responses. Beyond it, the
    /// largest are refused [default: 2/7 of --memory, and at most 4096]
    #[arg(long, value_name = "MIB", env = "SNAPDEX_REQUEST_MEMORY")]
    request_memory: Option<u32>,
    /// The most for the changes of open transactions. The database refuses those that the smallest
    /// node has no room for [default: 1/7 of --memory]
    #[arg(long, value_name = "MIB", env = "SNAPDEX_CHANGE_MEMORY")]
    change_memory: Option<u32>,
}

impl MemoryArguments {
    /// The memory of the node called `name`, which is one of `nodes`.
    pub fn shares(&self, cores: usize, nodes: &[Member], name: &str) -> MemoryShares {
        let bytes = |flag: Option<u32>| flag.map(|mebibytes| (mebibytes as usize) << 20);
        let limit_bytes = bytes(self.memory).unwrap_or_else(|| {
            default_bytes(snapdex_runtime::memory::machine_bytes(), nodes, name)
        });
        tracing::info!("{name} keeps within {} MiB of memory", limit_bytes >> 20);
        let defaults = MemoryShares::of(limit_bytes, cores);
        MemoryShares {
            cache_bytes: bytes(self.cache).unwrap_or(defaults.cache_bytes),
            segment_bytes: bytes(self.segment_memory).unwrap_or(defaults.segment_bytes),
            request_bytes: bytes(self.request_memory).unwrap_or(defaults.request_bytes),
            change_bytes: bytes(self.change_memory).unwrap_or(defaults.change_bytes),
            ..defaults
        }
    }
}

/// An eighth of the machine is left to the kernel, and to the page cache that files pass through.
fn default_bytes(machine_bytes: u64, nodes: &[Member], name: &str) -> usize {
    fn host(node: &Member) -> Option<&str> {
        node.address.rsplit_once(':').map(|(host, _)| host)
    }
    let own_host = nodes.iter().find(|node| node.name == name).and_then(host);
    let sharing = nodes.iter().filter(|node| host(node) == own_host).count().max(1);
    let usable_bytes = machine_bytes / 8 * 7;
    (usable_bytes / sharing as u64).max(MIN_SHARED_BYTES.min(usable_bytes)) as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nodes_on_one_host_share_its_memory() {
        let default_mib = |machine_mib: u64, addresses: &[&str]| {
            let member =
                |address: &&str| Member { name: address.to_string(), address: address.to_string() };
            let nodes: Vec<_> = addresses.iter().map(member).collect();
            default_bytes(machine_mib << 20, &nodes, addresses[0]) >> 20
        };
        assert_eq!(default_mib(32_000, &["a:1", "b:1", "b:2"]), 28_000);
        assert_eq!(default_mib(32_000, &["[::1]:1", "[::1]:2", "b:1"]), 14_000);
        assert_eq!(default_mib(2000, &["a:1", "a:2", "a:3"]), 1024);
        assert_eq!(default_mib(800, &["a:1", "a:2"]), 700);
    }
}
