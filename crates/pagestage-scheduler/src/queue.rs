//! Grants byte credits at a rate, in weighted fair order (R6).
//!
//! Each [`Work`] has a virtual time: its granted cost divided by its priority. The waiter with the
//! least virtual time is served next. Work that was idle starts at the current virtual time, so
//! idleness earns no burst.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

use crate::Work;

/// Unused rate accumulates for at most this long, which makes up for a late wake-up.
const BURST_SECONDS: f64 = 0.002;

/// Bounds the credits that occupy a buffer.
#[derive(Debug, Clone, Copy)]
pub struct SlotLimits {
    pub per_node: usize,
    pub per_work: usize,
}

/// A request for credit.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Claim {
    pub work: Work,
    pub byte_count: u64,
    pub priority: u8,
    /// Set if the credit counts against these limits until it is dropped.
    pub slot_limits: Option<SlotLimits>,
}

/// Granted credit. Its work counts as in progress until it is dropped. It is charged at the grant,
/// so a lost credit costs only its slot.
#[derive(Debug)]
pub struct Credit<'a> {
    queue: &'a FairQueue,
    claim: Claim,
}

/// The background work of one tick.
#[derive(Debug, Default, Clone, Copy)]
pub(crate) struct Usage {
    /// Whether there was any work that is not deferrable.
    pub is_active: bool,
    pub cost_bytes: u64,
}

/// The rates in bytes per second. `None` is unlimited.
#[derive(Debug, Default, Clone, Copy)]
pub(crate) struct Rates {
    pub total: Option<f64>,
    /// Limits each deferrable [`Work`], after multiplication by its factor.
    pub deferrable: Option<f64>,
    /// Limits each [`Work::LoggedPages`].
    pub logged_pages: Option<f64>,
    /// Like `deferrable` for [`Work::Scrub`], which would otherwise keep an idle disk busy.
    pub scrub: Option<f64>,
}

#[derive(Debug, Default)]
struct Share {
    virtual_time: u64,
    /// That of the last grant.
    priority: u8,
    /// Waiters and credits.
    claim_count: usize,
    slot_count: usize,
    /// The time and the cost of the last grant.
    last_grant: Option<(Instant, u64)>,
}

#[derive(Debug)]
struct State {
    rates: Rates,
    /// A grant needs a balance of at least zero, and may leave a debt.
    balance_bytes: f64,
    refill_time: Instant,
    virtual_time: u64,
    slot_count: usize,
    shares: HashMap<Work, Share>,
    /// In order of arrival. Each has its own condition variable, so that a grant wakes one thread.
    waiters: Vec<(Claim, Arc<Condvar>)>,
    usage: Usage,
}

impl State {
    fn find_next_waiter(&self) -> Option<&Arc<Condvar>> {
        let has_slot = |claim: &Claim| {
            claim.slot_limits.is_none_or(|limits| {
                self.slot_count < limits.per_node
                    && self.shares[&claim.work].slot_count < limits.per_work
            })
        };
        (self.waiters.iter())
            .filter(|(claim, _)| has_slot(claim))
            .min_by_key(|(claim, _)| self.shares[&claim.work].virtual_time)
            .map(|(_, condvar)| condvar)
    }

    fn wake_next_waiter(&self) {
        self.find_next_waiter().map(|condvar| condvar.notify_one());
    }

    /// Adds the credit accrued until `now`, and returns the time at which no debt remains.
    fn refill_balance(&mut self, now: Instant) -> Instant {
        let elapsed = now - std::mem::replace(&mut self.refill_time, now);
        let Some(rate) = self.rates.total else {
            self.balance_bytes = 0.0;
            return now;
        };
        self.balance_bytes =
            (self.balance_bytes + rate * elapsed.as_secs_f64()).min(rate * BURST_SECONDS);
        now + Duration::from_secs_f64((-self.balance_bytes).max(0.0) / rate)
    }

    /// Returns the time before which the own rate of `work` permits no grant.
    fn compute_deferral_end(&self, work: Work) -> Option<Instant> {
        let rate = match work {
            Work::LoggedPages(_) => self.rates.logged_pages?,
            Work::Scrub(_) => self.rates.scrub? * work.get_deferred_rate_factor()?,
            _ => self.rates.deferrable? * work.get_deferred_rate_factor()?,
        };
        let (grant_time, cost_bytes) = self.shares.get(&work)?.last_grant?;
        Some(grant_time + Duration::from_secs_f64(cost_bytes as f64 / rate))
    }

    fn charge_claim(&mut self, claim: Claim, now: Instant) {
        let cost_bytes = claim.work.compute_cost(claim.byte_count);
        let slot_count = usize::from(claim.slot_limits.is_some());
        let share = self.shares.entry(claim.work).or_default();
        self.virtual_time = self.virtual_time.max(share.virtual_time);
        share.virtual_time = self.virtual_time + cost_bytes / u64::from(claim.priority.max(1));
        share.last_grant = Some((now, cost_bytes));
        share.priority = claim.priority;
        share.slot_count += slot_count;
        self.slot_count += slot_count;
        self.balance_bytes -= cost_bytes as f64;
        self.usage.cost_bytes += cost_bytes;
        self.usage.is_active |= !claim.work.is_deferrable();
    }
}

#[derive(Debug)]
pub(crate) struct FairQueue(Mutex<State>);

impl Default for FairQueue {
    fn default() -> Self {
        Self(Mutex::new(State {
            rates: Rates::default(),
            balance_bytes: 0.0,
            refill_time: Instant::now(),
            virtual_time: 0,
            slot_count: 0,
            shares: HashMap::new(),
            waiters: Vec::new(),
            usage: Usage::default(),
        }))
    }
}

impl FairQueue {
    /// Waits up to `timeout` for the credit. A [`Work`] keeps its turn across timeouts.
    pub fn acquire(&self, claim: Claim, timeout: Duration) -> Option<Credit<'_>> {
        let deadline = Instant::now() + timeout;
        let condvar = Arc::new(Condvar::new());
        let mut state = self.0.lock();
        while let Some(end_time) = state.compute_deferral_end(claim.work)
            && end_time > Instant::now()
        {
            condvar.wait_until(&mut state, deadline.min(end_time));
            if end_time > deadline {
                return None;
            }
        }
        state.shares.entry(claim.work).or_default().claim_count += 1;
        state.waiters.push((claim, condvar.clone()));
        let is_granted = loop {
            let now = Instant::now();
            let is_next =
                (state.find_next_waiter()).is_some_and(|next| Arc::ptr_eq(next, &condvar));
            let grant_time = is_next.then(|| state.refill_balance(now));
            if grant_time == Some(now) {
                state.charge_claim(claim, now);
                break true;
            } else if now >= deadline {
                state.shares.entry(claim.work).or_default().claim_count -= 1;
                break false;
            }
            condvar.wait_until(&mut state, deadline.min(grant_time.unwrap_or(deadline)));
        };
        (state.waiters).retain(|(_, other)| !Arc::ptr_eq(other, &condvar));
        state.wake_next_waiter();
        is_granted.then(|| Credit { queue: self, claim })
    }

    /// Returns the priority of the last grant to `work`, or 0 if that has been forgotten.
    pub fn get_priority(&self, work: Work) -> u8 {
        (self.0.lock().shares.get(&work)).map_or(0, |share| share.priority)
    }

    pub fn get_rates(&self) -> Rates {
        self.0.lock().rates
    }

    pub fn set_rates(&self, rates: Rates) {
        let mut state = self.0.lock();
        state.refill_balance(Instant::now());
        state.rates = rates;
        state.wake_next_waiter();
    }

    /// Returns the usage since the last call, and forgets the shares that no longer affect a grant.
    pub fn take_usage(&self) -> Usage {
        let (state, now) = (&mut *self.0.lock(), Instant::now());
        let mut usage = std::mem::take(&mut state.usage);
        usage.is_active |= (state.shares.iter())
            .any(|(work, share)| share.claim_count > 0 && !work.is_deferrable());
        let is_contended = usage.is_active || state.refill_balance(now) > now;
        let is_obsolete = |(work, share): (&Work, &Share)| {
            let affects_order = is_contended && share.virtual_time > state.virtual_time;
            let is_deferred = state.compute_deferral_end(*work) > Some(now);
            (share.claim_count == 0 && !affects_order && !is_deferred).then_some(*work)
        };
        for work in Vec::from_iter(state.shares.iter().filter_map(is_obsolete)) {
            state.shares.remove(&work);
        }
        usage
    }
}

impl Drop for Credit<'_> {
    fn drop(&mut self) {
        let mut state = self.queue.0.lock();
        let slot_count = usize::from(self.claim.slot_limits.is_some());
        let share = state.shares.entry(self.claim.work).or_default();
        share.claim_count -= 1;
        share.slot_count -= slot_count;
        state.slot_count -= slot_count;
        state.wake_next_waiter();
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use pagestage_proto::{BuildId, DatabaseId, Generation};

    use super::*;

    const TEST_TIMEOUT: Duration = Duration::from_secs(60);

    fn create_build(database: u32) -> BuildId {
        BuildId {
            database: DatabaseId(database),
            generation: Generation(1),
        }
    }

    fn create_claim(work: Work, priority: u8, slot_count: usize) -> Claim {
        Claim {
            work,
            byte_count: 3 << 20,
            priority,
            slot_limits: Some(SlotLimits {
                per_node: slot_count,
                per_work: 2,
            }),
        }
    }

    #[test]
    fn slots_are_bounded_per_work_and_per_node() {
        let queue = FairQueue::default();
        let try_acquire = |database| {
            let claim = create_claim(Work::Upload(create_build(database)), 1, 3);
            queue.acquire(claim, Duration::ZERO)
        };
        let mut credits = vec![try_acquire(0).unwrap(), try_acquire(0).unwrap()];
        assert!(try_acquire(0).is_none());
        credits.push(try_acquire(1).unwrap());
        assert!(try_acquire(2).is_none());
        credits.clear();
        assert!(try_acquire(2).is_some());

        assert!(queue.take_usage().is_active);
        assert!(!queue.take_usage().is_active);
        assert!(queue.0.lock().shares.is_empty());
    }

    #[test]
    fn each_rate_blocks_only_its_work_until_it_is_removed() {
        let works = [Work::Repair, Work::DeferredDeletion, Work::Scrub(None)];
        let limit = Some(1.0);
        for ((total, deferrable, scrub), expected) in [
            ((limit, None, None), [false, false, false]),
            ((None, limit, None), [true, false, true]),
            ((None, None, limit), [true, true, false]),
        ] {
            let queue = FairQueue::default();
            let is_granted =
                |work| (queue.acquire(create_claim(work, 1, 1), Duration::ZERO)).is_some();
            queue.set_rates(Rates {
                total,
                deferrable,
                scrub,
                logged_pages: None,
            });
            assert!(works.map(is_granted)[0]);
            queue.take_usage();
            assert_eq!(works.map(is_granted), expected);
            queue.set_rates(Rates::default());
            assert_eq!(works.map(is_granted), [true; 3]);
        }
    }

    #[test]
    fn grants_follow_priority_and_cost_and_not_the_number_of_requests() {
        let queue = FairQueue::default();
        let blocking_credit = queue.acquire(create_claim(Work::Repair, 1, 1), TEST_TIMEOUT);
        let grant_order = Mutex::new(Vec::new());
        let parties = [
            (Work::Upload(create_build(0)), 1, 30),
            (Work::LoggedPages(create_build(1)), 1, 5),
            (Work::Upload(create_build(2)), 3, 15),
        ];
        thread::scope(|scope| {
            for (index, (work, priority, request_count)) in parties.into_iter().enumerate() {
                let (queue, grant_order) = (&queue, &grant_order);
                for _ in 0..request_count {
                    scope.spawn(move || {
                        let claim = create_claim(work, priority, 1);
                        let _credit = queue.acquire(claim, TEST_TIMEOUT).unwrap();
                        grant_order.lock().push(index);
                    });
                }
            }
            while queue.0.lock().waiters.len() < 50 {
                thread::yield_now();
            }
            drop(blocking_credit);
        });
        let mut grant_counts = [0; 3];
        for index in &grant_order.lock()[..18] {
            grant_counts[*index] += 1;
        }
        assert_eq!(grant_counts, [4, 2, 12]);
    }
}
