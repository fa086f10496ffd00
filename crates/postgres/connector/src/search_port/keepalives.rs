//! Letting the database see that a connector is frozen, while it is still connecting.
//!
//! From PostgreSQL 16, `dblink` ignores `connect_timeout`, and only a failure of TCP ends its wait. But
//! the kernel accepts connections for a frozen process, and answers their keepalive probes. So until a
//! login is complete, a socket filter drops the segments that carry nothing, as those probes do.

use socket2::{SockFilter, SockRef};
use tokio::net::{TcpListener, TcpStream};

/// A classic BPF program, whose input begins at the TCP header.
const DROP_EMPTY_SEGMENTS: [SockFilter; 10] = [
    SockFilter::new(0x30, 0, 0, 13),       // ldb [flags]
    SockFilter::new(0x45, 7, 0, 0x07),     // jset FIN | SYN | RST, keep
    SockFilter::new(0x30, 0, 0, 12),       // ldb [data offset]
    SockFilter::new(0x74, 0, 0, 2),        // rsh 2, which gives the header's bytes
    SockFilter::new(0x54, 0, 0, 0x3c),     // and 0x3c
    SockFilter::new(0x07, 0, 0, 0),        // tax
    SockFilter::new(0x80, 0, 0, 0),        // ld len
    SockFilter::new(0x2d, 1, 0, 0),        // jgt x, keep
    SockFilter::new(0x06, 0, 0, 0),        // ret 0
    SockFilter::new(0x06, 0, 0, u32::MAX), // keep: ret all
];

/// The listener's connections inherit this.
pub fn ignore(listener: &TcpListener) {
    if let Err(error) = SockRef::from(listener).attach_filter(&DROP_EMPTY_SEGMENTS) {
        tracing::warn!(
            "cannot filter the --dblink port, so if this process freezes, searches in SQL may wait \
             until their statement_timeout: {error}"
        );
    }
}

pub fn answer(socket: &TcpStream) {
    // It fails only if there is no filter.
    _ = SockRef::from(socket).detach_filter();
}
