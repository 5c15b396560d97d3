//! The setting `pagestage.codec`.

use pagestage_client::Route;
use pagestage_proto::admin::{AdminRequest, AdminResponse};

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
fn layout_pages_are_smaller_and_survive_a_change_of_the_setting_and_a_restore() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("pagestage.codec = layout")?;
    session.run_script(&format!(
        "CREATE TABLE numbers AS SELECT generate_series(1, {ROW_COUNT}) AS number;
         CREATE INDEX ON numbers (number)"
    ))?;
    let layout_bytes = get_extent_bytes(&testbed)?;
    session.run_script(
        "CREATE INDEX ON items (name); UPDATE items SET name = name || id WHERE id % 7 = 0;
         DELETE FROM items WHERE id % 11 = 0; VACUUM items",
    )?;
    let query = "SELECT md5(string_agg(id || name, '' ORDER BY id)) FROM items";
    let expected: String = session.query_value(query)?;

    testbed.server.stop()?;
    testbed.server.append_settings("pagestage.codec = zstd")?;
    testbed.server.start()?;
    let initial_bytes = get_extent_bytes(&testbed)?;
    (testbed.connect()?).run_statement("CREATE INDEX ON numbers (number)")?;
    let zstd_bytes = get_extent_bytes(&testbed)? - initial_bytes;
    assert!(
        (1..zstd_bytes / 3).contains(&layout_bytes),
        "{layout_bytes} of {zstd_bytes}"
    );

    testbed.destroy_and_restore()?;
    let mut session = testbed.connect()?;
    assert_eq!(session.query_value::<String>(query)?, expected);
    assert_eq!(session.count_rows("numbers")?, ROW_COUNT);
    testbed.check_consistency()
}
