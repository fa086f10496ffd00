//! What every Snapdex process needs from the operating system: memory, files, and priorities for its threads.

pub mod disk_budget;
pub mod memory;
pub mod open_files;
pub mod priority;
pub mod stolen_time;
