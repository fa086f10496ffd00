//! The file that says which holder of the epoch this server may succeed.
//!
//! A standby notes each holder that it hears of, and a primary notes itself. The saved map would not
//! do, since it goes on changing after a promotion, and follows the nodes' disks if they go back.

use std::io;
use std::path::Path;

use parking_lot::Mutex;
use snapdex_protocol::record::{DatabaseRecord, FolderId, Succession};
use snapdex_protocol::state_file;

const FILE: &str = "snapdex/succession";

pub struct SuccessionFile {
    folder: FolderId,
    saved: Mutex<Succession>,
}

impl SuccessionFile {
    /// A file that is damaged, or was copied from another folder, counts as none.
    pub fn open(folder: FolderId) -> SuccessionFile {
        let read = state_file::read::<(FolderId, Succession)>(Path::new(FILE)).ok().flatten();
        let saved = read.filter(|(its, _)| *its == folder).unwrap_or_default().1;
        SuccessionFile { folder, saved: Mutex::new(saved) }
    }

    pub fn get(&self) -> Succession {
        *self.saved.lock()
    }

    /// It takes effect in this process even if it cannot be saved.
    pub fn set(&self, succession: Succession) -> io::Result<()> {
        if std::mem::replace(&mut *self.saved.lock(), succession) == succession {
            return Ok(());
        }
        state_file::write(Path::new(FILE), &(self.folder, succession))
    }

    /// Whether this server was the holder, and has heard that a later epoch went to another, as from `record`.
    pub fn is_replaced_in(&self, record: &DatabaseRecord) -> bool {
        let Succession::After(folder, epoch) = self.get() else {
            return self.get() == Succession::Replaced;
        };
        folder == self.folder
            && record.epoch.number > epoch.number
            && record.holder.as_ref().is_some_and(|holder| holder.folder != folder)
    }
}
