//! The suite of `src/test/isolation`. Its tests are independent, and run one at a time on a server.

use super::*;

const SHARD_COUNT: usize = 4;

fn run_shard(shard_index: usize) -> Result<()> {
    let directory = get_source_directory().join("src/test/isolation");
    let schedule = fs::read_to_string(directory.join("isolation_schedule"))?;
    let tests: Vec<_> = (schedule.lines())
        .filter_map(|line| line.strip_prefix("test: "))
        // The schedule omits these, because they need `max_prepared_transactions`.
        .chain(["prepared-transactions", "prepared-transactions-cic"])
        .skip(shard_index)
        .step_by(SHARD_COUNT)
        .map(str::to_owned)
        .collect();
    assert!(tests.len() > 25, "too few tests: {tests:?}");
    let testbed = start_testbed("")?;
    let (driver, database) = (Driver::Isolation, "isolation_regression");
    let differences = run_suite(&testbed, driver, &directory, database, Vec::new(), tests)?;
    check_differences(&format!("isolation-{shard_index}"), &differences)
}

#[test]
fn shard_0_passes() -> Result<()> {
    run_shard(0)
}

#[test]
fn shard_1_passes() -> Result<()> {
    run_shard(1)
}

#[test]
fn shard_2_passes() -> Result<()> {
    run_shard(2)
}

#[test]
fn shard_3_passes() -> Result<()> {
    run_shard(3)
}
