//! Staged index builds.

use pagestage_cluster::CertificateAuthority;
use pagestage_fault::Action;
use pagestage_postgres_harness::{DATABASE, TIMEOUT, create_command, run_command};
use pagestage_proto::BuildControl;
use pagestage_transport::Role;

use super::*;

/// Access method and key, and a predicate that the index serves.
pub const ACCESS_METHODS: [(&str, &str); 10] = [
    ("btree (name)", "name > ''"),
    ("hash (name)", "name = md5('7')"),
    (
        "gist (point(id, id))",
        "point(id, id) <@ box '(0,0),(1e6,1e6)'",
    ),
    (
        "gist (point(id, 1)) WITH (buffering = on)",
        "point(id, 1) <@ box '(0,0),(1e6,2)'",
    ),
    ("spgist (reverse(name))", "reverse(name) > ''"),
    ("gin ((ARRAY[id, id % 3]))", "ARRAY[id, id % 3] @> '{1}'"),
    (
        "brin (id) WITH (pages_per_range = 1)",
        "id BETWEEN 1000 AND 30000",
    ),
    ("bloom ((id % 100))", "id % 100 = 7"),
    ("ivfflat ((ARRAY[id, 1]::vector(2))) WITH (lists = 10)", ""),
    (
        "hnsw ((ARRAY[id, 2]::vector(2)) vector_l2_ops) WHERE id < 10000",
        "",
    ),
];

#[test]
fn every_access_method_skips_wal_and_survives_a_crash() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    session.run_script(
        "CREATE EXTENSION bloom; CREATE EXTENSION vector; CREATE INDEX ON items ((-id))",
    )?;
    for (number, (definition, _)) in ACCESS_METHODS.iter().enumerate() {
        let (wal_start, build_count) = (
            session.get_wal_position()?,
            session.get_statistic("committed_builds")?,
        );
        session.run_statement(&format!(
            "CREATE INDEX index_{number} ON items USING {definition}"
        ))?;
        assert_eq!(
            session.get_statistic("committed_builds")?,
            build_count + 1,
            "{definition}"
        );
        assert_eq!(
            count_wal_records(&testbed, wal_start, &format!("index_{number}"))?,
            0,
            "{definition}"
        );
    }
    // These logged changes are redone on top of pages that only the store has.
    session.run_statement(&format_insert("items", ITEM_COUNT + 1, ITEM_COUNT + 2000))?;
    testbed.server.kill_and_restart()?;

    let mut session = testbed.connect()?;
    for (number, (_, predicate)) in ACCESS_METHODS
        .iter()
        .enumerate()
        .filter(|(_, method)| !method.1.is_empty())
    {
        assert!(
            session.compare_scans(
                &format!("index_{number}"),
                &format!("items WHERE {predicate}")
            )? > 0
        );
    }
    let query = "SELECT id FROM items ORDER BY ARRAY[id, 1]::vector(2) <-> '[61000,1]' LIMIT 1";
    assert_eq!(session.query_with_index::<i32>("index_8", query)?, [61_000]);
    let query = "SELECT id FROM items WHERE id < 10000 ORDER BY ARRAY[id, 2]::vector(2) <-> '[5000,2]' LIMIT 1";
    assert_eq!(session.query_with_index::<i32>("index_9", query)?, [5000]);
    testbed.check_consistency()
}

/// Counts the WAL records from `wal_start` on that refer to a block of `relation`.
pub fn count_wal_records(testbed: &Testbed, wal_start: i64, relation: &str) -> Result<usize> {
    let mut session = testbed.connect()?;
    let locator: String = session.query_value(&format!(
        "SELECT concat_ws('/', reltablespace, pg_database.oid, relfilenode) FROM pg_class, pg_database
         WHERE relname = '{relation}' AND datname = current_database()"
    ))?;
    let wal_end: String = session.query_value("SELECT pg_current_wal_flush_lsn()::text")?;
    let output = run_command(
        create_command("pg_waldump")
            .args([
                "--relation",
                &locator,
                "--start",
                &format!("0/{wal_start:X}"),
                "--end",
                &wal_end,
                "--path",
            ])
            .arg(testbed.server.get_data_directory()),
    )?;
    Ok(output
        .lines()
        .filter(|line| line.starts_with("rmgr:"))
        .count())
}

#[test]
fn settings_select_logged_fenced_and_streamed_builds() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    let wal_start = session.get_wal_position()?;
    session.run_script(
        "SET pagestage.staging = off; CREATE INDEX logged ON items (name); RESET ALL",
    )?;
    assert_eq!(session.get_statistic("committed_builds")?, 0);
    assert!(count_wal_records(&testbed, wal_start, "logged")? > 0);
    session.run_script(
        "SET pagestage.publish_mode = fenced; CREATE INDEX ON items (name); RESET ALL",
    )?;
    assert_eq!(session.get_statistic("committed_builds")?, 1);
    assert_eq!(session.get_statistic("uploaded_build_bytes")?, 0);
    session.run_script("CREATE INDEX ON items (name)")?;
    assert!(session.get_statistic("uploaded_build_bytes")? > 0);
    testbed.server.kill_and_restart()?;
    testbed.check_consistency()
}

#[test]
fn index_of_a_small_table_is_logged_and_is_visible_only_whole() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("pagestage.min_staged_table_size = 256kB")?;
    session.run_script(
        "CREATE TABLE small AS SELECT * FROM items LIMIT 1000;
         CREATE TABLE wide (id int, body text STORAGE EXTERNAL);
         INSERT INTO wide SELECT id, repeat(name, 200) FROM items LIMIT 100;
         CREATE INDEX CONCURRENTLY logged ON small USING spgist (name)",
    )?;
    assert_eq!(session.get_statistic("committed_builds")?, 0);
    // SP-GiST builds in shared buffers, and its first pages are not empty.
    let number: i64 = session.query_value("SELECT pagestage_relation_number('logged')::bigint")?;
    let export_path = testbed.directory.get_path().join("export");
    run_command(
        create_command("pagestage")
            .args(["relation", "export", "--database=0"])
            .arg(format!("--relation={number}"))
            .arg("--cluster")
            .arg(testbed.cluster.get_directory())
            .arg("--output")
            .arg(&export_path),
    )?;
    let pages = std::fs::read(export_path)?;
    assert!(pages.len() > 4 * 8192 && pages.chunks(8192).all(|page| page != [0; 8192]));

    let visible = testbed.list_visible_relations()?;
    session.expect_error("CREATE UNIQUE INDEX CONCURRENTLY ON small ((id % 999))")?;
    session.run_statement("CHECKPOINT")?;
    assert_eq!(testbed.list_visible_relations()?, visible);

    // The size of a table includes that of its TOAST table.
    session.run_statement("CREATE INDEX ON wide (id)")?;
    assert_eq!(session.get_statistic("committed_builds")?, 1);
    testbed.server.kill_and_restart()?;
    let row_count = (testbed.connect()?).compare_scans("logged", "small WHERE name > ''")?;
    assert_eq!(row_count, 1000);
    testbed.check_consistency()
}

#[test]
fn another_node_reads_the_index_when_the_statement_returns() -> Result<()> {
    let (testbed, mut session) = start_with_items("")?;
    session.run_script("CREATE INDEX local ON items (name) TABLESPACE pg_default; CHECKPOINT; CREATE INDEX staged ON items (name)")?;
    let number: String = session.query_value("SELECT pagestage_relation_number('staged')::text")?;
    let export_path = testbed.directory.get_path().join("export");
    run_command(
        create_command("pagestage")
            .args([
                "relation",
                "export",
                "--database",
                "0",
                "--relation",
                &number,
                "--cluster",
            ])
            .arg(testbed.cluster.get_directory())
            .arg("--output")
            .arg(&export_path),
    )?;
    let local_path: String = session.query_value("SELECT pg_relation_filepath('local')")?;
    let (actual, expected) = (
        std::fs::read(export_path)?,
        std::fs::read(testbed.server.get_data_directory().join(local_path))?,
    );
    assert_eq!(actual.len(), expected.len());
    // The pages differ only in their LSNs.
    assert!(
        actual
            .chunks(8192)
            .zip(expected.chunks(8192))
            .all(|(actual, expected)| actual[8..] == expected[8..])
    );
    Ok(())
}

const PARALLEL_BUILD: &str = "
    ALTER TABLE items SET (parallel_workers = 2); SET maintenance_work_mem = '4MB';
    CREATE INDEX items_hnsw ON items USING hnsw ((ARRAY[sin(id), cos(id * 0.7)]::vector(2)) vector_l2_ops)
    WITH (m = 8, ef_construction = 16) WHERE id % 4 = 0";

#[test]
fn parallel_workers_join_the_build() -> Result<()> {
    let (testbed, mut session) = start_with_items("")?;
    let joins = testbed.arm_point("postgres.build.worker_joined", Action::Trigger)?;
    session.run_script(&format!(
        "CREATE EXTENSION vector; {PARALLEL_BUILD}; SET hnsw.ef_search = 200"
    ))?;
    assert_eq!(joins.count_hits(), 1);
    // HNSW is approximate, so the reference is the same build on local storage.
    let query = "SELECT avg((id = (
                     SELECT id FROM items WHERE id % 4 = 0
                     ORDER BY ARRAY[sin(id), cos(id * 0.7)]::vector(2)
                          <-> ARRAY[sin(target.id), cos(target.id * 0.7)]::vector(2) LIMIT 1
                 ))::int)::float8 FROM items AS target WHERE id % 40 = 0";
    let actual = session.query_with_index::<f64>("items_hnsw", query)?[0];
    session.run_script(&format!(
        "DROP INDEX items_hnsw; SET default_tablespace = pg_default; {PARALLEL_BUILD}"
    ))?;
    let expected = session.query_with_index::<f64>("items_hnsw", query)?[0];
    assert!(
        actual >= expected - 0.02,
        "recall {actual}, expected {expected}"
    );
    testbed.check_consistency()
}

#[test]
fn worker_that_only_scans_the_table_joins_the_build() -> Result<()> {
    let (testbed, mut session) = start_with_items("")?;
    let joins = testbed.arm_point("postgres.build.worker_joined", Action::Trigger)?;
    session
        .run_script("ALTER TABLE items SET (parallel_workers = 2); SELECT count(*) FROM items")?;
    assert_eq!(joins.count_hits(), 0);
    // The first reader waits, so a worker scans a part of the table.
    let pause = testbed.arm_point("manager.read.state_read", Action::Pause)?;
    let build = BackgroundScript::start(&testbed, "CREATE INDEX ON items (name)")?;
    joins.wait_for_hit(TIMEOUT)?;
    drop(pause);
    build.join()?;
    testbed.check_consistency()
}

#[test]
fn terminated_parallel_worker_aborts_the_build() -> Result<()> {
    let (testbed, mut session) = start_with_items("")?;
    session.run_statement("CREATE EXTENSION vector")?;
    let pause = testbed.arm_point("postgres.build.worker_joined", Action::Pause)?;
    let build = BackgroundScript::start(&testbed, PARALLEL_BUILD)?;
    session.run_statement(&format!(
        "SELECT pg_terminate_backend({})",
        pause.wait_for_hit(TIMEOUT)?
    ))?;
    drop(pause);
    build.join_error()?;
    testbed.check_consistency()?;
    assert_eq!(session.get_statistic("aborted_builds")?, 1);
    Ok(())
}

#[test]
fn cancel_and_terminate_abort_a_build_in_every_phase() -> Result<()> {
    let (testbed, mut session) = start_with_items("")?;
    let points = [
        "postgres.create.created",
        "manager.write.file_written",
        "postgres.build.pages_written",
        "manager.finish.before_flush",
        "manager.finish.uploaded",
        "manager.finish.flipped",
        "postgres.build.published",
    ];
    for point in points {
        for function in ["pg_cancel_backend", "pg_terminate_backend"] {
            let pause = testbed.arm_point(point, Action::Pause)?;
            let build = BackgroundScript::start(
                &testbed,
                "CREATE INDEX items_name ON items USING spgist (name)",
            )?;
            pause.wait_for_hit(TIMEOUT)?;
            session.run_statement(&format!("SELECT {function}({})", build.pid))?;
            drop(pause);
            assert!(build.join().is_err(), "{function} at {point}");
            testbed.check_consistency()?;
            assert_eq!(testbed.list_visible_relations()?.len(), 1);
        }
    }
    assert_eq!(testbed.server.count_resets(), 0);
    Ok(())
}

#[test]
fn view_shows_a_throttled_build_and_an_operator_can_abort_it() -> Result<()> {
    let (testbed, mut session) = start_with_items("pagestage.publish_rate_cap = 8kB")?;
    session.run_statement(&format_insert("items", 1, 5 * ITEM_COUNT))?;
    let build = BackgroundScript::start(&testbed, "CREATE INDEX ON items (name, id)")?;
    let row = format!(
        "pid = {} AND datname = 'postgres' AND phase = 'uploading' AND wait_reason = 'rate cap' AND published_bytes < total_bytes",
        build.pid
    );
    wait_until(
        &mut session,
        &format!("EXISTS (SELECT FROM pagestage_builds WHERE {row})"),
    )?;
    let build_id: String = session.query_value("SELECT build_id FROM pagestage_builds")?;
    testbed
        .cluster
        .create_client()?
        .control_build(build_id.parse()?, BuildControl::Abort)?;
    assert_eq!(build.join_error()?, SqlState::QUERY_CANCELED);
    assert_eq!(session.count_rows("pagestage_builds")?, 0);
    testbed.check_consistency()
}

#[test]
fn reload_removes_the_rate_cap_of_a_running_build() -> Result<()> {
    let (testbed, mut session) = start_with_items("pagestage.publish_rate_cap = 1kB")?;
    session.run_statement(&format_insert("items", 1, 5 * ITEM_COUNT))?;
    let build = BackgroundScript::start(&testbed, "CREATE INDEX ON items (name, id)")?;
    let is_capped = "EXISTS (SELECT FROM pagestage_builds WHERE wait_reason = 'rate cap')";
    wait_until(&mut session, is_capped)?;
    session.run_statement("ALTER SYSTEM SET pagestage.publish_rate_cap = 0")?;
    session.run_statement("SELECT pg_reload_conf()")?;
    wait_until(&mut session, &format!("NOT {is_capped}"))?;
    build.join()?;
    testbed.check_consistency()
}

#[test]
fn staging_error_fails_the_builder_but_not_the_evictor() -> Result<()> {
    let (testbed, mut session) = start_with_items("bgwriter_lru_maxpages = 0")?;
    let pause = testbed.arm_point("postgres.build.pages_written", Action::Pause)?;
    let build = BackgroundScript::start(
        &testbed,
        "CREATE INDEX CONCURRENTLY ON items USING spgist (name)",
    )?;
    pause.wait_for_hit(TIMEOUT)?;
    let _failure = testbed.arm_point("manager.segment.write", Action::Error(nix::libc::EIO))?;
    session.run_statement("CHECKPOINT")?;
    assert!(session.get_statistic("discarded_page_writes")? > 1);
    drop(pause);
    assert_eq!(build.join_error()?, SqlState::IO_ERROR);
    session.run_statement("CHECKPOINT")?;
    testbed.check_consistency()
}

#[test]
fn build_beyond_the_quota_fails_and_frees_its_space() -> Result<()> {
    let (testbed, mut session) = start_with_items("pagestage.staging_quota = 2MB")?;
    assert_eq!(
        *session.expect_error("CREATE INDEX ON items (name)")?.code(),
        SqlState::DISK_FULL
    );
    session.run_statement("CREATE INDEX ON items (id)")?;
    testbed.check_consistency()
}

#[test]
fn access_method_errors_keep_their_fields() -> Result<()> {
    let (testbed, mut session) = start_with_items("")?;
    session.run_statement("INSERT INTO items VALUES (1, 'duplicate')")?;
    let error = session.expect_error("CREATE UNIQUE INDEX CONCURRENTLY items_id ON items (id)")?;
    assert_eq!(
        (error.code(), error.constraint()),
        (&SqlState::UNIQUE_VIOLATION, Some("items_id"))
    );
    // The invalid index has usable storage.
    session.run_script("DELETE FROM items WHERE name = 'duplicate'; REINDEX INDEX items_id")?;
    assert_eq!(
        session.compare_scans("items_id", "items WHERE id > 0")? as i64,
        ITEM_COUNT
    );
    testbed.check_consistency()
}

#[test]
fn build_works_with_tls_two_staging_directories_and_few_descriptors() -> Result<()> {
    let settings =
        "shared_buffers = 2MB\nmax_files_per_process = 64\npagestage.segment_size = 32kB";
    let mut testbed = Testbed::create_with_tls(settings, true)?;
    let (cluster, directory) = (&testbed.cluster, testbed.server.get_directory());
    let authority = CertificateAuthority::open_or_create(
        &cluster.get_directory().join("ca"),
        cluster.load_client_config()?.cluster_id,
    )?;
    let tls = authority.issue_certificate(Role::Writer(DATABASE), None, directory)?;
    testbed.server.append_settings(&format!(
        "pagestage.tls_certificate = '{}'
             pagestage.tls_private_key = '{}'
             pagestage.staging_directories = '{2}/first, {2}/second'",
        directory.join(tls.certificate).display(),
        directory.join(tls.private_key).display(),
        directory.display(),
    ))?;
    testbed.start_server()?;
    testbed.connect()?.run_script(&format!("CREATE TABLE items (id int, name text); {}; CREATE INDEX items_name ON items USING spgist (name)", format_insert("items", 1, ITEM_COUNT)))?;
    testbed.server.kill_and_restart()?;
    assert_eq!(
        testbed
            .connect()?
            .compare_scans("items_name", "items WHERE name > ''")? as i64,
        ITEM_COUNT
    );
    testbed.check_store_matches_catalog()
}

#[test]
fn build_survives_a_worker_error_that_its_index_expression_catches() -> Result<()> {
    let (testbed, mut session) = start_with_items("")?;
    let joins = testbed.arm_point("postgres.build.worker_joined", Action::Trigger)?;
    session.run_script("CREATE TABLE zones AS TABLE items; ANALYZE zones")?;
    session.run_statement(&format!(
        "CREATE FUNCTION get_zone(key int) RETURNS int LANGUAGE plpgsql IMMUTABLE
         SET parallel_setup_cost = 0 SET min_parallel_table_scan_size = 0
         SET parallel_leader_participation = off AS $$
         BEGIN
             IF key = 1000 THEN
                 PERFORM count(*) FROM public.zones WHERE 1 / (id - {ITEM_COUNT}) > 0;
             END IF;
             RETURN key;
         EXCEPTION WHEN division_by_zero THEN
             RETURN 0;
         END $$"
    ))?;
    session.run_statement("CREATE INDEX items_zone ON items (get_zone(id))")?;
    assert_eq!(joins.count_hits(), 1);
    assert_eq!(
        session
            .query_with_index::<i32>("items_zone", "SELECT id FROM items WHERE get_zone(id) = 0")?,
        [1000]
    );
    Ok(())
}
