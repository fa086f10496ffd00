//! What cannot be compared with PostgreSQL: the contract with the host, interruptions, limits and
//! hostile input. SQL's results are compared with PostgreSQL's in the workspace's `tests/parity`.

mod differences;
mod host;
mod hostile;
mod interruptions;
mod server;

/// It lets sessions measure their statements.
#[global_allocator]
static ALLOCATOR: snapdex_runtime::memory::Allocator = snapdex_runtime::memory::Allocator;
