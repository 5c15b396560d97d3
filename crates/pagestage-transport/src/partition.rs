//! Injected network partitions. They need the `injection` feature of `pagestage-fault`.

use std::io;

use pagestage_proto::StoreNodeId;

/// One direction of a process's traffic.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Direction {
    Send,
    Receive,
}

/// Returns the fault point that, while triggered, silently drops a process's traffic to or from
/// the store node `peer`. In a store node, `None` selects the traffic of all other clients.
pub fn get_partition_point(direction: Direction, peer: Option<StoreNodeId>) -> String {
    let operation = match direction {
        Direction::Send => "send",
        Direction::Receive => "receive",
    };
    match peer {
        Some(node) => format!("transport.{operation}.store-{node}"),
        None => format!("transport.{operation}.client"),
    }
}

/// Partition state of one connection.
#[derive(Debug, Default)]
pub(crate) struct PartitionFilter {
    points: Option<[String; 2]>,
    has_dropped_data: [bool; 2],
}

impl PartitionFilter {
    pub(crate) fn new(peer: Option<StoreNodeId>) -> Self {
        let points = pagestage_fault::get_directory().map(|_| {
            [Direction::Send, Direction::Receive]
                .map(|direction| get_partition_point(direction, peer))
        });
        Self {
            points,
            has_dropped_data: [false; 2],
        }
    }

    /// Returns whether to drop the next bytes. A stream that lost bytes is reset when the
    /// partition ends, because TCP never delivers a stream with a gap.
    pub(crate) fn should_drop(&mut self, direction: Direction) -> io::Result<bool> {
        let (true, Some(points)) = (pagestage_fault::HAS_INJECTION, &self.points) else {
            return Ok(false);
        };
        let has_dropped_data = &mut self.has_dropped_data[direction as usize];
        if pagestage_fault::is_triggered(&points[direction as usize]) {
            *has_dropped_data = true;
        } else if *has_dropped_data {
            return Err(io::ErrorKind::ConnectionReset.into());
        }
        Ok(*has_dropped_data)
    }
}
