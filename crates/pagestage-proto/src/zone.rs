//! Zones: sets of store nodes that can fail together (R11).

use std::collections::{BTreeMap, BTreeSet};

use crate::{StoreMember, StoreNodeId};

/// Fewest zones with which a majority of three copies survives the loss of any one zone.
pub const MIN_ZONE_COUNT: usize = 3;

const MAX_ZONE_NAME_BYTES: usize = 63;

/// Checks that `zone` is a valid zone name.
pub fn validate_zone(zone: &str) -> Result<(), String> {
    let is_valid_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
    if (1..=MAX_ZONE_NAME_BYTES).contains(&zone.len()) && zone.bytes().all(is_valid_byte) {
        return Ok(());
    }
    Err(format!(
        "zone {zone:?} must have 1 to {MAX_ZONE_NAME_BYTES} ASCII letters, digits, '-', '_' or '.'"
    ))
}

/// The zone of each member, and the placement rule that follows from them.
///
/// A *failure domain* is a zone if zones are [enforced](Self::is_enforced). Otherwise, and for a
/// node without a zone, it is the node alone.
#[derive(Debug, Default, Clone, PartialEq, Eq)]
pub struct ZoneMap {
    zones: BTreeMap<StoreNodeId, String>,
    is_enforced: bool,
}

impl ZoneMap {
    /// Collects the zones of `members`.
    pub fn new<'a>(members: impl IntoIterator<Item = &'a StoreMember>) -> Self {
        let (mut zones, mut active_zones) = (BTreeMap::new(), BTreeSet::new());
        for member in members {
            zones.extend(member.zone.clone().map(|zone| (member.id, zone)));
            active_zones.extend(member.zone.as_ref().filter(|_| !member.is_draining));
        }
        Self {
            zones,
            is_enforced: active_zones.len() >= MIN_ZONE_COUNT,
        }
    }

    /// Returns whether the members that are not draining have at least [`MIN_ZONE_COUNT`] zones.
    pub fn is_enforced(&self) -> bool {
        self.is_enforced
    }

    /// Returns the zone of `node`, if it has one.
    pub fn get_zone(&self, node: StoreNodeId) -> Option<&str> {
        self.zones.get(&node).map(String::as_str)
    }

    /// Returns how many of `nodes` are in the failure domain of `node`.
    pub fn count_in_domain(&self, nodes: &[StoreNodeId], node: StoreNodeId) -> usize {
        let zone = self.get_zone(node).filter(|_| self.is_enforced);
        let is_in_domain = |other| other == node || zone.is_some() && self.get_zone(other) == zone;
        nodes.iter().filter(|other| is_in_domain(**other)).count()
    }

    /// Returns whether any of `nodes` is in the failure domain of `node`.
    pub fn shares_domain(&self, nodes: &[StoreNodeId], node: StoreNodeId) -> bool {
        self.count_in_domain(nodes, node) > 0
    }

    /// Returns the number of distinct failure domains of `nodes`.
    pub fn count_domains(&self, nodes: &[StoreNodeId]) -> usize {
        (0..nodes.len())
            .filter(|index| !self.shares_domain(&nodes[..*index], nodes[*index]))
            .count()
    }

    /// Returns a zone that contains at least `min_count` of `nodes`, whether enforced or not.
    pub fn find_zone_with(&self, nodes: &[StoreNodeId], min_count: usize) -> Option<&str> {
        let zones = || nodes.iter().filter_map(|node| self.get_zone(*node));
        zones().find(|zone| zones().filter(|other| other == zone).count() >= min_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each character is the zone of one node. `-` is no zone, and upper case is a draining node.
    fn build_zone_map(layout: &str) -> ZoneMap {
        let to_member = |(id, zone): (u32, char)| StoreMember {
            id: StoreNodeId(id),
            address: String::new(),
            is_draining: zone.is_uppercase(),
            zone: (zone != '-').then(|| zone.to_lowercase().to_string()),
        };
        ZoneMap::new(&Vec::from_iter((0..).zip(layout.chars()).map(to_member)))
    }

    #[test]
    fn zones_are_failure_domains_once_three_have_an_active_member() {
        let nodes = [0, 1, 2].map(StoreNodeId);
        for (layout, domain_count, majority_zone) in [
            ("aabc", 2, Some("a")),
            ("aaabc", 1, Some("a")),
            ("abcc", 3, None),
            ("--abc", 3, None),
            ("aabb", 3, Some("a")),
            ("aabC", 3, Some("a")),
        ] {
            let zones = build_zone_map(layout);
            assert_eq!(zones.count_domains(&nodes), domain_count, "{layout}");
            assert_eq!(zones.find_zone_with(&nodes, 2), majority_zone, "{layout}");
        }
    }

    #[test]
    fn invalid_zone_names_are_refused() {
        assert_eq!(validate_zone("eu-west-1a"), Ok(()));
        for zone in ["", "a b", "a,b", &"a".repeat(64)] {
            assert!(validate_zone(zone).is_err(), "{zone:?}");
        }
    }
}
