//! Noticing the calls of `pg_surgery`, which removes or revives rows for every snapshot at once.
//!
//! It fires no trigger, moves no counter, and logs only page images, as hint bits do. The hook on
//! function calls is not told their arguments, so it puts a function of ours in the callee's place.

use std::cell::Cell;
use std::sync::OnceLock;

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Datum, FunctionCallInfo, Oid};

use super::TableId;
use super::sql_type::bytes;
use super::system_catalogue::{form, owners};

const C_LANGUAGE: u32 = 13;
const SYMBOLS: [&[u8]; 2] = [b"heap_force_kill", b"heap_force_freeze"];

struct InstalledHooks {
    before_surgery: fn(TableId),
    next_filter: pg_sys::needs_fmgr_hook_type,
    next: pg_sys::fmgr_hook_type,
}

static INSTALLED: OnceLock<InstalledHooks> = OnceLock::new();

thread_local! {
    /// The function in whose place [`operate`] is about to be called.
    static REPLACED: Cell<pg_sys::PGFunction> = const { Cell::new(None) };
}

/// `before_surgery` gets the table whose rows or long values are about to be changed.
pub fn install_hooks(before_surgery: fn(TableId)) {
    // SAFETY: the library is being loaded, and is never unloaded.
    unsafe {
        let hooks = InstalledHooks {
            before_surgery,
            next_filter: pg_sys::needs_fmgr_hook,
            next: pg_sys::fmgr_hook,
        };
        if INSTALLED.set(hooks).is_ok() {
            pg_sys::needs_fmgr_hook = Some(needs_hook);
            pg_sys::fmgr_hook = Some(on_call);
        }
    }
}

fn installed() -> &'static InstalledHooks {
    INSTALLED.get().expect("it is set before the hooks")
}

/// These three have no `pg_guard`, so that errors pass through them unchanged.
unsafe extern "C-unwind" fn needs_hook(function: Oid) -> bool {
    // SAFETY: the next hook gets our own argument.
    unsafe { is_surgery(function) || installed().next_filter.is_some_and(|next| next(function)) }
}

unsafe extern "C-unwind" fn on_call(
    event: pg_sys::FmgrHookEventType::Type,
    callee: *mut pg_sys::FmgrInfo,
    state: *mut Datum,
) {
    // SAFETY: the next hook gets our own arguments. PostgreSQL calls the address as soon as we return.
    unsafe {
        if let Some(next) = installed().next {
            next(event, callee, state);
        }
        if event == pg_sys::FmgrHookEventType::FHET_START && is_surgery((*callee).fn_oid) {
            REPLACED.set((*callee).fn_addr.replace(operate));
        }
    }
}

unsafe extern "C-unwind" fn operate(call: FunctionCallInfo) -> Datum {
    let replaced = REPLACED.take().expect("the hook has just set it");
    // SAFETY: it gets its own call, whose first argument is a `regclass`.
    unsafe {
        (*(*call).flinfo).fn_addr = Some(replaced);
        report((*(*call).args.as_ptr()).value.value() as u32);
        replaced(call)
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn report(relation: u32) {
    let owner = owners(pg_sys::RelationRelationId, relation.into())
        .into_iter()
        .map(|it| TableId(it.1.into()));
    let mut with_toast = owner.filter(|it| it.toast() == Some(TableId(relation)));
    (installed().before_surgery)(with_toast.next().unwrap_or(TableId(relation)));
}

#[pg_guard]
unsafe extern "C-unwind" fn is_surgery(function: Oid) -> bool {
    if function.to_u32() < pg_sys::FirstNormalObjectId {
        return false;
    }
    let cache = pg_sys::SysCacheIdentifier::PROCOID as _;
    // SAFETY: the entry is a row of `pg_proc`, whose source is a text, and is read before it is released.
    unsafe {
        let Some(entry) = pg_sys::SearchSysCache1(cache, function.into()).as_mut() else {
            return false;
        };
        let row = form::<pg_sys::FormData_pg_proc>(entry);
        let column = pg_sys::Anum_pg_proc_prosrc as _;
        let is_it = (*row).prolang.to_u32() == C_LANGUAGE
            && (*row).prorettype == pg_sys::VOIDOID
            && SYMBOLS
                .contains(&&*bytes(pg_sys::SysCacheGetAttr(cache, entry, column, &mut false)));
        pg_sys::ReleaseSysCache(entry);
        is_it
    }
}
