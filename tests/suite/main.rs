//! Tests of whole clusters: one module a subject, in one binary so that they run side by side.

mod bad_input;
mod cache;
mod checkpoint_transfer;
mod cleanup;
mod clock_jumps;
mod command_line;
mod commit_quorums;
mod damage;
mod differential;
mod full_disks;
mod hedging;
mod hostile;
mod hosts;
mod http;
mod huge_transaction;
mod lost_disks;
mod map_histories;
mod nodes;
mod overload;
mod postgres;
mod rebuild;
mod sample_table;
mod shard_pruning;
mod slow_searches;
mod status;
mod third_party_clients;
