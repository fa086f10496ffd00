//! An address that stands in for a DNS name which follows the primary.

use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::{io, thread};

use anyhow::Result;

/// New connections go to its present target. Those that are open stay where they are.
pub struct MovableName {
    pub port: u16,
    target: Arc<Mutex<String>>,
}

impl MovableName {
    pub fn leading_to(address: &str) -> Result<MovableName> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let port = listener.local_addr()?.port();
        let target = Arc::new(Mutex::new(address.to_owned()));
        let present = Arc::downgrade(&target);
        thread::spawn(move || {
            for client in listener.incoming().flatten() {
                let Some(target) = present.upgrade() else { return };
                let address = target.lock().unwrap().clone();
                thread::spawn(move || forward(&client, &TcpStream::connect(address)?));
            }
        });
        Ok(MovableName { port, target })
    }

    pub fn move_to(&self, address: &str) {
        *self.target.lock().unwrap() = address.into();
    }
}

fn forward(client: &TcpStream, server: &TcpStream) -> io::Result<()> {
    let copy = |mut from: &TcpStream, mut to: &TcpStream| {
        to.set_nodelay(true)?;
        _ = io::copy(&mut from, &mut to);
        to.shutdown(Shutdown::Both)
    };
    thread::scope(|scope| {
        scope.spawn(|| copy(client, server));
        copy(server, client)
    })
}
