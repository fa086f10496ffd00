//! Tests of whole clusters: one module a subject, in one binary so that they run side by side.

mod bad_input;
mod bulk;
mod cache;
mod checkpoint_transfer;
mod cleanup;
mod clients;
mod clocks;
mod command_line;
mod damage;
mod differential;
mod full_disks;
mod hedging;
mod hostile;
mod hosts;
mod http;
mod lost_disks;
mod majorities;
mod nodes;
mod overload;
mod postgres;
mod pruning;
mod rebuild;
mod sample_table;
mod slow_searches;
mod status;
