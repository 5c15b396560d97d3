//! An S3 server on a loopback address, and a proxy that injects its faults. `postgres/run-tests` installs
//! SeaweedFS.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use pagestage_fault::choose_loopback_address;
use pagestage_postgres_harness::get_build_directory;

use super::*;

/// The proxy changes requests, which invalidates their signatures, so its bucket needs none.
const IDENTITIES: &str = r#"{"identities": [
    {"name": "test", "credentials": [{"accessKey": "test-key", "secretKey": "test-secret"}], "actions": ["Admin"]},
    {"name": "anonymous", "actions": ["Read:proxied", "Write:proxied", "List:proxied"]}]}"#;

/// Each has two ports, for HTTP and gRPC.
const SERVICES: [&str; 4] = ["s3", "filer", "master", "volume"];

/// With an explicit endpoint and static credentials, a command contacts no other address.
fn create_s3_repository(address: SocketAddr, bucket: &str) -> Repository {
    Repository {
        url: format!("s3://{bucket}/site%20one"),
        environment: vec![
            ("AWS_ENDPOINT", format!("http://{address}")),
            ("AWS_ALLOW_HTTP", "true".into()),
            ("AWS_ACCESS_KEY_ID", "test-key".into()),
            ("AWS_SECRET_ACCESS_KEY", "test-secret".into()),
        ],
    }
}

/// `request` must ask the server to close the connection.
fn send_request(address: SocketAddr, request: &[u8]) -> io::Result<Vec<u8>> {
    let (mut stream, mut response) = (TcpStream::connect(address)?, Vec::new());
    stream.write_all(request)?;
    stream.read_to_end(&mut response)?;
    Ok(response)
}

pub struct S3Server {
    process: Child,
    ip: Ipv4Addr,
    first_port: u16,
}

impl S3Server {
    pub fn start(directory: &Path) -> Result<Self> {
        fs::create_dir(directory)?;
        fs::write(directory.join("s3.json"), IDENTITIES)?;
        let log_path = directory.join("log");
        // SeaweedFS also binds each port on 127.0.0.1, and exits if it is in use there.
        let start_server = || {
            let mut server = Self::spawn(directory, File::create(&log_path)?)?;
            retry_until_ok(|| match server.process.try_wait()? {
                Some(status) => Ok(Err(anyhow::anyhow!("SeaweedFS has exited ({status})"))),
                None => server.create_buckets().map(Ok),
            })??;
            Result::<_>::Ok(server)
        };
        retry_until_ok(start_server)
            .with_context(|| fs::read_to_string(&log_path).unwrap_or_default())
    }

    fn spawn(directory: &Path, log: File) -> Result<Self> {
        let (ip, first_port) = (choose_loopback_address(), rand::random_range(1100..10_000));
        let mut command = Command::new(get_build_directory().join("seaweedfs/bin/weed"));
        command
            .env_clear()
            .env("HOME", directory)
            .current_dir(directory);
        command.args([
            "server",
            "-dir=.",
            "-s3",
            "-s3.config=s3.json",
            "-s3.port.iceberg=0",
        ]);
        command.args([
            "-master.telemetry=false",
            "-master.electionTimeout=1s",
            "-master.volumeSizeLimitMB=256",
        ]);
        command.args([
            "-volume.max=64",
            "-volume.minFreeSpace=0",
            "-filer.localSocket=filer.sock",
            "-s3.localSocket=s3.sock",
        ]);
        command.args([format!("-ip={ip}"), format!("-ip.bind={ip}")]);
        for (service, port) in SERVICES.iter().zip((first_port..).step_by(2)) {
            command.args([
                format!("-{service}.port={port}"),
                format!("-{service}.port.grpc={}", port + 1),
            ]);
        }
        // SAFETY: `prctl` is async-signal-safe.
        unsafe {
            command.pre_exec(|| Ok(nix::sys::prctl::set_pdeathsig(nix::sys::signal::SIGKILL)?))
        };
        let process = command.stdout(log.try_clone()?).stderr(log).spawn()?;
        Ok(Self {
            process,
            ip,
            first_port,
        })
    }

    fn get_address(&self) -> SocketAddr {
        (self.ip, self.first_port).into()
    }

    /// Succeeds once the server stores objects.
    fn create_buckets(&self) -> Result<()> {
        let headers = "HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nContent-Length:";
        for bucket in ["signed", "proxied"] {
            let request = format!("POST /buckets/{bucket}/ {headers} 0\r\n\r\n");
            send_request((self.ip, self.first_port + 2).into(), request.as_bytes())?;
        }
        let request = format!("PUT /proxied/probe {headers} 1\r\n\r\nx");
        let response = send_request(self.get_address(), request.as_bytes())?;
        ensure!(
            response.starts_with(b"HTTP/1.1 200"),
            "{}",
            String::from_utf8_lossy(&response)
        );
        Ok(())
    }

    pub fn create_repository(&self) -> Repository {
        create_s3_repository(self.get_address(), "signed")
    }
}

impl Drop for S3Server {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
        for (service, port) in SERVICES.iter().zip((self.first_port + 1..).step_by(2)) {
            let _ = fs::remove_file(format!("/tmp/seaweedfs-{service}-grpc-{port}.sock"));
        }
    }
}

#[derive(Debug, Clone, Copy)]
pub enum Fault {
    /// The server does not get the request.
    SlowDown,
    /// The server executes the request, and the client gets an error.
    InternalError,
    /// The server executes the request, and the connection closes.
    LostResponse,
    TruncatedResponse,
    /// The server executes the request, and no response arrives.
    Timeout,
}

/// The proxy repeats this schedule. Most requests have no fault, so that retries succeed.
const FAULT_PERIOD: u64 = 60;
const FAULTS: [(u64, Fault); 7] = [
    (3, Fault::SlowDown),
    (12, Fault::InternalError),
    (21, Fault::LostResponse),
    (29, Fault::TruncatedResponse),
    (38, Fault::SlowDown),
    (47, Fault::TruncatedResponse),
    (55, Fault::Timeout),
];

#[derive(Default)]
pub struct ProxyState {
    request_count: AtomicU64,
    pub continued_listing_count: AtomicU64,
    /// Every request gets [`Fault::SlowDown`].
    pub is_unavailable: AtomicBool,
}

impl ProxyState {
    pub fn count_timeouts(&self) -> u64 {
        self.request_count.load(SeqCst) / FAULT_PERIOD
    }
}

/// Starts a proxy of `server` that injects faults, and that limits each page of a listing to 3 objects.
pub fn start_proxy(server: &S3Server) -> Result<(Repository, Arc<ProxyState>)> {
    let listener = TcpListener::bind((choose_loopback_address(), 0))?;
    let mut repository = create_s3_repository(listener.local_addr()?, "proxied");
    repository.environment.push(("AWS_TIMEOUT", "5s".into()));
    let (state, upstream) = (Arc::<ProxyState>::default(), server.get_address());
    let shared_state = state.clone();
    thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            let state = shared_state.clone();
            thread::spawn(move || forward_request(stream, upstream, &state));
        }
    });
    Ok((repository, state))
}

fn forward_request(mut stream: TcpStream, upstream: SocketAddr, state: &ProxyState) -> Result<()> {
    let (mut reader, mut head, mut body) = (BufReader::new(&stream), String::new(), Vec::new());
    for line in reader.by_ref().lines() {
        let line = line?;
        match line.split_once(": ") {
            None if line.is_empty() => break,
            Some(("authorization", _)) => continue,
            Some(("content-length", length)) => body.resize(length.parse()?, 0),
            _ => {}
        }
        head += &format!(
            "{}\r\n",
            line.replace("list-type=2", "list-type=2&max-keys=3")
        );
    }
    reader.read_exact(&mut body)?;
    (state.continued_listing_count).fetch_add(head.contains("continuation-token=").into(), SeqCst);
    let request = [head.as_bytes(), b"Connection: close\r\n\r\n", &body].concat();
    let index = state.request_count.fetch_add(1, SeqCst) % FAULT_PERIOD;
    let fault = (state.is_unavailable.load(SeqCst).then_some(Fault::SlowDown)).or(FAULTS
        .iter()
        .find(|(other, _)| *other == index)
        .map(|(_, fault)| *fault));
    let format_error = |status| {
        format!("HTTP/1.1 {status}\r\nConnection: close\r\nContent-Length: 0\r\n\r\n").into_bytes()
    };
    let mut response = match fault {
        Some(Fault::SlowDown) => format_error("503 Slow Down"),
        _ => send_request(upstream, &request)?,
    };
    match fault {
        None | Some(Fault::SlowDown) => {}
        Some(Fault::InternalError) => response = format_error("500 Internal Server Error"),
        Some(Fault::LostResponse) => response.clear(),
        Some(Fault::TruncatedResponse) => response.truncate(response.len() - 10),
        // It returns when the client has closed the connection.
        Some(Fault::Timeout) => return Ok(reader.read_to_end(&mut body).map(drop)?),
    }
    Ok(stream.write_all(&response)?)
}
