//! Appends that only one of the mechanisms that fence a writer can refuse (R1).

use pagestage::PublishMode;
use pagestage_client::{ClientError, LogAppender};
use pagestage_proto::*;

use crate::harness::{TIMEOUT, TestCluster, wait_until};

/// No compute node writes it.
const DATABASE: DatabaseId = DatabaseId(1);

fn attach_writer(cluster: &TestCluster) -> (WriterEpoch, Lsn) {
    (cluster.get_client())
        .attach_writer(DATABASE, WriterId(1), false)
        .unwrap()
}

fn build_relation_id(writer: WriterEpoch, number: u32) -> RelationId {
    RelationId {
        number: RelationNumber(number.into()),
        generation: Generation::new(writer.epoch, number),
    }
}

fn build_creation_record(writer: WriterEpoch, number: u32) -> Record {
    Record::CreateRelation {
        relation: build_relation_id(writer, number),
        visibility: Visibility::Public,
    }
}

/// Appends `records`, asserts that the log does not grow, and returns the error.
fn append_refused_records(
    cluster: &TestCluster,
    mut appender: LogAppender,
    records: Vec<Record>,
) -> ClientError {
    let last_lsn = cluster.get_client().get_latest_lsn(DATABASE).unwrap();
    let result = appender.append_records(records, TIMEOUT);
    assert_eq!(
        cluster.get_client().get_latest_lsn(DATABASE).unwrap(),
        last_lsn,
        "R1 violated: the log grew, and the append returned {result:?}"
    );
    result.unwrap_err()
}

/// Appends after an operator's abort has ended the epoch. Without a successor, the log has no gap and
/// still ends at the writer's digest.
pub fn check_ended_epoch(cluster: &TestCluster) {
    let (writer, attach_lsn) = attach_writer(cluster);
    let mut appender = LogAppender::new(&cluster.get_client(), writer, attach_lsn);
    let relation = build_relation_id(writer, 1);
    let records = vec![
        Record::BeginBuild { relation },
        build_creation_record(writer, 2),
    ];
    appender.append_records(records, TIMEOUT).unwrap();
    let build = BuildId {
        database: DATABASE,
        generation: relation.generation,
    };
    wait_until("an abort after the writer's lease ends the epoch", || {
        let mut client = cluster.get_client();
        client.control_build(build, BuildControl::Abort).unwrap();
        client.get_build_status(build).unwrap().outcome
            == BuildOutcome::Aborted(AbortReason::EpochEnded)
    });
    let relation = build_relation_id(writer, 2);
    let error = append_refused_records(cluster, appender, vec![Record::DropRelation { relation }]);
    assert!(
        matches!(error, ClientError::Store(StoreError::EpochEnded { .. })),
        "{error:?}"
    );
}

/// Appends other records from a clone of the writer, which has the same epoch, token and LSNs.
pub fn check_diverged_append(cluster: &TestCluster) {
    let (writer, attach_lsn) = attach_writer(cluster);
    let [mut appender, cloned_appender] =
        [(); 2].map(|()| LogAppender::new(&cluster.get_client(), writer, attach_lsn));
    (appender.append_records(vec![build_creation_record(writer, 1)], TIMEOUT)).unwrap();
    let records = [2, 3].map(|number| build_creation_record(writer, number));
    let error = append_refused_records(cluster, cloned_appender, records.into());
    assert!(matches!(error, ClientError::LogLost { .. }), "{error:?}");
}

#[test]
fn record_of_an_ended_epoch_is_refused() {
    check_ended_epoch(&TestCluster::start(PublishMode::default()));
}

#[test]
fn record_of_another_log_is_refused() {
    check_diverged_append(&TestCluster::start(PublishMode::default()));
}
