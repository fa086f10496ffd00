//! What every Snapdex process needs from the operating system: memory, and priorities for its threads.

pub mod memory;
pub mod priority;
pub mod stolen_time;
