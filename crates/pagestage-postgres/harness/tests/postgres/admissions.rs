//! A build starts, waits for other builds, or is refused before it has done any work (A1 to A4).

use pagestage_fault::Action;
use pagestage_postgres_harness::TIMEOUT;

use super::interrupts::check_interrupts;
use super::*;

const MIB: i64 = 1 << 20;

fn format_wait_condition(event: &str) -> String {
    format!("EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = '{event}')")
}

/// Returns once the service uses the new quota.
fn reload_quota(session: &mut Session, quota_mib: i64) -> Result<()> {
    session.run_script(&format!(
        "ALTER SYSTEM SET pagestage.staging_quota = {quota_mib}; SELECT pg_reload_conf()"
    ))?;
    let row = format!(
        "name = 'staging_quota_bytes' AND value = {}",
        quota_mib * MIB
    );
    wait_until(
        session,
        &format!("EXISTS (SELECT FROM pagestage_statistics WHERE {row})"),
    )
}

/// Returns the error of a build that is refused before it has begun.
fn expect_refusal(session: &mut Session, statement: &str) -> Result<String> {
    let count_builds = |session: &mut Session| -> Result<i64> {
        Ok(session.get_statistic("aborted_builds")? + session.get_statistic("committed_builds")?)
    };
    let build_count = count_builds(session)?;
    let error = session.expect_error(statement)?;
    assert_eq!(*error.code(), SqlState::DISK_FULL, "{statement}");
    assert_eq!(count_builds(session)?, build_count, "{statement}: {error}");
    Ok(error.message().to_owned())
}

#[test]
fn builds_beyond_max_builds_wait() -> Result<()> {
    let (testbed, mut session) = start_with_items("pagestage.max_builds = 2")?;
    for number in 0..7 {
        session.run_script(&format!(
            "CREATE TABLE part_{number} AS TABLE items LIMIT 5000; CREATE INDEX ON part_{number} (name)"
        ))?;
    }
    let build_count = session.get_statistic("committed_builds")?;
    let rule = pagestage_fault::Rule::always(Action::Pause);
    let pause = (testbed.server.enable_faults()?).arm_point("postgres.build.staged", rule)?;
    let builds = Vec::from_iter((0..7).map(|number| {
        BackgroundScript::start(
            &testbed,
            &format!("REINDEX INDEX CONCURRENTLY part_{number}_name_idx"),
        )
    }));
    wait_until(
        &mut session,
        "(SELECT count(*) = 5 FROM pg_stat_activity WHERE wait_event = 'PagestageBuildSlot')",
    )?;
    drop(pause);
    builds.into_iter().try_for_each(|build| build?.join())?;
    assert_eq!(session.get_statistic("committed_builds")?, build_count + 7);
    assert_eq!(session.get_statistic("aborted_builds")?, 0);
    testbed.check_consistency()
}

#[test]
fn every_interrupt_ends_the_wait_for_a_slot() -> Result<()> {
    let (testbed, mut session) = start_with_items("pagestage.max_builds = 1")?;
    let pause = testbed.arm_point("postgres.build.staged", Action::Pause)?;
    let build = BackgroundScript::start(&testbed, "CREATE INDEX ON items (id)")?;
    pause.wait_for_hit(TIMEOUT)?;
    let is_waiting = format_wait_condition("PagestageBuildSlot");
    let statement = "CREATE INDEX ON items (name)";
    check_interrupts(&testbed, &mut session, statement, &is_waiting)?;
    drop(pause);
    build.join()?;
    session.run_statement(statement)?;
    testbed.check_consistency()
}

#[test]
fn build_is_logged_if_the_build_that_it_awaits_needs_its_lock() -> Result<()> {
    for setting in ["max_builds = 1", "staging_quota = 5MB"] {
        let (testbed, mut session) = start_with_items(&format!("pagestage.{setting}"))?;
        session.run_statement(
            "CREATE FUNCTION await_lock(id int) RETURNS bool LANGUAGE plpgsql IMMUTABLE
             AS 'BEGIN PERFORM pg_advisory_lock(1), pg_advisory_unlock(1); RETURN true; END'",
        )?;
        let mut locker = testbed.connect()?;
        let pause = testbed.arm_point("postgres.build.staged", Action::Pause)?;
        let statement = "CREATE INDEX ON items (name) WHERE id > 1 OR await_lock(id)";
        let build = BackgroundScript::start(&testbed, statement)?;
        pause.wait_for_hit(TIMEOUT)?;
        locker.run_script("BEGIN; SELECT pg_advisory_xact_lock(1)")?;
        drop(pause);
        wait_until(&mut session, &format_wait_condition("advisory"))?;
        BackgroundScript::start_in(locker, "CREATE INDEX ON items (name); COMMIT")?.join()?;
        build.join()?;
        assert_eq!(session.get_statistic("committed_builds")?, 1);
        testbed.check_consistency()?;
    }
    Ok(())
}

#[test]
fn build_is_logged_if_retained_files_await_its_transaction() -> Result<()> {
    let settings = "pagestage.staging_quota = 5MB\npagestage.page_cache_size = 0";
    let (testbed, mut session) = start_with_items(settings)?;
    session.run_script(
        "CREATE TABLE other (LIKE items INCLUDING STORAGE); INSERT INTO other TABLE items",
    )?;
    let pause = testbed.arm_point("postgres.build.published", Action::Pause)?;
    let script = "SET pagestage.validation = log; CREATE INDEX CONCURRENTLY ON items (name)";
    let build = BackgroundScript::start(&testbed, script)?;
    pause.wait_for_hit(TIMEOUT)?;
    let mut writer = testbed.connect()?;
    writer.run_script("BEGIN; INSERT INTO items VALUES (0, '')")?;
    drop(pause);
    wait_until(&mut session, &format_wait_condition("virtualxid"))?;
    BackgroundScript::start_in(writer, "CREATE INDEX ON other (name); COMMIT")?.join()?;
    build.join()?;
    assert_eq!(session.get_statistic("committed_builds")?, 1);
    testbed.check_consistency()
}

#[test]
fn build_that_fits_alone_waits_for_space() -> Result<()> {
    let (testbed, mut session) = start_with_items("pagestage.staging_quota = 5MB")?;
    let pause = testbed.arm_point("postgres.build.staged", Action::Pause)?;
    let first = BackgroundScript::start(&testbed, "CREATE INDEX ON items (name)")?;
    pause.wait_for_hit(TIMEOUT)?;
    let second = BackgroundScript::start(&testbed, "CREATE INDEX ON items (name)")?;
    wait_until(
        &mut session,
        &format_wait_condition("PagestageStagingSpace"),
    )?;
    // A build that fits beside the first does not queue behind the second.
    session.run_statement("CREATE INDEX ON items (id) WHERE id % 10 = 0")?;
    // Nor can a temporary table take the reserved space.
    let error =
        session.expect_error("CREATE TEMP TABLE copy TABLESPACE pagestage AS TABLE items")?;
    assert_eq!(*error.code(), SqlState::DISK_FULL);
    drop(pause);
    first.join()?;
    second.join()?;
    testbed.check_consistency()
}

#[test]
fn build_that_cannot_fit_is_refused_until_a_reload_raises_the_quota() -> Result<()> {
    let (testbed, mut session) = start_with_items("pagestage.staging_quota = 2MB")?;
    session.run_script("CREATE INDEX local ON items (name) TABLESPACE pg_default")?;
    let statements = [
        "CREATE INDEX ON items (name)",
        "ALTER INDEX local SET TABLESPACE pagestage",
    ];
    for statement in statements {
        let message = expect_refusal(&mut session, statement)?;
        assert!(message.contains("needs at least "), "{message}");
        assert!(
            message.contains("pagestage.staging_quota leaves 2.0 MiB"),
            "{message}"
        );
    }
    reload_quota(&mut session, 8)?;
    (statements.iter()).try_for_each(|statement| session.run_statement(statement))?;
    testbed.check_consistency()
}

#[test]
fn default_quota_is_the_size_of_the_disk() -> Result<()> {
    let (testbed, mut session) = start_with_items("pagestage.staging_quota = 0")?;
    let output = run_command(
        std::process::Command::new("df")
            .args(["--output=size", "--block-size=1"])
            .arg(testbed.server.get_directory()),
    )?;
    let disk_bytes: i64 = output.lines().last().context("no size")?.trim().parse()?;
    let memory_bytes = <procfs::Meminfo as procfs::Current>::current()?.mem_total as i64;
    let expected = disk_bytes.min(64 * memory_bytes).max(256 << 30);
    assert_eq!(session.get_statistic("staging_quota_bytes")?, expected);
    Ok(())
}

#[test]
fn build_of_unknown_size_can_still_fail_late_and_frees_its_space() -> Result<()> {
    let (testbed, mut session) = start_with_items("pagestage.staging_quota = 2MB")?;
    let error = session.expect_error("CREATE INDEX ON items USING gin ((ARRAY[name]))")?;
    assert_eq!(*error.code(), SqlState::DISK_FULL);
    assert_eq!(session.get_statistic("aborted_builds")?, 1);
    let log = std::fs::read_to_string(testbed.server.get_directory().join("log"))?;
    assert!(log.contains("WARNING:  pagestage: index public.items_array_idx may need"));
    session.run_statement("CREATE INDEX ON items (id)")?;
    testbed.check_consistency()
}

/// Access method and key, and whether a quota of half of the index refuses the build.
const DEFINITIONS: [(&str, bool); 15] = [
    ("btree (name)", true),
    ("btree (name) WITH (fillfactor = 30)", true),
    ("btree (name) WHERE id % 3 = 0", true),
    ("btree (name) WHERE id > 150000", true),
    ("btree (md5((id % 100)::text))", true),
    ("btree (md5((id / 3)::text))", true),
    ("btree (md5((id % 60000)::text))", false),
    (
        "btree (md5((id % 100)::text)) WITH (deduplicate_items = off)",
        true,
    ),
    ("btree ((id::numeric)) INCLUDE (name)", true),
    ("gist (point(id, id % 1000))", true),
    ("hash (nullif(id, id / 2 * 2))", false),
    ("spgist (name)", false),
    ("gin ((ARRAY[id % 5, id % 70]))", false),
    (
        "ivfflat ((array_fill(id, '{100}')::vector(100))) WITH (lists = 1) WHERE id % 9 = 0",
        true,
    ),
    (
        "hnsw ((array_fill(id, '{700}')::vector(700)) vector_l2_ops)
         WITH (m = 2, ef_construction = 4) WHERE id % 70 = 0",
        true,
    ),
];

#[test]
fn estimate_refuses_no_build_that_fits() -> Result<()> {
    let (testbed, mut session) = start_with_items("")?;
    // The statistics describe a third of the rows, and a tenth of the rows is dead.
    session.run_script(&format!(
        "CREATE EXTENSION vector; {}; DELETE FROM items WHERE id % 10 = 1",
        format_insert("items", ITEM_COUNT + 1, 3 * ITEM_COUNT)
    ))?;
    for (definition, is_predictable) in DEFINITIONS {
        let statement = format!("CREATE INDEX sized ON items USING {definition}");
        reload_quota(&mut session, 100)?;
        session.run_statement(&statement)?;
        let size: i64 = session.query_value("SELECT pg_relation_size('sized')")?;
        reload_quota(&mut session, size / MIB + 1)?;
        session.run_script(&format!("DROP INDEX sized; {statement}; DROP INDEX sized"))?;
        if is_predictable && size > 2 * MIB {
            reload_quota(&mut session, size / MIB / 2)?;
            expect_refusal(&mut session, &statement)?;
        }
    }
    testbed.check_consistency()
}
