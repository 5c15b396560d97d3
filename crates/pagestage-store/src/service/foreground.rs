//! The foreground channel: one response per request.

use std::sync::Arc;
use std::time::{Duration, Instant};

use pagestage_proto::{
    BuildId, DatabaseId, LogId, Manifest, PageRange, ReadPoint, Request, Response, ResponseResult,
    StoreError, WrittenPage,
};
use pagestage_transport::{Identity, Permission};

use super::background_reads::ReadSession;
use super::{REQUEST_TIMEOUT, Service};
use crate::authorization::{AnyRequest, authorize_request, get_provisional_permission};
use crate::bulk::ClusterView;
use crate::database::{Command, SEALING_WRITER};
use crate::error::build_unavailable_error;

/// Time to commit a manifest, which can be several megabytes.
const PREPARE_COMMIT_TIMEOUT: Duration = Duration::from_secs(5);

/// Returns the database of a read that any replica may answer.
fn get_read_database(request: &Request) -> Option<DatabaseId> {
    match request {
        Request::ReadPages { range, .. } | Request::ListLastChanges { range, .. } => {
            Some(range.database)
        }
        Request::ListChanges { database, .. }
        | Request::ReadWrittenPages { database, .. }
        | Request::LookupRelation { database, .. }
        | Request::ListRelations { database, .. } => Some(*database),
        _ => None,
    }
}

impl Service {
    pub(super) fn answer_request(
        &self,
        request: Request,
        identity: &Identity,
        session: &mut ReadSession<'_>,
    ) -> ResponseResult {
        let read_database = get_read_database(&request);
        (self.handle_request(request, identity, session))
            .map_err(|error| self.confirm_refusal(read_database, error))
    }

    /// Returns `error`, or a retryable one if it comes from later records than the read has asked for and
    /// this replica cannot confirm its history. An override may have lost those records (R13).
    fn confirm_refusal(&self, read_database: Option<DatabaseId>, error: StoreError) -> StoreError {
        let (
            Some(database),
            StoreError::HistoryReclaimed { .. }
            | StoreError::HistoryChanged { .. }
            | StoreError::EpochEnded { .. },
        ) = (read_database, &error)
        else {
            return error;
        };
        let deadline = Instant::now() + REQUEST_TIMEOUT;
        let result = (self.groups.route_request(database, deadline))
            .and_then(|replica| replica.group.confirm_history(deadline));
        result.err().unwrap_or(error)
    }

    fn handle_request(
        &self,
        request: Request,
        identity: &Identity,
        session: &mut ReadSession<'_>,
    ) -> ResponseResult {
        authorize_request(identity, AnyRequest::Foreground(&request))?;
        let deadline = Instant::now() + REQUEST_TIMEOUT;
        let find_replica = |database| self.groups.route_request(database, deadline);
        match request {
            Request::GetClusterMap => self.get_cluster_map(),
            Request::Attach {
                writer: SEALING_WRITER,
                ..
            } => Err(StoreError::InvalidRequest {
                detail: format!("writer {SEALING_WRITER} is reserved"),
            }),
            Request::Attach {
                database,
                writer,
                token,
                force,
                expected_epoch,
            } => {
                self.groups.place_database(database, deadline)?;
                let replica = find_replica(database)?;
                if replica.database.get_writer().is_none() {
                    self.groups.prepare_first_attach(&replica, deadline)?;
                }
                replica.attach_writer(writer, token, force, expected_epoch, deadline)
            }
            Request::GetDatabaseStatus { database } => {
                (self.groups.get_database_status(database, deadline)).map(Response::DatabaseStatus)
            }
            Request::DropDatabase {
                database,
                expected_epoch,
            } => (self
                .groups
                .drop_database(database, expected_epoch, deadline))
            .map(|()| Response::Done),
            Request::GetEpoch { database } => find_replica(database)?
                .get_epoch(deadline)
                .map(Response::Epoch),
            Request::Heartbeat { writer, builds } => {
                let replica = find_replica(writer.database)?;
                let (log_end, controls) = replica.renew_lease(writer, builds, deadline)?;
                let space = self.groups.compute_space_grant(&replica);
                Ok(Response::LeaseRenewed {
                    log_end,
                    controls,
                    space,
                })
            }
            Request::ReleaseReadLease(writer) => find_replica(writer.database)?
                .release_read_lease(writer, deadline)
                .map(|()| Response::Done),
            Request::RecordBuildHistories {
                database,
                histories,
            } => {
                let command = Command::RecordBuildHistories(histories);
                (find_replica(database)?.group).execute_command(&command, deadline)?;
                Ok(Response::Done)
            }
            Request::PrepareBuild { build, manifest } => {
                self.prepare_build(build, manifest, deadline)
            }
            Request::ReadPages { range, at } => self.read_pages(&range, at, deadline, session),
            Request::ReadExtent { extent, digest, .. }
                if self.bulk.get_extent_digest(extent) != Some(digest) =>
            {
                Err(StoreError::ExtentNotFound(extent))
            }
            Request::ReadExtent {
                extent,
                first_block,
                block_count,
                ..
            } => self
                .run_read(extent.build, block_count, session, || {
                    self.bulk
                        .read_extent_pages(extent, first_block, block_count)
                })
                .map(Response::ExtentPages),
            Request::ListExtents {
                database,
                relation,
                fork,
                block,
            } => {
                let permission = get_provisional_permission(database, relation.number);
                let database = &find_replica(database)?.database;
                if !identity.has_permission(permission) && !database.is_public(relation) {
                    return Ok(Response::Extents(Vec::new()));
                }
                Ok(Response::Extents(
                    database.list_extents(relation, fork, block),
                ))
            }
            Request::LookupRelation {
                database,
                number,
                at,
            } => {
                let replica = find_replica(database)?;
                let view = replica.open_view(at, deadline)?;
                Ok(Response::Relation {
                    lsn: view.get_lsn(),
                    info: view.lookup_relation(number)?,
                })
            }
            Request::ListRelations {
                database,
                after,
                at,
            } => {
                let replica = find_replica(database)?;
                let view = replica.open_view(at, deadline)?;
                let (relations, has_more) = view.list_relations(after)?;
                Ok(Response::Relations {
                    lsn: view.get_lsn(),
                    relations,
                    has_more,
                })
            }
            Request::FindGeneration { database, relation } => {
                let replica = find_replica(database)?;
                let view = replica.open_view(ReadPoint::Latest, deadline)?;
                let permission = Permission::ReadProvisional(database);
                let info = view.find_generation(relation, identity.has_permission(permission));
                Ok(Response::Generation(info))
            }
            Request::GetHistory { database } => {
                let replica = find_replica(database)?;
                replica.group.wait_for_read_barrier(deadline)?;
                let (history, last_lsn) = replica.database.get_history();
                let history = Arc::unwrap_or_clone(history);
                Ok(Response::History { history, last_lsn })
            }
            Request::ListIncarnations { database } => {
                let replica = find_replica(database)?;
                replica.group.wait_for_read_barrier(deadline)?;
                Ok(Response::Incarnations(replica.group.list_incarnations()))
            }
            Request::IdentifyLog { database } => {
                let replica = find_replica(database)?;
                replica.group.wait_for_read_barrier(deadline)?;
                if replica.database.get_log_identity().is_none() {
                    let command = Command::IdentifyLog(LogId(rand::random()));
                    replica.group.execute_command(&command, deadline)?;
                }
                (replica
                    .database
                    .get_log_identity()
                    .map(Response::LogIdentity))
                .ok_or_else(|| build_unavailable_error("the replica has been reset"))
            }
            Request::ListChanges {
                database,
                after,
                last,
                cursor,
            } => {
                let replica = find_replica(database)?;
                let view = replica.open_view(ReadPoint::ProvisionalAt(last), deadline)?;
                let (changes, cursor) = view.list_changes(after, cursor)?;
                Ok(Response::Changes { changes, cursor })
            }
            Request::ReadWrittenPages { database, pages } => {
                self.read_written_pages(database, &pages, deadline, session)
            }
            Request::ListLastChanges { range, lsn } => {
                let replica = find_replica(range.database)?;
                let view = replica.open_view(ReadPoint::ProvisionalAt(lsn), deadline)?;
                view.list_last_changes(&range).map(Response::Lsns)
            }
            Request::SkipLsns { writer, last_lsn } => {
                let command = Command::SkipLsns { writer, last_lsn };
                (find_replica(writer.database)?.group).execute_command(&command, deadline)?;
                Ok(Response::Done)
            }
            Request::GetBuildStatus { build } => find_replica(build.database)?
                .get_build_status(build, deadline)
                .map(Response::Build),
            Request::ListBuilds { database } => find_replica(database)?
                .list_builds(deadline)
                .map(Response::Builds),
            Request::ControlBuild { build, control } => {
                find_replica(build.database)?.control_build(build, control, deadline)?;
                Ok(Response::Done)
            }
            Request::ReserveSpace {
                writer,
                reserved_bytes,
            } => (self.groups.reserve_space(writer, reserved_bytes, deadline))
                .map(|()| Response::Done),
            Request::SetQuota {
                database,
                quota_bytes,
            } => {
                let replica = self.groups.find_replica(database, deadline)?;
                (replica.group).execute_command(&Command::SetQuota(quota_bytes), deadline)?;
                Ok(Response::Done)
            }
            Request::SetReadPacing(is_paced) => {
                session.pacing.is_background = is_paced;
                Ok(Response::Done)
            }
            Request::WaitForLsn {
                database,
                history,
                after,
                timeout_ms,
            } => find_replica(database)?
                .wait_for_lsn(
                    history,
                    after,
                    Duration::from_millis(timeout_ms.into()).min(REQUEST_TIMEOUT),
                    deadline,
                )
                .map(Response::Lsn),
            Request::AcquireReaderLease { database, terms } => find_replica(database)?
                .acquire_reader_lease(terms, deadline)
                .map(Response::Lsn),
            Request::RenewReaderLease(lease) => find_replica(lease.database)?
                .renew_reader_lease(lease, None, deadline)
                .map(Response::Lsn),
            Request::RenewWithReport { lease, payload } => find_replica(lease.database)?
                .renew_reader_lease(lease, Some(payload), deadline)
                .map(Response::Lsn),
            Request::ListReaderReports { database } => find_replica(database)?
                .list_reader_reports(deadline)
                .map(Response::ReaderReports),
            Request::ReleaseReaderLease(lease) => find_replica(lease.database)?
                .release_reader_lease(lease.id, deadline)
                .map(|()| Response::Done),
            Request::TakeOverLeadership {
                database,
                unreachable_leader,
            } => {
                (find_replica(database)?.group).request_leadership(unreachable_leader);
                Ok(Response::Done)
            }
            Request::Job(database, request) => find_replica(database)?
                .handle_job_request(request, deadline)
                .map(Response::Job),
            Request::Admin(request) => self
                .handle_admin_request(request, identity, deadline)
                .map(Response::Admin),
        }
    }

    fn get_cluster_map(&self) -> ResponseResult {
        let map = self.groups.get_cluster_map();
        if map.members.is_empty() {
            return Err(build_unavailable_error(
                "the node has not received the cluster's metadata yet",
            ));
        }
        Ok(Response::ClusterMap(map))
    }

    fn read_pages(
        &self,
        range: &PageRange,
        at: ReadPoint,
        deadline: Instant,
        session: &mut ReadSession<'_>,
    ) -> ResponseResult {
        let replica = self.groups.route_request(range.database, deadline)?;
        let view = replica.open_view(at, deadline)?;
        let runs = self.run_read(range.get_build(), range.block_count, session, || {
            // Without a good local copy, the client gets the extent's holders instead.
            view.read_pages(range, |extent, first_block, block_count| {
                // A copy from a lost history could have the same identifier (R14).
                (self.bulk.get_extent_digest(extent.id))
                    .filter(|digest| *digest == extent.digest)?;
                self.bulk
                    .read_extent_pages(extent.id, first_block, block_count)
                    .ok()
            })
        })?;
        Ok(Response::Pages {
            lsn: view.get_lsn(),
            runs,
        })
    }

    fn read_written_pages(
        &self,
        database: DatabaseId,
        pages: &[WrittenPage],
        deadline: Instant,
        session: &mut ReadSession<'_>,
    ) -> ResponseResult {
        let lsn = pages.iter().map(|page| page.lsn).max().unwrap_or_default();
        let replica = self.groups.route_request(database, deadline)?;
        let view = replica.open_view(ReadPoint::ProvisionalAt(lsn), deadline)?;
        // All relations share one rate.
        let build = BuildId {
            database,
            generation: Default::default(),
        };
        let read = || view.read_written_pages(pages);
        let runs = self.run_read(build, pages.len() as u32, session, read)?;
        Ok(Response::Pages { lsn, runs })
    }

    /// Runs `read` as background work, or counts it as foreground load (R6).
    fn run_read<T>(
        &self,
        build: BuildId,
        block_count: u32,
        session: &mut ReadSession<'_>,
        read: impl FnOnce() -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        let slot = (session.pacing.is_background).then(|| session.begin_read(build, block_count));
        let _slot = slot.transpose().map_err(build_unavailable_error)?;
        let (metrics, start) = (&self.groups.context.metrics, Instant::now());
        let result = read()?;
        metrics.read_seconds.observe(start.elapsed().as_secs_f64());
        let page_counter = if session.pacing.is_background {
            session.record_read(build, block_count);
            &metrics.database_traffic.background_read_pages
        } else {
            metrics.count_foreground_request();
            &metrics.database_traffic.foreground_read_pages
        };
        page_counter.add_amount(build.database, block_count.into());
        Ok(result)
    }

    /// Logs `manifest` after its holders have confirmed their copies (R3).
    fn prepare_build(
        &self,
        build: BuildId,
        mut manifest: Manifest,
        deadline: Instant,
    ) -> ResponseResult {
        let replica = self.groups.route_request(build.database, deadline)?;
        // A new leader may not have applied the begin record yet, and would refuse the manifest.
        replica.group.wait_for_read_barrier(deadline)?;
        replica.database.check_manifest(build, &manifest)?;
        self.bulk.verify_manifest(build, &mut manifest)?;
        pagestage_fault::hit("store.prepare.verified");
        replica.group.execute_command(
            &Command::Prepare { build, manifest },
            Instant::now() + PREPARE_COMMIT_TIMEOUT,
        )?;
        Ok(Response::Done)
    }
}
