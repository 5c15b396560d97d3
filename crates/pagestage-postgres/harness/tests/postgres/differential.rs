//! A short differential run. `postgres/run-tests --schedules` runs longer ones.

use pagestage_postgres_harness::differential::{ScheduleOptions, run_schedules};

use super::*;

#[test]
fn seeded_schedules_agree_with_a_server_without_the_extension() -> Result<()> {
    run_schedules(&ScheduleOptions {
        schedules: 20,
        seed: 1,
        jobs: 2,
    })
}
