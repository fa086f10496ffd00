//! Tails, sealed segments and merged ones must all say what a plain list of rows says.

mod agreement;
mod files;
mod model;
mod ranges;
mod rows;
mod tails;
mod views;
