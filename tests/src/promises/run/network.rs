//! A network that can be cut, made of a proxy on loopback for each ordered pair of processes.
//!
//! Each process is given its own list of its peers' addresses, which names its own proxies. A cut
//! holds back the bytes that go one way, whichever end opened the connection, as lost packets
//! would. When it heals, they arrive late, or else their connections are reset.

use std::collections::HashSet;
use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::thread;

use anyhow::{Context, Result, ensure};

use crate::Process;

/// From one process to another, by name.
pub type Way = (String, String);

#[derive(Default)]
pub struct Network {
    switch: Arc<Switch>,
    proxies: Vec<SocketAddr>,
}

#[derive(Default)]
struct Switch {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    cut: HashSet<Way>,
    reset_held: bool,
    closed: bool,
}

impl Network {
    /// Changes a process's command, so that it reaches its peers through this network.
    pub fn attach(&mut self, process: &mut Process) -> Result<()> {
        let before = self.proxies.len();
        for at in 1..process.command.len() {
            let argument = &process.command[at];
            let (flag, list) = match (process.command[at - 1].as_str(), argument.split_once('=')) {
                ("--nodes" | "--stores", _) => (String::new(), argument.as_str()),
                (_, Some((flag @ ("--nodes" | "--stores"), list))) => (format!("{flag}="), list),
                _ => continue,
            };
            let members = list.split(',').map(|member| {
                let (name, address) = member.split_once('=').context("expected NAME=ADDRESS")?;
                if name == process.name {
                    return Ok(member.to_string());
                }
                let proxy = self.proxy((process.name.clone(), name.into()), address.parse()?)?;
                Ok(format!("{name}={proxy}"))
            });
            process.command[at] = flag + &members.collect::<Result<Vec<_>>>()?.join(",");
        }
        ensure!(self.proxies.len() > before, "{:?} names no peers", process.command);
        Ok(())
    }

    pub fn cut(&self, ways: impl IntoIterator<Item = Way>) {
        self.switch.state().cut.extend(ways);
    }

    pub fn heal(&self, reset_held: bool) {
        let mut state = self.switch.state();
        state.cut.clear();
        state.reset_held = reset_held;
        self.switch.changed.notify_all();
    }

    fn proxy(&mut self, way: Way, target: SocketAddr) -> io::Result<SocketAddr> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let (address, switch) = (listener.local_addr()?, self.switch.clone());
        thread::spawn(move || {
            for caller in listener.incoming().take_while(|_| !switch.state().closed).flatten() {
                _ = join(caller, target, &way, &switch);
            }
        });
        self.proxies.push(address);
        Ok(address)
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        self.switch.state().closed = true;
        self.heal(true);
        self.proxies.iter().for_each(|proxy| _ = TcpStream::connect(proxy));
    }
}

impl Switch {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Waits while `way` is cut, and says whether its connection goes on.
    fn pass(&self, way: &Way) -> bool {
        let state = self.state();
        !state.cut.contains(way)
            || self
                .changed
                .wait_while(state, |it| it.cut.contains(way))
                .is_ok_and(|it| !it.reset_held)
    }
}

fn join(caller: TcpStream, target: SocketAddr, way: &Way, switch: &Arc<Switch>) -> io::Result<()> {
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
                if !switch.pass(&way) || length == 0 || to.write_all(&buffer[..length]).is_err() {
                    return [from, to].iter().for_each(|end| _ = end.shutdown(Shutdown::Both));
                }
            }
        });
    }
    Ok(())
}
