//! An address that can move from one store process to another, as a host name does.

use std::io;
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::thread;

use super::catalog::Fault;

type Destinations = Mutex<Vec<SocketAddr>>;

/// Forwards each new connection to the last of its destinations. Open connections keep theirs.
pub struct Proxy {
    pub address: SocketAddr,
    destinations: Arc<Destinations>,
}

fn lock_destinations(destinations: &Destinations) -> MutexGuard<'_, Vec<SocketAddr>> {
    destinations.lock().expect("no holder panics")
}

impl Proxy {
    pub fn start(destination: SocketAddr) -> io::Result<Self> {
        let listener = TcpListener::bind((destination.ip(), 0))?;
        let proxy = Self {
            address: listener.local_addr()?,
            destinations: Arc::new(Mutex::new(vec![destination])),
        };
        let destinations = Arc::downgrade(&proxy.destinations);
        thread::Builder::new().spawn(move || accept_connections(&listener, &destinations))?;
        Ok(proxy)
    }

    /// Forwards new connections to `destination` until the result is dropped.
    pub fn redirect_connections(&self, destination: SocketAddr) -> Fault {
        let destinations = Arc::clone(&self.destinations);
        lock_destinations(&destinations).push(destination);
        Fault::with_undo(move || {
            lock_destinations(&destinations).retain(|other| *other != destination)
        })
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        lock_destinations(&self.destinations).clear();
        // This wakes the accepting thread.
        let _ = TcpStream::connect(self.address);
    }
}

fn accept_connections(listener: &TcpListener, destinations: &Weak<Destinations>) {
    let get_destination = || lock_destinations(&*destinations.upgrade()?).last().copied();
    for client in listener.incoming().flatten() {
        let Some(destination) = get_destination() else {
            return;
        };
        // A failure closes the client's connection, and the client retries.
        let _ = thread::Builder::new().spawn(move || forward_connection(&client, destination));
    }
}

fn forward_connection(client: &TcpStream, destination: SocketAddr) -> io::Result<()> {
    let server = TcpStream::connect(destination)?;
    let forward_bytes = |mut input: &TcpStream, mut output: &TcpStream| {
        let _ = (output.set_nodelay(true)).and_then(|()| io::copy(&mut input, &mut output));
        let _ = output.shutdown(Shutdown::Both);
    };
    thread::scope(|scope| {
        thread::Builder::new().spawn_scoped(scope, || forward_bytes(client, &server))?;
        forward_bytes(&server, client);
        Ok(())
    })
}
