//! Overrides of the quarantine, which the node with the faulty disk misses, and restores of all disks
//! (R13, R14).
//!
//! That node is the only one whose disk can be old, so an override of any other loses nothing. The
//! checker therefore judges such a run like any other. A loss is made by restoring all other disks, and
//! the calls since their backup are taken out of the history: no later answer may show their effect.

use std::fs;
use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use pagestage_client::{ClientError, LogAppender, Route, StoreClient};
use pagestage_cluster::Node;
use pagestage_proto::admin::AdminRequest;
use pagestage_proto::{
    DatabaseId, Generation, Lsn, ReadPoint, Record, RelationId, RelationNumber, Request,
    StoreError, WriterId,
};
use rand::RngExt;
use tempfile::TempDir;

use super::catalog::Fault;
use super::process::Process;
use super::settings::get_writer_tls_paths;
use super::store::Injection;
use super::testbed::Testbed;
use crate::check::{Property, retry_until_timeout};
use crate::files::copy_directory;

const REPLICA_COUNT: usize = 3;
const OVERRIDE_INTERVAL: Duration = Duration::from_millis(100);
/// A follower waits a second for an LSN beyond its log.
const LOST_READ_TIMEOUT: Duration = Duration::from_millis(1500);
const REQUEST_DRAIN_DURATION: Duration = Duration::from_secs(1);
const SUCCESSOR: WriterId = WriterId(1);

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

/// Takes the database over, and returns the LSN of a record without an effect. Returns `None` if the
/// previous writer's log has passed `kept_lsn`.
fn write_as_successor(
    mut client: StoreClient,
    kept_lsn: Lsn,
    timeout: Duration,
) -> Result<Option<Lsn>> {
    let (writer, start_lsn) = client.attach_writer(LOSING_DATABASE, SUCCESSOR, true)?;
    let history = client.get_history(LOSING_DATABASE)?;
    let previous_lsn = match history.skipped_lsns.last() {
        Some(lsns) if lsns.end == start_lsn => history.round_down(lsns.start),
        _ => start_lsn,
    };
    let relation = RelationId {
        number: RelationNumber(0),
        generation: Generation::new(writer.epoch, 1),
    };
    let lsn = LogAppender::new(&client, writer, start_lsn)
        .append_records(vec![Record::Skip { relation }], timeout)?;
    client.release_read_lease(writer)?;
    Ok((previous_lsn == kept_lsn).then_some(lsn))
}

impl Testbed {
    pub(super) fn list_reliable_nodes(&self) -> Vec<Node> {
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

    /// Ends all other faults, and returns the nodes that will return to a backup: all but the one with
    /// the `absence`. Returns `None` if this cluster cannot lose commits in that way.
    fn prepare_loss(&mut self, absence: Option<Absence>) -> Result<Option<Vec<Node>>> {
        // A group without the absent node would return to the backup as a whole, which takes no override.
        if absence.is_some() && self.report.settings.store_node_count > REPLICA_COUNT {
            return Ok(None);
        }
        self.timed_faults.clear();
        self.replace_removed_node()?;
        self.wait_for_readiness()?;
        Ok(Some(match absence {
            Some(_) => self.list_reliable_nodes(),
            None => self.cluster.list_store_nodes(),
        }))
    }

    /// Waits until no thread of the paused `node` runs.
    pub(super) fn wait_for_pause(&self, node: Node) -> Result<()> {
        retry_until_timeout(self.timeout, || {
            let process = self.find_process(node);
            ensure!(
                !process.is_some_and(|process| process.has_running_thread()),
                "{node} has not stopped"
            );
            Ok(())
        })
    }

    /// Copies the disks of `nodes` as they are at one time.
    fn back_up_disks(&self, nodes: &[Node]) -> Result<TempDir> {
        let backups = tempfile::tempdir_in(self.cluster.get_directory())?;
        let _pauses = Vec::from_iter(
            nodes
                .iter()
                .filter_map(|node| self.find_process(*node).map(Process::pause)),
        );
        for node in nodes {
            // The copy of a changing log is corrupt, and an override does not apply to such a disk.
            self.wait_for_pause(*node)?;
            let backup_path = backups.path().join(node.to_string());
            copy_directory(&self.get_data_directory(*node), &backup_path)?;
        }
        Ok(backups)
    }

    /// Restarts `nodes` from `backups`, and overrides them if a node is absent. That node returns at
    /// the end of the fault.
    fn restore_disks(
        &mut self,
        nodes: &[Node],
        backups: &TempDir,
        absence: Option<Absence>,
    ) -> Result<Injection> {
        let injection = match absence {
            Some(absence) => (
                self.begin_absence(absence)?,
                format!("{} {absence:?}", self.faulty_disk_node),
            ),
            None => (Fault::default(), "all".to_owned()),
        };
        let stopped_nodes = self.kill_nodes(nodes)?;
        for node in nodes {
            self.erase_disk(*node)?;
            let backup_path = backups.path().join(node.to_string());
            fs::rename(backup_path, self.get_data_directory(*node))?;
        }
        drop(stopped_nodes);

        // If the absent node returned before this, the group would rightly continue from its log.
        if absence.is_some() {
            self.start_operator()?;
        }
        let has_recovered = self.run_until(self.timeout, |testbed| {
            (nodes.iter()).all(|node| testbed.cluster.check_readiness(*node).is_ok())
        })?;
        ensure!(
            has_recovered,
            "the store did not recover from its backups in {:?}",
            self.timeout
        );
        Ok(Some(injection))
    }

    /// Returns a client that may write [`LOSING_DATABASE`].
    fn create_writer_client(&self) -> Result<StoreClient> {
        let mut config = self.cluster.load_client_config()?;
        config.timeout = self.timeout;
        if let Some(tls) = &mut config.tls {
            let directory = self.cluster.get_directory();
            [tls.certificate, tls.private_key] =
                get_writer_tls_paths(LOSING_DATABASE).map(|path| directory.join(path));
        }
        Ok(StoreClient::new(&config)?)
    }

    fn wait_for_latest_lsn(&mut self) -> Result<Lsn> {
        let (mut client, mut lsn) = (self.create_client()?, None);
        self.run_until(self.timeout, |_| {
            lsn = client.get_latest_lsn(LOSING_DATABASE).ok();
            lsn.is_some()
        })?;
        lsn.context("the store did not report its last LSN")
    }

    /// Loses some commits. Only the node with the `absence` keeps them; without one, no node does.
    pub(super) fn lose_commits(&mut self, absence: Option<Absence>) -> Result<Injection> {
        self.lose_commits_after(absence, |_, _| Ok(()))
    }

    /// Like [`Self::lose_commits`]. Calls `before_loss` with the lost LSN once the writers have stopped.
    pub(super) fn lose_commits_after(
        &mut self,
        absence: Option<Absence>,
        before_loss: impl FnOnce(&mut Self, Lsn) -> Result<()>,
    ) -> Result<Injection> {
        let Some(nodes) = self.prepare_loss(absence)? else {
            return Ok(None);
        };
        let stopped_writers = self.kill_writers(0)?;
        let backups = self.back_up_disks(&nodes)?;
        let (history_path, kept_path) =
            (self.get_history_directory(), backups.path().join("history"));
        fs::rename(&history_path, &kept_path)?;
        fs::create_dir(&history_path)?;
        drop(stopped_writers);

        let commit_count = self.rng.random_range(1..=4);
        self.wait_for_commits(commit_count)?;
        let lost_lsn = self.wait_for_latest_lsn()?;
        self.lost_lsns.push(lost_lsn);

        let _stopped_writers = self.kill_writers(0)?;
        before_loss(self, lost_lsn)?;
        let lost_path = history_path.with_extension(format!("lost-{}", self.lost_lsns.len()));
        fs::rename(&history_path, lost_path)?;
        fs::rename(&kept_path, &history_path)?;
        self.restore_disks(&nodes, &backups, absence)
    }

    /// Pauses the writer, and loses the attach and the records of its successor. The writer then continues.
    pub(super) fn lose_successor(&mut self, absence: Option<Absence>) -> Result<Injection> {
        let Some(nodes) = self.prepare_loss(absence)? else {
            return Ok(None);
        };
        // A client that ran meanwhile would record reads of the successor's LSNs.
        let _stopped_writers = (self.writer_restart_blocker.clone(), self.kill_writers(1)?);
        let processes = self.list_node_processes(LOSING_DATABASE).into_iter();
        let _pauses = Vec::from_iter(processes.map(Process::pause));
        // The backups must have the effect of each request that the writer has sent.
        self.run_for(REQUEST_DRAIN_DURATION)?;
        let kept_lsn = self.wait_for_latest_lsn()?;
        let backups = self.back_up_disks(&nodes)?;

        let (client, timeout) = (self.create_writer_client()?, self.timeout);
        let successor = std::thread::spawn(move || write_as_successor(client, kept_lsn, timeout));
        // A node may still exit because of an earlier I/O error, so the supervision continues.
        self.run_until(Duration::MAX, |_| successor.is_finished())?;
        let Some(lost_lsn) = successor.join().expect("the successor does not panic")? else {
            return Ok(None);
        };
        self.lost_lsns.push(lost_lsn);
        self.restore_disks(&nodes, &backups, absence)
    }

    /// Kills the writers of the databases from `first_index` on, and their clients.
    fn kill_writers(&mut self, first_index: usize) -> Result<Fault> {
        let nodes = Vec::from_iter(self.writers[first_index..].iter().map(|writer| writer.node));
        let fault = self.kill_nodes(&nodes)?;
        (self.writers[first_index..].iter_mut()).for_each(|writer| writer.load.kill_clients());
        Ok(fault)
    }

    /// Requires that each replica comes to refuse each lost LSN. A later call skips those that have failed.
    pub(super) fn check_lost_lsns(&mut self) -> Result<()> {
        if self.operator.is_none() && self.lost_lsns.is_empty() {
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
                    self.lost_lsns.retain(|other| *other != lsn);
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
