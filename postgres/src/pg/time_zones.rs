//! The files from which the server reads the rules of time zones.

use std::collections::BTreeSet;
use std::ffi::c_char;
use std::path::{Component, Path, PathBuf};
use std::sync::OnceLock;

use pgrx::pg_sys;
use snapdex_query::{Body, ZoneRules};

use super::string;

#[repr(C)]
struct ConfigData {
    name: *mut c_char,
    setting: *mut c_char,
}

unsafe extern "C" {
    /// What `pg_config` prints.
    fn get_configdata(program: *const c_char, count: *mut usize) -> *mut ConfigData;
}

static FOLDER: OnceLock<PathBuf> = OnceLock::new();

/// Finds their folder as the server does, so that any thread can [`read`] them.
pub fn locate() {
    // SAFETY: it returns an array of `count` pairs of strings.
    let setting = |name| unsafe {
        let mut count = 0;
        let program = (&raw const pg_sys::my_exec_path).cast();
        let all = pg_sys::ffi::pg_guard_ffi_boundary(|| get_configdata(program, &mut count));
        let mut all = std::slice::from_raw_parts(all, count).iter();
        let found = all.find(|it| string(it.name).as_deref() == Some(name));
        found.and_then(|it| string(it.setting)).unwrap_or_default()
    };
    let options = setting("CONFIGURE");
    let of_system = options.split('\'').find_map(|it| it.strip_prefix("--with-system-tzdata="));
    let own = || Path::new(&setting("SHAREDIR")).join("timezone");
    FOLDER.get_or_init(|| of_system.map_or_else(own, PathBuf::from));
}

/// The TZif file of a zone, if the server has one.
pub fn read(name: &str) -> std::io::Result<Option<Vec<u8>>> {
    let is_within = Path::new(name).components().all(|it| matches!(it, Component::Normal(_)));
    let path = FOLDER.get().map(|folder| folder.join(name));
    path.filter(|it| is_within && it.is_file()).map(std::fs::read).transpose()
}

/// The names and the files of the zones in a search's body, as far as those can be read.
pub fn named_in(body: &str) -> Vec<(String, Vec<u8>)> {
    let given = Body::parse(body).unwrap_or_default().time_zones();
    let names = BTreeSet::from_iter(given.iter().filter_map(|it| ZoneRules::proper_name(it)));
    names.into_iter().filter_map(|name| read(&name).ok()?.map(|file| (name, file))).collect()
}
