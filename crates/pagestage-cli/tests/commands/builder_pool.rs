//! The pool of builders, the relay of a job's messages, and what a builder's certificate can upload.

use std::sync::Arc;
use std::time::Duration;

use pagestage_client::bulk::{
    PageSource, PublishControl, SourceError, UploadConfig, UploadError, Uploader,
};
use pagestage_client::{JobChannel, LogAppender, StoreClient};
use pagestage_cluster::Node;
use pagestage_proto::*;
use pagestage_store::testing::wait_until;
use pagestage_transport::Role;

use crate::harness::TestCluster;
use crate::roles::{create_client, start_cluster};

const DATABASE: DatabaseId = DatabaseId(0);
const TIMEOUT: Duration = Duration::from_secs(60);
const KEYS: [BuilderKey; 2] = [BuilderKey(1), BuilderKey(2)];

struct Fixture {
    cluster: TestCluster,
    writer: StoreClient,
    builder: StoreClient,
    appender: LogAppender,
    relation: RelationId,
}

impl Fixture {
    fn begin_build(store_node_count: usize) -> Self {
        let cluster = start_cluster(store_node_count);
        let mut writer = create_client(&cluster, Role::Writer(DATABASE));
        let (epoch, last_lsn) = writer.attach_writer(DATABASE, WriterId(1), false).unwrap();
        let mut appender = LogAppender::new(&writer, epoch, last_lsn);
        let relation = RelationId {
            number: RelationNumber(7),
            generation: Generation::new(epoch.epoch, 1),
        };
        (appender.append_records(vec![Record::BeginBuild { relation }], TIMEOUT)).unwrap();
        Self {
            builder: create_client(&cluster, Role::Builder(DATABASE)),
            cluster,
            writer,
            appender,
            relation,
        }
    }

    fn assign_build(&mut self, assignment: u32, key: BuilderKey) -> (JobId, JobChannel) {
        let build = self.relation.generation;
        let job = JobId { build, assignment };
        let mut channel = JobChannel::for_writer(DATABASE, job, key);
        exchange_messages(&mut channel, &mut self.writer);
        (job, channel)
    }

    fn poll_jobs(&mut self, key: BuilderKey, known_jobs: &[JobId]) -> Vec<JobId> {
        let poll = BuilderPoll {
            key,
            name: format!("builder-{}", key.0),
            slot_count: 3,
            foreign_job_count: 1,
            known_jobs: known_jobs.to_vec(),
        };
        (self.builder.poll_jobs(DATABASE, poll, Duration::ZERO)).unwrap()
    }

    fn upload_pages(&self, key: BuilderKey) -> Result<Vec<ExtentDescriptor>, UploadError> {
        let build = BuildId {
            database: DATABASE,
            generation: self.relation.generation,
        };
        let config = UploadConfig {
            extent_page_count: 1,
            ..UploadConfig::default()
        };
        let control = Arc::new(PublishControl::for_builder(key));
        let mut uploader = Uploader::new(self.builder.clone(), &config, build, control);
        uploader.upload_pass(&[(Fork::MAIN, 0..10)], &ZeroPages)?;
        Ok(uploader.get_extents())
    }

    fn abort_build(&mut self) {
        let (relation, reason) = (self.relation, AbortReason::Requested);
        let records = vec![Record::AbortBuild { relation, reason }];
        self.appender.append_records(records, TIMEOUT).unwrap();
    }
}

struct ZeroPages;

impl PageSource for ZeroPages {
    fn read_pages(
        &self,
        _fork: Fork,
        _first_block: BlockNumber,
        pages: &mut [u8],
        hashes: &mut [PageHash],
    ) -> Result<(), SourceError> {
        pages.fill(0);
        hashes.fill(PageHash::ZERO_PAGE);
        Ok(())
    }
}

fn exchange_messages(channel: &mut JobChannel, client: &mut StoreClient) -> Option<Vec<u8>> {
    let exchange = channel.exchange(client, "status".into(), Duration::ZERO);
    exchange.unwrap().payload.map(Vec::from)
}

#[test]
fn builder_uploads_only_to_a_running_build_that_names_it() {
    // With five nodes, some holders have no replica of the database.
    let mut fixture = Fixture::begin_build(5);
    let is_denied = |result| {
        matches!(
            result,
            Err(UploadError::Refused(StoreError::PermissionDenied { .. }))
        )
    };
    fixture.assign_build(0, KEYS[0]);
    assert!(is_denied(fixture.upload_pages(KEYS[1])));
    assert_eq!(fixture.upload_pages(KEYS[0]).unwrap().len(), 10);

    fixture.assign_build(1, KEYS[1]);
    // A delayed request of the first assignment changes nothing.
    fixture.assign_build(0, KEYS[0]);
    assert!(is_denied(fixture.upload_pages(KEYS[0])));

    fixture.abort_build();
    let error = fixture.upload_pages(KEYS[1]).unwrap_err();
    assert!(
        matches!(error, UploadError::Refused(StoreError::BuildEnded(_))),
        "{error}"
    );
}

#[test]
fn job_lasts_until_its_build_is_reassigned_or_ends() {
    let mut fixture = Fixture::begin_build(3);
    let (first_job, _) = fixture.assign_build(0, KEYS[0]);
    wait_until(|| {
        assert_eq!(fixture.poll_jobs(KEYS[0], &[]), [first_job]);
        assert_eq!(fixture.poll_jobs(KEYS[1], &[]), []);
        let builders = fixture.writer.list_builders(DATABASE).unwrap();
        let counts = Vec::from_iter(builders.iter().map(|builder| builder.free_slot_count));
        (counts == [1, 2]).then_some(()).ok_or(counts)
    });

    let (second_job, _) = fixture.assign_build(1, KEYS[1]);
    assert_eq!(fixture.poll_jobs(KEYS[0], &[first_job]), []);
    assert_eq!(fixture.poll_jobs(KEYS[1], &[]), [second_job]);
    fixture.abort_build();
    assert_eq!(fixture.poll_jobs(KEYS[1], &[second_job]), []);
}

#[test]
fn job_and_its_messages_outlast_an_election() {
    let mut fixture = Fixture::begin_build(3);
    let (job, mut writer_channel) = fixture.assign_build(0, KEYS[0]);
    let mut builder_channel = JobChannel::for_builder(DATABASE, job, KEYS[0]);
    let mut other_channel = JobChannel::for_builder(DATABASE, job, KEYS[1]);
    writer_channel.enqueue_message("command".into());
    exchange_messages(&mut writer_channel, &mut fixture.writer);
    assert_eq!(
        exchange_messages(&mut other_channel, &mut fixture.builder),
        None
    );
    let command = exchange_messages(&mut builder_channel, &mut fixture.builder);
    assert_eq!(command.unwrap(), b"command");
    builder_channel.enqueue_message("reply".into());
    exchange_messages(&mut builder_channel, &mut fixture.builder);

    let leader = fixture.writer.find_leader(DATABASE).unwrap();
    (fixture.cluster.kill_node(Node::Store(leader.0 as usize))).unwrap();
    assert_eq!(fixture.poll_jobs(KEYS[0], &[job]), [job]);
    let reply = wait_until(|| {
        let command = exchange_messages(&mut builder_channel, &mut fixture.builder);
        assert_eq!(command, None, "a command is delivered once");
        exchange_messages(&mut writer_channel, &mut fixture.writer).ok_or("no reply")
    });
    assert_eq!(reply, b"reply");
    assert_eq!(
        exchange_messages(&mut writer_channel, &mut fixture.writer),
        None
    );
}
