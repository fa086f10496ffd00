//! Tails, sealed segments and merged ones must all say what a plain list of rows says.

mod files;
mod memory;
mod model;
mod ranges;
mod rows;
mod seal_and_merge_equivalence;
mod tails;
mod views;
