//! Snapdex as a PostgreSQL extension. So far it has only its settings.

#[expect(dead_code)]
mod settings;

pgrx::pg_module_magic!();

/// PostgreSQL calls this when it loads the library.
#[pgrx::pg_guard]
pub extern "C-unwind" fn _PG_init() {
    settings::define();
}
