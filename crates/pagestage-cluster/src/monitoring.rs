//! The `/metrics`, `/health` and `/ready` endpoints of a node.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use pagestage_client::TlsCredentials;
use parking_lot::RwLock;
use prometheus_client::encoding::text::{encode_eof, encode_registry};
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

use crate::certificate_metrics::CertificateCollector;
use crate::{Health, ServerRole};

/// The prefix of every metric's name.
pub const METRIC_PREFIX: &str = "pagestage";

/// Each thread serves one connection at a time, which bounds memory under a flood (R9).
const THREAD_COUNT: usize = 4;
const MAX_REQUEST_BYTES: usize = 8192;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// Prevents a busy loop while `accept` fails, for example for lack of descriptors.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const METRICS_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

type ReadinessCheck = Box<dyn Fn() -> Result<(), String> + Send + Sync>;
type RoleCheck = Box<dyn Fn() -> Option<ServerRole> + Send + Sync>;

/// What the endpoints report. They answer from the start of the process.
pub struct Monitor {
    /// Why the node is not ready until it has started.
    startup_reason: &'static str,
    /// The metrics that exist before the node has started.
    process_registry: Registry,
    is_ready: Gauge,
    tls: Option<Arc<TlsCredentials>>,
    started_node: RwLock<Option<(Registry, ReadinessCheck)>>,
    get_role: OnceLock<RoleCheck>,
}

impl Monitor {
    /// Serves the endpoints on `address`, if there is one, until the process exits.
    /// A loopback address serves plain HTTP, and any other one uses mutual TLS (R9).
    fn start(
        address: Option<SocketAddr>,
        tls: Option<Arc<TlsCredentials>>,
        mut process_registry: Registry,
        is_ready: Gauge,
        startup_reason: &'static str,
    ) -> io::Result<Arc<Self>> {
        process_registry.register_collector(Box::new(CertificateCollector(tls.clone())));
        let tls = match address {
            Some(address) if !address.ip().is_loopback() => Some(tls.ok_or_else(|| {
                io::Error::other(format!("monitoring address {address} requires TLS"))
            })?),
            _ => None,
        };
        let monitor = Arc::new(Self {
            startup_reason,
            process_registry,
            is_ready,
            tls,
            started_node: RwLock::default(),
            get_role: OnceLock::new(),
        });
        let Some(address) = address else {
            return Ok(monitor);
        };
        let listener = TcpListener::bind(address).map_err(|error| {
            io::Error::new(
                error.kind(),
                format!("cannot listen on monitoring address {address}: {error}"),
            )
        })?;
        let listener = Arc::new(listener);
        for _ in 0..THREAD_COUNT {
            let (monitor, listener) = (monitor.clone(), listener.clone());
            std::thread::Builder::new()
                .name("monitoring".into())
                .spawn(move || monitor.accept_connections(&listener))?;
        }
        Ok(monitor)
    }

    /// Starts the endpoints of a compute node. They report it as attached while it is ready.
    pub fn start_for_compute_node(
        address: Option<SocketAddr>,
        tls: Option<Arc<TlsCredentials>>,
    ) -> io::Result<Arc<Self>> {
        let mut registry = Registry::with_prefix(METRIC_PREFIX);
        let is_attached = <Gauge>::default();
        registry.register(
            "compute_attached",
            "0 while the compute node is not ready: it has not attached, or the store does not answer it",
            is_attached.clone(),
        );
        Self::start(
            address,
            tls,
            registry,
            is_attached,
            "attaching to the store",
        )
    }

    /// Starts the endpoints of a store node.
    pub fn start_for_store_node(
        address: Option<SocketAddr>,
        tls: Option<Arc<TlsCredentials>>,
    ) -> io::Result<Arc<Self>> {
        let registry = Registry::with_prefix(METRIC_PREFIX);
        Self::start(
            address,
            tls,
            registry,
            Gauge::default(),
            "recovering its data directory",
        )
    }

    /// Starts the endpoints of `pagestage backup run`.
    pub fn start_for_backup_agent(
        address: Option<SocketAddr>,
        tls: Option<Arc<TlsCredentials>>,
    ) -> io::Result<Arc<Self>> {
        let registry = Registry::with_prefix(METRIC_PREFIX);
        Self::start(address, tls, registry, Gauge::default(), "starting")
    }

    /// Enables `/ready/primary` and `/ready/standby`. `get_role` returns `None` while the server accepts
    /// no queries. Only the first call has an effect.
    pub fn set_role_check(
        &self,
        get_role: impl Fn() -> Option<ServerRole> + Send + Sync + 'static,
    ) {
        self.get_role.get_or_init(|| Box::new(get_role));
    }

    /// Connects the endpoints to the started node, in place of any earlier one.
    pub fn set_node(
        &self,
        registry: Registry,
        check_readiness: impl Fn() -> Result<(), String> + Send + Sync + 'static,
    ) {
        *self.started_node.write() = Some((registry, Box::new(check_readiness)));
    }

    fn accept_connections(&self, listener: &TcpListener) {
        for stream in listener.incoming() {
            match stream.map(|stream| self.serve_connection(stream)) {
                Ok(Ok(())) => {}
                Ok(Err(error)) => tracing::debug!(%error, "monitoring request failed"),
                Err(_) => std::thread::sleep(ACCEPT_RETRY_DELAY),
            }
        }
    }

    fn serve_connection(&self, stream: TcpStream) -> io::Result<()> {
        let mut stream = DeadlineStream {
            stream,
            deadline: Instant::now() + REQUEST_TIMEOUT,
        };
        let Some(tls) = &self.tls else {
            return self.serve_request(&mut stream);
        };
        let connection =
            rustls::ServerConnection::new(tls.get_server_config()).map_err(io::Error::other)?;
        let mut stream = rustls::StreamOwned::new(connection, stream);
        self.serve_request(&mut stream)?;
        stream.conn.send_close_notify();
        stream.flush()
    }

    fn serve_request(&self, stream: &mut (impl Read + Write)) -> io::Result<()> {
        let (method, path) = read_request(stream)?;
        let (status, content_type, body) = match (method.as_str(), path.as_str()) {
            ("GET" | "HEAD", "/metrics") => ("200 OK", METRICS_TYPE, self.encode_metrics()?),
            ("GET" | "HEAD", "/health" | "/ready" | "/ready/primary" | "/ready/standby") => {
                let health = self.get_health();
                let is_available = match path.as_str() {
                    "/health" => true,
                    "/ready/primary" => health.ready && health.role == Some(ServerRole::Primary),
                    "/ready/standby" => health.ready && health.role == Some(ServerRole::Standby),
                    _ => health.ready,
                };
                let status = if is_available {
                    "200 OK"
                } else {
                    "503 Service Unavailable"
                };
                (
                    status,
                    "application/json",
                    serde_json::to_string(&health)? + "\n",
                )
            }
            _ => (
                "404 Not Found",
                "text/plain",
                "expected GET /metrics, /health, /ready, /ready/primary or /ready/standby\n"
                    .to_owned(),
            ),
        };
        let response = format!(
            "HTTP/1.1 {status}\r\nContent-Type: {content_type}\r\nContent-Length: {}\r\nConnection: close\r\n\r\n{}",
            body.len(),
            if method == "HEAD" { "" } else { &body }
        );
        stream.write_all(response.as_bytes())
    }

    fn encode_metrics(&self) -> io::Result<String> {
        self.is_ready.set(self.get_health().ready.into());
        let mut text = String::new();
        encode_registry(&mut text, &self.process_registry).map_err(io::Error::other)?;
        if let Some((registry, _)) = &*self.started_node.read() {
            encode_registry(&mut text, registry).map_err(io::Error::other)?;
        }
        encode_eof(&mut text).map_err(io::Error::other)?;
        Ok(text)
    }

    fn get_health(&self) -> Health {
        let reason = match &*self.started_node.read() {
            Some((_, check_readiness)) => check_readiness().err(),
            None => Some(self.startup_reason.to_owned()),
        };
        Health {
            pid: std::process::id(),
            ready: reason.is_none(),
            reason,
            role: self.get_role.get().and_then(|get_role| get_role()),
        }
    }
}

/// Reads the head of a request, and returns the method and the path without its query string.
fn read_request(stream: &mut impl Read) -> io::Result<(String, String)> {
    let mut buffer = [0; MAX_REQUEST_BYTES];
    let mut byte_count = 0;
    loop {
        match stream.read(&mut buffer[byte_count..])? {
            0 => {
                return Err(io::Error::other(format!(
                    "the request is incomplete after {byte_count} bytes"
                )));
            }
            read_count => byte_count += read_count,
        }
        let mut headers = [httparse::EMPTY_HEADER; 64];
        let mut request = httparse::Request::new(&mut headers);
        if request
            .parse(&buffer[..byte_count])
            .map_err(io::Error::other)?
            .is_complete()
        {
            let path = request.path.and_then(|target| target.split('?').next());
            return Ok((
                request.method.unwrap_or_default().to_owned(),
                path.unwrap_or_default().to_owned(),
            ));
        }
    }
}

/// A stream whose reads and writes fail after `deadline`, however slowly the peer sends.
struct DeadlineStream {
    stream: TcpStream,
    deadline: Instant,
}

impl DeadlineStream {
    fn get_remaining_time(&self) -> io::Result<Duration> {
        self.deadline
            .checked_duration_since(Instant::now())
            .ok_or_else(|| io::ErrorKind::TimedOut.into())
    }
}

impl Read for DeadlineStream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.stream
            .set_read_timeout(Some(self.get_remaining_time()?))?;
        self.stream.read(buffer)
    }
}

impl Write for DeadlineStream {
    fn write(&mut self, buffer: &[u8]) -> io::Result<usize> {
        self.stream
            .set_write_timeout(Some(self.get_remaining_time()?))?;
        self.stream.write(buffer)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.stream.flush()
    }
}

#[cfg(test)]
mod tests {
    use pagestage_client::TlsConfig;
    use pagestage_proto::{ClusterId, DatabaseId};
    use pagestage_transport::Role;

    use super::*;
    use crate::CertificateAuthority;

    fn request_health(monitor: &Monitor, client_tls: &TlsConfig) -> io::Result<String> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let socket = TcpStream::connect(listener.local_addr()?)?;
        let connection = rustls::ClientConnection::new(
            TlsCredentials::load(client_tls)
                .unwrap()
                .get_client_config(),
            "localhost".try_into().unwrap(),
        );
        let mut stream = rustls::StreamOwned::new(connection.unwrap(), socket);
        std::thread::scope(|scope| {
            scope.spawn(|| monitor.serve_connection(listener.accept()?.0));
            stream.write_all(b"GET /health HTTP/1.1\r\n\r\n")?;
            io::read_to_string(stream)
        })
    }

    #[test]
    fn https_endpoint_requires_a_certificate_of_the_cluster() {
        let directory = tempfile::tempdir().unwrap();
        let issue_certificate = |authority_name: &str, role| {
            let directory = directory.path().join(authority_name);
            let authority = CertificateAuthority::open_or_create(&directory, ClusterId(1)).unwrap();
            authority
                .issue_certificate(role, Some("localhost"), &directory)
                .unwrap()
        };
        for role in [Role::Writer(DatabaseId(0)), Role::Standby(DatabaseId(0))] {
            let node_tls = issue_certificate("cluster", role);
            let monitor = Monitor {
                startup_reason: "starting",
                process_registry: Registry::default(),
                is_ready: Gauge::default(),
                tls: Some(TlsCredentials::load(&node_tls).unwrap()),
                started_node: RwLock::default(),
                get_role: OnceLock::new(),
            };
            let response =
                request_health(&monitor, &issue_certificate("cluster", Role::Monitor)).unwrap();
            assert!(response.contains(r#""reason":"starting""#), "{response}");

            let foreign_tls = TlsConfig {
                ca_certificate: node_tls.ca_certificate,
                ..issue_certificate("foreign", Role::Monitor)
            };
            request_health(&monitor, &foreign_tls).unwrap_err();
        }
    }
}
