//! The primary's list of its standbys, and the horizons that they make it keep (S11).

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;
use std::{fmt, thread};

use pagestage::StorageManager;
use pagestage_pgdata::standby_report::{Horizons, StandbyReport};
use pagestage_proto::ReaderReport;
use pgrx::pg_sys::{self, TransactionId};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::metrics::MetricType;

use crate::error::Result;
use crate::ffi;
use crate::shared::node::{self, Node};
use crate::shared::state::Phase;
use crate::shared::store_client::{create_client, retry_on_timeout};

const POLL_INTERVAL: Duration = Duration::from_millis(500);

pub struct Standby {
    pub name: String,
    pub report: StandbyReport,
    pub silence: Duration,
}

impl Standby {
    pub fn decode_reports(reports: Vec<ReaderReport>) -> Vec<Self> {
        let decode_report = |report: ReaderReport| {
            Some(Self {
                name: report.name.trim_start_matches("standby ").to_owned(),
                report: StandbyReport::decode(&report.payload)?,
                silence: Duration::from_millis(report.silence_ms),
            })
        };
        reports.into_iter().filter_map(decode_report).collect()
    }

    /// Returns the WAL that the store has and the standby had not replayed at its report.
    pub fn count_lag_bytes(&self, node: &Node) -> u64 {
        (node.header.wal.get_stored_end()).saturating_sub(self.report.replayed_end)
    }

    /// Assumes that the standby has replayed nothing since its report.
    pub fn get_lag(&self, node: &Node) -> Duration {
        match self.count_lag_bytes(node) {
            0 => Duration::ZERO,
            _ => Duration::from_millis(self.report.lag_ms).saturating_add(self.silence),
        }
    }
}

fn read_next_xid() -> u64 {
    // SAFETY: the caller has a `PGPROC`.
    unsafe { pg_sys::ReadNextFullTransactionId().value }
}

/// Only one process at a time calls this: the startup process, and then the service.
fn install_horizons(standbys: &[Standby], next_xid: u64) {
    let horizons = standbys.iter().map(|standby| standby.report.horizons);
    let Horizons { xmin, catalog_xmin } = Horizons::combine(horizons, next_xid);
    let xids = [xmin, catalog_xmin].map(Option::unwrap_or_default);
    let header = &node::get_node().header;
    let installed_xids = [&header.feedback_xmin, &header.feedback_catalog_xmin];
    if installed_xids.map(|xid| xid.load(SeqCst)) != xids {
        let [xmin, catalog_xmin] = xids.map(|xid| TransactionId::from(xid as u32));
        // SAFETY: the caller has a `PGPROC`.
        unsafe { ffi::ProcArraySetFeedbackXmin(xmin, catalog_xmin) };
        (installed_xids.iter().zip(xids)).for_each(|(installed, xid)| installed.store(xid, SeqCst));
    }
}

/// Installs the horizons before the first transaction of this run can remove a row.
pub fn begin_run() -> Result<()> {
    let (mut client, database) = (create_client()?, node::get_node().config.database);
    let reports = retry_on_timeout(|| Ok(client.list_reader_reports(database)?))?;
    install_horizons(&Standby::decode_reports(reports), read_next_xid());
    Ok(())
}

#[derive(Default)]
struct PollState {
    /// `None` until the store has answered. In an outage, its last answer stays.
    standbys: Option<Vec<Standby>>,
    next_xid: u64,
}

/// The service's copy of the list. It is also the collector of the standbys' metrics.
#[derive(Clone)]
pub struct StandbyMonitor(&'static Node, Arc<Mutex<PollState>>);

impl StandbyMonitor {
    pub fn new(node: &'static Node) -> Self {
        Self(node, Arc::default())
    }

    fn lock_state(&self) -> MutexGuard<'_, PollState> {
        self.1.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Keeps the list current until the node stops. It does not call into the server.
    pub fn poll_reports(&self) -> Result<()> {
        let node = self.0;
        let manager = StorageManager::attach(&node.region, node.config)?;
        while manager.check_health().is_ok() {
            thread::sleep(POLL_INTERVAL);
            // Until that phase, the startup process installs the horizons.
            if node.has_reached(Phase::StartupComplete) {
                match manager.list_reader_reports() {
                    Ok(reports) => {
                        self.lock_state().standbys = Some(Standby::decode_reports(reports))
                    }
                    Err(error) => tracing::debug!(%error, "cannot list the standbys"),
                }
            }
        }
        Ok(())
    }

    /// Runs in the service's main thread.
    pub fn update_horizons(&self) {
        let next_xid = read_next_xid();
        let mut state = self.lock_state();
        state.next_xid = next_xid;
        if let Some(standbys) = &state.standbys {
            install_horizons(standbys, next_xid);
        }
    }
}

impl fmt::Debug for StandbyMonitor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("StandbyMonitor")
    }
}

impl Collector for StandbyMonitor {
    fn encode(&self, mut encoder: DescriptorEncoder<'_>) -> fmt::Result {
        let (node, state) = (self.0, self.lock_state());
        let Some(standbys) = &state.standbys else {
            return Ok(());
        };
        // A standby that has crashed and restarted has two leases until the older one expires.
        let mut by_name = BTreeMap::new();
        for standby in standbys {
            let newest = by_name.entry(standby.name.as_str()).or_insert(standby);
            if standby.silence < newest.silence {
                *newest = standby;
            }
        }
        let get_xmin_age = |standby: &Standby| {
            let Horizons { xmin, catalog_xmin } = standby.report.horizons;
            let oldest_xid = xmin.into_iter().chain(catalog_xmin).min();
            oldest_xid.map_or(0, |xid| state.next_xid.saturating_sub(xid)) as f64
        };
        type GetValue<'a> = &'a dyn Fn(&Standby) -> f64;
        #[rustfmt::skip]
        let gauges: [(_, _, GetValue); _] = [
            ("standby_lag_seconds", "Age of the oldest WAL that a standby has not replayed.",
                &|standby| standby.get_lag(node).as_secs_f64()),
            ("standby_lag_bytes", "WAL that a standby has not replayed.",
                &|standby| standby.count_lag_bytes(node) as f64),
            ("standby_xmin_age", "Transactions since the oldest horizon of a standby's feedback.",
                &get_xmin_age),
        ];
        for (name, help, get_value) in gauges {
            let mut family = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
            for (name, standby) in &by_name {
                // The encoder does not escape the value of a label.
                let labels = [("standby", name.replace(['"', '\\'], "_"))];
                (family.encode_family(&labels)?).encode_gauge(&get_value(standby))?;
            }
        }
        Ok(())
    }
}
