//! A store and a data directory of each earlier release open whole.
//!
//! `postgres/write-fixture` creates the archives in `tests/fixtures`, and defines their contents.

use std::fs;

use pagestage_cluster::{ClusterOptions, LocalCluster};
use pagestage_postgres_harness::{RunDirectory, get_build_directory};

use super::*;

/// They are embedded because the tests' user may be unable to read the source tree.
const FIXTURES: [&[u8]; 3] = [
    include_bytes!("../fixtures/b8b6a62.tar.zst"),
    include_bytes!("../fixtures/d935cb3.tar.zst"),
    include_bytes!("../fixtures/a92209c.tar.zst"),
];
const CLUSTER_ID: i64 = 1;
const CRASHED_ID_FILTER: &str = "id <= 11200 AND (id % 100 <> 0 OR id > 11000)";

/// Each index of `items`, and a predicate that it serves.
const INDEXES: [(&str, &str); 6] = [
    ("items_id", "id > 0"),
    ("items_hash", "id + 1 = 7 AND id / 1000 = 0"),
    (
        "items_gist",
        "point(id, 0) <@ box '(0,0),(1e6,1)' AND id / 1000 = 0",
    ),
    (
        "items_spgist",
        "point(0, id) <@ box '(0,0),(1,1e6)' AND id / 1000 = 0",
    ),
    ("items_gin", "ARRAY[id % 3] @> '{1}'"),
    ("items_brin", "-id < -5000"),
];

/// Starts the store, and creates a stopped server, from the directory `state` of `fixture`. Also returns the
/// arguments with which a restore moves the fixture's tablespace to the test's directory.
fn unpack_fixture(fixture: &[u8], state: &str) -> Result<(Testbed, Vec<String>)> {
    let directory = RunDirectory::create()?;
    let root = directory.get_path();
    tar::Archive::new(zstd::Decoder::new(fixture)?).unpack(root)?;
    let mut options = ClusterOptions::new(get_build_directory().join("install/bin/pagestage"));
    options.compute_node_count = 0;
    (options.store_overrides).insert("cluster_id".into(), CLUSTER_ID.into());
    let cluster = LocalCluster::create(root.join("cluster"), options)?;
    let client_path = root.join("cluster/client.toml");
    let new_id = cluster.load_client_config()?.cluster_id.to_string();
    let client_config = fs::read_to_string(&client_path)?;
    fs::write(
        client_path,
        client_config.replace(&new_id, &CLUSTER_ID.to_string()),
    )?;
    for node in cluster.list_store_nodes() {
        let source = root.join(format!("{state}/cluster/{node}"));
        fs::rename(source, cluster.get_node_directory(node))?;
    }
    cluster.up()?;

    fs::rename(root.join(state).join("server"), root.join("server"))?;
    let server = Server::new(root.join("server"))?;
    let (location, mut mappings) = (server.get_directory().join("tablespace"), Vec::new());
    for link in fs::read_dir(server.get_data_directory().join("pg_tblspc"))? {
        let link = link?.path();
        mappings.push(format!(
            "--tablespace-mapping={}={}",
            link.read_link()?.display(),
            location.display()
        ));
        fs::remove_file(&link)?;
        std::os::unix::fs::symlink(&location, link)?;
    }
    let testbed = Testbed {
        server,
        cluster,
        directory,
    };
    (testbed.server).append_settings(&testbed.format_store_settings())?;
    Ok((testbed, mappings))
}

fn check_contents(testbed: &Testbed, id_filter: &str, unlogged_row_count: i64) -> Result<()> {
    let mut session = testbed.connect()?;
    let actual: Vec<i32> =
        session.query_without_index("SELECT id FROM items WHERE name = 'item' ORDER BY id")?;
    let expected: Vec<i32> = session.query_column(&format!(
        "SELECT id FROM generate_series(1, 20000) AS id WHERE {id_filter}"
    ))?;
    assert!(actual == expected, "items has {} rows", actual.len());
    for (index, predicate) in INDEXES {
        assert!(session.compare_scans(index, &format!("items WHERE {predicate}"))? > 0);
    }
    assert_eq!(
        session.count_rows("documents WHERE body = repeat('x', 100000)")?,
        1
    );
    assert_eq!(session.count_rows("prepared")?, 1000);
    for table in ["unlogged_stored", "unlogged_local"] {
        assert_eq!(session.count_rows(table)?, unlogged_row_count, "{table}");
    }
    assert!(session.query_value::<bool>("SELECT nextval('items_id_seq') > max(id) FROM items")?);
    // The unlogged relations keep staging from being empty.
    session.run_amcheck()?;
    testbed.check_store_matches_catalog()
}

/// `id_filter` selects the IDs that `items` has in `state`.
fn check_upgrade(state: &str, id_filter: &str, unlogged_row_count: i64) -> Result<()> {
    for fixture in FIXTURES {
        let (mut testbed, _) = unpack_fixture(fixture, state)?;
        testbed.server.start()?;
        (testbed.connect()?).run_statement("COMMIT PREPARED 'pending'")?;
        check_contents(&testbed, id_filter, unlogged_row_count)?;
        (testbed.connect()?)
            .run_script("DELETE FROM items WHERE id = 1; REINDEX INDEX items_gin")?;
        // The first start has replaced the release's base copy, which has the tablespace's old path.
        testbed.destroy_and_restore()?;
        check_contents(&testbed, &format!("({id_filter}) AND id > 1"), 0)?;
        let location = testbed.server.get_directory().join("tablespace");
        assert_eq!(fs::read_dir(location)?.count(), 1);
    }
    Ok(())
}

#[test]
fn cleanly_stopped_release_opens_whole_and_can_then_be_restored() -> Result<()> {
    check_upgrade("clean", "id <= 11000", 1000)
}

#[test]
fn crashed_release_opens_whole_and_can_then_be_restored() -> Result<()> {
    check_upgrade("crashed", CRASHED_ID_FILTER, 0)
}

/// A release has logged no reservation, so the store refuses pages until the server has made one (Q2).
#[test]
fn last_release_opens_on_a_full_store() -> Result<()> {
    for (state, id_filter) in [("clean", "id <= 11000"), ("crashed", CRASHED_ID_FILTER)] {
        let (mut testbed, _) = unpack_fixture(FIXTURES[FIXTURES.len() - 1], state)?;
        testbed.restart_store_with_min_free_space("1 PiB")?;
        testbed.server.start()?;
        check_full_store(&testbed, id_filter)?;
    }
    Ok(())
}

/// Checks that the server has the rows of `id_filter`, refuses growth, and can free space.
fn check_full_store(testbed: &Testbed, id_filter: &str) -> Result<()> {
    let mut session = testbed.connect()?;
    session.run_statement("COMMIT PREPARED 'pending'")?;
    assert_eq!(
        session.count_rows("items WHERE name = 'item'")?,
        session.count_rows(&format!("generate_series(1, 20000) id WHERE {id_filter}"))?
    );
    let error = session.expect_error("INSERT INTO items SELECT * FROM items WHERE false")?;
    assert_eq!(*error.code(), SqlState::DISK_FULL);
    session.run_script("DROP TABLE items; CHECKPOINT")
}

/// Restores the crashed server of the last release on a full store, and starts it.
fn restore_last_release_on_a_full_store(restore_options: &[&str]) -> Result<Testbed> {
    let (mut testbed, mappings) = unpack_fixture(FIXTURES[FIXTURES.len() - 1], "crashed")?;
    testbed.restart_store_with_min_free_space("1 PiB")?;
    testbed.server.delete_files()?;
    let mut command = testbed.create_restore_command(&testbed.server);
    run_command(command.args(mappings).args(restore_options))?;
    testbed.server.start()?;
    Ok(testbed)
}

#[test]
fn last_release_is_restored_on_a_full_store() -> Result<()> {
    let testbed = restore_last_release_on_a_full_store(&[])?;
    check_full_store(&testbed, CRASHED_ID_FILTER)
}

#[test]
fn standby_of_the_last_release_is_promoted_on_a_full_store() -> Result<()> {
    let testbed = restore_last_release_on_a_full_store(&["--standby"])?;
    testbed.server.promote()?;
    check_full_store(&testbed, CRASHED_ID_FILTER)
}

#[test]
fn base_copy_of_a_release_is_restored() -> Result<()> {
    // The first release has no base copy.
    for fixture in &FIXTURES[1..] {
        let (mut testbed, mappings) = unpack_fixture(fixture, "crashed")?;
        testbed.server.delete_files()?;
        run_command((testbed.create_restore_command(&testbed.server)).args(mappings))?;
        testbed.server.start()?;
        (testbed.connect()?).run_statement("COMMIT PREPARED 'pending'")?;
        check_contents(&testbed, CRASHED_ID_FILTER, 0)?;
    }
    Ok(())
}
