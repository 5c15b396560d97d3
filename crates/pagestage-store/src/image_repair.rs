//! Copies of logged page images from the other replicas of a database (R4).

use std::collections::BTreeSet;
use std::io;
use std::time::Instant;

use pagestage_proto::admin::GroupId;
use pagestage_proto::{DatabaseId, PageImage, StoreError, StoreNodeId};
use pagestage_transport::TransportError;
use rand::seq::SliceRandom;
use serde::de::DeserializeOwned;

use crate::NodeError;
use crate::consensus::{Context, Group, PeerRequest};
use crate::database::ImageKey;
use crate::database_replica::DatabaseReplica;
use crate::groups::Groups;
use crate::service::{MAX_REPAIR_IMAGES, REQUEST_TIMEOUT};

/// The result of [`crate::database::Database::read_image_copy`] on a peer, for each key.
type Answer = Vec<Result<Option<PageImage>, StoreError>>;

fn fetch_images(
    context: &Context,
    peer: StoreNodeId,
    database: DatabaseId,
    keys: &[ImageKey],
) -> Result<Answer, TransportError> {
    let keys = keys.to_vec();
    call_peer(context, peer, &PeerRequest::ReadImages { database, keys })
}

/// Sends `request` on a new connection, and returns its answer.
pub(crate) fn call_peer<T: DeserializeOwned>(
    context: &Context,
    peer: StoreNodeId,
    request: &PeerRequest,
) -> Result<T, TransportError> {
    let mut connection = context.network.connect(peer)?;
    let deadline = Instant::now() + REQUEST_TIMEOUT;
    connection.send(request, deadline)?;
    connection.receive(deadline)
}

/// Returns the answers of the leader's responsive followers, for a snapshot. It fails if one does not
/// answer: the receiver may replace that voter, and with it the only good copy.
pub(crate) fn fetch_from_voters(group: &Group, keys: &[ImageKey]) -> io::Result<Vec<Answer>> {
    let GroupId::Database(database) = group.id else {
        return Ok(Vec::new());
    };
    let fetch_from_peer =
        |peer| fetch_images(&group.context, peer, database, keys).map_err(io::Error::other);
    group
        .list_responsive_voters()
        .into_iter()
        .map(fetch_from_peer)
        .collect()
}

/// Replaces some of the replica's bad images with the copies of its peers.
pub(crate) fn repair_images(groups: &Groups, replica: &DatabaseReplica) {
    let mut keys = replica.database.list_corrupt_images();
    if keys.is_empty() {
        return;
    }
    // Images that no peer has must not keep the others from their repair.
    keys.shuffle(&mut rand::rng());
    keys.truncate(MAX_REPAIR_IMAGES);
    // During a move, the only good copy can be on a voter that the placement no longer names.
    let mut peers = BTreeSet::from_iter(replica.group.get_status().voters);
    peers.extend(groups.metadata.get_state().get_replicas(replica.group.id));
    peers.retain(|peer| *peer != groups.config.node_id && groups.liveness.is_reachable(*peer));
    for peer in peers {
        if let Err(error) = repair_from_peer(groups, replica, peer, &mut keys) {
            tracing::warn!(database = %replica.id, %peer, %error, "cannot repair page images");
        }
    }
    for key in &keys {
        // A read that succeeds ends the wait for a repair.
        replica.database.read_image(key);
    }
}

/// Repairs the images that `peer` has, and leaves the others in `keys`.
fn repair_from_peer(
    groups: &Groups,
    replica: &DatabaseReplica,
    peer: StoreNodeId,
    keys: &mut Vec<ImageKey>,
) -> Result<(), NodeError> {
    if keys.is_empty() {
        return Ok(());
    }
    let images = fetch_images(&groups.context, peer, replica.id, keys)?;
    for (key, image) in std::mem::take(keys).into_iter().zip(images) {
        match image {
            Ok(Some(image)) => replica.database.repair_image(&key, image)?,
            _ => keys.push(key),
        }
    }
    Ok(())
}
