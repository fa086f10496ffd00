//! Real members on simulated disks and a simulated network, all driven by one seed.
//!
//! `chaos.rs` throws random faults at a [`World`], and `stories.rs` and `moves.rs` arrange
//! particular ones. In any case the `Judge` sees every step. `SNAPDEX_SEEDS=from..to` chooses other seeds.

mod chaos;
mod judge;
mod machine;
mod moves;
mod pairs;
mod stories;
mod succession;
mod world;
