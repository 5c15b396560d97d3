//! The benchmarks of many servers and of a pool of builders.

use pagestage_postgres_harness::{Builder, create_command};

use super::*;

fn run_harness(testbed: &Testbed, arguments: &str) -> Result<String> {
    run_command(
        create_command("pagestage-postgres-harness")
            .current_dir(testbed.directory.get_path())
            .args(arguments.split(' ')),
    )
}

#[test]
fn night_of_two_servers_is_checked_and_reported() -> Result<()> {
    let testbed = Testbed::create("")?;
    let run_step = |arguments: &str| run_harness(&testbed, &format!("night {arguments}"));
    let servers = "--directory . --databases 1,2";
    run_step(&format!(
        "load {servers} --cluster cluster --places 500000 --setting shared_buffers=4MB"
    ))?;
    run_step(&format!("run {servers} --rate 20 --output night.json"))?;
    let report = run_step("report night.json --plot night.svg")?;
    let plot = std::fs::read_to_string(testbed.directory.get_path().join("night.svg"))?;
    assert!(plot.contains("commit p99 of each server"), "{plot}");
    assert!(report.starts_with("2 servers rebuilt"), "{report}");
    for row in [
        "on 1 million rows",
        "| build |",
        "| whole rebuild |",
        "| read, before |",
    ] {
        assert!(report.contains(row), "{row} is missing from:\n{report}");
    }
    Ok(())
}

#[test]
fn series_of_nights_with_a_kill_is_checked_and_reported() -> Result<()> {
    let arguments = "night series --servers 2 --bystanders 1 --store-nodes 3 --nights 2 --kill-nights 1 \
                     --places 50000 --rate 20 --control-seconds 1 --pause-seconds 0";
    let report =
        run_command(create_command("pagestage-postgres-harness").args(arguments.split(' ')))?;
    for row in [
        "| 1, kill |",
        "| 2 |",
        "| Store: descriptors |",
        "All 2 servers have",
    ] {
        assert!(report.contains(row), "{row} is missing from:\n{report}");
    }
    Ok(())
}

#[test]
fn rebuild_on_a_pool_is_reported_and_checked_on_a_standby() -> Result<()> {
    let testbed = Testbed::create("")?;
    let directory = testbed.directory.get_path();
    let run_step = |arguments: &str| run_harness(&testbed, &format!("pool {arguments}"));
    let cluster = testbed.cluster.get_directory();
    let mut builder = Builder::new(directory.join("builder"), cluster, &["--database=1"])?;
    builder.spawn()?;
    let store = "--cluster cluster --database 1";
    run_step(&format!(
        "load --directory primary {store} --rows 100000 --partition-rows 50000"
    ))?;
    let report = run_step(
        "run --directory primary --builder-slots 1 --rate 50 --warm-up-seconds 0 --control-seconds 1 \
         --output run.json",
    )?;
    assert!(
        report.starts_with("The job rebuilt 2 of 2 indexes (complete)"),
        "{report}"
    );
    assert_eq!(run_step("report run.json")?, report);
    let check = format!("check --directory standby {store}");
    assert!(run_step(&check)?.starts_with("checked 100000 rows"));

    // The index misses the new version of a row.
    let mut primary = Server::new(directory.join("primary"))?;
    primary.start()?;
    let condition = "WHERE indexrelid = 'points_1_key'::regclass";
    primary.connect()?.run_script(&format!(
        "UPDATE pg_index SET indisready = false {condition};
         UPDATE points SET key = ST_Point(0, 0) WHERE id = 77777;
         UPDATE pg_index SET indisready = true {condition}"
    ))?;
    primary.stop()?;
    let error = run_step(&check)
        .expect_err("the index is incomplete")
        .to_string();
    assert!(error.contains("is [49999, "), "{error}");
    Ok(())
}
