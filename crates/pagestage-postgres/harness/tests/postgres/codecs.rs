//! The server compresses its pages with the layout codec.

use pagestage_client::Route;
use pagestage_proto::admin::{AdminRequest, AdminResponse};
use pagestage_proto::{Codec, PageCompressor, PageImage};

use super::*;

const ROW_COUNT: i64 = 300_000;

/// Returns the size of the extents on one store node, which has a copy of each.
fn get_extent_bytes(testbed: &Testbed) -> Result<u64> {
    let mut client = testbed.cluster.create_client()?;
    let route = Route::Nodes(&[pagestage_proto::StoreNodeId(1)]);
    match client.send_admin_request(route, AdminRequest::GetNodeStatus)? {
        AdminResponse::NodeStatus(status) => Ok(status.extent_bytes),
        response => anyhow::bail!("unexpected response {response:?}"),
    }
}

#[test]
fn layout_pages_are_smaller_than_with_zstd_and_survive_a_restore() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    session.run_script(&format!(
        "CREATE EXTENSION pageinspect;
         CREATE TABLE numbers AS SELECT generate_series(1, {ROW_COUNT}) AS number;
         CREATE INDEX ON numbers (number)"
    ))?;
    let layout_bytes = get_extent_bytes(&testbed)?;
    let pages: Vec<Vec<u8>> = session.query_column(
        "SELECT get_raw_page('numbers_number_idx', block)
         FROM generate_series(0, pg_relation_size('numbers_number_idx') / 8192 - 1) AS block",
    )?;
    let mut compressor = PageCompressor::new(Codec::Zstd);
    let compress_page = |page: Vec<u8>| {
        let mut image = PageImage::new(page.into());
        image.compress(&mut compressor);
        image.data.len() as u64
    };
    let zstd_bytes: u64 = pages.into_iter().map(compress_page).sum();
    assert!(
        (1..zstd_bytes / 3).contains(&layout_bytes),
        "{layout_bytes} of {zstd_bytes}"
    );
    session.run_script(
        "CREATE INDEX ON items (name); UPDATE items SET name = name || id WHERE id % 7 = 0;
         DELETE FROM items WHERE id % 11 = 0; VACUUM items",
    )?;
    let query = "SELECT md5(string_agg(id || name, '' ORDER BY id)) FROM items";
    let expected: String = session.query_value(query)?;

    testbed.destroy_and_restore()?;
    let mut session = testbed.connect()?;
    assert_eq!(session.query_value::<String>(query)?, expected);
    assert_eq!(session.count_rows("numbers")?, ROW_COUNT);
    testbed.check_consistency()
}
