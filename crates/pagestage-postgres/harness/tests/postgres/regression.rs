//! PostgreSQL's own regression suite, in a database that is entirely in the store.

use std::fs;

use pagestage_postgres_harness::{get_build_directory, run_command};

use super::*;

#[test]
fn regression_suite_passes() -> Result<()> {
    let mut testbed = Testbed::create(
        "shared_buffers = 8MB\npagestage.cache_entries = 128\ncheckpoint_timeout = 30s",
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
        .create_client_command("../lib/pgxs/src/test/regress/pg_regress");
    command.args(["--use-existing", "--max-concurrent-tests=20"]);
    for (option, path) in [
        ("--inputdir", &suite_directory),
        ("--expecteddir", &suite_directory),
        ("--dlpath", &suite_directory),
        ("--schedule", &suite_directory.join("parallel_schedule")),
    ] {
        command.arg(option).arg(path);
    }
    let differences_path = testbed.server.get_directory().join("regression.diffs");
    let output = run_command(&mut command)
        .with_context(|| fs::read_to_string(differences_path).unwrap_or_default())?;
    println!("{}", output.lines().last().unwrap_or_default());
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
