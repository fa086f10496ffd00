//! Opening a TCP connection to `HOST:PORT`.
//!
//! Members retry quickly and give each attempt little time, while a resolver may take seconds and
//! serves the whole site. So a lookup outlives the attempt that began it, all attempts share its
//! answer, and a name is looked up at most once per second.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::select_ok;
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const ANSWER_LIFETIME: Duration = Duration::from_secs(1);
/// How long an attempt waits for a lookup, if it has an earlier answer to fall back on.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(100);
/// A name's addresses are tried side by side, as in Happy Eyeballs (RFC 8305). Their starts are
/// spread over this time.
const STAGGER: Duration = Duration::from_millis(200);
const MAX_NAMES: usize = 16 << 10;

static NAMES: Mutex<BTreeMap<String, Arc<CachedName>>> = Mutex::new(BTreeMap::new());

#[derive(Default)]
struct CachedName {
    /// Held during a lookup.
    lookup: Arc<tokio::sync::Mutex<()>>,
    answer: Mutex<Option<Answer>>,
}

struct Answer {
    received: Instant,
    addresses: Result<Vec<SocketAddr>, String>,
}

/// Connects to whichever of the name's addresses accepts first.
pub async fn dial(name: &str) -> io::Result<TcpStream> {
    if let Ok(address) = name.parse() {
        return connect(address).await;
    }
    let addresses = resolve(name).await.map_err(io::Error::other)?;
    match addresses[..] {
        [] => Err(io::Error::other("the name has no address")),
        [only] => connect(only).await,
        _ => connect_to_any(&addresses).await,
    }
}

async fn connect_to_any(addresses: &[SocketAddr]) -> io::Result<TcpStream> {
    let attempt = async |(&address, rank): (&SocketAddr, u32)| {
        sleep(STAGGER * rank / addresses.len() as u32).await;
        connect(address).await
    };
    let attempts: Vec<_> = addresses.iter().zip(0..).map(&attempt).map(Box::pin).collect();
    Ok(select_ok(attempts).await?.0)
}

async fn connect(address: SocketAddr) -> io::Result<TcpStream> {
    let stream = timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await??;
    // Connecting to a free local port can pick that same port as the source (a TCP
    // self-connection), which would keep its owner from binding it.
    if stream.local_addr()? == stream.peer_addr()? {
        return Err(io::ErrorKind::ConnectionRefused.into());
    }
    Ok(stream)
}

async fn resolve(name: &str) -> Result<Vec<SocketAddr>, String> {
    let name = name.to_owned();
    let cached = {
        let mut names = NAMES.lock();
        if names.len() >= MAX_NAMES {
            names.clear();
        }
        names.entry(name.clone()).or_default().clone()
    };
    cached.addresses(move || name.to_socket_addrs().map(Vec::from_iter)).await
}

impl CachedName {
    async fn addresses(
        self: &Arc<Self>,
        look_up: impl FnOnce() -> io::Result<Vec<SocketAddr>> + Send + 'static,
    ) -> Result<Vec<SocketAddr>, String> {
        let limit = if self.answer.lock().is_some() { REFRESH_TIMEOUT } else { CONNECT_TIMEOUT };
        let _ = timeout(limit, self.clone().refresh(look_up)).await;
        match &*self.answer.lock() {
            Some(answer) => answer.addresses.clone(),
            None => Err("the name is still being looked up".into()),
        }
    }

    async fn refresh(
        self: Arc<Self>,
        look_up: impl FnOnce() -> io::Result<Vec<SocketAddr>> + Send + 'static,
    ) {
        let turn = self.lookup.clone().lock_owned().await;
        if self.answer.lock().as_ref().is_some_and(|it| it.received.elapsed() < ANSWER_LIFETIME) {
            return;
        }
        let lookup = spawn_blocking(move || {
            let addresses = look_up().map_err(|error| error.to_string());
            *self.answer.lock() = Some(Answer { received: Instant::now(), addresses });
            drop(turn);
        });
        let _ = lookup.await;
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    use tokio::net::{TcpListener, TcpSocket};

    use super::*;

    #[tokio::test]
    async fn a_slow_lookup_serves_a_later_attempt() {
        let name = Arc::new(CachedName::default());
        let address: SocketAddr = "127.0.0.1:1".parse().unwrap();
        let (answer, answered) = std::sync::mpsc::channel();
        assert!(name.addresses(move || Ok(answered.recv().unwrap())).await.is_err());
        answer.send(vec![address]).unwrap();
        drop(name.lookup.lock().await);
        let (_held, never) = std::sync::mpsc::channel();
        let slow_again = move || never.recv().map_err(io::Error::other);
        assert_eq!(name.addresses(slow_again).await, Ok(vec![address]));
    }

    #[tokio::test]
    async fn a_missing_name_is_looked_up_once_per_second() {
        static LOOKUPS: AtomicU64 = AtomicU64::new(0);
        let name = Arc::new(CachedName::default());
        let began = Instant::now();
        for _ in 0..100 {
            let look_up = || Err(io::Error::other(LOOKUPS.fetch_add(1, Relaxed).to_string()));
            assert!(name.addresses(look_up).await.is_err());
        }
        assert!(LOOKUPS.load(Relaxed) <= 1 + began.elapsed().as_secs());
    }

    #[tokio::test]
    async fn a_silent_address_does_not_hide_the_next() {
        // Linux drops the packets for a listener whose queue is full.
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let listeners =
            [socket.listen(0).unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap()];
        let [silent, live] = listeners.each_ref().map(|it| it.local_addr().unwrap());
        let _queued = TcpStream::connect(silent).await.unwrap();
        let stream = connect_to_any(&[silent, silent, live]).await.unwrap();
        assert_eq!(stream.peer_addr().unwrap(), live);
    }
}
