//! Fuzz targets. Input from a client, a peer or a disk may be refused, but must never cause a panic.
//!
//! The script `run` fuzzes one target. This crate's test only checks that each still accepts its seeds,
//! so that the fuzzer starts from inputs that reach the code.

mod client_input;
mod peer_messages;
mod sample_index;
mod segment_files;

/// Something to fuzz.
pub struct Target {
    /// What `run` calls it.
    pub name: &'static str,
    /// Inputs that are valid.
    pub seeds: fn() -> Vec<Vec<u8>>,
    /// Tries one input. It returns `None` if that is refused, and panics on a bug.
    pub run: fn(&[u8]) -> Option<()>,
}

/// Every target.
pub static TARGETS: [Target; 5] = [
    client_input::REQUEST,
    client_input::QUERY_STRING,
    client_input::TOKEN,
    peer_messages::TARGET,
    segment_files::TARGET,
];

#[test]
fn every_target_accepts_its_seeds() {
    for Target { name, seeds, run } in &TARGETS {
        for seed in seeds() {
            assert!(run(&seed).is_some(), "{name} refuses {}", seed.escape_ascii());
        }
    }
}
