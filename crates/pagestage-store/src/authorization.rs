//! Decides which requests an identity may send (R9).
//!
//! [`pagestage_transport::Role::has_permission`] maps roles to permissions, and this module maps
//! requests to them. No match here has a wildcard, so a new request does not compile without a rule.

use pagestage_proto::admin::AdminRequest;
use pagestage_proto::bulk::BulkRequest;
use pagestage_proto::{
    DatabaseId, JobRequest, PRIVATE_RELATION_NUMBERS, ReadPoint, RelationNumber, Request,
    StoreError,
};
use pagestage_transport::Identity;
use pagestage_transport::Permission::{
    self, Administer, ControlBuilds, ReadPrivate, ReadProvisional, ReadPublic, ReadStatus,
    Replicate, RunJobs, SendAs, Write,
};

use crate::consensus::PeerRequest;

/// A request on any channel.
#[derive(Clone, Copy)]
pub(crate) enum AnyRequest<'a> {
    Foreground(&'a Request),
    Append(DatabaseId),
    Bulk(&'a BulkRequest),
    Peer(&'a PeerRequest),
}

/// Must precede the handling of every request. It depends on no state, so a refusal reveals nothing.
pub(crate) fn authorize_request(
    identity: &Identity,
    request: AnyRequest<'_>,
) -> Result<(), StoreError> {
    let permission = match request {
        AnyRequest::Foreground(request) => get_foreground_permission(request),
        AnyRequest::Append(database) => Write(database),
        AnyRequest::Bulk(request) => get_bulk_permission(identity, request)?,
        AnyRequest::Peer(request) => get_peer_permission(request),
    };
    (identity.has_permission(permission).then_some(())).ok_or_else(|| {
        let detail = format!("role {identity} may not {permission}");
        StoreError::PermissionDenied { detail }
    })
}

/// Returns what a read of the pages of relation `number` needs while it is provisional.
pub(crate) fn get_provisional_permission(
    database: DatabaseId,
    number: RelationNumber,
) -> Permission {
    match PRIVATE_RELATION_NUMBERS.contains(&number) {
        true => ReadPrivate(database),
        false => ReadProvisional(database),
    }
}

fn includes_provisional(at: ReadPoint) -> bool {
    match at {
        ReadPoint::Latest | ReadPoint::At(_) => false,
        ReadPoint::Writer { .. } | ReadPoint::ProvisionalAt(_) => true,
    }
}

fn get_foreground_permission(request: &Request) -> Permission {
    match request {
        Request::GetClusterMap | Request::SetReadPacing(_) => ReadStatus,
        Request::Attach { database, .. }
        | Request::GetEpoch { database }
        | Request::RecordBuildHistories { database, .. } => Write(*database),
        Request::Heartbeat { writer, .. } | Request::ReleaseReadLease(writer) => {
            Write(writer.database)
        }
        Request::SkipLsns { writer, .. } => Write(writer.database),
        // A backup has the key files (K6).
        Request::IdentifyLog { database }
        | Request::ListChanges { database, .. }
        | Request::ReadWrittenPages { database, .. } => ReadPrivate(*database),
        Request::ListLastChanges { range, .. } => ReadPrivate(range.database),
        Request::PrepareBuild { build, .. } => Write(build.database),
        Request::ReserveSpace { writer, .. } => Write(writer.database),
        Request::ControlBuild { build, .. } => ControlBuilds(build.database),
        Request::ReadPages { range, at } => match includes_provisional(*at) {
            true => get_provisional_permission(range.database, range.relation.number),
            false => ReadPublic(range.database),
        },
        Request::LookupRelation { database, at, .. }
        | Request::ListRelations { database, at, .. } => match includes_provisional(*at) {
            true => ReadProvisional(*database),
            false => ReadPublic(*database),
        },
        // The holder does not know the relation. The request must also have the extent's digest,
        // which a replica reveals only with that relation's permission.
        Request::ReadExtent { extent, .. } => ReadPublic(extent.build.database),
        // The first two omit the provisional relations that the identity may not read.
        Request::ListExtents { database, .. }
        | Request::FindGeneration { database, .. }
        | Request::ListBuilds { database }
        | Request::WaitForLsn { database, .. }
        | Request::GetHistory { database }
        | Request::ListIncarnations { database }
        | Request::GetDatabaseStatus { database }
        | Request::AcquireReaderLease { database, .. }
        | Request::TakeOverLeadership { database, .. } => ReadPublic(*database),
        Request::GetBuildStatus { build } => ReadPublic(build.database),
        Request::RenewReaderLease(lease) | Request::ReleaseReaderLease(lease) => {
            ReadPublic(lease.database)
        }
        // A report can keep the writer from removing dead rows, so a plain reader may send none.
        Request::RenewWithReport { lease, .. } => ReadProvisional(lease.database),
        Request::ListReaderReports { database } => ReadProvisional(*database),
        Request::Job(database, request) => match request {
            // The answer has the builders' keys.
            JobRequest::ListBuilders => ControlBuilds(*database),
            JobRequest::UpdateAsWriter { .. } => Write(*database),
            JobRequest::Poll { .. } | JobRequest::UpdateAsBuilder { .. } => RunJobs(*database),
            JobRequest::CheckAssignment { .. } => Replicate,
        },
        Request::DropDatabase { .. } | Request::SetQuota { .. } => Administer,
        Request::Admin(request) => match request {
            AdminRequest::GetNodeStatus | AdminRequest::GetCurrentClusterMap => ReadStatus,
            AdminRequest::AddNode(_)
            | AdminRequest::SetExtraVoters(_)
            | AdminRequest::DrainNode(_)
            | AdminRequest::RemoveNode(_)
            | AdminRequest::OverrideQuarantine
            | AdminRequest::BootstrapCluster => Administer,
        },
    }
}

fn get_bulk_permission(
    identity: &Identity,
    request: &BulkRequest,
) -> Result<Permission, StoreError> {
    Ok(match request {
        BulkRequest::AcquireExtentCredit(credit) if credit.build.generation.is_rewrite() => {
            Replicate
        }
        BulkRequest::AcquireLogCredit(credit) | BulkRequest::AcquireExtentCredit(credit) => {
            Write(credit.build.database)
        }
        // The node also asks the database's leader whether the build names the key.
        BulkRequest::AcquireBuilderCredit(credit, _) => RunJobs(credit.build.database),
        // They are accepted only after a granted credit, and only for its build.
        BulkRequest::PutExtent { .. } | BulkRequest::PutRelayedExtent(_) => ReadStatus,
        BulkRequest::ListExtents(_) if identity.has_permission(Replicate) => Replicate,
        BulkRequest::DiscardExtents(build, _) if build.generation.is_rewrite() => {
            let detail = format!("no role may discard the extents of rewrite {build}");
            return Err(StoreError::PermissionDenied { detail });
        }
        BulkRequest::ListExtents(build) | BulkRequest::DiscardExtents(build, _) => {
            Write(build.database)
        }
        BulkRequest::GetNodeState
        | BulkRequest::GetExtent(_)
        | BulkRequest::CopyExtent(_)
        | BulkRequest::GetDispositions(_)
        | BulkRequest::GetInventoryDigests(_)
        | BulkRequest::GetManifest(..)
        | BulkRequest::TakeRetainedExtent(_)
        | BulkRequest::ReleaseExtents(..) => Replicate,
    })
}

fn get_peer_permission(request: &PeerRequest) -> Permission {
    match request {
        PeerRequest::SendMessages { sender, .. } | PeerRequest::InstallSnapshot { sender, .. } => {
            SendAs(*sender)
        }
        PeerRequest::ReadImages { .. }
        | PeerRequest::ReadMembers
        | PeerRequest::Echo
        | PeerRequest::ListRetainedRelations { .. } => Replicate,
    }
}
