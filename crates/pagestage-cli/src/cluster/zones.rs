//! The part of `cluster status` that names what the loss of one zone would take (R11).

use std::collections::BTreeMap;

use pagestage_proto::admin::NodeStatus;
use pagestage_proto::{MIN_ZONE_COUNT, StoreMember, StoreNodeId, ZoneMap};
use serde::Serialize;

use crate::output::format_count;

/// Items of one zone that the text output lists. The JSON output has all.
const MAX_LISTED_ITEMS: usize = 20;

/// The data that depends on one zone.
#[derive(Serialize, Default)]
pub struct ZoneRisk {
    /// Groups with a majority of their voters in the zone, which can acknowledge writes by itself.
    groups: Vec<String>,
    /// For each build, the number of extents whose reachable copies are all in the zone.
    builds: BTreeMap<String, u64>,
}

#[derive(Serialize, Default)]
pub struct ZoneReport {
    zones_enforced: bool,
    zone_risks: BTreeMap<String, ZoneRisk>,
    #[serde(skip)]
    members: Vec<StoreMember>,
}

impl ZoneReport {
    /// `groups` has the name and the voters of each group.
    pub fn new<'a>(
        statuses: &[&NodeStatus],
        groups: impl Iterator<Item = (&'a str, &'a [StoreNodeId])>,
    ) -> Self {
        // The first replica of each node is that of the metadata group.
        let newest_status = (statuses.iter())
            .max_by_key(|status| status.replicas.first().map(|replica| replica.applied_index));
        let members = newest_status.into_iter().flat_map(|status| &status.members);
        let members = Vec::from_iter(members.map(|status| status.member.clone()));
        let zones = ZoneMap::new(&members);
        let mut zone_risks = BTreeMap::<String, ZoneRisk>::new();
        for (name, voters) in groups {
            if let Some(zone) = zones.find_zone_with(voters, voters.len() / 2 + 1) {
                (zone_risks.entry(zone.to_owned()).or_default().groups).push(name.to_owned());
            }
        }
        for item in statuses
            .iter()
            .flat_map(|status| &status.single_zone_builds)
        {
            let risk = zone_risks.entry(item.zone.clone()).or_default();
            risk.builds
                .insert(item.build.to_string(), item.extent_count);
        }
        Self {
            zones_enforced: zones.is_enforced(),
            zone_risks,
            members,
        }
    }

    pub fn get_zone(&self, node: StoreNodeId) -> Option<String> {
        let member = self.members.iter().find(|member| member.id == node)?;
        member.zone.clone()
    }

    /// Lists the departures from R11. With too few zones it promises nothing, so there are none.
    pub fn list_problems(&self) -> Vec<String> {
        if !self.zones_enforced {
            return Vec::new();
        }
        (self.members.iter())
            .filter(|member| member.zone.is_none() && !member.is_draining)
            .map(|member| format!("store-{} has no zone, and other members do", member.id))
            .chain(self.describe_risks())
            .collect()
    }

    /// Returns the warning for a cluster that has zones, but too few.
    pub fn format_warning(&self) -> Option<String> {
        let has_zones = self.members.iter().any(|member| member.zone.is_some());
        let heading =
            format!("Placement ignores zones, because there are fewer than {MIN_ZONE_COUNT}.");
        let lines = Vec::from_iter([heading].into_iter().chain(self.describe_risks()));
        (has_zones && !self.zones_enforced).then(|| lines.join("\n  "))
    }

    fn describe_risks(&self) -> impl Iterator<Item = String> {
        self.zone_risks.iter().map(|(zone, risk)| {
            let groups = risk
                .groups
                .iter()
                .map(|group| format!("the log of {group}"));
            let builds = (risk.builds.iter()).map(|(build, count)| {
                format!("{} of build {build}", format_count(*count, "extent"))
            });
            let mut items = Vec::from_iter(groups.chain(builds));
            if items.len() > MAX_LISTED_ITEMS {
                let omitted_count = items.drain(MAX_LISTED_ITEMS..).count();
                items.push(format!("and {omitted_count} more"));
            }
            format!("the loss of zone {zone} would take {}", items.join(", "))
        })
    }
}
