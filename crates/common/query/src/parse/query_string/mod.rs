//! The queries whose text has a syntax of its own.
//!
//! [`simple`] and [`classic`] each read a syntax, and [`leaves`] makes the queries for the words,
//! phrases and patterns that they find.

pub mod classic;
mod leaves;
mod lexer;
pub mod simple;
