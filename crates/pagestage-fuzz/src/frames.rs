//! Framing and the hello exchange.

use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::time::Duration;

use pagestage_proto::{ClusterId, PROTOCOL_VERSION, Request, StoreNodeId, decode, encode};
use pagestage_transport::{Channel, Server, ServerConfig};
use serde::de::DeserializeOwned;

use crate::Target;
use crate::fixture::NODE;
use crate::generator::generate_value;
use crate::input::Input;

/// Silence after which a server counts as hung.
pub(crate) const HANG_TIMEOUT: Duration = Duration::from_secs(60);

/// Sends damaged frames to a listener on loopback, which must end each connection.
pub fn create_frames_target() -> Target {
    let cluster = ClusterId(1);
    let listen_address = (Ipv4Addr::LOCALHOST, 0).into();
    let config = ServerConfig {
        cluster,
        node: NODE,
        listen_address,
        tls: None,
        max_connections: 64,
        reserved_connections: 0,
        max_request_threads: 16,
    };
    let mut server = Server::bind(config).unwrap();
    server
        .start(|mut connection, _| while let Ok(Some(_)) = connection.try_receive::<Request>() {})
        .unwrap();

    Box::new(move |data| {
        let input = &mut Input(data);
        let mut bodies = vec![encode_hello(cluster, Channel::Foreground)];
        bodies.extend(
            generate_value::<Vec<Request>>(input, &[])
                .iter()
                .flatten()
                .map(encode),
        );
        let damaged_index = input.take_index(bodies.len());
        input.damage_bytes(&mut bodies[damaged_index]);
        let mut bytes = Vec::from_iter(bodies.iter().flat_map(|body| encode_frame(body)));
        input.damage_bytes(&mut bytes);
        // Completes a truncated hello, for which the server would wait until its timeout.
        bytes.extend([0; 512]);

        let mut socket = open_socket(server.local_address());
        socket.write_all(&bytes).unwrap();
        let result = socket.read_to_end(&mut Vec::new());
        assert!(!result.is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock));
    })
}

pub(crate) fn open_socket(address: SocketAddr) -> TcpStream {
    let socket = TcpStream::connect(address).unwrap();
    socket.set_nodelay(true).unwrap();
    socket.set_read_timeout(Some(HANG_TIMEOUT)).unwrap();
    // Sockets in TIME_WAIT would use up the machine's ports within seconds.
    rustix::net::sockopt::set_socket_linger(&socket, Some(Duration::ZERO)).unwrap();
    socket
}

pub(crate) fn encode_hello(cluster: ClusterId, channel: Channel) -> Vec<u8> {
    encode(&(
        PROTOCOL_VERSION,
        cluster,
        NODE,
        None::<StoreNodeId>,
        channel,
    ))
}

pub(crate) fn encode_frame(body: &[u8]) -> Vec<u8> {
    let header = [body.len() as u32, crc32c::crc32c(body)].map(u32::to_le_bytes);
    [header.as_flattened(), body].concat()
}

pub(crate) fn read_message<T: DeserializeOwned>(socket: &mut TcpStream) -> io::Result<T> {
    let mut header = [[0; 4]; 2];
    socket.read_exact(header.as_flattened_mut())?;
    let mut body = vec![0; u32::from_le_bytes(header[0]) as usize];
    socket.read_exact(&mut body)?;
    Ok(decode(&body).expect("the server's message decodes"))
}
