//! Credit pacing of build pages that go through the log (R6).

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pagestage_proto::bulk::{BulkRequest, BulkResponse, CreditRequest};
use pagestage_proto::{BuildId, StoreMember, StoreNodeId, WaitReason};
use pagestage_scheduler::Work;

use super::control::StoreBackoff;
use super::{BulkPool, PublishControl, RESPONSE_TIMEOUT, UploadConfig, UploadError};
use crate::StoreClient;

/// Bytes per credit request. A build starts with this much, so a tiny one sends no request.
const CREDIT_BYTES: u32 = 2 << 20;

/// A replica answers within 200 ms, also without credit. The wait can be inside a fence, where it
/// holds up late writes.
const CREDIT_TIMEOUT: Duration = Duration::from_millis(700);

/// How long a replica that did not answer is left out.
const RETRY_DELAY: Duration = Duration::from_secs(20);

/// Obtains credit from every reachable log replica of a build's database.
pub struct CreditPacer {
    build: BuildId,
    control: Arc<PublishControl>,
    store_full_timeout: Duration,
    client: StoreClient,
    pool: BulkPool,
    /// Empty until fetched, and again after a failure, as the placement may have changed.
    replicas: Vec<StoreMember>,
    failure_times: HashMap<StoreNodeId, Instant>,
    balance_bytes: u64,
}

impl CreditPacer {
    /// Returns a pacer for `build`. It opens no connection yet.
    pub fn new(
        mut client: StoreClient,
        config: &UploadConfig,
        build: BuildId,
        control: Arc<PublishControl>,
    ) -> Self {
        client.set_timeout(Some(RESPONSE_TIMEOUT));
        Self {
            build,
            control,
            store_full_timeout: config.store_full_timeout,
            pool: BulkPool::new(client.connector().clone()),
            client,
            replicas: Vec::new(),
            failure_times: HashMap::new(),
            balance_bytes: CREDIT_BYTES.into(),
        }
    }

    /// Waits until the operator's controls and the replicas admit `byte_count` bytes of pages, and
    /// counts them as published.
    pub fn acquire(&mut self, byte_count: u64) -> Result<(), UploadError> {
        self.acquire_with_pause_handler(byte_count, || ())
    }

    /// Like [`Self::acquire`], and calls `on_pause` before it waits for the end of a pause. After
    /// its first admission, the publish counts as paused only during such a wait.
    pub fn acquire_with_pause_handler(
        &mut self,
        byte_count: u64,
        mut on_pause: impl FnMut(),
    ) -> Result<(), UploadError> {
        let work = Work::LoggedPages(self.build);
        while self.control.wait_unless_paused(work, byte_count)?.is_none()
            || !self.replenish_balance(byte_count)?
        {
            on_pause();
            self.control.end_logging();
            self.control.begin_transfer();
        }
        self.balance_bytes -= byte_count;
        self.control.add_published_bytes(byte_count);
        Ok(())
    }

    /// Requests credit until the balance covers `byte_count`. Returns `false` at a pause.
    fn replenish_balance(&mut self, byte_count: u64) -> Result<bool, UploadError> {
        while self.balance_bytes < byte_count {
            if !self.request_credit()? {
                return Ok(false);
            }
            self.balance_bytes += u64::from(CREDIT_BYTES);
        }
        Ok(true)
    }

    /// Waits for a grant from each replica, except for unreachable ones and a full minority. The
    /// log itself waits for a quorum, so leaving them out is safe. Returns `false` at a pause.
    fn request_credit(&mut self) -> Result<bool, UploadError> {
        let mut pending = self.list_reachable_replicas();
        let minority_size = compute_minority_size(self.replicas.len());
        let mut backoff = StoreBackoff::new(self.store_full_timeout);
        loop {
            self.control.check_not_cancelled()?;
            if self.control.is_pause_requested() {
                return Ok(false);
            }
            let (throttled, full) = self.ask_replicas(pending)?;
            if !throttled.is_empty() {
                self.control.record_wait(WaitReason::Credits);
            } else if full.len() > minority_size {
                backoff.wait(&self.control, true)?;
            } else {
                return Ok(true);
            }
            pending = [throttled, full].concat();
        }
    }

    /// Requests credit from `replicas`, and returns those that are throttled and those that are full.
    fn ask_replicas(
        &mut self,
        replicas: Vec<StoreMember>,
    ) -> Result<(Vec<StoreMember>, Vec<StoreMember>), UploadError> {
        let request = BulkRequest::AcquireLogCredit(CreditRequest {
            build: self.build,
            byte_count: CREDIT_BYTES,
            priority: self.control.get_priority(),
        });
        let requests = replicas.iter().map(|replica| (replica, &request));
        let results = self.pool.call_all(requests, CREDIT_TIMEOUT);
        let (mut throttled, mut full) = (Vec::new(), Vec::new());
        for (replica, result) in replicas.into_iter().zip(results) {
            match result {
                Ok(BulkResponse::Throttled) => throttled.push(replica),
                Ok(_) => {}
                Err(error) if error.is_store_full() => full.push(replica),
                Err(error) => {
                    error.check_not_refused()?;
                    tracing::warn!(node = %replica.id, %error, "cannot obtain log credit");
                    self.failure_times.insert(replica.id, Instant::now());
                    self.replicas.clear();
                }
            }
        }
        Ok((throttled, full))
    }

    fn list_reachable_replicas(&mut self) -> Vec<StoreMember> {
        if self.replicas.is_empty()
            && let Ok(mut map) = self.client.get_cluster_map()
            && let Some(placement) = map.placements.get(&self.build.database)
        {
            map.members.retain(|member| placement.contains(&member.id));
            self.replicas = map.members;
            let now = Instant::now();
            (self.failure_times).extend(map.silent_nodes.into_iter().map(|node| (node, now)));
        }
        (self.failure_times).retain(|_, time| time.elapsed() < RETRY_DELAY);
        (self.replicas.iter())
            .filter(|replica| !self.failure_times.contains_key(&replica.id))
            .cloned()
            .collect()
    }
}

/// Returns how many of `replica_count` replicas a quorum can do without.
fn compute_minority_size(replica_count: usize) -> usize {
    replica_count.saturating_sub(1) / 2
}

#[cfg(test)]
mod tests {
    #[test]
    fn half_of_the_replicas_are_no_minority() {
        let sizes = [0, 1, 3, 4, 5, 6].map(super::compute_minority_size);
        assert_eq!(sizes, [0, 0, 1, 1, 2, 2]);
    }
}
