//! Overrides of the quarantine, which the node with the faulty disk misses (R13, R14).
//!
//! That node is the only one whose disk can be old, so an override of any other loses nothing. The
//! checker therefore judges such a run like any other. A loss is made by restoring all other disks, and
//! the calls since their backup are taken out of the history: no later answer may show their effect.

use std::fs;
use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use pagestage_client::{ClientError, Route, StoreClient};
use pagestage_cluster::Node;
use pagestage_proto::admin::AdminRequest;
use pagestage_proto::{DatabaseId, Lsn, ReadPoint, RelationNumber, Request, StoreError};
use rand::RngExt;

use super::catalog::Fault;
use super::process::Process;
use super::store::Injection;
use super::testbed::Testbed;
use crate::check::{Property, retry_until_timeout};
use crate::files::copy_directory;

const REPLICA_COUNT: usize = 3;
const OVERRIDE_INTERVAL: Duration = Duration::from_millis(100);
/// A follower waits a second for an LSN beyond its log.
const LOST_READ_TIMEOUT: Duration = Duration::from_millis(1500);

/// The database whose commits [`Testbed::wait_for_commits`] counts.
const LOSING_DATABASE: DatabaseId = DatabaseId(0);

/// How a node misses an override. It keeps its disk in each case.
#[derive(Debug, Clone, Copy, strum::VariantArray)]
pub(super) enum Absence {
    Killed,
    Paused,
    /// It keeps serving clients from the lost history.
    Partitioned,
}

/// Returns the number of replicas, if each of them refuses a read at the lost `lsn`.
fn count_refusals(client: &mut StoreClient, lsn: Lsn) -> Result<usize> {
    let request = Request::LookupRelation {
        database: LOSING_DATABASE,
        number: RelationNumber(0),
        at: ReadPoint::At(lsn),
    };
    let replicas = (client
        .get_cluster_map()?
        .placements
        .remove(&LOSING_DATABASE))
    .unwrap_or_default();
    for node in &replicas {
        let answer = client.send_request(Route::Nodes(&[*node]), &request);
        let error = match &answer {
            Err(ClientError::Timeout { last_error, .. }) => last_error.as_deref(),
            answer => answer.as_ref().err(),
        };
        // A lost history can have skipped more LSNs than the current one.
        ensure!(
            matches!(
                error,
                Some(ClientError::Store(
                    StoreError::HistoryChanged { .. }
                        | StoreError::LsnInFuture { .. }
                        | StoreError::Lagging { .. }
                ))
            ),
            "store node {node} answers at the lost LSN {lsn}: {answer:?}"
        );
    }
    Ok(replicas.len())
}

impl Testbed {
    fn list_reliable_nodes(&self) -> Vec<Node> {
        let mut nodes = self.cluster.list_store_nodes();
        nodes.retain(|node| *node != self.faulty_disk_node);
        nodes
    }

    /// From now on, each reliable node is overridden whenever it waits, also during other faults.
    fn start_operator(&mut self) -> Result<()> {
        if self.operator.is_none() {
            let nodes = self.list_reliable_nodes().into_iter();
            let nodes = Vec::from_iter(nodes.map(|node| self.get_member(node).id));
            let (mut client, (sender, receiver)) = (self.create_client()?, mpsc::channel::<()>());
            let thread = std::thread::spawn(move || {
                while receiver.recv_timeout(OVERRIDE_INTERVAL)
                    == Err(mpsc::RecvTimeoutError::Timeout)
                {
                    for node in &nodes {
                        // The node may be down, or may have to wait for its witness.
                        let _ = client.send_admin_request(
                            Route::Nodes(&[*node]),
                            AdminRequest::OverrideQuarantine,
                        );
                    }
                }
            });
            self.operator = Some(Fault::with_undo(move || {
                drop(sender);
                thread.join().expect("the operator does not panic");
            }));
        }
        Ok(())
    }

    fn begin_absence(&mut self, absence: Absence) -> Result<Fault> {
        let node = self.faulty_disk_node;
        Ok(match absence {
            Absence::Paused if let Some(process) = self.find_process(node) => process.pause(),
            Absence::Partitioned if let Some((fault, _)) = self.isolate_node(node)? => fault,
            _ => self.kill_nodes(&[node])?,
        })
    }

    /// Crashes another replica of `database` while the node with the faulty disk is absent.
    pub(super) fn override_beside_absent_node(
        &mut self,
        database: DatabaseId,
        absence: Absence,
    ) -> Result<Injection> {
        let Some(mut replicas) = self.find_replicas(database)? else {
            return Ok(None);
        };
        replicas.retain(|node| *node != self.faulty_disk_node);
        let crashed_node = self.choose_item(&replicas);
        let fault = self.begin_absence(absence)?;
        drop(self.kill_nodes(&[crashed_node])?);
        self.start_operator()?;
        let target = format!("{crashed_node}; {} {absence:?}", self.faulty_disk_node);
        Ok(Some((fault, target)))
    }

    /// Ends all other faults, and then loses some commits that the node with the faulty disk keeps.
    /// That node returns at the end of the fault.
    pub(super) fn lose_commits(&mut self, absence: Absence) -> Result<Injection> {
        // A group without the absent node would return to the backup as a whole, which takes no override.
        if self.report.settings.store_node_count > REPLICA_COUNT {
            return Ok(None);
        }
        self.timed_faults.clear();
        self.replace_removed_node()?;
        self.wait_for_readiness()?;
        let nodes = self.list_reliable_nodes();
        let backups = tempfile::tempdir_in(self.cluster.get_directory())?;
        let get_backup_path = |node: &Node| backups.path().join(node.to_string());
        let (history_path, kept_path) =
            (self.get_history_directory(), backups.path().join("history"));

        let stopped_writers = self.kill_writers()?;
        let pauses = Vec::from_iter(
            nodes
                .iter()
                .filter_map(|node| self.find_process(*node).map(Process::pause)),
        );
        for node in &nodes {
            // The pause is asynchronous, so a system call in flight can still remove a listed file.
            let copy_disk =
                || copy_directory(&self.get_data_directory(*node), &get_backup_path(node));
            retry_until_timeout(self.timeout, copy_disk)?;
        }
        fs::rename(&history_path, &kept_path)?;
        fs::create_dir(&history_path)?;
        drop((pauses, stopped_writers));

        let commit_count = self.rng.random_range(1..=4);
        self.wait_for_commits(commit_count)?;
        let mut client = self.create_client()?;
        let mut lost_lsn = None;
        self.run_until(self.timeout, |_| {
            lost_lsn = client.get_latest_lsn(LOSING_DATABASE).ok();
            lost_lsn.is_some()
        })?;
        self.lost_lsns
            .push(lost_lsn.context("the store did not report its last LSN")?);

        let stopped_writers = self.kill_writers()?;
        let fault = self.begin_absence(absence)?;
        let stopped_nodes = self.kill_nodes(&nodes)?;
        for node in &nodes {
            self.erase_disk(*node)?;
            fs::rename(get_backup_path(node), self.get_data_directory(*node))?;
        }
        let lost_path = history_path.with_extension(format!("lost-{}", self.lost_lsns.len()));
        fs::rename(&history_path, lost_path)?;
        fs::rename(&kept_path, &history_path)?;
        drop(stopped_nodes);

        // If the absent node returned before this, the group would rightly continue from its log.
        self.start_operator()?;
        let has_recovered = self.run_until(self.timeout, |testbed| {
            (nodes.iter()).all(|node| testbed.cluster.check_readiness(*node).is_ok())
        })?;
        ensure!(
            has_recovered,
            "the override did not restore the store in {:?}",
            self.timeout
        );
        drop(stopped_writers);
        Ok(Some((
            fault,
            format!("{} {absence:?}", self.faulty_disk_node),
        )))
    }

    fn kill_writers(&mut self) -> Result<Fault> {
        let nodes = Vec::from_iter(self.writers.iter().map(|writer| writer.node));
        let fault = self.kill_nodes(&nodes)?;
        (self.writers.iter_mut()).for_each(|writer| writer.load.kill_clients());
        Ok(fault)
    }

    /// Requires that each replica comes to refuse each lost LSN. The writers must have attached since
    /// the loss.
    pub(super) fn check_lost_lsns(&mut self) -> Result<()> {
        if self.operator.is_none() {
            return Ok(());
        }
        let mut client = self.create_client()?;
        client.set_timeout(Some(LOST_READ_TIMEOUT));
        for lsn in self.lost_lsns.clone() {
            let mut result = Ok(0);
            // A node that has just returned serves its old state until a leader admits it.
            self.run_until(self.timeout, |_| {
                result = count_refusals(&mut client, lsn);
                result.is_ok()
            })?;
            match result {
                Ok(count) => self.report.check.add_count("lost_lsns_checked", count),
                Err(error) => {
                    (self.report.check).add_violation(Property::History, format!("{error:#}"))
                }
            }
        }
        for database in (0..self.writers.len() as u32).map(DatabaseId) {
            // This only counts, so a store that is slow just now may be left out.
            let fork_count = client
                .get_history(database)
                .map_or(0, |history| history.starts.len());
            self.report
                .check
                .add_count("forks_of_databases", fork_count);
        }
        Ok(())
    }
}
