//! Two writers with one epoch number (R1).

use std::time::Instant;

use pagestage_client::{ClientError, LogAppender, StoreClient};
use pagestage_proto::*;
use pagestage_store::testing::TestCluster;

use crate::harness::*;

fn create_records(writer: WriterEpoch, numbers: &[u32]) -> Vec<Record> {
    let create_record = |&number: &u32| Record::CreateRelation {
        relation: RelationId {
            number: RelationNumber(number.into()),
            generation: Generation::new(writer.epoch, number),
        },
        visibility: Visibility::Public,
    };
    numbers.iter().map(create_record).collect()
}

fn list_numbers(client: &mut StoreClient) -> Vec<u32> {
    let (_, relations) = client.list_relations(DATABASE, ReadPoint::Latest).unwrap();
    Vec::from_iter(relations.iter().map(|info| info.relation.number.0 as u32))
}

#[track_caller]
fn assert_log_lost<T: std::fmt::Debug>(result: Result<T, ClientError>) {
    assert!(
        matches!(result, Err(ClientError::LogLost { .. })),
        "{result:?}"
    );
}

#[test]
fn a_clone_is_acknowledged_only_if_the_log_is_a_prefix_of_its_own() {
    let cluster = TestCluster::start(1);
    let mut client = create_client(&cluster);
    let cases: [(&[u32], &[u32], bool); _] = [
        (&[1], &[2], false),
        (&[1], &[2, 3], false),
        (&[1, 3], &[2], false),
        (&[1, 3], &[2, 3], false),
        (&[1, 2], &[1], false),
        (&[1], &[1], true),
        (&[1], &[1, 2], true),
    ];
    for (index, (original_numbers, clone_numbers, is_prefix)) in (0..).zip(cases) {
        let [original_numbers, clone_numbers] = [original_numbers, clone_numbers]
            .map(|numbers| Vec::from_iter(numbers.iter().map(|number| 10 * index + number)));
        let (writer, last_lsn) = client.attach_writer(DATABASE, WriterId(1), false).unwrap();
        let mut expected = list_numbers(&mut client);
        let [mut original, mut clone] =
            [(); 2].map(|()| LogAppender::new(&client, writer, last_lsn));
        (original.append_records(create_records(writer, &original_numbers), TIMEOUT)).unwrap();
        let result = clone.append_records(create_records(writer, &clone_numbers), TIMEOUT);
        let winner = if is_prefix {
            result.unwrap();
            expected.extend(clone_numbers);
            clone
        } else {
            assert_log_lost(result);
            expected.extend(original_numbers);
            original
        };
        assert_eq!(list_numbers(&mut client), expected, "case {index}");
        let log = winner.get_submitted_log();
        log.renew_read_lease(&mut client, Vec::new()).unwrap();
    }
}

#[test]
fn an_idle_clone_neither_gets_nor_releases_the_read_lease() {
    let cluster = TestCluster::start_with_config(1, |config| {
        config.replication.writer_lease = std::time::Duration::from_millis(100)
    });
    let mut client = create_client(&cluster);
    let (writer, last_lsn) = client.attach_writer(DATABASE, WriterId(1), false).unwrap();
    let [mut original, clone] = [(); 2].map(|()| LogAppender::new(&client, writer, last_lsn));
    let [original_log, clone_log] = [&original, &clone].map(LogAppender::get_submitted_log);
    (original.append_records(create_records(writer, &[1]), TIMEOUT)).unwrap();
    let send_time = Instant::now();
    (original_log.renew_read_lease(&mut client, Vec::new())).unwrap();

    assert_log_lost(clone_log.renew_read_lease(&mut client, Vec::new()));
    clone_log.release_read_lease(&mut client).unwrap();
    client.attach_writer(DATABASE, WriterId(2), true).unwrap();
    assert!(send_time.elapsed() >= READ_LEASE_WAIT);
}
