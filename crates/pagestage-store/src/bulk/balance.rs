//! Decides which copies move so that a database's extents are spread evenly. It performs no I/O.

use std::collections::BTreeMap;

use pagestage_proto::{ExtentDescriptor, StoreNodeId, ZoneMap};

use super::repair_plan::{NodeHealth, StoreHealth};

/// Moves start when two nodes differ by the larger one's bytes divided by this. An upload sends less
/// to a busy node, and a small difference from that is not worth a second transfer.
const START_TOLERANCE_DIVISOR: u64 = 4;
/// Moves that have started continue down to this tolerance.
const END_TOLERANCE_DIVISOR: u64 = 25;
/// No extent moves unless the difference is more than this many times its size.
const MIN_DIFFERENCE_EXTENTS: u64 = 4;
/// Bounds the time for which a round of moves delays repairs.
const MAX_MOVES_PER_ROUND: usize = 256;

/// The bytes of one database's extents on each serving node, including planned moves.
pub(super) struct Balancer {
    stored_bytes: BTreeMap<StoreNodeId, u64>,
    destinations: Vec<StoreNodeId>,
    tolerance_divisor: u64,
    move_count: usize,
}

impl Balancer {
    /// `is_continuation` says that the previous round moved copies of this database.
    pub fn new<'a>(
        extents: impl Iterator<Item = &'a ExtentDescriptor>,
        health: &StoreHealth,
        is_continuation: bool,
    ) -> Self {
        let (mut stored_bytes, mut destinations) = (BTreeMap::new(), Vec::new());
        for (node, health) in health {
            if let NodeHealth::Serving(state) = health {
                stored_bytes.insert(*node, 0);
                destinations.extend((!state.is_full).then_some(*node));
            }
        }
        for extent in extents {
            for holder in &extent.holders {
                (stored_bytes.entry(*holder))
                    .and_modify(|bytes| *bytes += u64::from(extent.stored_bytes));
            }
        }
        Self {
            stored_bytes,
            destinations,
            tolerance_divisor: if is_continuation {
                END_TOLERANCE_DIVISOR
            } else {
                START_TOLERANCE_DIVISOR
            },
            move_count: 0,
        }
    }

    pub fn has_moves(&self) -> bool {
        self.move_count > 0
    }

    /// Returns whether further moves must wait for the next round.
    pub fn is_exhausted(&self) -> bool {
        self.move_count >= MAX_MOVES_PER_ROUND
    }

    /// Returns the source and the destination of the most useful move of a copy of `extent`, which
    /// must have a full set of copies. The copies remain in distinct failure domains (R11).
    pub fn plan_move(
        &mut self,
        extent: &ExtentDescriptor,
        zones: &ZoneMap,
    ) -> Option<(StoreNodeId, StoreNodeId)> {
        let (holders, extent_bytes) = (&extent.holders, u64::from(extent.stored_bytes));
        if self.is_exhausted()
            || !holders
                .iter()
                .all(|node| self.stored_bytes.contains_key(node))
        {
            return None;
        }
        let get_difference = |(source, destination): &(StoreNodeId, StoreNodeId)| {
            self.stored_bytes[source].saturating_sub(self.stored_bytes[destination])
        };
        let is_useful = |pair: &(StoreNodeId, StoreNodeId)| {
            let tolerance = self.stored_bytes[&pair.0] / self.tolerance_divisor;
            get_difference(pair) > tolerance.max(MIN_DIFFERENCE_EXTENTS * extent_bytes)
        };
        let is_permitted = |&(source, destination): &(StoreNodeId, StoreNodeId)| {
            zones.count_in_domain(holders, destination)
                == zones.count_in_domain(&[source], destination)
        };
        let (source, destination) = (holders.iter())
            .flat_map(|source| self.destinations.iter().map(|node| (*source, *node)))
            .filter(|pair| is_useful(pair) && is_permitted(pair))
            .max_by_key(get_difference)?;
        (self.stored_bytes.entry(source)).and_modify(|bytes| *bytes -= extent_bytes);
        (self.stored_bytes.entry(destination)).and_modify(|bytes| *bytes += extent_bytes);
        self.tolerance_divisor = END_TOLERANCE_DIVISOR;
        self.move_count += 1;
        Some((source, destination))
    }
}
