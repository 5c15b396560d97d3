//! Client of a node's monitoring endpoints.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use serde::{Deserialize, Serialize};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_RESPONSE_BYTES: u64 = 16 << 20;

/// The body of a node's `/health` and `/ready` responses.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Health {
    /// The process that answered.
    pub pid: u32,
    /// Whether the node serves requests.
    pub ready: bool,
    /// What a node that is not ready waits for.
    pub reason: Option<String>,
    /// Only a database server that accepts queries has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub role: Option<ServerRole>,
}

/// What a database server is to its clients.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ServerRole {
    /// It accepts writes.
    Primary,
    /// It accepts only reads.
    Standby,
}

/// Requests `/health` from the monitoring listener at `address`.
pub fn fetch_health(address: SocketAddr) -> io::Result<Health> {
    Ok(serde_json::from_str(&fetch_body(address, "/health")?)?)
}

/// Requests `/metrics` from the monitoring listener at `address`.
pub fn fetch_metrics(address: SocketAddr) -> io::Result<String> {
    fetch_body(address, "/metrics")
}

/// Requests `path` from the monitoring listener at `address`. Fails unless the status is 200.
pub fn fetch_body(address: SocketAddr, path: &str) -> io::Result<String> {
    let mut stream = TcpStream::connect_timeout(&address, REQUEST_TIMEOUT)?;
    stream.set_read_timeout(Some(REQUEST_TIMEOUT))?;
    stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes())?;
    let response =
        io::read_to_string(stream.take(MAX_RESPONSE_BYTES)).map_err(|error| {
            match error.kind() {
                io::ErrorKind::WouldBlock => io::ErrorKind::TimedOut.into(),
                _ => error,
            }
        })?;
    match response.split_once("\r\n\r\n") {
        Some((head, body)) if head.split(' ').nth(1) == Some("200") => Ok(body.to_owned()),
        _ => Err(io::Error::other(format!(
            "GET {path} returned {:?}",
            response.lines().next().unwrap_or_default()
        ))),
    }
}
