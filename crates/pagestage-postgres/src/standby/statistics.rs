//! What a standby adds to `pagestage_statistics` and to the metrics.

use std::fmt;
use std::sync::atomic::Ordering::SeqCst;

use pagestage::ReadOnlyNode;
use pagestage_proto::READ_LEASE_DURATION;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::metrics::MetricType;

use crate::shared::node::{self, Node};

fn measure_silence_ms(node: &Node) -> u64 {
    node::get_time_ms().saturating_sub(node.header.receiver.contact_time_ms.load(SeqCst))
}

/// Fails once the store has been silent for as long as makes a primary unready.
pub fn check_store_contact(node: &Node) -> pagestage::Result<()> {
    match measure_silence_ms(node) {
        silence_ms if u128::from(silence_ms) < READ_LEASE_DURATION.as_millis() => Ok(()),
        silence_ms => Err(pagestage::Error::StoreUnavailable {
            detail: format!("it has not confirmed the end of the WAL for {silence_ms} ms"),
        }),
    }
}

/// Returns names, descriptions and values. It calls neither the server nor the store.
#[rustfmt::skip]
pub fn list_statistics(node: &Node, attachment: &ReadOnlyNode) -> [(&'static str, &'static str, u64); 5] {
    let (statistics, progress) = (attachment.get_statistics(), &node.header.receiver);
    [
        ("replay_lag_bytes", "Received WAL that has not been replayed.",
            progress.received_end.load(SeqCst).saturating_sub(statistics.replay_position)),
        ("store_silence_ms", "Time since the store confirmed the end of the WAL.",
            measure_silence_ms(node)),
        ("leased_lsn", "Store LSN at which the standby reads.", statistics.base_lsn.0),
        ("overlay_bytes", "Replayed pages on the local disk.", statistics.overlay_bytes),
        ("overlay_capacity_bytes", "Limit on the overlay.", statistics.overlay_capacity_bytes),
    ]
}

pub(super) struct StandbyCollector(pub &'static Node, pub ReadOnlyNode);

impl fmt::Debug for StandbyCollector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("StandbyCollector")
    }
}

impl Collector for StandbyCollector {
    fn encode(&self, mut encoder: DescriptorEncoder<'_>) -> fmt::Result {
        for (name, help, value) in list_statistics(self.0, &self.1) {
            let name = format!("standby_{name}");
            (encoder.encode_descriptor(&name, help, None, MetricType::Gauge)?)
                .encode_gauge(&(value as i64))?;
        }
        Ok(())
    }
}
