//! A replica, reduced to its newest view, its undo log, its horizon and its chain of incarnations.

use super::{Event, Failovers, Record, Safeguard};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Replica {
    pub position: u64,
    /// Each epoch that it has followed, with its first position.
    chain: Vec<(u8, u64)>,
    newest: u8,
    /// The commits after the horizon, by position.
    undo_log: Vec<(u64, u8)>,
    horizon: u64,
    /// The fork to which it could not go back.
    pub failure: Option<Record>,
    /// How many promotions have undone some commit.
    pub rewinds: u8,
}

impl Replica {
    pub fn new() -> Replica {
        Replica { chain: vec![(0, 0)], ..Replica::default() }
    }

    pub fn epoch(&self) -> u8 {
        self.chain[self.chain.len() - 1].0
    }

    /// Applies `record`, which follows `after` in some server's log.
    pub fn take(&mut self, model: &Failovers, after: Record, record: Record) {
        if after.position < self.position {
            if (model.has(Safeguard::HorizonKeepsFork) && self.horizon > after.position)
                || (model.has(Safeguard::SharesFork) && !self.shares(after))
            {
                self.failure = Some(after);
                return;
            }
            let rewound = self.view_at(after.position);
            self.rewinds += u8::from(rewound != self.newest);
            self.newest = rewound;
            self.undo_log.retain(|&(at, _)| at <= after.position);
            self.chain.retain(|&(_, since)| since <= after.position);
        }
        assert!(record.position > self.position, "a replica's position only grows");
        self.position = record.position;
        match record.event {
            Event::Commit(commit) => {
                self.newest |= commit;
                self.undo_log.push((record.position, commit));
            }
            Event::Horizon(horizon) => {
                self.horizon = self.horizon.max(horizon);
                self.undo_log.retain(|&(at, _)| at > horizon);
            }
            Event::Promotion => self.chain.push((record.epoch, after.position + 1)),
        }
    }

    /// The commits that it shows at the snapshot of `record`, if it answers there.
    pub fn answer(&self, record: Record) -> Option<u8> {
        let is_kept = (self.horizon..=self.position).contains(&record.position);
        (is_kept && self.shares(record)).then(|| self.view_at(record.position))
    }

    fn view_at(&self, position: u64) -> u8 {
        let later = self.undo_log.iter().filter(|&&(at, _)| at > position);
        later.fold(self.newest, |view, (_, commit)| view & !commit)
    }

    fn shares(&self, record: Record) -> bool {
        let in_force = self.chain.iter().rfind(|&&(_, since)| since <= record.position);
        in_force.is_some_and(|&(epoch, _)| epoch == record.epoch)
    }
}
