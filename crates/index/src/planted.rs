//! Bugs that are planted on purpose, so that the tests can show that they would catch them.
//!
//! They exist only under the feature `planted-bugs`, which only this crate's tests ask for, and even
//! then each is off until a thread plants it for itself.

/// A mistake that would be easy to make, and that would give wrong answers only now and then.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    /// Cleanup takes the horizon to be one position later than the proof does.
    HorizonOffByOne,
    /// A checkpoint leaves out side records that the horizon has passed, while their versions stay.
    SideRecordDroppedEarly,
    /// A batch of the feed is taken although the one before it never came.
    LostBatchTakenAsApplied,
}

#[cfg(feature = "planted-bugs")]
thread_local!(static PLANTED: std::cell::Cell<Option<Bug>> = const { std::cell::Cell::new(None) });

#[cfg(feature = "planted-bugs")]
impl Bug {
    /// Switches the bug on, for the rest of this thread's life.
    pub fn plant(self) {
        PLANTED.set(Some(self));
    }

    pub(crate) fn is_planted(self) -> bool {
        PLANTED.get() == Some(self)
    }
}

#[cfg(not(feature = "planted-bugs"))]
impl Bug {
    pub(crate) fn is_planted(self) -> bool {
        false
    }
}
