//! `pagestage backup`, on databases of any host. The tests of the extension cover PostgreSQL servers.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use pagestage_client::{ClientError, LogAppender, Route};
use pagestage_cluster::{Node, fetch_health, fetch_metrics};
use pagestage_fault::{Action, FaultController, Rule, choose_loopback_address};
use pagestage_proto::admin::{AdminRequest, AdminResponse};
use pagestage_proto::*;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::*;

const SOURCE: DatabaseId = DatabaseId(0);
const RANGE_BYTES: u64 = 512 * PAGE_SIZE as u64;
const TIMEOUT: Duration = Duration::from_secs(120);

/// The visibility and the page hashes of each relation.
type Contents = BTreeMap<RelationNumber, (Visibility, [Option<Vec<PageHash>>; FORK_COUNT])>;

/// A store with a writer of [`SOURCE`], and a repository in its directory.
struct Site {
    cluster: TestCluster,
    appender: LogAppender,
    epoch: Epoch,
    generation_count: u32,
    page_count: u64,
}

fn attach_writer(cluster: &TestCluster) -> (LogAppender, Epoch) {
    let mut client = cluster.create_client().unwrap();
    let (writer, last_lsn) = client.attach_writer(SOURCE, WriterId(1), true).unwrap();
    (LogAppender::new(&client, writer, last_lsn), writer.epoch)
}

impl Site {
    fn start(retention: &str) -> Self {
        let cluster = TestCluster::start_with(|options| {
            options.compute_node_count = 0;
            let overrides = format!(
                "database.retention = '{retention}'\nreplication.writer_lease = '1s'\nreplication.writer_timeout = '1h'"
            );
            options.store_overrides = overrides.parse().unwrap();
        });
        let (appender, epoch) = attach_writer(&cluster);
        Self {
            cluster,
            appender,
            epoch,
            generation_count: 0,
            page_count: 0,
        }
    }

    fn append_record(&mut self, record: Record) -> Lsn {
        self.appender.append_records(vec![record], TIMEOUT).unwrap()
    }

    fn allocate_relation(&mut self, number: u64) -> RelationId {
        self.generation_count += 1;
        RelationId {
            number: RelationNumber(number),
            generation: Generation::new(self.epoch, self.generation_count),
        }
    }

    /// Returns a new page that has `length` incompressible bytes.
    fn create_image(&mut self, length: usize) -> PageImage {
        self.page_count += 1;
        let mut page = generate_pages(self.page_count, 1);
        page[length..].fill(0);
        PageImage::new(page.into())
    }

    fn write_pages(&mut self, relation: RelationId, first_block: u32, block_count: u32) -> Lsn {
        let mut lsn = Lsn(0);
        for start in (0..block_count).step_by(256) {
            let images = Vec::from_iter(
                (start..block_count.min(start + 256)).map(|_| self.create_image(PAGE_SIZE)),
            );
            let (fork, first_block) = (Fork::MAIN, BlockNumber(first_block + start));
            lsn = self.append_record(Record::WritePages {
                relation,
                fork,
                first_block,
                images,
            });
        }
        lsn
    }

    fn create_relation(&mut self, number: u64, block_count: u32) -> RelationId {
        let (relation, visibility) = (self.allocate_relation(number), Visibility::Public);
        self.append_record(Record::CreateRelation {
            relation,
            visibility,
        });
        self.write_pages(relation, 0, block_count);
        relation
    }

    fn build_relation(
        &mut self,
        number: u64,
        block_count: u32,
        replaces: Option<Generation>,
    ) -> RelationId {
        let (relation, fork) = (self.allocate_relation(number), Fork::MAIN);
        self.append_record(Record::BeginBuild { relation });
        let pages = Vec::from_iter((0..block_count).map(|block| BuildPage {
            fork,
            block: BlockNumber(block),
            image: self.create_image(1000),
            extent_hash: None,
        }));
        let digest = Digest::from_range(
            fork,
            BlockNumber(0),
            pages.iter().map(|page| page.image.hash),
        );
        for pages in pages.chunks(256) {
            self.append_record(Record::BuildPages {
                relation,
                pages: pages.to_vec(),
            });
        }
        let (fork_sizes, visibility) = (
            [Some(block_count), None, None, None],
            Visibility::Provisional,
        );
        self.append_record(Record::CommitBuild {
            relation,
            fork_sizes,
            digest,
            replaces,
            visibility,
        });
        relation
    }

    fn read_contents(&self, database: DatabaseId, lsn: Option<Lsn>) -> Contents {
        let mut client = self.cluster.create_client().unwrap();
        let lsn = match lsn.map_or_else(|| client.get_latest_lsn(database), Ok) {
            Err(ClientError::Store(StoreError::DatabaseNotFound(_))) => return Contents::new(),
            result => result.unwrap(),
        };
        let at = ReadPoint::ProvisionalAt(lsn);
        let describe_relation = |info: RelationInfo| {
            let forks = Fork::ALL.map(|fork| {
                let block_count = info.fork_sizes[usize::from(fork.0)]?;
                let range = PageRange {
                    database,
                    relation: info.relation,
                    fork,
                    first_block: BlockNumber(0),
                    block_count,
                };
                let mut pages = vec![0; block_count as usize * PAGE_SIZE];
                client.clone().read_pages(range, at, &mut pages).unwrap();
                Some(pages.chunks(PAGE_SIZE).map(hash_page).collect())
            });
            (info.relation.number, (info.visibility, forks))
        };
        client
            .clone()
            .list_relations(database, at)
            .unwrap()
            .1
            .into_iter()
            .map(describe_relation)
            .collect()
    }

    fn format_arguments(&self, arguments: &str) -> String {
        format!(
            "backup {arguments} --json --repository file://{}",
            self.cluster.get_path("repository").display()
        )
    }

    fn run_backup(&self, arguments: &str) -> CommandOutput {
        self.cluster.run_command(&self.format_arguments(arguments))
    }

    /// Returns the command with the controller of its fault points.
    fn create_faulty_command(&self, arguments: &str) -> (Command, FaultController) {
        let faults = FaultController::new(self.cluster.get_path("command-faults")).unwrap();
        let mut command = create_command(
            self.cluster.get_directory(),
            &self.format_arguments(arguments),
        );
        command.env(pagestage_fault::DIRECTORY_VARIABLE, faults.directory());
        (command, faults)
    }

    /// Returns the written bytes.
    #[track_caller]
    fn back_up_once(&self, arguments: &str) -> u64 {
        let report = self
            .run_backup(&format!("run --database 0 --once {arguments}"))
            .assert_success()
            .parse_json();
        report["written_bytes"].as_u64().unwrap()
    }

    fn list_windows(&self) -> Vec<Value> {
        self.run_backup("list").assert_success().parse_json()["windows"]
            .as_array()
            .unwrap()
            .clone()
    }

    fn restore_database(&self, database: u32, target: &str) -> CommandOutput {
        self.run_backup(&format!(
            "restore --source-database 0 --database {database} {target}"
        ))
    }

    #[track_caller]
    fn assert_restores(&self, database: u32, target: &str, expected: &Contents) {
        self.restore_database(database, target).assert_success();
        assert!(
            self.read_contents(DatabaseId(database), None) == *expected,
            "the contents differ at {target:?}"
        );
    }

    fn list_objects(&self, directory: &str) -> Vec<PathBuf> {
        let mut paths = list_paths(
            &self
                .cluster
                .get_path(&format!("repository/database-0/history-0/{directory}")),
        );
        paths.retain(|path| path.is_file());
        paths.sort();
        paths
    }

    fn wait_for_reclamation(&self, lsn: Lsn) {
        let mut client = self.cluster.create_client().unwrap();
        wait_until("the store has reclaimed the history", || {
            client.list_changes(SOURCE, lsn, lsn).is_err()
        });
    }
}

#[test]
fn restore_equals_the_source_at_any_lsn_of_a_random_log() {
    let (mut site, mut random) = (Site::start("1h"), SmallRng::seed_from_u64(1));
    let mut relations = [
        site.create_relation(0, 1100),
        site.create_relation(1, 3),
        site.build_relation(2, 600, None),
    ];
    site.back_up_once("");
    let mut lsns = Vec::new();
    for step in 1..=400 {
        let index = random.random_range(0..relations.len());
        let (relation, fork) = (relations[index], Fork(random.random_ratio(1, 5).into()));
        let block = random.random_range(0..[1300, 8, 700][index]);
        let first_block = BlockNumber(block);
        let records = match random.random_range(0..100) {
            0..60 => {
                let lengths = (0..[1, 1, 20][step % 3])
                    .map(|_| [0, 100, PAGE_SIZE][random.random_range(0..3)]);
                let images = Vec::from_iter(lengths.map(|length| site.create_image(length)));
                vec![Record::WritePages {
                    relation,
                    fork,
                    first_block,
                    images,
                }]
            }
            // As the WAL does, these fill one page in steps.
            60..80 => {
                let page = site.create_image(PAGE_SIZE).data;
                let create_prefix = |length| {
                    PageImage::new(
                        [&page[..length], &vec![0; PAGE_SIZE - length]]
                            .concat()
                            .into(),
                    )
                };
                Vec::from([8, 4000, 4008].map(|length| Record::WritePages {
                    relation,
                    fork,
                    first_block,
                    images: vec![create_prefix(length)],
                }))
            }
            80..86 => vec![Record::ExtendFork {
                relation,
                fork,
                block_count: block,
            }],
            86..92 => vec![Record::TruncateFork {
                relation,
                fork,
                block_count: block,
            }],
            92..96 => vec![Record::ExposeRelation { relation }],
            96..98 => {
                relations[index] =
                    site.build_relation(index as u64, block, Some(relation.generation));
                Vec::new()
            }
            _ => {
                lsns.push(site.append_record(Record::DropRelation { relation }));
                relations[index] = site.create_relation(index as u64, block / 4);
                Vec::new()
            }
        };
        lsns.extend(records.into_iter().map(|record| site.append_record(record)));
        if step % 50 == 0 {
            site.back_up_once(if step % 150 == 0 {
                "--snapshot-interval 0s"
            } else {
                ""
            });
        }
    }
    assert_eq!(site.list_windows().len(), 1);
    for (database, &lsn) in (1..).zip(lsns.iter().step_by(lsns.len() / 12)) {
        site.assert_restores(
            database,
            &format!("--target-lsn {lsn}"),
            &site.read_contents(SOURCE, Some(lsn)),
        );
    }
    site.assert_restores(99, "", &site.read_contents(SOURCE, None));
    site.run_backup("verify").assert_success();
    let root = site.cluster.get_path("repository");
    for path in list_paths(&root).into_iter().chain([root]) {
        assert_eq!(
            fs::metadata(&path).unwrap().permissions().mode() & 0o077,
            0,
            "{path:?} is not private"
        );
    }
}

#[test]
fn snapshot_copies_only_changed_ranges_also_after_a_kill_and_a_gap() {
    let mut site = Site::start("0s");
    let relation = site.create_relation(7, 20 * 512);
    let total_bytes = 20 * RANGE_BYTES;
    let (mut command, faults) =
        site.create_faulty_command("run --database 0 --once --lease-timeout 4s");
    let kill = faults
        .arm_point("backup.snapshot.written", Rule::once(Action::Kill))
        .unwrap();
    assert!(!command.output().unwrap().status.success() && kill.count_hits() == 1);
    assert_eq!(site.list_windows(), Vec::<Value>::new());
    assert!(site.back_up_once("--lease-timeout 4s") < total_bytes / 1000);
    let first_window = site.list_windows().remove(0);
    let first_contents = site.read_contents(SOURCE, None);

    let gap_lsn = site.write_pages(relation, 600, 1);
    site.append_record(Record::TruncateFork {
        relation,
        fork: Fork::MAIN,
        block_count: 19 * 512 + 5,
    });
    site.append_record(Record::ExtendFork {
        relation,
        fork: Fork::MAIN,
        block_count: 20 * 512,
    });
    // The agent's lease expires (K4). That of the killed snapshot would take a minute.
    let mut client = site.cluster.create_client().unwrap();
    let status = client.send_admin_request(Route::Leader(SOURCE), AdminRequest::GetNodeStatus);
    let AdminResponse::NodeStatus(status) = status.unwrap() else {
        panic!("expected a status");
    };
    (status
        .reader_leases
        .iter()
        .filter(|status| status.name == "backup snapshot"))
    .for_each(|status| client.release_reader_lease(status.lease).unwrap());
    site.wait_for_reclamation(gap_lsn);
    let output = site
        .run_backup("run --database 0 --once")
        .assert_error(0, "the backup has a gap");
    assert!(output.parse_json()["written_bytes"].as_u64().unwrap() < RANGE_BYTES * 11 / 10);
    assert_eq!(site.list_windows()[0], first_window);
    (site.restore_database(1, &format!("--target-lsn {gap_lsn}")))
        .assert_error(1, "is outside the restorable windows");
    site.assert_restores(
        1,
        &format!(
            "--target-time {}",
            first_window["end_time"].as_str().unwrap()
        ),
        &first_contents,
    );

    // The log has copied a build, and a snapshot does not copy it again.
    site.build_relation(8, 1024, None);
    assert!((1024 * 1000..1024 * 1100).contains(&site.back_up_once("")));
    assert!(site.back_up_once("--snapshot-interval 0s") < 2000);
    site.assert_restores(2, "", &site.read_contents(SOURCE, None));
}

#[test]
fn lsn_that_an_attach_has_skipped_is_refused() {
    let mut site = Site::start("1h");
    let relation = site.create_relation(7, 1);
    site.back_up_once("");
    let previous_lsn = site.write_pages(relation, 1, 1);
    let previous_contents = site.read_contents(SOURCE, None);
    site.cluster.down().unwrap();
    site.cluster.up().unwrap();
    (site.appender, site.epoch) = attach_writer(&site.cluster);
    site.write_pages(relation, 2, 1);
    site.back_up_once("");
    let mut client = site.cluster.create_client().unwrap();
    let mut history = client.identify_log(SOURCE).unwrap().history;
    let gap = history.skipped_lsns.pop().unwrap();
    assert!(gap.start > previous_lsn && site.list_windows().len() == 1);
    for lsn in [gap.start.0, gap.end.0 - 1] {
        site.restore_database(1, &format!("--target-lsn {lsn}"))
            .assert_error(1, &format!("has skipped store LSN {lsn}"));
    }
    for (database, lsn) in [(1, gap.start.0 - 1), (2, gap.end.0)] {
        site.assert_restores(database, &format!("--target-lsn {lsn}"), &previous_contents);
    }
}

#[test]
fn listed_end_of_an_idle_period_stays_restorable_while_the_agent_catches_up() {
    let mut site = Site::start("1h");
    site.create_relation(7, 1);
    site.back_up_once("");
    // Only the head has the time of this round.
    site.back_up_once("");
    let contents = site.read_contents(SOURCE, None);
    let window = site.list_windows().remove(0);

    // The skipped LSNs make the next round write two segments.
    site.create_relation(8, 0);
    site.cluster.down().unwrap();
    site.cluster.up().unwrap();
    (site.appender, site.epoch) = attach_writer(&site.cluster);
    site.create_relation(9, 0);
    let (mut command, faults) = site.create_faulty_command("run --database 0 --once");
    // The first segment and its head precede the kill.
    let rule = Rule::once(Action::Kill).with_skip_count(2);
    let _kill = faults.arm_point("backup.object.write", rule).unwrap();
    assert!(!command.output().unwrap().status.success());

    let later_window = site.list_windows().remove(0);
    assert_ne!(later_window["end_lsn"], window["end_lsn"]);
    assert_eq!(later_window["end_time"], window["end_time"]);
    let target = format!("--target-time {}", window["end_time"].as_str().unwrap());
    site.assert_restores(1, &target, &contents);
}

#[test]
fn interrupted_copy_of_a_build_continues() {
    let mut site = Site::start("1h");
    site.create_relation(7, 1);
    site.back_up_once("");
    site.build_relation(8, 18 * 512, None);
    let (mut command, faults) = site.create_faulty_command("run --database 0 --once");
    // The manifest follows the 18 ranges.
    let _kill = faults
        .arm_point(
            "backup.object.write",
            Rule::once(Action::Kill).with_skip_count(18),
        )
        .unwrap();
    assert!(!command.output().unwrap().status.success());
    let ranges = site.list_objects("ranges");
    assert_eq!((ranges.len(), site.list_objects("log").len()), (19, 0));
    fs::remove_file(&ranges[5]).unwrap();
    assert!((512 * 1000..512 * 1100).contains(&site.back_up_once("")));
    site.assert_restores(1, "", &site.read_contents(SOURCE, None));
}

#[test]
fn missing_or_damaged_object_is_named_and_leaves_the_database_empty() {
    let mut site = Site::start("1h");
    let relation = site.create_relation(7, 600);
    for block in [3, 4, 5] {
        site.back_up_once("");
        site.write_pages(relation, 100 * block, block * block - 8);
    }
    site.back_up_once("");
    for directory in ["ranges", "packs", "log", "snapshots", "commits"] {
        let paths = site.list_objects(directory);
        for path in [&paths[0], &paths[paths.len() - 1]] {
            let (original, name) = (
                fs::read(path).unwrap(),
                path.file_name().unwrap().to_str().unwrap(),
            );
            let mut flipped = original.clone();
            flipped[original.len() / 2] ^= 1;
            for contents in [
                None,
                Some(&flipped[..]),
                Some(&original[..original.len() - 1]),
                Some(&[]),
            ] {
                contents
                    .map_or_else(|| fs::remove_file(path), |bytes| fs::write(path, bytes))
                    .unwrap();
                let expected = match (contents, directory) {
                    (Some(_), _) => format!("{name} is damaged"),
                    (None, "ranges" | "packs") => format!("{name} is missing"),
                    (None, "log") => format!("log/{}-*", &name[..20]),
                    (None, _) => format!("{directory}/*"),
                };
                let problems =
                    &site.run_backup("verify").assert_exit_code(1).parse_json()["problems"];
                assert!(
                    problems.as_array().unwrap().len() == 1
                        && problems[0].as_str().unwrap().contains(&expected),
                    "{expected}: {problems}"
                );
                site.restore_database(1, "").assert_error(1, &expected);
                assert_eq!(site.read_contents(DatabaseId(1), None), Contents::new());
            }
            fs::write(path, original).unwrap();
        }
    }
    let expected = site.read_contents(SOURCE, None);
    site.assert_restores(1, "", &expected);
    site.restore_database(1, "")
        .assert_error(1, "database 1 is not empty");
    assert!(site.read_contents(DatabaseId(1), None) == expected);

    // A new snapshot replaces what is missing, and pruning removes the points that needed it.
    (site.list_objects("ranges").iter()).for_each(|path| fs::remove_file(path).unwrap());
    site.back_up_once("--snapshot-interval 0s");
    site.run_backup("prune --retention 0s").assert_success();
    site.run_backup("verify").assert_success();
    site.assert_restores(2, "", &expected);
}

#[test]
fn pruning_keeps_the_retention_also_beside_a_paused_agent_and_after_a_kill() {
    let mut site = Site::start("1h");
    let [kept, dropped] = [7, 8].map(|number| site.create_relation(number, 600));
    site.back_up_once("");
    let old_lsn = site.write_pages(kept, 0, 1);
    site.append_record(Record::DropRelation { relation: dropped });
    site.back_up_once("--snapshot-interval 0s");
    assert_eq!(
        site.run_backup("prune --retention 1h")
            .assert_success()
            .parse_json()["deleted_object_count"],
        0
    );
    site.assert_restores(
        1,
        &format!("--target-lsn {old_lsn}"),
        &site.read_contents(SOURCE, Some(old_lsn)),
    );

    // This agent has reused ranges that the next snapshot does not need, and must not commit.
    site.write_pages(kept, 1, 1);
    let (mut command, faults) =
        site.create_faulty_command("run --database 0 --once --snapshot-interval 0s");
    let pause = faults
        .arm_point("backup.snapshot.written", Rule::once(Action::Pause))
        .unwrap();
    let paused_agent = BackgroundCommand::spawn(&mut command);
    pause.wait_for_hit(TIMEOUT).unwrap();
    site.write_pages(kept, 511, 2);
    site.back_up_once("--snapshot-interval 0s");
    for skip_count in 1..6 {
        let (mut command, faults) = site.create_faulty_command("prune --retention 0s");
        let _kill = faults
            .arm_point(
                "backup.prune.listed",
                Rule::once(Action::Kill).with_skip_count(skip_count),
            )
            .unwrap();
        assert!(!command.output().unwrap().status.success());
        site.run_backup("verify").assert_success();
    }
    drop(pause);
    paused_agent.wait_for_exit().assert_success();
    site.run_backup("verify").assert_success();
    assert_eq!(site.list_windows()[0]["snapshot_count"], 1);
    assert_eq!(site.list_objects("ranges").len(), 2);
    (site.restore_database(2, &format!("--target-lsn {old_lsn}")))
        .assert_error(1, "is outside the restorable windows");
    site.assert_restores(2, "", &site.read_contents(SOURCE, None));
}

#[test]
fn two_agents_outlast_the_loss_of_store_nodes_and_report_their_lag() {
    let mut site = Site::start("1h");
    let relation = site.create_relation(7, 200);
    let address = std::net::SocketAddr::from((choose_loopback_address(), 7403));
    let agents = [
        format!("--interval 50ms --monitoring-address {address}"),
        "--interval 70ms --snapshot-interval 200ms".into(),
    ]
    .map(|arguments| {
        site.cluster
            .spawn_command(&site.format_arguments(&format!("run --database 0 {arguments}")))
    });
    let read_metric = |name: &str| -> f64 {
        let (metrics, prefix) = (
            fetch_metrics(address).unwrap(),
            format!("pagestage_backup_{name} "),
        );
        metrics
            .lines()
            .find_map(|line| line.strip_prefix(&prefix))
            .unwrap()
            .parse()
            .unwrap()
    };
    wait_until("the agent is ready", || {
        fetch_health(address).is_ok_and(|health| health.ready)
    });
    let mut lsns = Vec::new();
    for node in (0..3).map(Node::Store) {
        site.cluster.kill_node(node).unwrap();
        lsns.extend((0..50).map(|block| site.write_pages(relation, 5 * block, 3)));
        site.cluster.up().unwrap();
    }
    site.cluster.kill_all_nodes().unwrap();
    wait_until("the lag grows", || read_metric("lag_seconds") > 3.0);
    site.cluster.up().unwrap();
    wait_until("the lag shrinks", || read_metric("lag_seconds") < 3.0);
    wait_until("the bytes are counted", || {
        read_metric("written_bytes_total") > 0.0
    });
    assert_eq!(read_metric("gaps_total"), 0.0);
    for agent in agents {
        agent.send_signal(Signal::TERM);
        agent.wait_for_exit().assert_success();
    }
    site.run_backup("verify").assert_success();
    for (database, lsn) in [(1, lsns[70]), (2, lsns[149])] {
        site.assert_restores(
            database,
            &format!("--target-lsn {lsn}"),
            &site.read_contents(SOURCE, Some(lsn)),
        );
    }
}

#[test]
fn agent_reports_no_restorable_point_after_the_loss_of_its_repository() {
    let mut site = Site::start("1h");
    site.create_relation(7, 1);
    let address = std::net::SocketAddr::from((choose_loopback_address(), 7403));
    let arguments = format!("run --database 0 --interval 50ms --monitoring-address {address}");
    let _agent = site
        .cluster
        .spawn_command(&site.format_arguments(&arguments));
    let is_ready = || fetch_health(address).unwrap().ready;
    wait_until("the agent is ready", || {
        fetch_health(address).is_ok() && is_ready()
    });
    let [old, new] = ["repository/database-0", "unmounted"].map(|name| site.cluster.get_path(name));
    fs::rename(old, new).unwrap();
    wait_until(
        "the agent has noticed the loss, or has made a new backup",
        || !is_ready() || !site.list_windows().is_empty(),
    );
}

#[test]
fn full_repository_and_full_store_fail_clearly_and_lose_nothing() {
    let mut site = Site::start("1h");
    let relation = site.create_relation(7, 600);
    site.back_up_once("");
    let (windows, expected) = (site.list_windows(), site.read_contents(SOURCE, None));
    site.write_pages(relation, 0, 100);
    let mut command = Command::new("sh");
    command.args([
        "-c",
        r#"trap "" XFSZ; ulimit -f 64; exec "$@""#,
        "sh",
        EXECUTABLE,
    ]);
    command.args(
        site.format_arguments("run --database 0 --once --cluster .")
            .split(' '),
    );
    let agent = BackgroundCommand::spawn(command.current_dir(site.cluster.get_directory()));
    agent
        .wait_for_exit()
        .assert_error(1, "cannot write file://")
        .assert_error(1, "File too large");
    assert_eq!(
        (site.list_windows(), site.list_objects("packs")),
        (windows, Vec::new())
    );

    let restart_store = |log_size: &str, bulk_size: &str| {
        site.cluster.down().unwrap();
        let overrides = format!(
            "replication.min_free_space = '{log_size}'\nbulk.min_free_space = '{bulk_size}'"
        )
        .parse()
        .unwrap();
        (site.cluster.list_store_nodes().into_iter())
            .for_each(|node| site.cluster.override_config(node, &overrides).unwrap());
        site.cluster.up().unwrap();
    };
    // An earlier writer has left a reservation in the empty database 2, so its log would accept pages.
    let mut client = site.cluster.create_client().unwrap();
    let writer_id = pagestage_proto::WriterId(1);
    let (writer, _) = client
        .attach_writer(DatabaseId(2), writer_id, true)
        .unwrap();
    client.reserve_space(writer, 1 << 20).unwrap();
    client.release_read_lease(writer).unwrap();
    for (database, bulk_size) in [(1, "1PiB"), (2, "1MiB")] {
        restart_store("1PiB", bulk_size);
        let message = format!("the store has no space for the restore into database {database}");
        site.restore_database(database, "")
            .assert_error(1, &message);
        assert_eq!(
            site.read_contents(DatabaseId(database), None),
            Contents::new()
        );
    }
    restart_store("1MiB", "1MiB");
    site.assert_restores(1, "", &expected);
}

#[test]
fn bad_arguments_are_refused_and_change_nothing() {
    let mut site = Site::start("1h");
    site.run_backup("list")
        .assert_error(1, "No such file or directory");
    site.run_backup("run --database 0 --once")
        .assert_error(1, "database 0 has nothing to back up yet");
    site.run_backup("run --database 5 --once")
        .assert_error(1, "database 5 does not exist");
    site.run_backup("verify")
        .assert_error(1, "has no restorable backup");
    site.create_relation(7, 1);
    site.back_up_once("");
    for (target, exit_code, message) in [
        ("--target-time 2027-01-09T14:02:00", 2, "has no zone"),
        ("--target-time yesterday", 2, "expected a time such as"),
        ("--target-lsn 1/x", 2, "expected a WAL position"),
        ("--target-lsn 1 --target-name a", 2, "cannot be used with"),
        (
            "--target-time 2001-01-01T00:00:00Z",
            1,
            "is outside the restorable windows: 2",
        ),
        (
            "--target-time 2999-01-01T00:00:00Z",
            1,
            "is outside the restorable windows: 2",
        ),
        ("--target-lsn 0/0", 1, "is outside the restorable windows"),
        (
            "--target-name absent",
            1,
            r#"has the restore point "absent""#,
        ),
    ] {
        site.restore_database(1, target)
            .assert_error(exit_code, message);
    }
    site.run_backup("restore --database 1 --source-database 4")
        .assert_error(1, "no restorable backup of database 4");
    site.run_backup("prune --database 4")
        .assert_error(1, "no restorable backup of database 4");
    site.run_backup("run --database 0 --lease-timeout 2h")
        .assert_error(1, "--lease-timeout must be");
    let server_restore = site
        .format_arguments("restore --database 1 --source-database 0 --pgdata data")
        .replacen("backup", "postgres", 1);
    site.cluster
        .run_command(&server_restore)
        .assert_error(1, "is not that of a PostgreSQL server");
    site.cluster
        .run_command(&format!("{server_restore} --standby"))
        .assert_error(2, "cannot be used with");
    for url in [
        "repository",
        "file:repository",
        "file://relative/path",
        "file:///a#b",
        "ftp://127.0.0.1/a",
    ] {
        site.cluster
            .run_command(&format!("backup list --repository {url}"))
            .assert_error(1, "expected s3://BUCKET/PREFIX");
    }
    let databases = site
        .cluster
        .create_client()
        .unwrap()
        .fetch_current_cluster_map()
        .unwrap()
        .placements;
    assert_eq!(json!(Vec::from_iter(databases.into_keys())), json!([0]));
    assert!(!site.cluster.get_path("data").exists());
}
