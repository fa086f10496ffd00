//! Linux's epoll in edge-triggered mode, as Tokio uses it: a source is reported once for each event.

use std::collections::BTreeMap;
use std::os::fd::RawFd;

use super::SimulatedOs;
use super::ids::{EventFdId, PollerId, SocketId};
use super::threads::WaitCondition;

/// What can be watched.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum PollSource {
    Socket(SocketId),
    Bell(EventFdId),
}

/// Each descriptor of a source is watched apart.
pub type PollRegistration = (PollSource, RawFd);

#[derive(Default)]
pub struct EpollInstances {
    /// For each poller, what it has yet to report.
    notified: Vec<Vec<PollRegistration>>,
    /// Who watches what, and by what token they know it.
    watchers: BTreeMap<PollRegistration, (PollerId, u64)>,
    event_fds: usize,
}

impl EpollInstances {
    pub fn add_poller(&mut self) -> PollerId {
        self.notified.push(Vec::new());
        PollerId(self.notified.len() - 1)
    }

    pub fn add_event_fd(&mut self) -> EventFdId {
        self.event_fds += 1;
        EventFdId(self.event_fds)
    }

    pub fn unwatch(&mut self, watched: PollRegistration) {
        if let Some((poller, _)) = self.watchers.remove(&watched) {
            self.notified[poller.0].retain(|&other| other != watched);
        }
    }
}

impl SimulatedOs {
    pub(super) fn watch(&mut self, watched: PollRegistration, poller: PollerId, token: u64) {
        self.pollers.watchers.insert(watched, (poller, token));
        if let (socket @ PollSource::Socket(_), _) = watched {
            self.notify(socket);
        }
    }

    /// Tells the epoll instances that watch `source` that something has happened to it.
    pub(super) fn notify(&mut self, source: PollSource) {
        let watchers = self.pollers.watchers.range((source, 0)..=(source, RawFd::MAX));
        let watchers: Vec<_> = watchers.map(|(watched, (poller, _))| (*watched, *poller)).collect();
        for (watched, poller) in watchers {
            if self.readiness(source) != 0 && !self.pollers.notified[poller.0].contains(&watched) {
                self.pollers.notified[poller.0].push(watched);
                self.wake(WaitCondition::Poller(poller), 1);
            }
        }
    }

    /// Takes the next report, as a token and its flags.
    pub(super) fn poll(&mut self, poller: PollerId) -> Option<(u64, i32)> {
        let watched = self.pollers.notified[poller.0].pop()?;
        Some((self.pollers.watchers[&watched].1, self.readiness(watched.0)))
    }

    fn readiness(&self, source: PollSource) -> i32 {
        match source {
            PollSource::Socket(socket) => self.network.readiness(socket),
            PollSource::Bell(_) => libc::EPOLLIN,
        }
    }
}
