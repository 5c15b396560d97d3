//! Grants byte credits at a rate, in weighted fair order between builds (R6).
//!
//! Each claimant has a virtual time: its granted bytes divided by its priority. The waiter with the
//! least virtual time is served next. A claimant that was idle starts at the current virtual time,
//! so idleness earns no burst.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pagestage_client::rate_control::BulkUsage;
use pagestage_proto::BuildId;
use parking_lot::{Condvar, Mutex};

use super::BulkConfig;

/// Unused rate accumulates for at most this long, which makes up for a late wake-up.
const BURST_SECONDS: f64 = 0.002;

/// A party to the fair share.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Claimant {
    Build(BuildId),
    /// The bulk reads of one generation.
    Reader(BuildId),
    Repair,
    Reclamation,
}

/// A request for credit.
#[derive(Debug, Clone, Copy)]
pub struct Claim {
    pub claimant: Claimant,
    pub byte_count: u32,
    pub priority: u8,
    /// Whether the credit counts as an extent in flight until it is dropped.
    pub needs_slot: bool,
}

/// Granted credit. It is charged at the grant, so a lost credit costs only its slot until dropped.
pub struct Credit<'a> {
    scheduler: &'a CreditScheduler,
    claim: Claim,
}

#[derive(Default)]
struct Share {
    virtual_time: u64,
    slot_count: usize,
    waiter_count: usize,
}

struct Waiter {
    claim: Claim,
    /// Each waiter has its own, so that a grant wakes one thread and not hundreds.
    condvar: Arc<Condvar>,
}

struct State {
    max_slots_per_claimant: usize,
    free_slot_count: usize,
    /// Bytes per second; `None` is unlimited.
    rate: Option<f64>,
    /// A grant needs a balance of at least zero, and may leave a debt.
    balance_bytes: f64,
    refill_time: Instant,
    virtual_time: u64,
    shares: HashMap<Claimant, Share>,
    /// In order of arrival.
    waiters: Vec<Waiter>,
    granted_bytes: u64,
}

impl State {
    fn find_next_waiter(&self) -> Option<&Arc<Condvar>> {
        let has_slot = |share: &Share| {
            self.free_slot_count > 0 && share.slot_count < self.max_slots_per_claimant
        };
        (self.waiters.iter())
            .map(|waiter| (waiter, &self.shares[&waiter.claim.claimant]))
            .filter(|(waiter, share)| !waiter.claim.needs_slot || has_slot(share))
            .min_by_key(|(_, share)| share.virtual_time)
            .map(|(waiter, _)| &waiter.condvar)
    }

    fn wake_next_waiter(&self) {
        self.find_next_waiter().map(|condvar| condvar.notify_one());
    }

    /// Adds the credit accrued until `now`, and returns the time at which no debt remains.
    fn refill_balance(&mut self, now: Instant) -> Instant {
        let elapsed = now - std::mem::replace(&mut self.refill_time, now);
        let Some(rate) = self.rate else {
            self.balance_bytes = 0.0;
            return now;
        };
        self.balance_bytes =
            (self.balance_bytes + rate * elapsed.as_secs_f64()).min(rate * BURST_SECONDS);
        now + Duration::from_secs_f64((-self.balance_bytes).max(0.0) / rate)
    }

    fn get_share(&mut self, claimant: Claimant) -> &mut Share {
        self.shares.entry(claimant).or_default()
    }

    fn charge_claim(&mut self, claim: Claim) {
        let slot_count = usize::from(claim.needs_slot);
        let share = self.shares.entry(claim.claimant).or_default();
        self.virtual_time = self.virtual_time.max(share.virtual_time);
        share.virtual_time =
            self.virtual_time + u64::from(claim.byte_count) / u64::from(claim.priority.max(1));
        share.slot_count += slot_count;
        self.free_slot_count -= slot_count;
        self.balance_bytes -= f64::from(claim.byte_count);
        self.granted_bytes += u64::from(claim.byte_count);
    }
}

pub struct CreditScheduler(Mutex<State>);

impl CreditScheduler {
    pub(super) fn new(config: &BulkConfig, rate: Option<f64>) -> Self {
        Self(Mutex::new(State {
            max_slots_per_claimant: config.max_extents_in_flight_per_build,
            free_slot_count: config.max_extents_in_flight,
            rate,
            balance_bytes: 0.0,
            refill_time: Instant::now(),
            virtual_time: 0,
            shares: HashMap::new(),
            waiters: Vec::new(),
            granted_bytes: 0,
        }))
    }

    /// Waits up to `timeout` for the credit. A claimant keeps its turn across timeouts.
    pub fn acquire(&self, claim: Claim, timeout: Duration) -> Option<Credit<'_>> {
        let deadline = Instant::now() + timeout;
        let condvar = Arc::new(Condvar::new());
        let mut state = self.0.lock();
        state.get_share(claim.claimant).waiter_count += 1;
        state.waiters.push(Waiter {
            claim,
            condvar: condvar.clone(),
        });
        let is_granted = loop {
            let now = Instant::now();
            let is_next =
                (state.find_next_waiter()).is_some_and(|next| Arc::ptr_eq(next, &condvar));
            let grant_time = is_next.then(|| state.refill_balance(now));
            if grant_time == Some(now) || now >= deadline {
                break grant_time == Some(now);
            }
            condvar.wait_until(&mut state, deadline.min(grant_time.unwrap_or(deadline)));
        };
        (state.waiters).retain(|waiter| !Arc::ptr_eq(&waiter.condvar, &condvar));
        state.get_share(claim.claimant).waiter_count -= 1;
        if is_granted {
            state.charge_claim(claim);
        }
        state.wake_next_waiter();
        is_granted.then(|| Credit {
            scheduler: self,
            claim,
        })
    }

    pub fn get_rate(&self) -> Option<f64> {
        self.0.lock().rate
    }

    pub(super) fn set_rate(&self, rate: Option<f64>) {
        let mut state = self.0.lock();
        state.refill_balance(Instant::now());
        state.rate = rate;
        state.wake_next_waiter();
    }

    /// Also forgets the idle claimants whose last grant no longer affects the order.
    pub(super) fn take_usage(&self) -> BulkUsage {
        let state = &mut *self.0.lock();
        let is_busy = |share: &Share| share.slot_count + share.waiter_count > 0;
        let granted_bytes = std::mem::take(&mut state.granted_bytes);
        let is_active = granted_bytes > 0 || state.shares.values().any(is_busy);
        state.refill_balance(Instant::now());
        let is_contended = is_active || state.balance_bytes < 0.0;
        state.shares.retain(|_, share| {
            is_busy(share) || is_contended && share.virtual_time > state.virtual_time
        });
        BulkUsage {
            byte_count: granted_bytes,
            is_active,
        }
    }
}

impl Drop for Credit<'_> {
    fn drop(&mut self) {
        if self.claim.needs_slot {
            let mut state = self.scheduler.0.lock();
            state.get_share(self.claim.claimant).slot_count -= 1;
            state.free_slot_count += 1;
            state.wake_next_waiter();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use pagestage_proto::{DatabaseId, Generation};

    use super::*;

    const TEST_TIMEOUT: Duration = Duration::from_secs(60);

    fn create_claim(database: u32, priority: u8) -> Claim {
        let build = BuildId {
            database: DatabaseId(database),
            generation: Generation(1),
        };
        Claim {
            claimant: Claimant::Build(build),
            byte_count: 3 << 20,
            priority,
            needs_slot: true,
        }
    }

    fn create_scheduler(slot_count: usize, rate: Option<f64>) -> CreditScheduler {
        let config = BulkConfig {
            max_extents_in_flight: slot_count,
            max_extents_in_flight_per_build: 2,
            ..BulkConfig::default()
        };
        CreditScheduler::new(&config, rate)
    }

    #[test]
    fn slots_are_bounded_per_build_and_per_node() {
        let scheduler = create_scheduler(3, None);
        let try_acquire = |database| scheduler.acquire(create_claim(database, 1), Duration::ZERO);
        let mut credits = vec![try_acquire(0).unwrap(), try_acquire(0).unwrap()];
        assert!(try_acquire(0).is_none());
        credits.push(try_acquire(1).unwrap());
        assert!(try_acquire(2).is_none());
        credits.clear();
        assert!(try_acquire(2).is_some());

        assert!(scheduler.take_usage().is_active);
        assert!(!scheduler.take_usage().is_active);
        assert!(scheduler.0.lock().shares.is_empty());
    }

    #[test]
    fn debt_blocks_grants_until_the_limit_is_removed() {
        let scheduler = create_scheduler(3, Some(1.0));
        let try_acquire = || scheduler.acquire(create_claim(0, 1), Duration::ZERO);
        assert!(try_acquire().is_some());
        assert!(try_acquire().is_none());
        scheduler.set_rate(None);
        assert!(try_acquire().is_some());
    }

    #[test]
    fn grants_follow_priority_and_not_the_number_of_requests() {
        let scheduler = create_scheduler(1, None);
        let blocking_credit = scheduler.acquire(create_claim(9, 1), TEST_TIMEOUT);
        let grant_order = Mutex::new(Vec::new());
        thread::scope(|scope| {
            for (database, priority, request_count) in [(0, 1, 30), (1, 1, 5), (2, 3, 15)] {
                let (scheduler, grant_order) = (&scheduler, &grant_order);
                for _ in 0..request_count {
                    scope.spawn(move || {
                        let claim = create_claim(database, priority);
                        let _credit = scheduler.acquire(claim, TEST_TIMEOUT).unwrap();
                        grant_order.lock().push(database);
                    });
                }
            }
            while scheduler.0.lock().waiters.len() < 50 {
                thread::yield_now();
            }
            drop(blocking_credit);
        });
        let mut grant_counts = [0; 3];
        for database in &grant_order.lock()[..20] {
            grant_counts[*database as usize] += 1;
        }
        assert_eq!(grant_counts, [4, 4, 12]);
    }
}
