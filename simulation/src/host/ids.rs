//! Identifiers of the simulated operating system's objects. Each is an index into a list that only grows.

/// A computer, with one address and one disk. The clients and the faults run on number 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct MachineId(pub u8);

/// One run of a program on a machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProcessId(pub usize);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ThreadId(pub usize);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct SocketId(pub usize);

/// An epoll instance.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct PollerId(pub usize);

/// An eventfd, by which one thread wakes another's poller.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct EventFdId(pub usize);
