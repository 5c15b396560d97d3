//! pgvector's suite and PostGIS's index tests. They run in copies whose indexes are built
//! concurrently, so that each is validated from an insertion log.

use std::process::Command;

use pagestage_fault::{Action, Rule};

use super::*;

/// These create indexes only outside transaction blocks.
const CONCURRENT_POSTGIS_TESTS: [&str; 10] = [
    "computed_columns",
    "knn_recheck",
    "regress_gist_index_nd",
    "regress_index",
    "regress_index_nulls",
    "regress_spgist_index_2d",
    "regress_spgist_index_3d",
    "regress_spgist_index_nd",
    "temporal_knn",
    "wmsservers",
];
const OTHER_POSTGIS_TESTS: [&str; 2] = ["estimatedextent", "regress_brin_index"];

/// Copies `source`, which is relative to the build directory, and returns the copy.
fn copy_suite(testbed: &Testbed, source: &str) -> Result<PathBuf> {
    let (source, copy) = (
        get_build_directory().join(source),
        testbed.directory.get_path().join("suite"),
    );
    run_command(Command::new("cp").arg("-R").args([&source, &copy]))?;
    Ok(copy)
}

/// Adds `CONCURRENTLY` to each line of the file `path` that starts with `CREATE INDEX`.
fn make_builds_concurrent(path: &Path) -> Result<()> {
    let script = "s/^create index/& concurrently/I";
    run_command(Command::new("sed").args(["--in-place", script]).arg(path)).map(drop)
}

#[test]
fn pgvector_suite_passes() -> Result<()> {
    let testbed = start_testbed("")?;
    let directory = copy_suite(&testbed, "pgvector/test")?;
    fs::create_dir(directory.join("results"))?;
    let mut tests = Vec::new();
    for entry in fs::read_dir(directory.join("sql"))? {
        let path = entry?.path();
        let name = path.file_stem().context("a test has a name")?.display();
        make_builds_concurrent(&path)?;
        make_builds_concurrent(&directory.join(format!("expected/{name}.out")))?;
        tests.push(name.to_string());
    }
    tests.sort();
    let (driver, options) = (Driver::Regression, vec!["--load-extension=vector".into()]);
    let differences = run_suite(&testbed, driver, &directory, "vector", options, tests)?;
    check_differences("pgvector", &differences)?;
    assert!(count_log_validations(&testbed)? > 20);
    Ok(())
}

#[test]
fn postgis_index_tests_pass() -> Result<()> {
    // Even the smallest table gets workers for a build, and no query gets any.
    let testbed = start_testbed(
        "autovacuum = off\nmaintenance_work_mem = 128MB\nmin_parallel_table_scan_size = 0
         max_parallel_workers_per_gather = 0",
    )?;
    let directory = copy_suite(&testbed, "postgis/regress")?;
    for name in CONCURRENT_POSTGIS_TESTS {
        make_builds_concurrent(&directory.join(format!("core/{name}.sql")))?;
    }
    (testbed.connect()?).run_statement("CREATE DATABASE postgis_reg TABLESPACE pagestage")?;
    (testbed.server.connect_to("postgis_reg")?).run_statement("CREATE EXTENSION postgis")?;
    let faults = testbed.server.enable_faults()?;
    let launches = faults.arm_point(
        "postgres.gist.workers_launched",
        Rule::always(Action::Trigger),
    )?;

    let program_directory = get_build_directory().join("install/bin");
    let search_path = format!("{}:{}", program_directory.display(), std::env::var("PATH")?);
    let tests = CONCURRENT_POSTGIS_TESTS.iter().chain(&OTHER_POSTGIS_TESTS);
    let mut command = (testbed.server).create_client_command(directory.join("run_test.pl"));
    command.env("PATH", search_path);
    command.env(
        "POSTGIS_TOP_BUILD_DIR",
        get_build_directory().join("postgis"),
    );
    command.env("PGIS_REG_TMPDIR", directory.join("results"));
    command.args(["--nocreate", "--extensions", "--verbose"]);
    let output = run_command(command.args(tests.map(|name| directory.join("core").join(name))))?;
    assert!(output.contains("Run tests: 12\nFailed: 0"), "{output}");
    assert!(launches.count_hits() > 10, "{}", launches.count_hits());
    assert!(count_log_validations(&testbed)? > 15);
    Ok(())
}
