//! A backend whose allocations fail.

use super::*;

#[test]
fn failed_allocation_in_a_scan_is_an_ordinary_error() -> Result<()> {
    let (testbed, mut session) = start_with_items("pagestage.page_cache_size = 0")?;
    session.run_statement("CHECKPOINT")?;
    let (mut success_count, mut failure_count) = (0, 0);
    for headroom_kib in (256..12 << 10).step_by(256) {
        let mut session = testbed.connect()?;
        let pid: i32 = session.query_value("SELECT pg_backend_pid()")?;
        let status = std::fs::read_to_string(format!("/proc/{pid}/status"))?;
        let data_kib: u64 = (status.split_whitespace())
            .skip_while(|word| *word != "VmData:")
            .nth(1)
            .context("no VmData")?
            .parse()?;
        let limit_bytes = (data_kib + headroom_kib) << 10;
        // The server's user sets the limit, because another one needs a capability.
        testbed.connect()?.run_statement(&format!(
            "COPY (SELECT WHERE false) TO PROGRAM 'prlimit --pid={pid} --data={limit_bytes}'"
        ))?;
        match session.count_rows("items") {
            Ok(row_count) => {
                assert_eq!(row_count, ITEM_COUNT);
                success_count += 1;
            }
            Err(error) => {
                let code = (error.downcast_ref::<postgres::Error>()).and_then(|error| error.code());
                // A failed allocation inside zstd has another code. A lost connection has none.
                ensure!(code.is_some(), "headroom_kib={headroom_kib}: {error:#}");
                failure_count += usize::from(code == Some(&SqlState::OUT_OF_MEMORY));
            }
        }
    }
    assert!(success_count > 0 && failure_count > 0);
    assert_eq!(testbed.server.count_resets(), 0);
    Ok(())
}
