//! The users at both ends of a loopback connection without TLS (R9), from `sock_diag(7)`.

use std::io::{self, Read};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, TcpStream};

use rustix::io::Errno;
use rustix::net::{AddressFamily, SocketFlags, SocketType, netlink};
use rustix::process::geteuid;
use socket2::Socket;

use crate::{Refusal, TransportError};

const ROOT_USER: u32 = 0;
const SOCK_DIAG_BY_FAMILY: u16 = 20;
const NLM_F_REQUEST: u16 = 1;
const IPPROTO_TCP: u8 = 6;
const TCP_LISTEN: u8 = 10;

/// The sizes of `nlmsghdr`, and of it with `inet_diag_req_v2`.
const HEADER_BYTES: usize = 16;
const REQUEST_BYTES: u32 = 72;

/// Offsets in a reply: the fields of `inet_diag_msg`, or the negative `errno` of `nlmsgerr`.
const ERROR_OFFSET: usize = HEADER_BYTES;
const STATE_OFFSET: usize = HEADER_BYTES + 1;
const USER_OFFSET: usize = HEADER_BYTES + 64;
const INODE_OFFSET: usize = HEADER_BYTES + 68;

fn open_netlink_socket() -> io::Result<Socket> {
    let socket = rustix::net::socket_with(
        AddressFamily::NETLINK,
        SocketType::DGRAM,
        SocketFlags::CLOEXEC | SocketFlags::NONBLOCK,
        Some(netlink::SOCK_DIAG),
    )?;
    Ok(socket.into())
}

/// Returns the owner of the socket at `local` that is connected to `remote`, or with `None` that of
/// the listener. Returns `None` if no process has such a socket open.
fn find_owner(
    mut netlink_socket: &Socket,
    local: SocketAddr,
    remote: Option<SocketAddr>,
) -> io::Result<Option<u32>> {
    let (family, any_address) = match local {
        SocketAddr::V4(_) => (AddressFamily::INET, IpAddr::from(Ipv4Addr::UNSPECIFIED)),
        SocketAddr::V6(_) => (AddressFamily::INET6, IpAddr::from(Ipv6Addr::UNSPECIFIED)),
    };
    let addresses = [local, remote.unwrap_or((any_address, 0).into())];
    let encode_ip = |address: SocketAddr| match address.ip() {
        IpAddr::V4(ip) => (u128::from(ip.to_bits()) << 96).to_be_bytes(),
        IpAddr::V6(ip) => ip.octets(),
    };
    let request = [
        &REQUEST_BYTES.to_ne_bytes()[..],
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &NLM_F_REQUEST.to_ne_bytes(),
        &[0; 8], // nlmsg_seq, nlmsg_pid
        &[family.as_raw() as u8, IPPROTO_TCP, 0, 0],
        &[0xff; 4], // idiag_states
        addresses
            .map(|address| address.port().to_be_bytes())
            .as_flattened(),
        addresses.map(encode_ip).as_flattened(),
        &[0; 4],    // idiag_if
        &[0xff; 8], // INET_DIAG_NOCOOKIE
    ]
    .concat();
    // The kernel queues its reply during the write, so the read does not wait.
    netlink_socket.send(&request)?;
    let mut reply = [0; 512];
    let reply_bytes = netlink_socket.read(&mut reply)?;
    let get_field = |offset: usize| u32::from_ne_bytes(reply.as_chunks().0[offset / 4]);
    if reply[4..6] != SOCK_DIAG_BY_FAMILY.to_ne_bytes() {
        return match (get_field(ERROR_OFFSET) as i32).wrapping_neg() {
            errno if errno == Errno::NOENT.raw_os_error() => Ok(None),
            errno => Err(io::Error::from_raw_os_error(errno)),
        };
    }
    // A closed socket has no inode and is reported as root's. Without a connection, the kernel
    // returns a listener at `local`.
    let is_match = reply_bytes >= INODE_OFFSET + 4
        && get_field(INODE_OFFSET) != 0
        && (reply[STATE_OFFSET] == TCP_LISTEN) == remote.is_none();
    Ok(is_match.then(|| get_field(USER_OFFSET)))
}

/// Fails unless the kernel reports the owner of this process's listener at `address`.
pub(crate) fn check_support(address: SocketAddr) -> Result<(), TransportError> {
    open_netlink_socket()
        .and_then(|socket| find_owner(&socket, address, None))
        .and_then(|owner| owner.ok_or(Errno::NOENT.into()))
        .map(drop)
        .map_err(TransportError::UsersUnknown)
}

/// Returns a refusal unless the client of the accepted `socket` runs as this user or as root.
pub(crate) fn check_client(socket: &TcpStream) -> Result<Result<(), Refusal>, TransportError> {
    let owner = find_owner(
        &open_netlink_socket()?,
        socket.peer_addr()?,
        Some(socket.local_addr()?),
    )?;
    let (client_user, server_user) = (owner.ok_or(TransportError::Closed)?, geteuid().as_raw());
    let is_allowed = [server_user, ROOT_USER].contains(&client_user);
    Ok(is_allowed.then_some(()).ok_or(Refusal::UserDenied {
        client_user,
        server_user,
    }))
}

/// A client's check of its server's user. Anyone can listen at the address of a stopped store node.
#[derive(Debug)]
pub(crate) struct ServerUserCheck {
    /// Opened in advance, so that the descriptor limit can fail only the connect.
    netlink_socket: Socket,
    trusted_user: Option<u32>,
}

impl ServerUserCheck {
    pub(crate) fn new(trusted_user: Option<u32>) -> io::Result<Self> {
        Ok(Self {
            netlink_socket: open_netlink_socket()?,
            trusted_user,
        })
    }

    /// Returns whether `socket` has connected. Fails unless its server runs as this user, as root
    /// or as `trusted_user`.
    pub(crate) fn try_check_server(&self, socket: &TcpStream) -> Result<bool, TransportError> {
        let server_address = match socket.peer_addr() {
            Err(error) if error.kind() == io::ErrorKind::NotConnected => {
                // A read reports a failed connect, and otherwise that it would block.
                return match socket.peek(&mut [0]) {
                    Err(error) if error.kind() != io::ErrorKind::WouldBlock => Err(error.into()),
                    Ok(0) => Err(TransportError::Closed),
                    _ => Ok(false),
                };
            }
            result => result?,
        };
        // A socket has no owner before its accept. It ends with its listener, so one that has no
        // owner in the second query belongs to the listener of the first, or is closed.
        let listener_user = find_owner(&self.netlink_socket, server_address, None)?;
        let server_user = find_owner(
            &self.netlink_socket,
            server_address,
            Some(socket.local_addr()?),
        )?
        .or(listener_user)
        .ok_or(TransportError::Closed)?;
        let client_user = geteuid().as_raw();
        if [client_user, ROOT_USER].contains(&server_user) || self.trusted_user == Some(server_user)
        {
            return Ok(true);
        }
        Err(TransportError::Refused(Refusal::UserDenied {
            client_user,
            server_user,
        }))
    }
}
