//! Admits a node only once the configurations of a majority of the metadata group's voters list it (R7).

use std::time::Instant;

use pagestage_proto::{StoreAddress, StoreError, StoreNodeId};

use super::{REQUEST_TIMEOUT, Service};
use crate::NodeError;
use crate::consensus::PeerRequest;
use crate::error::build_unavailable_error;

/// What a voter's configuration says about the new node.
#[derive(Debug)]
enum Listing {
    Listed,
    /// With the reason.
    Unlisted(String),
    Unreachable,
}

/// The error is retryable if the unreachable voters could complete the majority.
fn check_listings(
    node: StoreNodeId,
    listings: &[(StoreNodeId, Listing)],
) -> Result<(), StoreError> {
    let (mut reasons, mut unlisted_count) = (Vec::new(), 0);
    for (voter, listing) in listings {
        match listing {
            Listing::Listed => {}
            Listing::Unlisted(reason) => {
                unlisted_count += 1;
                reasons.push(format!("store node {voter} {reason}"));
            }
            Listing::Unreachable => reasons.push(format!("store node {voter} is unreachable")),
        }
    }
    let detail = format!(
        "a majority of the metadata group's voters must have store node {node} in `members`, but {}; \
         copy the store-N.toml files that `cluster init` wrote to their hosts, which need no restart",
        reasons.join(", ")
    );
    match (
        2 * reasons.len() < listings.len(),
        2 * unlisted_count < listings.len(),
    ) {
        (true, _) => Ok(()),
        (false, true) => Err(build_unavailable_error(detail)),
        (false, false) => Err(StoreError::InvalidRequest { detail }),
    }
}

impl Service {
    /// Succeeds at once for a member, whose address may change or whose drain may be cancelled.
    pub(super) fn check_new_member(
        &self,
        node: StoreNodeId,
        deadline: Instant,
    ) -> Result<(), StoreError> {
        let is_member = || self.groups.metadata.get_state().members.contains_key(&node);
        if !is_member() {
            self.groups.wait_for_current_metadata(deadline)?;
        }
        if is_member() {
            return Ok(());
        }
        self.groups.metadata.get_state().check_not_removed(node)?;
        let voters = self.groups.get_metadata_group().get_status().voters;
        let fetch_listing = |voter| match self.fetch_members(voter) {
            Ok(Ok(members)) if members.iter().any(|member| member.id == node) => Listing::Listed,
            Ok(Ok(_)) => Listing::Unlisted("omits it".to_owned()),
            Ok(Err(error)) => Listing::Unlisted(format!("cannot read its configuration: {error}")),
            Err(_) => Listing::Unreachable,
        };
        let listings = std::thread::scope(|scope| {
            let threads = Vec::from_iter(
                (voters.into_iter())
                    .map(|voter| scope.spawn(move || (voter, fetch_listing(voter)))),
            );
            let join_thread = |thread: std::thread::ScopedJoinHandle<'_, _>| {
                (thread.join()).unwrap_or_else(|panic| std::panic::resume_unwind(panic))
            };
            Vec::from_iter(threads.into_iter().map(join_thread))
        });
        check_listings(node, &listings)
    }

    fn fetch_members(
        &self,
        voter: StoreNodeId,
    ) -> Result<Result<Vec<StoreAddress>, String>, NodeError> {
        let network = &self.groups.context.network;
        if voter == self.groups.config.node_id {
            return Ok(network.get_member_lists().reload_own_list());
        }
        let mut connection = network.connect(voter)?;
        let deadline = Instant::now() + REQUEST_TIMEOUT;
        connection.send(&PeerRequest::ReadMembers, deadline)?;
        Ok(connection.receive(deadline)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_majority_of_listing_voters_admits_a_node() {
        // One character per voter: it lists the node, omits it, or is unreachable.
        for (voters, expected) in [
            ("+", "admitted"),
            ("++-", "admitted"),
            ("++?", "admitted"),
            ("+++-?", "admitted"),
            ("+-?", "retryable"),
            ("++-?", "retryable"),
            ("-", "refused"),
            ("+--", "refused"),
            ("--?", "refused"),
            ("++--", "refused"),
        ] {
            let listings = voters.chars().map(|voter| match voter {
                '+' => Listing::Listed,
                '-' => Listing::Unlisted(String::new()),
                _ => Listing::Unreachable,
            });
            let listings = Vec::from_iter((0..).map(StoreNodeId).zip(listings));
            let actual = match check_listings(StoreNodeId(9), &listings) {
                Ok(()) => "admitted",
                Err(StoreError::InvalidRequest { .. }) => "refused",
                Err(_) => "retryable",
            };
            assert_eq!(actual, expected, "{voters}");
        }
    }
}
