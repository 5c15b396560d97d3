//! Framing, limits and authentication over loopback sockets.

use std::fs;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant, SystemTime};

use pagestage_proto::{ClusterId, DatabaseId, StoreNodeId, decode, encode};
use pagestage_transport::*;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair};

const CLUSTER: ClusterId = ClusterId(7);
const NODE: StoreNodeId = StoreNodeId(1);

fn get_deadline() -> Instant {
    Instant::now() + Duration::from_secs(60)
}

struct Authority {
    directory: tempfile::TempDir,
    issuer: CertifiedIssuer<'static, KeyPair>,
}

impl Authority {
    fn new() -> Self {
        let mut parameters = CertificateParams::default();
        parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        let issuer =
            CertifiedIssuer::self_signed(parameters, KeyPair::generate().unwrap()).unwrap();
        let directory = tempfile::tempdir().unwrap();
        fs::write(directory.path().join("ca"), issuer.pem()).unwrap();
        Self { directory, issuer }
    }

    fn issue_certificate(&self, role: Role) -> TlsConfig {
        self.issue_certificate_until(role, SystemTime::now() + Duration::from_hours(24))
    }

    fn issue_certificate_until(&self, role: Role, expiry_time: SystemTime) -> TlsConfig {
        let key = KeyPair::generate().unwrap();
        let mut parameters = CertificateParams::new([role.to_certificate_name()]).unwrap();
        parameters.not_after = expiry_time.into();
        let config = TlsConfig {
            ca_certificate: self.directory.path().join("ca"),
            certificate: self.directory.path().join(format!("{role}.crt")),
            private_key: self.directory.path().join(format!("{role}.key")),
        };
        fs::write(
            &config.certificate,
            parameters.signed_by(&key, &self.issuer).unwrap().pem(),
        )
        .unwrap();
        fs::write(&config.private_key, key.serialize_pem()).unwrap();
        config
    }
}

fn create_config(tls: Option<TlsConfig>) -> ServerConfig {
    ServerConfig {
        cluster: CLUSTER,
        node: NODE,
        listen_address: "127.0.0.1:0".parse().unwrap(),
        tls,
        max_connections: 16,
        reserved_connections: 0,
        max_request_threads: 16,
    }
}

/// Answers each string with the peer's role, the string, and the string again as raw bytes.
fn start_echo_server(config: ServerConfig) -> Server {
    let mut server = Server::bind(config).unwrap();
    let echo = |mut connection: Connection, peer: Peer| {
        while let Ok(text) = connection.receive::<String>(get_deadline()) {
            connection
                .enqueue(&(peer.identity.get_primary_role(), &text))
                .unwrap();
            connection
                .send_raw(&mut text.as_bytes(), get_deadline())
                .unwrap();
        }
    };
    server.start(echo).unwrap();
    server
}

fn connect_to(
    server: &Server,
    tls: Option<&TlsConfig>,
    channel: Channel,
) -> Result<Connection, TransportError> {
    Connector::new(CLUSTER, tls)?.connect(
        NODE,
        &server.local_address().to_string(),
        channel,
        get_deadline(),
    )
}

fn check_echo(connection: &mut Connection, expected_role: Role) {
    let texts = [0, 1, 1637, 1638, 6553, 1_000_000, 3].map(|count| "0123456789".repeat(count));
    for text in &texts {
        connection.enqueue(text).unwrap();
    }
    for text in texts {
        let (role, echoed): (Role, String) = connection.receive(get_deadline()).unwrap();
        let mut raw = vec![0; text.len()];
        connection
            .receive_raw(&mut &mut raw[..], get_deadline())
            .unwrap();
        assert_eq!(role, expected_role);
        assert!(echoed == text && raw == text.as_bytes());
    }
}

/// Sends `bytes`, and returns all that the server sends before it closes the connection.
fn exchange_bytes(server: &Server, bytes: &[u8]) -> Vec<u8> {
    let mut socket = TcpStream::connect(server.local_address()).unwrap();
    socket.write_all(bytes).unwrap();
    let mut reply = Vec::new();
    socket.read_to_end(&mut reply).unwrap();
    reply
}

fn encode_hello(version: u32) -> Vec<u8> {
    let body = encode(&(
        version,
        CLUSTER,
        NODE,
        None::<StoreNodeId>,
        Channel::Foreground,
    ));
    [
        &(body.len() as u32).to_le_bytes()[..],
        &crc32c::crc32c(&body).to_le_bytes(),
        &body,
    ]
    .concat()
}

#[test]
fn pipelined_messages_round_trip() {
    let server = start_echo_server(create_config(None));
    check_echo(
        &mut connect_to(&server, None, Channel::Peer).unwrap(),
        Role::Local,
    );
}

#[test]
fn certificate_names_the_role() {
    let authority = Authority::new();
    let server = start_echo_server(create_config(Some(
        authority.issue_certificate(Role::Store(NODE)),
    )));
    for role in [
        Role::Reader,
        Role::DatabaseReader(DatabaseId(3)),
        Role::Standby(DatabaseId(4)),
        Role::Writer(DatabaseId(12)),
        Role::Admin,
        Role::Store(StoreNodeId(2)),
    ] {
        let tls = authority.issue_certificate(role);
        check_echo(
            &mut connect_to(&server, Some(&tls), Channel::Foreground).unwrap(),
            role,
        );
        assert_eq!(
            connect_to(&server, Some(&tls), Channel::Peer).is_ok(),
            matches!(role, Role::Store(_))
        );
        assert_eq!(
            connect_to(&server, Some(&tls), Channel::Log).is_ok(),
            matches!(role, Role::Store(_) | Role::Writer(_))
        );
    }
}

#[test]
fn missing_and_foreign_certificates_are_refused() {
    let authority = Authority::new();
    let server_tls = authority.issue_certificate(Role::Store(NODE));
    let server = start_echo_server(create_config(Some(server_tls.clone())));
    let result = connect_to(&server, None, Channel::Foreground);
    assert!(matches!(result, Err(TransportError::ServerRequiresTls)));

    let foreign_authority = Authority::new();
    let foreign_tls = TlsConfig {
        ca_certificate: server_tls.ca_certificate,
        ..foreign_authority.issue_certificate(Role::Admin)
    };
    connect_to(&server, Some(&foreign_tls), Channel::Foreground).unwrap_err();
}

#[test]
fn earlier_connection_does_not_admit_an_expired_certificate() {
    let expiry_time = SystemTime::now() + Duration::from_secs(5);
    let later_time = expiry_time + Duration::from_hours(1);
    let pairs = [(expiry_time, later_time), (later_time, expiry_time)].map(
        |(client_expiry_time, server_expiry_time)| {
            let authority = Authority::new();
            let client_tls = authority.issue_certificate_until(Role::Admin, client_expiry_time);
            let server_tls =
                authority.issue_certificate_until(Role::Store(NODE), server_expiry_time);
            let server = start_echo_server(create_config(Some(server_tls)));
            (
                Connector::new(CLUSTER, Some(&client_tls)).unwrap(),
                server,
                authority,
            )
        },
    );
    let connect_pairs = || {
        pairs.each_ref().map(|(connector, server, _)| {
            let address = server.local_address().to_string();
            (connector.connect(NODE, &address, Channel::Foreground, get_deadline())).is_ok()
        })
    };
    assert_eq!(connect_pairs(), [true, true]);
    // A certificate is valid through the whole second of its expiry time.
    while SystemTime::now() < expiry_time + Duration::from_secs(1) {
        std::thread::sleep(Duration::from_millis(100));
    }
    assert_eq!(connect_pairs(), [false, false]);
}

#[test]
fn client_refuses_a_server_without_a_store_certificate() {
    let authority = Authority::new();
    let tls = authority.issue_certificate(Role::Reader);
    let server = start_echo_server(create_config(Some(tls.clone())));
    assert!(
        connect_to(&server, Some(&tls), Channel::Foreground)
            .unwrap_err()
            .is_permanent()
    );
}

#[test]
fn damaged_tls_record_header_is_no_permanent_error() {
    let authority = Authority::new();
    let server = start_echo_server(create_config(Some(
        authority.issue_certificate(Role::Store(NODE)),
    )));
    let connector =
        Connector::new(CLUSTER, Some(&authority.issue_certificate(Role::Reader))).unwrap();
    // These change the record's type, its version, and its length to more than the limit.
    for (offset, mask) in [(0, 0x80), (1, 0x80), (3, 0x80)] {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let is_damaging = AtomicBool::new(false);
        std::thread::scope(|scope| {
            scope.spawn(|| {
                let (mut client, _) = listener.accept().unwrap();
                let mut upstream = TcpStream::connect(server.local_address()).unwrap();
                let [mut replies, mut output] =
                    [&upstream, &client].map(|stream| stream.try_clone().unwrap());
                scope.spawn(move || {
                    let _ = std::io::copy(&mut replies, &mut output);
                    output.shutdown(Shutdown::Write)
                });
                let mut buffer = [0; 16384];
                while let Ok(length @ 1..) = client.read(&mut buffer) {
                    if is_damaging.swap(false, Ordering::SeqCst) {
                        buffer[offset] ^= mask;
                    }
                    let _ = upstream.write_all(&buffer[..length]);
                }
                upstream.shutdown(Shutdown::Both)
            });
            let mut connection = connector
                .connect(NODE, &address, Channel::Foreground, get_deadline())
                .unwrap();
            is_damaging.store(true, Ordering::SeqCst);
            connection.send(&"text", get_deadline()).unwrap();
            let error = connection
                .receive::<(Role, String)>(get_deadline())
                .unwrap_err();
            assert!(!error.is_permanent(), "offset {offset}: {error}");
        });
    }
}

#[test]
fn listener_beyond_loopback_requires_tls() {
    let config = ServerConfig {
        listen_address: "0.0.0.0:0".parse().unwrap(),
        ..create_config(None)
    };
    assert!(matches!(
        Server::bind(config),
        Err(TransportError::TlsRequired(_))
    ));
}

#[test]
fn other_cluster_and_unknown_version_are_refused() {
    let server = start_echo_server(create_config(None));
    let connector = Connector::new(ClusterId(8), None).unwrap();
    let result = connector.connect(
        NODE,
        &server.local_address().to_string(),
        Channel::Log,
        get_deadline(),
    );
    assert!(matches!(
        result,
        Err(TransportError::Refused(Refusal::WrongNode {
            cluster: CLUSTER,
            ..
        }))
    ));

    for version in [1, 2, 99] {
        let reply: Result<(), Refusal> =
            decode(&exchange_bytes(&server, &encode_hello(version))[8..]).unwrap();
        let error = TransportError::Refused(reply.unwrap_err());
        assert!(error.is_permanent());
        for version in [version, pagestage_proto::PROTOCOL_VERSION] {
            let expected = format!("uses protocol version {version}");
            assert!(error.to_string().contains(&expected), "{error}");
        }
    }
}

#[test]
fn malformed_frames_close_only_their_connection() {
    let server = start_echo_server(create_config(None));
    let mut connection = connect_to(&server, None, Channel::Foreground).unwrap();
    let mut corrupt_hello = encode_hello(pagestage_proto::PROTOCOL_VERSION);
    corrupt_hello[4] ^= 1;
    for bytes in [&corrupt_hello[..], &[0xff; 8], &[0; 8]] {
        assert_eq!(exchange_bytes(&server, bytes), b"");
    }
    let oversized = connection.enqueue(&"x".repeat(MAX_FRAME_BYTES));
    assert!(matches!(
        oversized,
        Err(TransportError::FrameTooLarge { .. })
    ));
    check_echo(&mut connection, Role::Local);
}

#[test]
fn connections_above_the_limit_are_closed() {
    let server = start_echo_server(ServerConfig {
        max_connections: 1,
        ..create_config(None)
    });
    let mut connection = connect_to(&server, None, Channel::Foreground).unwrap();
    let error = connect_to(&server, None, Channel::Foreground).unwrap_err();
    assert!(
        matches!(error, TransportError::Closed | TransportError::Io(_)),
        "{error}"
    );
    check_echo(&mut connection, Role::Local);
}

#[test]
fn log_channel_refuses_a_frame_larger_than_an_append() {
    let server = start_echo_server(create_config(None));
    for (extra_bytes, is_accepted) in [(0, true), (1024, false)] {
        let mut connection = connect_to(&server, None, Channel::Log).unwrap();
        connection
            .enqueue(&"0".repeat(pagestage_proto::MAX_APPEND_BYTES + extra_bytes))
            .unwrap();
        assert_eq!(
            connection.receive::<(Role, String)>(get_deadline()).is_ok(),
            is_accepted
        );
    }
}

#[test]
fn new_connections_use_renewed_files_once_they_are_consistent() {
    let (writer, store) = (Role::Writer(DatabaseId(0)), Role::Store(NODE));
    let (old_authority, new_authority) = (Authority::new(), Authority::new());
    let [server_tls, client_tls] =
        [store, writer].map(|role| old_authority.issue_certificate(role));
    let server = start_echo_server(create_config(Some(server_tls.clone())));
    let connector = Connector::new(CLUSTER, Some(&client_tls)).unwrap();
    let address = server.local_address().to_string();
    let connect = |connector: &Connector| {
        connector.connect(NODE, &address, Channel::Foreground, get_deadline())
    };
    let mut old_connection = connect(&connector).unwrap();

    // The server and the client each refuse a certificate for another role, and every partial copy.
    for (tls, role) in [(&server_tls, store), (&client_tls, writer)] {
        for source in [
            old_authority.issue_certificate(Role::Reader),
            new_authority.issue_certificate(role),
        ] {
            fs::copy(&source.private_key, &tls.private_key).unwrap();
            check_echo(&mut connect(&connector).unwrap(), writer);
            fs::copy(&source.certificate, &tls.certificate).unwrap();
            check_echo(&mut connect(&connector).unwrap(), writer);
        }
    }
    let new_tls = new_authority.issue_certificate(writer);
    let new_connector = Connector::new(CLUSTER, Some(&new_tls)).unwrap();
    connect(&new_connector).unwrap_err();
    check_echo(&mut old_connection, writer);

    fs::copy(&new_tls.ca_certificate, &server_tls.ca_certificate).unwrap();
    check_echo(&mut connect(&new_connector).unwrap(), writer);
    check_echo(&mut connect(&connector).unwrap(), writer);
    // The client no longer trusts the authority of the server's previous certificate.
    old_connection.send(&"text", get_deadline()).unwrap_err();
}

#[test]
fn removal_of_an_authority_ends_the_open_connections_of_its_certificates() {
    let (old_authority, new_authority) = (Authority::new(), Authority::new());
    let old_tls = old_authority.issue_certificate(Role::Admin);
    let [server_tls, new_tls] =
        [Role::Store(NODE), Role::Reader].map(|role| new_authority.issue_certificate(role));
    let [old_pem, new_pem] =
        [&old_tls, &new_tls].map(|tls| fs::read_to_string(&tls.ca_certificate).unwrap());
    for tls in [&old_tls, &new_tls] {
        fs::write(&tls.ca_certificate, format!("{old_pem}{new_pem}")).unwrap();
    }
    let server = start_echo_server(create_config(Some(server_tls.clone())));
    let connect = |tls| connect_to(&server, Some(tls), Channel::Foreground);
    let [mut old_connection, mut new_connection] =
        [&old_tls, &new_tls].map(|tls| connect(tls).unwrap());
    check_echo(&mut old_connection, Role::Admin);

    fs::write(&server_tls.ca_certificate, new_pem).unwrap();
    // This makes the server read its files.
    assert!(connect(&old_tls).unwrap_err().is_permanent());
    old_connection.send(&"text", get_deadline()).unwrap();
    let error = (old_connection.receive::<(Role, String)>(get_deadline())).unwrap_err();
    assert!(!error.is_permanent(), "{error}");
    check_echo(&mut new_connection, Role::Reader);
}

/// Runs `run` in a thread of `user`, whose own threads inherit that user. It requires root.
fn run_as_user<T: Send>(user: u32, run: impl FnOnce() -> T + Send) -> T {
    std::thread::scope(|scope| {
        let thread = scope.spawn(|| {
            rustix::thread::set_thread_uid(rustix::process::Uid::from_raw(user)).unwrap();
            run()
        });
        thread.join().unwrap()
    })
}

#[test]
fn without_tls_both_ends_refuse_another_user() {
    if !rustix::process::geteuid().is_root() {
        return eprintln!("skipped: only root can run threads as two users");
    }
    let (client_user, server_user) = (61234, 61235);
    let expected = Refusal::UserDenied {
        client_user,
        server_user,
    };
    let has_ipv6 = TcpListener::bind("[::1]:0").is_ok();
    let ipv4_address = format!("{}:0", pagestage_fault::choose_loopback_address());
    for address in [&ipv4_address, "[::1]:0"]
        .into_iter()
        .take(1 + usize::from(has_ipv6))
    {
        let config = ServerConfig {
            listen_address: address.parse().unwrap(),
            ..create_config(None)
        };
        let server = run_as_user(server_user, || start_echo_server(config));
        let server_address = server.local_address().to_string();
        for (user, trusted_user) in [(server_user, None), (0, Some(server_user))] {
            let connector = Connector::new(CLUSTER, None)
                .unwrap()
                .with_trusted_user(trusted_user);
            let connect =
                || connector.connect(NODE, &server_address, Channel::Foreground, get_deadline());
            check_echo(&mut run_as_user(user, connect).unwrap(), Role::Local);
        }
        let hello = encode_hello(pagestage_proto::PROTOCOL_VERSION);
        let reply = run_as_user(client_user, || exchange_bytes(&server, &hello));
        assert_eq!(
            decode::<Result<(), Refusal>>(&reply[8..]).unwrap(),
            Err(expected.clone())
        );

        for (client_user, is_replaced) in [(client_user, false), (0, false), (client_user, true)] {
            // This listener checks nothing, and must receive nothing.
            let listener = run_as_user(server_user, || TcpListener::bind(address)).unwrap();
            let address = listener.local_addr().unwrap().to_string();
            let connector = Connector::new(CLUSTER, None).unwrap();
            let mut connection = connector
                .start_connect(NODE, &address, Channel::Log)
                .unwrap();
            let accept = || run_as_user(server_user, || listener.accept()).unwrap().0;
            let accepted = is_replaced.then(accept);
            if is_replaced {
                rustix::net::shutdown(&listener, rustix::net::Shutdown::Both).unwrap();
            }
            let _trusted_listener = is_replaced.then(|| TcpListener::bind(&address).unwrap());
            let result = run_as_user(client_user, || connection.flush(get_deadline()));
            let expected = Refusal::UserDenied {
                client_user,
                server_user,
            };
            assert!(matches!(result, Err(TransportError::Refused(refusal)) if refusal == expected));
            drop(connection);
            assert_eq!(accepted.unwrap_or_else(accept).read(&mut [0]).unwrap(), 0);
        }
    }
}
