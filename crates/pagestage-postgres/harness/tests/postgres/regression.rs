//! PostgreSQL's own regression suite, in a database that is entirely in the store.

use std::fs;

use pagestage_postgres_harness::{get_build_directory, run_command};

use super::*;

/// `docs/postgres.md` explains each of them.
const EXPECTED_DIFFERENCES: &str =
    include_str!("../../../../../postgres/regression-differences.txt");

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

#[test]
fn regression_suite_passes() -> Result<()> {
    let mut testbed = Testbed::create(
        "shared_buffers = 8MB\npagestage.cache_entries = 128\ncheckpoint_timeout = 30s
         pagestage.min_staged_table_size = 0",
    )?;
    testbed.start_server()?;
    // These are the settings of the database that pg_regress would create.
    testbed.connect()?.run_script(
        "CREATE DATABASE regression TEMPLATE template0 TABLESPACE pagestage;
         ALTER DATABASE regression SET timezone_abbreviations = 'Default'",
    )?;
    let suite_directory = get_build_directory().join("source/src/test/regress");
    let mut command = testbed
        .server
        .create_client_command(suite_directory.join("pg_regress"));
    command.args(["--use-existing", "--max-concurrent-tests=20"]);
    for (option, path) in [
        ("--inputdir", &suite_directory),
        ("--expecteddir", &suite_directory),
        ("--dlpath", &suite_directory),
        ("--schedule", &suite_directory.join("parallel_schedule")),
    ] {
        command.arg(option).arg(path);
    }
    let output = command.output()?;
    // Exit code 1 means that all tests ran and some outputs differ.
    ensure!(output.status.code() == Some(1), "pg_regress: {output:?}");
    let differences = fs::read_to_string(testbed.server.get_directory().join("regression.diffs"))?;
    assert!(
        list_changed_lines(&differences).eq(EXPECTED_DIFFERENCES.lines().map(str::trim_end)),
        "unexpected differences:\n{differences}"
    );
    assert!(testbed.connect()?.get_statistic("committed_builds")? > 1000);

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
