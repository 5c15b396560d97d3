//! Sessions, which have a thread only while they have a request (R17).

use std::io::Read;
use std::net::TcpStream;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pagestage_proto::{ClusterId, StoreNodeId};
use pagestage_transport::*;
use parking_lot::RwLock;

const CLUSTER: ClusterId = ClusterId(7);
const NODE: StoreNodeId = StoreNodeId(1);
/// This request needs no slot, and does not wait for the gate.
const URGENT_REQUEST: u32 = u32::MAX;

fn get_deadline() -> Instant {
    Instant::now() + Duration::from_secs(60)
}

/// Answers each number with itself and `is_reserved`, once `gate` is not locked for writing.
struct EchoSession {
    connection: Connection,
    is_reserved: bool,
    gate: Arc<RwLock<()>>,
    queued_request: Option<u32>,
}

impl Session for EchoSession {
    fn get_connection(&mut self) -> &mut Connection {
        &mut self.connection
    }

    fn serve_requests(&mut self, slot: &mut RequestSlot<'_>) -> Suspension {
        loop {
            let queued_request = self.queued_request.take().map(Ok);
            let request = match queued_request.or_else(|| self.connection.try_receive().transpose())
            {
                Some(Ok(request)) => request,
                Some(Err(_)) => return Suspension::Closed,
                None => return Suspension::Idle,
            };
            if request != URGENT_REQUEST {
                if !slot.try_acquire() {
                    self.queued_request = Some(request);
                    return Suspension::Queued;
                }
                drop(self.gate.read());
            }
            let response = (request, self.is_reserved);
            if self.connection.send(&response, get_deadline()).is_err() {
                return Suspension::Closed;
            }
        }
    }
}

struct Fixture {
    server: Server,
    gate: Arc<RwLock<()>>,
}

impl Fixture {
    fn start(max_connections: usize, max_request_threads: usize) -> Self {
        let mut server = Server::bind(ServerConfig {
            cluster: CLUSTER,
            node: NODE,
            listen_address: "127.0.0.1:0".parse().unwrap(),
            tls: None,
            max_connections,
            reserved_connections: 8,
            max_request_threads,
        })
        .unwrap();
        let gate = Arc::new(RwLock::new(()));
        let session_gate = gate.clone();
        let create_handler = move |mut connection: Connection, peer: Peer| {
            if peer.channel != Channel::Foreground {
                return Handler::Thread(Box::new(move || {
                    drop(connection.receive::<u32>(get_deadline()))
                }));
            }
            Handler::Session(Box::new(EchoSession {
                connection,
                is_reserved: peer.is_reserved,
                gate: session_gate.clone(),
                queued_request: None,
            }))
        };
        server.start_with_handlers(create_handler).unwrap();
        Self { server, gate }
    }

    fn connect(&self, channel: Channel) -> Result<Connection, TransportError> {
        let address = self.server.local_address().to_string();
        Connector::new(CLUSTER, None)?.connect(NODE, &address, channel, get_deadline())
    }

    /// Waits until the counts of idle connections and of queued requests have these values.
    fn wait_for_counts(&self, idle_count: u64, queued_count: u64) {
        let deadline = get_deadline();
        loop {
            let status = self.server.get_monitor().get_status();
            if (status.idle_count, status.queued_count) == (idle_count, queued_count) {
                return;
            }
            assert!(Instant::now() < deadline, "{status:?}");
            std::thread::sleep(Duration::from_millis(1));
        }
    }
}

/// Returns whether the connection is reserved.
fn send_request(connection: &mut Connection, request: u32) -> Result<bool, TransportError> {
    connection.send(&request, get_deadline())?;
    let (answer, is_reserved): (u32, bool) = connection.receive(get_deadline())?;
    assert_eq!(answer, request);
    Ok(is_reserved)
}

#[test]
fn idle_connections_have_no_threads() {
    let fixture = Fixture::start(1000, 1000);
    let mut connections = Vec::new();
    for index in 1..=300 {
        connections.push(fixture.connect(Channel::Foreground).unwrap());
        fixture.wait_for_counts(index, 0);
    }
    for (index, connection) in (0..).zip(&mut connections) {
        assert!(!send_request(connection, index).unwrap());
        fixture.wait_for_counts(300, 0);
    }
    let status = fixture.server.get_monitor().get_status();
    assert!(status.thread_count < 100 && !status.is_full, "{status:?}");
}

#[test]
fn full_listener_closes_the_connection_that_is_idle_longest() {
    let fixture = Fixture::start(3, 3);
    let mut connections = Vec::new();
    for index in 1..=3 {
        connections.push(fixture.connect(Channel::Foreground).unwrap());
        fixture.wait_for_counts(index, 0);
    }
    send_request(&mut connections[0], 0).unwrap();
    connections.push(fixture.connect(Channel::Foreground).unwrap());

    let results = (connections.iter_mut()).map(|connection| send_request(connection, 1).ok());
    assert_eq!(
        Vec::from_iter(results),
        [Some(false), None, Some(false), Some(false)]
    );
    let status = fixture.server.get_monitor().get_status();
    assert_eq!((status.replaced_count, status.is_full), (1, true));
}

#[test]
fn queued_requests_delay_no_urgent_one_and_keep_their_order() {
    let fixture = Fixture::start(100, 2);
    let gate = fixture.gate.write();
    let mut connections =
        Vec::from_iter((0..20).map(|_| fixture.connect(Channel::Foreground).unwrap()));
    for connection in &mut connections {
        (0..5_u32).for_each(|request| connection.send(&request, get_deadline()).unwrap());
    }
    fixture.wait_for_counts(0, 18);
    let mut urgent_connection = fixture.connect(Channel::Foreground).unwrap();
    send_request(&mut urgent_connection, URGENT_REQUEST).unwrap();

    drop(gate);
    for connection in &mut connections {
        for request in 0..5 {
            let answer: (u32, bool) = connection.receive(get_deadline()).unwrap();
            assert_eq!(answer, (request, false));
        }
    }
    fixture.wait_for_counts(21, 0);
}

#[test]
fn logs_leave_half_of_the_reserve_to_peers() {
    let fixture = Fixture::start(1, 1);
    let _logs = [Channel::Log; 5].map(|channel| fixture.connect(channel).unwrap());
    fixture.connect(Channel::Log).unwrap_err();
    let _peers = [Channel::Peer; 4].map(|channel| fixture.connect(channel).unwrap());
}

#[test]
fn connection_waits_until_silent_handshakes_have_left_the_reserve() {
    let fixture = Fixture::start(1, 1);
    let connect_silently = |_| TcpStream::connect(fixture.server.local_address()).unwrap();
    let sockets = Vec::from_iter((0..9).map(connect_silently));
    fixture.connect(Channel::Peer).unwrap();
    for mut socket in sockets {
        assert_eq!(socket.read(&mut [0]).unwrap(), 0);
    }
}
