//! Compaction of image files during writes.

use std::time::Duration;

use bytesize::ByteSize;
use pagestage_proto::*;
use pagestage_store::testing::{TestCluster, wait_until};

use crate::harness::*;

#[test]
fn node_without_space_for_extents_compacts_during_writes() {
    let mut cluster = TestCluster::start_with_config(1, |config| {
        config.bulk.min_free_space = ByteSize::pib(1024);
        config.database.retention = Duration::ZERO;
        config.database.image_file_size = ByteSize::kib(60);
    });
    let first_file =
        (cluster.get_config_mut(0).data_directory).join("databases/0/0000000000.images");
    let mut writer = Writer::attach(&cluster, DATABASE);
    writer.append_pages(7);
    writer.append_pages(7);
    assert!(first_file.exists());

    // Three of the first file's seven images stay live.
    writer.appender.submit_records(vec![Record::WritePages {
        relation: writer.relation,
        fork: Fork::MAIN,
        first_block: BlockNumber(0),
        images: vec![PageImage::new(vec![1; PAGE_SIZE].into()); 4],
    }]);
    wait_until(|| {
        writer.append_pages(1);
        (!first_file.exists())
            .then_some(())
            .ok_or("R5 violated: the first image file remains")
    });
}
