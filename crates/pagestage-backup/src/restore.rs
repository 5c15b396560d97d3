//! Loads a point of a backup into an empty database (K2, K3).
//!
//! The *marker*, a hidden relation, exists from the first record of a restore to its last. A later
//! restore treats a database with a marker as empty, so an interrupted one can be repeated.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use pagestage_client::{ClientConfig, ClientError, Route, StoreClient};
use pagestage_pgdata::layout::{IMPORT_MARKER_RELATION, is_hidden};
use pagestage_pgdata::{
    RestoreOptions, RunId, Snapshot, StoredControl, hold_writer_lease, state_file,
    unfinished_directory,
};
use pagestage_proto::admin::{AdminRequest, AdminResponse};
use pagestage_proto::{
    DatabaseId, Fork, HistoryId, Lsn, PAGE_SIZE, ReadPoint, Record, RelationId, RelationInfo,
    StoreError, Visibility, WriterEpoch, WriterId,
};
use serde::Serialize;

use crate::history::{check_inherited, check_not_skipped};
use crate::import::Importer;
use crate::layout::{Layout, RelationLayout};
use crate::manifest::SegmentManifest;
use crate::names::{ObjectName, PackName, RangeName, SegmentName, Series};
use crate::parallel::{REQUEST_COUNT, map_tasks};
use crate::postgres::ServerEditor;
use crate::target::{Selection, select_target};
use crate::window::Listing;
use crate::{Error, Repository, Result, Target, WalPosition};

/// Receives the bytes of pages that a restore has read so far.
pub type Progress<'a> = &'a (dyn Fn(u64) + Sync);

#[derive(Debug, Serialize)]
pub struct RestoreReport {
    /// The last record of the source that the database has.
    pub source_lsn: Lsn,
    /// The position at which the WAL was cut, if it was.
    pub wal_position: Option<String>,
    pub relation_count: u64,
    /// The size of all relations, before compression.
    pub page_bytes: u64,
}

/// A restore whose objects all exist. It reads nothing from the source's store (K3).
pub struct Restore<'a> {
    repository: &'a Repository,
    selection: Selection,
    layout: Layout,
    is_server: bool,
}

/// Returns the relations of `database`, which need not exist.
fn list_relations(client: &mut StoreClient, database: DatabaseId) -> Result<Vec<RelationInfo>> {
    match client.get_latest_lsn(database) {
        Err(ClientError::Store(StoreError::DatabaseNotFound(_))) => Ok(Vec::new()),
        lsn => Ok(client
            .list_relations(database, ReadPoint::ProvisionalAt(lsn?))?
            .1),
    }
}

fn find_marker(relations: &[RelationInfo]) -> Option<RelationId> {
    let is_marker = |info: &&RelationInfo| {
        info.relation.number == IMPORT_MARKER_RELATION && info.visibility == Visibility::Provisional
    };
    relations.iter().find(is_marker).map(|info| info.relation)
}

/// Fails unless all relations of `database` are those of an interrupted restore. Returns their marker.
fn check_empty(client: &mut StoreClient, database: DatabaseId) -> Result<Option<RelationId>> {
    let relations = list_relations(client, database)?;
    let marker = find_marker(&relations);
    let epoch = marker.map(|marker| marker.generation.epoch());
    match relations
        .iter()
        .all(|info| Some(info.relation.generation.epoch()) == epoch)
    {
        true => Ok(marker),
        false => Err(Error::DatabaseNotEmpty(database)),
    }
}

/// Returns the records that drop `relations`, the marker last.
fn drop_relations(mut relations: Vec<RelationInfo>) -> Vec<Record> {
    relations.sort_by_key(|info| info.relation.number == IMPORT_MARKER_RELATION);
    (relations.iter().map(|info| Record::DropRelation {
        relation: info.relation,
    }))
    .collect()
}

impl<'a> Restore<'a> {
    /// Selects the objects for `target` in the backup of `source`. It follows `history`, or else the newest
    /// one, and changes nothing.
    pub fn plan(
        repository: &'a Repository,
        source: DatabaseId,
        history: Option<HistoryId>,
        target: &Target,
    ) -> Result<Self> {
        let mut listings = repository.load_listings(source)?;
        if let Some(history) = history {
            let index = (listings.iter())
                .position(|listing| listing.series.history == history)
                .ok_or(Error::HistoryNotFound {
                    database: source,
                    history,
                })?;
            listings.truncate(index + 1);
        }
        if matches!(target, Target::Latest | Target::Name(_)) {
            check_latest_point(repository, &listings)?;
        }
        let windows = Vec::from_iter(listings.iter().flat_map(Listing::find_windows));
        if windows.is_empty() {
            return Err(Error::NoBackup {
                url: repository.get_url().into(),
                database: source,
            });
        }
        let load_manifest = |series: Series, name: &SegmentName| {
            repository.read_object::<SegmentManifest>(&series.format_path(name))
        };
        let load_marks = |series, name: &SegmentName| Ok(load_manifest(series, name)?.marks);
        let selection = select_target(&windows, target, &load_marks)?;
        if let (Target::Lsn(lsn), Some(name)) = (target, selection.segments.last()) {
            check_not_skipped(*lsn, &load_manifest(selection.series, name)?.skipped_lsns)?;
        }
        let followed = listings.last().expect("a window exists").series;
        // A time is that of only one history.
        if selection.series != followed && !matches!(target, Target::Time(_)) {
            // The original history precedes all others, so `followed` has this object.
            let overrides = repository.read_object(&followed.format_overrides_path())?;
            check_inherited(&overrides, &windows, target, &selection, &load_marks)?;
        }
        let mut layout = load_layout(repository, &selection)?;
        check_objects_exist(repository, selection.series, &layout)?;
        (layout.relations).retain(|id, relation| {
            id.number != IMPORT_MARKER_RELATION || relation.visibility == Visibility::Public
        });
        let editor = ServerEditor {
            repository,
            series: selection.series,
        };
        if let Some(wal_end) = selection.wal_end {
            editor.truncate_wal(&mut layout, wal_end)?;
        }
        let is_server = editor.detach_server(&mut layout)?;
        Ok(Self {
            repository,
            selection,
            layout,
            is_server,
        })
    }

    /// Loads the relations into `database`. After an error, that database is empty.
    pub fn restore_database(
        &self,
        store: &ClientConfig,
        database: DatabaseId,
        progress: Progress<'_>,
    ) -> Result<RestoreReport> {
        let mut destination = Destination::open(store, database)?;
        (self.load_database(&mut destination, None, progress))
            .inspect_err(|_| destination.clean_up(self))?;
        Ok(self.create_report())
    }

    /// Also creates a primary's data directory. After an error, its directories are empty too.
    pub fn restore_server(
        &self,
        options: &RestoreOptions,
        progress: Progress<'_>,
    ) -> Result<(RestoreReport, pagestage_pgdata::RestoreReport)> {
        if !self.is_server {
            return Err(Error::NotPostgres(self.selection.series.database));
        }
        let mut destination = Destination::open(&options.store, options.database)?;
        // The database is empty or has a marker, so a restore with this run was killed before its last step.
        if let Some(run_id) = destination.read_run_id()? {
            unfinished_directory::reopen_unused(&options.data_directory, run_id)?;
        }
        unfinished_directory::check_available(&options.data_directory)?;
        let report = (self.load_database(&mut destination, Some(options), progress))
            .and_then(|()| Ok(pagestage_pgdata::restore_data_directory(options)?))
            .inspect_err(|_| destination.clean_up(self))?;
        // Under the server's identity, so that its start waits for no lease. After an error, that start
        // drops the marker.
        let writer_id =
            pagestage::load_writer_id(&options.data_directory.join(state_file::DIRECTORY))?;
        let _ = destination.replace_writer(writer_id, self, |marker, _| {
            vec![Record::DropRelation { relation: marker }]
        });
        Ok((self.create_report(), report))
    }

    /// Returns the size of all relations, before compression.
    pub fn count_page_bytes(&self) -> u64 {
        self.count_pages() * PAGE_SIZE as u64
    }

    fn count_pages(&self) -> u64 {
        self.layout
            .relations
            .values()
            .map(RelationLayout::count_pages)
            .sum()
    }

    fn create_report(&self) -> RestoreReport {
        RestoreReport {
            source_lsn: self.selection.lsn,
            wal_position: self
                .selection
                .wal_end
                .map(|position| WalPosition(position).to_string()),
            relation_count: self.layout.relations.len() as u64,
            page_bytes: self.count_page_bytes(),
        }
    }

    fn create_importer<'b>(
        &'b self,
        destination: &Destination,
        position: (WriterEpoch, Lsn),
        add_progress: &'b (dyn Fn(u64) + Sync),
    ) -> Importer<'b> {
        let source = (self.repository, self.selection.series);
        Importer::new(
            source,
            &destination.client,
            position,
            destination.timeout,
            add_progress,
        )
    }

    fn load_database(
        &self,
        destination: &mut Destination,
        server: Option<&RestoreOptions>,
        progress: Progress<'_>,
    ) -> Result<()> {
        let (database, mut client) = (destination.database, destination.client.clone());
        // An interrupted restore can still have the writer's lease.
        let check = |client: &mut StoreClient| check_empty(client, database).map(drop);
        let (writer, last_lsn) = client.attach_after_check(
            database,
            pagestage::generate_writer_id(),
            |_| true,
            check,
        )?;
        hold_writer_lease(&mut client, writer, |client| {
            check_empty(client, database)?;
            // An import follows no grants, so a full store must refuse its pages (Q2).
            client.reserve_space(writer, 0)?;
            check_store_space(client, database)?;
            let old_relations = list_relations(client, database)?;
            // A server refuses a store whose log ends before an LSN that its WAL names.
            client.skip_lsns(writer, self.selection.lsn)?;
            let last_lsn = last_lsn.max(self.selection.lsn);
            let (page_count, read_count) = (self.count_pages(), AtomicU64::new(0));
            let add_progress = |count| {
                let read_count = (read_count.fetch_add(count, Relaxed) + count).min(page_count);
                progress(read_count * PAGE_SIZE as u64)
            };
            let importer = self.create_importer(destination, (writer, last_lsn), &add_progress);
            let marker = importer.allocate_relation(IMPORT_MARKER_RELATION);
            destination.marker = Some(marker);
            let mut records = drop_relations(old_relations);
            records.push(Record::CreateRelation {
                relation: marker,
                visibility: Visibility::Provisional,
            });
            importer.append_durably(records)?;
            pagestage_fault::hit("backup.restore.marker_created");

            let (hidden, others): (Vec<_>, Vec<_>) = self
                .layout
                .relations
                .iter()
                .partition(|(id, _)| is_hidden(id.number));
            importer.load_relations(&hidden)?;
            let hidden_count: u64 = hidden
                .iter()
                .map(|(_, relation)| relation.count_pages())
                .sum();
            // An occupied tablespace or a full disk then fails the restore before its longest part.
            if let Some(options) = server.filter(|_| page_count > 2 * hidden_count) {
                pagestage_pgdata::rehearse_restore(options)?;
            }
            importer.load_relations(&others)?;
            importer.append_durably(vec![match server {
                // The data directory remains to be created.
                Some(_) => Record::ExtendFork {
                    relation: marker,
                    fork: Fork::MAIN,
                    block_count: 1,
                },
                None => Record::DropRelation { relation: marker },
            }])
        })
    }
}

struct Destination {
    client: StoreClient,
    database: DatabaseId,
    timeout: std::time::Duration,
    /// That of this restore.
    marker: Option<RelationId>,
}

impl Destination {
    fn open(store: &ClientConfig, database: DatabaseId) -> Result<Self> {
        let mut client = StoreClient::new(store)?;
        check_empty(&mut client, database)?;
        Ok(Self {
            client,
            database,
            timeout: store.timeout,
            marker: None,
        })
    }

    /// Returns the run in the control page of an interrupted restore that has loaded all relations.
    fn read_run_id(&mut self) -> Result<Option<RunId>> {
        let relations = list_relations(&mut self.client, self.database)?;
        let marker = find_marker(&relations);
        let is_loaded =
            |info: &RelationInfo| Some(info.relation) == marker && info.fork_sizes[0] == Some(1);
        if !relations.iter().any(is_loaded) {
            return Ok(None);
        }
        Ok(
            match Snapshot::read_latest(&mut self.client, self.database)?.control {
                StoredControl::Current(control) => Some(control.run_id),
                _ => None,
            },
        )
    }

    /// Appends records in a new epoch, unless another restore has taken the database.
    fn replace_writer(
        &mut self,
        writer_id: WriterId,
        restore: &Restore<'_>,
        create_records: impl FnOnce(RelationId, Vec<RelationInfo>) -> Vec<Record>,
    ) -> Result<()> {
        let (database, mut client) = (self.database, self.client.clone());
        let request = client.prepare_attach(database, writer_id, true)?;
        let marker = (check_empty(&mut client, database)?
            .filter(|marker| Some(*marker) == self.marker))
        .ok_or(Error::DatabaseNotEmpty(database))?;
        let position = client.send_attach(&request)?;
        let records = create_records(marker, list_relations(&mut client, database)?);
        restore
            .create_importer(self, position, &|_| {})
            .append_durably(records)
    }

    /// If it fails, the marker stays, and the next restore drops the relations.
    fn clean_up(&mut self, restore: &Restore<'_>) {
        if self.marker.is_some() {
            let _ =
                self.replace_writer(pagestage::generate_writer_id(), restore, |_, relations| {
                    drop_relations(relations)
                });
        }
    }
}

/// Fails if the store refuses the pages of `database`.
fn check_store_space(client: &mut StoreClient, database: DatabaseId) -> Result<()> {
    match client.send_admin_request(Route::Leader(database), AdminRequest::GetNodeStatus)? {
        AdminResponse::NodeStatus(status) if status.full_databases.contains(&database) => {
            Err(Error::StoreFull(database))
        }
        AdminResponse::NodeStatus(_) => Ok(()),
        _ => Err(ClientError::UnexpectedResponse.into()),
    }
}

/// Fails if a lost manifest hides a later point than the end of the last window.
fn check_latest_point(repository: &Repository, listings: &[Listing]) -> Result<()> {
    for listing in listings.iter().rev() {
        let windows = listing.find_windows();
        let end_lsn = windows.last().map(|window| window.get_end().lsn);
        if let Some(loss) =
            (listing.find_losses(&windows).into_iter()).rfind(|(head, _)| Some(head.lsn) > end_lsn)
        {
            return Err(repository.create_loss_error(listing.series, loss));
        } else if end_lsn.is_some() {
            break;
        }
    }
    Ok(())
}

fn load_layout(repository: &Repository, selection: &Selection) -> Result<Layout> {
    let (series, snapshot) = (selection.series, &selection.snapshot);
    let mut layout = Layout::from_snapshot(
        snapshot.point.lsn,
        &repository.read_object(&series.format_path(snapshot))?,
    );
    for names in selection.segments.chunks(4 * REQUEST_COUNT) {
        let manifests = map_tasks(names, |name| {
            repository.read_object(&series.format_path(name))
        })?;
        for (name, manifest) in names.iter().zip(manifests) {
            (layout.apply_segment(&manifest, name.point.lsn.min(selection.lsn))).ok_or_else(
                || {
                    repository.create_damage_error(
                        &series.format_path(name),
                        "it does not continue the earlier objects",
                    )
                },
            )?;
        }
    }
    Ok(layout)
}

/// A missing object then fails the restore at once, and not after hours.
fn check_objects_exist(repository: &Repository, series: Series, layout: &Layout) -> Result<()> {
    fn check_names<N: ObjectName + Ord>(
        repository: &Repository,
        series: Series,
        mut names: impl Iterator<Item = N>,
    ) -> Result<()> {
        let existing = BTreeSet::from_iter(
            repository
                .list_objects::<N>(series)?
                .into_iter()
                .map(|(name, _)| name),
        );
        let missing = names.find(|name| !existing.contains(name));
        missing.map_or(Ok(()), |name| {
            Err(Error::MissingObject(
                repository.format_url(&series.format_path(&name)),
            ))
        })
    }
    let forks = || {
        (layout.relations.values()).flat_map(|relation| relation.iter_forks().map(|(_, fork)| fork))
    };
    check_names::<RangeName>(
        repository,
        series,
        forks().flat_map(|fork| fork.ranges.iter().copied()),
    )?;
    check_names::<PackName>(
        repository,
        series,
        forks().flat_map(|fork| fork.logged_pages.values().map(|page| page.pack)),
    )
}
