//! Divides the machine's cores among the nodes, the stores and the driver.
//!
//! The main result is a rate per core of the search nodes. So nothing else may use those cores, and the
//! nodes may use no others. A process inherits the CPU affinity of the thread that starts it, and sizes its
//! thread pools to match.

use std::collections::BTreeSet;
use std::{fmt, fs};

use anyhow::Result;
use nix::errno::Errno;
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;

const CORES_PER_NODE: usize = 4;
/// Of 32 cores this leaves 14, which the stores and the driver need for six nodes' worth of writes.
const MAX_CORES_OF_NODES: usize = 18;
/// Of the cores that the nodes leave.
const DRIVER_PERCENT: usize = 35;
const THIS_THREAD: Pid = Pid::from_raw(0);

/// The machine's cores, shared out.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CoreAssignment {
    pub nodes: Vec<Vec<usize>>,
    pub stores: Vec<usize>,
    pub driver: Vec<usize>,
}

impl CoreAssignment {
    /// Gives each node four cores, or fewer if there are many nodes, or if that would leave the stores
    /// and the driver less than a quarter of the machine. If there is not one each, all share them all.
    pub fn share_out(all: &[usize], nodes: usize) -> CoreAssignment {
        let spare = all.len().saturating_sub((all.len() / 4).max(2));
        let each = (spare.min(MAX_CORES_OF_NODES) / nodes).min(CORES_PER_NODE);
        if each == 0 {
            return CoreAssignment::in_common(all, nodes);
        }
        let (rest, of_nodes) = all.split_at(all.len() - each * nodes);
        let (driver, stores) = rest.split_at((rest.len() * DRIVER_PERCENT / 100).max(1));
        let nodes = of_nodes.chunks(each).map(Vec::from).collect();
        CoreAssignment { nodes, stores: stores.into(), driver: driver.into() }
    }

    /// Lets every process run on any core.
    pub fn in_common(all: &[usize], nodes: usize) -> CoreAssignment {
        CoreAssignment { nodes: vec![all.into(); nodes], stores: all.into(), driver: all.into() }
    }

    /// How many cores the nodes have among them.
    pub fn of_nodes(&self) -> usize {
        self.nodes.iter().flatten().collect::<BTreeSet<_>>().len()
    }

    /// Whether the nodes have their cores to themselves.
    pub fn are_separate(&self) -> bool {
        self.stores != self.driver
    }
}

impl fmt::Display for CoreAssignment {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let CoreAssignment { nodes, stores, driver } = self;
        if self.are_separate() {
            write!(f, "cores: nodes {nodes:?}, stores {stores:?}, driver {driver:?}")
        } else {
            write!(f, "cores: not shared out, so everything runs on {driver:?}")
        }
    }
}

/// The cores that this thread may run on.
pub fn allowed() -> Result<Vec<usize>> {
    let set = sched_getaffinity(THIS_THREAD)?;
    Ok((0..CpuSet::count()).filter(|&core| set.is_set(core) == Ok(true)).collect())
}

/// Confines this thread, and the threads and processes that it starts from now on.
pub fn pin_this_thread(cores: &[usize]) -> Result<()> {
    Ok(sched_setaffinity(THIS_THREAD, &set_of(cores)?)?)
}

/// Confines every thread of a running process. Its pools keep the sizes that they have.
pub fn pin_process(pid: u32, cores: &[usize]) -> Result<()> {
    for thread in fs::read_dir(format!("/proc/{pid}/task"))? {
        let thread = Pid::from_raw(thread?.file_name().to_string_lossy().parse()?);
        match sched_setaffinity(thread, &set_of(cores)?) {
            // It has ended since it was listed.
            Err(Errno::ESRCH) => {}
            outcome => outcome?,
        }
    }
    Ok(())
}

fn set_of(cores: &[usize]) -> Result<CpuSet> {
    let mut set = CpuSet::new();
    cores.iter().try_for_each(|&core| set.set(core))?;
    Ok(set)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_smaller_machine_gives_each_node_less() {
        for (machine, of_nodes) in [(64, 12), (16, 12), (12, 9), (8, 6), (5, 3)] {
            let all: Vec<_> = (0..machine).collect();
            let cores = CoreAssignment::share_out(&all, 3);
            assert_eq!((cores.of_nodes(), cores.are_separate()), (of_nodes, true));
            assert!(!cores.stores.is_empty() && !cores.driver.is_empty());
            assert_eq!([cores.driver, cores.stores, cores.nodes.concat()].concat(), all);
        }
    }

    #[test]
    fn on_a_tiny_machine_every_core_counts_as_the_nodes() {
        let cores = CoreAssignment::share_out(&[0, 1, 2, 3], 3);
        assert_eq!((cores.of_nodes(), cores.are_separate()), (4, false));
    }
}
