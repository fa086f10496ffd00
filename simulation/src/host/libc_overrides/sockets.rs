//! Sockets that never block, epoll and eventfd: what Tokio needs, over IPv4.

use std::ffi::{c_int, c_uint, c_void};
use std::net::SocketAddrV4;
use std::time::Duration;

use libc::{epoll_event, iovec, msghdr, sockaddr_in, socklen_t};

use super::{take_over, to_c};
use crate::host::epoll::PollSource;
use crate::host::ids::{EventFdId, PollerId, SocketId};
use crate::host::threads::{WaitCondition, maybe_give_way, wait};
use crate::host::with;

/// A simulated descriptor has its kind from this bit up, far above any real one.
const KIND_SHIFT: u32 = 28;
/// Between its id and its kind are bits that tell a copy from its original.
const COPY_SHIFT: u32 = 22;

#[derive(Clone, Copy)]
enum SimulatedDescriptor {
    Source(PollSource),
    Poller(PollerId),
}

impl SimulatedDescriptor {
    fn of(number: c_int) -> Option<SimulatedDescriptor> {
        let id = (number & ((1 << COPY_SHIFT) - 1)) as usize;
        match number >> KIND_SHIFT {
            1 => Some(SimulatedDescriptor::Source(PollSource::Socket(SocketId(id)))),
            2 => Some(SimulatedDescriptor::Source(PollSource::Bell(EventFdId(id)))),
            3 => Some(SimulatedDescriptor::Poller(PollerId(id))),
            _ => None,
        }
    }

    fn number(self) -> c_int {
        let (kind, id) = match self {
            SimulatedDescriptor::Source(PollSource::Socket(SocketId(id))) => (1, id),
            SimulatedDescriptor::Source(PollSource::Bell(EventFdId(id))) => (2, id),
            SimulatedDescriptor::Poller(PollerId(id)) => (3, id),
        };
        kind << KIND_SHIFT | id as c_int
    }
}

fn source(number: c_int) -> Option<PollSource> {
    if let SimulatedDescriptor::Source(source) = SimulatedDescriptor::of(number)? {
        Some(source)
    } else {
        None
    }
}

fn socket_id(number: c_int) -> Option<SocketId> {
    if let PollSource::Socket(socket) = source(number)? { Some(socket) } else { None }
}

fn poller_id(number: c_int) -> Option<PollerId> {
    if let SimulatedDescriptor::Poller(poller) = SimulatedDescriptor::of(number)? {
        Some(poller)
    } else {
        None
    }
}

take_over! {
    fn socket(domain: c_int, _kind: c_int, _protocol: c_int) -> c_int {
        let open = || SimulatedDescriptor::Source(PollSource::Socket(with(|host| host.open_socket())));
        (domain == libc::AF_INET).then(|| open().number())
    }

    fn bind(number: c_int, address: *const sockaddr_in, _size: socklen_t) -> c_int {
        let id = socket_id(number)?;
        with(|host| host.network.socket(id).local = from_c(&*address));
        Some(0)
    }

    fn listen(number: c_int, _backlog: c_int) -> c_int {
        let id = socket_id(number)?;
        with(|host| host.network.listen(id));
        Some(0)
    }

    fn accept4(number: c_int, from: *mut sockaddr_in, size: *mut socklen_t, _flags: c_int) -> c_int {
        let id = socket_id(number)?;
        to_c(with(|host| host.network.socket(id).accept()).map(|accepted| {
            let accepted = SimulatedDescriptor::Source(PollSource::Socket(accepted)).number();
            getpeername(accepted, from, size);
            accepted
        }))
    }

    fn connect(number: c_int, to: *const sockaddr_in, _size: socklen_t) -> c_int {
        let id = socket_id(number)?;
        with(|host| host.connect(id, from_c(&*to)));
        to_c(Err(libc::EINPROGRESS))
    }

    fn getsockname(number: c_int, address: *mut sockaddr_in, size: *mut socklen_t) -> c_int {
        let id = socket_id(number)?;
        (*address, *size) = address_to_c(with(|host| host.network.socket(id).local));
        Some(0)
    }

    fn getpeername(number: c_int, address: *mut sockaddr_in, size: *mut socklen_t) -> c_int {
        let id = socket_id(number)?;
        (*address, *size) = address_to_c(with(|host| host.network.socket(id).remote));
        Some(0)
    }

    fn getsockopt(
        number: c_int, _level: c_int, option: c_int, value: *mut c_int, _size: *mut socklen_t
    ) -> c_int {
        let id = socket_id(number)?;
        let error = with(|host| host.network.socket(id).error());
        *value = error.filter(|_| option == libc::SO_ERROR).unwrap_or(0);
        Some(0)
    }

    fn setsockopt(
        number: c_int, level: c_int, option: c_int, value: *const c_void, _size: socklen_t
    ) -> c_int {
        let id = socket_id(number)?;
        if (level, option) == (libc::IPPROTO_TCP, libc::TCP_NOTSENT_LOWAT) {
            let bytes = *value.cast::<c_uint>() as usize;
            with(|host| host.network.socket(id).unsent.low_water_bytes = Some(bytes));
        }
        Some(0)
    }

    fn read(number: c_int, buffer: *mut u8, count: usize) -> isize {
        let id = socket_id(number)?;
        let buffer = std::slice::from_raw_parts_mut(buffer, count);
        to_c(with(|host| host.network.socket(id).receive(buffer)).map(usize::cast_signed))
    }

    fn recv(number: c_int, buffer: *mut u8, count: usize, _flags: c_int) -> isize {
        socket_id(number).map(|_| read(number, buffer, count))
    }

    fn write(number: c_int, bytes: *const u8, count: usize) -> isize {
        source(number).map(|_| writev(number, &iovec { iov_base: bytes as _, iov_len: count }, 1))
    }

    fn send(number: c_int, bytes: *const u8, count: usize, _flags: c_int) -> isize {
        source(number).map(|_| write(number, bytes, count))
    }

    fn sendmsg(number: c_int, message: *const msghdr, _flags: c_int) -> isize {
        source(number).map(|_| writev(number, (*message).msg_iov, (*message).msg_iovlen as c_int))
    }

    fn writev(number: c_int, pieces: *const iovec, count: c_int) -> isize {
        let source = source(number)?;
        let bytes = |piece: &iovec| std::slice::from_raw_parts(piece.iov_base.cast(), piece.iov_len);
        let pieces = std::slice::from_raw_parts(pieces, count as usize).iter();
        let bytes: Vec<u8> = pieces.flat_map(bytes).copied().collect();
        let sent = with(|host| match source {
            PollSource::Socket(id) => host.send(id, bytes),
            PollSource::Bell(_) => {
                host.notify(source);
                Ok(bytes.len())
            }
        });
        maybe_give_way();
        to_c(sent.map(usize::cast_signed))
    }

    fn shutdown(number: c_int, _how: c_int) -> c_int {
        let id = socket_id(number)?;
        with(|host| host.finish(id));
        Some(0)
    }

    fn close(number: c_int) -> c_int {
        if let Some(id) = socket_id(number) {
            with(|host| match &mut host.network.socket(id).copies {
                0 => host.close_socket(id),
                copies => *copies -= 1,
            });
        }
        SimulatedDescriptor::of(number).map(|_| 0)
    }

    fn fcntl(number: c_int, command: c_int, _argument: usize) -> c_int {
        SimulatedDescriptor::of(number).map(|_| match command {
            libc::F_DUPFD_CLOEXEC => {
                let copy = |id| {
                    with(|host| host.network.socket(id).copies += 1);
                    1 << COPY_SHIFT
                };
                number + socket_id(number).map_or(0, copy)
            }
            libc::F_GETFL => libc::O_NONBLOCK,
            _ => 0,
        })
    }

    fn eventfd(_count: c_uint, _flags: c_int) -> c_int {
        Some(SimulatedDescriptor::Source(PollSource::Bell(with(|host| host.pollers.add_event_fd()))).number())
    }

    fn epoll_create1(_flags: c_int) -> c_int {
        Some(SimulatedDescriptor::Poller(with(|host| host.pollers.add_poller())).number())
    }

    // The one real descriptor that Tokio watches is for signals, and none come.
    fn epoll_ctl(poller: c_int, operation: c_int, number: c_int, event: *mut epoll_event) -> c_int {
        let poller = poller_id(poller)?;
        if let Some(source) = source(number) {
            with(|host| match operation {
                libc::EPOLL_CTL_DEL => host.pollers.unwatch((source, number)),
                _ => host.watch((source, number), poller, (*event).u64),
            });
        }
        Some(0)
    }

    fn epoll_wait(poller: c_int, events: *mut epoll_event, most: c_int, timeout_ms: c_int) -> c_int {
        let poller = poller_id(poller)?;
        let timeout = u64::try_from(timeout_ms).ok().map(Duration::from_millis);
        let deadline = timeout.map(|timeout| with(|host| host.now + timeout));
        loop {
            let reports = std::iter::from_fn(|| with(|host| host.poll(poller))).take(most as usize);
            let put = |(at, (token, flags))| {
                events.add(at).write(epoll_event { events: flags as u32, u64: token });
            };
            let count = reports.enumerate().map(put).count();
            if count > 0 || !wait(WaitCondition::Poller(poller), deadline) {
                return Some(count as c_int);
            }
        }
    }
}

fn from_c(address: &sockaddr_in) -> SocketAddrV4 {
    SocketAddrV4::new(u32::from_be(address.sin_addr.s_addr).into(), u16::from_be(address.sin_port))
}

fn address_to_c(address: SocketAddrV4) -> (sockaddr_in, socklen_t) {
    let address = sockaddr_in {
        sin_family: libc::AF_INET as _,
        sin_port: address.port().to_be(),
        sin_addr: libc::in_addr { s_addr: address.ip().to_bits().to_be() },
        sin_zero: [0; 8],
    };
    (address, size_of_val(&address) as socklen_t)
}
