//! Linux's epoll, as Tokio uses it: a source is reported once each time that something happens to it.

use std::collections::BTreeMap;
use std::os::fd::RawFd;

use super::Host;
use super::ids::{BellId, PollerId, SocketId};
use super::threads::Event;

/// What can be watched.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Source {
    Socket(SocketId),
    Bell(BellId),
}

/// Each descriptor of a source is watched apart.
pub type Watched = (Source, RawFd);

#[derive(Default)]
pub struct Pollers {
    /// For each poller, what it has yet to report.
    stirred: Vec<Vec<Watched>>,
    /// Who watches what, and by what token they know it.
    watchers: BTreeMap<Watched, (PollerId, u64)>,
    bells: usize,
}

impl Pollers {
    pub fn add_poller(&mut self) -> PollerId {
        self.stirred.push(Vec::new());
        PollerId(self.stirred.len() - 1)
    }

    pub fn add_bell(&mut self) -> BellId {
        self.bells += 1;
        BellId(self.bells)
    }

    pub fn unwatch(&mut self, watched: Watched) {
        if let Some((poller, _)) = self.watchers.remove(&watched) {
            self.stirred[poller.0].retain(|&other| other != watched);
        }
    }
}

impl Host {
    pub(super) fn watch(&mut self, watched: Watched, poller: PollerId, token: u64) {
        self.pollers.watchers.insert(watched, (poller, token));
        if let (socket @ Source::Socket(_), _) = watched {
            self.stir(socket);
        }
    }

    /// Tells whoever watches `source` that something has happened to it.
    pub(super) fn stir(&mut self, source: Source) {
        let watchers = self.pollers.watchers.range((source, 0)..=(source, RawFd::MAX));
        let watchers: Vec<_> = watchers.map(|(watched, (poller, _))| (*watched, *poller)).collect();
        for (watched, poller) in watchers {
            if self.readiness(source) != 0 && !self.pollers.stirred[poller.0].contains(&watched) {
                self.pollers.stirred[poller.0].push(watched);
                self.wake(Event::Poller(poller), 1);
            }
        }
    }

    /// Takes the next report, as a token and its flags.
    pub(super) fn poll(&mut self, poller: PollerId) -> Option<(u64, i32)> {
        let watched = self.pollers.stirred[poller.0].pop()?;
        Some((self.pollers.watchers[&watched].1, self.readiness(watched.0)))
    }

    fn readiness(&self, source: Source) -> i32 {
        match source {
            Source::Socket(socket) => self.network.readiness(socket),
            Source::Bell(_) => libc::EPOLLIN,
        }
    }
}
