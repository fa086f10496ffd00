//! Letting the database see that a connector is frozen, while it is still connecting.
//!
//! From PostgreSQL 16, `dblink` ignores `connect_timeout`, and only a failure of TCP ends its wait. But
//! the kernel accepts connections for a frozen process, and answers their keepalive probes. So until a
//! login is complete, a socket filter drops the segments that carry nothing, as those probes do.

use std::os::fd::OwnedFd;
use std::pin::pin;
use std::time::Duration;

use socket2::{SockFilter, SockRef};
use tokio::net::TcpListener;
use tokio::time::timeout;

/// A login that takes longer may have lost a packet.
const LOGIN_PATIENCE: Duration = Duration::from_millis(100);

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

/// Takes the filter off once `login` has ended or is slow. It drops bare acknowledgements too, without
/// which TCP cannot recover from a loss.
pub async fn answer_after<T>(socket: OwnedFd, login: impl Future<Output = T>) -> T {
    let mut login = pin!(login);
    let outcome = timeout(LOGIN_PATIENCE, &mut login).await;
    // It fails only if there is no filter.
    _ = SockRef::from(&socket).detach_filter();
    drop(socket);
    match outcome {
        Ok(outcome) => outcome,
        Err(_) => login.await,
    }
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsFd;

    use tokio::io::AsyncWriteExt;
    use tokio::net::TcpStream;

    use super::*;

    #[tokio::test]
    async fn a_slow_login_gets_its_acknowledgements() -> anyhow::Result<()> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        ignore(&listener);
        let mut client = TcpStream::connect(listener.local_addr()?).await?;
        client.write_all(b"hello").await?;
        tokio::spawn(async move { tokio::io::copy(&mut client, &mut tokio::io::sink()).await });
        let (mut socket, _) = listener.accept().await?;
        let duplicate = socket.as_fd().try_clone_to_owned()?;
        let more_than_any_buffer = vec![0; 64 << 20];
        let login = answer_after(duplicate, socket.write_all(&more_than_any_buffer));
        Ok(timeout(Duration::from_secs(60), login).await??)
    }
}
