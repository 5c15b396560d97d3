//! A store node in this process: its requests and its data directory.

use std::fs;
use std::io::{self, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::time::Duration;

use pagestage_proto::bulk::{BulkRequest, BulkResponse, BulkResult};
use pagestage_proto::extent_format::{Codec, ExtentEncoder};
use pagestage_proto::*;
use pagestage_store::testing::{TestCluster, wait_until};
use pagestage_store::{StoreConfig, StoreNode};
use pagestage_transport::{Channel, Refusal};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Target;
use crate::fixture::{DATABASE, Fixture, PAGE_COUNT};
use crate::frames::{HANG_TIMEOUT, encode_frame, encode_hello, open_socket, read_message};
use crate::generator::{Dictionary, generate_value};
use crate::input::Input;

const MAX_REQUEST_COUNT: usize = 16;

/// A request may wait a second for an LSN. It continues without its client after this long.
const ABANDON_TIMEOUT: Duration = Duration::from_millis(20);

struct Session(TcpStream);

impl Session {
    fn open(config: &StoreConfig, channel: Channel, timeout: Duration) -> Self {
        let mut socket = open_socket(config.listen_address);
        socket
            .write_all(&encode_frame(&encode_hello(config.cluster_id, channel)))
            .unwrap();
        read_message::<Result<(), Refusal>>(&mut socket)
            .unwrap()
            .unwrap();
        socket.set_read_timeout(Some(timeout)).unwrap();
        Self(socket)
    }

    /// Sends `request` and then `payload` unframed.
    fn send_request<T: DeserializeOwned>(
        &mut self,
        request: &impl Serialize,
        payload: &[u8],
    ) -> io::Result<T> {
        self.0
            .write_all(&[&encode_frame(&encode(request)), payload].concat())?;
        read_message(&mut self.0)
    }
}

/// Repeats `request` until it succeeds.
fn execute_request<T: DeserializeOwned>(
    config: &StoreConfig,
    channel: Channel,
    request: &impl Serialize,
) -> T {
    wait_until(|| {
        let mut session = Session::open(config, channel, HANG_TIMEOUT);
        session
            .send_request::<Result<T, StoreError>>(request, &[])
            .unwrap()
    })
}

/// Sends `request`. If it obtains credit for an extent, sends `extent`, resized to that credit.
fn send_bulk_request(
    mut session: Session,
    request: &BulkRequest,
    mut extent: Vec<u8>,
) -> io::Result<BulkResult> {
    match (request, session.send_request(request, &[])?) {
        (BulkRequest::AcquireExtentCredit(credit), Ok(BulkResponse::CreditGranted { .. })) => {
            extent.resize(credit.byte_count as usize, 0);
            session.send_request(&BulkRequest::PutExtent { verify_pages: true }, &extent)
        }
        (_, result) => Ok(result),
    }
}

/// Starts a new epoch, drops every relation and stores a fixture. It fails if an earlier input
/// has left the node unable to serve.
fn reset_database(config: &StoreConfig, token: u64, encoder: &mut ExtentEncoder) -> Fixture {
    let database = DATABASE;
    let send_request = |request| execute_request::<Response>(config, Channel::Foreground, &request);
    let append_records =
        |request: &AppendRequest| execute_request::<LogPosition>(config, Channel::Log, request);

    // An abandoned request can start an epoch at any time.
    let response = wait_until(|| {
        let mut session = Session::open(config, Channel::Foreground, HANG_TIMEOUT);
        let mut send_once =
            |request| (session.send_request::<ResponseResult>(&request, &[])).unwrap();
        let expected_epoch = match send_once(Request::GetEpoch { database }) {
            Ok(Response::Epoch(epoch)) => epoch,
            _ => Epoch(0),
        };
        send_once(Request::Attach {
            database,
            writer: WriterId(7),
            token,
            force: true,
            expected_epoch,
        })
    });
    let Response::Attached { writer, last_lsn } = response else {
        panic!("expected Response::Attached");
    };
    let at = ReadPoint::Writer {
        epoch: writer.epoch,
        min_lsn: last_lsn,
    };
    let Response::Relations { relations, .. } = send_request(Request::ListRelations {
        database,
        after: None,
        at,
    }) else {
        panic!("expected Response::Relations");
    };
    let records = relations
        .iter()
        .map(|info| Record::DropRelation {
            relation: info.relation,
        })
        .collect();
    let log_end = append_records(&AppendRequest {
        writer,
        start: LogPosition::from_attach(writer, last_lsn),
        records,
    });

    let fixture = Fixture::new(writer, log_end, encoder);
    append_records(&fixture.first_append);
    let request = BulkRequest::AcquireExtentCredit(fixture.credit);
    wait_until(|| {
        let session = Session::open(config, Channel::Bulk, HANG_TIMEOUT);
        match send_bulk_request(session, &request, fixture.extent.clone()) {
            Ok(Ok(BulkResponse::Done)) => Ok(()),
            other => Err(other),
        }
    });
    send_request(Request::PrepareBuild {
        build: fixture.credit.build,
        manifest: fixture.manifest.clone(),
    });
    append_records(&fixture.commit_append);
    fixture
}

fn send_generated_request(
    config: &StoreConfig,
    input: &mut Input<'_>,
    dictionary: &Dictionary,
    extent: &[u8],
) -> io::Result<()> {
    let channel = *input.choose_element(&[Channel::Foreground, Channel::Log, Channel::Bulk]);
    let mut session = Session::open(config, channel, ABANDON_TIMEOUT);
    match channel {
        Channel::Log => {
            let request: AppendRequest = generate_value(input, dictionary).unwrap();
            session
                .send_request::<AppendResponse>(&request, &[])
                .map(drop)
        }
        Channel::Bulk => {
            let (request, mut extent) =
                (generate_value(input, dictionary).unwrap(), extent.to_vec());
            input.overwrite_bytes(&mut extent);
            send_bulk_request(session, &request, extent).map(drop)
        }
        _ => {
            let request: Request = generate_value(input, dictionary).unwrap();
            session
                .send_request::<ResponseResult>(&request, &[])
                .map(drop)
        }
    }
}

fn start_store() -> (TestCluster, StoreConfig) {
    let mut cluster = TestCluster::start_with_config(1, |config| {
        config.database.retention = Duration::from_secs(1)
    });
    let config = cluster.get_config_mut(0).clone();
    (cluster, config)
}

/// Sends well-formed requests with boundary values on every channel that a compute node can open.
pub fn create_requests_target() -> Target {
    let (cluster, config) = start_store();
    let (mut encoder, mut token) = (ExtentEncoder::new(Codec::Lz4), 0);
    Box::new(move |data| {
        token += 1;
        let fixture = reset_database(&config, token, &mut encoder);
        let (input, dictionary) = (&mut Input(data), fixture.create_dictionary());
        for _ in 0..MAX_REQUEST_COUNT {
            if !input.is_empty()
                && let Err(error) =
                    send_generated_request(&config, input, &dictionary, &fixture.extent)
            {
                assert_eq!(
                    error.kind(),
                    io::ErrorKind::WouldBlock,
                    "the node closed the connection"
                );
            }
        }
        // A takeover at each input would use up the LSNs (R14). The input may have fenced the writer.
        let request = Request::ReleaseReadLease(fixture.first_append.writer);
        let mut session = Session::open(&config, Channel::Foreground, HANG_TIMEOUT);
        let _ = session.send_request::<ResponseResult>(&request, &[]);
        assert_eq!(cluster.get_node(0).get_failure(), None);
    })
}

/// Damages one file of a node's data directory. The node must refuse to start, or return no wrong page.
pub fn create_data_directory_target() -> Target {
    let (mut cluster, config) = start_store();
    let fixture = reset_database(&config, 0, &mut ExtentEncoder::new(Codec::Lz4));
    let requests = [
        Request::ReadPages {
            range: fixture.list_ranges()[0],
            at: ReadPoint::At(fixture.commit_append.start.lsn.next()),
        },
        Request::ReadExtent {
            extent: fixture.manifest.extents[0].id,
            digest: fixture.manifest.extents[0].digest,
            first_block: BlockNumber(0),
            block_count: PAGE_COUNT,
        },
    ];
    let reads = requests.map(|request| {
        (
            execute_request::<Response>(&config, Channel::Foreground, &request),
            request,
        )
    });
    cluster.take_node(0).shutdown();
    let files = read_files(&config.data_directory);

    Box::new(move |data| {
        let (input, mut files, config) =
            (&mut Input(data), files.clone(), cluster.get_config_mut(0));
        let damaged_index = input.take_index(files.len());
        input.damage_bytes(&mut files[damaged_index].1);
        fs::remove_dir_all(&config.data_directory).unwrap();
        for (path, contents) in files {
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, contents).unwrap();
        }
        let Ok(_node) = StoreNode::start(config.clone()) else {
            return;
        };
        for (expected, request) in &reads {
            let mut session = Session::open(config, Channel::Foreground, HANG_TIMEOUT);
            if let Ok(Ok(response)) = session.send_request::<ResponseResult>(request, &[]) {
                assert_eq!(response, *expected);
            }
        }
    })
}

/// Returns the path and contents of each file under `directory` that is not all zeros, sorted.
fn read_files(directory: &Path) -> Vec<(PathBuf, Vec<u8>)> {
    let mut files = Vec::new();
    for path in fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().path())
    {
        if path.is_dir() {
            files.extend(read_files(&path));
        } else {
            files.push((path.clone(), fs::read(path).unwrap()));
        }
    }
    files.retain(|(_, contents)| contents.iter().any(|byte| *byte != 0));
    files.sort();
    files
}
