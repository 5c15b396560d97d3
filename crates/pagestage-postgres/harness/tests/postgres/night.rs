//! The benchmark of many servers.

use pagestage_postgres_harness::create_command;

use super::*;

#[test]
fn night_of_two_servers_is_checked_and_reported() -> Result<()> {
    let testbed = Testbed::create("")?;
    let run_step = |arguments: &str| {
        run_command(
            create_command("pagestage-postgres-harness")
                .current_dir(testbed.directory.get_path())
                .arg("night")
                .args(arguments.split(' ')),
        )
    };
    let servers = "--directory . --databases 1,2";
    run_step(&format!(
        "load {servers} --cluster cluster --places 500000 --setting shared_buffers=4MB"
    ))?;
    run_step(&format!("run {servers} --rate 20 --output night.json"))?;
    let report = run_step("report night.json")?;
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
