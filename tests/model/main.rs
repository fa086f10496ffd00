//! Exhaustive model checking of five protocols. The simulations sample histories, and these tests explore
//! all of them within small bounds.
//!
//! `visibility` models commit, the feed and cleanup. `rejoin` models Raft with disks that are rolled back
//! and with membership changes. `refounding` models how the map's Raft group is replaced. Each calls the product's real rule, and models its environment.
//! `epochs` models which database the cluster follows. Its record is compared with the product's.
//! `failover` models how replicas undo the commits that a promoted standby lacks.
//!
//! A model that finds no violation may be too weak to find one. So each model lists its *safeguards*, the
//! conditions that the design says are needed. For each safeguard, a test removes it and requires a history
//! that breaks a promise. The ignored tests are the same with larger bounds:
//!
//! ```text
//! cargo test -p snapdex-model -- --include-ignored --nocapture
//! ```

mod epochs;
mod failover;
mod refounding;
mod rejoin;
mod visibility;

use std::fmt::Debug;
use std::hash::Hash;
use std::time::Instant;

use stateright::{Checker, HasDiscoveries, Model};

#[global_allocator]
static ALLOCATOR: snapdex_runtime::memory::Allocator = snapdex_runtime::memory::Allocator;

fn threads() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from).min(8)
}

/// Visits every state. What must always hold does, and what must be possible happens.
fn holds<M>(model: M)
where
    M: Model<
            State: Clone + Debug + Hash + PartialEq + Send + Sync,
            Action: Clone + Debug + PartialEq,
        >,
    M: Debug + Send + Sync + 'static,
{
    let start = Instant::now();
    let builder = model.checker().threads(threads()).finish_when(HasDiscoveries::AnyFailures);
    let checker = builder.spawn_dfs().join();
    checker.assert_properties();
    let model = checker.model();
    let states = checker.unique_state_count();
    println!("{model:?}: {states} states in {:.0?}", start.elapsed());
}

/// Requires a history that breaks the property `name`, and prints a short one.
fn breaks<M>(model: M, name: &'static str)
where
    M: Model<
            State: Clone + Debug + Hash + PartialEq + Send + Sync,
            Action: Clone + Debug + PartialEq,
        >,
    M: Debug + Send + Sync + 'static,
{
    let builder = model.checker().threads(threads());
    let checker = builder.finish_when(HasDiscoveries::AnyOf([name].into())).spawn_bfs().join();
    let history = checker.assert_any_discovery(name).into_actions();
    let model = checker.model();
    let states = checker.unique_state_count();
    println!(
        "{model:?}: not {name:?} in {} steps, after {states} states: {history:?}",
        history.len()
    );
}
