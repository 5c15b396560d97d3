//! Renews the writer's lease, reports build progress and histories, applies operator controls and shares the
//! cluster map.

use std::time::Duration;

use pagestage_client::{ClientError, LeaseRenewal, StoreClient};
use pagestage_proto::StoreError;

use super::Core;
use super::lease::get_boot_time;
use crate::Result;

/// Also the longest delay of an operator's control.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);

/// After this long a heartbeat's progress report is stale, and a new one replaces it.
pub(super) const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(2);

/// Bounds the delay of a stop during a store outage.
const RELEASE_TIMEOUT: Duration = Duration::from_millis(500);

/// Tells the store, once, that the stopped node answers no more reads. A concurrent call waits for
/// that, because its caller may then end the process.
pub(super) fn release_read_lease(core: &Core) {
    core.read_lease_release.call_once(|| {
        let mut client = core.create_client();
        client.set_timeout(Some(RELEASE_TIMEOUT));
        // After an error, the lease expires by itself.
        let _ = core.submitted_log.release_read_lease(&mut client);
    });
}

pub(super) fn send_heartbeats(core: &Core) -> Result<()> {
    let node = &core.node;
    let mut client = core.create_client();
    client.set_timeout(Some(HEARTBEAT_TIMEOUT));
    let log = node.log.clone();
    client.set_interrupt_check(move || log.is_closed());
    // Reads wait for the first heartbeat.
    let mut delay = Duration::ZERO;
    let mut has_reservation = false;
    while !node.wait_for_stop(std::mem::replace(&mut delay, HEARTBEAT_INTERVAL)) {
        pagestage_fault::hit("manager.heartbeat.before_send");
        let send_time = get_boot_time();
        match (core.submitted_log).renew_read_lease(&mut client, core.list_builds()) {
            Ok(LeaseRenewal { controls, space }) => {
                node.set_space_grant(space);
                node.renew_read_lease(send_time);
                for (build, control) in controls {
                    core.apply_control(build, control);
                }
                has_reservation = has_reservation || reserve_space(core, &mut client);
            }
            Err(
                error @ (ClientError::Store(StoreError::EpochEnded { .. })
                | ClientError::LogLost { .. }),
            ) => return Err(error.into()),
            Err(ClientError::Interrupted) => {}
            Err(error) => tracing::warn!(%error, "cannot renew the writer's lease"),
        }
        node.store_map.publish_value(client.poll_cluster_map());
        send_histories(core, &mut client);
    }
    Ok(())
}

/// Returns whether the store has logged the node's reservation (Q1).
fn reserve_space(core: &Core, client: &mut StoreClient) -> bool {
    if pagestage_fault::is_triggered("manager.heartbeat.skip_reservation") {
        return false;
    }
    let config = &core.node.config;
    let reserved_size = config.log.foreground_capacity
        + config.log.bulk_capacity
        + config.host_reservation.unwrap_or_default();
    (client.reserve_space(core.submitted_log.get_writer(), reserved_size.0))
        .inspect_err(|error| tracing::debug!(%error, "cannot reserve space"))
        .is_ok()
}

/// Keeps the histories for the next call if the store does not confirm them.
pub(super) fn send_histories(core: &Core, client: &mut StoreClient) {
    let histories = core.registry.lock().unsent_histories.clone();
    if histories.is_empty() {
        return;
    }
    match client.record_build_histories(core.node.config.database, histories.clone()) {
        Ok(()) => (core.registry.lock().unsent_histories)
            .retain(|(generation, _)| histories.iter().all(|(sent, _)| sent != generation)),
        Err(error) => tracing::debug!(%error, "cannot record the histories of ended builds"),
    }
}
