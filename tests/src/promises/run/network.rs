//! A network that can be partitioned, made of one loopback proxy for each ordered pair of processes.
//!
//! The fault shim redirects each process's connections to its own proxies, whatever addresses its peers
//! announce. A cut holds back the bytes in one direction, whichever end opened the connection, as lost
//! packets would. When it heals, the bytes arrive late, or their connections are reset.
//!
//! TCP hides lost packets, so loss is simulated by its effects: stalls and broken connections.

use std::collections::{HashMap, HashSet};
use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::Duration;

use anyhow::Result;

use crate::{FaultShim, Process};

/// How long TCP waits before it sends a lost packet again.
const STALL: Duration = Duration::from_millis(200);

/// The link from one process to another, by their names.
pub type DirectedLink = (String, String);

/// What a bad link does to each chunk of bytes that it carries.
#[derive(Clone, Copy, Debug, Default)]
pub struct LinkImpairment {
    /// It is late by up to this.
    pub delay_ms: u64,
    /// The chance that it is lost, each time that it is sent. One loss in five breaks the connection.
    pub loss: f64,
}

/// The proxies between the processes of one cluster.
#[derive(Default)]
pub struct ProxyNetwork {
    switch: Arc<SharedNetworkState>,
    proxies: Vec<SocketAddr>,
}

#[derive(Default)]
struct SharedNetworkState {
    state: Mutex<NetworkState>,
    changed: Condvar,
}

#[derive(Default)]
struct NetworkState {
    cut: HashSet<DirectedLink>,
    flaws: HashMap<DirectedLink, LinkImpairment>,
    reset_held: bool,
    closed: bool,
}

impl ProxyNetwork {
    /// Has each process reach every other through this network, from its next start.
    pub fn between(processes: &[Process], machines: &FaultShim) -> Result<ProxyNetwork> {
        let mut network = ProxyNetwork::default();
        for (from, to) in processes.iter().flat_map(|it| processes.iter().map(move |to| (it, to))) {
            if from.name != to.name {
                network.route(&from.name, &to.name, to.peer_port()?, machines)?;
            }
        }
        Ok(network)
    }

    /// Has `from` reach one port of `to` through this network.
    pub fn route(&mut self, from: &str, to: &str, port: u16, machines: &FaultShim) -> Result<()> {
        let proxy = self.proxy((from.into(), to.into()), ([127, 0, 0, 1], port).into())?;
        machines.divert(from, port, proxy.port())
    }

    /// Makes these links bad, and all others good.
    pub fn spoil(&self, ways: impl IntoIterator<Item = (DirectedLink, LinkImpairment)>) {
        self.switch.state().flaws = ways.into_iter().collect();
    }

    /// Heals every cut but these.
    pub fn heal_all_but(&self, ways: &[DirectedLink], reset_held: bool) {
        let mut state = self.switch.state();
        state.cut.retain(|way| ways.contains(way));
        state.reset_held = reset_held;
        self.switch.changed.notify_all();
    }

    /// Holds back the bytes on these links.
    pub fn cut(&self, ways: impl IntoIterator<Item = DirectedLink>) {
        self.switch.state().cut.extend(ways);
    }

    /// Heals every cut. The bytes that were held arrive, or their connections are reset.
    pub fn heal(&self, reset_held: bool) {
        self.heal_all_but(&[], reset_held);
    }

    fn proxy(&mut self, way: DirectedLink, target: SocketAddr) -> io::Result<SocketAddr> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let address = listener.local_addr()?;
        let switch = self.switch.clone();
        thread::spawn(move || {
            for caller in listener.incoming().take_while(|_| !switch.state().closed).flatten() {
                _ = join(caller, target, &way, &switch);
            }
        });
        self.proxies.push(address);
        Ok(address)
    }
}

impl Drop for ProxyNetwork {
    fn drop(&mut self) {
        self.switch.state().closed = true;
        self.heal(true);
        self.proxies.iter().for_each(|proxy| _ = TcpStream::connect(proxy));
    }
}

impl SharedNetworkState {
    fn state(&self) -> MutexGuard<'_, NetworkState> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Holds a piece up as `way` would, and says how many of its bytes get through.
    fn carry(&self, way: &DirectedLink, length: usize) -> usize {
        let Some(flaws) = self.state().flaws.get(way).copied() else { return length };
        thread::sleep(Duration::from_millis(rand::random_range(0..=flaws.delay_ms)));
        while rand::random_bool(flaws.loss) {
            if rand::random_bool(0.2) {
                return rand::random_range(0..=length);
            }
            thread::sleep(STALL);
        }
        length
    }

    /// Waits while `way` is cut, and says whether its connection goes on.
    fn pass(&self, way: &DirectedLink) -> bool {
        let state = self.state();
        !state.cut.contains(way)
            || self
                .changed
                .wait_while(state, |it| it.cut.contains(way))
                .is_ok_and(|it| !it.reset_held)
    }
}

fn join(
    caller: TcpStream,
    target: SocketAddr,
    way: &DirectedLink,
    switch: &Arc<SharedNetworkState>,
) -> io::Result<()> {
    let callee = TcpStream::connect(target)?;
    let back = (way.1.clone(), way.0.clone());
    let directions =
        [(caller.try_clone()?, callee.try_clone()?, way.clone()), (callee, caller, back)];
    for (mut from, mut to, way) in directions {
        to.set_nodelay(true)?;
        let switch = switch.clone();
        thread::spawn(move || {
            let mut buffer = vec![0; 1 << 16];
            loop {
                let length = from.read(&mut buffer).unwrap_or(0);
                let carried = switch.carry(&way, length);
                let sent = switch.pass(&way) && to.write_all(&buffer[..carried]).is_ok();
                if !sent || length == 0 || carried < length {
                    return [from, to].iter().for_each(|end| _ = end.shutdown(Shutdown::Both));
                }
            }
        });
    }
    Ok(())
}
