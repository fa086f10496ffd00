//! One snapshot has one answer, however its rows are laid out.

mod aggregation;
mod agreement;
mod bounds;
mod cache;
mod counting;
mod extremes;
mod layout;
mod limits;
mod notes;
mod provisional;
mod requests;
mod rounds;
mod rows;
mod sorting;
