//! The real rejoin state, interned so that it is cheap enough to be in millions of model states.
//!
//! It has far fewer distinct values than the model has states. So values are shared and identified by their
//! hashes, as the checker's states are, and each thread caches the result of each transition.

use std::cell::RefCell;
use std::hash::{BuildHasher, Hash, Hasher};
use std::ops::Deref;
use std::sync::Arc;

use foldhash::HashMap;
use snapdex_consensus::rejoin_rule::RejoinState;

const REMEMBERED: usize = 1 << 16;

thread_local! {
    static OUTCOMES: RefCell<HashMap<(u64, u64), InternedRejoinState>> = RefCell::default();
}

#[derive(Clone, Debug)]
pub struct InternedRejoinState {
    hash: u64,
    /// None for a member that is whole.
    rejoin: Option<Arc<RejoinState>>,
}

impl InternedRejoinState {
    /// A member whose term has reached its floor has no more use for that, so all are alike.
    pub const WHOLE: InternedRejoinState = InternedRejoinState { hash: 0, rejoin: None };

    pub fn of(rejoin: RejoinState) -> InternedRejoinState {
        if rejoin.is_recovered() {
            InternedRejoinState::WHOLE
        } else {
            InternedRejoinState { hash: hash(&rejoin), rejoin: Some(rejoin.into()) }
        }
    }

    /// The rule after `update`, which must depend on nothing but `news`.
    pub fn after(
        &self,
        news: impl Hash,
        update: impl FnOnce(&mut RejoinState),
    ) -> InternedRejoinState {
        let Some(rejoin) = &self.rejoin else { return InternedRejoinState::WHOLE };
        OUTCOMES.with_borrow_mut(|outcomes| {
            if outcomes.len() == REMEMBERED {
                outcomes.clear();
            }
            let work_out = || {
                let mut rejoin = RejoinState::clone(rejoin);
                update(&mut rejoin);
                InternedRejoinState::of(rejoin)
            };
            outcomes.entry((self.hash, hash(news))).or_insert_with(work_out).clone()
        })
    }
}

fn hash(value: impl Hash) -> u64 {
    foldhash::quality::FixedState::default().hash_one(value)
}

impl Deref for InternedRejoinState {
    type Target = RejoinState;

    fn deref(&self) -> &RejoinState {
        static WHOLE: RejoinState = RejoinState::recovered();
        self.rejoin.as_deref().unwrap_or(&WHOLE)
    }
}

impl PartialEq for InternedRejoinState {
    fn eq(&self, other: &InternedRejoinState) -> bool {
        self.hash == other.hash
    }
}

impl Hash for InternedRejoinState {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.hash.hash(hasher);
    }
}
