//! The SQL functions that the scripts in `sql/` declare.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use pagestage::Persistence;
use pagestage_proto::{BuildOutcome, BuildPhase, Visibility, WaitReason};
use pgrx::PgRelation;
use pgrx::prelude::*;

use crate::error::{Error, OrRaise, Result};
use crate::shared::build_table::BuildEntry;
use crate::shared::{interrupt, node, read_only, relation};
use crate::standby;
use crate::storage::tablespace;
use crate::wal::standbys::Standby;

/// How long `pagestage_builds` waits for the store to know a build. It then shows no `build_id`.
const BUILD_ID_TIMEOUT: Duration = Duration::from_secs(2);

#[pg_extern(sql = false)]
#[allow(clippy::type_complexity)]
fn list_builds() -> TableIterator<
    'static,
    (
        name!(build_id, Option<String>),
        name!(pid, Option<i32>),
        name!(datid, pg_sys::Oid),
        name!(index_relid, Option<pg_sys::Oid>),
        name!(phase, &'static str),
        name!(wait_reason, Option<String>),
        name!(total_bytes, i64),
        name!(published_bytes, i64),
        name!(bytes_per_second, i64),
        name!(elapsed_ms, i64),
    ),
> {
    let builds = match read_only::is_standby() {
        true => Vec::new(),
        false => node::get_manager().or_raise().list_builds().or_raise(),
    };
    let deadline = Instant::now() + BUILD_ID_TIMEOUT;
    TableIterator::new(builds.into_iter().map(move |progress| {
        let entry = node::get_node().builds.find_entry(progress.relation);
        let is_durable = wait_for_begin_record(entry, deadline).or_raise();
        (
            is_durable.then(|| progress.build.to_string()),
            entry.map(|entry| entry.builder_pid as i32),
            relation::get_locator(progress.relation).dbOid,
            entry.map(|entry| entry.index_oid),
            progress.phase.get_name(),
            progress.wait_reason.map(format_wait_reason),
            progress.total_bytes as i64,
            progress.published_bytes as i64,
            progress.bytes_per_second as i64,
            progress.elapsed_ms as i64,
        )
    }))
}

/// Returns whether the store has acknowledged the begin record of a running build by `deadline`.
fn wait_for_begin_record(entry: Option<BuildEntry>, deadline: Instant) -> Result<bool> {
    let manager = node::get_manager()?;
    let lsn = entry.map_or_else(|| manager.get_last_lsn(), |entry| Ok(entry.begin_lsn))?;
    let timeout = deadline.saturating_duration_since(Instant::now());
    match interrupt::run_with_timeout(Some(timeout), || manager.flush_log_to(lsn)) {
        Err(Error::StoreTimeout(_)) => Ok(false),
        result => result.map(|()| true),
    }
}

/// Returns the ended builds. The columns after `abort_reason` are null for one without a history.
#[pg_extern(sql = false)]
#[allow(clippy::type_complexity)]
fn list_build_history() -> TableIterator<
    'static,
    (
        name!(build_id, String),
        name!(datid, pg_sys::Oid),
        name!(abort_reason, Option<String>),
        name!(index_name, Option<String>),
        name!(start_unix_ms, Option<i64>),
        name!(total_bytes, Option<i64>),
        name!(elapsed_ms, Option<i64>),
        name!(phase_seconds, Option<String>),
        name!(wait_seconds, Option<String>),
    ),
> {
    let statuses = node::get_unchecked_manager()
        .or_raise()
        .list_build_statuses();
    TableIterator::new(statuses.or_raise().into_iter().filter_map(|status| {
        let abort_reason = match status.outcome {
            BuildOutcome::Running => return None,
            BuildOutcome::Committed { .. } => None,
            BuildOutcome::Aborted(reason) => Some(reason.to_string()),
        };
        let history = status.history.as_ref();
        Some((
            status.build.to_string(),
            relation::get_locator(status.relation?).dbOid,
            abort_reason,
            history.and_then(|history| history.name.as_deref().map(encode_name)),
            history.map(|history| history.start_unix_ms as i64),
            history.map(|history| history.total_bytes as i64),
            history.map(|history| history.get_duration().as_millis() as i64),
            history.map(|history| format_seconds(&history.phase_ms, BuildPhase::get_name)),
            history.map(|history| format_seconds(&history.wait_ms, WaitReason::get_name)),
        ))
    }))
}

/// `name` is UTF-8 and may be from another database, so other encodings get escapes.
pub(super) fn encode_name(name: &str) -> String {
    // SAFETY: the backend is connected to a database.
    match unsafe { pg_sys::GetDatabaseEncoding() } == pg_sys::pg_enc::PG_UTF8 as i32 {
        true => name.to_owned(),
        false => (name.chars())
            .map(|symbol| match symbol.is_ascii() {
                true => symbol.to_string(),
                false => symbol.escape_unicode().to_string(),
            })
            .collect(),
    }
}

/// Returns a JSON object of seconds by name.
fn format_seconds<K: Copy>(times_ms: &BTreeMap<K, u64>, get_name: fn(K) -> &'static str) -> String {
    let fields = (times_ms.iter())
        .map(|(key, time_ms)| format!("{:?}: {}", get_name(*key), *time_ms as f64 / 1000.0));
    format!("{{{}}}", Vec::from_iter(fields).join(", "))
}

fn format_wait_reason(reason: WaitReason) -> String {
    match reason {
        WaitReason::Paused => "paused".into(),
        WaitReason::RateCap => "rate cap".into(),
        WaitReason::Queries => "queries".into(),
        WaitReason::Builder => "builder".into(),
        WaitReason::Credits => "credits".into(),
        WaitReason::Store => "store".into(),
        WaitReason::StoreFull => "store full".into(),
        WaitReason::LogSpace => "log space".into(),
        WaitReason::Fence { pid } => format!("fence held by process {pid}"),
    }
}

/// Returns the integer fields of [`pagestage::Statistics`], and the state of the WAL in the store.
#[pg_extern(sql = false)]
fn list_statistics() -> TableIterator<'static, (name!(name, String), name!(value, i64))> {
    let statistics = node::get_unchecked_manager().or_raise().get_statistics();
    let fields = toml::Table::try_from(statistics).expect("the counters are below 2^63");
    let header = &node::get_node().header;
    let (shipped_end, written_end) = (header.wal.get_shipped_end(), header.wal.get_written_end());
    let standby_fields = read_only::run_read_only(|standby| {
        let rows = standby::statistics::list_statistics(node::get_node(), standby);
        Ok(rows.map(|(name, _, value)| (name, value)))
    });
    let wal_fields = [
        ("unshipped_wal_bytes", written_end - shipped_end),
        ("feedback_xmin", header.feedback_xmin.load(SeqCst)),
        (
            "feedback_catalog_xmin",
            header.feedback_catalog_xmin.load(SeqCst),
        ),
        (
            "unarchived_wal_bytes",
            crate::wal::archive::count_unarchived_bytes(node::get_node()),
        ),
        (
            "restore_wal_bytes",
            shipped_end.saturating_sub(header.base_redo_position.load(SeqCst)),
        ),
    ];
    TableIterator::new(
        fields
            .into_iter()
            .filter_map(|(name, value)| Some((name, value.as_integer()?)))
            .chain(header.insertion_logs.list_statistics())
            .chain(
                (standby_fields
                    .map_or(wal_fields.to_vec(), Vec::from)
                    .into_iter())
                .map(|(name, value)| (name.to_owned(), value as i64)),
            ),
    )
}

/// Returns the number that `pagestage relation` commands take, or null outside the tablespace.
#[pg_extern(sql = false)]
fn find_relation_number(table: PgRelation) -> Option<AnyNumeric> {
    tablespace::is_owned(table.rd_locator.spcOid)
        .then(|| relation::get_number(table.rd_locator).0.into())
}

#[pg_extern(sql = false)]
fn list_relations() -> TableIterator<
    'static,
    (
        name!(relation_number, AnyNumeric),
        name!(datid, pg_sys::Oid),
        name!(relfilenode, pg_sys::Oid),
        name!(state, &'static str),
        name!(total_bytes, i64),
    ),
> {
    let descriptors = tablespace::list_relations(pg_sys::Oid::INVALID).or_raise();
    TableIterator::new(descriptors.into_iter().map(|descriptor| {
        let number = descriptor.relation.number;
        let locator = relation::get_locator(number);
        let state = match (descriptor.persistence, descriptor.visibility) {
            (Persistence::Building, _) => "building",
            (Persistence::LocalOnly, _) => "local-only",
            (_, Visibility::Provisional) => "provisional",
            (_, Visibility::Public) => "public",
        };
        (
            number.0.into(),
            locator.dbOid,
            locator.relNumber,
            state,
            tablespace::count_bytes(&descriptor),
        )
    }))
}

/// Returns the OID of the tablespace in the store, which a name does not identify, or null.
#[pg_extern(sql = false)]
fn get_tablespace() -> pg_sys::Oid {
    node::get_node().get_tablespace()
}

/// A standby lists none.
#[pg_extern(sql = false)]
#[allow(clippy::type_complexity)]
fn list_standbys() -> TableIterator<
    'static,
    (
        name!(name, String),
        name!(received_end, i64),
        name!(replayed_end, i64),
        name!(lag_bytes, i64),
        name!(lag_ms, i64),
        name!(xmin, Option<pg_sys::TransactionId>),
        name!(catalog_xmin, Option<pg_sys::TransactionId>),
        name!(silence_ms, i64),
    ),
> {
    let reports = match read_only::is_standby() {
        true => Vec::new(),
        false => (node::get_manager().or_raise().list_reader_reports()).or_raise(),
    };
    let truncate_xid = |xid: Option<u64>| xid.map(|xid| (xid as u32).into());
    let describe_standby = move |standby: Standby| {
        let (node, report) = (node::get_node(), standby.report);
        (
            encode_name(&standby.name),
            report.received_end as i64,
            report.replayed_end as i64,
            standby.count_lag_bytes(node) as i64,
            standby.get_lag(node).as_millis() as i64,
            truncate_xid(report.horizons.xmin),
            truncate_xid(report.horizons.catalog_xmin),
            standby.silence.as_millis() as i64,
        )
    };
    TableIterator::new((Standby::decode_reports(reports).into_iter()).map(describe_standby))
}
