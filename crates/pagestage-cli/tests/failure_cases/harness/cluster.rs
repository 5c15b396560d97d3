//! A temporary cluster with tiny segments, and checks of what its store and staging hold.

use std::cell::{RefCell, RefMut};
use std::path::PathBuf;
use std::time::Duration;

use pagestage::PublishMode;
use pagestage_client::StoreClient;
use pagestage_cluster::{ClusterOptions, LocalCluster, Node, merge_tables};
use pagestage_fault::{Action, ArmedFault, FaultController, MUTATION_VARIABLE, Mutation, Rule};
use pagestage_proto::*;
use toml::toml;

use super::pages::{Version, identify_pages};
use super::{DatabaseProcess, TIMEOUT, wait_until};

pub const DATABASE: DatabaseId = DatabaseId(0);
/// The compute node that writes [`DATABASE`].
pub const WRITER_NODE: Node = Node::Compute(0);
pub const SEGMENT_PAGES: u32 = 2;
pub const POOL_PAGES: u32 = 16;
const EXTENT_PAGES: u32 = 16;

pub struct TestClusterBuilder(ClusterOptions);

impl TestClusterBuilder {
    pub fn with_compute_nodes(mut self, node_count: usize) -> Self {
        self.0.compute_node_count = node_count;
        self
    }

    pub fn with_cache_entries(mut self, entry_count: u32) -> Self {
        merge_tables(
            &mut self.0.compute_overrides,
            &toml! { limits.cache_entries = entry_count },
        );
        self
    }

    pub fn with_page_cache_pages(mut self, page_count: u32) -> Self {
        let max_size = page_count * PAGE_SIZE as u32;
        merge_tables(
            &mut self.0.compute_overrides,
            &toml! { page_cache.max_size = max_size },
        );
        self
    }

    pub fn with_log_pages(mut self, page_count: u32) -> Self {
        let capacity = page_count * PAGE_SIZE as u32;
        merge_tables(
            &mut self.0.compute_overrides,
            &toml! { log.foreground_capacity = capacity },
        );
        self
    }

    pub fn with_mutation(mut self, mutation: Mutation) -> Self {
        self.0
            .environment
            .push((MUTATION_VARIABLE.into(), mutation.to_string().into()));
        self
    }

    pub fn start(self) -> TestCluster {
        let nodes = LocalCluster::create_temporary(self.0).unwrap();
        nodes.up().unwrap();
        let mut client = nodes.create_client().unwrap();
        client.set_timeout(Some(TIMEOUT));
        TestCluster {
            nodes,
            client: client.into(),
        }
    }
}

pub struct TestCluster {
    pub nodes: LocalCluster,
    client: RefCell<StoreClient>,
}

impl TestCluster {
    pub fn builder(mode: PublishMode) -> TestClusterBuilder {
        let mode = toml::Value::try_from(mode).unwrap();
        let [segment_size, pool_size] =
            [SEGMENT_PAGES, POOL_PAGES].map(|page_count| page_count * PAGE_SIZE as u32);
        TestClusterBuilder(ClusterOptions {
            compute_node_count: 1,
            fault_injection: true,
            compute_overrides: toml! {
                staging = { segment_size = segment_size, min_free_space = 0 }
                buffer = { size = pool_size, checkpoint_interval = "1h" }
                publish = { mode = mode, min_upload_size = 0 }
                upload = { extent_page_count = EXTENT_PAGES }
            },
            ..ClusterOptions::new(env!("CARGO_BIN_EXE_pagestage"))
        })
    }

    pub fn start(mode: PublishMode) -> Self {
        Self::builder(mode).start()
    }

    pub fn get_client(&self) -> RefMut<'_, StoreClient> {
        self.client.borrow_mut()
    }

    /// Starts a process on [`WRITER_NODE`].
    pub fn spawn_process(&self) -> DatabaseProcess {
        DatabaseProcess::spawn(&self.nodes, WRITER_NODE)
    }

    pub fn spawn_processes<const COUNT: usize>(&self) -> [DatabaseProcess; COUNT] {
        std::array::from_fn(|_| self.spawn_process())
    }

    /// Arms a fault point in the service and the processes of [`WRITER_NODE`].
    pub fn arm_point(&self, point: &str, rule: Rule) -> ArmedFault {
        let controller = FaultController::new(self.nodes.get_fault_directory(WRITER_NODE));
        controller.unwrap().arm_point(point, rule).unwrap()
    }

    /// Counts the arrivals at a fault point without affecting them.
    pub fn observe_point(&self, point: &str) -> ArmedFault {
        self.arm_point(point, Rule::always(Action::Delay(Duration::ZERO)))
    }

    /// Asserts that the store shows `relation` under its number, with exactly these pages.
    #[track_caller]
    pub fn assert_stored_at(&self, at: ReadPoint, relation: RelationId, expected: &[Version]) {
        let mut client = self.get_client();
        let block_count = expected.len() as u32;
        let (lsn, info) = client
            .lookup_relation(DATABASE, relation.number, at)
            .unwrap();
        let found = info.map(|info| (info.relation, info.fork_sizes[0]));
        assert_eq!(
            found,
            Some((relation, Some(block_count))),
            "P1 violated at LSN {lsn}"
        );
        let range = PageRange {
            database: DATABASE,
            relation,
            fork: Fork::MAIN,
            first_block: BlockNumber(0),
            block_count,
        };
        let mut pages = vec![[0; PAGE_SIZE]; expected.len()];
        client
            .read_pages(range, ReadPoint::At(lsn), pages.as_flattened_mut())
            .unwrap();
        for (block, version) in identify_pages(relation.number, &pages)
            .into_iter()
            .enumerate()
        {
            assert_eq!(
                version, expected[block],
                "P1 violated in block {block} at LSN {lsn}"
            );
        }
    }

    #[track_caller]
    pub fn assert_stored(&self, relation: RelationId, expected: &[Version]) {
        self.assert_stored_at(ReadPoint::Latest, relation, expected);
    }

    /// Waits until the store has logged the outcome of the build of `relation`.
    #[track_caller]
    pub fn wait_for_outcome(&self, relation: RelationId) -> BuildOutcome {
        let build = BuildId {
            database: DATABASE,
            generation: relation.generation,
        };
        let get_outcome = || {
            self.get_client()
                .get_build_status(build)
                .map(|status| status.outcome)
        };
        wait_until("the build has an outcome", || {
            get_outcome().is_ok_and(|outcome| outcome != BuildOutcome::Running)
        });
        get_outcome().unwrap()
    }

    /// Asserts that the build of `relation` aborted for `reason`, and that no page of it is readable.
    #[track_caller]
    pub fn assert_aborted(&self, relation: RelationId, reason: AbortReason) {
        assert_eq!(
            self.wait_for_outcome(relation),
            BuildOutcome::Aborted(reason)
        );
        let range = PageRange {
            database: DATABASE,
            relation,
            fork: Fork::MAIN,
            first_block: BlockNumber(0),
            block_count: 1,
        };
        let result = self
            .get_client()
            .read_pages(range, ReadPoint::Latest, &mut [0; PAGE_SIZE]);
        let is_absent = matches!(
            result,
            Err(pagestage_client::ClientError::Store(
                StoreError::RelationNotFound { .. }
            ))
        );
        assert!(
            is_absent,
            "P2 violated: a read of the aborted build returned {result:?}"
        );
    }

    pub fn list_staged_files(&self) -> Vec<PathBuf> {
        let entries = std::fs::read_dir(self.nodes.get_staging_directory(0)).unwrap();
        entries.map(|entry| entry.unwrap().path()).collect()
    }

    pub fn get_segment_path(&self, relation: RelationId, segment: u32) -> PathBuf {
        let name = format!(
            "{}-{}-0-{segment}.segment",
            relation.number, relation.generation
        );
        self.nodes.get_staging_directory(0).join(name)
    }

    #[track_caller]
    pub fn wait_for_empty_staging(&self) {
        wait_until("no staged file remains (P2)", || {
            self.list_staged_files().is_empty()
        });
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for node in self.nodes.list_nodes() {
                eprintln!("log of {node}:\n{}", self.nodes.read_log_tail(node));
            }
        }
    }
}
