//! Real members on simulated disks and a simulated network, all driven by one seed.
//!
//! `chaos.rs` throws random faults at a [`SimulatedGroup`], and `scenarios.rs` and `conf_change.rs` arrange
//! particular ones. In any case the `InvariantChecker` sees every step. `SNAPDEX_SEEDS=from..to` chooses other seeds.

mod chaos;
mod conf_change;
mod invariants;
mod leader_transfer;
mod machine;
mod nonsense;
mod random_faults;
mod restarts_with_one_member_down;
mod restores;
mod scenarios;
mod simulated_group;
mod witness;
