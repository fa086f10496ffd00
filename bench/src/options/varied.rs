//! The options of `varied` and `cliffs`.

use std::path::PathBuf;

use clap::Args;

#[derive(Debug, Args)]
#[command(next_help_heading = "Options of varied and cliffs")]
pub struct VariedOptions {
    /// Run only the kinds whose names contain one of these, and load only their tables
    #[arg(long, value_name = "TEXT,...", value_delimiter = ',')]
    pub kinds: Vec<String>,
    /// Print the schemas and some requests of each kind, and run nothing
    #[arg(long)]
    pub print: bool,
    /// Record a profile of the node under each kind with perf, into --dir
    // This shows where a kind's time goes. It is off because it needs perf and disturbs the
    // figures, by an amount that has not been measured. Turn it on to find out why a kind is slow.
    // See journal/varied.md.
    #[arg(long)]
    pub profile: bool,
    /// Compare this run with the other system's, whose output is in this file
    #[arg(long, value_name = "FILE", requires = "seed")]
    pub against: Option<PathBuf>,
    /// Compare the runs of both systems whose output is in these files, and run nothing
    #[arg(long, value_name = "FILE", num_args = 1..)]
    pub compare: Vec<PathBuf>,
}
