//! TCP between the machines.
//!
//! Each socket has a queue of segments in flight to its peer, which arrive in order or not at all. That is
//! how a bad network looks to a program: a lost packet delays all later ones until it is retransmitted, a
//! cut delays them until it is repaired, and a connection can break after any prefix of its data. The
//! network makes no duplicates, but the product's own retries do.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::ops::Range;
use std::time::Duration;

use libc::{EAGAIN, ECONNREFUSED, ECONNRESET, EPOLLERR, EPOLLHUP, EPOLLIN, EPOLLOUT, EPOLLRDHUP};
use rand::RngExt;

use super::SimulatedOs;
use super::epoll::PollSource;
use super::ids::{MachineId, ProcessId, SocketId};
use super::ports::UnsentSegments;
use super::threads::TimerEvent;

const RESEND_MICROS: Range<u64> = 200_000..400_000;
const FIRST_FREE_PORT: usize = 32_768;

/// How the network is behaving.
#[derive(Clone)]
pub struct NetworkConditions {
    pub delay_micros: Range<u64>,
    /// The chance that a segment has to be sent again.
    pub loss: f64,
    /// The chance that a segment breaks its connection.
    pub breakage: f64,
    /// Nothing passes from the first of each pair to the second.
    pub cuts: BTreeSet<(MachineId, MachineId)>,
}

#[derive(Default)]
pub struct Network {
    conditions: NetworkConditions,
    sockets: Vec<Socket>,
    listeners: BTreeMap<SocketAddrV4, SocketId>,
    /// The ports that are sending, each with the sockets that take turns at it.
    pub(super) busy_ports: BTreeMap<MachineId, VecDeque<SocketId>>,
    bytes_sent: BTreeMap<(MachineId, MachineId), u64>,
}

pub struct Socket {
    pub local: SocketAddrV4,
    pub remote: SocketAddrV4,

    /// How many copies of its descriptor are open, beside the first.
    pub copies: u32,
    pub unsent: UnsentSegments,
    process: ProcessId,
    state: SocketState,
    peer: Option<SocketId>,
    received: VecDeque<u8>,
    /// With the time at which each is due.
    sent: VecDeque<(Duration, TcpSegment)>,
}

enum SocketState {
    New,
    Listening(VecDeque<SocketId>),
    Open,
    /// The peer has sent all that it will.
    Finished,
    Failed(i32),
    Closed,
}

pub(super) enum TcpSegment {
    Connect,
    Accept,
    Data(Vec<u8>),
    Finish,
    Reset,
}

impl TcpSegment {
    pub(super) fn size_bytes(&self) -> usize {
        if let TcpSegment::Data(bytes) = self { bytes.len() } else { 0 }
    }
}

impl Default for NetworkConditions {
    fn default() -> Self {
        NetworkConditions { delay_micros: 50..500, loss: 0.0, breakage: 0.0, cuts: BTreeSet::new() }
    }
}

impl MachineId {
    pub fn address(self, port: u16) -> SocketAddrV4 {
        SocketAddrV4::new(Ipv4Addr::new(10, 0, 0, self.0), port)
    }

    fn at(address: SocketAddrV4) -> MachineId {
        MachineId(address.ip().octets()[3])
    }
}

impl Network {
    pub fn socket(&mut self, id: SocketId) -> &mut Socket {
        &mut self.sockets[id.0]
    }

    /// As epoll's flags.
    pub fn readiness(&self, id: SocketId) -> i32 {
        let socket = &self.sockets[id.0];
        let writable = if socket.unsent.room_bytes() > 0 { EPOLLOUT } else { 0 };
        match &socket.state {
            SocketState::Listening(backlog) if !backlog.is_empty() => EPOLLIN,
            SocketState::New | SocketState::Listening(_) | SocketState::Closed => 0,
            SocketState::Open if socket.received.is_empty() => writable,
            SocketState::Open => EPOLLIN | writable,
            SocketState::Finished => EPOLLIN | writable | EPOLLRDHUP,
            SocketState::Failed(_) => EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLHUP | EPOLLERR,
        }
    }

    pub fn listen(&mut self, id: SocketId) {
        self.sockets[id.0].state = SocketState::Listening(VecDeque::new());
        self.listeners.insert(self.sockets[id.0].local, id);
    }

    fn add(&mut self, process: ProcessId, local: SocketAddrV4) -> SocketId {
        let (copies, unsent, peer, received, sent) = Default::default();
        let remote = local;
        let state = SocketState::New;
        let socket = Socket { local, remote, copies, unsent, process, state, peer, received, sent };
        self.sockets.push(socket);
        SocketId(self.sockets.len() - 1)
    }
}

impl Socket {
    pub fn error(&self) -> Option<i32> {
        if let SocketState::Failed(error) = self.state { Some(error) } else { None }
    }

    fn drop_segments(&mut self) {
        self.unsent.clear();
        self.sent.clear();
    }

    pub fn accept(&mut self) -> Result<SocketId, i32> {
        let SocketState::Listening(backlog) = &mut self.state else { return Err(libc::EINVAL) };
        backlog.pop_front().ok_or(EAGAIN)
    }

    pub fn receive(&mut self, buffer: &mut [u8]) -> Result<usize, i32> {
        let received = self.received.make_contiguous();
        let count = buffer.len();
        let count = count.min(received.len());
        buffer[..count].copy_from_slice(&received[..count]);
        self.received.drain(..count);
        match (count, &self.state) {
            (1.., _) | (0, SocketState::Finished) => Ok(count),
            (0, _) => Err(self.error().unwrap_or(EAGAIN)),
        }
    }
}

impl SimulatedOs {
    pub fn conditions(&mut self) -> &mut NetworkConditions {
        &mut self.network.conditions
    }

    /// How much the first machine has sent to the second.
    pub fn bytes_sent(&self, link: (MachineId, MachineId)) -> u64 {
        self.network.bytes_sent.get(&link).copied().unwrap_or(0)
    }

    pub(super) fn open_socket(&mut self) -> SocketId {
        let port = FIRST_FREE_PORT + self.network.sockets.len() % FIRST_FREE_PORT;
        self.network.add(self.current_process(), self.current_machine().address(port as u16))
    }

    pub(super) fn connect(&mut self, id: SocketId, to: SocketAddrV4) {
        self.network.socket(id).remote = to;
        self.post(id, TcpSegment::Connect);
    }

    pub(super) fn send(&mut self, id: SocketId, mut bytes: Vec<u8>) -> Result<usize, i32> {
        self.network.socket(id).error().map_or(Ok(()), Err)?;
        let socket = self.network.socket(id);
        let link = (MachineId::at(socket.local), MachineId::at(socket.remote));
        match socket.unsent.room_bytes() {
            0 => return Err(EAGAIN),
            room_bytes => bytes.truncate(room_bytes),
        }
        *self.network.bytes_sent.entry(link).or_default() += bytes.len() as u64;
        bytes.iter().for_each(|&byte| self.imprint(byte.into()));
        let count = bytes.len();
        self.post(id, TcpSegment::Data(bytes));
        Ok(count)
    }

    /// Says that nothing more will be sent.
    pub(super) fn finish(&mut self, id: SocketId) {
        if matches!(self.network.socket(id).state, SocketState::Open | SocketState::Finished) {
            self.post(id, TcpSegment::Finish);
        }
    }

    pub(super) fn close_socket(&mut self, id: SocketId) {
        self.finish(id);
        let socket = self.network.socket(id);
        socket.received = VecDeque::new();
        match std::mem::replace(&mut socket.state, SocketState::Closed) {
            SocketState::New => socket.drop_segments(),
            SocketState::Listening(backlog) => {
                self.network.listeners.retain(|_, listener| *listener != id);
                backlog.into_iter().for_each(|unaccepted| self.close_socket(unaccepted));
            }
            _ => {}
        }
    }

    pub(super) fn close_sockets_of(&mut self, process: ProcessId) {
        for id in (0..self.network.sockets.len()).map(SocketId) {
            if self.network.socket(id).process == process {
                self.close_socket(id);
            }
        }
    }

    pub(super) fn drop_segments_from(&mut self, machine: MachineId) {
        let sockets = self.network.sockets.iter_mut();
        sockets.filter(|it| MachineId::at(it.local) == machine).for_each(Socket::drop_segments);
    }

    fn post(&mut self, from: SocketId, segment: TcpSegment) {
        let socket = self.network.socket(from);
        let sender = MachineId::at(socket.local);
        if socket.unsent.is_empty() && self.machine(sender).port_megabits.is_none() {
            self.launch_segment(from, segment, Duration::ZERO);
        } else {
            self.queue_at_port(sender, from, segment);
        }
    }

    /// Puts a segment on its way, which it begins after `wait`.
    pub(super) fn launch_segment(&mut self, from: SocketId, segment: TcpSegment, wait: Duration) {
        let sender = MachineId::at(self.network.socket(from).local);
        let delay = self.draw_delay(self.network.conditions.delay_micros.clone());
        let due = self.now + wait + delay + self.machine(sender).send_delay;
        let sent = &mut self.network.socket(from).sent;
        sent.push_back((due, segment));
        if sent.len() == 1 {
            self.threads.set_alarm(due, TimerEvent::Arrival(from));
        }
    }

    /// Delivers the segments of `from` that are due, and sets an alarm for the rest.
    pub(super) fn carry(&mut self, from: SocketId) {
        while let Some(&(due, _)) = self.network.socket(from).sent.front() {
            if due > self.now {
                return self.threads.set_alarm(due, TimerEvent::Arrival(from));
            }
            if self.is_lost(from) {
                let again = self.now + self.draw_micros(RESEND_MICROS);
                return self.threads.set_alarm(again, TimerEvent::Arrival(from));
            }
            let socket = self.network.socket(from);
            let ((_, segment), peer) = (socket.sent.pop_front().expect("it is there"), socket.peer);
            match peer {
                None => self.knock(from),
                Some(peer) if self.random.random_bool(self.network.conditions.breakage) => {
                    self.fail(from, ECONNRESET);
                    self.post(from, TcpSegment::Reset);
                    self.post(peer, TcpSegment::Reset);
                }
                Some(peer) => self.deliver(peer, segment),
            }
        }
    }

    fn is_lost(&mut self, from: SocketId) -> bool {
        let Socket { local, remote, .. } = *self.network.socket(from);
        let from = MachineId::at(local);
        let to = MachineId::at(remote);
        !self.machine(to).is_on
            || self.network.conditions.cuts.contains(&(from, to))
            || self.random.random_bool(self.network.conditions.loss)
    }

    /// A request to connect arrives.
    fn knock(&mut self, caller: SocketId) {
        let Socket { local: from, remote: to, .. } = *self.network.socket(caller);
        let Some(&listener) = self.network.listeners.get(&to) else {
            return self.fail(caller, ECONNREFUSED);
        };
        let process = self.network.socket(listener).process;
        let callee = self.network.add(process, to);
        let socket = self.network.socket(callee);
        (socket.remote, socket.peer, socket.state) = (from, Some(caller), SocketState::Open);
        self.network.socket(caller).peer = Some(callee);
        self.post(callee, TcpSegment::Accept);
        if let SocketState::Listening(backlog) = &mut self.network.socket(listener).state {
            backlog.push_back(callee);
        }
        self.notify(PollSource::Socket(listener));
    }

    fn deliver(&mut self, to: SocketId, segment: TcpSegment) {
        let socket = self.network.socket(to);
        match (segment, &socket.state) {
            (TcpSegment::Reset, _) => return self.fail(to, ECONNRESET),
            (_, SocketState::Closed | SocketState::Failed(_)) => {
                return self.post(to, TcpSegment::Reset);
            }
            (TcpSegment::Connect | TcpSegment::Accept, _) => socket.state = SocketState::Open,
            (TcpSegment::Data(bytes), _) => socket.received.extend(bytes),
            (TcpSegment::Finish, _) => socket.state = SocketState::Finished,
        }
        self.notify(PollSource::Socket(to));
    }

    fn fail(&mut self, id: SocketId, error: i32) {
        let socket = self.network.socket(id);
        socket.unsent.clear();
        socket.sent.retain(|(_, segment)| matches!(segment, TcpSegment::Reset));
        if !matches!(socket.state, SocketState::Closed) {
            socket.state = SocketState::Failed(error);
            self.notify(PollSource::Socket(id));
        }
    }
}
