//! PostgreSQL's own test suites, each in a database that is entirely in the store.

mod contrib;
mod extensions;
mod isolation;

use std::fs;
use std::path::{Path, PathBuf};

use pagestage_postgres_harness::get_build_directory;

use super::*;

/// The changed lines of each suite whose output differs. `docs/internals/testing.md` explains them.
const EXPECTED_DIFFERENCES: &[(&str, &str)] = &[(
    "regress",
    include_str!("../../../../../postgres/regression-differences.txt"),
)];

#[derive(Clone, Copy)]
enum Driver {
    Regression,
    Isolation,
}

fn get_source_directory() -> PathBuf {
    get_build_directory().join("source")
}

fn start_testbed(settings: &str) -> Result<Testbed> {
    let mut testbed = Testbed::create(&format!(
        "shared_buffers = 8MB\npagestage.cache_entries = 128\ncheckpoint_timeout = 30s
         pagestage.min_staged_table_size = 0\n{settings}"
    ))?;
    testbed.server.enable_faults()?;
    testbed.start_server()?;
    Ok(testbed)
}

fn count_log_validations(testbed: &Testbed) -> Result<i64> {
    testbed.connect()?.get_statistic("catch_up_validations")
}

/// Runs `tests` of the suite in `directory`, in the new `database`. Returns the unified diff of
/// the outputs.
fn run_suite(
    testbed: &Testbed,
    driver: Driver,
    directory: &Path,
    database: &str,
    options: Vec<String>,
    tests: Vec<String>,
) -> Result<String> {
    // With `--use-existing`, the driver neither creates its database nor loads extensions.
    testbed.connect()?.run_script(&format!(
        "CREATE DATABASE {database} TEMPLATE template0 TABLESPACE pagestage;
         ALTER DATABASE {database} SET timezone_abbreviations = 'Default'"
    ))?;
    for option in &options {
        if let Some(extension) = option.strip_prefix("--load-extension=") {
            let mut session = testbed.server.connect_to(database)?;
            session.run_statement(&format!("CREATE EXTENSION {extension}"))?;
        }
    }
    let program = match driver {
        Driver::Regression => "regress/pg_regress",
        Driver::Isolation => "isolation/pg_isolation_regress",
    };
    let drivers = get_build_directory().join("install/lib/pgxs/src/test");
    let output_directory = testbed.server.get_directory();
    let mut command = testbed.server.create_client_command(drivers.join(program));
    command.current_dir(directory);
    // A blocked step of an isolation test is cancelled after twice this many seconds.
    command.env("PG_TEST_TIMEOUT_DEFAULT", "60");
    command.args(["--use-existing", "--dbname", database]);
    for (option, path) in [
        ("--bindir", &*get_build_directory().join("install/bin")),
        ("--inputdir", directory),
        ("--expecteddir", directory),
        ("--outputdir", output_directory),
        ("--dlpath", &get_source_directory().join("src/test/regress")),
    ] {
        command.arg(option).arg(path);
    }
    let output = command.args(options).args(tests).output()?;
    match output.status.code() {
        Some(0) => Ok(String::new()),
        // All tests ran, and some outputs differ.
        Some(1) => Ok(fs::read_to_string(
            output_directory.join("regression.diffs"),
        )?),
        _ => anyhow::bail!("{program}: {output:?}"),
    }
}

/// Returns the file names and the changed lines of a unified diff.
fn list_changed_lines(differences: &str) -> impl Iterator<Item = &str> {
    differences
        .lines()
        .filter_map(|line| match line.strip_prefix("+++ ") {
            Some(header) => header.split('\t').next()?.rsplit('/').next(),
            None => {
                (line.starts_with(['+', '-']) && !line.starts_with("--- ")).then(|| line.trim_end())
            }
        })
}

fn check_differences(suite: &str, differences: &str) -> Result<()> {
    let expected = (EXPECTED_DIFFERENCES.iter())
        .find_map(|(name, lines)| (*name == suite).then_some(*lines))
        .unwrap_or_default();
    ensure!(
        list_changed_lines(differences).eq(expected.lines().map(str::trim_end)),
        "unexpected differences in {suite}:\n{differences}"
    );
    Ok(())
}

#[test]
fn regression_suite_passes() -> Result<()> {
    let mut testbed = start_testbed("")?;
    let directory = get_source_directory().join("src/test/regress");
    let options = ["--max-concurrent-tests=20", "--schedule=parallel_schedule"];
    let options = options.map(str::to_owned).to_vec();
    let (driver, database) = (Driver::Regression, "regression");
    let differences = run_suite(&testbed, driver, &directory, database, options, Vec::new())?;
    check_differences("regress", &differences)?;
    assert!(testbed.connect()?.get_statistic("committed_builds")? > 1000);
    assert!(count_log_validations(&testbed)? > 20);

    testbed.server.kill_and_restart()?;
    run_command(testbed.server.create_client_command("pg_amcheck").args([
        "--install-missing",
        "--heapallindexed",
        "regression",
    ]))?;
    testbed
        .connect()?
        .run_statement("DROP DATABASE regression")?;
    testbed.check_consistency()
}
