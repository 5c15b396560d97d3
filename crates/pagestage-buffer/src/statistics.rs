//! Node-wide counters. Each process slot has its own cache line, so counting does not contend.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use pagestage_shmem::{CacheAligned, Shared};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::registry::Registry;
use serde::{Deserialize, Serialize};

use crate::BufferPool;

macro_rules! define_counters {
    ($($variant:ident, $field:ident, $description:literal;)*) => {
        #[derive(Clone, Copy)]
        pub(crate) enum Counter {
            $($variant),*
        }

        const COUNTERS: &[(Counter, &str, &str)] = &[$((
            Counter::$variant,
            concat!("buffer_", stringify!($field)),
            $description,
        )),*];

        /// Counters since the node started.
        #[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
        pub struct BufferStatistics {
            $(#[doc = $description] pub $field: u64),*
        }

        impl BufferStatistics {
            fn from_counters(counters: &[Counters]) -> Self {
                Self { $($field: sum_counter(counters, Counter::$variant)),* }
            }
        }
    };
}

define_counters! {
    Hits, hits, "Pages found in the pool.";
    Misses, misses, "Pages requested from storage.";
    Evictions, evictions, "Pages removed to make room for another.";
    DirtyEvictions, dirty_evictions, "Dirty pages written to make room for another.";
    CrossProcessEvictions, cross_process_evictions, "Dirty evictions of a page that another process modified.";
    EvictionErrors, eviction_errors, "Evictions whose write failed; the page stayed dirty.";
    WrittenPages, written_pages, "Pages written by evictions, flushes and checkpoints.";
    Checkpoints, checkpoints, "Completed checkpoints.";
}

/// The counters of one process slot. They keep their values when the slot is reused.
pub(crate) type Counters = CacheAligned<[AtomicU64; COUNTERS.len()]>;

fn sum_counter(counters: &[Counters], counter: Counter) -> u64 {
    counters
        .iter()
        .map(|slot| slot[counter as usize].load(Relaxed))
        .sum()
}

impl<S> BufferPool<S> {
    fn get_own_counters(&self) -> &Counters {
        &self.counters[self.process.id().slot_index()]
    }

    pub(crate) fn add_to_counter(&self, counter: Counter, increment: usize) {
        self.get_own_counters()[counter as usize].fetch_add(increment as u64, Relaxed);
    }

    /// Returns the node-wide counters.
    pub fn get_statistics(&self) -> BufferStatistics {
        BufferStatistics::from_counters(&self.counters)
    }

    /// Returns the counters of this attachment's slot, which include its earlier users. The
    /// difference between two calls is this attachment's alone.
    pub fn get_process_statistics(&self) -> BufferStatistics {
        BufferStatistics::from_counters(std::slice::from_ref(self.get_own_counters()))
    }

    /// Exposes each field of [`BufferStatistics`] as the counter `buffer_<field>`.
    pub fn register_metrics(&self, registry: &mut Registry) {
        registry.register_collector(Box::new(CounterCollector(self.counters.clone())));
    }
}

#[derive(Debug)]
struct CounterCollector(Shared<[Counters]>);

impl Collector for CounterCollector {
    fn encode(&self, mut encoder: DescriptorEncoder<'_>) -> std::fmt::Result {
        COUNTERS
            .iter()
            .try_for_each(|&(counter, name, description)| {
                let metric_encoder =
                    encoder.encode_descriptor(name, description, None, MetricType::Counter)?;
                ConstCounter::new(sum_counter(&self.0, counter)).encode(metric_encoder)
            })
    }
}
